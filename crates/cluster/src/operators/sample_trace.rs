//! Reads the oldest lines of a trace that is too large to fetch whole, and those of one match.

use super::fetch_traces::FetchedLines;
use super::measure_traces::measure_traces;
use crate::leaf::{Leaf, MemberList, NodeCall, Operator, OutputSize, Reply, TraceSet};
use insitu_join::links::Member;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::record::Line;
use insitu_model::request::Operation;
use insitu_protocol::timelines::{LineWriter, measure_line};
use insitu_protocol::{Block, NodeIndex, tag_struct};
use insitu_query::Micros;
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

#[derive(Clone)]
pub(crate) struct SampleTrace {
    pub trace: TraceSet,
    /// The share of each node's lines to return.
    pub fraction: f64,
    /// The (node, stream, position) of the lines that are returned in any case.
    pub required: BTreeSet<(NodeIndex, u32, u64)>,
}
tag_struct!(SampleTrace {
    1: trace,
    2: fraction,
    3: required
});

struct Sample {
    output: FetchedLines,
    required: LineWriter,
    /// By time, stream and position. Ascending keys leave the tree's nodes half empty, so the lines are boxed.
    oldest: BTreeMap<(Micros, u32, u64), (u64, Box<Line>)>,
}

impl Operator for SampleTrace {
    const TAG: u32 = 15;
    const ROUND: Round = Round::Fetch;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    /// Those of the traces that the node may have events of.
    type Argument = MemberList;
    type Output = FetchedLines;

    fn is_allowed(&self, _: &MemberList, operation: &Operation, _: &Inventory) -> bool {
        TraceSet::is_allowed(operation)
    }

    fn get_traces<'a>(&'a self, members: &'a MemberList) -> Option<(&'a TraceSet, &'a [Member])> {
        Some((&self.trace, members))
    }

    async fn run(self, call: NodeCall, members: MemberList) -> Result<Block, GapReason> {
        call.read_store(self, move |operator, leaf, range| {
            sample_lines(operator, &members, leaf, range)
        })
        .await
    }

    fn merge(&self, reply: &mut Reply<FetchedLines>, other: FetchedLines, _: &[Node]) {
        reply.output.merge(other);
    }

    fn get_window(&self, leaf: &Leaf) -> Window {
        leaf.get_timeline_window()
    }
}

fn sample_lines(
    operator: &SampleTrace,
    members: &[Member],
    leaf: &Leaf,
    range: Window,
) -> Result<Reply<FetchedLines>, GapReason> {
    let (_, size) = measure_traces(leaf, (&operator.trace, members), range)
        .pop_first()
        .unwrap_or_default();
    let max_count = (size.event_count as f64 * operator.fraction).ceil() as usize;
    let max_bytes = 2 * (size.byte_count as f64 * operator.fraction).ceil() as u64;
    let initial = Sample {
        output: FetchedLines::default(),
        required: leaf.create_line_writer(),
        oldest: BTreeMap::new(),
    };
    let sample = leaf.fold_trace_lines(
        (&operator.trace, members),
        range,
        initial,
        |sample, fingerprint, line| {
            let line = line.into_owned();
            sample.output.add_extent(Window::at(line.key.time));
            if operator
                .required
                .contains(&(leaf.node, line.stream, line.position))
            {
                sample.required.add_line(fingerprint, line);
                return ControlFlow::Continue(());
            }
            let byte_count = &mut sample.output.byte_count;
            let oldest = &mut sample.oldest;
            *byte_count += measure_line(&line);
            oldest.insert(
                (line.key.time, line.stream, line.position),
                (fingerprint, Box::new(line)),
            );
            while (oldest.len() > max_count || (*byte_count > max_bytes && oldest.len() > 1))
                && let Some((_, (_, newest))) = oldest.pop_last()
            {
                *byte_count -= measure_line(&newest);
            }
            ControlFlow::Continue(())
        },
    );
    let mut writer = sample.required;
    for (fingerprint, line) in sample.oldest.into_values() {
        writer.add_line(fingerprint, *line);
    }
    Ok(Reply {
        output: sample.output,
        frames: writer.into_frames(),
    })
}
