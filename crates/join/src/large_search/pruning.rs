//! Linear passes that keep the search in a large trace from trying every pair of events.

use super::context::Search;
use super::slack::ClockErrors;
use crate::clocks::TraceEvent;
use crate::constraints::PairTest;
use foldhash::HashMap;
use insitu_query::Micros;

/// The two latest ends that have different owners, so that one is left when an owner is excluded.
#[derive(Clone, Copy, Default)]
struct LatestTwo([Option<(Micros, u64)>; 2]);

impl LatestTwo {
    fn add(&mut self, end: Micros, owner: u64) {
        let slot = usize::from(self.0[0].is_some_and(|first| first.1 != owner));
        self.0[slot] = self.0[slot].max(Some((end, owner)));
        self.0.sort_by(|left, right| right.cmp(left));
    }

    fn has_end_from(&self, time: Micros, excluded_owner: u64) -> bool {
        self.0
            .iter()
            .flatten()
            .any(|&(end, owner)| owner != excluded_owner && end >= time)
    }
}

/// Removes from `earlier` the events that can precede no event of `later`. Both hold indexes into `events`.
pub(super) fn retain_predecessors(
    events: &[TraceEvent],
    earlier: &mut Vec<u32>,
    later: &[u32],
    errors: ClockErrors,
) {
    let mut last_position_by_stream: HashMap<(u32, u64), u64> = HashMap::default();
    let mut streams_by_node: HashMap<u32, LatestTwo> = HashMap::default();
    let mut nodes = LatestTwo::default();
    for event in later.iter().map(|&index| &events[index as usize]) {
        let last_position = last_position_by_stream
            .entry((event.node, event.get_queue()))
            .or_default();
        *last_position = event.position.max(*last_position);
        streams_by_node
            .entry(event.node)
            .or_default()
            .add(event.get_end(), event.get_queue());
        nodes.add(event.get_end(), event.node.into());
    }
    earlier.retain(|&index| {
        let event = &events[index as usize];
        nodes.has_end_from(
            event.get_start().saturating_sub(errors.across_nodes),
            event.node.into(),
        ) || streams_by_node.get(&event.node).is_some_and(|streams| {
            streams.has_end_from(
                event.get_start().saturating_sub(errors.within_node),
                event.get_queue(),
            )
        }) || last_position_by_stream
            .get(&(event.node, event.get_queue()))
            .is_some_and(|&last| last > event.position)
    });
}

/// Removes from `candidates` the events that fewer than `needed_count` of `successors` follow. Otherwise a `times`
/// before a failing `then` would try every subset of its events. Both lists are in time order.
pub(super) fn retain_followed_candidates(
    search: &mut Search<'_>,
    candidates: &mut Vec<u32>,
    successors: &[u32],
    needed_count: usize,
) {
    let Some(&last_needed) = successors.iter().rev().nth(needed_count - 1) else {
        return candidates.clear();
    };
    let slack = search.slack.across_nodes.order;
    candidates.retain(|&event| {
        let time = search.get_time(event);
        if time.saturating_add(slack) < search.get_time(last_needed) {
            return true;
        }
        let mut missing_count = needed_count;
        for &next in successors.iter().rev() {
            if missing_count == 0
                || search.get_time(next) < time.saturating_sub(slack)
                || !search.consume_steps(1)
            {
                break;
            }
            missing_count -= usize::from(
                search.test_pair(PairTest::ORDER, event, next) >= Some(search.required),
            );
        }
        missing_count == 0
    });
}
