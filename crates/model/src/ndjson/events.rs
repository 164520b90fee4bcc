//! The JSON form of lines and traces.

use super::{JsonTime, is_false};
use crate::display::EventParser;
use crate::record::{Certainty, ContentFields, EventId, Line, LineKey, Part, Span, Trace};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use compact_str::CompactString;
use insitu_query::pattern::{MAX_STEPS, StepMask};
use insitu_query::{Level, Resolution};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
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

struct JsonLineId(String, EventId);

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
    fields: Option<String>,
    /// Set for the events of a trace.
    #[serde(skip_serializing_if = "Option::is_none")]
    matched: Option<bool>,
    /// The indexes of the steps whose filter the event matches.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    steps: Vec<usize>,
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
            fields,
            matched: None,
            steps: (0..MAX_STEPS)
                .filter(|step| line.steps >> step & 1 == 1)
                .collect(),
        }
    }
}

impl From<JsonLine> for Line {
    fn from(line: JsonLine) -> Line {
        let steps = (0..MAX_STEPS).filter(|step| line.steps.contains(step));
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
            resolution: Resolution::default(),
            level: line.level,
            content: content.into(),
            parts: line.parts,
            is_unterminated: line.unterminated,
            steps: steps.map(|step| 1 << step).sum::<StepMask>(),
            is_matched: line.matched == Some(true),
            is_context: line.context,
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
}

impl From<Span> for JsonSpan {
    fn from(
        Span {
            span_id,
            parent_span_id,
            service,
            node,
            depth,
            start,
            end,
            is_inferred,
        }: Span,
    ) -> JsonSpan {
        let (start, end) = (JsonTime(start), JsonTime(end));
        JsonSpan {
            span_id,
            parent_span_id,
            service,
            node,
            depth,
            start,
            end,
            inferred: is_inferred,
        }
    }
}

impl From<JsonSpan> for Span {
    fn from(
        JsonSpan {
            span_id,
            parent_span_id,
            service,
            node,
            depth,
            start,
            end,
            inferred,
        }: JsonSpan,
    ) -> Span {
        Span {
            span_id,
            parent_span_id,
            service,
            node,
            depth,
            start: start.0,
            end: end.0,
            is_inferred: inferred,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct JsonTrace {
    trace_id: String,
    #[serde(rename = "match")]
    certainty: Certainty,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    match_time: JsonTime,
    start: JsonTime,
    end: JsonTime,
    truncated: bool,
    /// Absent in the saved results of 0.2.0.
    whole: Option<bool>,
    spans: Vec<JsonSpan>,
    events: Vec<JsonLine>,
}

impl JsonTrace {
    pub fn new(trace: Trace, mut parser: Option<&mut EventParser>) -> JsonTrace {
        let (start, end) = trace.get_time_range();
        let convert_event = |line: Line| JsonLine {
            matched: Some(line.is_matched),
            ..JsonLine::new(line, parser.as_deref_mut())
        };
        JsonTrace {
            trace_id: trace.trace_id,
            certainty: trace.certainty,
            reason: trace.reason,
            match_time: JsonTime(trace.match_time),
            start: JsonTime(start),
            end: JsonTime(end),
            truncated: trace.is_truncated,
            whole: Some(trace.is_whole),
            spans: trace.spans.into_iter().map(JsonSpan::from).collect(),
            events: trace.events.into_iter().map(convert_event).collect(),
        }
    }
}

impl From<JsonTrace> for Trace {
    fn from(trace: JsonTrace) -> Trace {
        Trace {
            trace_id: trace.trace_id,
            certainty: trace.certainty,
            reason: trace.reason,
            match_time: trace.match_time.0,
            is_truncated: trace.truncated,
            is_whole: trace.whole.unwrap_or(true),
            spans: trace.spans.into_iter().map(Span::from).collect(),
            events: trace.events.into_iter().map(Line::from).collect(),
        }
    }
}
