//! Splits a call's targets into branches: this node, leaves that it calls itself, and groups behind relays.

use super::{CallControl, Link, Links, race_attempts};
use crate::agent::session::Session;
use crate::leaf::run_task;
use crate::protocol::{Call, NodeIndex, Reply};
use crate::timing::run_until;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use insitu_model::coverage::GapReason;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The relays that are tried for one group, before this node calls the group's members itself.
const MAX_RELAY_ATTEMPTS: usize = 3;

/// The links below one node.
pub(crate) struct Tree {
    session: Arc<Session>,
    is_flat: bool,
    /// By node.
    leaves: BTreeMap<NodeIndex, Link>,
    /// By group.
    relays: BTreeMap<u32, Link>,
}

/// What a branch leaves behind.
struct BranchResult {
    first_target: NodeIndex,
    reply: Reply,
    links: Links,
}

impl Tree {
    pub fn new(session: &Arc<Session>, is_flat: bool) -> Tree {
        Tree {
            session: session.clone(),
            is_flat,
            leaves: BTreeMap::new(),
            relays: BTreeMap::new(),
        }
    }

    /// Has each target of `call` run its task. No node of `lost` becomes a relay.
    pub fn gather<'a>(
        &'a mut self,
        call: &'a Call,
        control: &'a CallControl,
        lost: &'a [NodeIndex],
    ) -> BoxFuture<'a, Reply> {
        Box::pin(async move {
            let session = self.session.clone();
            let mut branches = self.start_branches(&session, call, control, lost);
            let mut merged = Reply::default();
            while let Some(branch) = branches.next().await {
                control.finish_branch(branch.first_target);
                merged.merge(branch.reply, &call.task, session.get_nodes());
                match branch.links {
                    Links::Leaves(links) => self
                        .leaves
                        .extend(links.into_iter().map(|link| (link.node, link))),
                    Links::Delegate(link) => {
                        drop(self.relays.insert(session.grid.get_group(link.node), link))
                    }
                }
            }
            merged.sum_received_bytes();
            merged
        })
    }

    fn start_branches<'a>(
        &mut self,
        session: &'a Arc<Session>,
        call: &Call,
        control: &'a CallControl,
        lost: &'a [NodeIndex],
    ) -> FuturesUnordered<BoxFuture<'a, BranchResult>> {
        let mut groups: BTreeMap<u32, Vec<NodeIndex>> = BTreeMap::new();
        let mut leaves = Vec::new();
        for &node in &call.targets {
            let group = session.grid.get_group(node);
            if self.is_flat
                || group == session.grid.get_group(session.own_node)
                || self.leaves.contains_key(&node)
            {
                leaves.push(node);
            } else {
                groups.entry(group).or_default().push(node);
            }
        }
        // The longest paths start first, and this node's own work last.
        leaves.sort_by_key(|&node| node == session.own_node);
        let branches = FuturesUnordered::new();
        for (group, targets) in groups {
            control.start_branch(&targets);
            let relay = self
                .relays
                .remove(&group)
                .filter(|link| !link.has_suspect_hop());
            branches
                .push(call_group(session, relay, call.restrict(targets), control, lost).boxed());
        }
        for node in leaves {
            control.start_branch(&[node]);
            let link = self.leaves.remove(&node);
            branches.push(call_leaf(session, link, call.restrict(vec![node]), control).boxed());
        }
        branches
    }
}

async fn call_leaf(
    session: &Arc<Session>,
    link: Option<Link>,
    call: Call,
    control: &CallControl,
) -> BranchResult {
    let (node, mut leaves) = (call.targets[0], Vec::new());
    let result = if node == session.own_node {
        run_until(run_task(session, call, control), control.stop.cancelled())
            .await
            .unwrap_or(Err(GapReason::Deadline))
    } else {
        let mut link = link.unwrap_or_else(|| Link::new(session, node));
        let result = link.call_leaf(call, control).await;
        // A lost node is not called again, but its link must still carry the end of the query.
        leaves.push(link);
        result
    };
    let reply = result.unwrap_or_else(|reason| Reply::from_lost(&[node], reason));
    BranchResult {
        first_target: node,
        reply,
        links: Links::Leaves(leaves),
    }
}

async fn call_group(
    session: &Arc<Session>,
    current_relay: Option<Link>,
    call: Call,
    control: &CallControl,
    lost: &[NodeIndex],
) -> BranchResult {
    let targets = call.targets.clone();
    let current_node = current_relay.as_ref().map(|link| link.node);
    let candidates = session
        .grid
        .list_relays(session.own_node, session.grid.get_group(targets[0]));
    let unfit: Vec<_> = call
        .silences
        .iter()
        .map(|entry| entry.0)
        .chain(current_node)
        .chain(lost.iter().copied())
        .collect();
    let other_relays = candidates.filter_map(|node| Link::route(session, node, &unfit));
    let relays = current_relay
        .into_iter()
        .chain(other_relays)
        .take(MAX_RELAY_ATTEMPTS);
    let call_members = |call: Call| {
        let gather = async move {
            let mut tree = Tree::new(session, true);
            let reply = tree.gather(&call, control, &[]).await;
            Ok((reply, Links::Leaves(tree.leaves.into_values().collect())))
        };
        gather.boxed()
    };
    let (reply, links) = race_attempts(session, call, control, relays, call_members)
        .await
        .unwrap_or_else(|reason| {
            (
                Reply::from_lost(&targets, reason),
                Links::Leaves(Vec::new()),
            )
        });
    BranchResult {
        first_target: targets[0],
        reply,
        links,
    }
}
