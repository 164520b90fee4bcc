//! Which of several fields is a record's level or service, and when that is undecided.

use crate::support::{MODIFIED, make_config, parse_time, read_with};
use insitu_formats::{EventReader, Format, FormatConfig, ReadState};
use std::ops::ControlFlow;

/// The readings of the last of `head` (three times) and `line`, the likeliest first. Each is `LEVEL/SERVICE`.
fn describe_last_event(fields: &[(&str, &str)], head: &str, line: &str) -> String {
    let config = FormatConfig {
        fields: (fields.iter().map(|&(key, name)| (key.into(), name.into()))).collect(),
        ..make_config("UTC")
    };
    let format_line = |pairs| format!("time=2024-03-05T10:00:00Z {pairs} msg=paid\n");
    let (log, mut text) = (
        format_line(head).repeat(3) + &format_line(line),
        String::new(),
    );
    read_with(&config, MODIFIED, &log);
    let format = Format::new(&config).unwrap().for_file(log.as_bytes());
    let mut reader = EventReader::new(format, parse_time(MODIFIED), ReadState::default());
    reader.read(log.as_bytes(), true, |event| {
        let others = event
            .alternatives
            .iter()
            .map(|other| event.apply_reading(other.reading));
        let others = Vec::from_iter(others);
        let readings = [event].into_iter().chain(&others).map(|event| {
            let service = String::from_utf8_lossy(event.service.unwrap_or_default());
            format!("{:?}/{service}", event.level.unwrap())
        });
        text = Vec::from_iter(readings).join(" or ");
        ControlFlow::Continue(())
    });
    text
}

#[test]
#[rustfmt::skip]
fn two_levels_or_services_are_decided_only_by_a_field_that_occurs_alone() {
    for (head, line, expected) in [
        ("level=info svc=pay", "level=info svc=pay service=stock", "Info/pay"),
        ("level=info dd.service=pay", "level=info service=stock dd.service=pay", "Info/pay"),
        ("level=info service=pay", "level=info svc=stock service=pay", "Info/pay"),
        ("level=info svc=pay service=stock", "level=info svc=pay service=stock", "Info/stock or Info/pay"),
        ("level=info svc=pay service=pay", "level=info svc=pay service=pay", "Info/pay"),
        ("level=info svc=pay service=pay", "level=info svc=pay service=stock", "Info/stock or Info/pay"),
        ("level=info SYSLOG_IDENTIFIER=node", "level=info SYSLOG_IDENTIFIER=node service=pay", "Info/pay"),
        ("priority=info", "priority=info level=error", "Error/ or Info/"),
        ("level=info", "level=info priority=critical", "Info/"),
        ("severity=error level=info", "severity=error level=info", "Error/ or Info/"),
        ("severity=DEBUG level=trace", "severity=DEBUG level=trace", "Debug/"),
        ("level=info severity=INFO", "level=info severity=INFO priority=critical", "Info/"),
    ] {
        assert_eq!(describe_last_event(&[], head, line), expected, "{head} | {line}");
    }
}

#[test]
fn fields_decides_two_levels_or_services() {
    let line = "severity=error level=info svc=pay service=stock";
    for (level, service, expected) in [
        ("level", "svc", "Info/pay"),
        ("severity", "service", "Error/stock"),
    ] {
        let fields = [("level", level), ("service", service)];
        assert_eq!(describe_last_event(&fields, line, line), expected);
    }
}
