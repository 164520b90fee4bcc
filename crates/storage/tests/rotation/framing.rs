//! Events whose bytes are awkward, or are split between index segments or files.

use crate::support::{Node, append, compress_gzip, list_gaps, mark_idle, search_lines};
use insitu_model::record::Line;
use insitu_query::time::Window;
use std::fs;

const TRACE_ID: &str = "5e41c0ffee5e41c0ffee5e41c0ffee01";

/// What separates the pieces of a scenario.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Boundary {
    /// The store reads, and indexes, what is there before the next piece is appended.
    Append,
    Rotation,
    CompressedRotation,
}

const ALL_BOUNDARIES: [Boundary; 3] = [
    Boundary::Append,
    Boundary::Rotation,
    Boundary::CompressedRotation,
];

/// Enough ordinary lines, in the given minute, for the indexer to take them on.
fn generate_filler(minute: u32) -> Vec<u8> {
    let format_line = |index| {
        format!("2027-01-07T10:{minute:02}:00.{index:06}Z INFO filler line number={index}\n")
    };
    (0..3000).map(format_line).collect::<String>().into()
}

/// Writes `pieces` with `boundary` between them, and returns the lines that `filter` matches. They must be the
/// same with and without an index, and again after a restart.
fn search_pieces(pieces: &[&[u8]], boundary: Boundary, filter: &str) -> Vec<Line> {
    let mut answers = Vec::new();
    for is_indexed in [false, true] {
        let mut node = Node::new(is_indexed);
        let path = node.get_log_path("a.log");
        for (index, piece) in pieces.iter().enumerate() {
            if index > 0 && boundary != Boundary::Append {
                let rotated_path = node.get_log_path(&format!("a.log-2027010{index}"));
                fs::rename(&path, &rotated_path).unwrap();
                if boundary == Boundary::CompressedRotation {
                    append(
                        &rotated_path.with_added_extension("gz"),
                        &compress_gzip(&fs::read(&rotated_path).unwrap()),
                    );
                    fs::remove_file(rotated_path).unwrap();
                }
            }
            append(&path, piece);
            mark_idle(&path);
            node.wait_until_indexed();
            search_lines(&*node.open_snapshot(), filter, Window::ALL);
        }
        for _ in 0..2 {
            let snapshot = node.open_snapshot();
            let (count, lines) = search_lines(&*snapshot, filter, Window::ALL);
            assert_eq!(
                (count, list_gaps(&*snapshot)),
                (lines.len() as u64, vec![]),
                "{filter}, {boundary:?}"
            );
            answers.push(lines);
            drop(snapshot);
            node.close_store();
        }
    }
    let summarize = |lines: &[Line]| -> Vec<_> {
        lines
            .iter()
            .map(|line| {
                (
                    line.key.time,
                    line.key.id.offset,
                    line.content.get_trace_id().map(str::to_owned),
                    line.content.get_text().to_vec(),
                )
            })
            .collect()
    };
    assert!(
        answers
            .iter()
            .all(|lines| summarize(lines) == summarize(&answers[0])),
        "{filter}, {boundary:?}"
    );
    answers.remove(0)
}

#[track_caller]
fn assert_one_event(lines: &[Line], expected_text: &[u8]) {
    let texts: Vec<_> = lines
        .iter()
        .map(|line| {
            format!(
                "{:.300}",
                line.content.get_text().escape_ascii().to_string()
            )
        })
        .collect();
    assert!(
        lines.len() == 1 && lines[0].content.get_text() == expected_text,
        "{texts:#?}"
    );
}

#[test]
fn last_line_without_a_newline_is_returned_and_can_be_completed() {
    let start = [
        &generate_filler(0)[..],
        b"2027-01-07T10:01:00Z ERROR card decl",
    ]
    .concat();
    let lines = search_pieces(&[&start], Boundary::Append, "level:error");
    assert_one_event(&lines, b"2027-01-07T10:01:00Z ERROR card decl");
    assert!(lines[0].is_unterminated);

    let pieces = [&start[..], &[b"ined\n", &generate_filler(2)[..]].concat()];
    let lines = search_pieces(&pieces, Boundary::Append, "declined");
    assert_one_event(&lines, b"2027-01-07T10:01:00Z ERROR card declined");
    assert!(!lines[0].is_unterminated);
    assert_eq!(search_pieces(&pieces, Boundary::Append, "decl or ined"), []);
}

