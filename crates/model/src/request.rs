//! What a client asks. Filters and patterns travel as text, and each agent parses them.

use crate::aggregate::{AggregateSpec, GroupBy};
use crate::causes::Analysis;
use crate::links::FieldOptions;
use crate::record::LineKey;
use insitu_query::Micros;
use insitu_query::time::{HOUR, MINUTE, SECOND, Window};
use std::cmp::Ordering;

#[derive(Clone, Debug, PartialEq)]
pub struct Request {
    pub operation: Operation,
    pub window: Window,
    pub options: Options,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Operation {
    /// `context` is the number of events to return before and after each line.
    Search {
        filter: String,
        context: u32,
    },
    /// `aggregate` groups all matching traces, by match time and by one field of a matched step.
    Traces {
        pattern: String,
        aggregate: Option<AggregateSpec>,
    },
    Trace {
        trace_id: String,
    },
    Stats {
        filter: String,
        aggregate: AggregateSpec,
    },
    /// The `count` events before and after one line of an earlier result.
    Context {
        key: LineKey,
        count: u32,
    },
    Status,
    ListQueries,
    Cancel {
        query_id: u64,
    },
}

impl Operation {
    pub fn get_aggregate(&self) -> Option<&AggregateSpec> {
        match self {
            Operation::Traces { aggregate, .. } => aggregate.as_ref(),
            Operation::Stats { aggregate, .. } => Some(aggregate),
            _ => None,
        }
    }

    /// The name of each value in the group of a result row.
    pub fn get_group_names(&self) -> Vec<String> {
        match self.get_aggregate().map(|spec| &spec.by) {
            Some(GroupBy::Fields(names)) => names.clone(),
            Some(GroupBy::FieldName) => vec!["field".to_owned()],
            Some(GroupBy::Nothing) | None => Vec::new(),
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Options {
    /// `None` streams every result.
    pub limit: Option<u64>,
    pub lookback: Micros,
    /// `Micros::MAX` for `all`.
    pub margin: Micros,
    pub settle: Micros,
    pub timeout: Micros,
    /// `None` takes the coordinator's default.
    pub stall_timeout: Option<Micros>,
    /// Overrides the configured bound and the measured offsets.
    pub clock_skew: Option<Micros>,
    pub max_timeline_events: u32,
    pub fields: FieldOptions,
    /// Leaves out the matches that are only possible.
    pub only_certain: bool,
    /// Leaves out the matches of a pattern that fail one of these [`crate::aggregate::GroupFilter`]s.
    pub group_filters: Vec<String>,
    /// Lists the slowest matches of a pattern instead of the newest.
    pub sorts_by_duration: bool,
    /// A filter on node names and inventory labels. The other nodes are not asked.
    pub nodes: Option<String>,
    pub explain: bool,
    /// Returns every revision of a search, pattern query, trace lookup or aggregate, instead of only the final
    /// one. An export, which has no `limit`, has only the final one.
    pub revisions: bool,
    /// Overrides of the planner's choices, for tests and benchmarks.
    /// The nodes below this feature level are missing, even if they could answer.
    pub min_feature_level: u32,
    /// Fills [`crate::record::Summary::files`].
    pub lists_files: bool,
    /// Equal for all requests of one follower. `path:` and `service:` test the name under which the first of them saw a file.
    pub follower_id: Option<u64>,
    /// For a search with a `follower_id`. A follower of 0.3.0 has none, and compares counts.
    pub follow: Option<Box<crate::follow::FollowPoll>>,
    pub plan: PlanOverrides,
    /// For a search or a pattern query. `limit` then counts its rows.
    pub analysis: Option<Analysis>,
    /// Returns the oldest results, oldest first.
    pub is_reversed: bool,
    /// An alert rule has sent the request. Agents record it apart from people's queries.
    pub is_scheduled: bool,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            limit: Some(100),
            lookback: MINUTE,
            margin: HOUR,
            settle: 30 * SECOND,
            timeout: MINUTE,
            stall_timeout: None,
            clock_skew: None,
            max_timeline_events: 100_000,
            fields: FieldOptions::default(),
            only_certain: false,
            group_filters: Vec::new(),
            sorts_by_duration: false,
            nodes: None,
            explain: false,
            revisions: false,
            min_feature_level: 0,
            lists_files: false,
            follower_id: None,
            follow: None,
            plan: PlanOverrides::default(),
            analysis: None,
            is_reversed: false,
            is_scheduled: false,
        }
    }
}

impl Options {
    /// Traces are listed from the highest rank, which is the match time if this is `None`. One without a `duration` is last.
    pub fn get_sort_key(&self, match_time: Micros, duration: Option<Micros>) -> Option<Micros> {
        let orient = |value: Micros| if self.is_reversed { !value } else { value };
        match self.sorts_by_duration {
            true => Some(duration.map_or(Micros::MIN, orient)),
            false => self.is_reversed.then(|| orient(match_time)),
        }
    }

    /// Whether the trace `left` is listed before or after `right`. Each has its rank and its ID.
    pub fn compare_traces(&self, left: (Micros, &str), right: (Micros, &str)) -> Ordering {
        right.0.cmp(&left.0).then_with(|| match self.is_reversed {
            true => left.1.cmp(right.1),
            false => right.1.cmp(left.1),
        })
    }
}

/// `None` leaves the choice to the planner. No choice changes the answer.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PlanOverrides {
    pub owner_count: Option<u32>,
    pub semi_join: Option<SemiJoin>,
    /// Whether the coordinator asks every node itself instead of through relays.
    pub flat_fan_out: Option<bool>,
    /// Whether tuples go straight to their owner instead of through the grid.
    pub direct_shuffle: Option<bool>,
    /// The tuples above which a pattern is broad. The sizes of its newest range and of its sample follow from that.
    pub broad_tuple_count: Option<u64>,
    /// The sample of a broad pattern has one in `1 << sample_bits` traces.
    pub sample_bits: Option<u8>,
    /// Presence sets first travel with this many bits of each fingerprint, or whole if it is 0.
    pub prefix_bits: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SemiJoin {
    Off,
    SortedSet,
    Bloom,
}
