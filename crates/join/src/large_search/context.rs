//! What is searched, and for how much longer.

use super::slack::{ClockErrors, TraceSlack};
use crate::clocks::{Clocks, TraceEvent};
use crate::constraints::PairTest;
use insitu_model::record::Certainty;
use insitu_query::Micros;
use insitu_query::pattern::Sequence;
use std::ops::Range;

/// A search stops after this many steps, plus [`SEARCH_STEPS_PER_EVENT`].
const SEARCH_STEPS: usize = 4_000_000;
const SEARCH_STEPS_PER_EVENT: usize = 200;

pub(crate) fn get_step_limit(event_count: usize) -> usize {
    SEARCH_STEPS + SEARCH_STEPS_PER_EVENT * event_count
}

/// Events are named by their index in `events`, which are in time order.
pub(super) struct Search<'a> {
    pub sequence: &'a Sequence,
    pub events: &'a [TraceEvent],
    pub clocks: &'a Clocks,
    pub required: Certainty,
    pub slack: TraceSlack,
    pub remaining_steps: usize,
}

impl<'a> Search<'a> {
    pub fn new(
        sequence: &'a Sequence,
        events: &'a [TraceEvent],
        clocks: &'a Clocks,
        errors: ClockErrors,
    ) -> Search<'a> {
        Search {
            sequence,
            events,
            clocks,
            required: Certainty::Possible,
            slack: TraceSlack::new(sequence, events, errors),
            remaining_steps: get_step_limit(events.len()),
        }
    }

    /// Returns false once the step limit is reached.
    pub fn consume_steps(&mut self, step_count: usize) -> bool {
        self.remaining_steps = self.remaining_steps.saturating_sub(step_count);
        self.remaining_steps > 0
    }

    pub fn get_time(&self, event: u32) -> Micros {
        self.events[event as usize].time
    }

    /// The limit on the distance from `event` to another event of `group`, and how far timestamps can exceed it.
    pub fn get_inner_limit(&self, group: usize, event: u32) -> Option<(Micros, Micros)> {
        let limits = self.sequence.limits.iter().enumerate();
        let inner_limits =
            limits.filter(|(_, limit)| (limit.first_group, limit.last_group) == (group, group));
        let (index, limit) = inner_limits.min_by_key(|(_, limit)| limit.duration)?;
        Some((
            limit.duration,
            self.slack
                .get_near(self.sequence, index, self.get_time(event))
                .distance,
        ))
    }

    /// The range of `first_events`, which are in time order, that pass `test` with `second` under any error.
    pub fn find_certain_range(
        &self,
        test: PairTest,
        first_events: &[u32],
        second: u32,
    ) -> Range<usize> {
        let (time, slack) = (self.get_time(second), self.slack.across_nodes);
        let reach = test.max_distance.saturating_sub(slack.distance);
        let end_time = if test.is_ordered {
            time.saturating_sub(slack.order)
        } else {
            time.saturating_add(reach)
        };
        let start = first_events
            .partition_point(|&first| self.get_time(first) <= time.saturating_sub(reach));
        start
            ..start
                + first_events[start..].partition_point(|&first| self.get_time(first) < end_time)
    }

    pub fn test_pair(&self, test: PairTest, first: u32, second: u32) -> Option<Certainty> {
        self.clocks
            .test_pair(
                test,
                &self.events[first as usize],
                &self.events[second as usize],
            )
            .get_certainty()
    }
}
