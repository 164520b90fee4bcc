//! Serves the owners' pulls of hash partitions. One scan feeds all owners of a pass, while it runs.

use super::{Operator, Reply};
use crate::agent::admission::Reservation;
use crate::fanout::RelayKind;
use crate::leaf::{ENCODED_TUPLE_BYTES, Leaf, NodeCall, SelectionKey};
use crate::protocol::{Block, Frame, FrameKind, tag_struct};
use crate::runtime::run_until;
use insitu_join::MAX_PARTITIONS;
use insitu_join::presence::unite_sets;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use insitu_trust::{Inventory, Node};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::timeout;

/// How long a pull waits for the memory to encode its whole pass, before each pull scans for itself.
const PASS_MEMORY_TIMEOUT: Duration = Duration::from_secs(2);
const BURST_BYTES: usize = 1 << 20;

/// One of `count` hash ranges. A node encodes `count_per_pass` consecutive ones from one scan.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadPartition {
    pub index: u32,
    pub count: u32,
    pub count_per_pass: u32,
    pub presence: Option<Presence>,
}
tag_struct!(ReadPartition {
    1: index,
    2: count,
    3: count_per_pass,
    4: presence
});

/// The fields of [`insitu_join::presence::PresenceSpec`] that a node does not know.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Presence {
    pub steps: StepMask,
    pub settled_until: Micros,
}
tag_struct!(Presence {
    1: steps,
    2: settled_until
});

#[derive(Clone, Copy)]
pub(crate) struct SelectedTuples {
    pub key: SelectionKey,
    pub tuple_count: u64,
}
tag_struct!(SelectedTuples {
    1: key,
    2: tuple_count
});

/// The partitions of the latest pass that their owners have not pulled yet.
#[derive(Default)]
pub(crate) struct PendingPass {
    call_number: u32,
    partitions: BTreeMap<u32, PartitionQueue>,
}

/// It is unbounded, so that a stalled owner delays no other. The reservation covers the whole pass.
struct PartitionQueue {
    receiver: UnboundedReceiver<ScanEvent>,
    _reservation: Option<Arc<Reservation>>,
}

enum ScanEvent {
    Batch(Frame),
    /// The block has the scan's report.
    End(Result<Block, GapReason>),
}

/// Batches with their partitions, which are sent together to wake the network threads less often.
#[derive(Default)]
struct Burst {
    batches: Vec<(u32, Frame)>,
    byte_count: usize,
}

impl Burst {
    /// Returns the burst once it is full, and starts another.
    fn add_batch(&mut self, index: u32, batch: Frame) -> Option<Burst> {
        self.byte_count += batch.bytes.len();
        self.batches.push((index, batch));
        (self.byte_count >= BURST_BYTES).then(|| std::mem::take(self))
    }
}

impl Operator for ReadPartition {
    const TAG: u32 = 10;
    const ROUND: Round = Round::Join;
    type Argument = SelectedTuples;
    type Output = ();

    fn is_allowed(&self, _: &SelectedTuples, operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. })
            && self.index < self.count
            && self.count as usize <= MAX_PARTITIONS
            && self.count.checked_rem(self.count_per_pass) == Some(0)
    }

    async fn run(self, call: NodeCall, tuples: SelectedTuples) -> Result<Block, GapReason> {
        let mut queue = self.open_queue(&call, tuples).await?;
        loop {
            match queue.receiver.recv().await.ok_or(GapReason::Failed)? {
                ScanEvent::Batch(batch) => call.add_early_frame(batch),
                ScanEvent::End(result) => return result,
            }
        }
    }

    fn merge(&self, _: &mut Reply<()>, (): (), _: &[Node]) {}

    /// Unites the presence sets, since the nodes of a relay share traces.
    fn reduce_on_relay(&mut self, reply: &mut Reply<()>, _: RelayKind) {
        let sets = Vec::from_iter(reply.frames.extract_if(.., |frame| is_presence_set(frame)));
        let Some(node) = sets.first().map(|set| set.header.node) else {
            return;
        };
        match unite_sets(sets.iter().map(|set| &set.bytes[..])) {
            Ok(united) => {
                let build_frame = |bytes| Frame::new(node, FrameKind::PresenceSet, bytes);
                reply.frames.extend(united.into_iter().map(build_frame));
            }
            // The owner fails on them.
            Err(_) => reply.frames.extend(sets),
        }
    }
}

