//! The times of events without a timestamp.

use crate::support::{
    MIDNIGHT, Node, append, compress_gzip, list_gaps, search_lines, set_modified,
};
use insitu_query::Micros;
use insitu_query::time::{DAY, HOUR, SECOND, Window};
use std::fs;

/// Appends `text` to `name` at `time` after midnight, between two runs of the agent.
fn write_at(node: &mut Node, name: &str, text: &str, time: Micros) {
    node.close_store();
    append(&node.get_log_path(name), text.as_bytes());
    set_modified(&node.get_log_path(name), MIDNIGHT + time);
}

/// Checks the times after midnight of the events that match `filter`, before and after they are indexed.
#[track_caller]
fn check_times(node: &mut Node, filter: &str, expected: &[Micros]) {
    for _ in 0..2 {
        let snapshot = node.open_snapshot();
        let (_, lines) = search_lines(&*snapshot, filter, Window::ALL);
        let times = lines.iter().map(|line| line.key.time - MIDNIGHT);
        assert_eq!(Vec::from_iter(times), expected);
        for &time in expected {
            let window = Window {
                since: MIDNIGHT + time,
                until: MIDNIGHT + time + 1,
            };
            let expected_count = expected.iter().filter(|&&other| other == time).count();
            let (count, _) = search_lines(&*snapshot, filter, window);
            assert_eq!(count, expected_count as u64);
        }
        node.wait_until_indexed();
    }
}

fn format_json(hour: u32) -> String {
    format!("{{\"time\":\"2024-03-05T{hour:02}:00:00Z\",\"msg\":\"listening\"}}\n")
}

#[test]
fn undated_lines_keep_their_times_through_growth_restarts_and_compression() {
    let mut node = Node::new(true);
    write_at(&mut node, "a.log", "level=info msg=first\n", HOUR);
    check_times(&mut node, "*", &[HOUR]);
    write_at(&mut node, "a.log", "level=info msg=second\n", 2 * HOUR);
    check_times(&mut node, "*", &[HOUR, 2 * HOUR]);
    write_at(&mut node, "a.log", "", 3 * HOUR);
    check_times(&mut node, "*", &[HOUR, 2 * HOUR]);

    node.close_store();
    let content = fs::read(node.get_log_path("a.log")).unwrap();
    append(&node.get_log_path("a.log.1.gz"), &compress_gzip(&content));
    fs::remove_file(node.get_log_path("a.log")).unwrap();
    check_times(&mut node, "*", &[HOUR, 2 * HOUR]);
}

#[test]
fn last_undated_lines_take_the_modification_time() {
    for is_indexed in [false, true] {
        let mut node = Node::new(is_indexed);
        let text =
            format_json(1) + "early output\n" + &format_json(2) + "late output\nlast output\n";
        write_at(&mut node, "a.log", &text, 3 * DAY);
        check_times(&mut node, "output", &[HOUR, 3 * DAY, 3 * DAY]);
        check_times(&mut node, "listening", &[HOUR, 2 * HOUR]);
    }
}

#[test]
fn crash_output_after_a_pause_has_its_write_time_also_before_a_restart() {
    let format_text = |hour| format!("2024-03-05T{hour:02}:00:00Z INFO listening\n");
    for format_line in [&format_json as &dyn Fn(u32) -> String, &format_text] {
        let mut node = Node::new(true);
        write_at(&mut node, "a.log", &format_line(1), HOUR);
        check_times(&mut node, "listening", &[HOUR]);
        let text = "out of memory\n".to_owned() + &format_line(20);
        write_at(&mut node, "a.log", &text, 20 * HOUR);
        check_times(&mut node, "memory", &[20 * HOUR]);
        check_times(&mut node, "listening", &[HOUR, 20 * HOUR]);
    }
}

