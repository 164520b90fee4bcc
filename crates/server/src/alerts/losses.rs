//! What a result lacks of each node, and whether that is more than an alert lacked when it was confirmed.

use insitu_model::coverage::{Coverage, GapReason, NodeCoverage, NodeStatus};
use insitu_query::Micros;
use insitu_query::time::Window;
use insitu_trust::SHUTDOWN_DURATION;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Loss {
    /// All logs of the node, for whichever reason.
    Node,
    /// Without its time, which moves with the query's window.
    Gap(GapReason, Option<String>),
    /// The time and the path of a hole, of other deleted content, or of the logs of a removed node.
    Deletion(Window, Option<String>),
}

impl Loss {
    fn includes(&self, other: &Loss) -> bool {
        match (self, other) {
            (Loss::Node, _) => true,
            (Loss::Deletion(window, path), Loss::Deletion(other_window, other_path)) => {
                path == other_path && window.unite(*other_window) == *window
            }
            _ => self == other,
        }
    }
}

/// By node.
pub(crate) type Losses = BTreeMap<String, Vec<Loss>>;

pub(super) fn list_losses(coverage: &Coverage) -> Losses {
    let list_node_losses = |node: &NodeCoverage| {
        if node.status == NodeStatus::Missing && !node.is_retired() {
            return vec![Loss::Node];
        }
        let gaps = node.gaps.iter().filter(|gap| gap.is_loss());
        let gaps = gaps.map(|gap| match gap.reason {
            GapReason::Deleted | GapReason::Retired => Loss::Deletion(gap.window, gap.path.clone()),
            reason => Loss::Gap(reason, gap.path.clone()),
        });
        let contents = node.deleted.iter().filter(|content| content.may_match);
        // The gap of a terminated node also has the time that its shutdown may take, in which it gets no new requests.
        // A complete node has `last_seen` only from a terminated one of the same name.
        let termination = node.last_seen.filter(|_| !node.status.is_failed());
        let deletions = contents.map(|content| {
            let is_of_terminated_node = |time: &Micros| {
                content.path.is_none()
                    && content.window.since < *time
                    && content.window.until <= time.saturating_add(SHUTDOWN_DURATION)
            };
            let until = content.window.until.min(
                termination
                    .filter(is_of_terminated_node)
                    .unwrap_or(Micros::MAX),
            );
            Loss::Deletion(
                Window {
                    until,
                    ..content.window
                },
                content.path.clone(),
            )
        });
        gaps.chain(deletions).collect()
    };
    (coverage.nodes.iter())
        .map(|node| (node.node.clone(), list_node_losses(node)))
        .filter(|(_, losses)| !losses.is_empty())
        .collect()
}

pub(super) fn is_known(known_losses: &Losses, node: &str, loss: &Loss) -> bool {
    let mut node_losses = known_losses.get(node).into_iter().flatten();
    node_losses.any(|known| known.includes(loss))
}

/// The logs on which the count of a firing alert rests.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Evidence {
    /// The nodes that decide its matches. `None` if any node may.
    nodes: Option<BTreeSet<String>>,
    /// The count was reached despite these.
    known_losses: Losses,
}

impl Evidence {
    pub fn new(nodes: Option<&BTreeSet<String>>, losses: &Losses) -> Evidence {
        let mut known_losses = losses.clone();
        known_losses.retain(|node, _| nodes.is_none_or(|nodes| nodes.contains(node)));
        Evidence {
            nodes: nodes.cloned(),
            known_losses,
        }
    }

    pub fn retain_nodes(&mut self, nodes: &[&String]) {
        self.known_losses.retain(|node, _| nodes.contains(&node));
        self.nodes = Some(nodes.iter().copied().cloned().collect());
    }

    /// Keeps `node` as `previous` has it, since it was lost while it decided matches of the alert.
    pub fn keep_lost_node(&mut self, node: &str, previous: &Evidence) {
        if let Some(nodes) = &mut self.nodes {
            nodes.insert(node.to_owned());
        }
        let losses = previous.known_losses.get(node).cloned();
        (self.known_losses).insert(node.to_owned(), losses.unwrap_or_default());
    }

    /// Those of its nodes that have a further loss. A deletion must end after `window.since`, where the present
    /// count's events begin, and begin before `window.until`, where the earlier count ended. A failed node may still be
    /// logging matches.
    pub fn list_lost_nodes<'a>(&self, losses: &'a Losses, window: Window) -> Vec<&'a String> {
        let is_outside =
            |deleted: &Window| deleted.until <= window.since || deleted.since >= window.until;
        let is_new = |node: &str, loss: &Loss| {
            !matches!(loss, Loss::Deletion(deleted, _) if is_outside(deleted))
                && !is_known(&self.known_losses, node, loss)
        };
        let is_lost = |(node, losses): &(&String, &Vec<Loss>)| {
            (self.nodes.as_ref()).is_none_or(|nodes| nodes.contains(*node))
                && losses.iter().any(|loss| is_new(node, loss))
        };
        losses
            .iter()
            .filter(is_lost)
            .map(|(node, _)| node)
            .collect()
    }
}
