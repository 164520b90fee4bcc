//! The one verdict on a result: what it may lack, the bounds of its count, and the changes that may lower its status.
//!
//! Every output derives its warnings from [`Summary::list_caveats`]. What concerns only one record is a mark on that
//! record, such as [`crate::record::Trace::is_whole`].

use crate::coverage::{Coverage, Gap, NodeCoverage, NodeStatus};
use crate::record::{Count, Estimate, Status, Summary};
use insitu_query::Micros;
use insitu_query::time::{Window, format_utc};
use std::collections::HashMap;
use std::fmt;

/// The most nodes that a message or a header names.
pub const MAX_NAMED_NODES: usize = 50;

/// One way in which a result may differ from that of a fleet that has lost nothing, for a user who may read everything.
#[derive(Clone, Debug, PartialEq)]
pub enum Caveat<'a> {
    /// With the reason.
    Refused(&'a str),
    /// `nodes` are missing, partial or pending, in the order of [`Coverage::list_failed_nodes`].
    FailedNodes {
        nodes: Vec<&'a NodeCoverage>,
        searched_count: usize,
    },
    /// With the reason.
    Truncated(&'a str),
    /// Logs of `window` that may have had matches no longer exist, which leaves the status as it is. `nodes` is empty
    /// if only [`Coverage::expired_window`] has them.
    DeletedLogs {
        window: Window,
        nodes: Vec<&'a NodeCoverage>,
    },
    /// The count and the records stand for a sample, or for a part of the window.
    Estimate(Estimate),
    /// The count is not exact, and no other caveat is the cause. The notices have that.
    InexactCount,
    /// The user may read only these groups.
    AccessGroups(&'a [String]),
}

impl Caveat<'_> {
    /// The name that JSON and HTTP headers use.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Caveat::Refused(_) => "refused",
            Caveat::FailedNodes { .. } => "failed_nodes",
            Caveat::Truncated(_) => "truncated",
            Caveat::DeletedLogs { .. } => "deleted_logs",
            Caveat::Estimate(_) => "estimate",
            Caveat::InexactCount => "inexact_count",
            Caveat::AccessGroups(_) => "access_groups",
        }
    }

    /// Whether the result lacks logs that its user may read, so that an empty one proves nothing.
    pub fn is_loss(&self) -> bool {
        match self {
            Caveat::Refused(_)
            | Caveat::FailedNodes { .. }
            | Caveat::Truncated(_)
            | Caveat::DeletedLogs { .. } => true,
            Caveat::Estimate(_) | Caveat::InexactCount | Caveat::AccessGroups(_) => false,
        }
    }
}

impl fmt::Display for Caveat<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Caveat::Refused(reason) => write!(formatter, "refused: {reason}"),
            Caveat::FailedNodes {
                nodes,
                searched_count,
            } => {
                let complete_count = searched_count - nodes.len();
                write!(
                    formatter,
                    "{complete_count} of {searched_count} nodes complete"
                )?;
                match join_node_names(nodes, ", ").as_str() {
                    "" => formatter.write_str(", but the list of nodes may lack some"),
                    names => write!(formatter, "; not covered: {names}"),
                }
            }
            Caveat::Truncated(reason) => formatter.write_str(reason),
            Caveat::DeletedLogs { window, .. } => {
                let until = format_utc(window.until);
                match window.since {
                    Micros::MIN => write!(formatter, "some logs before {until}"),
                    since => write!(
                        formatter,
                        "some logs between {} and {until}",
                        format_utc(since)
                    ),
                }?;
                formatter.write_str(" have been deleted")
            }
            Caveat::Estimate(estimate) => write!(
                formatter,
                "the figures stand for a part of an estimated {} matches, so rare ones may be missing",
                estimate.value
            ),
            Caveat::InexactCount => formatter.write_str("the figures are not exact"),
            Caveat::AccessGroups(groups) => {
                write!(formatter, "only the access groups {}", groups.join(", "))
            }
        }
    }
}

/// The names of the first [`MAX_NAMED_NODES`] of `nodes`.
pub fn join_node_names(nodes: &[&NodeCoverage], separator: &str) -> String {
    let names = nodes.iter().map(|node| node.node.as_str());
    Vec::from_iter(names.take(MAX_NAMED_NODES)).join(separator)
}

