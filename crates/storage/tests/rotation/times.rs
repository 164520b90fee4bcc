//! The order of a stream's files, and the dates of events, where first timestamps do not tell them.

use crate::support::{MIDNIGHT, Node, append, compress_gzip, search_lines, set_modified};
use insitu_query::Micros;
use insitu_query::time::{DAY, HOUR, MILLISECOND, MINUTE, SECOND, Window};
use rand::prelude::*;
use std::fs::{self};
use std::path::Path;

/// Checks that positions order `files`, which are given oldest first with the seconds of their events and their
/// modification time.
fn check_order(files: &[(&str, &[u32], Micros)]) {
    for is_indexed in [false, true] {
        let mut node = Node::new(is_indexed);
        for (name, seconds, modified) in files {
            for second in *seconds {
                append(
                    &node.get_log_path(name),
                    format!("2024-03-05T00:00:{second:02}Z INFO {name}\n").as_bytes(),
                );
                set_modified(&node.get_log_path(name), *modified);
                node.wait_until_indexed();
            }
        }
        let (_, mut lines) = search_lines(&*node.open_snapshot(), "*", Window::ALL);
        lines.sort_by_key(|line| line.position);
        let mut generations: Vec<_> = lines.iter().map(|line| line.key.id.generation).collect();
        generations.dedup();
        for ((name, ..), generation) in files.iter().zip(generations) {
            let (_, own_lines) =
                search_lines(&*node.open_snapshot(), &format!("\"{name}\""), Window::ALL);
            assert_eq!(own_lines[0].key.id.generation, generation, "{name}");
        }
    }
}

#[test]
fn a_late_first_line_does_not_move_its_file() {
    let copy_time = MIDNIGHT + DAY;
    check_order(&[
        ("a.log.2", &[10, 11, 12], copy_time),
        ("a.log.1", &[5, 13, 14], copy_time),
    ]);
}

#[test]
fn later_lines_order_files_whose_first_timestamps_tie() {
    let copy_time = MIDNIGHT + DAY;
    check_order(&[
        ("a.1.log", &[10, 10, 10], copy_time + SECOND),
        ("a.2.log", &[10, 10, 11], copy_time),
    ]);
}

#[test]
fn modification_times_order_files_of_one_second_unless_they_are_copies() {
    let time = MIDNIGHT + 10 * SECOND;
    check_order(&[
        ("a.1.log", &[10], time + MILLISECOND),
        ("a.2.log", &[10], time + 2 * MILLISECOND),
    ]);
    check_order(&[
        ("a.log.2", &[10], time + 2 * DAY),
        ("a.log.1", &[10], time + DAY),
    ]);
}

/// Appends a line in logback's default layout for each of `times`.
fn append_times_of_day(path: &Path, times: &[Micros]) {
    let format_line = |time: &Micros| {
        let (hour, minute, second) = (
            time % DAY / HOUR,
            time % HOUR / MINUTE,
            time % MINUTE / SECOND,
        );
        format!(
            "{hour:02}:{minute:02}:{second:02}.000 [main] INFO  com.shop.Orders - order placed\n"
        )
    };
    append(
        path,
        times.iter().map(format_line).collect::<String>().as_bytes(),
    );
    set_modified(path, times[times.len() - 1]);
}

#[track_caller]
fn check_times(node: &mut Node, expected: &[Micros]) {
    for _ in 0..2 {
        let (_, lines) = search_lines(&*node.open_snapshot(), "placed", Window::ALL);
        assert!(
            lines.iter().map(|line| &line.key.time).eq(expected),
            "{:?}",
            lines.first()
        );
        let last_hour = Window {
            since: expected[expected.len() - 1] - HOUR,
            until: Micros::MAX,
        };
        let expected_count = expected
            .iter()
            .filter(|&&time| last_hour.contains(time))
            .count();
        assert_eq!(
            search_lines(&*node.open_snapshot(), "placed", last_hour).0,
            expected_count as u64
        );
        node.wait_until_indexed();
    }
}

#[test]
fn times_of_day_take_their_dates_from_the_modification_time() {
    for is_indexed in [false, true] {
        let mut node = Node::new(is_indexed);
        let path = node.get_log_path("a.log");
        let mut times: Vec<Micros> = (0..6000)
            .map(|minute| MIDNIGHT + 9 * HOUR + minute * MINUTE)
            .collect();
        for range in [0..10, 10..3500, 3500..6000] {
            append_times_of_day(&path, &times[range.clone()]);
            check_times(&mut node, &times[..range.end]);
        }
        node.close_store();
        check_times(&mut node, &times);

        // A pause of whole days leaves no trace in the file, and it is the newest events that must be right.
        times.iter_mut().for_each(|time| *time += 2 * DAY);
        times.push(times[5999] + MINUTE);
        append_times_of_day(&path, &times[6000..]);
        check_times(&mut node, &times);

        let archive = node.get_log_path("a.log.1.gz");
        append(&archive, &compress_gzip(&fs::read(&path).unwrap()));
        set_modified(&archive, times[6000]);
        fs::remove_file(&path).unwrap();
        check_times(&mut node, &times);
    }
}

