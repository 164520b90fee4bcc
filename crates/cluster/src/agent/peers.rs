//! The grid peers of one agent, and which of them are suspects.
//!
//! A suspect is a peer that has been silent through a whole wait. It gets no role and only a short wait, and
//! it is pinged until it answers.

use crate::config::Metrics;
use crate::protocol::NodeIndex;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::sync::Notify;

pub(crate) struct Peers {
    states: Mutex<BTreeMap<NodeIndex, PeerState>>,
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
        Peers { states: Mutex::default(), metrics }
    }

    /// Returns the peers that are new, each with the handle that identifies and wakes its ping task.
    pub fn replace_peers(&self, peers: Vec<NodeIndex>) -> Vec<(NodeIndex, Arc<Notify>)> {
        let mut states = self.states.lock();
        states.retain(|node, _| peers.contains(node));
        self.update_metrics(&states);
        let added: Vec<_> = peers.into_iter().filter(|node| !states.contains_key(node)).collect();
        added.into_iter().map(|node| (node, states.entry(node).or_default().wakeup.clone())).collect()
    }

    pub fn is_current(&self, node: NodeIndex, wakeup: &Arc<Notify>) -> bool {
        self.states.lock().get(&node).is_some_and(|state| Arc::ptr_eq(&state.wakeup, wakeup))
    }

    /// Does nothing unless `node` is a peer, since only a ping can clear a suspect.
    pub fn add_suspect(&self, node: NodeIndex, silence: Duration) {
        let mut states = self.states.lock();
        let Some(state) = states.get_mut(&node) else { return };
        let previous_silence = state.silence;
        state.silence = previous_silence.max(silence);
        if previous_silence.is_zero() {
            state.wakeup.notify_one();
            self.update_metrics(&states);
        }
    }

    pub fn clear_suspect(&self, node: NodeIndex) {
        let mut states = self.states.lock();
        if states.get_mut(&node).is_some_and(|state| !std::mem::take(&mut state.silence).is_zero()) {
            self.update_metrics(&states);
        }
    }

    /// Call when `node` has opened a ping channel, as it does after a restart.
    pub fn request_ping(&self, node: NodeIndex) {
        self.clear_suspect(node);
        if let Some(state) = self.states.lock().get(&node) {
            state.wakeup.notify_one();
        }
    }

    /// How long `node` is known to have been silent. Zero unless it is a suspect.
    pub fn get_silence(&self, node: NodeIndex) -> Duration {
        self.states.lock().get(&node).map_or(Duration::ZERO, |state| state.silence)
    }

    pub fn is_suspect(&self, node: NodeIndex) -> bool {
        !self.get_silence(node).is_zero()
    }

    fn update_metrics(&self, states: &BTreeMap<NodeIndex, PeerState>) {
        let suspect_count = states.values().filter(|state| !state.silence.is_zero()).count();
        self.metrics.suspect_count.store(suspect_count as u64, Relaxed);
    }
}
