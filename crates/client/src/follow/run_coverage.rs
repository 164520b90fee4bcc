//! Records which poll the follower has last received from each node, and combines the coverage of all polls.
//!
//! A poll's coverage is that of the whole window, but for the gaps in content that the node's cursors have passed.

use insitu_model::coverage::caveats::Caveat;
use insitu_model::coverage::{Coverage, Gap, GapReason, NodeCoverage, NodeStatus, Round};
use insitu_model::follow::{DelayedNode, ReceivedPoll};
use insitu_model::record::{Line, Progress, Status, Summary};
use insitu_query::Micros;
use insitu_query::time::Window;
use std::collections::{BTreeMap, HashSet};

/// The summary has this many notices. Further ones are only sent as progress.
const MAX_SUMMARY_NOTICE_COUNT: usize = 100;
/// Past this, a notice may be sent again.
const MAX_KNOWN_NOTICE_COUNT: usize = 10_000;
/// Past this, a node's further gaps lose their paths, and so become one for each reason.
const MAX_GAP_COUNT: usize = 100;

#[derive(Default)]
struct NodeState {
    received: Option<ReceivedPoll>,
    /// As of the last received poll.
    ranges: Vec<Window>,
    /// See [`is_permanent`].
    permanent_gaps: Vec<Gap>,
    /// The files that the last poll could not read whole.
    unread_paths: Vec<String>,
    has_returned_line: bool,
    /// It has joined since the previous poll, and so has taken the others' last received poll for its own.
    is_new: bool,
}

pub struct RunCoverage {
    nodes: BTreeMap<String, NodeState>,
    /// Of the last poll, which began at `poll.time`.
    coverage: Coverage,
    status: Status,
    reason: Option<String>,
    poll: ReceivedPoll,
    /// Those that the first search has lacked.
    notices: Vec<String>,
    unsent_notices: Vec<String>,
    known_notices: HashSet<String>,
}

/// Whether all lines that `node` has found have arrived.
pub fn has_answered(node: &NodeCoverage) -> bool {
    use GapReason::*;
    let is_own_gap = |gap: &Gap| match gap.reason {
        Unreadable | Damaged | Gone | Ambiguous | Deleted | BeforeOldestLog | Retired => true,
        Inventory => gap.round != Some(Round::Fetch),
        _ => false,
    };
    node.status != NodeStatus::Missing && node.gaps.iter().all(is_own_gap)
}

/// Whether no later poll closes `gap`, or reports it again. A file that cannot be read has a gap from the start of `window`
/// in each poll, and keeps its cursor.
fn is_permanent(gap: &Gap, window: Window) -> bool {
    match gap.reason {
        GapReason::Gone | GapReason::Damaged | GapReason::Ambiguous => true,
        GapReason::Unreadable => gap.window.since > window.since,
        _ => false,
    }
}

/// Returns whether `gaps` had none with the reason and the path of `gap`.
fn merge_gap(gaps: &mut Vec<Gap>, gap: Gap) -> bool {
    let known = gaps
        .iter_mut()
        .find(|it| (it.reason, &it.path) == (gap.reason, &gap.path));
    match known {
        Some(known) => {
            known.window = known.window.unite(gap.window);
            false
        }
        None => {
            gaps.push(gap);
            true
        }
    }
}

impl RunCoverage {
    /// `first` is the summary of the first search, which began at `start`.
    pub fn new(first: &Summary, start: Micros) -> RunCoverage {
        let poll = ReceivedPoll {
            number: 0,
            time: start,
        };
        let names = first.coverage.nodes.iter().map(|node| node.node.clone());
        let mut gaps = first.coverage.nodes.iter().flat_map(|node| &node.gaps);
        let mut coverage = RunCoverage {
            nodes: names.map(|name| (name, NodeState::default())).collect(),
            coverage: first.coverage.clone(),
            status: first.status,
            reason: None,
            poll,
            notices: Vec::new(),
            // Only they explain an ambiguous gap, and a follower may never reach its summary.
            unsent_notices: match gaps.any(|gap| gap.reason == GapReason::Ambiguous) {
                true => first.notices.clone(),
                false => Vec::new(),
            },
            known_notices: first.notices.iter().cloned().collect(),
        };
        // The progress names the failed nodes itself.
        let caveats = first.list_caveats().into_iter();
        let caveats =
            caveats.filter(|it| matches!(it, Caveat::DeletedLogs { .. } | Caveat::AccessGroups(_)));
        (coverage.unsent_notices).extend(caveats.map(|caveat| caveat.to_string()));
        coverage.add_poll(first, poll);
        coverage
    }