#[test]
fn one_time_of_day_among_lines_without_a_time_dates_none_of_them() {
    let mut node = Node::new(false);
    let path = node.get_log_path("a.log");
    append(
        &path,
        b"msg=placed\n03:00:00 backup begins\nlevel=info msg=placed\nlevel=info msg=placed\n",
    );
    set_modified(&path, MIDNIGHT + 12 * HOUR);
    check_times(&mut node, &[MIDNIGHT + 12 * HOUR; 3]);
}

/// Checks whether positions order the events of `worker.1.log` and `worker.log`, which have the given seconds.
fn check_one_writer(numbered_seconds: &[u32], live_seconds: &[u32], expected: bool) {
    for is_indexed in [false, true] {
        let mut node = Node::new(is_indexed);
        for (name, seconds) in [
            ("worker.1.log", numbered_seconds),
            ("worker.log", live_seconds),
        ] {
            for second in seconds {
                let line = format!("2024-03-05T00:00:{second:02}Z INFO written to /{name}\n");
                append(&node.get_log_path(name), line.repeat(500).as_bytes());
                set_modified(&node.get_log_path(name), MIDNIGHT + DAY);
                node.wait_until_indexed();
                search_lines(&*node.open_snapshot(), "absent", Window::ALL);
            }
        }
        let (_, lines) = search_lines(&*node.open_snapshot(), "*", Window::ALL);
        assert_eq!(
            lines.iter().all(|line| line.stream == lines[0].stream),
            expected
        );
        for line in lines {
            let name = line.content.get_path().rsplit('/').next().unwrap();
            assert!(
                line.content
                    .get_text()
                    .ends_with(format!("/{name}").as_bytes()),
                "{line:?}"
            );
        }
    }
}

#[test]
fn numbered_file_is_a_rotation_only_if_its_times_precede_those_of_the_live_file() {
    check_one_writer(&[10, 12], &[12, 14], true);
    check_one_writer(&[10, 13], &[12, 14], false);
    check_one_writer(&[20, 21], &[12, 14], false);
}

#[test]
fn unrecognised_timestamps_have_a_notice_that_names_the_file() {
    for is_indexed in [false, true] {
        let mut node = Node::new(is_indexed);
        let path = node.get_log_path("a.log");
        append(&path, "10:06AM INF order placed\n".repeat(5000).as_bytes());
        set_modified(&path, MIDNIGHT);
        node.wait_until_indexed();
        let snapshot = node.open_snapshot();
        assert_eq!(search_lines(&*snapshot, "placed", Window::ALL).0, 5000);
        let notices = snapshot.get_report(Window::ALL).notices;
        let expected = format!("without a recognised timestamp in {}", path.display());
        assert!(
            notices.iter().any(|notice| notice.contains(&expected)),
            "{notices:?}"
        );
    }
}

#[test]
fn a_long_file_without_years_ends_at_its_modification_time() {
    let create_days = |count: i64| Vec::from_iter((0..=count * 12).map(|step| step * 2 * HOUR));
    let offset_lists = [
        create_days(30),
        create_days(300),
        create_days(360),
        create_days(366),
        create_days(800),
        vec![0, 61 * DAY, 304 * DAY, 455 * DAY],
        Vec::from_iter((0..60).chain(300..450).map(|day| day * DAY)),
        vec![0, 250 * DAY, 500 * DAY, 750 * DAY],
        vec![0, 340 * DAY],
        vec![0, 220 * DAY, 300 * DAY],
    ];
    check_years(&offset_lists);
}

/// Each list has the offsets of one file's lines from its first.
fn check_years(offset_lists: &[Vec<Micros>]) {
    for offsets in offset_lists {
        for (name, is_indexed) in [("syslog", false), ("syslog", true), ("syslog.1.gz", true)] {
            let span = offsets[offsets.len() - 1];
            let times = Vec::from_iter(offsets.iter().map(|offset| MIDNIGHT - span + offset));
            let format_line = |time: &Micros| {
                let time = jiff::Timestamp::from_microsecond(*time).unwrap();
                let time = time.strftime("%b %e %H:%M:%S");
                format!("{time} web1 shop[7]: order placed\n")
            };
            let mut log = String::from_iter(times.iter().map(format_line)).into_bytes();
            if name.ends_with(".gz") {
                log = compress_gzip(&log);
            }
            let mut node = Node::new(is_indexed);
            append(&node.get_log_path(name), &log);
            set_modified(&node.get_log_path(name), MIDNIGHT);
            check_times(&mut node, &times);
            node.close_store();
            check_times(&mut node, &times);
        }
    }
}