#[test]
fn unterminated_line_of_a_rotated_file_does_not_swallow_the_next_event() {
    let pieces: [&[u8]; 2] = [
        b"2027-01-07T10:01:00Z ERROR cut short",
        b"2027-01-07T10:01:01Z WARN next\n",
    ];
    for boundary in [Boundary::Rotation, Boundary::CompressedRotation] {
        assert_one_event(&search_pieces(&pieces, boundary, "level:error"), pieces[0]);
        assert_one_event(
            &search_pieces(&pieces, boundary, "next"),
            pieces[1].trim_ascii_end(),
        );
    }
}

#[test]
fn lines_appended_just_before_compression_are_found() {
    for is_indexed in [false, true] {
        let mut node = Node::new(is_indexed);
        let path = node.get_log_path("a.log");
        append(&path, &generate_filler(0));
        mark_idle(&path);
        node.wait_until_indexed();
        assert_eq!(
            search_lines(&*node.open_snapshot(), "*", Window::ALL).0,
            3000
        );
        let late_line = b"2027-01-07T10:01:00Z ERROR late";
        append(
            &node.get_log_path("a.log.1.gz"),
            &compress_gzip(&[&generate_filler(0)[..], late_line, b"\n"].concat()),
        );
        fs::remove_file(path).unwrap();
        assert_one_event(
            &search_lines(&*node.open_snapshot(), "late", Window::ALL).1,
            late_line,
        );
    }
}

#[test]
fn very_long_line_matches_anywhere_and_keeps_its_neighbours() {
    let long_line = format!(
        "2027-01-07T10:01:00Z WARN payload {} needle",
        "0123456789 abcde ".repeat(200_000)
    );
    let pieces = [
        &[&generate_filler(0)[..], long_line.as_bytes(), b"\n"].concat()[..],
        &generate_filler(2),
    ];
    for boundary in [Boundary::Append, Boundary::CompressedRotation] {
        assert_one_event(
            &search_pieces(&pieces, boundary, "needle"),
            long_line.as_bytes(),
        );
        assert_eq!(search_pieces(&pieces, boundary, "filler").len(), 6000);
    }
}

#[test]
fn awkward_bytes_are_searched_and_returned_exactly() {
    let with_trace = |text: &str| text.replace("TRACE", TRACE_ID).into_bytes();
    let invalid_utf8 = [
        &b"2027-01-07T09:00:00Z ERROR caf\xe9 declined "[..],
        &with_trace("trace_id=TRACE"),
    ]
    .concat();
    let marked = with_trace(
        "\u{feff}{\"time\":\"2027-01-07T09:00:00Z\",\"level\":\"error\",\"msg\":\"declined\",\"trace_id\":\"TRACE\"}\r",
    );
    let carriage_return =
        with_trace("time=2027-01-07T09:00:00Z level=error msg=declined trace_id=TRACE\r");
    let coloured = with_trace(
        "2027-01-07T09:00:00Z \x1b[31mlevel\x1b[0m=error msg=de\x1b[1mclined \x1b[2mtrace_id\x1b[0m\x1b[2m=\x1b[0mTRACE",
    );
    for line in [invalid_utf8, marked, carriage_return, coloured] {
        let pieces = [
            &[&line[..], b"\n", &generate_filler(0)].concat()[..],
            &generate_filler(1),
        ];
        for boundary in [Boundary::Append, Boundary::CompressedRotation] {
            let filter = format!("declined level:error trace_id:{TRACE_ID}");
            assert_one_event(&search_pieces(&pieces, boundary, &filter), &line);
        }
    }
}

#[test]
fn stack_trace_is_one_event_across_segments_and_files() {
    let record = [
        format!("2027-01-07 10:01:00,000 ERROR charge failed trace_id={TRACE_ID}\n"),
        "java.lang.IllegalStateException: closed\n\tat com.freight.Pool.get(Pool.java:7)\n"
            .to_owned(),
        "Caused by: java.net.SocketTimeoutException\n\t... 12 more\n".to_owned(),
    ];
    let first = [&generate_filler(0), record[0].as_bytes()].concat();
    let last = [record[2].as_bytes(), &generate_filler(2)].concat();
    let pieces = [&first[..], record[1].as_bytes(), &last];
    for boundary in ALL_BOUNDARIES {
        for filter in ["SocketTimeoutException", "Pool level:error", "not filler"] {
            let lines = search_pieces(&pieces, boundary, filter);
            assert_one_event(&lines, record.concat().trim_end().as_bytes());
            assert_eq!(lines[0].content.get_trace_id(), Some(TRACE_ID));
            assert_eq!(
                lines[0].parts.len(),
                if boundary == Boundary::Append { 0 } else { 3 }
            );
        }
    }
}

