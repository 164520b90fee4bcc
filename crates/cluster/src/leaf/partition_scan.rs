//! The encoded partitions of one pass, which the owners' pulls share.

use insitu_memory::{Budget, Reservation};
use insitu_model::coverage::GapReason;
use insitu_protocol::{Block, Frame};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

/// The scan of the latest pass, while its partitions may still be pulled.
#[derive(Default)]
pub(crate) struct PendingPass {
    pub call_number: u32,
    pub scan: Option<Arc<PartitionScan>>,
}

/// The encoded partitions with `indexes`. It keeps them all, so a stalled owner delays no other, and a repeated pull
/// costs no scan.
pub(crate) struct PartitionScan {
    pub indexes: Range<u32>,
    /// The estimated size of those partitions, which is reserved before they are encoded.
    pub planned_bytes: u64,
    /// For a single partition, and for the batches beyond the plan, as with a hot trace. The scan fails if those do not fit.
    pub budget: Budget,
    pub state: Mutex<ScanState>,
    /// It wakes the pulls in their order, which a `watch` channel does not, so that a simulation repeats.
    pub has_changed: Notify,
    /// Cancelled once a pull is abandoned, as when its hedge has lost.
    pub abandoned: CancellationToken,
    /// The indexes of the partitions that a pull has taken whole.
    pub pulled_indexes: watch::Sender<BTreeSet<u32>>,
    /// For all partitions. Without it there is one, which has a permit of `partition_scans` while it is encoded, and
    /// whose pull holds its memory.
    pub reservation: Option<Reservation>,
}

#[derive(Default)]
pub(crate) struct ScanState {
    /// By partition.
    pub batches: BTreeMap<u32, Vec<Frame>>,
    pub byte_count: u64,
    /// Set at the end. The block has the scan's report.
    pub result: Option<Result<Block, GapReason>>,
}
