//! Keeps a query's sessions attached while no round calls their nodes.
//!
//! A node frees a session soon after its link has closed. If only its relay has failed, a repeated call gives it a
//! new link before that.

use super::{Tree, Updates};
use crate::liveness::Contact;
use futures::StreamExt;
use futures::stream::SelectAll;
use insitu_protocol::timeouts::KEEPALIVE_PERIOD;
use insitu_protocol::{Call, CallMode, Target, Task};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

/// Periodically has each node that has answered a call on `tree` run `task`. It never returns.
pub(crate) async fn keep_sessions_alive(tree: Arc<Tree>, task: Task, contact: &Arc<Contact>) {
    let mut interval = interval_at(Instant::now() + KEEPALIVE_PERIOD, KEEPALIVE_PERIOD);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut outstanding = BTreeSet::new();
    let mut updates = SelectAll::<Updates>::new();
    loop {
        tokio::select! {
                   biased;
                   Some(update) = updates.next() => {
                       for node in update.list_finished_nodes() {
                           outstanding.remove(&node);
                       }
                   }
                   _ = interval.tick() => {
                       let mut nodes = tree.list_attached_nodes();
                       nodes.retain(|&node| outstanding.insert(node));
                       if nodes.is_empty() {
        continue;
        }
                       let call = Call {
                           number: u32::MAX,
                           mode: CallMode::Later,
                           task: task.clone(),
                           targets: nodes.into_iter().map(Target::new).collect(),
                           is_regional: false,
                           urgency: None,
                           delegation: None,
                       };
                       updates.push(tree.call(call, contact));
                   }
               }
    }
}
