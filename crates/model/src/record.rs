//! The records of a result, in the form that agents exchange.

mod clocks;
mod content;
mod parse_result;

pub use clocks::{ClockPeriod, PageClocks, ResultClocks, SavedClock};
pub use content::{ContentFields, LineContent, SpanBytes, trim_span_id};
pub use parse_result::{OwnedAlternative, OwnedReading, ParseDetails, ParseResult};

use crate::aggregate::Row;
use crate::causes::differences::Difference;
use crate::causes::templates::TemplateRow;
use crate::coverage::{Coverage, GapReason, Round};
use crate::graph::Edge;
use crate::store::StoreStatus;
use crate::timeline::LoggedDuration;
use compact_str::CompactString;
use foldhash::HashSet;
use insitu_query::ids::Id;
use insitu_query::pattern::StepMask;
use insitu_query::{Level, Micros, Resolution};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;

/// A result is a sequence of revisions. Each is a stream of records that ends with a `Summary`, and replaces the
/// revision before it. Without [`crate::request::Options::revisions`] there is only the final one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    Line(Line),
    Trace(Trace),
    Row(Row),
    Template(Box<TemplateRow>),
    Difference(Difference),
    Edge(Box<Edge>),
    Node(NodeReport),
    Query(RunningQuery),
    Progress(Progress),
    Summary(Box<Summary>),
}

impl Record {
    pub fn as_line(&self) -> Option<&Line> {
        match self {
            Record::Line(line) => Some(line),
            _ => None,
        }
    }

    pub fn into_line(self) -> Option<Line> {
        match self {
            Record::Line(line) => Some(line),
            _ => None,
        }
    }

    pub fn as_trace(&self) -> Option<&Trace> {
        match self {
            Record::Trace(trace) => Some(trace),
            _ => None,
        }
    }
}

/// An event's identity on its node. It survives rotation, compression and an index rebuild.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EventId {
    pub generation: u64,
    /// The offset of the event's first byte in the uncompressed content.
    pub offset: u64,
}

/// Results are in descending order of this key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LineKey {
    pub time: Micros,
    pub node: CompactString,
    pub id: EventId,
}

/// The order of two results, or of their keys: descending unless `is_reversed`.
#[inline]
pub fn compare_results<T: Ord>(left: T, right: T, is_reversed: bool) -> Ordering {
    match is_reversed {
        true => left.cmp(&right),
        false => right.cmp(&left),
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    pub key: LineKey,
    /// The stream's index in the node's snapshot.
    pub stream: u32,
    /// Increases in file order across the stream's generations, within one snapshot.
    pub position: u64,
    pub resolution: Resolution,
    pub level: Option<Level>,
    pub content: LineContent,
    /// Empty unless the event's lines are not adjacent.
    pub parts: Vec<Part>,
    pub is_unterminated: bool,
    /// The event is so near its plain file's end that it can still gain lines. Set only by a line search.
    pub is_last_in_file: bool,
    /// The steps of the query's pattern that the event matches, each within its own window.
    pub steps: StepMask,
    /// The event is part of the match that its timeline reports.
    pub is_matched: bool,
    /// The event is returned only as a neighbour of a matching line.
    pub is_context: bool,
    /// The duration that the event states.
    pub duration: Option<LoggedDuration>,
    /// The default until the line is stitched into a timeline.
    pub placement: Placement,
    /// `None` outside a trace, and if the trace ID in `content` is the event's only ID and names its trace.
    pub ids: Option<Box<LineIds>>,
    /// Empty unless a search has `--fields`.
    pub columns: Columns,
    pub parse: ParseResult,
}

/// By field name, its value or the elements of its array. An absent field has none.
pub type Columns = std::collections::BTreeMap<String, Vec<String>>;

/// How a line belongs to one trace.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineIds {
    /// The ID that names the trace, if the line has it.
    pub trace: Option<CompactString>,
    /// The line's other IDs of the request.
    pub others: Vec<(Id, CompactString)>,
    /// `trace` is a request ID without a parent.
    pub is_unpaired: bool,
    /// The line is in the trace only through a `--link` field.
    pub is_from_link_field: bool,
    /// Another trace may have the line too.
    pub may_be_shared: bool,
    /// The earlier trace of the result that has the line too. Only that one writes its text.
    pub shared_with: Option<String>,
}

