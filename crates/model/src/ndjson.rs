//! Records as the JSON lines that the CLI and the HTTP API write, and back. docs/cli.md has the format.

mod causes;
mod events;
mod reports;
mod shared_events;
mod summary;

pub use events::{format_line_id, parse_line_id};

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
use shared_events::restore_shared_text;
use std::io::{self, BufRead, Write};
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

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("line {line_number} is not a record of `--output ndjson`: {cause}")]
    Invalid {
        line_number: usize,
        cause: serde_json::Error,
    },
}

/// Reads saved results, one after another.
pub struct ResultReader<R> {
    input: R,
    line_number: usize,
}

pub struct SavedResult {
    /// If the input ends before the summary, it is `None`, or has only the group names of the rows.
    pub request: Option<Request>,
    /// Without what the format leaves out: the streams, positions and resolutions of lines.
    pub records: Vec<Record>,
}

impl<R: BufRead> ResultReader<R> {
    pub fn new(input: R) -> ResultReader<R> {
        ResultReader {
            input,
            line_number: 0,
        }
    }

    /// The records up to the next summary, or `None` at the end of the input. A record that the end cuts is left out.
    pub fn read_result(&mut self) -> Result<Option<SavedResult>, ReadError> {
        let (mut records, mut rows) = (Vec::new(), Vec::new());
        let (mut buffer, mut is_cut) = (Vec::new(), false);
        loop {
            buffer.clear();
            if self.input.read_until(b'\n', &mut buffer)? == 0 {
                break;
            }
            self.line_number += 1;
            let line = buffer
                .strip_prefix("\u{feff}".as_bytes())
                .unwrap_or(&buffer);
            if line.trim_ascii().is_empty() {
                continue;
            }
            let record = match serde_json::from_slice(line.trim_ascii()) {
                Ok(record) => record,
                Err(cause) if cause.is_eof() && !line.ends_with(b"\n") => {
                    is_cut = true;
                    break;
                }
                Err(cause) => {
                    let line_number = self.line_number;
                    return Err(ReadError::Invalid { line_number, cause });
                }
            };
            match record {
                JsonRecord::Line(line) => records.push(Record::Line(line.into())),
                JsonRecord::Trace(trace) => records.push(Record::Trace(trace.into())),
                JsonRecord::Row(row) => rows.push(row),
                JsonRecord::Pattern(row) => records.push(Record::Template(Box::new(row.into()))),
                JsonRecord::Difference(row) => records.push(Record::Difference(row)),
                JsonRecord::Edge(edge) => records.push(Record::Edge(edge)),
                JsonRecord::Node(node) => records.push(Record::Node(node.into())),
                JsonRecord::Query(query) => records.push(Record::Query(query.into())),
                JsonRecord::Progress(_) => {}
                JsonRecord::Error {} => {
                    is_cut = true;
                    break;
                }
                JsonRecord::Summary(summary) => {
                    let (request, summary) = summary.into_parts();
                    records.extend(
                        rows.into_iter()
                            .map(|row| Record::Row(row.into_row(&request))),
                    );
                    restore_shared_text(&mut records);
                    records.push(Record::Summary(Box::new(summary)));
                    return Ok(Some(SavedResult {
                        request: Some(request),
                        records,
                    }));
                }
            }
        }
        restore_shared_text(&mut records);
        let request = rows.first().map(JsonRow::infer_request);
        if let Some(request) = &request {
            records.extend(
                rows.into_iter()
                    .map(|row| Record::Row(row.into_row(request))),
            );
        }
        Ok((is_cut || !records.is_empty()).then_some(SavedResult { request, records }))
    }
}
