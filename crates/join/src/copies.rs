//! Finds the events that may be copies of one record, which a logger has written to several files.

use crate::clocks::TraceEvent;
use crate::small_search::MAX_EVENTS;
use insitu_query::pattern::Sequence;
use insitu_query::{Micros, Resolution};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// Splits `items` into the runs with one key whose timestamps' intervals overlap, directly or through others.
/// `describe` gives an item's key and timestamp, by which `items` are sorted.
pub fn split_overlapping<T, Key: PartialEq>(
    items: &[T],
    describe: impl Fn(&T) -> (Key, Micros, Resolution),
) -> impl Iterator<Item = &[T]> {
    let mut end = Micros::MIN;
    items.chunk_by(move |left, right| {
        let ((key, time, resolution), (next_key, next_time, _)) = (describe(left), describe(right));
        end = end.max(time.saturating_add(resolution.as_micros() - 1));
        let is_overlapping = key == next_key && next_time <= end;
        if !is_overlapping {
            end = Micros::MIN;
        }
        is_overlapping
    })
}

/// The streams that are worth trying as the `preferred_stream` of [`remove_copies`].
pub(crate) fn list_repeating_streams(sequence: &Sequence, events: &[TraceEvent]) -> Vec<u32> {
    const MAX_STREAM_COUNT: usize = 8;
    let is_repeated = |event: &&TraceEvent| {
        (sequence.groups.iter()).any(|group| group.count > 1 && event.has_step(group.step))
    };
    let streams = BTreeSet::from_iter(events.iter().filter(is_repeated).map(|event| event.stream));
    Vec::from_iter(streams.into_iter().take(MAX_STREAM_COUNT))
}

/// `events` without the repeated steps of `sequence` in those that may be copies, or `None` if there is no such event.
///
/// The events of one step and node with overlapping times count only in `preferred_stream`, or else in the stream that has
/// the most. Among such streams, that is one with another step of `sequence`, then the one with the finest timestamp,
/// and then the first.
pub(crate) fn remove_copies(
    sequence: &Sequence,
    events: &[TraceEvent],
    copy_free_nodes: &[u32],
    preferred_stream: Option<u32>,
) -> Option<Vec<TraceEvent>> {
    let mut result: Option<Vec<TraceEvent>> = None;
    let may_be_copy = |event: &TraceEvent| copy_free_nodes.binary_search(&event.node).is_err();
    let is_tied = |left: &TraceEvent, right: &TraceEvent| {
        left.node == right.node
            && left.stream != right.stream
            && (left.time..=left.get_end()).contains(&right.time)
            && may_be_copy(left)
    };
    let may_have_tie = events.len() > MAX_EVENTS
        || (events.iter()).any(|left| events.iter().any(|right| is_tied(left, right)));
    for group in (sequence.groups.iter()).filter(|group| may_have_tie && group.count > 1) {
        let has_other_step = |event: &&TraceEvent| {
            (sequence.groups.iter())
                .any(|other| other.step != group.step && event.has_step(other.step))
        };
        let main_streams = BTreeSet::from_iter(
            events
                .iter()
                .filter(has_other_step)
                .map(|event| (event.node, event.stream)),
        );
        let is_own =
            |(event, _): &(&TraceEvent, usize)| event.has_step(group.step) && may_be_copy(event);
        let mut own = Vec::from_iter(events.iter().zip(0..).filter(is_own));
        own.sort_unstable_by_key(|(event, _)| (event.node, event.time));
        let ties = split_overlapping(&own, |(event, _)| {
            (event.node, event.time, event.resolution)
        });
        for tied in ties.filter(|tied| tied.len() > 1) {
            let mut streams = Vec::from_iter(
                tied.iter()
                    .map(|(event, _)| (event.stream, event.resolution)),
            );
            streams.sort_unstable();
            let (kept, _) =
                (streams.chunk_by(|left, right| left.0 == right.0)).min_by_key(|entries| {
                    (
                        Some(entries[0].0) != preferred_stream,
                        Reverse(entries.len()),
                        !main_streams.contains(&(tied[0].0.node, entries[0].0)),
                        entries[0].1,
                    )
                })?[0];
            for &(_, index) in tied.iter().filter(|entry| entry.0.stream != kept) {
                result.get_or_insert_with(|| events.to_vec())[index].steps &= !(1 << group.step);
            }
        }
    }
    result
}
