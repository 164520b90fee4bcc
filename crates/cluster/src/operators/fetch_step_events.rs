//! Reads only what the evaluator needs of a trace that is too large to fetch whole.

use crate::leaf::{Leaf, MemberList, NodeCall, Operator, OutputSize, Reply, TraceSet};
use insitu_join::TraceEvent;
use insitu_join::links::Member;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::timelines::get_trace_event;
use insitu_protocol::{Block, tag_struct};
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::ControlFlow;

/// The step events that a node returns.
const MAX_STEP_EVENTS: usize = 1 << 20;
/// In a larger trace, all nodes share this limit for each combination of steps.
const MAX_SHARED_EVENTS: u64 = 1 << 18;
/// The combinations of steps whose events are tried as anchors.
const MAX_ANCHOR_ROUNDS: usize = 3;
const MAX_ANCHORS: usize = 1 << 13;

/// The second field limits a node's events for each combination of steps, so that a rare step keeps all of its own.
/// The node keeps its latest event, and those nearest to the ascending times of the third field, or else its oldest.
#[derive(Clone)]
pub(crate) struct FetchStepEvents(TraceSet, Option<u64>, Vec<Micros>);
tag_struct!(FetchStepEvents { 1: 0, 2: 1, 3: 2 });

/// The events of one combination of steps.
#[derive(Default)]
struct KeptEvents {
    /// Each with its distance from the anchors.
    nearest: BinaryHeap<(u64, TraceEvent)>,
    /// Of those that `nearest` has dropped. It may be the match time.
    latest: Option<TraceEvent>,
}

impl FetchStepEvents {
    /// For a trace that has `event_count` events on at most `node_count` nodes.
    pub fn new(trace: TraceSet, event_count: u64, node_count: usize) -> FetchStepEvents {
        let share = MAX_SHARED_EVENTS.div_ceil(node_count as u64);
        let share = (event_count > MAX_STEP_EVENTS as u64).then_some(share);
        FetchStepEvents(trace, share, Vec::new())
    }

    /// The requests to try if `events`, the reply to this one, have no match. Each is for the neighbours of a rare step.
    pub fn list_retries(&self, events: &[TraceEvent]) -> Vec<FetchStepEvents> {
        if self.1.is_none() {
            return Vec::new();
        }
        let node_count = BTreeSet::from_iter(events.iter().map(|event| event.node)).len();
        let share = MAX_SHARED_EVENTS.div_ceil(node_count.max(1) as u64);
        let mut times_by_steps: BTreeMap<StepMask, Vec<Micros>> = BTreeMap::new();
        for event in events {
            times_by_steps
                .entry(event.steps)
                .or_default()
                .push(event.time);
        }
        let mut lists = Vec::from_iter(times_by_steps.into_values());
        lists.sort_by_key(Vec::len);
        let build_retry = |mut anchors: Vec<Micros>| {
            anchors.sort_unstable();
            anchors.dedup();
            anchors.truncate(MAX_ANCHORS);
            FetchStepEvents(self.0.clone(), Some(share), anchors)
        };
        (lists.into_iter().take(MAX_ANCHOR_ROUNDS).map(build_retry)).collect()
    }

    fn measure_distance(&self, time: Micros) -> u64 {
        let index = self.2.partition_point(|&anchor| anchor < time);
        let neighbours = self.2[index.saturating_sub(1)..].iter().take(2);
        neighbours
            .map(|anchor| anchor.abs_diff(time))
            .min()
            .unwrap_or(0)
    }
}

impl Operator for FetchStepEvents {
    const TAG: u32 = 14;
    const ROUND: Round = Round::Fetch;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    /// Those of the traces that the node may have events of.
    type Argument = MemberList;
    type Output = Vec<TraceEvent>;

    fn is_allowed(&self, _: &MemberList, operation: &Operation, _: &Inventory) -> bool {
        TraceSet::is_allowed(operation)
    }

    fn get_traces<'a>(&'a self, members: &'a MemberList) -> Option<(&'a TraceSet, &'a [Member])> {
        Some((&self.0, members))
    }

    async fn run(self, call: NodeCall, members: MemberList) -> Result<Block, GapReason> {
        let read_events = move |operator: &Self, leaf: &Leaf, range| {
            let share = operator.1.map_or(MAX_STEP_EVENTS, |share| share as usize);
            let (kept, _) = leaf.fold_trace_lines(
                (&operator.0, &members),
                range,
                (BTreeMap::<StepMask, KeptEvents>::new(), 0),
                |(kept, kept_count), _, line| {
                    if line.steps != 0 {
                        let KeptEvents { nearest, latest } = kept.entry(line.steps).or_default();
                        let event = get_trace_event(leaf.node, &line);
                        nearest.push((operator.measure_distance(event.time), event));
                        match nearest.len() > share || *kept_count == MAX_STEP_EVENTS {
                            true => *latest = nearest.pop().map(|entry| entry.1).max(*latest),
                            false => *kept_count += 1,
                        }
                    }
                    ControlFlow::Continue(())
                },
            );
            let events = Vec::from_iter(kept.into_values().flat_map(|kept| {
                (kept.nearest.into_iter().map(|entry| entry.1)).chain(kept.latest)
            }));
            Ok(events.into())
        };
        call.read_store(self, read_events).await
    }

    fn merge(&self, reply: &mut Reply<Self::Output>, other: Self::Output, _: &[Node]) {
        reply.output.extend(other);
    }

    fn get_window(&self, leaf: &Leaf) -> Window {
        leaf.get_timeline_window()
    }
}
