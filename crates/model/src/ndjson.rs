//! Records as the JSON lines that the CLI and the HTTP API write, and back. docs/reference/cli.md has the format.

mod causes;
mod events;
mod reader;
mod reports;
mod shared_events;
mod summary;

pub use events::{format_line_id, parse_line_id};
pub use reader::{ReadError, ResultReader, SavedResult};

use crate::causes::differences::Difference;
use crate::display::EventParser;
use crate::graph::Edge;
use crate::record::{Progress, Record};
use crate::request::Request;
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use causes::JsonPattern;
use events::{JsonLine, JsonTrace};
use insitu_query::Micros;
use insitu_query::time::format_utc;
use reports::{JsonNode, JsonRow, JsonRunningQuery};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::io::{self, Write};
use summary::JsonSummary;

#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum JsonRecord {
    Line(JsonLine),
    Trace(JsonTrace),
    Row(JsonRow),
    Pattern(JsonPattern),
    Difference(Difference),
    Edge(Box<Edge>),
    Node(JsonNode),
    Query(JsonRunningQuery),
    Progress(Progress),
    Summary(Box<JsonSummary>),
    /// Ends a body of the HTTP API in place of the summary.
    Error {},
}

/// A time in RFC 3339.
#[derive(Clone, Copy)]
struct JsonTime(Micros);

impl Serialize for JsonTime {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_utc(self.0))
    }
}

impl<'de> Deserialize<'de> for JsonTime {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<JsonTime, D::Error> {
        let timestamp = String::deserialize(deserializer)?.parse::<jiff::Timestamp>();
        Ok(JsonTime(
            timestamp
                .map_err(serde::de::Error::custom)?
                .as_microsecond(),
        ))
    }
}

/// `text` as NDJSON's `text_base64` has it, or `None` if it is UTF-8.
pub fn encode_invalid_text(text: &[u8]) -> Option<String> {
    str::from_utf8(text).is_err().then(|| BASE64.encode(text))
}

fn is_false(flag: &bool) -> bool {
    !flag
}

/// Writes `record`, one of the result of `request`, as a line of JSON. With `parser`, each event also
/// has its readable `message` and `fields`.
pub fn write_record(
    record: Record,
    request: &Request,
    parser: Option<&mut EventParser>,
    output: &mut impl Write,
) -> io::Result<()> {
    let record = match record {
        Record::Line(line) => JsonRecord::Line(JsonLine::new(line, parser)),
        Record::Trace(trace) => JsonRecord::Trace(JsonTrace::new(trace, parser)),
        Record::Row(row) => JsonRecord::Row(JsonRow::new(row, request)),
        Record::Template(row) => JsonRecord::Pattern(JsonPattern::new(*row, parser)),
        Record::Difference(row) => JsonRecord::Difference(row),
        Record::Edge(edge) => JsonRecord::Edge(edge),
        Record::Node(node) => JsonRecord::Node(node.into()),
        Record::Query(query) => JsonRecord::Query(query.into()),
        Record::Progress(progress) => JsonRecord::Progress(progress),
        Record::Summary(summary) => {
            JsonRecord::Summary(Box::new(JsonSummary::new(*summary, request)))
        }
    };
    serde_json::to_writer(&mut *output, &record)?;
    output.write_all(b"\n")
}
