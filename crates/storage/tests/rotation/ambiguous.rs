//! Files whose dates or last line have two readings.

use crate::support::{
    MIDNIGHT, Node, append, compress_gzip, list_gaps, search_lines, set_modified,
};
use insitu_model::coverage::GapReason;
use insitu_query::Micros;
use insitu_query::time::{DAY, HOUR, MINUTE, SECOND, Window, get_current_time};
use jiff::Timestamp;
use jiff::tz::TimeZone;

/// When Berlin's clocks go back from 03:00 to 02:00.
pub const TRANSITION: Micros = 1_792_890_000 * SECOND;

pub fn format_time(time: Micros, zone: &str, form: &str) -> String {
    let zone = TimeZone::get(zone).unwrap_or_else(|_| TimeZone::system());
    let time = Timestamp::from_microsecond(time).unwrap();
    time.to_zoned_datetime(zone).strftime(form).to_string()
}

pub fn write_log(node: &Node, name: &str, text: &str, modified: Micros) {
    let bytes = match name.ends_with(".gz") {
        true => compress_gzip(text.as_bytes()),
        false => text.into(),
    };
    append(&node.get_log_path(name), &bytes);
    set_modified(&node.get_log_path(name), modified);
}

pub fn surround(time: Micros) -> Window {
    Window::at(time).widen(5 * MINUTE, 5 * MINUTE)
}

/// The count of `filter`, or the detail of its gap. Both are the same from a scan, from the index and after a restart.
#[track_caller]
pub fn count_matches(node: &mut Node, filter: &str, window: Window) -> Result<u64, String> {
    let results = [(); 3].map(|()| {
        let snapshot = node.open_snapshot();
        let (count, _) = search_lines(&*snapshot, filter, window);
        let gap = list_gaps(&*snapshot)
            .into_iter()
            .find(|gap| gap.window.overlaps(window));
        node.wait_until_indexed();
        node.close_store();
        gap.map_or(Ok(count), |gap| {
            assert_eq!(gap.reason, GapReason::Ambiguous);
            Err(gap.detail.unwrap())
        })
    });
    assert!(
        results.iter().all(|result| *result == results[0]),
        "{results:?}"
    );
    results[0].clone()
}

#[track_caller]
pub fn check_gap(node: &mut Node, filter: &str, window: Window, setting: &str) {
    let detail = count_matches(node, filter, window).expect_err("the result has no gap");
    assert!(detail.contains(setting), "{detail}");
}

/// Each file has its name, and the minutes after [`TRANSITION`] of its lines and of its last write.
fn create_berlin_node(form: &str, files: &[(&str, &[Micros], Micros)]) -> Node {
    let mut node = Node::new(true);
    node.timezone = "Europe/Berlin";
    for (name, minutes, modified) in files {
        let format_line = |minute| format_time(TRANSITION + minute * MINUTE, node.timezone, form);
        let text = String::from_iter(minutes.iter().map(format_line));
        write_log(&node, name, &text, TRANSITION + modified * MINUTE);
    }
    node
}

#[test]
fn a_file_that_may_start_in_either_pass_is_a_gap_in_both_hours() {
    for form in [
        "%F %T INFO polling\n",
        "%b %e %T web1 shop[7]: polling\n",
        "{\"asctime\":\"%F %T,000\",\"message\":\"polling\"}\n",
    ] {
        let files = [("a.log.1", &[-180][..], -180), ("a.log", &[10, 80], 80)];
        let node = &mut create_berlin_node(form, &files);
        let get_window = |minute| surround(TRANSITION + minute * MINUTE);
        for minute in [10, -50] {
            check_gap(node, "polling", get_window(minute), "offset");
            assert_eq!(count_matches(node, "absent", get_window(minute)), Ok(0));
        }
        for (minute, count) in [(-180, 1), (30, 0), (80, 1)] {
            assert_eq!(
                count_matches(node, "polling", get_window(minute)),
                Ok(count)
            );
        }
    }
}

