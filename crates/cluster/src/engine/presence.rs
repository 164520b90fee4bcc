//! Chooses the steps whose tuples travel to their owners as [presence sets](insitu_join::presence). No I/O.

use super::plan::Shuffle;
use insitu_join::{get_existence_steps, get_positive_steps, is_union};
use insitu_query::pattern::{Pattern, StepMask};

/// A smaller set saves less than its header takes.
const MIN_SET_TUPLES: u64 = 32;
/// The newest tuples keep their times, and they usually have one in 128 matches. This leaves room for uneven traffic.
const MIN_MATCHES_PER_WINNER: u64 = 1_000;
/// Of a union, whose matches are not known yet.
const MAX_TUPLES_PER_MATCH: u64 = 4;

/// A smaller join takes less time to send than two further rounds.
const MIN_PREFIX_TUPLES: u64 = 16_000_000;
/// Prefixes save nothing on a trace that only one node has, and a node can have several of a trace's tuples.
const MIN_PREFIX_TUPLES_PER_TRACE: u64 = 8;
/// With this many more bits, 1.5% to 3% of the sets have a fingerprint that another one hides.
const SPARE_PREFIX_BITS: u32 = 5;

/// What the choice depends on, besides the pattern.
pub(super) struct PresenceCase {
    pub shuffle: Shuffle,
    pub tuple_count: u64,
    pub sender_count: u64,
    /// The time buckets of the aggregate, or 1.
    pub bucket_count: u64,
    /// The newest matches that need exact times, or `None` if all may.
    pub winner_count: Option<u64>,
    /// From a sample.
    pub estimated_match_count: Option<u64>,
}

impl PresenceCase {
    /// The mean number that one node has in one partition.
    fn count_set_tuples(&self) -> u64 {
        let partition_count = u64::from(self.shuffle.owner_count * self.shuffle.pass_count);
        self.tuple_count / self.sender_count.max(1) / partition_count
    }
}

/// The length of [prefixes](insitu_join::presence::prefixes), or 0 for whole sets. Only the matches of a union tell how
/// many traces the tuples have.
pub(super) fn choose_prefix_bits(pattern: &Pattern, case: &PresenceCase) -> u8 {
    let trace_count = case.estimated_match_count.filter(|count| {
        is_union(&pattern.root)
            && case.tuple_count >= MIN_PREFIX_TUPLES
            && case.tuple_count / MIN_PREFIX_TUPLES_PER_TRACE >= *count
    });
    let pair_count = trace_count
        .unwrap_or(0)
        .saturating_mul(case.count_set_tuples());
    (pair_count.checked_ilog2()).map_or(0, |bits| (bits + SPARE_PREFIX_BITS) as u8)
}

/// The times of a negated step never matter. Leaving out those of another step is a guess: if a winner turns out to need
/// them, the join is repeated.
pub(super) fn choose_presence_steps(pattern: &Pattern, case: &PresenceCase) -> StepMask {
    let set_tuple_count = case.count_set_tuples();
    let union_count = is_union(&pattern.root).then_some(case.tuple_count / MAX_TUPLES_PER_MATCH);
    let match_count = case.estimated_match_count.or(union_count).unwrap_or(0);
    let has_dense_matches = (case.winner_count)
        .is_some_and(|count| count.max(1).saturating_mul(MIN_MATCHES_PER_WINNER) <= match_count);
    let existence_steps = get_existence_steps(&pattern.root);
    if has_dense_matches && set_tuple_count / case.bucket_count.max(1) >= MIN_SET_TUPLES {
        existence_steps
    } else if set_tuple_count >= MIN_SET_TUPLES {
        existence_steps & !get_positive_steps(pattern)
    } else {
        0
    }
}
