//! Makes the target the owner of a page of traces: it pulls their outlines, and evaluates them.

use super::join_partition::borrow_batches;
use super::read_spans::ReadSpans;
use crate::leaf::{NodeCall, Operator, OutputSize, OwnerOutput, Reply, Senders};
use crate::session::Session;
use insitu_join::outlines::{OutlineRequest, OutlineResults, evaluate_outlines};
use insitu_memory::{Rank, Reservation};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::runtime::{JobKind, run_blocking, to_duration};
use insitu_protocol::timelines::Matcher;
use insitu_protocol::timeouts::YOUNG_QUERY_AGE;
use insitu_protocol::{Block, NodeIndex, tag_struct};
use insitu_trust::{Inventory, Node};
use std::sync::Arc;

/// Before the size of an outline is known. A page has room for 200 events each.
pub(crate) const FIRST_PAGE_TRACES: usize = 2_000;
/// About 2,500 events, which take a millisecond.
const MIN_THREAD_BYTES: u64 = 48 << 10;

#[derive(Clone)]
pub(crate) struct EvaluateSpans<const IS_AFTER_COUNT: bool> {
    pub read: ReadSpans<IS_AFTER_COUNT>,
    pub senders: Senders,
    pub page: Page,
}
tag_struct!(impl[const IS_AFTER_COUNT: bool] EvaluateSpans<IS_AFTER_COUNT> { 1: read, 2: senders, 3: page });

#[derive(Clone)]
pub(crate) struct Page {
    /// Among the pages of one round.
    pub index: u32,
    /// With the clocks of all nodes.
    pub matcher: Matcher,
    /// See [`OutlineRequest::weight`].
    pub weight: u64,
}
tag_struct!(Page {
    1: index,
    2: matcher,
    3: weight
});

#[derive(Default)]
pub(crate) struct EvaluatedPage {
    pub index: u32,
    /// The output of [`ReadSpans`].
    pub byte_count: u64,
    /// `None` if the outlines exceed their limit.
    pub results: Option<OutlineResults>,
}
tag_struct!(EvaluatedPage {
    1: index,
    2: byte_count,
    3: results
});

impl<const IS_AFTER_COUNT: bool> Operator for EvaluateSpans<IS_AFTER_COUNT> {
    const TAG: u32 = if IS_AFTER_COUNT { 63 } else { 62 };
    const ROUND: Round = ReadSpans::<IS_AFTER_COUNT>::ROUND;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    type Argument = ();
    type Output = OwnerOutput<EvaluatedPage>;

    fn is_allowed(&self, (): &(), operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. })
    }

    async fn run(self, call: NodeCall, (): ()) -> Result<Block, GapReason> {
        let session = &call.session;
        let _reservation = self.read.reserve_page(session).await?;
        let may_skip_lost_nodes = self.senders.may_skip_lost_nodes;
        let (reply, mut output) = call
            .pull(self.read.clone(), self.senders, self.read.get_memory())
            .await;
        if output.lost.is_empty() || may_skip_lost_nodes {
            output.result = Some(evaluate_page(session, &self.read, self.page, reply).await?);
        }
        Ok(call.build_block(output))
    }

    /// A call has one owner.
    fn merge(&self, reply: &mut Reply<Self::Output>, other: Self::Output, _: &[Node]) {
        reply.output = other;
    }
}

impl<const IS_AFTER_COUNT: bool> ReadSpans<IS_AFTER_COUNT> {
    /// For the frames, and their index by trace.
    fn get_memory(&self) -> u64 {
        self.max_bytes.saturating_mul(2)
    }

    /// Waits for the memory to evaluate this page. A round may take half of its query's timeout, so all but the first
    /// pages of a query take turns in a part of that memory, and leave the rest to other queries.
    pub async fn reserve_page(
        &self,
        session: &Session,
    ) -> Result<(Reservation, Option<Reservation>), GapReason> {
        let now = session.resources.runtime.get_time();
        let age = to_duration(now.saturating_sub(session.start.parameters.started));
        let mut permit = None;
        if age >= YOUNG_QUERY_AGE || self.traces.count_traces() > FIRST_PAGE_TRACES {
            let rank = Rank {
                user_share: 0,
                started: now,
                ..session.get_rank()
            };
            let span_pages = &session.resources.admission.span_pages;
            permit = Some(span_pages.reserve_at_most(rank, self.get_memory()).await?);
        }
        Ok((session.reserve_memory(self.get_memory()).await?, permit))
    }
}

/// Evaluates the `reply` to `read` on this node's threads.
pub(crate) async fn evaluate_page<const IS_AFTER_COUNT: bool>(
    session: &Session,
    read: &ReadSpans<IS_AFTER_COUNT>,
    page: Page,
    reply: Reply<u64>,
) -> Result<EvaluatedPage, GapReason> {
    let mut evaluated = EvaluatedPage {
        index: page.index,
        byte_count: reply.output,
        results: None,
    };
    if reply.output > read.max_bytes {
        return Ok(evaluated);
    }
    let max_thread_count = session.resources.config.limits.borrow().join_thread_count;
    let thread_count = (reply.output / MIN_THREAD_BYTES) as usize;
    let trace_count = read.traces.list_fingerprints().len();
    let share_length = trace_count.div_ceil(thread_count.min(max_thread_count).max(1));
    let sorted_nodes = sort_nodes_by_name(session);
    let leaf = session.leaf.clone();
    let evaluate_share = Arc::new(move |start: usize| {
        let request = OutlineRequest {
            context: page.matcher.get_context(leaf.statement.get_pattern()?),
            spec: &leaf.statement.outlines,
            sorted_nodes: &sorted_nodes,
            weight: page.weight,
            work: &leaf.work,
        };
        let traces = start..trace_count.min(start + share_length);
        let results = evaluate_outlines(&request, &borrow_batches(&reply.frames), traces).ok()?;
        leaf.check_cancellation().ok().map(|()| results)
    });
    let start_job = |start| {
        let evaluate_share = evaluate_share.clone();
        let runtime = &*session.resources.runtime;
        run_blocking(runtime, JobKind::Compute, move || evaluate_share(start))
    };
    let jobs = Vec::from_iter((0..trace_count).step_by(share_length.max(1)).map(start_job));
    let results = evaluated.results.insert(OutlineResults::default());
    for job in jobs {
        results.append(job.await?.ok_or(GapReason::Failed)?);
    }
    Ok(evaluated)
}

/// See [`OutlineRequest::sorted_nodes`].
pub(crate) fn sort_nodes_by_name(session: &Session) -> Vec<NodeIndex> {
    let nodes = session.get_nodes();
    let mut sorted_nodes = Vec::from_iter(0..nodes.len() as NodeIndex);
    sorted_nodes.sort_by_key(|&node| &nodes[node as usize].name);
    sorted_nodes
}