/// The number of true matches in the logs that the user may read and the query selects, also the deleted ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CountBounds {
    pub min: u64,
    /// `None` if the result may lack matches.
    pub max: Option<u64>,
}

impl Summary {
    /// Empty for the result of a healthy fleet, unless retention has deleted logs that the query reads.
    pub fn list_caveats(&self) -> Vec<Caveat<'_>> {
        // No `..`, so that a new field must be judged here.
        let Summary {
            status,
            reason,
            count:
                Count {
                    exact,
                    estimate,
                    total: _,
                    certain: _,
                    possible: _,
                },
            groups,
            coverage,
            revision: _,
            is_final: _,
            retry_after_ms: _,
            returned: _,
            notices: _,
            step_counts: _,
            first_seen: _,
            stats: _,
            plan: _,
            files: _,
            clocks: _,
        } = self;
        let reason = reason.as_deref().unwrap_or("no reason given");
        if *status == Status::Refused {
            return vec![Caveat::Refused(reason)];
        }
        let mut caveats = Vec::new();
        let nodes = coverage.list_failed_nodes();
        if !nodes.is_empty() || *status == Status::Partial {
            caveats.push(Caveat::FailedNodes {
                nodes,
                searched_count: coverage.count_searched_nodes(),
            });
        }
        caveats.extend((*status == Status::Truncated).then_some(Caveat::Truncated(reason)));
        caveats.extend(estimate.map(Caveat::Estimate));
        if caveats.is_empty() && !exact {
            caveats.push(Caveat::InexactCount);
        }
        caveats.extend(find_deleted_logs(coverage));
        caveats.extend(groups.as_deref().map(Caveat::AccessGroups));
        caveats
    }

    pub fn get_count_bounds(&self) -> CountBounds {
        let has_all_matches = self.count.exact
            && self.status != Status::Refused
            && find_deleted_logs(&self.coverage).is_none();
        CountBounds {
            min: self.count.certain,
            max: has_all_matches.then_some(self.count.total),
        }
    }

    /// An earlier reason stays.
    pub fn truncate(&mut self, reason: impl Into<String>) {
        if self.status < Status::Truncated {
            (self.status, self.reason) = (Status::Truncated, Some(reason.into()));
        }
    }

    /// Makes the node at `index` of the coverage, and with it the result, at least partial.
    pub fn add_gap(&mut self, index: usize, gap: Gap) {
        let node = &mut self.coverage.nodes[index];
        if !node.status.is_failed() {
            (node.status, node.reason) = (NodeStatus::Partial, Some(gap.reason));
        }
        if !node.gaps.contains(&gap) {
            node.gaps.push(gap);
        }
        self.status = self.status.max(Status::Partial);
    }

    /// Adds the losses of `further`, which is that of another request of the same query.
    pub fn merge_losses(&mut self, further: Summary) {
        match further.status {
            Status::Complete | Status::Partial => self.status = self.status.max(further.status),
            Status::Truncated | Status::Refused => {
                self.truncate(further.reason.unwrap_or_default())
            }
        }
        let expired_windows = [
            self.coverage.expired_window,
            further.coverage.expired_window,
        ];
        self.coverage.expired_window = expired_windows.into_iter().flatten().reduce(Window::unite);
        let names = self.coverage.nodes.iter().map(|node| node.node.clone());
        let indexes: HashMap<String, usize> = names.zip(0..).collect();
        for other in further.coverage.nodes {
            let Some(&index) = indexes.get(&other.node) else {
                self.coverage.nodes.push(other);
                continue;
            };
            let node = &mut self.coverage.nodes[index];
            for content in other.deleted {
                if !node.deleted.contains(&content) {
                    node.deleted.push(content);
                }
            }
            // A missing node's gap already stands for all its logs.
            if node.status != NodeStatus::Missing {
                let losses = other.gaps.into_iter().filter(Gap::is_loss);
                losses.for_each(|gap| self.add_gap(index, gap));
            }
        }
    }
}

fn find_deleted_logs(coverage: &Coverage) -> Option<Caveat<'_>> {
    let has_deleted_matches = |node: &&NodeCoverage| node.list_deleted_windows().next().is_some();
    Some(Caveat::DeletedLogs {
        window: coverage.list_deleted_windows().reduce(Window::unite)?,
        nodes: coverage.nodes.iter().filter(has_deleted_matches).collect(),
    })
}
