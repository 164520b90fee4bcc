//! A timeline as a Jaeger trace. Each event becomes a log record of its span.

use crate::results::describe_caveats;
use insitu_model::display::EventParser;
use insitu_model::ndjson::encode_invalid_text;
use insitu_model::record::{Line, Span, Status, Summary, Trace};
use insitu_query::words::is_inside_word;
use insitu_query::{Level, Micros};
use serde::Serialize;
use serde_json::{Map, Value, json};
use std::collections::HashSet;

/// A name also has the rest of the word at this limit.
const MAX_OPERATION_NAME_CHARACTERS: usize = 80;
const UNKNOWN_DURATION_WARNING: &str = "the duration is unknown, since the span has one event that states none; it is drawn up to its caller's next event";
const INCOMPLETE_TIMELINE_WARNING: &str = "the timeline may lack events";

pub(super) fn convert_trace(trace: &Trace, summary: &Summary) -> Value {
    let mut events_by_span: Vec<Vec<&Line>> = vec![Vec::new(); trace.spans.len()];
    for event in &trace.events {
        events_by_span[event.placement.span as usize].push(event);
    }
    let start = get_start_time(trace);
    let mut used_ids = HashSet::new();
    let mut parser = EventParser::default();
    let mut processes = Map::new();
    // Each with its ID and its events.
    let mut ancestors: Vec<(String, Vec<&Line>)> = Vec::new();
    let mut spans = Vec::new();
    for (index, (span, events)) in trace.spans.iter().zip(events_by_span).enumerate() {
        // Jaeger needs distinct IDs of 64 bits, but a callee can log its caller's.
        let logged_id = span
            .span_id
            .as_ref()
            .and_then(|id| u64::from_str_radix(id, 16).ok());
        let logged_id = logged_id.filter(|id| *id != 0 && used_ids.insert(*id));
        // A generated ID counts down, because loggers that number their spans count up.
        let span_id = format!("{:016x}", logged_id.unwrap_or(u64::MAX - index as u64));
        let process_id = format!("{}@{}", span.service, span.node);
        processes.insert(
            process_id.clone(),
            json!({ "serviceName": span.service, "tags": [create_tag("node", &span.node)] }),
        );
        ancestors.truncate(span.depth as usize);
        let parent = ancestors.last().map(
            |(id, _)| json!({ "refType": "CHILD_OF", "traceID": trace.trace_id, "spanID": id }),
        );
        let (mut tags, mut warnings) = (list_span_tags(span, &events, &mut parser), Vec::new());
        // Grafana ignores warnings on the trace, so coverage goes on the root span.
        if index == 0 {
            warnings = describe_caveats(summary);
            let coverage = match warnings.is_empty() {
                true => format!(
                    "{0} of {0} nodes complete",
                    summary.coverage.count_searched_nodes()
                ),
                false => warnings.join("; "),
            };
            tags.push(create_tag("insitu.status", summary.status));
            tags.push(create_tag("insitu.coverage", coverage));
            // These caveats apply to every timeline.
            let is_explained = summary.status == Status::Partial || summary.groups.is_some();
            if !trace.is_whole && !is_explained {
                warnings.push(INCOMPLETE_TIMELINE_WARNING.to_owned());
            }
        }
        let duration = span.duration.unwrap_or_else(|| {
            warnings.push(UNKNOWN_DURATION_WARNING.to_owned());
            estimate_duration(span, ancestors.last().map_or(&[], |(_, events)| events))
        });
        spans.push(json!({
            "traceID": trace.trace_id,
            "spanID": span_id,
            "processID": process_id,
            "operationName": events.first().map(|event| get_operation_name(event, &mut parser)),
            "references": Vec::from_iter(parent),
            "startTime": start + span.offset,
            "duration": duration,
            "tags": tags,
            "logs": Vec::from_iter(events.iter().map(|event| convert_event(event, start))),
            "warnings": warnings,
        }));
        ancestors.push((span_id, events));
    }
    json!({ "traceID": trace.trace_id, "spans": spans, "processes": processes })
}

