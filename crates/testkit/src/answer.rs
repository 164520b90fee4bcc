//! The NDJSON records of a result, declared from the documented format and not from the engine's types.

use crate::time::{Micros, rfc3339};
use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Clone, Debug, Default)]
pub struct Answer {
    pub exit_code: i32,
    pub lines: Vec<Line>,
    /// The lines that `search -C` returns only as neighbours.
    pub context_lines: Vec<Line>,
    pub traces: Vec<Trace>,
    pub rows: Vec<Row>,
    /// Records of any other type.
    pub other_records: Vec<Value>,
    pub summary: Summary,
    /// With `--revisions`, oldest first.
    pub earlier_revisions: Vec<Answer>,
}

/// The corrected time since a timeline's start. It follows the measured clocks, so it is no part of a line's equality.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TimelineOffset(pub f64);

impl PartialEq for TimelineOffset {
    fn eq(&self, _: &TimelineOffset) -> bool {
        true
    }
}

impl Eq for TimelineOffset {}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub id: String,
    pub node: String,
    pub service: String,
    pub path: String,
    pub offset: u64,
    #[serde(default, skip_serializing)]
    pub offset_ms: TimelineOffset,
    #[serde(with = "rfc3339")]
    pub time: Micros,
    pub level: Option<String>,
    pub trace_id: Option<String>,
    pub span_id: Option<String>,
    pub parent_span_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text_base64: Option<String>,
    #[serde(default, skip_serializing)]
    pub unterminated: bool,
    #[serde(default, skip_serializing)]
    pub matched: bool,
    #[serde(default, skip_serializing)]
    pub first_error: bool,
    #[serde(default, skip_serializing)]
    pub possible_first_error: bool,
    #[serde(default, skip_serializing)]
    pub span: usize,
}

/// What one timeline says of an event.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Marks {
    pub matched: bool,
    pub first_error: bool,
    pub possible_first_error: bool,
    /// An index into the trace's `spans`.
    pub span: usize,
    pub offset_ms: TimelineOffset,
}

/// An event of a timeline whose line is in an earlier record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharedEvent {
    pub id: String,
    /// The event's position among all events of the trace.
    pub index: usize,
    #[serde(flatten)]
    pub marks: Marks,
}

impl Line {
    pub fn get_marks(&self) -> Marks {
        Marks {
            matched: self.matched,
            first_error: self.first_error,
            possible_first_error: self.possible_first_error,
            span: self.span,
            offset_ms: self.offset_ms,
        }
    }

    /// Whether the lines are equal in what the log determines.
    pub fn is_same_event(&self, other: &Line) -> bool {
        let get_logged = |line: &Line| Line {
            id: String::new(),
            unterminated: false,
            matched: false,
            first_error: false,
            possible_first_error: false,
            span: 0,
            ..line.clone()
        };
        get_logged(self) == get_logged(other)
    }