#[test]
fn cri_pieces_join_around_a_line_of_the_other_output() {
    let filler = |minute| {
        String::from_utf8(generate_filler(minute))
            .unwrap()
            .replace("Z INFO", "Z stdout F INFO")
    };
    let first_piece = "2027-01-07T10:01:00.1Z stdout P {\"level\":\"error\",\"msg\":\"connec\n";
    let between = "2027-01-07T10:01:00.2Z stderr F unrelated warning\n";
    let last_piece =
        format!("2027-01-07T10:01:00.3Z stdout F tion reset\",\"trace_id\":\"{TRACE_ID}\"}}");
    let pieces = [
        filler(0) + first_piece,
        format!("{between}{last_piece}\n{}", filler(2)),
    ];
    let pieces = pieces.each_ref().map(String::as_bytes);
    for boundary in ALL_BOUNDARIES {
        let lines = search_pieces(&pieces, boundary, "\"connection reset\" level:error");
        assert_one_event(&lines, (first_piece.to_owned() + &last_piece).as_bytes());
        assert_eq!(
            (lines[0].content.get_trace_id(), lines[0].parts.len()),
            (Some(TRACE_ID), 2)
        );
        assert_one_event(
            &search_pieces(&pieces, boundary, "unrelated"),
            between.trim_end().as_bytes(),
        );
    }
}

#[test]
fn lines_that_end_in_a_lone_carriage_return_are_events() {
    let line = format!("2027-01-07T10:01:00Z ERROR declined trace_id={TRACE_ID}");
    let to_carriage_returns = |bytes| String::from_utf8(bytes).unwrap().replace('\n', "\r");
    let pieces = [
        "2027-01-07T09:00:00Z INFO started\r".to_owned(),
        format!("{}{line}\r", to_carriage_returns(generate_filler(0))),
        to_carriage_returns(generate_filler(2)),
    ];
    let pieces = pieces.each_ref().map(String::as_bytes);
    for boundary in [Boundary::Append, Boundary::CompressedRotation] {
        let lines = search_pieces(
            &pieces,
            boundary,
            &format!("level:error trace_id:{TRACE_ID}"),
        );
        assert_one_event(&lines, line.as_bytes());
        assert_eq!(search_pieces(&pieces, boundary, "filler").len(), 6000);
    }
}

#[test]
fn carriage_returns_of_a_progress_bar_end_no_line() {
    let line = b"2027-01-07T09:00:00Z INFO download 10%\r50%\r100%";
    let content = [&line[..], b"\n", &generate_filler(0)].concat();
    assert_one_event(
        &search_pieces(&[&content], Boundary::Append, "download"),
        line,
    );
}

#[test]
fn progress_bar_in_the_first_line_changes_no_later_event() {
    let event = "2027-01-07T10:01:00Z ERROR user=x\r2027-01-07T10:01:01Z INFO forged\r\n\tat a.B.c(B.java:1)";
    let rest = [format!("\n{event}\n").into_bytes(), generate_filler(2)].concat();
    let timed_bar = "frame=1 time=00:00:01.00\rframe=2 time=00:00:02.00\r".to_owned();
    let long_bar =
        "2027-01-07T09:00:00Z INFO download".to_owned() + &"\r 10% |#    |".repeat(10_000);
    for bar in [timed_bar, long_bar] {
        let lines = search_pieces(&[bar.as_bytes(), &rest], Boundary::Append, "forged");
        assert_one_event(&lines, event.as_bytes());
    }
}

#[test]
fn long_continuation_in_the_next_file_is_joined() {
    let head = "2027-01-07 10:01:00,000 ERROR charge failed\n";
    let many_lines = "\tat com.freight.Pool.get(Pool.java:7)\n".repeat(20_000);
    let one_line = format!("\tpayload {}\n", "0123456789 ".repeat(60_000));
    for body in [many_lines, one_line] {
        let continuation = body + "Caused by: java.net.SocketTimeoutException\n";
        let pieces = [
            head.as_bytes(),
            &[continuation.as_bytes(), &generate_filler(2)].concat(),
        ];
        let lines = search_pieces(&pieces, Boundary::Rotation, "not filler");
        assert_one_event(&lines, [head, &continuation].concat().trim_end().as_bytes());
    }
}

