//! The queries of the load, each with its meaning in terms of the schedule's events.

use super::schedule::{Event, Kind, Schedule};
use crate::random::draw_plan;
use crate::time::{HOUR, Micros, SECOND};
use crate::{Grouping, Linking, Operation, Query};
use rand::prelude::*;
use serde::{Deserialize, Serialize};
use std::ops::Range;

const ALL_KINDS: &[Kind] = &[
    Kind::Received,
    Kind::Validated,
    Kind::Retrying,
    Kind::Failed,
    Kind::Completed,
    Kind::Work,
    Kind::Proxied,
    Kind::Executed,
    Kind::Settled,
];

/// A filter and the kinds that it matches.
const FILTERS: [(&str, &[Kind]); 5] = [
    ("*", ALL_KINDS),
    ("level>=warn", &[Kind::Retrying, Kind::Failed]),
    ("retrying", &[Kind::Retrying]),
    (
        "service:worker or completed",
        &[Kind::Work, Kind::Completed],
    ),
    (r#"~"che.kout f""#, &[Kind::Failed]),
];

/// How many of [`PATTERNS`] need no linked IDs.
const UNLINKED_PATTERN_COUNT: usize = 5;

/// A pattern and the kind that each of its steps matches.
const PATTERNS: [(&str, &[Kind]); 11] = [
    (
        "({service:payment retrying} times 2 within 2s) then {service:checkout level:error}",
        &[Kind::Retrying, Kind::Failed],
    ),
    (
        "{received} and {completed}",
        &[Kind::Received, Kind::Completed],
    ),
    (
        "{received} then {level:error}",
        &[Kind::Received, Kind::Failed],
    ),
    (
        "{received} and not {completed}",
        &[Kind::Received, Kind::Completed],
    ),
    (
        "{retrying} times 3 or {failed}",
        &[Kind::Retrying, Kind::Failed],
    ),
    ("{proxied}", &[Kind::Proxied]),
    ("{failed} and {proxied}", &[Kind::Failed, Kind::Proxied]),
    (
        "{received} and not {proxied}",
        &[Kind::Received, Kind::Proxied],
    ),
    (
        "{retrying} then {executed}",
        &[Kind::Retrying, Kind::Executed],
    ),
    ("{settled} and {failed}", &[Kind::Settled, Kind::Failed]),
    ("{received} and duration>2s", &[Kind::Received]),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Probe {
    /// A search with the filter of this index.
    Filter(usize),
    /// The counts by node for the filter of this index.
    Stats(usize),
    /// A search for the order number of this trace, which occurs in one line.
    Order(u64),
    /// A search for all events of this node.
    Node(u32),
    /// The pattern of this index.
    Pattern(usize),
    /// The timeline of this trace.
    Trace(u64),
    /// The timelines that the request ID of this trace leads to.
    RequestId(u64),
}

impl Probe {
    pub const EVERY_LINE: Probe = Probe::Filter(0);
    pub const FLAGSHIP: Probe = Probe::Pattern(0);
    pub const COMPLETED_REQUESTS: Probe = Probe::Pattern(1);
    pub const ABSENCE: Probe = Probe::Pattern(3);
    pub const PROXIED_REQUESTS: Probe = Probe::Pattern(5);

    /// The kind that each step matches.
    pub(super) fn get_step_kinds(self) -> &'static [Kind] {
        match self {
            Probe::Pattern(index) => PATTERNS[index].1,
            _ => &[],
        }
    }

    pub(super) fn matches_line(self, event: &Event) -> bool {
        match self {
            Probe::Filter(index) | Probe::Stats(index) => FILTERS[index].1.contains(&event.kind),
            Probe::Order(trace) => {
                event.kind == Kind::Received && event.get_trace_number() == trace
            }
            Probe::Node(node) => event.node == node,
            Probe::Pattern(_) | Probe::Trace(_) | Probe::RequestId(_) => false,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub probe: Probe,
    pub window: Range<Micros>,
    pub limit: Option<usize>,
    pub clock_skew: Option<Micros>,
    /// Flags that override the planner, so that a small cluster also uses relays and several owners.
    pub plan: Vec<String>,
    pub settle: Option<Micros>,
    pub linking: Linking,
    pub revisions: bool,
}

impl Request {
    /// An export with the CLI's defaults.
    pub fn new(probe: Probe, window: Range<Micros>) -> Request {
        Request {
            probe,
            window,
            limit: None,
            clock_skew: None,
            plan: Vec::new(),
            settle: None,
            linking: Linking::default(),
            revisions: false,
        }
    }

    /// Most windows reach past `now`, where lines are being written and files rotated.
    pub(super) fn draw(rng: &mut StdRng, schedule: &Schedule, now: Micros) -> Request {
        let is_export = rng.random_bool(0.15);
        let length = match (is_export, rng.random_range(0..100)) {
            (true, 0..2) => 20 * SECOND,
            (true, _) => SECOND,
            (false, 0..3) => schedule.duration,
            (false, seconds) => seconds * SECOND / 3,
        };
        let end = if rng.random_bool(0.6) {
            now
        } else {
            rng.random_range(schedule.start..=now)
        };
        let window = end - length..if end == now { now + 5 * SECOND } else { end };
        let trace = schedule.get_first_trace(rng.random_range(window.start..end));
        let plan = if rng.random() {
            draw_plan(rng)
        } else {
            Vec::new()
        };
        let pattern_count = if schedule.linked_ids {
            PATTERNS.len()
        } else {
            UNLINKED_PATTERN_COUNT
        };
        let mut linking = Linking::default();
        if schedule.linked_ids {
            linking.key = rng.random_bool(0.15).then(|| "request_id".into());
            linking
                .link
                .extend(rng.random_bool(0.5).then(|| "task_id".into()));
        }
        let probe = match rng.random_range(0..13) {
            0..3 => Probe::Filter(rng.random_range(0..FILTERS.len())),
            3 => Probe::Order(trace),
            4 => Probe::Node(rng.random_range(0..schedule.node_count)),
            5..7 => Probe::FLAGSHIP,
            7..10 => Probe::Pattern(rng.random_range(0..pattern_count)),
            10 => Probe::Stats(rng.random_range(0..FILTERS.len())),
            _ => {
                let window = schedule.start - HOUR..now + HOUR;
                let probe = if schedule.linked_ids && rng.random() {
                    Probe::RequestId(trace)
                } else {
                    Probe::Trace(trace)
                };
                return Request {
                    limit: Some(100),
                    plan,
                    linking,
                    ..Request::new(probe, window)
                };
            }
        };
        Request {
            probe,
            window,
            limit: (!is_export).then(|| [0, 1, 20, 100][rng.random_range(0..4)]),
            clock_skew: rng.random_bool(0.2).then_some(SECOND / 2),
            plan,
            settle: rng.random_bool(0.3).then_some(3 * SECOND),
            linking,
            revisions: false,
        }
    }

    pub fn to_query(&self, schedule: &Schedule) -> Query {
        let window = self.window.clone();
        let query = match self.probe {
            Probe::Filter(index) => Query::search(FILTERS[index].0, window),
            Probe::Stats(index) => Query {
                grouping: Grouping {
                    by: vec!["node".into()],
                    ..Grouping::default()
                },
                ..Query::new(
                    Operation::Stats {
                        filter: FILTERS[index].0.into(),
                    },
                    window,
                )
            },
            Probe::Order(trace) => Query::search(&format!("o{trace}"), window),
            Probe::Node(node) => {
                Query::search(&format!("node:{}", Schedule::get_node_name(node)), window)
            }
            Probe::Pattern(index) => Query::traces(PATTERNS[index].0, window),
            Probe::Trace(trace) => Query::trace(&schedule.get_trace_id(trace), window),
            Probe::RequestId(trace) => Query::trace(&schedule.get_request_id(trace), window),
        };
        let has_traces = matches!(
            query.operation,
            Operation::Traces { .. } | Operation::Trace { .. }
        );
        Query {
            limit: self.limit,
            clock_skew: self.clock_skew,
            settle: self.settle,
            revisions: self.revisions,
            linking: if has_traces {
                self.linking.clone()
            } else {
                Linking::default()
            },
            extra_arguments: self.plan.clone(),
            ..query
        }
    }
}
