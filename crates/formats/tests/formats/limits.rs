//! Input past a limit stays searchable, and its neighbours are unaffected.

use crate::invariants::{OwnedEvent, read_in_chunks};
use crate::support::{get_field, is_searchable, make_format};
use insitu_formats::limits::{MAX_FIELD_COUNT, MAX_FRAME_BYTES, MAX_JSON_DEPTH};
use insitu_formats::{EventReader, ReadState};
use std::ops::ControlFlow;

/// The events of `text`, which is read between two other lines.
fn read_between_neighbours(text: &str) -> Vec<OwnedEvent> {
    let log = format!("level=info msg=before\n{text}\nlevel=info msg=after\n");
    let mut events = read_in_chunks(&make_format(), 0, log.as_bytes(), 0..log.len(), 5 << 20);
    assert_eq!(events.remove(0).message, "before");
    assert_eq!(events.pop().unwrap().message, "after");
    events
}

fn list_cut_flags(text: &str) -> Vec<bool> {
    let mut cut_flags = Vec::new();
    EventReader::new(make_format(), 0, ReadState::default()).read(text.as_bytes(), true, |event| {
        cut_flags.push(event.is_cut());
        ControlFlow::Continue(())
    });
    cut_flags
}

#[test]
fn a_line_over_the_size_limit_is_cut_between_words_and_flagged() {
    let line = "abcdef ".repeat(MAX_FRAME_BYTES / 7 + 10) + "needle";
    let events = read_between_neighbours(&line);
    assert_eq!(events.len(), 2);
    assert!([&events[0].raw[..], &events[1].raw].concat() == line.as_bytes());
    assert!(events[1].message.starts_with("abcdef") && events[1].message.ends_with("needle"));
    assert_eq!(list_cut_flags(&line), [true, false]);
}

#[test]
fn a_record_of_any_number_of_lines_is_one_event() {
    let events = read_between_neighbours(&format!(
        "2024-03-05 10:00:00 ERROR a{}",
        "\n\tat a.B".repeat(100_000)
    ));
    assert_eq!(
        events
            .iter()
            .map(|event| event.message.lines().count())
            .collect::<Vec<_>>(),
        [100_001]
    );
}

#[test]
fn a_record_over_the_size_limit_is_flagged_and_goes_on_in_a_second_event() {
    let line = format!("\n\tat {}", "a".repeat(100_000));
    let record = format!(
        "2024-03-05 10:00:00 ERROR a{}\n",
        line.repeat(MAX_FRAME_BYTES / line.len() + 2)
    );
    assert_eq!(list_cut_flags(&record), [true, false]);
}

#[test]
fn deep_json_is_kept_as_text() {
    for (open, close) in [("{\"a\":", "}"), ("[", "]")] {
        let nested = format!(
            "{}\"needle\"{}",
            open.repeat(MAX_JSON_DEPTH * 1000),
            close.repeat(MAX_JSON_DEPTH * 1000)
        );
        let events = read_between_neighbours(&format!(r#"{{"deep":{nested},"level":"warn"}}"#));
        assert!(is_searchable(&events[0], "needle"));
        assert_eq!(get_field(&events[0], "level"), "warn");
    }
}

#[test]
fn fields_past_the_count_limit_are_kept_as_text() {
    let json = format!(
        r#"{{{}"last":"needle","level":"warn"}}"#,
        r#""a":1,"#.repeat(2 * MAX_FIELD_COUNT)
    );
    let logfmt = "a=1 ".repeat(2 * MAX_FIELD_COUNT) + "last=needle level=warn";
    for line in [json, logfmt] {
        let events = read_between_neighbours(&line);
        assert!(events[0].fields.len() < MAX_FIELD_COUNT + 10);
        assert!(is_searchable(&events[0], "needle"));
        assert_eq!(get_field(&events[0], "level"), "warn");
    }
}

/// A parser that is quadratic on one of these would take hours.
#[test]
fn repetitive_lines_are_read_in_linear_time() {
    let units = [
        "a=(",
        " a=\"",
        " a='",
        " a=\\\"",
        "=",
        ":",
        "[",
        "{\"",
        "trace_id: ",
        "00-",
        "req-",
        "\" ",
        " a=1,b",
        "\x1b[",
        "\\",
    ];
    for unit in units {
        let events = read_between_neighbours(&format!(
            "2024-03-05 10:00:00 INFO a {}",
            unit.repeat(500_000)
        ));
        assert_eq!(events.len(), 1);
    }
    let objects = format!(
        "2024-03-05 10:00:00 INFO a={} b=1",
        r#"{"a":1}"#.repeat(500_000)
    );
    assert_eq!(read_between_neighbours(&objects).len(), 1);
    let long_key = "k".repeat(1 << 20);
    let events = read_between_neighbours(&format!(
        "{{\"{long_key}\":{{{}\"a\":1}}}}",
        "\"a\":1,".repeat(100_000)
    ));
    assert_eq!(events[0].fields.len(), 1);
}

#[test]
fn a_long_array_hides_no_later_field() {
    for length in [30_000, 3 * MAX_FIELD_COUNT] {
        let elements = "1,".repeat(length);
        let line = format!(
            r#"{{"ids":[{elements}"needle"],"result":{{"outcome":"rejected","tags":["late"]}}}}"#
        );
        let event = read_between_neighbours(&line).remove(0);
        assert!(
            event
                .fields
                .iter()
                .filter(|field| field.name == "ids")
                .count()
                >= 30_000
        );
        assert_eq!(get_field(&event, "result.outcome"), "rejected");
        assert_eq!(get_field(&event, "result.tags"), "late");
        assert!(is_searchable(&event, "needle"));
    }
}
