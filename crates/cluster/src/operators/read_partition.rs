//! Serves the owners' pulls of hash partitions. One scan feeds all owners of a pass, while it runs.

use crate::fanout::RelayKind;
use crate::leaf::{
    ENCODED_TUPLE_BYTES, Leaf, NodeCall, Operator, OutputSize, PartitionScan, Presence, Reply,
    SelectionKey,
};
use crate::resources::reserved_bytes::reserve_bytes;
use insitu_join::MAX_PARTITIONS;
use insitu_join::presence::prefixes::PrefixBits;
use insitu_join::presence::unite_sets;
use insitu_memory::{Budget, Purpose, Reservation};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::runtime::run_until;
use insitu_protocol::timeouts::{MAX_HEDGE_DELAY, MIN_POLL_PERIOD};
use insitu_protocol::{Block, Frame, FrameKind, tag_struct};
use insitu_query::pattern::StepMask;
use insitu_trust::{Inventory, Node};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

/// How long a pull waits for the memory to encode its whole pass, before each pull scans for itself.
const PASS_MEMORY_TIMEOUT: Duration = Duration::from_secs(2);
/// An owner asks for suffixes only after its slowest sender has answered.
const SUFFIX_TIMEOUT: Duration = Duration::from_secs(10);
const BURST_BYTES: usize = 1 << 20;
/// A scan may exceed its plan by this much before it reserves more, since the plan is an estimate.
const UNRESERVED_BYTES: u64 = 2 << 20;

