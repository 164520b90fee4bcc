//! How far apart the timestamps of two events can be while a test on them still passes. This turns the tests
//! into time ranges, so that the search in a large trace looks only near the events that it has chosen.

use crate::clocks::TraceEvent;
use insitu_query::pattern::Sequence;
use insitu_query::{Micros, Resolution};

/// The most by which clocks can change the time between two events.
#[derive(Clone, Copy)]
pub(super) struct ClockErrors {
    pub across_nodes: Micros,
    pub within_node: Micros,
}

#[derive(Clone, Copy)]
pub(super) struct Slack {
    /// How far a `within` can reach beyond its duration.
    pub distance: Micros,
    /// How far a `then` can go back.
    pub order: Micros,
}

impl Slack {
    /// The most that an event can lie after the first one of a `within`, with `then_count` steps to its end.
    pub fn get_reach(self, duration: Micros, then_count: usize) -> Micros {
        self.order
            .saturating_mul(then_count as Micros)
            .saturating_add(self.distance)
            .saturating_add(duration)
    }
}

pub(super) struct TraceSlack {
    /// Holds for any two events.
    pub across_nodes: Slack,
    within_node: Slack,
    /// The most by which an event is certainly later than its timestamp.
    pub max_certain_delay: Micros,
    /// By limit: the times at which the events of its groups, in time order, change from one node to another.
    node_changes: Vec<Vec<Micros>>,
}

impl TraceSlack {
    /// `events` are in time order.
    pub fn new(sequence: &Sequence, events: &[TraceEvent], errors: ClockErrors) -> TraceSlack {
        let find_max = |get_distance: fn(Resolution) -> Micros| {
            let distances = events.iter().map(|event| get_distance(event.resolution));
            distances.max().unwrap_or(0)
        };
        let resolution = find_max(Resolution::get_max_lead) + find_max(Resolution::get_max_delay);
        let disorder = measure_disorder(events);
        let create_slack = |distance: Micros| Slack {
            distance,
            order: distance.max(disorder),
        };
        let node_changes = sequence.limits.iter().map(|limit| {
            let groups = &sequence.groups[limit.first_group..=limit.last_group];
            let events = events
                .iter()
                .filter(|event| groups.iter().any(|group| event.has_step(group.step)));
            let pairs = events.clone().zip(events.skip(1));
            pairs
                .filter(|(previous, event)| previous.node != event.node)
                .map(|(_, event)| event.time)
                .collect()
        });
        TraceSlack {
            across_nodes: create_slack(
                (errors.across_nodes.max(errors.within_node)).saturating_add(resolution),
            ),
            within_node: create_slack(errors.within_node.saturating_add(resolution)),
            max_certain_delay: find_max(|resolution| 0.max(-resolution.get_max_lead())),
            node_changes: node_changes.collect(),
        }
    }

    /// The slack among the events of one limit, one of which is at `time`. Skew counts only if another node
    /// has an event within reach.
    pub fn get_near(&self, sequence: &Sequence, limit_index: usize, time: Micros) -> Slack {
        let limit = sequence.limits[limit_index];
        let reach = self
            .across_nodes
            .get_reach(limit.duration, limit.last_group - limit.first_group);
        let changes = &self.node_changes[limit_index];
        let next_change =
            changes.get(changes.partition_point(|&change| change < time.saturating_sub(reach)));
        match next_change {
            Some(&change) if change <= time.saturating_add(reach) => self.across_nodes,
            _ => self.within_node,
        }
    }
}

/// The most by which an event's timestamp is below that of an earlier event of its stream.
fn measure_disorder(events: &[TraceEvent]) -> Micros {
    let mut in_file_order: Vec<_> = events
        .iter()
        .map(|event| ((event.node, event.get_queue()), event.position, event.time))
        .collect();
    in_file_order.sort_unstable();
    let mut disorder = 0;
    for stream in in_file_order.chunk_by(|left, right| left.0 == right.0) {
        let mut latest_time = Micros::MIN;
        for &(_, _, time) in stream {
            latest_time = latest_time.max(time);
            disorder = disorder.max(latest_time.saturating_sub(time));
        }
    }
    disorder
}
