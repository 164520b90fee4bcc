//! Keeps a query's sessions attached while no round calls their nodes.
//!
//! A node frees a session soon after its link has closed. If only its relay has failed, a repeated call gives it a
//! new link before that. It goes no further than the relays while their links are open and their pings are answered.

use super::{Route, Tree, Updates};
use crate::liveness::Contact;
use futures::StreamExt;
use futures::stream::SelectAll;
use insitu_protocol::timeouts::KEEPALIVE_PERIOD;
use insitu_protocol::{Block, Call, CallMode, Target, Task, Update, Urgency, encode};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::sync::Notify;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

pub(super) const KEEPALIVE_CALL_NUMBER: u32 = u32::MAX;

/// Periodically has each node that has answered a call on `tree` run `task`. It never returns.
///
/// When `completion` is notified, such a call goes to every one of them at once, and says that the query is not urgent.
pub(crate) async fn keep_sessions_alive(
    tree: Arc<Tree>,
    task: Task,
    contact: &Arc<Contact>,
    completion: &Notify,
) {
    let mut interval = interval_at(Instant::now() + KEEPALIVE_PERIOD, KEEPALIVE_PERIOD);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut outstanding = BTreeSet::new();
    let mut updates = SelectAll::<Updates>::new();
    loop {
        let urgency = tokio::select! {
            biased;
            Some(update) = updates.next() => {
                for node in update.list_finished_nodes() {
                    outstanding.remove(&node);
                }
                continue;
            }
            () = completion.notified() => Some(Urgency::Background),
            _ = interval.tick() => None,
        };
        let mut nodes = tree.list_attached_nodes();
        nodes.retain(|&node| outstanding.insert(node));
        if !nodes.is_empty() {
            let call = Call {
                number: KEEPALIVE_CALL_NUMBER,
                mode: CallMode::Later,
                task: task.clone(),
                targets: nodes.into_iter().map(Target::new).collect(),
                is_regional: false,
                delivery_key: None,
                urgency,
                delegation: None,
            };
            updates.push(tree.call(call, contact));
        }
    }
}

/// Removes those of `targets` whose sessions an idle link of `tree` keeps, and returns the reply that stands for theirs.
pub(super) fn answer_for_linked_nodes(tree: &Tree, targets: &mut Vec<Target>) -> Option<Update> {
    let is_linked = |target: &mut Target| {
        tree.host.get_peers().is_responsive(target.node)
            && tree.has_open_link(Route::new_direct(target.node))
    };
    let nodes = Vec::from_iter(targets.extract_if(.., is_linked).map(|target| target.node));
    (!nodes.is_empty()).then(|| Update {
        block: Some(Block {
            nodes,
            output: encode(&()),
            ..Block::default()
        }),
        ..Update::default()
    })
}
