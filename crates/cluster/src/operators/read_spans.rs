//! Reads the [outlines](insitu_join::outlines) of a page of traces.

use crate::leaf::{Leaf, MemberList, NodeCall, Operator, OutputSize, Reply, TraceSet};
use foldhash::HashMap;
use insitu_join::links::Member;
use insitu_join::outlines::OutlineWriter;
use insitu_memory::Rank;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::{Block, Frame, FrameKind, tag_struct};
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use std::cell::RefCell;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use thread_local::ThreadLocal;
use tokio::time::timeout;

/// A thread adds its bytes to those of the node in steps of this many.
const UNCOUNTED_BYTES: u64 = 16 << 10;
const MIN_RESERVED_REPLY_BYTES: u64 = 256 << 10;
/// The replies for a paused owner hold their memory, so a reply is sent without a reservation after this.
const REPLY_MEMORY_TIMEOUT: Duration = Duration::from_secs(2);

/// With `IS_AFTER_COUNT`, the matches are already counted, so a gap is one of the fetch.
#[derive(Clone)]
pub(crate) struct ReadSpans<const IS_AFTER_COUNT: bool> {
    pub traces: TraceSet,
    /// The limit on the frames of all targets together.
    pub max_bytes: u64,
    /// See [`OutlineWriter::new`].
    pub reads_all_evidence: bool,
}
tag_struct!(impl[const IS_AFTER_COUNT: bool] ReadSpans<IS_AFTER_COUNT> { 1: traces, 2: max_bytes, 3: reads_all_evidence });

impl<const IS_AFTER_COUNT: bool> Operator for ReadSpans<IS_AFTER_COUNT> {
    const TAG: u32 = if IS_AFTER_COUNT { 61 } else { 60 };
    const ROUND: Round = if IS_AFTER_COUNT {
        Round::Fetch
    } else {
        Round::Join
    };
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    const IS_PULLED: bool = true;
    /// Those of the traces that the node may have events of.
    type Argument = MemberList;
    /// The bytes of the frames. Past `max_bytes`, the reply has none.
    type Output = u64;

    fn is_allowed(&self, _: &MemberList, operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. })
    }

    async fn run(self, call: NodeCall, members: MemberList) -> Result<Block, GapReason> {
        let read = move |operator: &Self, leaf: &Leaf, range| operator.read(&members, leaf, range);
        let session = &call.session;
        // Each query has up to 64 owners. Their reads take turns, after those of the queries that have cost little so far.
        let rank = Rank {
            user_share: session.leaf.work.is_long().into(),
            started: session.resources.runtime.get_time(),
            ..session.get_rank()
        };
        let span_reads = &session.resources.admission.span_reads;
        let _permit = span_reads.reserve_at_most(rank, self.max_bytes).await?;
        let block = call.read_store(self, read).await?;
        if let byte_count @ MIN_RESERVED_REPLY_BYTES.. = block.get_size_bytes() as u64 {
            _ = timeout(REPLY_MEMORY_TIMEOUT, call.reserve_reply_memory(byte_count)).await;
        }
        Ok(block)
    }

    fn merge(&self, reply: &mut Reply<u64>, other: u64, _: &[Node]) {
        reply.output = reply.output.saturating_add(other);
        if reply.output > self.max_bytes {
            reply.frames.clear();
        }
    }

    fn get_window(&self, leaf: &Leaf) -> Window {
        leaf.get_timeline_window()
    }
}

impl<const IS_AFTER_COUNT: bool> ReadSpans<IS_AFTER_COUNT> {
    fn read(
        &self,
        members: &[Member],
        leaf: &Leaf,
        range: Window,
    ) -> Result<Reply<u64>, GapReason> {
        let (spec, extracts) = (&leaf.statement.outlines, &leaf.statement.fields.extracts);
        if !spec.covers_all_matches() && !spec.needs_first_error {
            return Err(GapReason::Unauthorized);
        }
        let target = spec.field.as_ref().map(|name| extracts.find_target(name));
        let indexes = HashMap::from_iter(self.traces.list_fingerprints().into_iter().zip(0..));
        let (writers, byte_count) = (ThreadLocal::new(), AtomicU64::new(0));
        leaf.visit_parsed_trace_lines(
            (&self.traces, members),
            range,
            spec.needs_steps(),
            &|trace, line, parsed| {
                let create_writer = || {
                    RefCell::new((
                        OutlineWriter::new(spec, target.as_ref(), self.reads_all_evidence),
                        0,
                    ))
                };
                let (writer, uncounted_bytes) = &mut *writers.get_or(create_writer).borrow_mut();
                if let Some(&index) = indexes.get(&trace) {
                    *uncounted_bytes += writer.add_line(index, &line, parsed) as u64;
                }
                let is_oversized = *uncounted_bytes > UNCOUNTED_BYTES
                    && byte_count.fetch_add(std::mem::take(uncounted_bytes), Relaxed)
                        > self.max_bytes;
                match is_oversized {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                }
            },
        );
        let frames = (writers.into_iter())
            .map(|writer| Frame::new(leaf.node, FrameKind::Binary, writer.into_inner().0.finish()));
        let mut reply = Reply {
            output: 0,
            frames: frames.collect(),
        };
        let frame_bytes = reply.frames.iter().map(|it| it.bytes.len() as u64).sum();
        self.merge(&mut reply, frame_bytes, &[]);
        Ok(reply)
    }
}
