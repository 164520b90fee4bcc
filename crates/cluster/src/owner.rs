//! The owner of a hash partition pulls its tuples through a tree of its own, and joins them.
//!
//! The tree's relays are the owner's layer, so different owners load different relays. That is the two-hop
//! shuffle, and it inherits the tree's hedging and its exactly-once merging.

use crate::agent::session::Session;
use crate::fanout::{CallControl, Tree};
use crate::protocol::{Batch, Call, JoinTask, Reply, Task};
use crate::runtime::{JobKind, run_blocking};
use insitu_join::{
    Clocks, JoinRequest, JoinResult, MatchContext, count_useful_threads, join_passes,
};
use insitu_model::coverage::GapReason;
use insitu_model::request::Operation;
use insitu_query::Micros;
use insitu_query::pattern::Pattern;
use insitu_query::time::Window;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

/// The winners beyond a task's limit that are kept because they tie with the last one.
pub(crate) const MAX_TIED_WINNERS: usize = 100_000;
/// The join decodes a bounded share of its input at a time.
const MAX_DECODED_BYTES: u64 = 40 << 20;
const DECODED_BYTES_PER_ENCODED_BYTE: u64 = 3;

pub(crate) async fn join_partition(
    session: &Arc<Session>,
    call: &Call,
    task: &JoinTask,
    control: &CallControl,
) -> Result<Reply, GapReason> {
    let _reservation = session
        .reserve_memory(get_join_memory(task.expected_bytes))
        .await?;
    let is_direct = session
        .get_request()
        .options
        .plan
        .direct_shuffle
        .unwrap_or(session.grid.is_fully_connected());
    let pull = call.replace_task(Task::ReadPartition(task.partition), task.senders.clone());
    let mut reply = Tree::new(session, is_direct)
        .gather(&pull, control, &task.lost)
        .await;
    let batches = std::mem::take(&mut reply.output.batches);
    reply.output.join_result = Some(Box::new(
        join_locally(session, task.clone(), batches).await?,
    ));
    Ok(reply)
}

pub(crate) fn get_join_memory(encoded_bytes: u64) -> u64 {
    encoded_bytes.saturating_add(
        encoded_bytes
            .saturating_mul(DECODED_BYTES_PER_ENCODED_BYTE)
            .min(MAX_DECODED_BYTES),
    )
}

pub(crate) async fn join_locally(
    session: &Session,
    task: JoinTask,
    batches: Vec<Batch>,
) -> Result<JoinResult, GapReason> {
    let thread_count = count_useful_threads(&borrow_batches(&batches))
        .min(session.agent.config.join_thread_count)
        .max(1);
    let (leaf, matcher) = (session.leaf.clone(), Matcher::new(session, &task));
    let (limit, next_pass) = (task.limit as usize, AtomicUsize::new(0));
    let join = Arc::new(move || {
        let request = JoinRequest {
            only_certain: false,
            context: matcher.get_context(leaf.statement.get_pattern()?),
            limit,
            max_match_time: task.max_match_time,
            aggregate: match &leaf.request.operation {
                Operation::Traces { aggregate, .. } => aggregate.as_ref(),
                _ => None,
            },
            work: &leaf.work,
        };
        let result = join_passes(&request, &borrow_batches(&batches), &next_pass).ok()?;
        leaf.check_cancellation().ok().map(|()| result)
    });
    let jobs: Vec<_> = std::iter::repeat_n(join, thread_count)
        .map(|join| run_blocking(&*session.agent.runtime, JobKind::Compute, move || join()))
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

pub(crate) fn borrow_batches(batches: &[Batch]) -> Vec<(u32, &[u8])> {
    batches
        .iter()
        .map(|batch| (batch.node, &batch.bytes[..]))
        .collect()
}

/// The parts of a [`MatchContext`] that the owners and the coordinator must agree on.
pub(crate) struct Matcher {
    window: Window,
    settled_until: Micros,
    has_gaps: bool,
    pub clocks: Clocks,
}

impl Matcher {
    pub fn new(session: &Session, task: &JoinTask) -> Matcher {
        let mut offsets = vec![
            None;
            if task.clock_offsets.is_empty() {
                0
            } else {
                session.get_nodes().len()
            }
        ];
        for (node, offset) in &task.clock_offsets {
            if let Some(entry) = offsets.get_mut(*node as usize) {
                *entry = Some(offset.clone());
            }
        }
        let request = session.get_request();
        Matcher {
            window: Window {
                since: task.since,
                until: request.window.until,
            },
            settled_until: session
                .start
                .parameters
                .started
                .saturating_sub(request.options.settle),
            has_gaps: task.has_gaps,
            clocks: Clocks {
                skew: task.clock_skew,
                offsets,
            },
        }
    }

    pub fn get_context<'a>(&'a self, pattern: &'a Pattern) -> MatchContext<'a> {
        MatchContext {
            pattern,
            window: self.window,
            settled_until: self.settled_until,
            has_gaps: self.has_gaps,
            clocks: &self.clocks,
        }
    }
}
