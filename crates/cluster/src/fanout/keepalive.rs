//! Keeps a query's sessions attached while no round calls their nodes.
//!
//! A node frees a session soon after its link has closed or fallen silent. If only its relay has failed, a repeated call gives it a
//! new link before that.

use super::{Tree, Updates};
use crate::liveness::Contact;
use crate::liveness::timeouts::KEEPALIVE_PERIOD;
use crate::protocol::{Call, CallMode, Target, Task};
use futures::StreamExt;
use futures::stream::SelectAll;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

pub(super) const KEEPALIVE_CALL_NUMBER: u32 = u32::MAX;

/// Periodically has each node with a session on `tree` run `task`. It returns only if this process was paused for so
/// long that `session_timeout` may have passed on those nodes.
pub(crate) async fn keep_sessions_alive(
    tree: Arc<Tree>,
    task: Task,
    contact: &Arc<Contact>,
    session_timeout: Duration,
) {
    let mut last_tick = Instant::now();
    let mut interval = interval_at(last_tick + KEEPALIVE_PERIOD, KEEPALIVE_PERIOD);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut outstanding = BTreeSet::new();
    let mut updates = SelectAll::<Updates>::new();
    loop {
        tokio::select! {
            biased;
            Some(update) = updates.next() => {
                update.list_finished_nodes().for_each(|node| _ = outstanding.remove(&node));
                continue;
            }
            _ = interval.tick() => {}
        }
        if std::mem::replace(&mut last_tick, Instant::now()).elapsed() + KEEPALIVE_PERIOD / 4
            > session_timeout
        {
            return;
        }
        let mut nodes = tree.list_attached_nodes();
        nodes.retain(|&node| outstanding.insert(node));
        if !nodes.is_empty() {
            let call = Call {
                number: KEEPALIVE_CALL_NUMBER,
                mode: CallMode::Later,
                task: task.clone(),
                targets: nodes.into_iter().map(Target::new).collect(),
                is_regional: false,
                delegation: None,
            };
            updates.push(tree.call(call, contact));
        }
    }
}
