//! Reads text into owned events.

use crate::invariants::{OwnedEvent, check_invariants};
use insitu_formats::{Format, FormatConfig};
use std::sync::Arc;

pub const TRACE: &str = "4bf92f3577b34da6a3ce929d0e0e4736";
pub const SPAN: &str = "00f067aa0ba902b7";
pub const MODIFIED: &str = "2024-03-20T00:00:00Z";

pub fn parse_time(text: &str) -> i64 {
    text.parse::<jiff::Timestamp>().unwrap().as_microsecond()
}

pub fn make_config(timezone: &str) -> FormatConfig {
    FormatConfig {
        timezone: Some(timezone.into()),
        ..FormatConfig::default()
    }
}

pub fn make_format() -> Arc<Format> {
    Arc::new(Format::new(&make_config("UTC")).unwrap())
}

/// Also checks the reader's invariants on `bytes`.
pub fn read_with(
    config: &FormatConfig,
    modified: &str,
    bytes: impl AsRef<[u8]>,
) -> Vec<OwnedEvent> {
    check_invariants(
        &Format::new(config).unwrap().for_file(bytes.as_ref()),
        parse_time(modified),
        bytes.as_ref(),
        7,
    )
}

pub fn read(bytes: impl AsRef<[u8]>) -> Vec<OwnedEvent> {
    read_with(&make_config("UTC"), MODIFIED, bytes)
}

/// Replaces `TRACE_ID` and `SPAN_ID`.
pub fn expand_ids(text: &str) -> String {
    text.replace("TRACE_ID", TRACE).replace("SPAN_ID", SPAN)
}

/// The log lines of all case files.
pub fn list_example_lines() -> Vec<String> {
    let cases = [
        include_str!("cases/columns.txt"),
        include_str!("cases/headers.txt"),
        include_str!("cases/ids.txt"),
        include_str!("cases/levels.txt"),
        include_str!("cases/origins.txt"),
        include_str!("cases/json.txt"),
        include_str!("cases/products.txt"),
        include_str!("cases/servers.txt"),
        include_str!("cases/text.txt"),
    ];
    let cases = expand_ids(&cases.concat())
        .replace('→', "\t")
        .replace('␛', "\x1b");
    cases
        .lines()
        .filter(|line| !line.is_empty() && !line.starts_with(['#', '=']))
        .map(str::to_owned)
        .collect()
}

pub fn read_one(line: &str) -> OwnedEvent {
    let mut events = read(expand_ids(line));
    assert_eq!(events.len(), 1, "{line}");
    events.remove(0)
}

/// The values of a canonical or logged field, joined by `|`, or `-` if there is none.
pub fn get_field(event: &OwnedEvent, name: &str) -> String {
    let value = match name {
        "time" => Some(
            jiff::Timestamp::from_microsecond(event.time)
                .unwrap()
                .to_string(),
        ),
        "level" => event.level.map(|level| level.as_str().to_owned()),
        "message" => Some(event.message.clone()),
        "service" => event.service.clone(),
        "trace_id" => event.trace_id.clone(),
        "trace_ids" => Some(event.trace_ids.join("|")).filter(|ids| !ids.is_empty()),
        "request" => event.request_id.clone(),
        "span_id" => event.span_id.clone(),
        "parent_span_id" => event.parent_span_id.clone(),
        _ => {
            let values = event
                .fields
                .iter()
                .filter(|field| field.name == name)
                .map(|field| field.value.clone());
            values.reduce(|joined, value| format!("{joined}|{value}"))
        }
    };
    value.unwrap_or_else(|| "-".into())
}

/// Whether a bare word filter would find `text`.
pub fn is_searchable(event: &OwnedEvent, text: &str) -> bool {
    event
        .fields
        .iter()
        .any(|field| !field.is_derived && field.value.contains(text))
}

/// The values of the field `name` in the events of `log`.
pub fn list_values(log: &str, name: &str) -> Vec<String> {
    read(expand_ids(log))
        .iter()
        .map(|event| get_field(event, name))
        .collect()
}

pub fn count_lines(log: &str) -> Vec<usize> {
    read(log)
        .iter()
        .map(|event| event.raw.split(|&byte| byte == b'\n').count())
        .collect()
}
