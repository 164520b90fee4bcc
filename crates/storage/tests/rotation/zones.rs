//! Local times that have two readings, or whose zone contradicts the time of writing.

use crate::support::{Node, append, compress_gzip, search_lines, set_modified};
use insitu_query::Micros;
use insitu_query::time::{MINUTE, Window, get_current_time};
use jiff::Timestamp;
use jiff::tz::TimeZone;

/// When Berlin's clocks go back from 03:00 to 02:00.
const TRANSITION: Micros = 1_792_890_000_000_000;

fn format_time(time: Micros, zone: &str) -> String {
    let zone = TimeZone::get(zone).unwrap();
    let local = zone.to_datetime(Timestamp::from_microsecond(time).unwrap());
    local.strftime("%F %T").to_string()
}

#[test]
fn a_file_may_start_in_either_pass_of_the_repeated_hour() {
    let minute_lists: [&[&[Micros]]; 4] = [
        &[&[-10, 9], &[10, 59, 61]],
        &[&[-70, -51], &[-50, -1, 10, 61]],
        &[&[-90, -61], &[-60, -1], &[0, 59], &[60]],
        &[&[-40, -5], &[5], &[20, 30]],
    ];
    for (files, is_indexed) in minute_lists
        .iter()
        .flat_map(|files| [(files, false), (files, true)])
    {
        let mut node = Node::new(is_indexed);
        node.timezone = "Europe/Berlin";
        let to_time = |minute: &Micros| TRANSITION + minute * MINUTE;
        for (age, minutes) in files.iter().rev().enumerate() {
            let path = node.get_log_path(format!("a.log.{age}").trim_end_matches(".0"));
            for time in minutes.iter().map(to_time) {
                let line = format!(
                    "{} INFO polling at {time}\n",
                    format_time(time, node.timezone)
                );
                append(&path, line.as_bytes());
                set_modified(&path, time);
            }
        }
        let expected = Vec::from_iter(files.concat().iter().map(to_time));
        for _ in 0..2 {
            let (_, lines) = search_lines(&*node.open_snapshot(), "*", Window::ALL);
            let times = Vec::from_iter(lines.iter().map(|line| line.key.time));
            assert_eq!(times, expected, "{files:?}");
            node.wait_until_indexed();
            node.close_store();
        }
    }
}

#[test]
fn a_compression_or_an_overlapping_rotation_moves_no_file_to_the_second_pass() {
    // Each file's name, and the minutes of its lines and of its modification.
    let streams: [&[(&str, &[Micros], Micros)]; 5] = [
        &[
            ("a.log.3.gz", &[-60, -41], 20),
            ("a.log.2.gz", &[-40, -21], 40),
            ("a.log.1.gz", &[-20, 9], 70),
            ("a.log", &[10, 70], 70),
        ],
        &[
            ("a.log.1.gz", &[-60, -1], 1),
            ("a.log", &[60], 60),
            ("a.log.2", &[-90], 0),
        ],
        &[
            ("a.log.2.gz", &[-120, -61], 0),
            ("a.log.1.gz", &[-60, -1], 60),
            ("a.log", &[60], 60),
        ],
        &[
            ("a.log.1", &[-150, -10], -10),
            ("a.log", &[-60, -1, 0, 150], 150),
        ],
        &[("a.log.1.gz", &[-60, -1], 0), ("a.log", &[0, 59], 59)],
    ];
    let to_time = |minute: &Micros| TRANSITION + minute * MINUTE;
    for files in streams {
        let mut node = Node::new(false);
        node.timezone = "Europe/Berlin";
        for (name, minutes, modified) in files {
            let format_line =
                |time| format!("{} INFO at {time}\n", format_time(time, node.timezone));
            let mut log =
                String::from_iter(minutes.iter().map(to_time).map(format_line)).into_bytes();
            if name.ends_with(".gz") {
                log = compress_gzip(&log);
            }
            append(&node.get_log_path(name), &log);
            set_modified(&node.get_log_path(name), to_time(modified));
        }
        let mut expected = Vec::from_iter(files.iter().flat_map(|file| file.1).map(to_time));
        expected.sort_unstable();
        let (_, lines) = search_lines(&*node.open_snapshot(), "*", Window::ALL);
        assert_eq!(
            Vec::from_iter(lines.iter().map(|line| line.key.time)),
            expected,
            "{files:?}"
        );
    }
}

