//! The state of a query's first scan, which its calls share.

use insitu_memory::Reservation;
use insitu_model::coverage::GapReason;
use insitu_protocol::Block;
use std::sync::atomic::AtomicBool;
use tokio::sync::watch;

#[derive(Default)]
pub(super) struct FirstRound {
    pub state: watch::Sender<ScanState>,
    /// No further slice starts once it is set.
    pub is_stopped: AtomicBool,
}

#[derive(Default)]
pub(super) struct ScanState {
    /// The reply for the finished range, or the error that ended the scan. A scan that is done has none if a call has
    /// taken its reply, and the node had no memory to keep it.
    pub latest: Option<Result<Block, GapReason>>,
    pub is_done: bool,
    /// Of a large final reply that no call has taken yet.
    pub reply_reservation: Option<Reservation>,
    /// Of a large reply that is kept for further calls.
    pub cache_reservation: Option<Reservation>,
}