impl Line {
    /// For a line of a trace, its spelling of the ID that names the trace. A linked line has none.
    pub fn get_trace_name(&self) -> Option<&str> {
        match &self.ids {
            Some(ids) => ids.trace.as_deref(),
            None => self.content.get_trace_id(),
        }
    }

    /// The earlier trace of the result that has written this line.
    pub fn get_shared_with(&self) -> Option<&str> {
        self.ids.as_ref()?.shared_with.as_deref()
    }

    /// The start and the end of what the event reports, if it happened at `time`.
    pub fn get_range(&self, time: Micros) -> (Micros, Micros) {
        self.duration
            .map_or((time, time), |duration| duration.get_range(time))
    }
}

/// An event's position in its timeline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// An index into [`Trace::spans`].
    pub span: u32,
    /// The time from the trace's start, corrected for clock skew.
    pub offset: Micros,
    /// The failure began with this event.
    pub is_first_error: bool,
    /// It is one of several errors with which the failure may have begun. One of them has `is_first_error`.
    pub may_be_first_error: bool,
    /// The timeline depends on whether the event's `traceparent` was received or sent.
    pub has_undecided_parent: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub path: String,
    pub offset: u64,
    pub length: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Certainty {
    Possible,
    Certain,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    pub trace_id: String,
    pub certainty: Certainty,
    /// Why the match is only possible.
    pub reason: Option<String>,
    pub match_time: Micros,
    pub is_truncated: bool,
    /// The revision has no pending, lost or `fetch` gap, so no node can have further lines of the trace.
    pub is_whole: bool,
    /// In pre-order.
    pub spans: Vec<Span>,
    pub events: Vec<Line>,
    /// Those of its page. The client moves them to the summary.
    #[serde(skip)]
    pub clocks: PageClocks,
}

impl Trace {
    /// Every ID of the request: `trace_id`, and then the others in the order of their fields.
    pub fn list_ids(&self) -> Vec<&str> {
        let lines = self.events.iter().filter_map(|line| line.ids.as_ref());
        let mut others = Vec::from_iter(lines.flat_map(|ids| &ids.others));
        others.sort_unstable();
        others.dedup_by_key(|(id, _)| *id);
        others.sort_unstable_by_key(|(id, text)| (id.rank, text));
        let texts = others.into_iter().map(|(_, text)| text.as_str());
        let mut known_texts = HashSet::default();
        let ids = [self.trace_id.as_str()].into_iter().chain(texts);
        ids.filter(|text| known_texts.insert(*text)).collect()
    }

    /// The corrected time from the trace's start to its end, or `None` if it has one event that states no duration.
    pub fn get_duration(&self) -> Option<Micros> {
        let span_ends = (self.spans.iter()).filter_map(|span| Some(span.offset + span.duration?));
        let has_several_events = self.events.len() > 1;
        let events = self.events.iter().filter(|_| has_several_events);
        span_ends
            .chain(events.map(|event| event.placement.offset))
            .max()
    }

    /// The event at which the failure began.
    pub fn get_first_error(&self) -> Option<&Line> {
        self.events
            .iter()
            .find(|event| event.placement.is_first_error)
    }

    /// The earliest and the latest timestamp, as logged.
    pub fn get_time_range(&self) -> (Micros, Micros) {
        let times = || self.events.iter().map(|event| event.key.time);
        (
            times().min().unwrap_or(self.match_time),
            times().max().unwrap_or(self.match_time),
        )
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub span_id: Option<CompactString>,
    pub parent_span_id: Option<CompactString>,
    pub service: CompactString,
    pub node: CompactString,
    pub depth: u32,
    pub start: Micros,
    pub end: Micros,
    /// The logs name no parent that has events, so the span's parent comes from timestamps.
    pub is_inferred: bool,
    /// The time from the trace's start to the span's, corrected for clock skew.
    pub offset: Micros,
    /// `None` if the span has one event that states no duration.
    pub duration: Option<Micros>,
    /// `None` if the node's times are taken as logged.
    pub correction: Option<ClockCorrection>,
}

/// The source of the shift between a node's logged times and its offsets in a timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClockCorrection {
    /// The agents' measurement of the node's clock.
    Measured,
    /// The smallest shift that puts the node's spans inside their parents.
    Inferred,
}

