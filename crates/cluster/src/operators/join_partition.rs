//! Makes the target the owner of a hash partition: it pulls that partition's tuples, and joins them.

use super::read_partition::{ReadPartition, is_presence_set};
use super::read_suffixes::complete_prefix_sets;
use crate::leaf::{NodeCall, Operator, OutputSize, OwnerOutput, Reply, Senders};
use crate::session::Session;
use insitu_join::presence::expand_sets;
use insitu_join::{JoinRequest, JoinResult, count_useful_threads, join_passes};
use insitu_memory::{Purpose, Reservation};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::runtime::{JobKind, run_blocking};
use insitu_protocol::timelines::Matcher;
use insitu_protocol::{Block, Frame, FrameKind, tag_struct};
use insitu_query::Micros;
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

/// The winners beyond a join's limit that are kept because they tie with the last one.
pub(crate) const MAX_TIED_WINNERS: usize = 100_000;
/// The join decodes a bounded share of its input at a time.
const MAX_DECODED_BYTES: u64 = 40 << 20;
const DECODED_BYTES_PER_ENCODED_BYTE: u64 = 3;
/// The plan is an estimate.
const UNRESERVED_EXCESS_BYTES: u64 = 2 << 20;

#[derive(Clone)]
pub(crate) struct JoinPartition {
    pub partition: ReadPartition,
    pub senders: Senders,
    /// The encoded size of the partition.
    pub expected_bytes: u64,
    pub join: Join,
}
tag_struct!(JoinPartition {
    1: partition,
    2: senders,
    3: expected_bytes,
    4: join
});

/// What all partitions of one join share.
#[derive(Clone)]
pub(crate) struct Join {
    pub matcher: Matcher,
    /// The number of winners.
    pub limit: u64,
    /// Matches of a higher [rank](insitu_join::Winner::get_rank) are counted, but are no winners.
    pub max_match_time: Micros,
}
tag_struct!(Join {
    1: matcher,
    2: limit,
    3: max_match_time
});

impl Operator for JoinPartition {
    const TAG: u32 = 11;
    const ROUND: Round = Round::Join;
    const OUTPUT_SIZE: OutputSize<Self::Output> =
        OutputSize::Measured(|output| output.result.as_ref().map_or(0, measure_result));
    type Argument = ();
    type Output = OwnerOutput<JoinResult>;

    fn is_allowed(&self, (): &(), operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. })
    }

    async fn run(self, call: NodeCall, (): ()) -> Result<Block, GapReason> {
        let session = &call.session;
        let _reservation = session
            .reserve_memory(get_join_memory(self.expected_bytes))
            .await?;
        let (mut reply, mut output) = call
            .pull(self.partition, self.senders.clone(), self.expected_bytes)
            .await;
        if let Some(bits) = (self.partition.get_prefix_bits()).filter(|_| output.lost.is_empty()) {
            let partition = (self.partition, bits);
            reply.frames =
                complete_prefix_sets(&call, partition, &self.senders, reply.frames, &mut output)
                    .await?;
        }
        if output.lost.is_empty() || self.senders.may_skip_lost_nodes {
            let (batches, inexact_times) =
                expand_presence_sets(session, self.partition, reply.frames).await?;
            let _excess = reserve_excess(session, self.expected_bytes, &batches).await?;
            output.result = Some(JoinResult {
                inexact_times,
                ..join_batches(session, self.join, batches).await?
            });
        }
        Ok(call.build_block(output))
    }

    /// A call has one owner.
    fn merge(&self, reply: &mut Reply<Self::Output>, other: Self::Output, _: &[Node]) {
        reply.output = other;
    }
}

/// Without the winners, which [`Join::limit`] bounds.
fn measure_result(result: &JoinResult) -> usize {
    result.aggregate.get_size_bytes() + size_of_val(result.ungrouped.as_slice())
}

