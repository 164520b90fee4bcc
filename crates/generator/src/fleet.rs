//! The model of a whole fleet, which answers questions about its logs without writing them.

use crate::pool::{Assignment, Pool, build_pools};
use crate::request::{Batch, Timing};
use crate::topology::assign_replicas;
use crate::workload::build_flows;
use crate::{FleetConfig, Flow, GeneratorError, Micros, Node, Request, SECOND, Stream, Value};
use std::ops::Range;

/// Order numbers have 11 digits.
const FIRST_ORDER_NUMBER: u64 = 10_000_000_000;
const ORDER_NUMBER_MASK: u64 = (1 << 36) - 1;

pub struct Fleet {
    pub config: FleetConfig,
    pub nodes: Vec<Node>,
    pub streams: Vec<Stream>,
    pub flows: Vec<Flow>,
    pub(crate) pools: Vec<Pool>,
    /// Each flow's first order serial number within a second, then the total.
    order_offsets: Vec<u64>,
}

/// One line, or one multi-line record. Events sort in the order that a stream has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Event {
    /// By the node's clock, before it is truncated to the log format's resolution.
    pub clock_time: Micros,
    pub request: Request,
    /// An index into [`Flow::lines`].
    pub line: u32,
    /// An index into [`Fleet::streams`].
    pub stream: u32,
}

impl Fleet {
    pub fn new(config: FleetConfig) -> Result<Fleet, GeneratorError> {
        config.validate()?;
        let flows = build_flows(&config);
        let (nodes, streams) = assign_replicas(&config, &flows);
        let pools = build_pools(config.seed, &nodes, &streams);
        let mut order_offsets = vec![0];
        for (index, flow) in flows.iter().enumerate() {
            let has_order = flow
                .lines
                .iter()
                .any(|line| line.template.has_value(Value::Order));
            order_offsets.push(
                order_offsets[index]
                    + if has_order {
                        flow.schedule.get_max_batch_size()
                    } else {
                        0
                    },
            );
        }
        Ok(Fleet {
            config,
            nodes,
            streams,
            flows,
            pools,
            order_offsets,
        })
    }

    pub(crate) fn get_batch(&self, flow: usize, second: i64) -> Batch {
        Batch::new(self.config.seed, flow, self.flows[flow].schedule, second)
    }

    /// The seconds in which a request of `flow` can start if it has an event in `window`, as logged.
    pub fn list_start_seconds(&self, flow: usize, window: Range<Micros>) -> Range<i64> {
        // An access log truncates its timestamps to a second.
        let slack = Micros::from(self.config.clock_skew_ms) * 1_000 + SECOND;
        let earliest = window.start - slack - self.flows[flow].get_max_duration();
        earliest.div_euclid(SECOND)..(window.end + slack).div_euclid(SECOND) + 1
    }

    /// The requests of `flow` that start in `second` since the Unix epoch.
    pub fn list_requests(
        &self,
        flow: usize,
        second: i64,
    ) -> impl ExactSizeIterator<Item = Request> + use<> {
        let batch = self.get_batch(flow, second);
        (0..batch.request_count).map(move |index| batch.get_request(index))
    }

    pub fn get_flow(&self, request: &Request) -> &Flow {
        &self.flows[request.flow as usize]
    }

    /// Logs spell the ID as 32 lowercase hexadecimal digits.
    pub fn get_trace_id(&self, request: &Request) -> Option<u128> {
        request.get_trace_id(self.get_flow(request).tracing)
    }

    /// The digits after `o-`. At 1,000 full-size nodes, a number recurs after about 60 days.
    pub fn get_order_number(&self, request: &Request) -> u64 {
        let orders_per_second = self.order_offsets[self.flows.len()];
        let serial = (request.second as u64)
            .wrapping_mul(orders_per_second)
            .wrapping_add(self.order_offsets[request.flow as usize] + u64::from(request.index));
        FIRST_ORDER_NUMBER + (serial.wrapping_mul(0x9_e377_9b97) & ORDER_NUMBER_MASK)
    }

    /// The services whose replicas may log `line` of `flow`. A name may occur more than once.
    pub fn list_services(&self, flow: usize, line: usize) -> impl Iterator<Item = &'static str> {
        let flow = &self.flows[flow];
        let pool = &self.pools[flow.spans[flow.lines[line].span].pool.get_index()];
        pool.streams
            .iter()
            .map(|&stream| self.streams[stream].service)
    }

    /// The event that `request` logs for `line` of its flow.
    pub fn get_event(&self, request: &Request, line: usize) -> Event {
        let flow = self.get_flow(request);
        let span = flow.lines[line].span;
        let batch = self.get_batch(request.flow as usize, request.second);
        let pool = &self.pools[flow.spans[span].pool.get_index()];
        let stream = Assignment::new(pool, batch.get_assignment_key(span), batch.request_count)
            .find_stream(request.index);
        self.create_event(request, &request.get_timing(), line, stream)
    }

    /// All events of `request`, in causal order.
    pub fn list_events(&self, request: &Request) -> impl Iterator<Item = Event> {
        (0..self.get_flow(request).lines.len()).map(move |line| self.get_event(request, line))
    }

    pub(crate) fn create_event(
        &self,
        request: &Request,
        timing: &Timing,
        line: usize,
        stream: usize,
    ) -> Event {
        let clock_offset = self.nodes[self.streams[stream].node].clock_offset;
        let clock_time = timing.get_true_time(self.get_flow(request), line) + clock_offset;
        Event {
            clock_time,
            request: *request,
            line: line as u32,
            stream: stream as u32,
        }
    }

    pub fn get_stream(&self, event: &Event) -> &Stream {
        &self.streams[event.stream as usize]
    }

    /// The timestamp as the log spells it.
    pub fn get_logged_time(&self, event: &Event) -> Micros {
        event.clock_time
            - event
                .clock_time
                .rem_euclid(self.get_stream(event).format.get_resolution())
    }
}
