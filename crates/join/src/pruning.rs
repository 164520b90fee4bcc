//! Linear passes that keep the search in a large trace from trying every pair of events.

use crate::clocks::TraceEvent;
use foldhash::HashMap;
use insitu_query::Micros;
use std::collections::VecDeque;

/// The two latest ends that have different owners, so that one is left when an owner is excluded.
#[derive(Clone, Copy, Default)]
struct LatestTwo([Option<(Micros, u32)>; 2]);

impl LatestTwo {
    fn add(&mut self, end: Micros, owner: u32) {
        let slot = usize::from(self.0[0].is_some_and(|first| first.1 != owner));
        self.0[slot] = self.0[slot].max(Some((end, owner)));
        self.0.sort_by(|left, right| right.cmp(left));
    }

    fn has_end_from(&self, time: Micros, excluded_owner: u32) -> bool {
        self.0.iter().flatten().any(|&(end, owner)| owner != excluded_owner && end >= time)
    }
}

/// Removes from `earlier` the events that can precede no event of `later`. Both hold indexes into `events`.
pub(crate) fn retain_predecessors(
    events: &[TraceEvent],
    earlier: &mut Vec<u32>,
    later: &[u32],
    max_skew: Micros,
) {
    let mut last_position_by_stream: HashMap<(u32, u32), u64> = HashMap::default();
    let mut streams_by_node: HashMap<u32, LatestTwo> = HashMap::default();
    let mut nodes = LatestTwo::default();
    for event in later.iter().map(|&index| &events[index as usize]) {
        let last_position = last_position_by_stream.entry((event.node, event.stream)).or_default();
        *last_position = event.position.max(*last_position);
        streams_by_node.entry(event.node).or_default().add(event.get_end(), event.stream);
        nodes.add(event.get_end(), event.node);
    }
    earlier.retain(|&index| {
        let event = &events[index as usize];
        nodes.has_end_from(event.time.saturating_sub(max_skew), event.node)
            || streams_by_node
                .get(&event.node)
                .is_some_and(|streams| streams.has_end_from(event.time, event.stream))
            || last_position_by_stream
                .get(&(event.node, event.stream))
                .is_some_and(|&last| last > event.position)
    });
}

/// An upper bound on how many of `candidates`, which are indexes into `events` in time order, can lie within
/// `duration`. Skew can align the bursts of different nodes, but cannot make one node's burst denser.
pub(crate) fn bound_burst_size(events: &[TraceEvent], candidates: &[u32], duration: Micros) -> usize {
    // The ends of the node's events in the current window, and the most that any window had.
    let mut windows_by_node: HashMap<u32, (VecDeque<Micros>, usize)> = HashMap::default();
    for event in candidates.iter().map(|&index| &events[index as usize]) {
        let (ends, max_count) = windows_by_node.entry(event.node).or_default();
        while ends.pop_front_if(|end| end.saturating_add(duration) < event.time).is_some() {}
        ends.push_back(event.get_end());
        *max_count = ends.len().max(*max_count);
    }
    windows_by_node.values().map(|(_, max_count)| max_count).sum()
}
