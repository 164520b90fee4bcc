//! Finds each trace's ID and size, for traces that do not fit one fetch or that tie in their match time.

use crate::leaf::{Leaf, MemberList, NodeCall, Operator, OutputSize, Reply, TraceSet};
use insitu_join::links::Member;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::timelines::TraceSize;
use insitu_protocol::{Block, tag_struct};
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use std::collections::BTreeMap;
use std::ops::ControlFlow;

#[derive(Clone)]
pub(crate) struct MeasureTraces(pub TraceSet);
tag_struct!(MeasureTraces { 1: 0 });

impl Operator for MeasureTraces {
    const TAG: u32 = 13;
    const ROUND: Round = Round::Fetch;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    /// Those of the traces that the node may have events of.
    type Argument = MemberList;
    /// By fingerprint.
    type Output = BTreeMap<u64, TraceSize>;

    fn is_allowed(&self, _: &MemberList, operation: &Operation, _: &Inventory) -> bool {
        TraceSet::is_allowed(operation)
    }

    fn get_traces<'a>(&'a self, members: &'a MemberList) -> Option<(&'a TraceSet, &'a [Member])> {
        Some((&self.0, members))
    }

    async fn run(self, call: NodeCall, members: MemberList) -> Result<Block, GapReason> {
        call.read_store(self, move |operator, leaf, range| {
            Ok(measure_traces(leaf, (&operator.0, &members), range).into())
        })
        .await
    }

    fn merge(&self, reply: &mut Reply<Self::Output>, other: Self::Output, _: &[Node]) {
        for (fingerprint, size) in other {
            reply.output.entry(fingerprint).or_default().merge(&size);
        }
    }

    fn get_window(&self, leaf: &Leaf) -> Window {
        leaf.get_timeline_window()
    }
}

pub(super) fn measure_traces(
    leaf: &Leaf,
    traces: (&TraceSet, &[Member]),
    range: Window,
) -> BTreeMap<u64, TraceSize> {
    leaf.fold_trace_lines(
        traces,
        range,
        BTreeMap::<u64, TraceSize>::new(),
        |sizes, fingerprint, line| {
            sizes.entry(fingerprint).or_default().add_line(&line);
            ControlFlow::Continue(())
        },
    )
}
