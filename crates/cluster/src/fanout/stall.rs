//! Decides when a silent leaf is stalled. Every wait for the same node counts, so that none is repeated.

use super::CallControl;
use crate::agent::session::Session;
use crate::protocol::{Call, NodeIndex, Task};
use crate::runtime::to_duration;
use crate::timing::{SUSPECT_TIMEOUT, Silence, Ticker, Timing};
use std::time::Duration;

/// The part of the stall timeout of `node` that earlier callers have used up.
pub(super) fn get_earlier_wait(call: &Call, node: NodeIndex, timing: Timing) -> Duration {
    let waits = call
        .silences
        .iter()
        .filter(|entry| entry.0 == node)
        .map(|entry| to_duration(entry.1));
    let min_wait = match call.task {
        _ if call.is_delayed => timing.hedge_delay,
        // A probe is answered at once, so it stands for the first poll of another call.
        Task::Probe => timing.get_leaf_poll_period(),
        _ => Duration::ZERO,
    };
    // The earlier callers may have had a broken path, so the node keeps time for two polls.
    waits
        .fold(min_wait, Duration::max)
        .min(timing.stall_timeout * 3 / 5)
}

/// Returns once `node` has been silent for the stall timeout. The caller resets `silence` on each message.
///
/// All waits of this agent for one peer share their longest silence through the table of suspects. That
/// advances only while this node is heard: each new call would otherwise add to the blame of a node that is cut off.
pub(super) async fn wait_for_stall(
    session: &Session,
    control: &CallControl,
    node: NodeIndex,
    silence: &Silence,
) {
    let (peers, timing) = (&session.agent.peers, session.timing);
    let mut suspect_silence = peers.get_silence(node);
    let mut ticker = Ticker::new(if suspect_silence.is_zero() {
        timing.tick_period
    } else {
        SUSPECT_TIMEOUT / 2
    });
    let mut own_wait = Duration::ZERO;
    loop {
        let elapsed = ticker.tick().await;
        // A node that may itself be cut off must blame no peer. Its caller's first polls take a moment to tell.
        let is_heard = session.is_heard();
        if !is_heard && own_wait >= timing.hedge_delay {
            continue;
        }
        own_wait += elapsed;
        silence.add(elapsed);
        suspect_silence = match peers.get_silence(node) {
            Duration::ZERO => Duration::ZERO,
            shared_silence if is_heard => shared_silence.max(suspect_silence + elapsed),
            shared_silence => shared_silence,
        };
        let total_silence = suspect_silence.max(silence.get_duration());
        if own_wait >= SUSPECT_TIMEOUT && total_silence >= timing.stall_timeout {
            return peers.add_suspect(node, total_silence);
        }
        if is_heard && silence.get_duration().min(own_wait) >= timing.hedge_delay {
            peers.add_silence(node, total_silence);
            control.report_silence(node, total_silence);
        }
    }
}
