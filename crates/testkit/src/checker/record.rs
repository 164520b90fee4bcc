//! A request and its answer in compact form. A line that equals a scheduled event is stored as that event's
//! number, and any other line in full.
//!
//! A records file is zstd-compressed JSON lines: the schedule, then one record per line.

use super::{Request, Schedule};
use crate::answer::{Answer, Line, Row, Summary, Trace};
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
    /// Each record without its events, and those events.
    pub traces: Vec<(Trace, Vec<RecordedLine>)>,
    pub rows: Vec<Row>,
    pub earlier_revisions: Vec<RecordedAnswer>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum RecordedLine {
    /// The event's number, and the line's `id`, `matched` and `first_error`.
    Scheduled(u64, String, bool, bool),
    Unknown(Box<Line>),
}

impl RecordedAnswer {
    fn new(schedule: &Schedule, answer: Answer) -> RecordedAnswer {
        let record_line = |line: Line| match schedule.identify_line(&line) {
            Some(event) => {
                RecordedLine::Scheduled(event.number, line.id, line.matched, line.first_error)
            }
            None => RecordedLine::Unknown(Box::new(line)),
        };
        let record_trace = |mut trace: Trace| {
            let events = std::mem::take(&mut trace.events);
            (trace, events.into_iter().map(record_line).collect())
        };
        RecordedAnswer {
            exit_code: answer.exit_code,
            summary: answer.summary,
            lines: answer.lines.into_iter().map(record_line).collect(),
            traces: answer.traces.into_iter().map(record_trace).collect(),
            rows: answer.rows,
            earlier_revisions: answer
                .earlier_revisions
                .into_iter()
                .map(|revision| RecordedAnswer::new(schedule, revision))
                .collect(),
        }
    }

    /// The answer without the file positions of its scheduled lines.
    pub(super) fn restore(&self, schedule: &Schedule) -> Answer {
        let restore_line = |line: &RecordedLine| match line {
            RecordedLine::Scheduled(number, id, matched, first_error) => Line {
                id: id.clone(),
                first_error: *first_error,
                matched: *matched,
                ..schedule
                    .get_event(*number)
                    .map(|event| schedule.render_line(&event))
                    .unwrap_or_default()
            },
            RecordedLine::Unknown(line) => (**line).clone(),
        };
        let restore_trace = |(trace, events): &(Trace, Vec<RecordedLine>)| Trace {
            events: events.iter().map(restore_line).collect(),
            ..trace.clone()
        };
        Answer {
            exit_code: self.exit_code,
            summary: self.summary.clone(),
            lines: self.lines.iter().map(restore_line).collect(),
            traces: self.traces.iter().map(restore_trace).collect(),
            rows: self.rows.clone(),
            earlier_revisions: self
                .earlier_revisions
                .iter()
                .map(|revision| revision.restore(schedule))
                .collect(),
            ..Answer::default()
        }
    }
}

impl Record {
    pub fn new(
        schedule: &Schedule,
        request: Request,
        period: Range<Micros>,
        answer: Result<Answer>,
    ) -> Record {
        Record {
            request,
            period,
            answer: answer
                .map(|answer| RecordedAnswer::new(schedule, answer))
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