pub(super) fn is_presence_set(frame: &Frame) -> bool {
    frame.header.kind == FrameKind::PresenceSet
}

impl ReadPartition {
    /// The first owner's pull scans for all partitions of the pass. A repeated pull scans for its partition again.
    async fn open_queue(
        self,
        call: &NodeCall,
        tuples: SelectedTuples,
    ) -> Result<PartitionQueue, GapReason> {
        let session = &call.session;
        let mut pass = session.leaf.partitions.lock().await;
        if pass.call_number < call.number {
            *pass = PendingPass {
                call_number: call.number,
                ..PendingPass::default()
            };
            let pass_count = u64::from(self.count / self.count_per_pass);
            let byte_count = tuples.tuple_count.saturating_mul(ENCODED_TUPLE_BYTES) / pass_count;
            let reserve = session
                .agent
                .budgets
                .reply_memory
                .reserve(session.get_rank(), byte_count);
            if let Ok(Ok(reservation)) = timeout(PASS_MEMORY_TIMEOUT, reserve).await {
                let first_index = self.index - self.index % self.count_per_pass;
                let indexes = first_index..first_index + self.count_per_pass;
                pass.partitions = self.start_scan(call, tuples.key, indexes, Some(reservation));
            }
        }
        if pass.call_number == call.number
            && let Some(queue) = pass.partitions.remove(&self.index)
        {
            return Ok(queue);
        }
        let mut queues = self.start_scan(call, tuples.key, self.index..self.index + 1, None);
        queues.remove(&self.index).ok_or(GapReason::Failed)
    }

    /// Starts to encode the partitions with `indexes`, which include this one, and returns their queues.
    fn start_scan(
        self,
        call: &NodeCall,
        key: SelectionKey,
        indexes: Range<u32>,
        reservation: Option<Reservation>,
    ) -> BTreeMap<u32, PartitionQueue> {
        let is_whole_pass = reservation.is_some();
        let reservation = reservation.map(Arc::new);
        let mut senders = BTreeMap::new();
        let mut queues = BTreeMap::new();
        for index in indexes.clone() {
            let (sender, receiver) = unbounded_channel();
            senders.insert(index, sender);
            let queue = PartitionQueue {
                receiver,
                _reservation: reservation.clone(),
            };
            queues.insert(index, queue);
        }
        let batch_senders = senders.clone();
        let encode = move |_: &Self, leaf: &Leaf, range| {
            let send = |burst: Burst| {
                for (index, batch) in burst.batches {
                    batch_senders[&index].send(ScanEvent::Batch(batch)).ok();
                }
            };
            let burst = Mutex::new(Burst::default());
            let selection = leaf.get_selection(key, range)?;
            leaf.encode_tuples(
                &selection,
                (self.count, indexes),
                StepMask::MAX,
                self.presence,
                |index, batch| {
                    let full_burst = burst.lock().add_batch(index, batch);
                    full_burst.into_iter().for_each(send);
                },
            );
            send(burst.into_inner());
            Ok(Reply::default())
        };
        let scan_call = call.clone();
        call.session.agent.spawn(async move {
            let scan = async {
                let _permit = match is_whole_pass {
                    true => None,
                    false => Some(reserve_partition_scan(&scan_call, &senders[&self.index]).await?),
                };
                scan_call.read_store(self, encode).await
            };
            let result = run_until(scan, scan_call.session.ended.cancelled()).await;
            let result = result.unwrap_or(Err(GapReason::Deadline));
            for sender in senders.into_values() {
                sender.send(ScanEvent::End(result.clone())).ok();
            }
        });
        queues
    }
}

/// Fails once the pull that `sender` feeds has been abandoned, as when its hedge has lost.
async fn reserve_partition_scan(
    call: &NodeCall,
    sender: &UnboundedSender<ScanEvent>,
) -> Result<Reservation, GapReason> {
    let session = &call.session;
    let reserve = session
        .agent
        .budgets
        .partition_scans
        .reserve(session.get_rank(), 1);
    run_until(reserve, sender.closed())
        .await
        .unwrap_or(Err(GapReason::Deadline))
}