/// One node's row of `insitu status`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    pub node: String,
    pub health: Result<NodeHealth, GapReason>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeHealth {
    pub version: String,
    pub inventory_serial: u64,
    pub certificate_expiry: Micros,
    /// The node renews its own certificate, and that is not overdue.
    pub renews_certificate: bool,
    /// The node's clock minus the coordinator's, once measured.
    pub clock_offset: Option<Micros>,
    pub store: StoreStatus,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunningQuery {
    pub query_id: u64,
    pub user: String,
    pub coordinator: String,
    pub started: Micros,
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub round: Round,
    pub finished_node_count: u32,
    pub node_count: u32,
    /// The first few nodes that are still working.
    pub waiting_for: Vec<String>,
    /// Those of a follower that are new since its last progress.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notices: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// Counts the result's revisions from 1.
    pub revision: u32,
    /// No further revision follows.
    pub is_final: bool,
    pub status: Status,
    pub reason: Option<String>,
    pub retry_after_ms: Option<u64>,
    pub count: Count,
    pub returned: u64,
    pub notices: Vec<String>,
    /// The number of traced events that match each step of a pattern.
    pub step_counts: Vec<u64>,
    /// The time of the oldest match, for pattern queries and aggregates.
    pub first_seen: Option<Micros>,
    /// The access groups that the result is limited to.
    pub groups: Option<Vec<String>>,
    pub coverage: Coverage,
    pub stats: Stats,
    pub plan: Option<Plan>,
    /// By node, if the request has `lists_files`. A node of an earlier release has no entry. No output has them.
    #[serde(skip)]
    pub files: Vec<(String, Vec<ListedFile>)>,
    /// The client sets them if it has returned traces, and the coordinator of a search if they differ from the default. A
    /// request with its own `clock_skew` has none.
    #[serde(skip)]
    pub clocks: Option<ResultClocks>,
}

/// A generation that has a match, or that another node reads too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListedFile {
    /// See [`EventId::generation`].
    pub generation: u64,
    /// See [`crate::store::FileIdentity::identity`].
    pub identity: u64,
    /// See [`crate::store::SnapshotFile::length`].
    pub length: Option<u64>,
    /// The times of its events, as far as they are known.
    pub window: insitu_query::time::Window,
    pub has_matches: bool,
    pub path_hash: u64,
}

/// In increasing order of rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Complete,
    Partial,
    Truncated,
    Refused,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    pub total: u64,
    pub certain: u64,
    pub possible: u64,
    pub exact: bool,
    /// For the whole window, from a sample. `None` once the count is exact.
    pub estimate: Option<Estimate>,
}

/// An estimated count and its 95% confidence interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Estimate {
    pub value: u64,
    pub low: u64,
    pub high: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stats {
    pub elapsed_ms: f64,
    pub network_bytes: u64,
    pub coordinator_bytes: u64,
    pub max_node_bytes: u64,
    pub log_bytes_read: u64,
    pub index_bytes_read: u64,
}

/// What `--explain` prints.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub description: String,
    pub rounds: Vec<RoundStats>,
    /// The most bytes first.
    #[serde(default)]
    pub log_read_causes: Vec<LogReadCause>,
}

/// Why a query read parts of the logs that are indexed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogReadCause {
    /// Names the filter or the fields, and says what the index lacks for them.
    pub cause: String,
    pub bytes: u64,
}

impl LogReadCause {
    /// Causes with fewer bytes than this many others are left out.
    const MAX_COUNT: usize = 8;

    /// Adds `others` to `causes`, which has each cause once and the most bytes first.
    pub fn merge(causes: &mut Vec<LogReadCause>, others: Vec<LogReadCause>) {
        for other in others {
            match causes.iter_mut().find(|known| known.cause == other.cause) {
                Some(known) => known.bytes = known.bytes.saturating_add(other.bytes),
                None => causes.push(other),
            }
        }
        causes.sort_by_key(|known| std::cmp::Reverse(known.bytes));
        causes.truncate(Self::MAX_COUNT);
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoundStats {
    pub round: Round,
    pub stats: Stats,
    /// The node that the round's longest call waited for last.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_node: Option<String>,
}