/// One of `count` hash ranges. A node encodes `count_per_pass` consecutive ones from one scan.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadPartition {
    pub index: u32,
    pub count: u32,
    pub count_per_pass: u32,
    pub presence: Option<Presence>,
    /// Above 1, a relay may request this many consecutive partitions of the pass at once, for as many owners.
    pub bundle_size: u32,
    /// Set by that relay: the reply also has this many partitions after `index`, and each frame names its own.
    pub further_count: u32,
    /// Although `presence` has prefix sets.
    pub needs_whole_sets: bool,
}
tag_struct!(ReadPartition {
    1: index,
    2: count,
    3: count_per_pass,
    4: presence,
    5: bundle_size,
    6: further_count,
    7: needs_whole_sets
});

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct SelectedTuples {
    pub key: SelectionKey,
    pub tuple_count: u64,
}
tag_struct!(SelectedTuples {
    1: key,
    2: tuple_count
});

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
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    const IS_PULLED: bool = true;
    type Argument = SelectedTuples;
    type Output = ();

    fn is_allowed(&self, _: &SelectedTuples, operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. })
            && self.index < self.count
            && self.count as usize <= MAX_PARTITIONS
            && self.count.checked_rem(self.count_per_pass) == Some(0)
            && self.further_count < self.count_per_pass - self.index % self.count_per_pass
    }

    async fn run(self, call: NodeCall, tuples: SelectedTuples) -> Result<Block, GapReason> {
        let omitted_kind = match self.get_prefix_bits().is_none() || self.needs_whole_sets {
            true => FrameKind::PrefixSet,
            false => FrameKind::PresenceSet,
        };
        let send_frame = |frame: Frame| {
            if frame.header.kind != omitted_kind {
                call.add_early_frame(frame);
            }
        };
        self.visit_frames(&call, tuples, send_frame).await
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
    /// The request for the bundle with this partition, if that has others.
    pub fn find_bundle(self) -> Option<ReadPartition> {
        let position = self.index.checked_rem(self.count_per_pass)?;
        let offset = position.checked_rem(self.bundle_size)?;
        let size = (self.count_per_pass - (position - offset)).min(self.bundle_size);
        (size > 1 && self.further_count == 0).then_some(ReadPartition {
            index: self.index - offset,
            further_count: size - 1,
            ..self
        })
    }

    pub fn get_prefix_bits(self) -> Option<PrefixBits> {
        PrefixBits::new(self.presence?.prefix_bits)
    }

    /// Passes the requested partitions to `visit` while they are encoded. Returns the scan's report.
    pub(super) async fn visit_frames(
        self,
        call: &NodeCall,
        tuples: SelectedTuples,
        mut visit: impl FnMut(Frame),
    ) -> Result<Block, GapReason> {
        let scan = self.join_scan(call, tuples).await;
        let _guard = scan.abandoned.clone().drop_guard();
        let mut sent_counts = vec![0; self.list_indexes().len()];
        loop {
            let change = scan.has_changed.notified();
            let result = {
                let state = scan.state.lock();
                for (&index, batches) in state.batches.range(self.list_indexes()) {
                    let sent_count = &mut sent_counts[(index - self.index) as usize];
                    for mut batch in batches.iter().skip(*sent_count).cloned() {
                        batch.header.partition = if self.further_count > 0 { index } else { 0 };
                        visit(batch);
                    }
                    *sent_count = batches.len();
                }
                state.result.clone()
            };
            if let Some(result) = result {
                scan.pulled_indexes
                    .send_modify(|indexes| indexes.extend(self.list_indexes()));
                return result;
            }
            change.await;
        }
    }

    fn list_indexes(self) -> Range<u32> {
        self.index..self.index + self.further_count + 1
    }

    /// The first owner's pull starts a scan for all partitions of the pass. Without memory for those, or once they are
    /// released, a pull scans for its own.
    async fn join_scan(self, call: &NodeCall, tuples: SelectedTuples) -> Arc<PartitionScan> {
        let session = &call.session;
        let mut pass = session.leaf.partitions.lock().await;
        if pass.call_number < call.number {
            pass.scan = None;
            let byte_count = self.estimate_bytes(call, tuples, self.count_per_pass);
            let budget = session.resources.get_budget(Purpose::Reply);
            let reserve = budget.reserve(session.get_rank(), byte_count);
            if let Ok(Ok(reservation)) = timeout(PASS_MEMORY_TIMEOUT, reserve).await {
                let first_index = self.index - self.index % self.count_per_pass;
                let indexes = first_index..first_index + self.count_per_pass;
                pass.scan = Some(self.start_scan(call, tuples, indexes, Some(reservation)));
            }
            // Only now, so that the next pull reserves again if this one is abandoned while it waits.
            pass.call_number = call.number;
        }
        match &pass.scan {
            Some(scan) if pass.call_number == call.number && scan.indexes.contains(&self.index) => {
                scan.clone()
            }
            _ => self.start_scan(call, tuples, self.list_indexes(), None),
        }
    }

    /// The encoded size of `partition_count` partitions.
    fn estimate_bytes(self, call: &NodeCall, tuples: SelectedTuples, partition_count: u32) -> u64 {
        let selection = call.session.leaf.find_latest_selection(tuples.key);
        let group_bytes = selection.map_or(0, |selection| selection.group_bytes);
        let tuple_bytes = tuples.tuple_count.saturating_mul(ENCODED_TUPLE_BYTES);
        tuple_bytes.saturating_add(group_bytes) / u64::from(self.count / partition_count)
    }

    /// Starts to encode the partitions with `indexes`, which include this one.
    fn start_scan(
        self,
        call: &NodeCall,
        tuples: SelectedTuples,
        indexes: Range<u32>,
        reservation: Option<Reservation>,
    ) -> Arc<PartitionScan> {
        let scan = Arc::new(PartitionScan {
            planned_bytes: self.estimate_bytes(call, tuples, indexes.len() as u32),
            budget: call.session.resources.get_budget(Purpose::Partition),
            indexes,
            state: Mutex::default(),
            has_changed: Notify::new(),
            abandoned: CancellationToken::new(),
            pulled_indexes: watch::Sender::default(),
            reservation,
        });
        let task = self.run_scan(call.clone(), tuples.key, scan.clone());
        call.session.resources.spawn(task);
        scan
    }

    async fn run_scan(self, call: NodeCall, key: SelectionKey, scan: Arc<PartitionScan>) {
        let encoded_scan = scan.clone();
        let encode = move |_: &Self, leaf: &Leaf, range| {
            let burst = Mutex::new(Burst::default());
            let selection = leaf.get_selection(key, range)?;
            let partitions = (self.count, encoded_scan.indexes.clone());
            leaf.encode_tuples(
                &selection,
                partitions,
                StepMask::MAX,
                self.presence,
                |index, batch| {
                    let full_burst = burst.lock().add_batch(index, batch);
                    (full_burst.into_iter()).for_each(|burst| encoded_scan.add_burst(burst));
                },
            );
            encoded_scan.add_burst(burst.into_inner());
            Ok(Reply::default())
        };
        let read = async {
            let _permit = match scan.reservation {
                Some(_) => None,
                None => Some(scan.reserve_permit(&call).await?),
            };
            call.read_store(self, encode).await
        };
        let result = run_until(read, call.session.ended.cancelled()).await;
        let result = result.unwrap_or(Err(GapReason::Deadline));
        scan.state.lock().result.get_or_insert(result);
        scan.has_changed.notify_waiters();
        if scan.reservation.is_some() {
            let pulled_indexes = scan.pulled_indexes.subscribe();
            let leaf = Arc::downgrade(&call.session.leaf);
            let budget = call.session.resources.get_budget(Purpose::Reply);
            let call_number = call.number;
            // The next pass, and the end of the session, must be able to free the partitions earlier.
            drop((scan, call));
            let retention = self
                .get_prefix_bits()
                .map_or(MAX_HEDGE_DELAY, |_| SUFFIX_TIMEOUT);
            wait_for_last_pull(pulled_indexes, self.count_per_pass, retention, &budget).await;
            if let Some(leaf) = leaf.upgrade() {
                let mut pass = leaf.partitions.lock().await;
                let is_latest = pass.call_number == call_number;
                pass.scan.take_if(|_| is_latest);
            }
        }
    }
}

