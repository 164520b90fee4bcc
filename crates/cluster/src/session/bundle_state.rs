//! What a session keeps of the calls that `bundle_pulls` shares.

use insitu_memory::Reservation;
use insitu_protocol::{Call, Update};
use parking_lot::Mutex;
use std::sync::Weak;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

/// The calls that one relay has made for the bundles of a query's latest round on owners.
#[derive(Default)]
pub(crate) struct BundlePulls(pub(super) Mutex<Vec<(Call, Weak<BundlePull>)>>);

pub(super) struct BundlePull {
    pub(super) state: Mutex<PullState>,
    pub(super) changed: Notify,
    /// Cancelled once all readers have left before the last update.
    pub(super) abandoned: CancellationToken,
    pub(super) _reservation: Reservation,
}

#[derive(Default)]
pub(super) struct PullState {
    pub(super) updates: Vec<Update>,
    pub(super) is_finished: bool,
    pub(super) reader_count: usize,
}
