//! The JSON form of lines and traces.

use super::shared_events::{JsonSharedEvent, restore_links};
use super::{JsonTime, is_false};
use crate::display::EventParser;
use crate::record::{
    Certainty, ClockCorrection, Columns, ContentFields, EventId, Line, LineKey, OwnedAlternative,
    ParseDetails, ParseResult, Part, Placement, Span, Trace,
};
use crate::timeline::place_as_logged;
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use compact_str::CompactString;
use insitu_query::pattern::{MAX_STEPS, StepMask};
use insitu_query::{Level, Micros, Resolution};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;
use std::fmt::Display;

/// The `id` of a line. It sorts like `(node, id)`, since the comma sorts before every character of a node name.
pub fn format_line_id(node: &str, id: EventId) -> impl Display {
    std::fmt::from_fn(move |formatter| {
        write!(
            formatter,
            "{node},{:016x},{:016x}",
            id.generation, id.offset
        )
    })
}

pub fn parse_line_id(text: &str) -> Option<(String, EventId)> {
    let mut parts = text.rsplitn(3, ',');
    let offset = u64::from_str_radix(parts.next()?, 16).ok()?;
    let generation = u64::from_str_radix(parts.next()?, 16).ok()?;
    Some((parts.next()?.to_owned(), EventId { generation, offset }))
}

pub(super) struct JsonLineId(pub String, pub EventId);

impl Serialize for JsonLineId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_line_id(&self.0, self.1))
    }
}

impl<'de> Deserialize<'de> for JsonLineId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<JsonLineId, D::Error> {
        let id = parse_line_id(&String::deserialize(deserializer)?);
        id.map(|(node, id)| JsonLineId(node, id))
            .ok_or(serde::de::Error::custom("invalid line id"))
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
struct Base64(Vec<u8>);

impl From<Base64> for String {
    fn from(bytes: Base64) -> String {
        BASE64.encode(bytes.0)
    }
}

impl TryFrom<String> for Base64 {
    type Error = base64::DecodeError;

