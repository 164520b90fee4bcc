//! The records of a second logger among those of a file's main logger.

use crate::invariants::OwnedEvent;
use crate::support::{MODIFIED, count_lines, get_field, make_config, read, read_with};
use insitu_formats::{CONTEXT_BYTES, FormatConfig};

const ERROR: &str = "2024-03-05 10:00:01.100 ERROR failed\n";
const NEXT: &str = "2024-03-05 10:30:00.100 INFO stopping\n";

/// Each has `TIME` for its timestamp.
const PREFIXED_LINES: [&str; 5] = [
    "cache: TIME connection refused",
    "[mysql] TIME unexpected EOF",
    "o'brien TIME logged in",
    "[can't-sleep] TIME polling",
    "17 TIME declined",
];

fn count_doubts(events: &[OwnedEvent]) -> usize {
    events.iter().map(|event| event.doubts.len()).sum()
}

fn create_full_sample() -> String {
    let line = "2024-03-05 09:00:00.100 INFO served\n";
    line.repeat(CONTEXT_BYTES / line.len() + 1)
}

#[test]
fn a_prefix_that_the_first_lines_show_in_time_order_starts_a_certain_event() {
    for form in PREFIXED_LINES {
        let line = form.replace("TIME", "2024/03/05 10:00:05") + "\n";
        // A logger in another zone writes earlier times.
        let earlier = line.replace("10:00:05", "08:00:05");
        let events = read([ERROR, &line, NEXT, &earlier].concat());
        assert_eq!((events.len(), count_doubts(&events)), (4, 0), "{line}");
        assert_eq!(get_field(&events[1], "time"), "2024-03-05T10:00:05Z");
        let events = read([ERROR, &line, &line].concat());
        assert_eq!((events.len(), count_doubts(&events)), (3, 0), "{line}");
    }
}

#[test]
fn a_new_prefix_starts_an_undecided_event_unless_a_pattern_decides() {
    let config = FormatConfig {
        pattern: Some(r"^(?<time>\S+ [0-9:.]+) (?<level>[A-Z]+) (?<message>.*)".into()),
        ..make_config("UTC")
    };
    for form in PREFIXED_LINES {
        let line = form.replace("TIME", "2024/03/05 10:00:05") + "\n";
        let log = [&create_full_sample(), ERROR, &line].concat();
        let events = read(&log);
        assert_eq!(events.last().unwrap().doubts, [Some("pattern")], "{line}");
        assert_eq!(count_doubts(&events), 1, "{line}");
        let decided = read_with(&config, MODIFIED, &log);
        assert_eq!(
            (decided.len() + 1, count_doubts(&decided)),
            (events.len(), 0),
            "{line}"
        );
    }
}

#[test]
fn a_known_layout_or_a_source_location_starts_a_certain_event() {
    for line in [
        "redis: 2024/03/05 08:00:00 pool.go:368: connection pool: failed to dial",
        "[mysql] 2024/03/05 10:00:05 packets.go:36: unexpected EOF",
        "[GIN] 2024/03/05 - 08:00:00 | 500 | 1.2ms | 192.0.2.1 | GET \"/cart\"",
        "shop.example 192.0.2.1 - o'brien [05/Mar/2024:08:00:00 +0000] \"GET / HTTP/1.1\" 500 5",
        "<14>1 2024-03-05T08:00:00Z web1 pay 7 - - declined",
        "7:M 05 Mar 2024 08:00:00.100 # Out of memory",
    ] {
        let events = read([&create_full_sample(), ERROR, line].concat());
        assert_eq!(events.last().unwrap().raw, line.as_bytes());
        assert_eq!(count_doubts(&events), 0, "{line}");
    }
}

#[test]
fn a_file_whose_lines_all_have_a_prefix_has_no_undecided_event() {
    let format_line = |index| format!("web-{} 2024-03-05 10:00:05 served\n", "a".repeat(index));
    let events = read(String::from_iter((0..300).map(format_line)));
    assert_eq!((events.len(), count_doubts(&events)), (300, 0));
}

#[test]
fn a_request_line_without_a_timestamp_starts_an_event() {
    for line in [
        // morgan's `tiny`, `dev` and `short`, and Next.js.
        "GET /orders/1 500 20 - 12.3 ms",
        "\x1b[0mPOST /orders \x1b[31m500\x1b[0m 12.3 ms - 20\x1b[0m",
        "::ffff:192.0.2.1 - GET /orders/1 HTTP/1.1 500 20 - 12.3 ms",
        " GET /orders/1 500 in 12ms",
    ] {
        let stack_trace = "TypeError: a\n    at run (/a.js:1:2)";
        let log = format!(
            "{ERROR}{line}\n{line}\n2024-03-05 10:00:02 ERROR failed:\n{stack_trace}\n{line}\n"
        );
        assert_eq!(count_lines(&log), [1, 1, 1, 3, 1], "{line}");
    }
    for record in [
        "WARN slow requests:\nGET /a 200 900 ms\nGET /b 200 800 ms",
        "ERROR failed\nHttpError: GET /a 500\n    at run (/a.js:1:2)",
        "DEBUG sending\nGET /a HTTP/1.1\nHost: shop.example",
    ] {
        assert_eq!(
            count_lines(&format!("2024-03-05 10:00:01 {record}\n")),
            [3],
            "{record}"
        );
    }
}
