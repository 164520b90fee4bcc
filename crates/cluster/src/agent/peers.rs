//! The grid peers of one agent, and which of them are suspects.
//!
//! A suspect is a peer that has left a poll or a ping unanswered. It gets no role and only the rest of its
//! stall timeout, and it is pinged until it answers.

use crate::config::Metrics;
use crate::protocol::NodeIndex;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::Instant;

const REMOTE_STALL_DURATION: Duration = Duration::from_secs(30);

pub(crate) struct Peers {
    states: Mutex<BTreeMap<NodeIndex, PeerState>>,
    /// When each node that is not a peer was last reported as stalled.
    remote_stalls: Mutex<BTreeMap<NodeIndex, Instant>>,
    metrics: Arc<Metrics>,
}

#[derive(Default)]
struct PeerState {
    /// Zero unless the peer is a suspect.
    silence: Duration,
    /// Makes the peer's ping task ping now.
    wakeup: Arc<Notify>,
}

impl Peers {
    pub fn new(metrics: Arc<Metrics>) -> Peers {
        Peers {
            states: Mutex::default(),
            remote_stalls: Mutex::default(),
            metrics,
        }
    }

    /// Removes the peers for which `is_kept` is false, and ends their ping tasks.
    pub fn retain_peers(&self, is_kept: impl Fn(&NodeIndex) -> bool) {
        let mut states = self.states.lock();
        for (_, state) in states.extract_if(.., |node, _| !is_kept(node)) {
            state.wakeup.notify_one();
        }
        self.update_metrics(&states);
    }

    /// Returns those of `peers` that are new, each with the handle that identifies and wakes its ping task.
    pub fn add_peers(&self, peers: Vec<NodeIndex>) -> Vec<(NodeIndex, Arc<Notify>)> {
        let mut states = self.states.lock();
        let added: Vec<_> = peers
            .into_iter()
            .filter(|node| !states.contains_key(node))
            .collect();
        added
            .into_iter()
            .map(|node| (node, states.entry(node).or_default().wakeup.clone()))
            .collect()
    }

    pub fn is_current(&self, node: NodeIndex, wakeup: &Arc<Notify>) -> bool {
        self.states
            .lock()
            .get(&node)
            .is_some_and(|state| Arc::ptr_eq(&state.wakeup, wakeup))
    }

    /// Only a ping can clear a suspect, so a node that is not a peer just gets no role for a while.
    pub fn add_suspect(&self, node: NodeIndex, silence: Duration) {
        if !self.states.lock().contains_key(&node) {
            self.remote_stalls.lock().insert(node, Instant::now());
        }
        self.add_silence(node, silence);
    }

    /// Records that `node` has been silent for at least `silence`, if it is a peer.
    pub fn add_silence(&self, node: NodeIndex, silence: Duration) {
        let mut states = self.states.lock();
        let Some(state) = states.get_mut(&node) else {
            return;
        };
        let previous_silence = state.silence;
        state.silence = previous_silence.max(silence);
        if previous_silence.is_zero() {
            state.wakeup.notify_one();
            self.update_metrics(&states);
        }
    }

    pub fn clear_suspect(&self, node: NodeIndex) {
        let mut states = self.states.lock();
        if states
            .get_mut(&node)
            .is_some_and(|state| !std::mem::take(&mut state.silence).is_zero())
        {
            self.update_metrics(&states);
        }
    }

    pub fn request_all_pings(&self) {
        self.states
            .lock()
            .values()
            .for_each(|state| state.wakeup.notify_one());
    }

    /// Call when `node` has been heard from.
    pub fn request_ping(&self, node: NodeIndex) {
        self.clear_suspect(node);
        if let Some(state) = self.states.lock().get(&node) {
            state.wakeup.notify_one();
        }
    }

    /// How long `node` is known to have been silent. Zero unless it is a suspect.
    pub fn get_silence(&self, node: NodeIndex) -> Duration {
        self.states
            .lock()
            .get(&node)
            .map_or(Duration::ZERO, |state| state.silence)
    }

    pub fn is_suspect(&self, node: NodeIndex) -> bool {
        !self.get_silence(node).is_zero()
    }

    pub fn is_fit_for_role(&self, node: NodeIndex) -> bool {
        !self.is_suspect(node)
            && self
                .remote_stalls
                .lock()
                .get(&node)
                .is_none_or(|time| time.elapsed() > REMOTE_STALL_DURATION)
    }

    fn update_metrics(&self, states: &BTreeMap<NodeIndex, PeerState>) {
        let suspect_count = states
            .values()
            .filter(|state| !state.silence.is_zero())
            .count();
        self.metrics
            .suspect_count
            .store(suspect_count as u64, Relaxed);
    }
}