    fn try_from(text: String) -> Result<Base64, Self::Error> {
        BASE64.decode(text).map(Base64)
    }
}

/// A duration as a number of milliseconds.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(from = "f64", into = "f64")]
pub(super) struct JsonMillis(pub Micros);

impl From<JsonMillis> for f64 {
    fn from(duration: JsonMillis) -> f64 {
        duration.0 as f64 / 1e3
    }
}

impl From<f64> for JsonMillis {
    fn from(milliseconds: f64) -> JsonMillis {
        JsonMillis((milliseconds * 1e3).round() as Micros)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum JsonFields {
    /// As text output shows them.
    Readable(String),
    /// Those of `--fields`.
    Columns(BTreeMap<String, JsonColumn>),
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum JsonColumn {
    Single(Option<String>),
    Array(Vec<String>),
}

impl JsonFields {
    fn from_columns(columns: Columns) -> Option<JsonFields> {
        let convert_values = |mut values: Vec<String>| match values.len() {
            0 | 1 => JsonColumn::Single(values.pop()),
            _ => JsonColumn::Array(values),
        };
        let has_columns = !columns.is_empty();
        let columns = columns
            .into_iter()
            .map(|(name, values)| (name, convert_values(values)));
        has_columns.then(|| JsonFields::Columns(columns.collect()))
    }

    fn into_columns(self) -> Columns {
        let JsonFields::Columns(columns) = self else {
            return Columns::new();
        };
        let list_values = |column| match column {
            JsonColumn::Single(value) => Vec::from_iter(value),
            JsonColumn::Array(values) => values,
        };
        (columns.into_iter())
            .map(|(name, column)| (name, list_values(column)))
            .collect()
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct JsonLine {
    id: JsonLineId,
    node: CompactString,
    service: CompactString,
    path: String,
    offset: u64,
    time: JsonTime,
    level: Option<Level>,
    trace_id: Option<String>,
    span_id: Option<CompactString>,
    parent_span_id: Option<CompactString>,
    #[serde(skip_serializing_if = "Option::is_none")]
    text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    text_base64: Option<Base64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    parts: Vec<Part>,
    #[serde(default, skip_serializing_if = "is_false")]
    unterminated: bool,
    #[serde(default, skip_serializing_if = "is_false")]
    context: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fields: Option<JsonFields>,
    /// Set for the events of a trace.
    #[serde(skip_serializing_if = "Option::is_none")]
    matched: Option<bool>,
    /// The indexes of the steps whose filter the event matches.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    steps: Vec<usize>,
    /// Set for the events of a trace: an index into its `spans`.
    #[serde(skip_serializing_if = "Option::is_none")]
    span: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    offset_ms: Option<JsonMillis>,
    #[serde(default, skip_serializing_if = "is_false")]
    first_error: bool,
    #[serde(default, skip_serializing_if = "is_false")]
    possible_first_error: bool,
    /// The event of a trace has a timestamp in whole seconds.
    #[serde(default, skip_serializing_if = "is_false")]
    whole_second: bool,
    /// Absent up to 0.4.0.
    #[serde(skip_serializing_if = "Option::is_none")]
    parse: Option<JsonParse>,
}

/// A [`ParseResult`] that is known, with the line's resolution.
#[derive(Serialize, Deserialize)]
struct JsonParse {
    resolution: Resolution,
    #[serde(default, skip_serializing_if = "is_false")]
    lone_request_id: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    request_id: Option<CompactString>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    more_trace_ids: Vec<CompactString>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    alternatives: Vec<OwnedAlternative>,
}

impl JsonParse {
    fn new(parse: ParseResult, resolution: Resolution) -> Option<JsonParse> {
        // No `..`, so that a new field must be saved.
        let ParseResult {
            is_known,
            has_lone_request_id,
            details,
        } = parse;
        let ParseDetails {
            request_id,
            more_trace_ids,
            alternatives,
        } = details.map(|details| *details).unwrap_or_default();
        is_known.then_some(JsonParse {
            resolution,
            lone_request_id: has_lone_request_id,
            request_id,
            more_trace_ids,
            alternatives,
        })
    }
}

impl From<JsonParse> for ParseResult {
    fn from(parse: JsonParse) -> ParseResult {
        let details = ParseDetails {
            request_id: parse.request_id,
            more_trace_ids: parse.more_trace_ids,
            alternatives: parse.alternatives,
        };
        ParseResult {
            is_known: true,
            has_lone_request_id: parse.lone_request_id,
            details: (details != ParseDetails::default()).then(|| details.into()),
        }
    }
}

/// The indexes of `steps`.
pub(super) fn list_steps(steps: StepMask) -> Vec<usize> {
    Vec::from_iter((0..MAX_STEPS).filter(|step| steps >> step & 1 == 1))
}

pub(super) fn build_step_mask(indexes: &[usize]) -> StepMask {
    let steps = (0..MAX_STEPS).filter(|step| indexes.contains(step));
    steps.map(|step| 1 << step).sum()
}

impl JsonLine {
    pub fn new(line: Line, parser: Option<&mut EventParser>) -> JsonLine {
        let (message, fields) = parser
            .map(|parser| parser.parse_line(&line))
            .map(|text| (text.message, text.fields))
            .unzip();
        let ContentFields {
            span_id,
            parent_span_id,
            trace_id,
            service,
            path,
            text,
        } = line.content.get_fields();
        let (text, text_base64) = match String::from_utf8(text.to_vec()) {
            Ok(text) => (Some(text), None),
            Err(error) => (None, Some(Base64(error.into_bytes()))),
        };
        JsonLine {
            id: JsonLineId(line.key.node.to_string(), line.key.id),
            node: line.key.node,
            service: service.into(),
            path: path.into(),
            offset: line.key.id.offset,
            time: JsonTime(line.key.time),
            level: line.level,
            trace_id: trace_id.map(Into::into),
            span_id: span_id.map(Into::into),
            parent_span_id: parent_span_id.map(Into::into),
            text,
            text_base64,
            parts: line.parts,
            unterminated: line.is_unterminated,
            context: line.is_context,
            message,
            fields: JsonFields::from_columns(line.columns).or(fields.map(JsonFields::Readable)),
            matched: None,
            span: None,
            offset_ms: None,
            first_error: false,
            possible_first_error: false,
            whole_second: false,
            parse: JsonParse::new(line.parse, line.resolution),
            steps: list_steps(line.steps),
        }
    }
}

impl From<JsonLine> for Line {
    fn from(line: JsonLine) -> Line {
        let text = line
            .text
            .map(String::into_bytes)
            .or(line.text_base64.map(|text| text.0));
        let content = ContentFields {
            span_id: line.span_id.as_deref(),
            parent_span_id: line.parent_span_id.as_deref(),
            trace_id: line.trace_id.as_deref(),
            service: &line.service,
            path: &line.path,
            text: &text.unwrap_or_default(),
        };
        Line {
            key: LineKey {
                time: line.time.0,
                node: line.id.0.into(),
                id: line.id.1,
            },
            stream: 0,
            position: 0,
            resolution: match &line.parse {
                Some(parse) => parse.resolution,
                None if line.whole_second => Resolution::Second,
                None => Resolution::default(),
            },
            parse: line.parse.map(Into::into).unwrap_or_default(),
            level: line.level,
            content: content.into(),
            parts: line.parts,
            is_unterminated: line.unterminated,
            steps: build_step_mask(&line.steps),
            is_matched: line.matched == Some(true),
            is_context: line.context,
            is_last_in_file: false,
            columns: line
                .fields
                .map(JsonFields::into_columns)
                .unwrap_or_default(),
            duration: None,
            placement: Placement {
                span: line.span.unwrap_or(0),
                offset: line.offset_ms.map_or(0, |offset| offset.0),
                is_first_error: line.first_error,
                may_be_first_error: line.possible_first_error,
                has_undecided_parent: false,
            },
            ids: None,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct JsonSpan {
    span_id: Option<CompactString>,
    parent_span_id: Option<CompactString>,
    service: CompactString,
    node: CompactString,
    depth: u32,
    start: JsonTime,
    end: JsonTime,
    #[serde(default, skip_serializing_if = "is_false")]
    inferred: bool,
    /// Absent in the results of release 0.2.0.
    offset_ms: Option<JsonMillis>,
    duration_ms: Option<JsonMillis>,
    #[serde(skip_serializing_if = "Option::is_none")]
    clock: Option<ClockCorrection>,
}

impl From<Span> for JsonSpan {
    fn from(span: Span) -> JsonSpan {
        JsonSpan {
            span_id: span.span_id,
            parent_span_id: span.parent_span_id,
            service: span.service,
            node: span.node,
            depth: span.depth,
            start: JsonTime(span.start),
            end: JsonTime(span.end),
            inferred: span.is_inferred,
            offset_ms: Some(JsonMillis(span.offset)),
            duration_ms: span.duration.map(JsonMillis),
            clock: span.correction,
        }
    }
}

impl From<JsonSpan> for Span {
    fn from(span: JsonSpan) -> Span {
        Span {
            span_id: span.span_id,
            parent_span_id: span.parent_span_id,
            service: span.service,
            node: span.node,
            depth: span.depth,
            start: span.start.0,
            end: span.end.0,
            is_inferred: span.inferred,
            offset: span.offset_ms.map_or(0, |offset| offset.0),
            duration: span.duration_ms.map(|duration| duration.0),
            correction: span.clock,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct JsonTrace {
    trace_id: String,
    /// Absent in the saved results of 0.2.0.
    #[serde(default)]
    ids: Vec<String>,
    #[serde(rename = "match")]
    certainty: Certainty,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    match_time: JsonTime,
    start: JsonTime,
    end: JsonTime,
    duration_ms: Option<JsonMillis>,
    truncated: bool,
    /// Absent in the saved results of 0.2.0.
    whole: Option<bool>,
    spans: Vec<JsonSpan>,
    events: Vec<JsonLine>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    shared_events: Vec<JsonSharedEvent>,
}

impl JsonTrace {
    pub fn new(trace: Trace, mut parser: Option<&mut EventParser>) -> JsonTrace {
        let (start, end) = trace.get_time_range();
        let ids = trace.list_ids().into_iter().map(Into::into).collect();
        let shared_events = JsonSharedEvent::list_from_lines(&trace.events);
        let convert_event = |line: Line| JsonLine {
            matched: Some(line.is_matched),
            span: Some(line.placement.span),
            offset_ms: Some(JsonMillis(line.placement.offset)),
            first_error: line.placement.is_first_error,
            possible_first_error: line.placement.may_be_first_error,
            whole_second: line.resolution.is_whole_second(),
            ..JsonLine::new(line, parser.as_deref_mut())
        };
        JsonTrace {
            duration_ms: trace.get_duration().map(JsonMillis),
            trace_id: trace.trace_id,
            ids,
            certainty: trace.certainty,
            reason: trace.reason,
            match_time: JsonTime(trace.match_time),
            start: JsonTime(start),
            end: JsonTime(end),
            truncated: trace.is_truncated,
            whole: Some(trace.is_whole),
            spans: trace.spans.into_iter().map(JsonSpan::from).collect(),
            events: (trace.events.into_iter())
                .filter(|line| line.get_shared_with().is_none())
                .map(convert_event)
                .collect(),
            shared_events,
        }
    }
}

impl From<JsonTrace> for Trace {
    fn from(trace: JsonTrace) -> Trace {
        let has_offsets = trace.spans.iter().all(|span| span.offset_ms.is_some());
        let mut spans = Vec::from_iter(trace.spans.into_iter().map(Span::from));
        let mut events = Vec::from_iter(trace.events.into_iter().map(Line::from));
        restore_links(&mut events, trace.shared_events, trace.ids);
        if !has_offsets {
            place_as_logged(&mut events, &mut spans);
        }
        Trace {
            trace_id: trace.trace_id,
            certainty: trace.certainty,
            reason: trace.reason,
            match_time: trace.match_time.0,
            is_truncated: trace.truncated,
            is_whole: trace.whole.unwrap_or(true),
            spans,
            events,
            clocks: Default::default(),
        }
    }
}
