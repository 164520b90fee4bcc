//! Evidence for another zone, year or pass of the repeated hour than the assumed one.

use crate::ambiguous::{
    TRANSITION, YEARLESS_FORMS, check_gap, count_matches, create_yearless_node, format_time,
    surround, write_log,
};
use crate::support::{MIDNIGHT, Node};
use insitu_query::Micros;
use insitu_query::time::{DAY, HOUR, MINUTE, SECOND, Window, get_current_time};

const LOCAL_FORM: &str = "%F %T INFO served\n";
const WESTERN_ZONES: [&str; 3] = ["Etc/GMT+1", "America/Lima", "Pacific/Marquesas"];

/// Appends a line in `zone` at each of `times`, as a logger does.
fn append_lines(node: &Node, name: &str, zone: &str, times: &[Micros]) {
    for &time in times {
        write_log(node, name, &format_time(time, zone, LOCAL_FORM), time);
    }
}

#[test]
fn a_log_in_a_western_zone_that_grew_since_its_creation_is_a_gap() {
    for zone in WESTERN_ZONES {
        for has_later_output in [false, true] {
            let mut node = Node::new(true);
            write_log(&node, "a.log", "", MIDNIGHT);
            let Ok(birth) = node.get_log_path("a.log").metadata().unwrap().created() else {
                return eprintln!("skipped: the file system has no birth times");
            };
            let start = jiff::Timestamp::try_from(birth).unwrap().as_microsecond();
            append_lines(&node, "a.log", zone, &[start, start + MINUTE]);
            if has_later_output {
                write_log(&node, "a.log", "done\n", start + 9 * MINUTE);
            }
            check_gap(&mut node, "served", surround(start), "`timezone`");
            node.timezone = zone;
            assert_eq!(count_matches(&mut node, "served", surround(start)), Ok(2));
        }
    }
}

#[test]
fn a_log_in_a_western_zone_whose_rotation_has_the_same_offset_is_a_gap() {
    let time = get_current_time() - HOUR;
    for zone in WESTERN_ZONES {
        let mut node = Node::new(true);
        append_lines(&node, "a.log.1", zone, &[time - 7 * MINUTE]);
        append_lines(&node, "a.log", zone, &[time]);
        check_gap(&mut node, "served", surround(time), "`timezone`");
    }
}

#[test]
fn a_log_in_a_western_zone_that_was_seen_growing_stays_a_gap() {
    for (zone, age) in WESTERN_ZONES.into_iter().zip([HOUR, 2 * HOUR, 3 * DAY]) {
        let time = get_current_time() - age;
        let mut node = Node::new(true);
        for time in [time - MINUTE, time] {
            append_lines(&node, "a.log", zone, &[time]);
            node.open_snapshot();
        }
        write_log(&node, "a.log", "done\n", time + 8 * MINUTE);
        check_gap(&mut node, "served", surround(time), "`timezone`");
    }
}

/// Assumption A6.
#[test]
fn a_western_log_of_one_write_has_the_bytes_and_times_of_a_copy() {
    let time = get_current_time() - MINUTE;
    let copied_line = format_time(time - 5 * HOUR, "UTC", LOCAL_FORM);
    assert_eq!(format_time(time, "America/Lima", LOCAL_FORM), copied_line);
    let mut node = Node::new(true);
    write_log(&node, "a.log", &copied_line, time);
    for (zone, expected_time) in [("UTC", time - 5 * HOUR), ("America/Lima", time)] {
        node.timezone = zone;
        let window = surround(expected_time);
        assert_eq!(count_matches(&mut node, "served", window), Ok(1));
    }
}

