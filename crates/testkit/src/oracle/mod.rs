//! The oracle: checks an answer against exactly the events in the ranges that the answer claims.
//!
//! An [`EventSource`] says what was logged. The answer's own coverage then makes each event *required*,
//! *allowed* or *forbidden*. An event is merely allowed if it was written during the query, or if its node was
//! lost after it had contributed. A right answer lies between the required and the allowed events, so without
//! such events the check is exact.

mod bounds;
pub(crate) mod claims;
mod constants;
mod flags;
pub(crate) mod groups;
mod lines;
pub(crate) mod links;
pub(crate) mod lookups;
pub(crate) mod matches;
mod placeholders;
pub(crate) mod rows;
mod timeline_order;
mod timelines;
mod traces;

use crate::answer::{Answer, Line, Status};
use crate::reference::Group;
use crate::reference::pattern::Occurrence;
use crate::time::{MINUTE, Micros, get_current_time};
use crate::{Operation, Query};
use anyhow::{Context, Result};
use claims::{Claims, Inclusion};
use std::collections::HashSet;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
pub(crate) use timelines::recovery::{may_announce_retry, may_report_success};
pub(crate) use timelines::undecided::remove_first_error_gaps;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Every result lists exactly which nodes and time ranges it covers.
    Coverage,
    /// Every returned line exists byte for byte, matches the query, and appears once.
    Authenticity,
    /// Lines that were on disk before the query, on covered nodes, are included.
    Completeness,
    /// Results are newest first. Timelines keep file order and put parents first.
    Order,
    /// A refusal or truncation is flagged, with its reason and exit code.
    Flags,
    /// A `certain` match is a match in true time, and a match that the logs prove is `certain`.
    Certainty,
}

/// The error of [`check_answer`] for a wrong answer.
#[derive(Clone, Debug)]
pub struct Violation {
    pub promise: Promise,
    pub description: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {:.4000}", self.promise, self.description)
    }
}

impl std::error::Error for Violation {}

/// Creates a [`Violation`] as an `anyhow::Error`.
macro_rules! violation {
    ($promise:ident, $($description:tt)+) => {
        anyhow::Error::new($crate::oracle::Violation {
            promise: $crate::oracle::Promise::$promise,
            description: format!($($description)+),
        })
    };
}
pub(crate) use violation;

/// Returns a [`Violation`] unless the condition holds.
macro_rules! require {
    ($condition:expr, $promise:ident, $($description:tt)+) => {
        let is_kept: bool = $condition;
        if !is_kept {
            return Err($crate::oracle::violation!($promise, $($description)+));
        }
    };
}
pub(crate) use require;

/// A normalized ID.
pub type TraceKey = String;
/// The rank of a field in [`crate::Linking::list_fields`], and one of its values.
pub type RankedId = (usize, TraceKey);

/// One logged event, as far as it matters to one query.
#[derive(Clone, Debug, Default)]
pub struct KnownEvent {
    /// Its `node` is an index into [`EventSource::list_nodes`].
    pub occurrence: Occurrence,
    pub path: Arc<str>,
    pub offset: u64,
    /// The `id` of its line record, or empty if the source cannot tell.
    pub line_id: String,
    /// It may have reached the disk after the query started.
    pub is_concurrent: bool,
    /// Distinct, and by ascending rank.
    pub ids: Vec<RankedId>,
    /// Set if its level is `error` or higher.
    pub error: Option<Box<ErrorSpans>>,
    /// Its level is below `warn`, so it may show that a request has recovered from an error.
    pub may_show_progress: bool,
    /// It may also report a success.
    pub may_report_success: bool,
    /// The groups that an aggregate counts it in.
    pub groups: Vec<Group>,
    /// The numbers in the field of `--value`.
    pub values: Vec<f64>,
    /// Hashes of the values that tell records apart, if a sequence could also use a copy of it.
    pub content: std::collections::BTreeMap<u64, u64>,
}

#[derive(Clone, Debug)]
pub struct ErrorSpans {
    pub service: String,
    pub may_announce_retry: bool,
    pub span_id: Option<String>,
    pub parent_span_id: Option<String>,
}

/// The events that some traces depend on.
pub struct Batch<'a> {
    pub events: Vec<KnownEvent>,
    /// Whether the trace with a key is one of those. Each trace is in one batch.
    pub has_trace: &'a (dyn Fn(&str) -> bool + Sync),
}

impl KnownEvent {
    /// The values of its primary field, and those of later fields.
    pub fn split_ids(&self) -> (&[RankedId], &[RankedId]) {
        self.ids
            .split_at(self.ids.partition_point(|id| id.0 == self.ids[0].0))
    }

    pub fn has_key(&self, key: &str) -> bool {
        self.ids.iter().any(|(rank, id)| *rank == 0 && id == key)
    }

    /// Unique in the cluster, and ascending in file order.
    pub fn get_position(&self) -> (u32, u64) {
        (self.occurrence.stream, self.occurrence.position)
    }
}

/// What is known of the time at which a query ran, and of the nodes' clocks.
#[derive(Clone, Debug)]
pub struct Timing {
    /// Contains the query's start and end, in true time.
    pub period: Range<Micros>,
    /// Each node's clock minus true time. Empty if all clocks are true.
    pub clock_offsets: Vec<Micros>,
    /// How far two clocks may differ beyond `clock_offsets`.
    pub clock_tolerance: Micros,
}