    pub fn set_bytes(&mut self, bytes: &[u8]) {
        self.text = str::from_utf8(bytes).ok().map(String::from);
        self.text_base64 = self.text.is_none().then(|| BASE64_STANDARD.encode(bytes));
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Certainty {
    Possible,
    #[default]
    Certain,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trace {
    pub trace_id: String,
    #[serde(rename = "match", default)]
    pub certainty: Certainty,
    pub reason: Option<String>,
    #[serde(with = "rfc3339")]
    pub match_time: Micros,
    pub truncated: bool,
    pub whole: Option<bool>,
    pub spans: Vec<Span>,
    pub events: Vec<Line>,
    #[serde(default)]
    pub shared_events: Vec<SharedEvent>,
    pub ids: Option<Vec<String>>,
}

impl Trace {
    /// Every line with the trace's ID was lost after the join.
    pub fn has_unknown_id(&self) -> bool {
        self.trace_id.starts_with("unknown-")
    }

    /// A match whose nodes were all lost after the join has neither events nor a real ID.
    pub fn is_placeholder(&self) -> bool {
        self.events.is_empty() && self.shared_events.is_empty() && self.has_unknown_id()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Span {
    pub span_id: Option<String>,
    pub parent_span_id: Option<String>,
    pub depth: u32,
    #[serde(default)]
    pub offset_ms: f64,
    #[serde(default)]
    pub inferred: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    #[serde(default, with = "rfc3339::optional")]
    pub time: Option<Micros>,
    pub group: BTreeMap<String, Option<String>>,
    pub count: u64,
    pub value: Option<ValueSummary>,
    pub partial: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ValueSummary {
    pub count: usize,
    pub sum: f64,
    pub min: f64,
    pub max: f64,
    pub p50: f64,
    pub p90: f64,
    pub p95: f64,
    pub p99: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    #[default]
    Complete,
    Partial,
    Truncated,
    Refused,
}

impl Status {
    pub fn get_exit_code(self) -> i32 {
        match self {
            Status::Complete => 0,
            Status::Partial | Status::Truncated => 3,
            Status::Refused => 4,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub revision: Option<u32>,
    #[serde(rename = "final")]
    pub is_final: Option<bool>,
    pub status: Status,
    pub reason: Option<String>,
    pub retry_after_ms: Option<u64>,
    pub count: Count,
    pub returned: u64,
    pub notices: Vec<String>,
    pub coverage: Coverage,
    pub stats: Stats,
    /// Present with `--explain`.
    pub plan: Option<Value>,
}

impl Summary {
    pub fn is_final(&self) -> bool {
        self.is_final != Some(false)
    }

    /// Whether it is truncated because it needs the links of a constant.
    pub fn reports_constant(&self) -> bool {
        self.status == Status::Truncated
            && (self.reason.as_ref())
                .is_some_and(|reason| reason.starts_with("a linked ID is logged with too many"))
    }

    /// Whether it is truncated for a reason that excuses missing results. A constant does not.
    pub fn is_cut(&self) -> bool {
        self.status == Status::Truncated && !self.reports_constant()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    pub total: u64,
    #[serde(default)]
    pub certain: u64,
    #[serde(default)]
    pub possible: u64,
    pub exact: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub estimate: Option<Estimate>,
}

/// A count for the whole window, with its 95% interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Estimate {
    pub value: u64,
    pub low: u64,
    pub high: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Coverage {
    #[serde(default, with = "rfc3339::optional")]
    pub until: Option<Micros>,
    pub nodes: Vec<NodeCoverage>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeStatus {
    #[default]
    Complete,
    Partial,
    Missing,
    Pending,
    Excluded,
    Terminated,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeCoverage {
    pub node: String,
    pub status: NodeStatus,
    pub reason: Option<String>,
    pub ranges: Vec<TimeRange>,
    pub gaps: Vec<TimeRange>,
}

impl NodeCoverage {
    pub fn is_covered(&self) -> bool {
        matches!(self.status, NodeStatus::Complete | NodeStatus::Excluded)
    }

    /// The gaps that make a node other than `complete`.
    pub fn list_losses(&self) -> impl Iterator<Item = &TimeRange> {
        self.gaps
            .iter()
            .filter(|gap| !gap.has_reason("before_oldest_log") && !gap.complete)
    }

    /// The `deleted` gaps, also those that leave the node `complete`.
    pub fn list_deleted_gaps(&self) -> impl Iterator<Item = &TimeRange> {
        self.gaps.iter().filter(|gap| gap.has_reason("deleted"))
    }
}

/// A searched range or, with a `reason`, a gap. An absent bound is no bound.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TimeRange {
    #[serde(default, with = "rfc3339::optional")]
    pub from: Option<Micros>,
    #[serde(default, with = "rfc3339::optional")]
    pub to: Option<Micros>,
    pub reason: Option<String>,
    pub path: Option<String>,
    pub round: Option<String>,
    pub detail: Option<String>,
    /// A `deleted` gap that leaves its node `complete`.
    #[serde(default)]
    pub complete: bool,
}

impl TimeRange {
    pub fn get_bounds(&self) -> Range<Micros> {
        self.from.unwrap_or(Micros::MIN)..self.to.unwrap_or(Micros::MAX)
    }

    pub fn contains(&self, time: Micros) -> bool {
        self.get_bounds().contains(&time)
    }

    pub fn overlaps(&self, window: &Range<Micros>) -> bool {
        let bounds = self.get_bounds();
        bounds.start.max(window.start) < bounds.end.min(window.end)
    }

    pub fn has_reason(&self, reason: &str) -> bool {
        self.reason.as_deref() == Some(reason)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    pub elapsed_ms: f64,
    pub network_bytes: u64,
    pub coordinator_bytes: u64,
    pub max_node_bytes: u64,
    pub log_bytes_read: u64,
    pub index_bytes_read: u64,
}

impl Answer {
    pub fn parse(ndjson: &str, exit_code: i32) -> Result<Answer> {
        let mut answer = Answer {
            exit_code,
            ..Answer::default()
        };
        let mut has_summary = false;
        for text in ndjson.lines() {
            if has_summary {
                ensure!(
                    !answer.summary.is_final(),
                    "a record follows the final summary: {text:.300}"
                );
                let mut earlier_revisions = std::mem::take(&mut answer.earlier_revisions);
                earlier_revisions.push(answer);
                answer = Answer {
                    exit_code,
                    earlier_revisions,
                    ..Answer::default()
                };
            }
            has_summary = answer
                .add_record(text)
                .with_context(|| format!("invalid record: {text:.600}"))?;
        }
        ensure!(has_summary, "the output does not end with a summary");
        Ok(answer)
    }

    /// Returns whether the record is the summary.
    fn add_record(&mut self, text: &str) -> Result<bool> {
        let record: Value = serde_json::from_str(text)?;
        match record["type"].as_str() {
            Some("line") if record["context"] == true => {
                self.context_lines.push(Line::deserialize(record)?)
            }
            Some("row") => self.rows.push(Row::deserialize(record)?),
            Some("line") => self.lines.push(Line::deserialize(record)?),
            Some("trace") => self.traces.push(Trace::deserialize(record)?),
            Some("summary") => {
                self.summary = Summary::deserialize(record)?;
                return Ok(true);
            }
            Some(_) => self.other_records.push(record),
            None => bail!("the record has no type"),
        }
        Ok(false)
    }

    /// The sorted names of the nodes that are `missing` or `partial`.
    pub fn get_uncovered_nodes(&self) -> Vec<&str> {
        let nodes = self.summary.coverage.nodes.iter();
        let uncovered = nodes.filter(|node| !node.is_covered());
        let mut names: Vec<&str> = uncovered.map(|node| node.node.as_str()).collect();
        names.sort_unstable();
        names
    }

    /// The lines of a search and the events of all timelines.
    pub fn get_all_lines(&self) -> impl Iterator<Item = &Line> {
        self.lines
            .iter()
            .chain(self.traces.iter().flat_map(|trace| &trace.events))
    }
}
