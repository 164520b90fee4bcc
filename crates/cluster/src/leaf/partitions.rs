//! Serves the owners' pulls of hash partitions. One scan feeds all owners of a pass, while it runs.

use super::store_calls::call_store;
use super::{ENCODED_TUPLE_BYTES, get_searched_window};
use crate::agent::admission::Reservation;
use crate::agent::session::Session;
use crate::fanout::CallControl;
use crate::protocol::{Batch, Output, Partition, Reply};
use crate::timing::run_until;
use insitu_join::MAX_PARTITIONS;
use insitu_model::coverage::GapReason;
use insitu_query::pattern::StepMask;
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

/// The partitions of the latest pass that their owners have not pulled yet.
#[derive(Default)]
pub(super) struct PendingPass {
    call_number: u32,
    partitions: BTreeMap<u32, PartitionQueue>,
}

/// It is unbounded, so that a stalled owner delays no other. The reservation covers the whole pass.
struct PartitionQueue {
    receiver: UnboundedReceiver<ScanEvent>,
    _reservation: Option<Arc<Reservation>>,
}

enum ScanEvent {
    Batch(Batch),
    /// What the scan has read and could not read is in the reply of one partition only.
    End(Result<Box<Reply>, GapReason>),
}

/// Batches with their partitions, which are sent together to wake the network threads less often.
#[derive(Default)]
struct Burst {
    batches: Vec<(u32, Batch)>,
    byte_count: usize,
}

impl Burst {
    /// Returns the burst once it is full, and starts another.
    fn add_batch(&mut self, index: u32, batch: Batch) -> Option<Burst> {
        self.byte_count += batch.bytes.len();
        self.batches.push((index, batch));
        (self.byte_count >= BURST_BYTES).then(|| std::mem::take(self))
    }
}

pub(super) async fn read_partition(
    session: &Arc<Session>,
    call_number: u32,
    partition: Partition,
    control: &CallControl,
) -> Result<Reply, GapReason> {
    let mut queue = open_partition(session, call_number, partition).await?;
    let mut batches = Vec::new();
    loop {
        match queue.receiver.recv().await.ok_or(GapReason::Failed)? {
            ScanEvent::Batch(batch) => batches.extend(control.send_early(batch)),
            ScanEvent::End(reply) => {
                return Ok(Reply {
                    output: Output {
                        batches,
                        ..Output::default()
                    },
                    ..*reply?
                });
            }
        }
    }
}

/// The first owner's pull scans for all partitions of the pass. A repeated pull scans for its partition again.
async fn open_partition(
    session: &Arc<Session>,
    call_number: u32,
    partition: Partition,
) -> Result<PartitionQueue, GapReason> {
    let Partition {
        index,
        count,
        count_per_pass,
    } = partition;
    if index >= count
        || count as usize > MAX_PARTITIONS
        || count.checked_rem(count_per_pass) != Some(0)
    {
        return Err(GapReason::Failed);
    }
    let tuple_count = session.leaf.get_selection()?.tuple_count;
    let mut pass = session.leaf.partitions.lock().await;
    if pass.call_number < call_number {
        *pass = PendingPass {
            call_number,
            ..PendingPass::default()
        };
        let byte_count = tuple_count * ENCODED_TUPLE_BYTES / u64::from(count / count_per_pass);
        let reserve = session
            .agent
            .budgets
            .pass_memory
            .reserve(session.get_rank(), byte_count);
        if let Ok(Ok(reservation)) = timeout(PASS_MEMORY_TIMEOUT, reserve).await {
            let first_index = index - index % count_per_pass;
            pass.partitions = start_scan(
                session,
                partition,
                first_index..first_index + count_per_pass,
                Some(reservation),
            );
        }
    }
    let queue = (pass.call_number == call_number)
        .then(|| pass.partitions.remove(&index))
        .flatten();
    queue
        .or_else(|| start_scan(session, partition, index..index + 1, None).remove(&index))
        .ok_or(GapReason::Failed)
}

/// Starts to encode the partitions with `indexes`, which include `pulled`, and returns their queues.
fn start_scan(
    session: &Arc<Session>,
    pulled: Partition,
    indexes: Range<u32>,
    reservation: Option<Reservation>,
) -> BTreeMap<u32, PartitionQueue> {
    let (is_whole_pass, reservation) = (reservation.is_some(), reservation.map(Arc::new));
    let (mut senders, mut queues) = (BTreeMap::new(), BTreeMap::new());
    for index in indexes.clone() {
        let (sender, receiver) = unbounded_channel();
        senders.insert(index, sender);
        queues.insert(
            index,
            PartitionQueue {
                receiver,
                _reservation: reservation.clone(),
            },
        );
    }
    let (leaf, batch_senders) = (session.leaf.clone(), senders.clone());
    let encode = move || {
        let send = |burst: Burst| {
            for (index, batch) in burst.batches {
                batch_senders[&index].send(ScanEvent::Batch(batch)).ok();
            }
        };
        let burst = Mutex::new(Burst::default());
        leaf.encode_tuples(
            &*leaf.get_selection()?,
            pulled.count,
            indexes,
            StepMask::MAX,
            |index, batch| {
                let full_burst = burst.lock().add_batch(index, batch);
                full_burst.into_iter().for_each(send);
            },
        );
        send(burst.into_inner());
        leaf.build_reply(
            Output::default(),
            get_searched_window(&leaf.request, &leaf.statement),
            false,
        )
    };
    let scan_session = session.clone();
    session.agent.spawn(async move {
        let scan = async {
            let _permit = match is_whole_pass {
                true => None,
                false => {
                    Some(reserve_partition_scan(&scan_session, &senders[&pulled.index]).await?)
                }
            };
            call_store(&scan_session, encode).await
        };
        let result = run_until(scan, scan_session.ended.cancelled()).await;
        let mut result = result.unwrap_or(Err(GapReason::Deadline));
        for (index, sender) in senders {
            let reply = match &mut result {
                Ok(reply) if index == pulled.index => Ok(Box::new(std::mem::take(reply))),
                Ok(_) => Ok(Box::default()),
                Err(reason) => Err(*reason),
            };
            sender.send(ScanEvent::End(reply)).ok();
        }
    });
    queues
}

/// Fails once the pull that `sender` feeds has been abandoned, as when its hedge has lost.
async fn reserve_partition_scan(
    session: &Session,
    sender: &UnboundedSender<ScanEvent>,
) -> Result<Reservation, GapReason> {
    let reserve = session
        .agent
        .budgets
        .partition_scans
        .reserve(session.get_rank(), 1);
    run_until(reserve, sender.closed())
        .await
        .unwrap_or(Err(GapReason::Deadline))
}
