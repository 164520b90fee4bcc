//! Whether this agent has joined its fleet, and whether its peers take it for a clone.

use parking_lot::Mutex;
use std::sync::OnceLock;
use std::time::Duration;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// How long something that a peer reported holds. It exceeds two ping periods.
pub(super) const REPORT_VALIDITY: Duration = Duration::from_secs(35);

/// What an agent tells the program that runs it.
#[derive(Debug, Default)]
pub struct AgentStatus {
    /// Cancelled once the other nodes have this agent's inventory, or the wait for that has timed out.
    pub joined: CancellationToken,
    /// Cancelled once this agent has the inventories of its peers, or the wait for them has timed out.
    pub synchronized: CancellationToken,
    /// The process cancels it before it exits, so that the agent sends the access groups of its files to its peers.
    pub stop_requested: CancellationToken,
    /// Cancelled after `stop_requested` once a peer has those groups, or if there are none.
    pub groups_sent: CancellationToken,
    /// Cancelled once every later `complete` result lists this node, or there is a `refusal`. Only registrars delay it.
    pub admitted: CancellationToken,
    /// Why the registrars do not admit this node.
    pub refusal: OnceLock<String>,
    /// When a peer last reported that this node's address leads to another process.
    pub(super) last_clone_report: Mutex<Option<Instant>>,
}

impl AgentStatus {
    /// Whether this node's address leads to another process, so that no query reads this one's logs.
    pub fn is_clone(&self) -> bool {
        self.last_clone_report.lock().is_some_and(is_recent)
    }
}

pub(super) fn is_recent(time: Instant) -> bool {
    time.elapsed() < REPORT_VALIDITY
}