/// Replaces the presence sets among `frames` with batches. Also returns [`JoinResult::inexact_times`].
async fn expand_presence_sets(
    session: &Session,
    partition: ReadPartition,
    mut frames: Vec<Frame>,
) -> Result<(Vec<Frame>, Option<Window>), GapReason> {
    let sets = Vec::from_iter(frames.extract_if(.., |frame| is_presence_set(frame)));
    if sets.is_empty() {
        return Ok((frames, None));
    }
    let expand = move || {
        let sets = sets.iter().map(|set| &set.bytes[..]);
        expand_sets(sets, partition.index as usize, partition.count as usize)
    };
    let expanded = run_blocking(&*session.resources.runtime, JobKind::Compute, expand).await?;
    let expanded = expanded.map_err(|_| GapReason::Failed)?;
    let build_frame = |bytes| Frame::new(session.own_node, FrameKind::Binary, bytes);
    frames.extend(expanded.batches.into_iter().map(build_frame));
    Ok((frames, expanded.inexact_times))
}

/// Waits for the memory to decode what `batches` have beyond `expected_bytes`, as with a hot trace.
async fn reserve_excess(
    session: &Session,
    expected_bytes: u64,
    batches: &[Frame],
) -> Result<Reservation, GapReason> {
    let encoded_bytes = batches.iter().map(|batch| batch.bytes.len() as u64).sum();
    let reserved_bytes = get_decoded_bytes(expected_bytes) + UNRESERVED_EXCESS_BYTES;
    let excess_bytes = get_decoded_bytes(encoded_bytes).saturating_sub(reserved_bytes);
    let budget = session.resources.get_budget(Purpose::JoinExcess);
    Ok(budget
        .reserve_at_most(session.get_rank(), excess_bytes)
        .await?)
}

pub(crate) fn get_join_memory(encoded_bytes: u64) -> u64 {
    encoded_bytes.saturating_add(get_decoded_bytes(encoded_bytes))
}

fn get_decoded_bytes(encoded_bytes: u64) -> u64 {
    let decoded_bytes = encoded_bytes.saturating_mul(DECODED_BYTES_PER_ENCODED_BYTE);
    decoded_bytes.min(MAX_DECODED_BYTES)
}

/// Joins `batches` on this node's threads.
pub(crate) async fn join_batches(
    session: &Session,
    join: Join,
    batches: Vec<Frame>,
) -> Result<JoinResult, GapReason> {
    join_in_jobs(session, join, batches, false).await
}

/// [`join_batches`], whose jobs are of the kind [`JobKind::Completion`] if `is_completion`.
pub(crate) async fn join_in_jobs(
    session: &Session,
    join: Join,
    batches: Vec<Frame>,
    is_completion: bool,
) -> Result<JoinResult, GapReason> {
    let thread_count = count_useful_threads(&borrow_batches(&batches))
        .min(session.resources.config.limits.borrow().join_thread_count)
        .max(1);
    let leaf = session.leaf.clone();
    let limit = join.limit as usize;
    let next_pass = AtomicUsize::new(0);
    let join_share = Arc::new(move || {
        let (options, outlines) = (&leaf.request.options, &leaf.statement.outlines);
        let lists_candidates = outlines.covers_all_matches();
        let request = JoinRequest {
            context: join.matcher.get_context(leaf.statement.get_pattern()?),
            limit,
            is_reversed: options.is_reversed && !lists_candidates,
            max_rank: join.max_match_time,
            aggregate: (leaf.request.operation.get_aggregate()).filter(|_| !lists_candidates),
            only_certain: options.only_certain && !outlines.tests_spans,
            work: &leaf.work,
        };
        let result = join_passes(&request, &borrow_batches(&batches), &next_pass).ok()?;
        leaf.check_cancellation().ok().map(|()| result)
    });
    let jobs: Vec<_> = std::iter::repeat_n(join_share, thread_count)
        .map(|join_share| {
            let kind = match is_completion {
                true => JobKind::Completion,
                false => JobKind::Compute,
            };
            run_blocking(&*session.resources.runtime, kind, move || join_share())
        })
        .collect();
    let mut result = JoinResult::default();
    for job in jobs {
        result.merge(job.await?.ok_or(GapReason::Failed)?, limit);
        result
            .winners
            .truncate(limit.saturating_add(MAX_TIED_WINNERS));
    }
    Ok(result)
}

/// Each batch of tuples with its node, as `insitu_join` takes them.
pub(crate) fn borrow_batches(batches: &[Frame]) -> Vec<(u32, &[u8])> {
    batches
        .iter()
        .map(|batch| (batch.header.node, &batch.bytes[..]))
        .collect()
}