#[test]
fn a_word_that_may_be_the_zone_is_a_gap_unless_the_last_write_or_a_setting_decides() {
    for (word, zone) in [("NPT", "Asia/Kathmandu"), ("BOT", "America/La_Paz")] {
        let form = format!("%F %T {word} INFO served\n");
        let text = format_time(MIDNIGHT, zone, &form).repeat(2);
        if text == format_time(MIDNIGHT, "", &form).repeat(2) {
            continue;
        }
        for (name, delay) in [("a.log", 0), ("a.log", 3 * DAY), ("a.log.1.gz", 3 * DAY)] {
            let mut node = Node::new(true);
            node.timezone = "";
            write_log(&node, name, &text, MIDNIGHT + delay);
            check_gap(&mut node, "served", surround(MIDNIGHT), "`timezone`");
            node.timezone = zone;
            let result = count_matches(&mut node, "served", surround(MIDNIGHT));
            assert_eq!(result, Ok(2));
        }
        let mut node = Node::new(true);
        node.timezone = "";
        let text = format_time(MIDNIGHT, "", &form).repeat(2);
        write_log(&node, "a.log", &text, MIDNIGHT);
        assert_eq!(count_matches(&mut node, "served", Window::ALL), Ok(2));
    }
}

#[test]
fn a_short_hourly_job_has_the_right_count_or_a_gap_in_the_second_pass() {
    let second_lists: [&[Micros]; 5] = [&[0], &[0, 2], &[1, 1, 4], &[0, 2], &[0, 60]];
    for (seconds, delay) in second_lists.into_iter().zip([0, 1, 3, 30, 200]) {
        let mut node = Node::new(true);
        node.timezone = "Europe/Berlin";
        for hour in -3..3 {
            let start = TRANSITION + hour * HOUR + Micros::from(hour == 0) * delay * SECOND;
            let times = Vec::from_iter(seconds.iter().map(|second| start + second * SECOND));
            append_lines(&node, "a.log", node.timezone, &times);
        }
        let expected = Ok(seconds.len() as u64);
        for hour in -3..3 {
            let result = count_matches(&mut node, "served", surround(TRANSITION + hour * HOUR));
            assert!(
                result == expected || result.is_err() && (-1..=0).contains(&hour),
                "{seconds:?} in hour {hour}: {result:?}"
            );
        }
    }
}

#[test]
fn pauses_that_add_up_to_a_year_are_a_gap_if_a_stale_clock_does_not_explain_them() {
    // The ages of the first two lines, and of the last write to a rotation. MIDNIGHT follows a 29 February.
    for (ages, rotation_age) in [
        ([366 * DAY, 182 * DAY], None),
        ([366 * DAY, 70 * DAY], None),
        ([366 * DAY - 5 * HOUR, 70 * DAY + HOUR], None),
        ([366 * DAY + HOUR, 70 * DAY], Some(370 * DAY)),
    ] {
        let times = [MIDNIGHT - ages[0], MIDNIGHT - ages[1], MIDNIGHT];
        let node = &mut create_yearless_node("syslog", YEARLESS_FORMS[0], &times);
        if let Some(time) = rotation_age.map(|age| MIDNIGHT - age) {
            let line = format_time(time, "UTC", "%b %e %T web1 cron[9]: rotated\n");
            write_log(node, "syslog.1", &line, time);
        }
        let result = count_matches(node, "\"serial 0\"", surround(times[0]));
        assert_ne!(result, Ok(0), "{ages:?}");
    }
}

/// Assumption A7.
#[test]
fn other_pauses_that_add_up_to_a_year_have_the_bytes_of_a_stale_clock() {
    let [stale_times, paused_times] =
        [HOUR, 366 * DAY + HOUR].map(|age| [MIDNIGHT - age, MIDNIGHT - 70 * DAY, MIDNIGHT]);
    let format_line = |time| format_time(time, "UTC", YEARLESS_FORMS[0]);
    assert_eq!(stale_times.map(format_line), paused_times.map(format_line));
    for (name, times) in [("job.log", stale_times), ("job-20230304.log", paused_times)] {
        let node = &mut create_yearless_node(name, YEARLESS_FORMS[0], &times);
        let result = count_matches(node, "\"serial 0\"", surround(times[0]));
        assert_eq!(result, Ok(1), "{name}");
    }
}
