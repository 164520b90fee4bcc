//! What one agent keeps in memory about the registrars, and as one.

use crate::kubernetes::KubernetesNodes;
use insitu_protocol::registry::BallotState;
use insitu_trust::{Proposal, TrustError};
use parking_lot::Mutex;
use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::{Mutex as AsyncMutex, Notify, Semaphore, oneshot, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

#[derive(Default)]
pub(crate) struct RegistryState {
    pub(super) acceptor: Acceptor,
    pub(super) submissions: Submissions,
    pub(super) snapshot_permits: SnapshotPermits,
    pub(super) availability: Mutex<Availability>,
    /// When a query first met an inventory with registrars, and no roster yet.
    pub(super) first_roster_wait: OnceLock<Instant>,
    /// When this registrar last logged that it cannot confirm a Kubernetes Node.
    pub(super) last_api_warning: Mutex<Option<Instant>>,
    /// What this registrar's watch has last reported.
    pub(super) kubernetes_nodes: watch::Sender<KubernetesNodes>,
    /// The registrars with stored state that have had no newer inventory since the agent's start.
    pub compared_registrars: Mutex<BTreeSet<String>>,
    pub pulls: Pulls,
    /// When `insitu node leave` last asked for this node's log range.
    pub(super) leave_start: Mutex<Option<Instant>>,
    /// Changes with the inventory or the charter.
    pub(super) changes: Arc<watch::Sender<()>>,
}

/// `insitu node leave` has succeeded or failed by then.
const MAX_LEAVE_DURATION: Duration = Duration::from_secs(30);

/// A registrar that cannot vote for this long has a problem.
pub(super) const WARNING_DELAY: Duration = Duration::from_secs(10);

impl RegistryState {
    /// Why this registrar does not vote, for `insitu status`.
    pub fn describe_problem(&self) -> Option<String> {
        let is_overdue = |start: &Mutex<Option<Instant>>| {
            (start.lock()).is_some_and(|start| start.elapsed() >= WARNING_DELAY)
        };
        let cause = if is_overdue(&self.acceptor.unstored_since) {
            "the write of its last vote to the state directory has failed or hangs"
        } else if is_overdue(&self.acceptor.recovery_start) {
            "it has not heard from enough other registrars since its start"
        } else {
            return None;
        };
        Some(format!("this registrar does not vote: {cause}"))
    }

    /// The other nodes learn of this node's departure before it does, and then refuse its queries.
    pub fn is_leaving(&self) -> bool {
        (self.leave_start.lock()).is_some_and(|start| start.elapsed() < MAX_LEAVE_DURATION)
    }
}

#[derive(Default)]
pub(super) struct Acceptor {
    pub state: Arc<AsyncMutex<BallotState>>,
    /// `state`, or what is being written to replace it. A hung disk keeps the lock of `state`.
    pub latest_state: Mutex<BallotState>,
    /// The start of the first write since the last successful one.
    pub unstored_since: Mutex<Option<Instant>>,
    /// Set while the node is a registrar that has not recovered.
    pub recovery_start: Mutex<Option<Instant>>,
    /// Cancelled once `state` has what the disk had.
    pub loaded: CancellationToken,
    /// Set while the node is a registrar that has recovered.
    pub is_active: AtomicBool,
    pub required_serial: AtomicU64,
}

#[derive(Default)]
pub(super) struct Submissions {
    pub(super) queue: Mutex<VecDeque<Submission>>,
    pub(super) added: Notify,
}

pub(super) struct Submission {
    pub(super) proposal: Proposal,
    /// Gets the serial number of a roster in which the proposal holds.
    pub(super) result: oneshot::Sender<Result<u64, TrustError>>,
}

/// When a large group scales, each of its machines asks for the whole roster, which takes a thread and megabytes.
const MAX_CONCURRENT_SNAPSHOTS: usize = 8;

pub(super) struct SnapshotPermits(pub Semaphore);

impl Default for SnapshotPermits {
    fn default() -> Self {
        SnapshotPermits(Semaphore::new(MAX_CONCURRENT_SNAPSHOTS))
    }
}

/// How the last confirmation has ended.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Availability {
    #[default]
    Confirmed,
    /// The registrars have failed at once, so asking again costs a query little.
    Refusing,
    /// Queries do not wait for them, until a probe gets an answer.
    Silent,
}

#[derive(Default)]
pub(crate) struct Pulls {
    pub(super) running: AsyncMutex<()>,
    /// The last peer that had a newer roster, and its serial number.
    pub(super) requested: watch::Sender<(String, u64)>,
}

impl Pulls {
    pub fn request_pull(&self, peer: &str, serial: u64) {
        self.requested.send_replace((peer.to_owned(), serial));
    }
}
