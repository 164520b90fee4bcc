//! One stream's events in time order, at a cost that does not depend on the fleet's size.

use crate::pool::Assignment;
use crate::{Event, Fleet, Micros, Renderer, SECOND};
use std::num::NonZeroU32;

/// A span of a flow that the stream's replica may serve.
struct Subscription {
    flow: usize,
    span: usize,
    /// The stream's index in the span's pool.
    replica: usize,
    /// The stream has the flow's requests of one second in this many.
    thinning_factor: i64,
}

pub struct StreamCursor<'a> {
    fleet: &'a Fleet,
    stream: usize,
    subscriptions: Vec<Subscription>,
    since: Micros,
    /// The first second, in true time, whose requests are not in `pending` yet.
    next_second: i64,
    /// Sorted.
    pending: Vec<Event>,
    renderer: Renderer<'a>,
}

impl<'a> StreamCursor<'a> {
    /// Starts at the first event of `stream` whose clock time is `since` or later.
    pub fn new(fleet: &'a Fleet, stream: usize, since: Micros) -> StreamCursor<'a> {
        let mut subscriptions = Vec::new();
        let mut next_second = i64::MAX;
        for (flow_index, flow) in fleet.flows.iter().enumerate() {
            for (span_index, span) in flow.spans.iter().enumerate() {
                if let Ok(replica) = fleet.pools[span.pool.get_index()]
                    .streams
                    .binary_search(&stream)
                {
                    subscriptions.push(Subscription {
                        flow: flow_index,
                        span: span_index,
                        replica,
                        thinning_factor: 1,
                    });
                    next_second =
                        next_second.min(fleet.list_start_seconds(flow_index, since..since).start);
                }
            }
        }
        StreamCursor {
            fleet,
            stream,
            subscriptions,
            since,
            next_second,
            pending: Vec::new(),
            renderer: Renderer::new(fleet),
        }
    }

    /// Keeps every request with at least two payment retries, as the flagship pattern needs, and one in `factor` of
    /// the others. The model in [`Fleet`] still has all requests.
    pub fn with_thinning(mut self, factor: NonZeroU32) -> StreamCursor<'a> {
        for subscription in &mut self.subscriptions {
            let last_line = self.fleet.flows[subscription.flow].lines.last();
            if last_line.is_none_or(|line| line.backoff_count < 2) {
                subscription.thinning_factor = factor.get().into();
            }
        }
        self
    }

    /// Appends the events from the cursor up to the clock time `until` to `output`, and moves the cursor.
    pub fn append_until(&mut self, until: Micros, output: &mut Vec<u8>) {
        let clock_offset = self.fleet.nodes[self.fleet.streams[self.stream].node].clock_offset;
        loop {
            // No later request can log before this time.
            let horizon = self.next_second * SECOND + clock_offset;
            let due_count = self
                .pending
                .partition_point(|event| event.clock_time < horizon.min(until));
            for event in self
                .pending
                .drain(..due_count)
                .filter(|event| event.clock_time >= self.since)
            {
                self.renderer.append_event(&event, output);
            }
            if horizon >= until {
                return;
            }
            self.load_next_second();
        }
    }

    fn load_next_second(&mut self) {
        for subscription in &self.subscriptions {
            if (self.next_second + subscription.flow as i64) % subscription.thinning_factor != 0 {
                continue;
            }
            let batch = self.fleet.get_batch(subscription.flow, self.next_second);
            if batch.request_count == 0 {
                continue;
            }
            let span = &self.fleet.flows[subscription.flow].spans[subscription.span];
            let pool = &self.fleet.pools[span.pool.get_index()];
            let assignment = Assignment::new(
                pool,
                batch.get_assignment_key(subscription.span),
                batch.request_count,
            );
            for index in assignment.list_requests(subscription.replica) {
                let request = batch.get_request(index);
                let timing = request.get_timing();
                let events = span.lines.iter().map(|&line| {
                    self.fleet
                        .create_event(&request, &timing, line, self.stream)
                });
                self.pending.extend(events);
            }
        }
        self.pending.sort_unstable();
        self.next_second += 1;
    }
}