/// Bug 1942.
#[test]
fn stack_trace_that_is_written_after_a_record_has_its_own_time() {
    let (record, frame) = (
        "2024-03-05T01:00:00Z INFO started\n",
        "  File \"a.py\", line 1\n",
    );
    for (earlier, later, expected) in [
        (
            "",
            "a.LockException: held\n\tat a.B.c(B.java:7)\n".to_owned(),
            HOUR + 45 * SECOND,
        ),
        (
            "",
            format!("Traceback (most recent call last):\n{frame}KeyError: held\n"),
            HOUR + 45 * SECOND,
        ),
        ("", "the lock is held\n".to_owned(), HOUR),
        (
            &format!("Traceback (most recent call last):\n{frame}"),
            "KeyError: held\n".to_owned(),
            HOUR,
        ),
    ] {
        let mut node = Node::new(true);
        write_at(&mut node, "a.log", &format!("{record}{earlier}"), HOUR);
        check_times(&mut node, "started", &[HOUR]);
        write_at(&mut node, "a.log", &later, HOUR + 45 * SECOND);
        check_times(&mut node, "held", &[expected]);
    }
}

#[test]
#[should_panic(expected = "the line has joined its record")]
fn known_issue_2231_line_after_a_pause_stays_an_event_as_its_log_grows() {
    let mut node = Node::new(false);
    for hour in 0..47 {
        let record = format!(
            "2024-03-{:02}T{:02}:00:00Z INFO started\n",
            5 + hour / 24,
            hour % 24
        );
        for (text, time) in [
            (&*record, hour * HOUR),
            ("out of memory\n", hour * HOUR + HOUR / 2),
        ] {
            write_at(&mut node, "a.log", text, time);
            node.open_snapshot();
        }
    }
    let (count, _) = search_lines(&*node.open_snapshot(), "memory started", Window::ALL);
    assert_eq!(count, 0, "the line has joined its record");
}

#[test]
#[should_panic(expected = "the printed exception is no error")]
fn known_issue_2232_printed_stack_trace_directly_after_an_info_record_is_an_error() {
    let mut node = Node::new(false);
    let text =
        "2024-03-05T01:00:00Z INFO order paid\na.LockException: held\n\tat a.B.c(B.java:7)\n";
    write_at(&mut node, "a.log", text, HOUR);
    let (count, _) = search_lines(&*node.open_snapshot(), "level:error", Window::ALL);
    assert_eq!(count, 1, "the printed exception is no error");
}

#[test]
fn banner_is_not_later_than_the_first_timestamp() {
    let mut node = Node::new(true);
    let text = "banner\n".to_owned() + &format_json(1) + &format_json(9);
    write_at(&mut node, "a.log", &text, 9 * HOUR);
    check_times(&mut node, "banner", &[HOUR]);
}

#[test]
fn first_line_continues_the_previous_file_only_if_it_was_written_soon_after() {
    for (write_time, expected) in [(HOUR + SECOND, HOUR), (DAY, DAY)] {
        let mut node = Node::new(true);
        let dated_line = "2024-03-05T01:00:00Z INFO export done\n";
        write_at(&mut node, "a.log.1", dated_line, HOUR);
        write_at(&mut node, "a.log", "sh: rsync: not found\n", write_time);
        check_times(&mut node, "rsync", &[expected]);
    }
}

#[test]
fn undated_file_has_a_notice_only_if_it_has_a_match() {
    for is_indexed in [false, true] {
        let mut node = Node::new(is_indexed);
        write_at(&mut node, "a.log", "level=info msg=served\n", HOUR);
        write_at(&mut node, "b.log", &format_json(1), HOUR);
        node.wait_until_indexed();
        for (filter, expected_count) in [("listening", 0), ("served", 1)] {
            let snapshot = node.open_snapshot();
            assert_eq!(search_lines(&*snapshot, filter, Window::ALL).0, 1);
            let notices = snapshot.get_report(Window::ALL).notices;
            assert_eq!(notices.len(), expected_count, "{notices:?}");
        }
    }
}

