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

/// The times of a negated step never matter. Leaving out those of another step is a guess: if a winner turns out to need
/// them, the join is repeated.
pub(super) fn choose_presence_steps(pattern: &Pattern, case: &PresenceCase) -> StepMask {
    let partition_count = u64::from(case.shuffle.owner_count * case.shuffle.pass_count);
    let set_tuple_count = case.tuple_count / case.sender_count.max(1) / partition_count;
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