#[test]
fn a_file_whose_pass_is_known_has_no_gap() {
    let local_form = "%F %T INFO polling\n";
    for (form, files) in [
        ("%FT%T%:z INFO polling\n", &[("a.log", &[-50][..], 80)][..]),
        (local_form, &[("a.log", &[-50], -50)]),
        (local_form, &[("a.log", &[-50, -1, 1], 80)]),
        (
            local_form,
            &[("a.log.1", &[-10, 9], 9), ("a.log", &[10], 10)],
        ),
        (
            local_form,
            &[
                ("a.log.1.gz", &[-50, -41], 80),
                ("a.log", &[-40, -1, 1, 80], 80),
            ],
        ),
    ] {
        let count = files.iter().map(|file| file.1.len() as u64).sum();
        let result = count_matches(&mut create_berlin_node(form, files), "*", Window::ALL);
        assert_eq!(result, Ok(count), "{files:?}");
    }
}

#[test]
fn a_date_in_a_name_that_may_be_the_rotations_is_a_gap_on_both_days() {
    let zone = TimeZone::system();
    let time = zone
        .to_timestamp(jiff::civil::date(2024, 3, 5).at(1, 0, 0, 0))
        .unwrap()
        .as_microsecond();
    for form in [
        "%T.000 [main] INFO  a.B - placed\n",
        "[%T INF] placed\n",
        "%T,000 INFO placed\n",
    ] {
        let mut node = Node::new(true);
        node.timezone = "";
        write_log(
            &node,
            "a.log-20240306",
            &format_time(time, "", form),
            time + 12 * HOUR,
        );
        for time in [time, time + DAY] {
            check_gap(&mut node, "placed", surround(time), "`timezone`");
        }
        assert_eq!(
            count_matches(&mut node, "placed", surround(time - DAY)),
            Ok(0)
        );

        let mut node = Node::new(true);
        let time = MIDNIGHT + HOUR;
        write_log(
            &node,
            "a.log-20240306",
            &format_time(time, "UTC", form),
            time + 12 * HOUR,
        );
        assert_eq!(count_matches(&mut node, "placed", surround(time)), Ok(1));
    }
}

/// The file `name` has the lines `serial 0`, `serial 1` and so on at `times`.
pub fn create_yearless_node(name: &str, form: &str, times: &[Micros]) -> Node {
    let node = Node::new(true);
    let format_line =
        |(time, index)| format!("{} serial {index}\n", format_time(time, "UTC", form));
    let text = String::from_iter(times.iter().copied().zip(0..).map(format_line));
    write_log(&node, name, &text, times[times.len() - 1]);
    node
}

pub const YEARLESS_FORMS: [&str; 3] = [
    "%b %e %T web1 cron[9]:",
    "I%m%d %T.000000 7 a.go:1]",
    "%m-%d %T.000 7 7 I job:",
];

#[test]
fn a_pause_of_months_without_years_gives_the_right_date_or_a_gap() {
    let age_lists: [&[Micros]; 4] = [
        &[400, 150, 80, 0],
        &[558, 278, 0],
        &[400, 250, 0],
        &[900, 700, 400, 100, 0],
    ];
    for (ages, (name, form)) in age_lists.iter().flat_map(|ages| {
        let names = ["syslog", "syslog.1.gz", "a.log"].into_iter();
        names.zip(YEARLESS_FORMS).map(move |file| (ages, file))
    }) {
        let times = Vec::from_iter(ages.iter().map(|age| MIDNIGHT - age * DAY));
        let node = &mut create_yearless_node(name, form, &times);
        for (index, &time) in times.iter().enumerate() {
            match count_matches(node, &format!("\"serial {index}\""), surround(time)) {
                Ok(count) => assert_eq!(count, 1, "{ages:?} {name}: line {index}"),
                Err(detail) => assert!(detail.contains("year") && time < MIDNIGHT, "{detail}"),
            }
        }
    }
}

#[test]
fn the_date_of_the_first_line_in_the_name_decides_a_pause() {
    let times = [400, 150, 80, 0].map(|age| MIDNIGHT - age * DAY);
    let node = &mut create_yearless_node("renewal-20230130.log", YEARLESS_FORMS[0], &times);
    for time in times {
        assert_eq!(count_matches(node, "serial", surround(time)), Ok(1));
    }
}

#[test]
fn a_stale_clock_that_returns_to_where_it_left_is_no_gap() {
    for stale_ages in [&[70][..], &[250], &[70, 120]] {
        let stale_times = stale_ages.iter().map(|age| MIDNIGHT - age * DAY);
        let times = Vec::from_iter(
            [MIDNIGHT - HOUR]
                .into_iter()
                .chain(stale_times)
                .chain([MIDNIGHT]),
        );
        let node = &mut create_yearless_node("syslog", YEARLESS_FORMS[0], &times);
        assert_eq!(
            count_matches(node, "serial", Window::ALL),
            Ok(times.len() as u64)
        );
    }
}