#[test]
fn text_after_empty_lines_does_not_continue_an_old_event() {
    for old_name in ["a.log", "a.log.1"] {
        for empty_lines in ["\n", "\r\n", " \n\n"] {
            let mut node = Node::new(true);
            write_at(
                &mut node,
                old_name,
                "2024-03-05T01:00:00Z INFO listening\n",
                HOUR,
            );
            check_times(&mut node, "*", &[HOUR]);
            let report = format!("{empty_lines}<--- Last few GCs --->\n");
            write_at(&mut node, "a.log", &report, 9 * HOUR);
            check_times(&mut node, "GCs", &[9 * HOUR]);
            check_times(&mut node, "*", &[HOUR, 9 * HOUR]);
        }
    }
}

#[test]
fn line_that_a_kill_has_cut_at_a_block_joins_no_later_output() {
    let mut node = Node::new(false);
    let older = "2020-01-07T10:01:00Z INFO request served\n".repeat(100);
    append(&node.get_log_path("a.log.1"), &older.as_bytes()[..4096]);
    set_modified(&node.get_log_path("a.log.1"), 1_578_391_260 * SECOND);
    append(&node.get_log_path("a.log"), b"no configuration\n");
    let (_, lines) = search_lines(&*node.open_snapshot(), "configuration", Window::ALL);
    assert_eq!(lines[0].content.get_text(), b"no configuration");
}

#[test]
fn line_that_is_split_inside_its_timestamp_is_one_event() {
    for trace in ["", "\njava.io.IOException: closed\n\tat a.B.c(B.java:1)"] {
        let record = format!("2024-03-05T01:50:01.640563Z ERROR checkout failed{trace}\n");
        for offset in 1..35 {
            let (fragment, rest) = record.split_at(offset);
            for count in [0, 5] {
                let lines =
                    rest.to_owned() + &"2024-03-05T01:50:02.000000Z INFO served\n".repeat(count);
                let text = find_text_after_fragment(fragment, &lines, HOUR + 3002 * SECOND);
                assert_eq!(text, record.trim_end(), "offset {offset}");
            }
        }
    }
}

#[test]
fn record_after_a_crash_inside_a_timestamp_joins_nothing() {
    let record = "2024-03-05T01:50:01.640563Z ERROR checkout failed\n";
    for offset in 1..35 {
        let text = find_text_after_fragment(&record[..offset], record, HOUR + 3002 * SECOND);
        assert_eq!(text, record.trim_end(), "offset {offset}");
    }
    let banner = "09:00:00.000001Z restart failed\n";
    let text = find_text_after_fragment("2024-03-05T", banner, 9 * HOUR);
    assert_eq!(text, banner.trim_end());
}

/// The event with `failed`, if a rotation ends in `fragment`, and the live file gets `text` at `write_time`.
fn find_text_after_fragment(fragment: &str, text: &str, write_time: i64) -> String {
    let mut node = Node::new(false);
    let older = format!("2024-03-05T01:50:00.000000Z INFO started\n{fragment}");
    write_at(&mut node, "a.log.1", &older, HOUR + 3001 * SECOND);
    write_at(&mut node, "a.log", text, write_time);
    let (_, lines) = search_lines(&*node.open_snapshot(), "failed", Window::ALL);
    String::from_utf8(lines[0].content.get_text().to_vec()).unwrap()
}

#[test]
fn line_that_is_written_under_a_stale_clock_moves_no_earlier_line() {
    for is_indexed in [false, true] {
        let mut node = Node::new(is_indexed);
        write_at(&mut node, "a.log", "level=info msg=first\n", 3 * HOUR);
        check_times(&mut node, "*", &[3 * HOUR]);
        // Without an index directory, only an open store keeps the write times.
        if is_indexed {
            node.close_store();
        }
        append(&node.get_log_path("a.log"), b"level=info msg=second\n");
        set_modified(&node.get_log_path("a.log"), MIDNIGHT + HOUR);
        check_times(&mut node, "*", &[HOUR, 3 * HOUR]);
    }
}

