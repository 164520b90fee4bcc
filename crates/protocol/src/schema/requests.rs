//! The tags of a request, its options and its aggregate.

use crate::{tag_enum, tag_struct};
use insitu_model::aggregate::{
    Aggregate, AggregateSpec, Cell, DistinctCount, DistinctSketch, GroupBy, Row, Sketch, SortOrder,
    UtcOffset, ValueKinds, ValueSummary,
};
use insitu_model::follow::{DelayedNode, FollowPoll, ReceivedPoll, StartLimit};
use insitu_model::links::{FieldOptions, IdPresence};
use insitu_model::request::{Operation, Options, PlanOverrides, Request, SemiJoin};
use insitu_query::time::Window;

tag_struct!(Request {
    1: operation,
    2: window,
    3: options
});
tag_enum!(Operation {
    1: Search {
        1: filter,
        2: context
    },
    2: Traces {
        1: pattern,
        2: aggregate
    },
    3: Trace { 1: trace_id },
    4: Stats {
        1: filter,
        2: aggregate
    },
    5: Context { 1: key, 2: count },
    6: Status,
    7: ListQueries,
    8: Cancel { 1: query_id },
});
tag_struct!(Options {
    1: limit,
    2: lookback,
    3: margin,
    4: settle,
    5: timeout,
    6: stall_timeout,
    7: clock_skew,
    8: max_timeline_events,
    9: fields,
    10: only_certain,
    11: explain,
    12: revisions,
    13: plan,
    14: nodes,
    15: min_feature_level,
    16: lists_files,
    18: follower_id,
    20: analysis,
    30: is_reversed,
    31: is_scheduled,
    35: sorts_by_duration,
    40: follow,
    41: group_filters,
});
tag_struct!(FollowPoll {
    1: number,
    2: is_last,
    3: received,
    4: delayed_nodes,
    5: start_limit,
    6: elapsed
});
tag_struct!(ReceivedPoll { 1: number, 2: time });
tag_struct!(DelayedNode {
    1: node,
    2: received
});
tag_struct!(StartLimit {
    1: limit,
    2: window
});
tag_struct!(PlanOverrides {
    1: owner_count,
    2: semi_join,
    3: flat_fan_out,
    4: direct_shuffle,
    5: broad_tuple_count,
    6: sample_bits,
    7: prefix_bits
});
tag_enum!(SemiJoin {
    1: Off,
    2: SortedSet,
    3: Bloom
});
tag_struct!(FieldOptions {
    1: key,
    2: links,
    3: no_link,
    4: extracts,
    5: columns
});
tag_struct!(IdPresence {
    1: primary_ranks,
    2: child_ranks
});
tag_struct!(AggregateSpec {
    1: by,
    2: step,
    3: utc_offsets,
    4: value,
    5: top,
    6: sort,
    7: distinct,
    8: hash_ranges,
    9: omits_small_groups,
    10: selected_values,
    20: share;
    offset
});
tag_enum!(SortOrder {
    1: Count,
    2: Sum,
    3: Max,
    4: P50,
    5: P90,
    6: P95,
    7: P99,
    20: Share
});
tag_struct!(DistinctSketch {
    1: hashes,
    2: registers
});
tag_struct!(DistinctCount {
    1: count,
    2: is_exact
});
tag_enum!(GroupBy {
    1: Nothing,
    2: Fields(value),
    3: FieldName
});
tag_struct!(Cell {
    1: count,
    2: sketch,
    3: distinct,
    4: excluded_error,
    5: share_count
});
tag_struct!(Aggregate {
    1: cells,
    2: size_bytes,
    3: total,
    4: first_time,
    5: count_error,
    6: value_kinds;
    key_buffer
});
tag_struct!(ValueKinds {
    1: has_numbers,
    2: has_durations;
    has_ambiguous_numbers
});
tag_struct!(UtcOffset {
    1: since,
    2: offset
});
tag_struct!(Row {
    1: time,
    2: group,
    3: count,
    4: value,
    5: is_partial,
    6: covered,
    7: distinct,
    20: share_count;
    previous
});
tag_struct!(Sketch {
    1: bins,
    2: scaled_sum,
    3: has_fraction,
    4: min,
    5: max
});
tag_struct!(ValueSummary {
    1: count,
    2: sum,
    3: min,
    4: max,
    5: p50,
    6: p90,
    7: p95,
    8: p99
});
tag_struct!(Window { 1: since, 2: until });