#[test]
fn a_log_in_another_zone_than_the_hosts_is_a_gap() {
    let modified = get_current_time() / SECOND * SECOND - MINUTE;
    let zoned_forms = [
        "[%F %T %z] [7] [INFO] Booting worker\n",
        "{\"time\":\"%FT%T%:z\",\"msg\":\"ready\"}\n",
    ];
    for (local_form, zoned_form) in [
        "%F %T,100 ERROR full\n",
        "%Y/%m/%d %T full\n",
        "[%F %T] app.ERROR: full\n",
    ]
    .into_iter()
    .zip(zoned_forms.into_iter().cycle())
    {
        // `L` is a line without a zone, and `Z` one with a zone.
        for (zone, order, is_ambiguous) in [
            ("UTC", "LLZ", true),
            ("UTC", "ZL", true),
            ("UTC", "L", true),
            ("Pacific/Guam", "LZ", true),
            ("Asia/Dubai", "ZLZ", true),
            ("Asia/Tokyo", "ZLZ", false),
            ("Asia/Tokyo", "L", false),
        ] {
            let mut node = Node::new(true);
            node.timezone = "Asia/Tokyo";
            let format_line = |kind| {
                format_time(
                    modified,
                    zone,
                    if kind == 'L' { local_form } else { zoned_form },
                )
            };
            write_log(
                &node,
                "a.log",
                &String::from_iter(order.chars().map(format_line)),
                modified,
            );
            let result = count_matches(&mut node, "full", surround(modified));
            let expected = if is_ambiguous { Err(true) } else { Ok(1) };
            assert_eq!(
                result.map_err(|detail| detail.contains("`timezone`")),
                expected,
                "{zone} {order} {local_form}"
            );
            assert_eq!(
                count_matches(&mut node, "absent", surround(modified)),
                Ok(0)
            );
        }
    }
}

#[test]
fn a_copy_or_later_output_that_is_whole_hours_after_the_last_timestamp_is_no_gap() {
    let time = get_current_time() - 3 * HOUR;
    let mut node = Node::new(true);
    write_log(
        &node,
        "a.log",
        &format_time(time, "UTC", "%F %T INFO started\n"),
        time + HOUR,
    );
    assert_eq!(count_matches(&mut node, "started", Window::ALL), Ok(1));
    write_log(&node, "a.log", "done\n", time + 2 * HOUR + MINUTE);
    assert_eq!(count_matches(&mut node, "started", Window::ALL), Ok(1));
}

#[test]
fn a_run_without_a_final_newline_joins_no_line_of_the_next_run() {
    for next_lines in ["Starting job\n", "start 5\nloading 1\n"] {
        let mut node = Node::new(true);
        write_log(&node, "a.log.1", "checking disks\nok", MIDNIGHT);
        write_log(&node, "a.log", next_lines, MIDNIGHT + SECOND);
        let line_count = 2 + next_lines.lines().count() as u64;
        for (filter, count) in [("ok", 1), ("start*", 1), ("*", line_count), ("absent", 0)] {
            assert_eq!(
                count_matches(&mut node, filter, Window::ALL),
                Ok(count),
                "{filter}"
            );
        }
    }
}

#[test]
fn a_line_that_matches_only_if_a_rotation_has_split_it_is_a_gap() {
    for (older, later_line_count) in [("started\nit was dec", 0), ("it was dec", 600)] {
        let mut node = Node::new(true);
        write_log(&node, "a.log.1", older, MIDNIGHT);
        let newer = "lined today\n".to_owned() + &"payment accepted\n".repeat(later_line_count);
        write_log(&node, "a.log", &newer, MIDNIGHT + HOUR);
        for filter in ["declined", "was today"] {
            check_gap(&mut node, filter, Window::ALL, "newline");
        }
        assert_eq!(count_matches(&mut node, "today", Window::ALL), Ok(1));
        assert_eq!(
            count_matches(&mut node, "declined", surround(MIDNIGHT + DAY)),
            Ok(0)
        );
    }
}