    /// The last received poll of most nodes, and the nodes that have another.
    pub fn list_received_polls(&self) -> (Option<ReceivedPoll>, Vec<DelayedNode>) {
        let polls = self.nodes.values().filter_map(|node| node.received);
        let latest = polls.max_by_key(|poll| poll.number);
        let delayed = self
            .nodes
            .iter()
            .filter(|(_, node)| node.received != latest);
        let describe_node = |(name, node): (&String, &NodeState)| DelayedNode {
            node: name.clone(),
            received: node.received,
        };
        (latest, delayed.map(describe_node).collect())
    }

    /// Returns whether it is the first poll that was received from some node.
    pub fn add_poll(&mut self, summary: &Summary, poll: ReceivedPoll) -> bool {
        let mut has_first_poll = false;
        let mut notices = summary.notices.clone();
        for node in &summary.coverage.nodes {
            let is_new = !self.nodes.contains_key(&node.node);
            let state = self.nodes.entry(node.node.clone()).or_default();
            state.is_new = is_new;
            if is_new {
                continue;
            }
            if summary.status <= Status::Partial && has_answered(node) {
                has_first_poll |= state.received.replace(poll).is_none();
                if !node.ranges.is_empty() {
                    state.ranges.clone_from(&node.ranges);
                }
            }
            let unread = node
                .gaps
                .iter()
                .filter(|gap| gap.reason == GapReason::Unreadable);
            state.unread_paths = unread.filter_map(|gap| gap.path.clone()).collect();
            for gap in node
                .gaps
                .iter()
                .filter(|gap| is_permanent(gap, summary.coverage.window))
            {
                let path =
                    (gap.path.clone()).filter(|_| state.permanent_gaps.len() < MAX_GAP_COUNT);
                // The node explains an ambiguous gap itself.
                if merge_gap(
                    &mut state.permanent_gaps,
                    Gap {
                        path,
                        ..gap.clone()
                    },
                ) && gap.reason != GapReason::Ambiguous
                {
                    notices.push(format!(
                        "on {}, lines of {} may be missing: {}",
                        node.node,
                        gap.path.as_deref().unwrap_or("its logs"),
                        gap.detail.as_deref().unwrap_or("they could not be read")
                    ));
                }
            }
        }
        if !summary.coverage.nodes.is_empty() {
            self.coverage.clone_from(&summary.coverage);
        }
        (self.status, self.reason, self.poll) = (summary.status, summary.reason.clone(), poll);
        self.add_notices(notices);
        has_first_poll
    }

    fn add_notices(&mut self, notices: Vec<String>) {
        if self.known_notices.len() > MAX_KNOWN_NOTICE_COUNT {
            self.known_notices.clear();
        }
        for notice in notices {
            if self.known_notices.insert(notice.clone()) {
                (self.notices).extend(
                    (self.notices.len() < MAX_SUMMARY_NOTICE_COUNT).then(|| notice.clone()),
                );
                self.unsent_notices.push(notice);
            }
        }
    }

    /// Records that `line` is returned. False if its node has to start again first.
    pub fn accept_line(&mut self, line: &Line) -> bool {
        let node = self.nodes.get_mut(line.key.node.as_str());
        node.filter(|node| !node.is_new)
            .map(|node| node.has_returned_line = true)
            .is_some()
    }

    /// Whether the last poll has arrived whole from `node`.
    pub fn is_current(&self, node: &str) -> bool {
        (self.nodes.get(node)).is_some_and(|node| node.received == Some(self.poll))
    }