#[test]
fn only_the_last_event_of_a_plain_file_is_marked_as_last() {
    let format_line = |second: u32| format!("ts={} msg=login\n", 1_700_000_000 + second);
    for is_indexed in [false, true] {
        let mut node = Node::new(is_indexed);
        let path = node.get_log_path("a.log");
        append(
            &path,
            String::from_iter((0..9000).map(format_line)).as_bytes(),
        );
        mark_idle(&path);
        node.wait_until_indexed();
        let snapshot = node.open_snapshot();
        let list_marked_indexes = |until| {
            let (_, lines) = search_lines(&*snapshot, "login", Window { since: 0, until });
            Vec::from_iter((0..lines.len()).filter(|&index| lines[index].is_last_in_file))
        };
        assert_eq!(list_marked_indexes(i64::MAX), [8999]);
        assert!(list_marked_indexes(1_700_008_999_000_000).is_empty());
    }
}

#[test]
fn a_later_header_renames_the_columns() {
    let headers = [
        (
            "#Date: 2024-03-05 00:00:00\n#Fields: date time ",
            " ",
            "2024-03-05 00:00:01 ",
        ),
        ("time,", ",", "2024-03-05T00:00:01Z,"),
    ];
    for (header_start, separator, row_start) in headers {
        for is_indexed in [false, true] {
            let mut log = String::new();
            for names in [&["from", "to"][..], &["to", "from"], &["via", "to", "from"]] {
                log += &format!("{header_start}{}\n", names.join(separator));
                for row in 0..50_000 {
                    let cells = Vec::from_iter(names.iter().map(|name| format!("{name}x{row}")));
                    log += &format!("{row_start}{}\n", cells.join(separator));
                }
            }
            let mut node = Node::new(is_indexed);
            append(&node.get_log_path("a.log"), log.as_bytes());
            mark_idle(&node.get_log_path("a.log"));
            node.wait_until_indexed();
            for (filter, expected) in [
                ("to:tox0", 3),
                ("to:tox30000", 3),
                ("from:fromx49999", 3),
                ("via:viax30000", 1),
                ("to:fromx30000", 0),
            ] {
                let (count, lines) = search_lines(&*node.open_snapshot(), filter, Window::ALL);
                assert_eq!(count, expected, "{filter}");
                let is_row = |text: &[u8]| text.starts_with(b"2024") && !text.contains(&b'\n');
                assert!(lines.iter().all(|line| is_row(line.content.get_text())));
            }
        }
    }
}

#[test]
fn event_continues_past_a_whole_file_that_ends_with_an_empty_line() {
    let pieces: [&[u8]; 3] = [
        b"2027-01-07T10:01:00Z ERROR thread dump follows\n",
        b"\"worker-1\" RUNNABLE\n\tat shop.Cart.add(Cart.java:10)\n\n",
        b"   Locked synchronizers:\n\t- ReentrantLock\n",
    ];
    for boundary in ALL_BOUNDARIES {
        let lines = search_pieces(&pieces, boundary, "ReentrantLock");
        assert_one_event(&lines, pieces.concat().trim_ascii_end());
    }
}

#[test]
fn an_event_keeps_the_carriage_returns_between_its_lines() {
    let record = "2027-01-07T10:01:00Z ERROR declined\r\tat a.B.c(B.java:7)\r\tat a.B.d(B.java:9)";
    let log = format!("2027-01-07T09:00:00Z INFO started\r{record}\r");
    for boundary in [Boundary::Append, Boundary::CompressedRotation] {
        let pieces = [log.as_bytes(), b"2027-01-07T11:00:00Z INFO stopped\r"];
        assert_one_event(
            &search_pieces(&pieces, boundary, "declined"),
            record.as_bytes(),
        );
    }
}

#[test]
fn the_last_part_of_a_cut_line_in_an_archive_has_a_notice() {
    let line = format!(
        "2027-01-07T10:01:00Z INFO {}needle\n",
        "payload ".repeat(17 << 17)
    );
    let log = [
        &b"2027-01-07T10:00:00Z INFO first\n"[..],
        line.as_bytes(),
        &generate_filler(2),
        b"{\"msg\":\"whole\"}\n",
    ]
    .concat();
    for (name, bytes) in [
        ("a.log.1.gz", compress_gzip(&log)),
        ("a.log.1.zst", zstd::encode_all(&log[..], 1).unwrap()),
    ] {
        let mut node = Node::new(false);
        append(&node.get_log_path(name), &bytes);
        for (filter, has_notice) in [("needle", true), ("whole", false)] {
            let snapshot = node.open_snapshot();
            assert_eq!(search_lines(&*snapshot, filter, Window::ALL).0, 1);
            let notices = snapshot.get_report(Window::ALL).notices.concat();
            assert_eq!(notices.contains("size limit"), has_notice, "{filter}");
            assert_eq!(list_gaps(&*snapshot).len(), usize::from(has_notice));
        }
    }
}

