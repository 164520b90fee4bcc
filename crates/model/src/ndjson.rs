//! Records as the JSON lines that the CLI and the HTTP API write, and back. docs/cli.md has the format.

mod causes;
mod events;
mod reports;
mod shared_events;
mod summary;

pub use events::{format_line_id, parse_line_id};

use crate::causes::differences::Difference;
use crate::display::EventParser;
use crate::record::{Progress, Record};
use crate::request::Request;
use causes::JsonPattern;
use events::{JsonLine, JsonTrace};
use insitu_query::Micros;
use insitu_query::time::format_utc;
use reports::{JsonNode, JsonRow, JsonRunningQuery};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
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
    Node(JsonNode),
    Query(JsonRunningQuery),
    Progress(Progress),
    Summary(Box<JsonSummary>),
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
    lines: std::iter::Enumerate<io::Lines<R>>,
}

pub struct SavedResult {
    /// `None` if the input ends before the summary.
    pub request: Option<Request>,
    /// Without what the format leaves out: the streams, positions and resolutions of lines.
    pub records: Vec<Record>,
}

impl<R: BufRead> ResultReader<R> {
    pub fn new(input: R) -> ResultReader<R> {
        ResultReader {
            lines: input.lines().enumerate(),
        }
    }

    /// The records up to the next summary, or `None` at the end of the input.
    pub fn read_result(&mut self) -> Result<Option<SavedResult>, ReadError> {
        let (mut records, mut rows) = (Vec::new(), Vec::new());
        for (index, line) in &mut self.lines {
            let line = line?;
            let line = line.trim_start_matches('\u{feff}').trim();
            if line.is_empty() {
                continue;
            }
            let invalid = |cause| ReadError::Invalid {
                line_number: index + 1,
                cause,
            };
            match serde_json::from_str(line).map_err(invalid)? {
                JsonRecord::Line(line) => records.push(Record::Line(line.into())),
                JsonRecord::Trace(trace) => records.push(Record::Trace(trace.into())),
                JsonRecord::Row(row) => rows.push(row),
                JsonRecord::Pattern(row) => records.push(Record::Template(Box::new(row.into()))),
                JsonRecord::Difference(row) => records.push(Record::Difference(row)),
                JsonRecord::Node(node) => records.push(Record::Node(node.into())),
                JsonRecord::Query(query) => records.push(Record::Query(query.into())),
                JsonRecord::Progress(_) => {}
                JsonRecord::Summary(summary) => {
                    let (request, summary) = summary.into_parts();
                    records.extend(
                        rows.into_iter()
                            .map(|row| Record::Row(row.into_row(&request))),
                    );
                    records.push(Record::Summary(Box::new(summary)));
                    return Ok(Some(SavedResult {
                        request: Some(request),
                        records,
                    }));
                }
            }
        }
        Ok(
            (!records.is_empty() || !rows.is_empty()).then_some(SavedResult {
                request: None,
                records,
            }),
        )
    }
}