/// The notices about `text`, which a process on a host in Tokyo last wrote at `modified`.
fn list_notices(text: &str, modified: Micros) -> Vec<String> {
    let mut node = Node::new(false);
    node.timezone = "Asia/Tokyo";
    append(&node.get_log_path("a.log"), text.as_bytes());
    set_modified(&node.get_log_path("a.log"), modified);
    let snapshot = node.open_snapshot();
    search_lines(&*snapshot, "*", Window::ALL);
    snapshot.get_report(Window::ALL).notices
}

#[test]
fn a_buffered_log_in_another_zone_has_a_notice() {
    let modified = get_current_time() - MINUTE;
    for (zone, has_notice) in [("UTC", true), ("Pacific/Guam", true), ("Asia/Tokyo", false)] {
        let line = format!("{} INFO served\n", format_time(modified - 7 * MINUTE, zone));
        let notices = list_notices(&line, modified);
        assert_eq!(notices.concat().contains("time zone"), has_notice, "{zone}");
    }
}

#[test]
fn a_number_that_is_read_as_a_zone_has_a_notice_if_the_time_of_writing_contradicts_it() {
    for (zone, has_notice) in [("Asia/Tokyo", true), ("America/Lima", false)] {
        let line = format!("{} -0500 units sold\n", format_time(TRANSITION, zone));
        let notices = list_notices(&line.repeat(2), TRANSITION);
        assert_eq!(notices.concat().contains("time zone"), has_notice, "{zone}");
    }
}

/// Appends a line to `name` at `minute` after the transition.
fn append_line(node: &Node, name: &str, minute: Micros) {
    let (path, time) = (node.get_log_path(name), TRANSITION + minute * MINUTE);
    let line = format!("{} INFO polling\n", format_time(time, node.timezone));
    append(&path, line.as_bytes());
    set_modified(&path, time);
}

fn list_minutes(node: &mut Node) -> Vec<Micros> {
    let (_, lines) = search_lines(&*node.open_snapshot(), "*", Window::ALL);
    Vec::from_iter(
        lines
            .iter()
            .map(|line| (line.key.time - TRANSITION) / MINUTE),
    )
}

#[test]
fn a_late_compression_keeps_the_next_file_in_the_second_pass() {
    let mut node = Node::new(false);
    node.timezone = "Europe/Berlin";
    append_line(&node, "a.log.1", -10);
    append_line(&node, "a.log.1", 9);
    append_line(&node, "a.log", 10);
    assert_eq!(list_minutes(&mut node), [-10, 9, 10]);
    let path = node.get_log_path("a.log.1");
    let archive = crate::support::compress_gzip(&std::fs::read(&path).unwrap());
    append(&node.get_log_path("a.log.1.gz"), &archive);
    std::fs::remove_file(path).unwrap();
    assert_eq!(list_minutes(&mut node), [-10, 9, 10]);
}

/// Each of `files` has the minutes of its records, and is compressed `delay_minutes` after the last.
fn list_archived_minutes(files: &[&[i64]], delay_minutes: i64) -> Vec<i64> {
    let mut node = Node::new(false);
    node.timezone = "Europe/Berlin";
    for (number, minutes) in (1..=files.len()).rev().zip(files) {
        let times = Vec::from_iter(minutes.iter().map(|minute| TRANSITION + minute * MINUTE));
        let lines = times
            .iter()
            .map(|&time| format!("{} INFO polling\n", format_time(time, node.timezone)));
        let path = node.get_log_path(&format!("a.log.{number}.gz"));
        append(
            &path,
            &crate::support::compress_gzip(String::from_iter(lines).as_bytes()),
        );
        set_modified(&path, times[times.len() - 1] + delay_minutes * MINUTE);
    }
    list_minutes(&mut node)
}

#[test]
fn a_late_first_record_is_no_change_of_the_clock() {
    assert_eq!(
        list_archived_minutes(&[&[-70, -1], &[0, 4], &[5, 9], &[3, 14], &[15, 19]], 0),
        [-70, -1, 0, 3, 4, 5, 9, 14, 15, 19]
    );
    assert_eq!(
        list_archived_minutes(&[&[-70, -1], &[0, 4], &[5, 9], &[3, 8, 14], &[15, 19]], 0),
        [-70, -1, 0, 3, 4, 5, 8, 9, 14, 15, 19]
    );
}

#[test]
fn a_short_step_back_after_a_pause_is_the_change_of_the_clock() {
    assert_eq!(
        list_archived_minutes(&[&[-75, -61], &[-60, -46], &[-45, -31], &[5, 6, 69]], 60),
        [-75, -61, -60, -46, -45, -31, 5, 6, 69]
    );
}
