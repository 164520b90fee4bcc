//! Finds the events that may be copies of one record, which a logger has written to several files.

use crate::clocks::TraceEvent;
use crate::small_search::MAX_EVENTS;
use insitu_model::store::get_log_id;
use insitu_query::pattern::{Expression, Sequence, StepMask};
use insitu_query::time::{MILLISECOND, Window};
use insitu_query::{Micros, Resolution};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// How much the timestamps of one record can differ, if each handler of its logger reads the clock itself.
const MAX_COPY_DELAY: Micros = 500 * MILLISECOND;

/// Two events may be copies only if these windows of theirs overlap.
pub fn get_copy_window(time: Micros, resolution: Resolution) -> Window {
    Window::at(time).widen(0, resolution.as_micros() - 1 + MAX_COPY_DELAY)
}

/// The logs that may hold copies, as far as their nodes have compared them.
#[derive(Clone, Copy, Default)]
pub struct CopyEvidence<'a> {
    /// The nodes without any, in increasing order.
    pub copy_free_nodes: &'a [u32],
    /// Nodes with the IDs of those logs, in increasing order. Of a node in neither list, all logs may.
    pub logs_with_copies: &'a [(u32, u32)],
}

impl CopyEvidence<'_> {
    fn may_be_copy(&self, event: &TraceEvent) -> bool {
        let logs = self.logs_with_copies;
        self.copy_free_nodes.binary_search(&event.node).is_err()
            && (logs
                .binary_search(&(event.node, get_log_id(event.stream)))
                .is_ok()
                || logs.binary_search_by_key(&event.node, |log| log.0).is_err())
    }
}

/// Selects the events of which a sequence can use two copies: those with one of `steps`, or with several.
#[derive(Clone, Copy)]
pub struct ReusableSteps {
    pub steps: StepMask,
    pub needs_several: bool,
}

impl ReusableSteps {
    /// One for each step with `times`, and one for the events that match several steps of a `then`.
    fn list_in_sequence(sequence: &Sequence) -> impl Iterator<Item = ReusableSteps> {
        let groups = sequence.groups.iter();
        let chained = (groups.len() > 1).then(|| ReusableSteps {
            steps: (groups.clone()).fold(0, |steps, group| steps | 1 << group.step),
            needs_several: true,
        });
        let repeated = (groups.filter(|group| group.count > 1)).map(|group| ReusableSteps {
            steps: 1 << group.step,
            needs_several: false,
        });
        repeated.chain(chained)
    }

    /// Those of all sequences, also under `or` and `not`.
    pub fn list_in_expression(expression: &Expression) -> Vec<ReusableSteps> {
        match expression {
            Expression::Sequence(sequence) => Self::list_in_sequence(sequence).collect(),
            Expression::MinDuration(_) => Vec::new(),
            Expression::And(left, right)
            | Expression::AndNot(left, right)
            | Expression::Or(left, right) => [left, right]
                .map(|side| Self::list_in_expression(side))
                .concat(),
        }
    }

    #[inline]
    pub fn selects(self, steps: StepMask) -> bool {
        let own = steps & self.steps;
        own & own.wrapping_sub(self.needs_several.into()) != 0
    }
}

/// Splits `items` into the runs with one key whose [copy windows](get_copy_window) overlap, directly or through others.
/// `describe` gives an item's key and timestamp, by which `items` are sorted.
pub fn split_overlapping<T, Key: PartialEq>(
    items: &[T],
    describe: impl Fn(&T) -> (Key, Micros, Resolution),
) -> impl Iterator<Item = &[T]> {
    let mut until = Micros::MIN;
    items.chunk_by(move |left, right| {
        let ((key, time, resolution), (next_key, next_time, _)) = (describe(left), describe(right));
        until = until.max(get_copy_window(time, resolution).until);
        let is_overlapping = key == next_key && next_time < until;
        if !is_overlapping {
            until = Micros::MIN;
        }
        is_overlapping
    })
}

/// False if [`remove_copies`] would change nothing. The usual trace has one file on each node, which one pass shows.
#[inline]
pub(crate) fn may_have_copies(
    sequence: &Sequence,
    events: &[TraceEvent],
    evidence: CopyEvidence<'_>,
) -> bool {
    let has_other_file = |(index, left): (usize, &TraceEvent)| {
        (events[..index].iter()).any(|right| left.node == right.node && left.stream != right.stream)
    };
    (events.len() > MAX_EVENTS || events.iter().enumerate().any(has_other_file))
        && has_tied_events(sequence, events, evidence)
}

#[inline(never)]
fn has_tied_events(sequence: &Sequence, events: &[TraceEvent], evidence: CopyEvidence<'_>) -> bool {
    let is_tied = |left: &TraceEvent, right: &TraceEvent| {
        left.node == right.node
            && left.stream != right.stream
            && get_copy_window(left.time, left.resolution).contains(right.time)
    };
    ReusableSteps::list_in_sequence(sequence).any(|reusable| {
        let own = events.iter().filter(|event| reusable.selects(event.steps));
        own.clone().any(|left| {
            evidence.may_be_copy(left)
                && (events.len() > MAX_EVENTS || own.clone().any(|right| is_tied(left, right)))
        })
    })
}

/// The streams that are worth trying as the `preferred_stream` of [`remove_copies`].
pub(crate) fn list_repeating_streams(sequence: &Sequence, events: &[TraceEvent]) -> Vec<u32> {
    const MAX_STREAM_COUNT: usize = 8;
    let is_repeated = |event: &&TraceEvent| {
        ReusableSteps::list_in_sequence(sequence).any(|reusable| reusable.selects(event.steps))
    };
    let streams = BTreeSet::from_iter(events.iter().filter(is_repeated).map(|event| event.stream));
    Vec::from_iter(streams.into_iter().take(MAX_STREAM_COUNT))
}

/// `events` without the [`ReusableSteps`] of `sequence` in those that may be copies, or `None` if there is no such event.
///
/// The events of one such step and node with overlapping copy windows count only in `preferred_stream`, or else in the stream
/// that has the most. Among such streams, that is one with another step of `sequence`, then the one with the finest
/// timestamp, and then the first.
pub(crate) fn remove_copies(
    sequence: &Sequence,
    events: &[TraceEvent],
    evidence: CopyEvidence<'_>,
    preferred_stream: Option<u32>,
) -> Option<Vec<TraceEvent>> {
    let mut result: Option<Vec<TraceEvent>> = None;
    for reusable in ReusableSteps::list_in_sequence(sequence) {
        let has_other_step = |event: &&TraceEvent| {
            (sequence.groups.iter())
                .any(|other| reusable.steps != 1 << other.step && event.has_step(other.step))
        };
        let main_streams = BTreeSet::from_iter(
            events
                .iter()
                .filter(has_other_step)
                .map(|event| (event.node, event.stream)),
        );
        let is_own = |(event, _): &(&TraceEvent, usize)| {
            reusable.selects(event.steps) && evidence.may_be_copy(event)
        };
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
                result.get_or_insert_with(|| events.to_vec())[index].steps &= !reusable.steps;
            }
        }
    }
    result
}
