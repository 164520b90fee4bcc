//! Reads the oldest lines of a trace that is too large to fetch whole, and those of one match.

use super::fetch_traces::{Demand, FetchedLines};
use super::measure_traces::measure_traces;
use super::read_lines::MAX_PAGE_BYTES;
use crate::leaf::{Leaf, MemberList, NodeCall, Operator, OutputSize, Reply, TraceSet};
use insitu_join::links::Member;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::record::Line;
use insitu_model::request::Operation;
use insitu_protocol::timelines::measure_line;
use insitu_protocol::{Block, NodeIndex, tag_struct};
use insitu_query::Micros;
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

/// [`ByteLimits::extra_bytes`] for a coordinator that takes no [`Demand`]. The longest line fits.
const MAX_EARLIER_EXTRA_BYTES: u64 = 32 << 20;

#[derive(Clone)]
pub(crate) struct SampleTrace {
    pub trace: TraceSet,
    /// The share of each node's lines to return.
    pub fraction: f64,
    /// The (node, stream, position) of the lines that precede all others.
    pub required: BTreeSet<(NodeIndex, u32, u64)>,
    /// `None` from a coordinator of 0.4.0, which has no limit.
    pub byte_limits: Option<ByteLimits>,
}
tag_struct!(SampleTrace {
    1: trace,
    2: fraction,
    3: required,
    4: byte_limits
});

/// What each node may return, by [`measure_line`].
#[derive(Clone, Default)]
pub(crate) struct ByteLimits {
    /// The share of its bytes.
    pub fraction: f64,
    /// It comes on top of that share.
    pub extra_bytes: u64,
    /// For each node that has returned a [`Demand`], what it may return instead if that is more.
    pub granted_bytes: BTreeMap<NodeIndex, u64>,
}
tag_struct!(ByteLimits {
    1: fraction,
    2: extra_bytes,
    3: granted_bytes
});

/// Whether a line is optional, and its time, stream and position.
type SampleKey = (bool, Micros, u32, u64);

#[derive(Default)]
struct Sample {
    output: FetchedLines,
    /// Ascending keys leave the tree's nodes half empty, so the lines are boxed.
    lines: BTreeMap<SampleKey, (u64, Box<Line>)>,
    /// Of the required lines in `lines`.
    required_count: usize,
    /// Of all required lines.
    required_bytes: u64,
    /// The time and the size of the oldest line.
    oldest: Option<(Micros, u64)>,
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
        let (trace, range) = (self.trace.clone(), call.range);
        let measure = move |leaf: &Leaf| {
            let size = measure_traces(leaf, (&trace, &members), range)
                .into_values()
                .next();
            Ok((size.unwrap_or_default(), members))
        };
        let (size, members) = call.session.leaf.call_store(measure).await?;
        let max_bytes = self.compute_max_bytes(call.session.own_node, size.byte_count);
        if max_bytes.min(size.byte_count) > MAX_PAGE_BYTES {
            call.reserve_reply_memory(max_bytes.min(size.byte_count))
                .await?;
        }
        let max_count = (size.event_count as f64 * self.fraction).ceil() as usize;
        let read = move |operator: &Self, leaf: &Leaf, range| {
            Ok(sample_lines(
                operator,
                &members,
                leaf,
                range,
                (max_count, max_bytes),
            ))
        };
        call.read_store(self, read).await
    }

    fn merge(&self, reply: &mut Reply<FetchedLines>, other: FetchedLines, _: &[Node]) {
        reply.output.merge(other);
    }

    fn get_window(&self, leaf: &Leaf) -> Window {
        leaf.get_timeline_window()
    }
}

impl SampleTrace {
    /// For `node`, whose lines have `byte_count`.
    fn compute_max_bytes(&self, node: NodeIndex, byte_count: u64) -> u64 {
        let compute_share = |fraction: f64| (byte_count as f64 * fraction).ceil() as u64;
        let Some(limits) = &self.byte_limits else {
            return compute_share(2.0 * self.fraction).saturating_add(MAX_EARLIER_EXTRA_BYTES);
        };
        let granted_bytes = limits.granted_bytes.get(&node).copied().unwrap_or(0);
        (compute_share(limits.fraction).saturating_add(limits.extra_bytes)).max(granted_bytes)
    }
}

/// `max_count` limits only the lines that are not required.
fn sample_lines(
    operator: &SampleTrace,
    members: &[Member],
    leaf: &Leaf,
    range: Window,
    (max_count, max_bytes): (usize, u64),
) -> Reply<FetchedLines> {
    let add_line = |sample: &mut Sample, fingerprint, line: Cow<'_, Line>| {
        let (time, line_bytes) = (line.key.time, measure_line(&line));
        let is_required = (operator.required).contains(&(leaf.node, line.stream, line.position));
        sample.output.add_extent(Window::at(time));
        sample.oldest = sample.oldest.into_iter().chain([(time, line_bytes)]).min();
        sample.required_bytes += if is_required { line_bytes } else { 0 };
        if line_bytes > max_bytes {
            return ControlFlow::Continue(());
        }
        sample.required_count += usize::from(is_required);
        sample.output.byte_count += line_bytes;
        let key = (!is_required, time, line.stream, line.position);
        sample
            .lines
            .insert(key, (fingerprint, Box::new(line.into_owned())));
        while (sample.lines.len() > max_count + sample.required_count
            || sample.output.byte_count > max_bytes)
            && let Some(((is_optional, ..), (_, newest))) = sample.lines.pop_last()
        {
            sample.required_count -= usize::from(!is_optional);
            sample.output.byte_count -= measure_line(&newest);
        }
        ControlFlow::Continue(())
    };
    let mut sample = leaf.fold_trace_lines(
        (&operator.trace, members),
        range,
        Sample::default(),
        add_line,
    );
    if let (Some(limits), Some((time, oldest_bytes))) = (&operator.byte_limits, sample.oldest)
        && !limits.granted_bytes.contains_key(&leaf.node)
        && sample.required_bytes.max(oldest_bytes) > max_bytes
    {
        sample.output.byte_count = 0;
        sample.output.demands.push(Demand {
            node: leaf.node,
            time,
            byte_count: sample.required_bytes.max(oldest_bytes),
            has_required_line: sample.required_bytes > 0,
        });
        return sample.output.into();
    }
    let mut writer = leaf.create_line_writer();
    for (fingerprint, line) in sample.lines.into_values() {
        writer.add_line(fingerprint, *line);
    }
    Reply {
        output: sample.output,
        frames: writer.into_frames(),
    }
}