/// Jaeger's model has no unknown duration, so such a `span` lasts until the next of its `parent_events`.
fn estimate_duration(span: &Span, parent_events: &[&Line]) -> Micros {
    let distances = (parent_events.iter()).map(|event| event.placement.offset - span.offset);
    distances
        .filter(|distance| *distance > 0)
        .min()
        .unwrap_or(0)
}

/// The time that offsets count from, by the clock of the first event with a precise timestamp.
fn get_start_time(trace: &Trace) -> Micros {
    let events = trace.events.iter();
    let first = events.min_by_key(|event| event.resolution.is_whole_second());
    first.map_or(trace.match_time, |event| {
        event.key.time - event.placement.offset
    })
}

fn list_span_tags(span: &Span, events: &[&Line], parser: &mut EventParser) -> Vec<Value> {
    let has_error = (events.iter())
        .any(|event| event.level >= Some(Level::Error) || parser.has_server_error_status(event));
    let flags = [
        ("error", has_error),
        ("insitu.nesting_inferred", span.is_inferred),
        ("insitu.duration_unknown", span.duration.is_none()),
    ];
    flags
        .into_iter()
        .filter(|flag| flag.1)
        .map(|(key, _)| json!({ "key": key, "type": "bool", "value": true }))
        .collect()
}

/// The start of the event's message. It ends at a word boundary, so that a search for the name finds the event.
fn get_operation_name(event: &Line, parser: &mut EventParser) -> String {
    let parsed = parser.parse_line(event);
    let line = parsed.message.lines().next().unwrap_or_default();
    let ends = line.char_indices().map(|(offset, _)| offset);
    let end = ends
        .skip(MAX_OPERATION_NAME_CHARACTERS)
        .find(|offset| !is_inside_word(line.as_bytes(), *offset));
    line[..end.unwrap_or(line.len())].to_owned()
}

fn convert_event(event: &Line, trace_start: Micros) -> Value {
    let mut fields = vec![
        create_tag("line", String::from_utf8_lossy(event.content.get_text())),
        create_tag("path", event.content.get_path()),
    ];
    let exact_text = encode_invalid_text(event.content.get_text());
    fields.extend(exact_text.map(|text| create_tag("line_base64", text)));
    fields.extend(event.level.map(|level| create_tag("level", level)));
    json!({ "timestamp": trace_start + event.placement.offset, "fields": fields })
}

fn create_tag(key: &str, value: impl Serialize) -> Value {
    json!({ "key": key, "type": "string", "value": value })
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_model::coverage::Coverage;
    use insitu_model::record::Certainty;
    use insitu_query::time::Window;

    #[test]
    fn the_root_span_names_the_access_groups_of_a_limited_user() {
        let summary = Summary {
            clocks: Default::default(),
            revision: 1,
            is_final: true,
            status: Status::Complete,
            reason: None,
            retry_after_ms: None,
            count: Default::default(),
            returned: 1,
            notices: Vec::new(),
            step_counts: Vec::new(),
            first_seen: None,
            groups: Some(vec!["web".into()]),
            coverage: Coverage {
                window: Window::ALL,
                timeline_window: None,
                nodes: Vec::new(),
                expired_window: None,
            },
            stats: Default::default(),
            plan: None,
            files: Vec::new(),
        };
        let span = Span {
            span_id: None,
            parent_span_id: None,
            service: "shop".into(),
            node: "web-1".into(),
            depth: 0,
            start: 0,
            end: 1,
            is_inferred: false,
            offset: 0,
            duration: Some(1),
            correction: None,
        };
        let trace = Trace {
            clocks: Default::default(),
            trace_id: "1".repeat(32),
            certainty: Certainty::Certain,
            reason: None,
            match_time: 0,
            is_truncated: false,
            is_whole: false,
            spans: vec![span],
            events: Vec::new(),
        };
        let root = &convert_trace(&trace, &summary)["spans"][0];
        let mut tags = root["tags"].as_array().unwrap().iter();
        let coverage = tags.find(|tag| tag["key"] == "insitu.coverage").unwrap();
        let warning = root["warnings"].as_array().unwrap().last().unwrap();
        assert_eq!(warning, "only the access groups web");
        assert!((coverage["value"].as_str().unwrap()).ends_with("only the access groups web"));
    }
}