    /// Records that the limit may have left out lines of `node` in `window`.
    pub fn add_unfetched_gap(&mut self, node: &str, window: Window) {
        let state = self.nodes.entry(node.to_owned()).or_default();
        state.permanent_gaps.push(Gap {
            window,
            reason: GapReason::Unreachable,
            path: None,
            round: Some(Round::Fetch),
            detail: Some("its lines from the follower's start could not be fetched".into()),
        });
    }

    /// Whether the last poll has every new match in the file of `line`.
    pub fn has_whole_file(&self, line: &Line) -> bool {
        self.nodes.get(line.key.node.as_str()).is_some_and(|node| {
            node.received == Some(self.poll)
                && !(node.unread_paths.iter()).any(|path| path == line.content.get_fields().path)
        })
    }

    /// Names the nodes whose lines are delayed, and has the notices that are new since the last call.
    pub fn take_progress(&mut self) -> Progress {
        let is_delayed = |node: &&NodeCoverage| {
            let is_temporary = |gap: &Gap| {
                gap.reason != GapReason::BeforeOldestLog && !is_permanent(gap, self.coverage.window)
            };
            node.status.is_failed() && node.gaps.iter().any(is_temporary)
        };
        let delayed = self.coverage.nodes.iter().filter(is_delayed);
        let waiting_for = Vec::from_iter(delayed.map(|node| node.node.clone()));
        let node_count = self.coverage.nodes.len() as u32;
        Progress {
            round: Round::Fetch,
            finished_node_count: node_count - waiting_for.len() as u32,
            node_count,
            waiting_for,
            notices: std::mem::take(&mut self.unsent_notices),
        }
    }

    /// The progress while no coordinator answers.
    pub fn describe_outage(&self) -> Progress {
        Progress {
            round: Round::Fetch,
            finished_node_count: 0,
            node_count: self.nodes.len() as u32,
            waiting_for: self.nodes.keys().cloned().collect(),
            notices: Vec::new(),
        }
    }

    /// Turns the summary of the first search into that of all polls, but for its count.
    pub fn update_summary(&self, summary: &mut Summary) {
        summary.coverage.clone_from(&self.coverage);
        for node in &mut summary.coverage.nodes {
            if let Some(state) = self.nodes.get(&node.node) {
                state.amend_coverage(node, self.coverage.window, self.poll.time);
            }
        }
        summary.status = self.status.min(Status::Truncated);
        summary.reason.clone_from(&self.reason);
        if !summary.coverage.list_failed_nodes().is_empty() {
            summary.status = summary.status.max(Status::Partial);
        }
        summary.notices.extend(self.notices.iter().cloned());
    }
}

impl NodeState {
    /// `node` is the coverage of `window` in the last poll, which began at `poll_time`.
    fn amend_coverage(&self, node: &mut NodeCoverage, window: Window, poll_time: Micros) {
        let is_in_result = self.has_returned_line || !self.ranges.is_empty();
        if self.is_new && node.status != NodeStatus::Excluded {
            (node.status, node.reason) = (NodeStatus::Missing, Some(GapReason::Inventory));
            node.ranges.clear();
            node.gaps = vec![Gap {
                window,
                reason: GapReason::Inventory,
                path: None,
                round: None,
                detail: Some("it has joined since the previous poll".into()),
            }];
        } else if is_in_result && node.status == NodeStatus::Missing {
            // It may have got a late line of any time, as if it had been lost after a count.
            node.status = NodeStatus::Partial;
            node.ranges.clone_from(&self.ranges);
            (node.gaps.iter_mut()).for_each(|gap| gap.round = Some(Round::Fetch));
        } else if is_in_result && node.status == NodeStatus::Excluded && node.reason.is_none() {
            // Its labels exclude it from a poll in which it has no match.
            node.status = NodeStatus::Complete;
            node.ranges = vec![Window {
                until: poll_time.max(window.since),
                ..window
            }];
        }
        for gap in &self.permanent_gaps {
            merge_gap(&mut node.gaps, gap.clone());
            if !node.status.is_failed() {
                (node.status, node.reason) = (NodeStatus::Partial, Some(gap.reason));
            }
        }
    }
}
