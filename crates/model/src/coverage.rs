//! Which nodes and time ranges a result covers.

pub mod caveats;
pub mod log_starts;

use insitu_query::Micros;
use insitu_query::time::Window;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    pub window: Window,
    /// The range that timelines were collected from.
    pub timeline_window: Option<Window>,
    /// Every inventory node, once.
    pub nodes: Vec<NodeCoverage>,
    /// The part of the searched time in which terminated nodes that are no longer listed may have had logs.
    pub expired_window: Option<Window>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeCoverage {
    pub node: String,
    pub status: NodeStatus,
    pub reason: Option<GapReason>,
    pub ranges: Vec<Window>,
    pub gaps: Vec<Gap>,
    /// The `deleted` gaps that leave the node complete: all but the holes that can change the count.
    pub deleted: Vec<DeletedContent>,
    /// The services that the node last reported. Empty if the node is complete, or if none are known.
    pub services: Vec<String>,
    /// The paths of the unread archives that the node judged by their dates to lie outside the window.
    pub assumed: Vec<String>,
    /// When a node that the query lost last answered a ping, if that is known, or when a terminated one of
    /// this name was removed.
    pub last_seen: Option<Micros>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeStatus {
    Complete,
    Partial,
    Missing,
    Excluded,
    /// The query still waits for some of the node's ranges. It never occurs in a final summary.
    Pending,
    /// It has left an ephemeral pool, and its logs with it. Their time is in [`NodeCoverage::deleted`].
    Terminated,
}

impl NodeStatus {
    /// Whether the result may lack some of the node's matches.
    pub fn is_failed(self) -> bool {
        matches!(
            self,
            NodeStatus::Partial | NodeStatus::Missing | NodeStatus::Pending
        )
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    pub window: Window,
    pub reason: GapReason,
    /// Set if the gap is in one stream.
    pub path: Option<String>,
    /// Set if the node was lost after it had answered an earlier round.
    pub round: Option<Round>,
    /// The cause in words, such as an I/O error.
    pub detail: Option<String>,
}

impl Gap {
    /// Whether it keeps its node from being complete.
    pub fn is_loss(&self) -> bool {
        self.reason != GapReason::BeforeOldestLog
    }

    /// Equal for the gaps of one node that may be merged. One file can be ambiguous in ways that different settings decide.
    pub fn get_key(&self) -> (GapReason, Option<String>, Option<String>) {
        let detail = (self.detail.as_ref()).filter(|_| self.reason == GapReason::Ambiguous);
        (self.reason, self.path.clone(), detail.cloned())
    }
}

/// Content that an agent had listed, and that no longer exists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeletedContent {
    pub window: Window,
    /// That of its stream. `None` if it is unknown, or if the content is of several streams.
    pub path: Option<String>,
    /// Older content of the stream remains, so no retention explains the loss.
    pub is_hole: bool,
    /// The query's filters do not rule it out.
    pub may_match: bool,
}

impl DeletedContent {
    pub fn to_gap(&self) -> Gap {
        Gap {
            window: self.window,
            reason: GapReason::Deleted,
            path: self.path.clone(),
            round: None,
            detail: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GapReason {
    Stalled,
    Unreachable,
    Overloaded,
    Version,
    Unauthorized,
    Retired,
    /// The node's clock is so far ahead that it takes the query for expired.
    Clock,
    /// The node has or knows of another list of nodes than the coordinator.
    Inventory,
    Deadline,
    Budget,
    Failed,
    Unreadable,
    Damaged,
    Gone,
    /// The agent had listed the content of this time, and it no longer exists.
    Deleted,
    /// The input has two readings, which give different answers to the query.
    Ambiguous,
    /// The only reason that leaves a node complete.
    BeforeOldestLog,
    /// A later revision may cover the range. It never occurs in a final summary.
    Pending,
}

impl From<insitu_memory::ReserveError> for GapReason {
    fn from(error: insitu_memory::ReserveError) -> GapReason {
        match error {
            insitu_memory::ReserveError::TooLarge => GapReason::Budget,
            insitu_memory::ReserveError::Shed => GapReason::Overloaded,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Round {
    Count,
    Join,
    Fetch,
}

impl NodeCoverage {
    pub fn is_retired(&self) -> bool {
        self.reason == Some(GapReason::Retired)
    }

    /// The times of [`NodeCoverage::deleted`] that may have had matches.
    pub fn list_deleted_windows(&self) -> impl Iterator<Item = Window> {
        let contents = self.deleted.iter().filter(|content| content.may_match);
        contents.map(|content| content.window)
    }
}

impl Coverage {
    /// The nodes that are complete or have failed.
    pub fn count_searched_nodes(&self) -> usize {
        let statuses = self.nodes.iter().map(|node| node.status);
        statuses
            .filter(|status| *status == NodeStatus::Complete || status.is_failed())
            .count()
    }

    /// The times of the logs that may have had matches, and whose loss leaves the result complete.
    pub fn list_deleted_windows(&self) -> impl Iterator<Item = Window> {
        let windows = self
            .nodes
            .iter()
            .flat_map(NodeCoverage::list_deleted_windows);
        windows.chain(self.expired_window)
    }

    /// The nodes of which the result may lack matches, in the order in which to name them: the newest failure
    /// first, and retired nodes last.
    pub fn list_failed_nodes(&self) -> Vec<&NodeCoverage> {
        let mut nodes = Vec::from_iter(self.nodes.iter().filter(|node| node.status.is_failed()));
        nodes.sort_by_key(|node| match node.is_retired() {
            true => (
                true,
                Reverse(node.gaps.iter().map(|gap| gap.window.until).max()),
            ),
            // The time is unknown for a node that has only just failed.
            false => (false, Reverse(node.last_seen.or(Some(Micros::MAX)))),
        });
        nodes
    }

    /// The window's upper bound or, without one, the time up to which every covered node has searched.
    pub fn get_end(&self) -> Option<Micros> {
        Some(self.window.until)
            .filter(|until| *until != Micros::MAX)
            .or_else(|| self.find_common_end())
    }

    /// The time up to which every node with a bounded range has searched.
    pub fn find_common_end(&self) -> Option<Micros> {
        let get_node_end = |node: &NodeCoverage| node.ranges.iter().map(|range| range.until).max();
        let node_ends = self.nodes.iter().filter_map(get_node_end);
        node_ends.filter(|until| *until != Micros::MAX).min()
    }

    /// The times that may lack matches, as disjoint windows in ascending order.
    pub fn get_uncovered_windows(&self) -> Vec<Window> {
        let gaps = self.nodes.iter().flat_map(|node| &node.gaps);
        let windows = gaps.filter(|gap| gap.is_loss()).map(|gap| gap.window);
        let mut windows = Vec::from_iter(windows.chain(self.list_deleted_windows()));
        windows.sort_unstable_by_key(|window| window.since);
        windows.dedup_by(|next, merged| {
            let is_adjacent = next.since <= merged.until;
            if is_adjacent {
                merged.until = merged.until.max(next.until);
            }
            is_adjacent
        });
        windows
    }
}
