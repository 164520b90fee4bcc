//! The data path of a pattern query. No I/O.
//!
//! 1. [`get_step_scans`] says what each node must scan, and [`choose_source_steps`] which steps a semi-join
//!    can start from. An [`IdFilter`] carries those steps' fingerprints to the other nodes.
//! 2. Each node's [`BatchWriter`] encodes its tuples into batches, each for one hash partition.
//! 3. Each partition's owner passes the batches to [`join_batches`], which groups them by trace, evaluates
//!    the pattern under clock skew, and returns counts and the newest matches. By a trace's size, that takes
//!    `column_search`, `small_search` or `large_search`, which all test the pairs that `constraints` lists.
//!    A sequence with `after` or a test of spans takes `general_search`.
//! 4. [`find_match`] marks the events of one match in a fetched timeline, with the same evaluator.
//!
//! For a query about spans, the matches of step 3 are only candidates, which [`outlines`] decides.
//!
//! [`presence`] replaces most batches of a broad step that only has to exist.
//!
//! [`links`] finds the traces of events without a key before step 1, and their lines before step 4.

mod batch;
mod batch_reader;
mod batch_writer;
mod chains;
mod clocks;
mod collector;
mod column_search;
mod constraints;
mod copies;
mod evaluator;
mod general_search;
mod id_filter;
mod large_search;
pub mod links;
pub mod outlines;
mod owner;
pub mod presence;
mod small_search;
mod sorted_list;
mod span_tests;
mod steps;
mod thinning;
mod trace_duration;
mod trace_facts;
mod trace_table;

pub use batch_writer::{
    BatchWriter, MAX_PARTITIONS, filter_run, measure_groups, remove_redundant_tuples,
};
pub use clocks::{ClockOffset, Clocks, OffsetPeriod, TraceEvent};
pub use collector::{JoinResult, Winner};
pub use copies::{CopyEvidence, ReusableSteps, get_copy_window, split_overlapping};
pub use evaluator::{
    DELETED_LOG_REASON, Match, MatchContext, UNCOVERED_CALL_REASON, UNPAIRED_REASON,
    UNSETTLED_REASON, Verdict, find_match, find_match_with_any_duration, find_match_with_duration,
    find_match_with_spans,
};
pub use id_filter::IdFilter;
pub use owner::{JoinRequest, count_useful_threads, join_batches, join_passes, read_fingerprints};
pub use steps::{
    choose_source_steps, could_match, get_existence_steps, get_negated_window, get_positive_steps,
    get_step_scans, is_union, list_source_steps,
};
pub use trace_duration::{TraceDuration, measure_duration};
pub use trace_facts::retain_candidate_groups;

/// A batch or filter that its encoder cannot have produced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct DecodeError(&'static str);

/// Maps `hash` evenly to `0..length` by its high bits.
#[inline]
pub fn scale_hash(hash: u64, length: usize) -> usize {
    ((u128::from(hash) * length as u128) >> 64) as usize
}

/// Replaces `indexes` with those at which `flags` is true. No branch depends on a flag.
#[inline]
fn select_indexes(flags: impl ExactSizeIterator<Item = bool>, indexes: &mut Vec<u32>) {
    indexes.resize(flags.len(), 0);
    let (selected, mut count) = (&mut indexes[..], 0);
    for (index, flag) in flags.enumerate() {
        selected[count] = index as u32;
        count += usize::from(flag);
    }
    indexes.truncate(count);
}