#[test]
fn a_clock_that_was_unset_for_a_while_adds_no_year() {
    let mut node = Node::new(false);
    let log = ["Mar  4 00:00:00", "Jan  1 00:00:05", "Mar  5 00:00:00"]
        .map(|time| format!("{time} web1 shop[7]: started\n"));
    append(&node.get_log_path("syslog"), log.concat().as_bytes());
    set_modified(&node.get_log_path("syslog"), MIDNIGHT);
    let (_, lines) = search_lines(&*node.open_snapshot(), "*", Window::ALL);
    let times = Vec::from_iter(lines.iter().map(|line| line.key.time));
    assert_eq!(times[1..], [MIDNIGHT - DAY, MIDNIGHT]);
}

#[test]
fn a_large_archive_without_years_may_start_a_year_before_its_last_days() {
    let random = &mut StdRng::seed_from_u64(1);
    let times = Vec::from_iter((0..=368 * 24).map(|hour| MIDNIGHT - 368 * DAY + hour * HOUR));
    let log = String::from_iter(times.iter().map(|time| {
        let time = jiff::Timestamp::from_microsecond(*time)
            .unwrap()
            .strftime("%b %e %H:%M:%S");
        let [first, second]: [u128; 2] = random.random();
        format!("{time} web1 shop[7]: order placed {first:x}{second:x}\n")
    }));
    let mut node = Node::new(true);
    append(
        &node.get_log_path("syslog.1.gz"),
        &compress_gzip(log.as_bytes()),
    );
    set_modified(&node.get_log_path("syslog.1.gz"), MIDNIGHT);
    check_times(&mut node, &times);
}

#[test]
fn stale_clocks_at_boot_move_no_other_line_to_another_year() {
    for ages in [
        &[30, 20, 90, 10, 90, 1, 0][..],
        &[10, 9, 70, 1, 0],
        &[10, 9, 70, 120, 0],
        &[90, 10, 9, 90, 1, 0],
        &[6, 4, 250, 3, 0],
        &[20, 260, 0],
        &[40, 32, 329, 16, 8, 0],
    ] {
        let format_line = |age: &i64| {
            let time = jiff::Timestamp::from_microsecond(MIDNIGHT - age * DAY).unwrap();
            let message = if *age > 60 { "booting" } else { "order placed" };
            format!(
                "{} web1 shop[7]: {message}\n",
                time.strftime("%b %e %H:%M:%S")
            )
        };
        let mut node = Node::new(false);
        append(
            &node.get_log_path("syslog"),
            String::from_iter(ages.iter().map(format_line)).as_bytes(),
        );
        set_modified(&node.get_log_path("syslog"), MIDNIGHT);
        let times = ages
            .iter()
            .filter(|&&age| age <= 60)
            .map(|age| MIDNIGHT - age * DAY);
        check_times(&mut node, &Vec::from_iter(times));
    }
}

#[test]
fn times_of_day_keep_their_dates_if_they_are_compressed_days_later() {
    for (name, listed_count) in [("a.1.log.gz", 3000), ("a.2024-03-05.log.gz", 2990)] {
        for is_indexed in [false, true] {
            let mut node = Node::new(is_indexed);
            let times = Vec::from_iter((0..3000).map(|index| MIDNIGHT + index * 10 * SECOND));
            let [path, staged_path] = ["a.log", ".staged"].map(|name| node.get_log_path(name));
            append_times_of_day(&path, &times[..listed_count]);
            check_times(&mut node, &times[..listed_count]);
            append_times_of_day(&staged_path, &times);
            fs::write(
                &staged_path,
                compress_gzip(&fs::read(&staged_path).unwrap()),
            )
            .unwrap();
            set_modified(&staged_path, MIDNIGHT + 3 * DAY);
            fs::rename(staged_path, node.get_log_path(name)).unwrap();
            fs::remove_file(path).unwrap();
            check_times(&mut node, &times);
        }
    }
}

#[test]
fn date_in_a_name_moves_no_time_of_day_past_the_last_write() {
    let mut node = Node::new(true);
    let (path, times) = (
        node.get_log_path("a.log"),
        [MIDNIGHT + HOUR, MIDNIGHT + 2 * HOUR],
    );
    append_times_of_day(&path, &times);
    set_modified(&path, MIDNIGHT + 3 * HOUR);
    check_times(&mut node, &times);
    fs::rename(path, node.get_log_path("a.log-20240306")).unwrap();
    check_times(&mut node, &times);
    node.close_store();
    check_times(&mut node, &times);
}

#[test]
fn times_of_day_from_an_eastern_zone_keep_the_date_in_their_name() {
    let mut node = Node::new(false);
    node.timezone = "";
    let path = node.get_log_path("a.2024-03-05.log");
    append_times_of_day(&path, &[MIDNIGHT + 12 * HOUR]);
    let noon = jiff::civil::date(2024, 3, 5).at(12, 0, 0, 0);
    let time = jiff::tz::TimeZone::system().to_timestamp(noon).unwrap();
    set_modified(&path, time.as_microsecond() - 9 * HOUR);
    check_times(&mut node, &[time.as_microsecond()]);
}
