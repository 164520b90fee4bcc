//! Reads the lines of the traces that qualified. They travel in text frames, which only the client decodes.

use crate::leaf::{Leaf, MemberList, NodeCall, Operator, OutputSize, Reply, Slicing, TraceSet};
use insitu_join::links::Member;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::timelines::{is_unpaired, measure_line};
use insitu_protocol::{Block, NodeIndex, tag_struct};
use insitu_query::Micros;
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use parking_lot::Mutex;
use std::ops::ControlFlow;

#[derive(Clone)]
pub(crate) struct FetchTraces {
    pub traces: TraceSet,
    /// The limit on the lines of all targets together, by [`measure_line`].
    pub max_bytes: u64,
    /// The limit on those of one node or one relay.
    pub max_branch_bytes: u64,
}
tag_struct!(FetchTraces {
    1: traces,
    2: max_bytes,
    3: max_branch_bytes
});

#[derive(Default)]
pub(crate) struct FetchedLines {
    /// By [`measure_line`].
    pub byte_count: u64,
    /// The lines exceed a limit, so the frames lack some.
    pub is_oversized: bool,
    /// Contains the times of all lines. `None` without any.
    pub extent: Option<Window>,
    /// A line's trace is a request ID without a parent.
    pub is_unpaired: bool,
    /// Only of a sample.
    pub demands: Vec<Demand>,
}
tag_struct!(FetchedLines {
    1: byte_count,
    2: is_oversized,
    3: extent,
    4: is_unpaired,
    5: demands
});

/// Replaces the lines of a node whose share of a sample is too small for its oldest line, or for those of the match.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    pub node: NodeIndex,
    /// Of the node's oldest line.
    pub time: Micros,
    pub byte_count: u64,
    pub has_required_line: bool,
}
tag_struct!(Demand {
    1: node,
    2: time,
    3: byte_count,
    4: has_required_line
});

impl FetchedLines {
    pub(super) fn add_extent(&mut self, extent: Window) {
        self.extent = Some(self.extent.map_or(extent, |known| known.unite(extent)));
    }

    pub fn merge(&mut self, other: FetchedLines) {
        self.byte_count = self.byte_count.saturating_add(other.byte_count);
        self.is_oversized |= other.is_oversized;
        self.is_unpaired |= other.is_unpaired;
        self.demands.extend(other.demands);
        other
            .extent
            .into_iter()
            .for_each(|extent| self.add_extent(extent));
    }
}

impl Operator for FetchTraces {
    const TAG: u32 = 12;
    const ROUND: Round = Round::Fetch;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    const IS_MERGE_CHEAP: bool = true;
    /// Those of the traces that the node may have events of.
    type Argument = MemberList;
    type Output = FetchedLines;

    fn is_allowed(&self, _: &MemberList, operation: &Operation, _: &Inventory) -> bool {
        TraceSet::is_allowed(operation)
    }

    fn get_traces<'a>(&'a self, members: &'a MemberList) -> Option<(&'a TraceSet, &'a [Member])> {
        Some((&self.traces, members))
    }

    async fn run(self, call: NodeCall, members: MemberList) -> Result<Block, GapReason> {
        // The first round of a lookup has no members.
        let block = if members.is_empty() {
            let read =
                |operator: &Self, leaf: &Leaf, range| fetch_lines(operator, &[], leaf, range);
            call.scan(self, Slicing::Disjoint, read).await
        } else {
            let read = move |operator: &Self, leaf: &Leaf, range| {
                fetch_lines(operator, &members, leaf, range)
            };
            call.read_store(self, read).await
        }?;
        // Any reply confirms the check to the coordinator.
        call.session.leaf.wait_for_check().await?;
        Ok(block)
    }

    fn merge(&self, reply: &mut Reply<FetchedLines>, other: FetchedLines, _: &[Node]) {
        reply.output.merge(other);
        limit_lines(reply, self.max_bytes);
    }

    fn reduce(&self, reply: &mut Reply<FetchedLines>) {
        limit_lines(reply, self.max_branch_bytes);
    }

    fn get_window(&self, leaf: &Leaf) -> Window {
        leaf.get_timeline_window()
    }
}

fn limit_lines(reply: &mut Reply<FetchedLines>, max_bytes: u64) {
    reply.output.is_oversized |= reply.output.byte_count > max_bytes;
    if reply.output.is_oversized {
        reply.frames.clear();
    }
}

fn fetch_lines(
    operator: &FetchTraces,
    members: &[Member],
    leaf: &Leaf,
    range: Window,
) -> Result<Reply<FetchedLines>, GapReason> {
    let max_bytes = operator.max_branch_bytes;
    let state = Mutex::new((FetchedLines::default(), leaf.create_line_writer()));
    leaf.visit_trace_lines((&operator.traces, members), range, &|fingerprint, line| {
        let byte_count = measure_line(&line);
        let (output, writer) = &mut *state.lock();
        output.byte_count += byte_count;
        output.is_unpaired |= is_unpaired(&line);
        if output.byte_count > max_bytes {
            return ControlFlow::Break(());
        }
        output.add_extent(Window::at(line.key.time));
        writer.add_line(fingerprint, line.into_owned());
        ControlFlow::Continue(())
    });
    let (output, writer) = state.into_inner();
    let frames = writer.into_frames();
    let mut reply = Reply { output, frames };
    limit_lines(&mut reply, max_bytes);
    Ok(reply)
}
