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
use std::ops::ControlFlow;

/// The step events that a node returns. A match that needs a later one is not marked.
const MAX_STEP_EVENTS: usize = 1 << 20;

#[derive(Clone)]
pub(crate) struct FetchStepEvents(pub TraceSet);
tag_struct!(FetchStepEvents { 1: 0 });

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
            let events = leaf.fold_trace_lines(
                (&operator.0, &members),
                range,
                Vec::new(),
                |events, _, line| {
                    if line.steps != 0 && events.len() < MAX_STEP_EVENTS {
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
