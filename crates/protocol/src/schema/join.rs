//! The tags of matches, clock offsets and linked IDs.

use crate::{tag_enum, tag_struct};
use insitu_join::links::{Link, LinkReply, LinkRequest, Member};
use insitu_join::{
    ClockOffset, Clocks, JoinResult, Match, OffsetPeriod, TraceEvent, Verdict, Winner,
};
use insitu_model::sample::TraceSample;
use insitu_query::ids::Id;

tag_struct!(TraceEvent {
    1: time,
    2: node,
    3: stream,
    4: position,
    5: steps,
    6: resolution,
    7: is_unpaired,
});
tag_struct!(ClockOffset {
    1: periods,
    2: runs,
    3: slews
});
tag_struct!(OffsetPeriod {
    1: low,
    2: high,
    3: window
});
tag_struct!(Clocks {
    1: skew,
    2: offsets
});
tag_struct!(TraceSample { 1: bits });
tag_struct!(Winner {
    1: match_time,
    2: fingerprint,
    3: verdict,
    4: sort_key
});
tag_struct!(JoinResult {
    1: match_counts,
    2: undecided_count,
    3: first_match_time,
    4: winners,
    5: aggregate,
    6: ungrouped,
    7: inexact_times,
});
tag_enum!(Verdict {
    1: Possible,
    2: CertainIfCovered,
    3: Certain
});
tag_struct!(Match {
    1: verdict,
    2: match_time,
    3: events,
    4: reason
});
tag_struct!(Link {
    1: child,
    2: parent,
    3: times
});
tag_enum!(LinkRequest {
    1: Parents {
        1: rank,
        2: children
    },
    2: FilteredParents {
        1: rank,
        2: children
    },
    3: Children {
        1: parents,
        2: child_ranks
    },
    4: SampledParents { 1: rank, 2: sample },
});
tag_struct!(LinkReply {
    1: links,
    2: found_parents,
    3: constants
});
tag_struct!(Member {
    1: id,
    2: trace,
    3: times
});
tag_struct!(Id {
    1: rank,
    2: fingerprint
});
