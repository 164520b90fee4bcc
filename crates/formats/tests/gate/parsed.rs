//! Reads a file's content into the values that the gate compares.

use insitu_formats::{
    Event, EventReader, Format, FormatConfig, Micros, ReadState, Reading, TimeSource,
};
use std::ops::{ControlFlow, Range};

/// One reading of an event.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Values {
    pub time: Micros,
    pub level: Option<&'static str>,
    pub service: Option<String>,
    pub trace_ids: Vec<String>,
    pub request_id: Option<String>,
    pub is_continuation: bool,
}

#[derive(Debug)]
pub struct ParsedEvent {
    pub range: Range<usize>,
    pub has_own_time: bool,
    pub values: Values,
    pub span_ids: [Option<String>; 2],
    /// The other readings, each with the setting that decides it.
    pub alternatives: Vec<(Values, Option<&'static str>)>,
}

fn copy_text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

fn apply_reading(mut values: Values, reading: Reading<'_>) -> Values {
    match reading {
        Reading::Ids {
            trace_id,
            request_id,
        } => {
            values.trace_ids = Vec::from_iter(trace_id.map(copy_text));
            values.request_id = request_id.map(copy_text);
        }
        Reading::Time(time) => values.time = time,
        Reading::Level(level) => values.level = level.map(|level| level.as_str()),
        Reading::Service(service) => values.service = service.map(copy_text),
        Reading::Continuation => values.is_continuation = true,
    }
    values
}

fn copy_event(event: &Event<'_>) -> ParsedEvent {
    let values = Values {
        time: event.time,
        level: event.level.map(|level| level.as_str()),
        service: event.service.map(copy_text),
        trace_ids: event.trace_ids().map(copy_text).collect(),
        request_id: event.request_id.map(copy_text),
        is_continuation: false,
    };
    let alternatives = (event.alternatives.iter())
        .map(|other| (apply_reading(values.clone(), other.reading), other.setting))
        .collect();
    ParsedEvent {
        range: event.parts[0].start..event.parts[0].start + event.raw.len(),
        has_own_time: event.time_source == TimeSource::Own,
        values,
        span_ids: [event.span_id, event.parent_span_id].map(|id| id.map(copy_text)),
        alternatives,
    }
}

/// The events of a file with the default settings on a host in UTC, by their first byte.
pub fn parse_file(content: &[u8], modified: Micros) -> Vec<ParsedEvent> {
    let config = FormatConfig {
        timezone: Some("UTC".into()),
        ..FormatConfig::default()
    };
    let (format, mut events) = (Format::new(&config).unwrap(), Vec::new());
    let mut reader = EventReader::new(format.for_file(content), modified, ReadState::default());
    reader.prefer_skeletons();
    reader.read(content, true, |event| {
        events.push(copy_event(event));
        ControlFlow::Continue(())
    });
    events.sort_by_key(|event| event.range.start);
    events
}