impl PartitionScan {
    fn add_burst(&self, burst: Burst) {
        let mut state = self.state.lock();
        if state.result.is_some() {
            return;
        }
        let is_abandoned = self.reservation.is_none() && self.abandoned.is_cancelled();
        for (index, mut batch) in burst.batches.into_iter().filter(|_| !is_abandoned) {
            state.byte_count += batch.bytes.len() as u64;
            if state.byte_count > self.planned_bytes.saturating_add(UNRESERVED_BYTES) {
                let Some(bytes) = reserve_bytes(&self.budget, batch.bytes) else {
                    state.result = Some(Err(GapReason::Budget));
                    state.batches.clear();
                    break;
                };
                batch.bytes = bytes;
            }
            state.batches.entry(index).or_default().push(batch);
        }
        self.has_changed.notify_waiters();
    }

    /// Waits for a permit, and for the memory that `call` then holds. Fails once the scan's only pull has been abandoned.
    async fn reserve_permit(&self, call: &NodeCall) -> Result<Reservation, GapReason> {
        let (admission, rank) = (&call.session.resources.admission, call.session.get_rank());
        let reserve = async {
            let permit = admission.partition_scans.reserve(rank, 1).await?;
            let memory = self.budget.reserve_at_most(rank, self.planned_bytes);
            call.hold_until_sent(memory.await?);
            Ok(permit)
        };
        (run_until(reserve, self.abandoned.cancelled()).await).unwrap_or(Err(GapReason::Deadline))
    }
}

/// Returns once `partition_count` partitions are pulled, and `retention` has passed or another query needs memory of
/// `budget`.
async fn wait_for_last_pull(
    mut pulled_indexes: watch::Receiver<BTreeSet<u32>>,
    partition_count: u32,
    retention: Duration,
    budget: &Budget,
) {
    let has_all = |indexes: &BTreeSet<u32>| indexes.len() >= partition_count as usize;
    if pulled_indexes.wait_for(has_all).await.is_err() {
        return;
    }
    let end = Instant::now() + retention;
    // The channel closes once the session or the next pass has dropped the scan.
    while Instant::now() < end && !budget.has_waiters() && pulled_indexes.has_changed().is_ok() {
        sleep(MIN_POLL_PERIOD).await;
    }
}