fn format_records(format: &str) -> [String; 3] {
    [(0, "started"), (1, "completed"), (2, "closed")].map(|(second, word)| match format {
        "json" => format!("{{\"time\":\"2027-01-07T10:01:0{second}Z\",\"cart\":{{\"size\":2}},\"message\":\"{word}\"}}\n"),
        "text" => format!("2027-01-07T10:01:0{second}Z INFO checkout {word} size=2\n"),
        "logfmt" => format!("time=2027-01-07T10:01:0{second}Z level=info msg={word}\n"),
        _ => format!("Jan  7 10:01:0{second} web-1 shop[41]: checkout {word}\n"),
    })
}

fn list_texts_across_a_rotation(older: &str, newer: &str, is_idle: bool) -> Vec<String> {
    let mut node = Node::new(false);
    for (name, text) in [("a.log.1", older), ("a.log", newer)] {
        append(&node.get_log_path(name), text.as_bytes());
        if is_idle {
            mark_idle(&node.get_log_path(name));
        }
    }
    let snapshot = node.open_snapshot();
    let (_, lines) = search_lines(&*snapshot, "*", Window::ALL);
    assert_eq!(list_gaps(&*snapshot), []);
    let texts = lines.iter().map(|line| line.content.get_text());
    Vec::from_iter(texts.map(|text| String::from_utf8_lossy(text).into_owned() + "\n"))
}

#[test]
fn line_that_a_rotation_splits_is_one_event() {
    let mut failures = Vec::new();
    for format in ["json", "text", "logfmt", "syslog"] {
        let records = format_records(format);
        let text = records.concat();
        for length in 1..records[1].len() {
            let (older, newer) = text.split_at(records[0].len() + length);
            if [true, false].map(|is_idle| list_texts_across_a_rotation(older, newer, is_idle))
                != [&records; 2]
            {
                failures.push(records[1][..length].to_owned());
            }
        }
    }
    assert_eq!(failures, [""; 0]);
}

#[test]
fn run_without_a_timestamp_and_a_final_newline_ends_its_last_line() {
    for (older, newer, expected) in [
        ("run 1\nfailed", "run 2\nfailed", "run 2\n"),
        ("failed", "started\n", "started\n"),
    ] {
        let texts = list_texts_across_a_rotation(older, newer, true);
        assert!(texts.iter().any(|text| text == expected), "{older:?}");
    }
}

#[test]
fn split_json_line_is_one_event_in_the_index() {
    let records = format_records("json");
    let older = records[0].repeat(3000) + &records[1][..4];
    let newer = records[1][4..].to_owned() + &records[2].repeat(3000);
    for boundary in ALL_BOUNDARIES {
        let lines = search_pieces(
            &[older.as_bytes(), newer.as_bytes()],
            boundary,
            "message:completed",
        );
        assert_one_event(&lines, records[1].trim_end().as_bytes());
    }
}

#[test]
fn line_that_a_crash_has_cut_joins_no_whole_record() {
    for format in ["json", "text", "logfmt", "syslog"] {
        let [first, second, _] = format_records(format);
        for next_format in ["json", "text"].into_iter().chain([format]) {
            let [.., next] = format_records(next_format);
            for length in (3..second.len()).step_by(7) {
                let older = first.clone() + &second[..length];
                let texts = list_texts_across_a_rotation(&older, &next, true);
                assert!(texts.contains(&next), "{texts:?}");
            }
        }
    }
}

/// The exception continues the error. In its own file it would start an event, and have the row, which is too late for the error.
#[test]
fn line_after_a_continuation_is_found_although_only_that_could_start_its_event() {
    let older = b"2027-01-07T10:00:00.000000000Z stdout F ERROR failed\n";
    let exception = "2027-01-07T10:00:00.900000000Z stdout F java.lang.IllegalStateException: x\n";
    let row = "2027-01-07T10:00:01.100000000Z stdout F   row two";
    let newer = format!("{exception}{row}\n2027-01-07T10:00:05.000000000Z stdout F INFO done\n");
    for boundary in ALL_BOUNDARIES {
        let pieces = [older, newer.as_bytes()];
        let lines = search_pieces(&pieces, boundary, "two");
        assert_one_event(&lines, row.as_bytes());
        if boundary != Boundary::Append {
            assert_eq!(lines[0].parts[0].offset, exception.len() as u64);
        }
        let lines = search_pieces(&pieces, boundary, "failed IllegalStateException");
        assert_eq!(lines.len(), 1, "{boundary:?}");
    }
}
