//! Reads only what the evaluator needs of a trace that is too large to fetch whole.

use super::{Operator, Reply};
use crate::leaf::{Leaf, NodeCall, TraceSet};
use crate::protocol::{Block, tag_struct};
use crate::timelines::get_trace_event;
use insitu_join::TraceEvent;
use insitu_join::links::Member;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use std::collections::BTreeMap;
use std::ops::ControlFlow;

/// The step events that a node returns. A match that needs a later one is not marked.
const MAX_STEP_EVENTS: usize = 1 << 20;
/// In a larger trace, all nodes share this limit for each combination of steps.
const MAX_SHARED_EVENTS: u64 = 1 << 18;

/// The second field limits a node's events for each combination of steps, so that a rare step keeps all of its own.
#[derive(Clone)]
pub(crate) struct FetchStepEvents(TraceSet, Option<u64>);
tag_struct!(FetchStepEvents { 1: 0, 2: 1 });

impl FetchStepEvents {
    /// For a trace that has `event_count` events on at most `node_count` nodes.
    pub fn new(trace: TraceSet, event_count: u64, node_count: usize) -> FetchStepEvents {
        let share = MAX_SHARED_EVENTS.div_ceil(node_count as u64);
        FetchStepEvents(
            trace,
            (event_count > MAX_STEP_EVENTS as u64).then_some(share),
        )
    }
}

impl Operator for FetchStepEvents {
    const TAG: u32 = 14;
    const ROUND: Round = Round::Fetch;
    /// Those of the traces that the node may have events of.
    type Argument = Vec<Member>;
    type Output = Vec<TraceEvent>;

    fn is_allowed(&self, _: &Vec<Member>, operation: &Operation, _: &Inventory) -> bool {
        TraceSet::is_allowed(operation)
    }

    async fn run(self, call: NodeCall, members: Vec<Member>) -> Result<Block, GapReason> {
        let read_events = move |operator: &Self, leaf: &Leaf, range| {
            let (events, _) = leaf.fold_trace_lines(
                (&operator.0, &members),
                range,
                (Vec::new(), BTreeMap::new()),
                |(events, counts), _, line| {
                    let count = counts.entry(line.steps).or_insert(0);
                    *count += 1;
                    let is_in_share = operator.1.is_none_or(|share| *count <= share);
                    if line.steps != 0 && is_in_share && events.len() < MAX_STEP_EVENTS {
                        events.push(get_trace_event(leaf.node, &line));
                    }
                    ControlFlow::Continue(())
                },
            );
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