impl Timing {
    /// The largest difference between two nodes' offsets.
    pub fn get_clock_spread(&self) -> Micros {
        let offsets = || self.clock_offsets.iter();
        offsets().max().unwrap_or(&0) - offsets().min().unwrap_or(&0)
    }

    /// For a query that ended a short time ago on this machine.
    pub fn for_recent_query() -> Timing {
        let now = get_current_time();
        Timing {
            period: now - 5 * MINUTE..now,
            clock_offsets: Vec::new(),
            clock_tolerance: 0,
        }
    }
}

/// The logs of a cluster. Events that cannot have been on disk when the query ended are left out.
pub trait EventSource: Sync {
    fn list_nodes(&self) -> Vec<String>;

    fn get_timing(&self) -> Timing;

    /// The times of the events that `node` has had and lost, in a stream that no filter of a query rules out.
    fn list_deleted_times(&self, node: &str) -> Vec<Range<Micros>>;

    /// Visits, in batches, the events of the window that match the filter of a search or an aggregate.
    fn visit_matches(&self, query: &Query, visit: &(dyn Fn(Vec<KnownEvent>) + Sync)) -> Result<()>;

    /// Visits at least the events that a trace query's match, group or lookup depends on, all events of the traces
    /// with `timeline_keys`, and the pairs that link any of them.
    fn visit_traces(
        &self,
        query: &Query,
        timeline_keys: &HashSet<TraceKey>,
        visit: &mut dyn FnMut(Batch<'_>) -> Result<()>,
    ) -> Result<()>;

    /// The event that each of `lines` equals in its bytes, location and parsed fields, or else a violation.
    fn identify_lines(&self, lines: &[&Line]) -> Result<Vec<KnownEvent>>;
}

/// One answer under examination.
struct Case<'a> {
    source: &'a dyn EventSource,
    /// With the later `since` that a tuple budget has set.
    query: Query,
    answer: &'a Answer,
    claims: Claims,
    timing: Timing,
}

/// Returns the first [`Violation`] of `answer` or its earlier revisions, each of which may have any coverage.
pub fn check_answer(source: &dyn EventSource, query: &Query, answer: &Answer) -> Result<()> {
    flags::check_revision_sequence(query, answer).with_context(|| query.to_string())?;
    for revision in answer.earlier_revisions.iter().chain([answer]) {
        let number = revision.summary.revision.unwrap_or(1);
        check_revision(source, query, revision)
            .with_context(|| format!("{query}, revision {number}"))?;
    }
    Ok(())
}

fn check_revision(source: &dyn EventSource, query: &Query, answer: &Answer) -> Result<()> {
    let timing = source.get_timing();
    let query_start = timing.period.start + timing.clock_offsets.iter().min().unwrap_or(&0);
    let original_answer = answer;
    let answer = &*remove_first_error_gaps(query, answer)?;
    flags::check_flags(query, answer, query_start)?;
    if answer.summary.status == Status::Refused {
        return Ok(());
    }
    let claims = Claims::read(source, query, &answer.summary)?;
    let case = Case {
        source,
        query: Query {
            window: claims.window.clone(),
            ..query.clone()
        },
        answer,
        claims,
        timing: source.get_timing(),
    };
    timelines::undecided::check_grouped_first_error_gaps(&case, original_answer)?;
    if answer.summary.reports_constant() {
        case.check_constant()?;
    }
    match &query.operation {
        Operation::Search { .. } => case.check_search(),
        Operation::Traces { pattern } => case.check_pattern(pattern),
        Operation::Trace { trace_id } => case.check_lookup(trace_id),
        _ => case.check_aggregate(),
    }
}

impl Case<'_> {
    /// Whether the limit or a truncation may have cut off results after the last returned one.
    fn is_cut_off(&self) -> bool {
        self.query.limit == Some(self.answer.lines.len() + self.answer.traces.len())
            || self.answer.summary.is_cut()
    }

    /// The events of `lines`, which must be distinct and on nodes and ranges that the answer claims.
    fn resolve_lines(&self, lines: &[&Line]) -> Result<Vec<KnownEvent>> {
        let events = self.source.identify_lines(lines)?;
        let mut positions = HashSet::new();
        let mut ids = HashSet::new();
        for (event, line) in events.iter().zip(lines) {
            require!(
                positions.insert(event.get_position())
                    && (line.id.is_empty() || ids.insert(&line.id)),
                Authenticity,
                "the line or its ID is returned twice: {line:?}"
            );
            require!(
                self.claims.get_inclusions(event).fetch != Inclusion::Forbidden,
                Coverage,
                "the coverage does not claim {}",
                self.claims.describe_event(event)
            );
        }
        Ok(events)
    }

    fn check_total(&self, min_count: u64, max_count: u64) -> Result<()> {
        let total = self.answer.summary.count.total;
        require!(
            total <= max_count,
            Authenticity,
            "count.total is {total}, expected {min_count}..={max_count}"
        );
        require!(
            total >= min_count,
            Completeness,
            "count.total is {total}, expected {min_count}..={max_count}"
        );
        Ok(())
    }

    /// Requires as many results as the count and the limit allow.
    fn check_result_count(&self) -> Result<()> {
        let summary = &self.answer.summary;
        let limit = self.query.limit.map_or(u64::MAX, |limit| limit as u64);
        let expected = summary.count.total.min(limit);
        require!(
            summary.returned == expected,
            Completeness,
            "{} results, expected {expected}",
            summary.returned
        );
        Ok(())
    }
}
