//! The tags of the results of outlines, and of `graph`.

use crate::{tag_enum, tag_struct};
use insitu_join::outlines::{OutlineResults, TraceResult, UndecidedTimes};
use insitu_model::graph::{Edge, EdgeCounts, Edges};
use insitu_model::timeline::Doubt;

tag_struct!(OutlineResults {
    1: traces,
    2: edges,
    3: undecided,
    4: unknown_parent_count
});
tag_struct!(TraceResult {
    1: verdict,
    2: is_undecided,
    3: is_skipped,
    4: duration,
    5: group,
    6: lacks_evidence
});
tag_struct!(UndecidedTimes {
    1: doubt,
    2: node,
    3: path,
    4: times
});
tag_enum!(Doubt {
    1: Parent,
    2: Recovery,
    3: Duration
});
tag_struct!(Edges { 1: 0 });
tag_struct!(EdgeCounts {
    1: count,
    2: error_count,
    3: inferred_count,
    4: durations
});
tag_struct!(Edge {
    1: caller,
    2: callee,
    3: count,
    4: error_count,
    5: inferred_count,
    6: value,
    7: is_estimated
});