#[test]
fn matches_in_both_a_file_and_its_possible_copy_are_a_gap() {
    for (names, line_count, expected_gap_count) in [
        (["a.log.1", "a.log"], 8000, 0),
        (["a.log.1", "a.log.2"], 8000, 1),
        (["a.log.1", "old/a.log.1"], 1, 1),
        (["a.log.1", "a.log"], 1, 0),
        (["2024-03-05/a.log", "a.log"], 1, 0),
    ] {
        let mut node = Node::new(true);
        for (name, time) in names.into_iter().zip([HOUR, DAY]) {
            fs::create_dir_all(node.get_log_path(name).parent().unwrap()).unwrap();
            write_at(&mut node, name, &"job failed\n".repeat(line_count), time);
        }
        for _ in 0..2 {
            let snapshot = node.open_snapshot();
            assert_eq!(search_lines(&*snapshot, "done", Window::ALL).0, 0);
            assert_eq!(list_gaps(&*snapshot), []);
            let (count, _) = search_lines(&*snapshot, "failed", Window::ALL);
            assert_eq!(count, 2 * line_count as u64, "{names:?}");
            assert_eq!(list_gaps(&*snapshot).len(), expected_gap_count, "{names:?}");
            let snapshot = node.open_snapshot();
            snapshot.count_templates(
                &insitu_query::syntax::parse_filter("failed").unwrap(),
                Window::ALL,
            );
            assert_eq!(list_gaps(&*snapshot).len(), expected_gap_count, "{names:?}");
            node.wait_until_indexed();
        }
    }
}

fn list_ambiguous_details(node: &mut Node, filter: &str, window: Window) -> Vec<String> {
    let snapshot = node.open_snapshot();
    search_lines(&*snapshot, filter, window);
    let gaps = snapshot.get_report(window).gaps.into_iter();
    let ambiguous = gaps.filter(|gap| gap.reason == insitu_model::coverage::GapReason::Ambiguous);
    ambiguous.filter_map(|gap| gap.detail).collect()
}

fn get_hour(time: Micros) -> Window {
    Window {
        since: MIDNIGHT + time,
        until: MIDNIGHT + time + HOUR,
    }
}

#[test]
fn only_a_match_in_the_shared_bytes_at_either_files_time_is_ambiguous() {
    let mut node = Node::new(true);
    write_at(&mut node, "a.log.1", "job failed\n", HOUR);
    write_at(&mut node, "a.log.2", "job failed\njob done\n", DAY);
    for _ in 0..2 {
        for (filter, window, expected_count) in [
            ("failed", Window::ALL, 1),
            ("failed", get_hour(HOUR), 1),
            ("failed", get_hour(DAY), 1),
            ("failed", get_hour(5 * HOUR), 0),
            ("done", Window::ALL, 0),
            ("absent", Window::ALL, 0),
        ] {
            let details = list_ambiguous_details(&mut node, filter, window);
            assert_eq!(details.len(), expected_count, "{filter}, {window:?}");
            for part in ["a.log.1", "a.log.2", "`repeats"] {
                assert!(details.iter().all(|it| it.contains(part)), "{details:?}");
            }
        }
        node.wait_until_indexed();
    }
}

#[test]
fn match_in_a_replaced_log_is_ambiguous_at_its_old_time_too() {
    let mut node = Node::new(true);
    write_at(&mut node, "a.log", "job failed\n", HOUR);
    node.open_snapshot();
    fs::write(node.get_log_path(".edited"), "job failed\njob done\n").unwrap();
    fs::rename(node.get_log_path(".edited"), node.get_log_path("a.log")).unwrap();
    for (filter, window, expected_count) in [
        ("failed", Window::ALL, 1),
        ("failed", get_hour(HOUR), 1),
        ("failed", get_hour(DAY), 0),
        ("done", Window::ALL, 0),
    ] {
        let details = list_ambiguous_details(&mut node, filter, window);
        assert_eq!(details.len(), expected_count, "{filter}, {window:?}");
    }
}
