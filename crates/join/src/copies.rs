//! Finds the events that may be copies of one record, which a logger has written to several files.

use crate::clocks::TraceEvent;
use insitu_query::pattern::Sequence;
use std::cmp::Reverse;

/// `events` without the repeated steps of `sequence` in those that may be copies, or `None` if there is no such event.
///
/// The events of one step with the same node and time count only in the stream that has the most, or in the first of those.
pub(crate) fn remove_copies(
    sequence: &Sequence,
    events: &[TraceEvent],
    copy_free_nodes: &[u32],
) -> Option<Vec<TraceEvent>> {
    let mut result: Option<Vec<TraceEvent>> = None;
    let is_tied = |left: &TraceEvent, right: &TraceEvent| {
        (left.time, left.node) == (right.time, right.node)
            && left.stream != right.stream
            && copy_free_nodes.binary_search(&left.node).is_err()
    };
    let has_tie = match events.is_sorted() {
        true => events
            .array_windows()
            .any(|[left, right]| is_tied(left, right)),
        false => (events.iter()).any(|left| events.iter().any(|right| is_tied(left, right))),
    };
    for group in (sequence.groups.iter()).filter(|group| has_tie && group.count > 1) {
        let mut own = Vec::from_iter(events.iter().zip(0..).filter(|entry| {
            entry.0.has_step(group.step) && copy_free_nodes.binary_search(&entry.0.node).is_err()
        }));
        own.sort_unstable();
        for tied in
            own.chunk_by(|left, right| (left.0.time, left.0.node) == (right.0.time, right.0.node))
        {
            let streams = tied.chunk_by(|left, right| left.0.stream == right.0.stream);
            let kept = streams.min_by_key(|entries| Reverse(entries.len()))?[0]
                .0
                .stream;
            for &(_, index) in tied.iter().filter(|entry| entry.0.stream != kept) {
                let copy: &mut TraceEvent =
                    &mut result.get_or_insert_with(|| events.to_vec())[index];
                copy.steps &= !(1 << group.step);
            }
        }
    }
    result
}
