//! A request and its answer in compact form. A line that equals a scheduled event is stored as that event's
//! number, and any other line in full.
//!
//! A records file is zstd-compressed JSON lines: the schedule, then one record per line.

use super::{Request, Schedule};
use crate::answer::{Answer, Certainty, Line, Row, Span, Summary};
use crate::time::Micros;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::Path;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub request: Request,
    /// From before the client started until after it exited, in true time.
    pub period: Range<Micros>,
    /// The error is that of a client that printed no valid result.
    pub answer: Result<RecordedAnswer, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordedAnswer {
    pub exit_code: i32,
    pub summary: Summary,
    pub lines: Vec<RecordedLine>,
    pub traces: Vec<RecordedTrace>,
    /// The node and the count of each row.
    pub rows: Vec<(Option<String>, u64)>,
}

impl RecordedAnswer {
    pub fn count_records(&self) -> usize {
        self.lines.len() + self.traces.len() + self.rows.len()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum RecordedLine {
    Scheduled(u64),
    Unknown(Box<Line>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordedTrace {
    /// The trace's number, or its ID if the schedule has no such trace.
    pub number: Result<u64, String>,
    pub certainty: Certainty,
    pub has_reason: bool,
    pub match_time: Micros,
    pub is_truncated: bool,
    pub spans: Vec<Span>,
    pub events: Vec<RecordedLine>,
}

impl RecordedTrace {
    /// A match whose nodes were all lost after the join has neither events nor a real ID.
    pub fn is_placeholder(&self) -> bool {
        self.events.is_empty()
            && self
                .number
                .as_ref()
                .is_err_and(|id| id.starts_with("unknown-"))
    }
}

impl Record {
    pub fn new(
        schedule: &Schedule,
        request: Request,
        period: Range<Micros>,
        answer: Result<Answer>,
    ) -> Record {
        let record_line = |line| match schedule.identify_line(&line) {
            Some(number) => RecordedLine::Scheduled(number),
            None => RecordedLine::Unknown(Box::new(line)),
        };
        let record_row = |mut row: Row| (row.group.remove("node").flatten(), row.count);
        let record_answer = |answer: Answer| {
            let traces = answer.traces.into_iter().map(|trace| RecordedTrace {
                number: schedule
                    .parse_trace_id(&trace.trace_id)
                    .ok_or(trace.trace_id),
                certainty: trace.certainty,
                has_reason: trace.reason.is_some(),
                match_time: trace.match_time,
                is_truncated: trace.truncated,
                spans: trace.spans,
                events: trace.events.into_iter().map(record_line).collect(),
            });
            RecordedAnswer {
                exit_code: answer.exit_code,
                summary: answer.summary,
                traces: traces.collect(),
                rows: answer.rows.into_iter().map(record_row).collect(),
                lines: answer.lines.into_iter().map(record_line).collect(),
            }
        };
        Record {
            request,
            period,
            answer: answer
                .map(record_answer)
                .map_err(|error| format!("{error:#}")),
        }
    }
}

pub fn read_records(
    path: &Path,
) -> Result<(Schedule, impl Iterator<Item = Result<Record>> + use<>)> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let mut lines = BufReader::new(zstd::Decoder::new(file)?).lines();
    let schedule = serde_json::from_str(&lines.next().context("the records file is empty")??)?;
    Ok((
        schedule,
        lines.map(|line| Ok(serde_json::from_str(&line?)?)),
    ))
}
