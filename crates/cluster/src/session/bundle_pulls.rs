//! Lets a relay call its nodes once for all owners of a bundle, and gives each owner the frames of its own partition.
//!
//! Each owner gets all updates from the start, so one that is late or stalled delays no other. It shares a call only if
//! its targets are equal, with their tokens.

use super::bundle_state::{BundlePull, BundlePulls};
use crate::fanout::{Tree, Updates};
use crate::leaf::{ENCODED_TUPLE_BYTES, Operator, encode_task};
use crate::liveness::Contact;
use crate::operators::read_partition::{ReadPartition, SelectedTuples};
use crate::session::Session;
use futures::{StreamExt, stream};
use insitu_memory::{Purpose, Reservation};
use insitu_protocol::runtime::run_until;
use insitu_protocol::timeouts::MAX_HEDGE_DELAY;
use insitu_protocol::{Call, Task, Update, Usage, decode};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::Notify;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

/// A group with more than this in one bundle is pulled by each owner separately.
const MAX_BUNDLE_BYTES: u64 = 8 << 20;
/// Further calls of one round are not shared.
const MAX_PULLS_PER_ROUND: usize = 16;

/// One owner's position in a pull.
struct Reader {
    pull: Arc<BundlePull>,
    partition: u32,
    update_count: usize,
}

impl BundlePulls {
    /// The updates of `call` on `tree`, or `None` if it cannot be shared.
    pub fn share_call(
        &self,
        session: &Session,
        tree: &Arc<Tree>,
        call: &Call,
        contact: &Arc<Contact>,
    ) -> Option<Updates> {
        let is_pull = call.task.tag == ReadPartition::TAG && !call.is_regional;
        let partition: ReadPartition = is_pull.then(|| decode(&call.task.parameters))?.ok()?;
        let bundle = partition.find_bundle()?;
        let task = encode_task(&bundle, call.task.feature_level);
        let mut pulls = self.0.lock();
        pulls.retain(|(other, _)| other.number >= call.number);
        let is_same = |(other, _): &&(Call, _)| {
            (other.number, other.mode, &other.task, &other.targets)
                == (call.number, call.mode, &task, &call.targets)
        };
        let pull = match pulls.iter().find(is_same) {
            // An owner that comes after the bundle is released pulls only its own partition.
            Some((_, pull)) => pull.upgrade()?,
            None if pulls.len() >= MAX_PULLS_PER_ROUND => return None,
            None => {
                let reservation = reserve_bundle(session, bundle, call)?;
                let call = replace_task(call, task);
                let pull = start_pull(session, tree.call(call.clone(), contact), reservation);
                pulls.push((call, Arc::downgrade(&pull)));
                pull
            }
        };
        let reader = Reader::new(pull, partition.index)?;
        let updates = stream::unfold(reader, async |mut reader| {
            Some((reader.receive_update().await?, reader))
        });
        Some(updates.boxed())
    }
}

fn replace_task(call: &Call, task: Task) -> Call {
    Call {
        task,
        ..call.clone()
    }
}

fn reserve_bundle(session: &Session, bundle: ReadPartition, call: &Call) -> Option<Reservation> {
    let mut tuple_count = 0_u64;
    for target in &call.targets {
        let tuples: SelectedTuples = decode(&target.argument).ok()?;
        tuple_count = tuple_count.saturating_add(tuples.tuple_count);
    }
    let byte_count = (tuple_count.checked_div(bundle.count.into())?)
        .saturating_mul(ENCODED_TUPLE_BYTES * (u64::from(bundle.further_count) + 1));
    let budget = session.resources.get_budget(Purpose::Retained);
    (byte_count <= MAX_BUNDLE_BYTES).then(|| budget.try_reserve(byte_count))?
}

/// A task of its own receives `updates`, since any one owner may stop reading. It keeps them for a hedge's delay.
fn start_pull(session: &Session, updates: Updates, reservation: Reservation) -> Arc<BundlePull> {
    let pull = Arc::new(BundlePull {
        state: Mutex::default(),
        changed: Notify::new(),
        abandoned: CancellationToken::new(),
        _reservation: reservation,
    });
    let (own_pull, ended) = (pull.clone(), session.ended.clone());
    session.resources.spawn(async move {
        let pull = own_pull;
        let receive = updates.for_each(async |update| {
            pull.state.lock().updates.push(update);
            pull.changed.notify_waiters();
        });
        if run_until(receive, pull.abandoned.cancelled())
            .await
            .is_some()
        {
            pull.state.lock().is_finished = true;
            pull.changed.notify_waiters();
            run_until(sleep(MAX_HEDGE_DELAY), ended.cancelled()).await;
        }
    });
    pull
}

impl Reader {
    /// `None` if `pull` is abandoned.
    fn new(pull: Arc<BundlePull>, partition: u32) -> Option<Reader> {
        let mut state = pull.state.lock();
        if pull.abandoned.is_cancelled() {
            return None;
        }
        state.reader_count += 1;
        drop(state);
        Some(Reader {
            pull,
            partition,
            update_count: 0,
        })
    }

    async fn receive_update(&mut self) -> Option<Update> {
        loop {
            let changed = self.pull.changed.notified();
            {
                let mut state = self.pull.state.lock();
                if let Some(update) = state.updates.get_mut(self.update_count) {
                    self.update_count += 1;
                    return Some(copy_partition(update, self.partition));
                }
                if state.is_finished {
                    return None;
                }
            }
            changed.await;
        }
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        let mut state = self.pull.state.lock();
        state.reader_count -= 1;
        if state.reader_count == 0 && !state.is_finished {
            self.pull.abandoned.cancel();
        }
    }
}

/// `update` with only the frames of `partition`. The first copy takes its usage, which must count once.
fn copy_partition(update: &mut Update, partition: u32) -> Update {
    let usage: Usage = std::mem::take(&mut update.usage);
    let frames = (update.block.as_mut()).map(|block| std::mem::take(&mut block.frames));
    let mut copy = Update {
        usage,
        ..update.clone()
    };
    if let (Some(frames), Some(block), Some(copied_block)) =
        (frames, &mut update.block, &mut copy.block)
    {
        for frame in frames.iter().filter(|it| it.header.partition == partition) {
            let mut frame = frame.clone();
            frame.header.partition = 0;
            copied_block.frames.push(frame);
        }
        block.frames = frames;
    }
    copy
}
