//! Tracks for every node of a query what it covered, and in which round it was lost.

use crate::agent::session::Session;
use crate::leaf::{get_searched_window, get_timeline_window};
use crate::protocol::{Loss, NodeIndex, Reply};
use crate::statement::is_administrative;
use insitu_model::coverage::{Coverage, Gap, GapReason, NodeCoverage, NodeStatus, Round};
use insitu_model::request::Operation;
use insitu_query::Micros;
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use std::collections::BTreeMap;
use std::collections::HashMap;
use std::sync::Arc;

const MAX_NOTICES: usize = 20;

pub(super) struct CoverageTracker {
    session: Arc<Session>,
    nodes: Vec<NodeState>,
    /// The nodes of each notice.
    notices: BTreeMap<String, Vec<NodeIndex>>,
    /// Later than the request's if a budget moved it.
    covered_since: Micros,
}

#[derive(Clone, Default)]
struct NodeState {
    is_excluded: bool,
    /// The round is `None` if the node never answered.
    loss: Option<(GapReason, Option<Round>)>,
    snapshot_time: Option<Micros>,
    gaps: Vec<Gap>,
}

impl CoverageTracker {
    pub fn new(session: &Arc<Session>) -> CoverageTracker {
        let request = session.get_request();
        let window = get_searched_window(request, &session.leaf.statement);
        let get_initial_state = |node: &Node| match node.retired {
            None => NodeState::default(),
            Some(_)
                if is_administrative(&request.operation)
                    || !get_lifetime(node).overlaps(window) =>
            {
                NodeState {
                    is_excluded: true,
                    ..NodeState::default()
                }
            }
            Some(_) => NodeState {
                loss: Some((GapReason::Retired, None)),
                ..NodeState::default()
            },
        };
        let mut nodes: Vec<_> = session.get_nodes().iter().map(get_initial_state).collect();
        for &Loss {
            node,
            reason,
            round,
        } in session.query.resume.iter().flat_map(|resume| &resume.lost)
        {
            if let Some(state) = nodes.get_mut(node as usize) {
                state.loss.get_or_insert((reason, round));
            }
        }
        let covered_since = request.window.since;
        CoverageTracker {
            session: session.clone(),
            nodes,
            notices: BTreeMap::new(),
            covered_since,
        }
    }

    /// Declares that `node` has no match, whether or not it answers.
    pub fn exclude(&mut self, node: NodeIndex) {
        self.nodes[node as usize] = NodeState {
            is_excluded: true,
            ..NodeState::default()
        };
    }

    /// Excludes the retired nodes that have no logs in `window`.
    pub fn exclude_retired_outside(&mut self, window: Window) {
        for (index, node) in (0..).zip(self.session.clone().get_nodes()) {
            if node.retired.is_some() && !get_lifetime(node).overlaps(window) {
                self.exclude(index);
            }
        }
    }

    /// Whether `node` takes part in the next call.
    pub fn is_live(&self, node: NodeIndex) -> bool {
        self.nodes
            .get(node as usize)
            .is_some_and(|state| !state.is_excluded && state.loss.is_none())
    }

    pub fn is_node_complete(&self, node: NodeIndex) -> bool {
        self.nodes[node as usize].is_complete()
    }

    pub fn list_live_nodes(&self) -> Vec<NodeIndex> {
        (0..self.nodes.len() as NodeIndex)
            .filter(|&node| self.is_live(node))
            .collect()
    }

    pub fn list_losses(&self) -> Vec<Loss> {
        let states = (0..).zip(&self.nodes);
        states
            .filter_map(|(node, state)| {
                state.loss.map(|(reason, round)| Loss {
                    node,
                    reason,
                    round,
                })
            })
            .collect()
    }

    pub fn list_lost_nodes(&self) -> Vec<NodeIndex> {
        self.list_losses()
            .into_iter()
            .map(|loss| loss.node)
            .collect()
    }

    pub fn add_reply(&mut self, round: Round, is_first_call: bool, reply: Reply) {
        let later_round = (!is_first_call).then_some(round);
        // The records from an earlier coordinator may hold the node's lines.
        let loss_round = later_round.or(self.session.query.resume.as_ref().map(|_| Round::Fetch));
        for (node, reason) in reply.lost {
            if let Some(state) = self.nodes.get_mut(node as usize) {
                state.loss.get_or_insert((reason, loss_round));
            }
        }
        for (node, report) in reply.reports {
            let Some(state) = self.nodes.get_mut(node as usize) else {
                continue;
            };
            state.snapshot_time.get_or_insert(report.snapshot_time);
            state.add_reported_gaps(report.gaps, later_round);
            for notice in report.notices {
                self.add_notice(node, notice);
            }
        }
    }

    pub fn has_notice(&self, node: NodeIndex, prefix: &str) -> bool {
        let mut notices = self.notices.iter();
        notices.any(|(notice, nodes)| notice.starts_with(prefix) && nodes.contains(&node))
    }

    pub fn add_notice(&mut self, node: NodeIndex, notice: String) {
        let nodes = self.notices.entry(notice).or_default();
        if !nodes.contains(&node) {
            nodes.push(node);
        }
    }

    /// Records that `nodes` still answer, but that some of their data is not in the result.
    pub fn add_gaps(&mut self, nodes: &[NodeIndex], reason: GapReason, round: Round) {
        let gap = Gap {
            round: Some(round),
            ..build_gap(self.get_bounded_window(), reason)
        };
        for &node in nodes {
            let gaps = &mut self.nodes[node as usize].gaps;
            gaps.extend((!gaps.contains(&gap)).then(|| gap.clone()));
        }
    }

    /// The time before which, as far as the reports tell, no node has logs.
    pub fn get_oldest_log_time(&self) -> Micros {
        let get_oldest = |state: &NodeState| {
            state
                .gaps
                .iter()
                .filter(|gap| is_retention_gap(gap))
                .map(|gap| gap.window.until)
                .min()
        };
        self.nodes
            .iter()
            .filter_map(get_oldest)
            .min()
            .unwrap_or(Micros::MIN)
    }

    pub fn move_since(&mut self, since: Micros) {
        self.covered_since = since;
    }

    fn is_whole_window_searched(&self) -> bool {
        self.covered_since == self.session.get_request().window.since
    }

    pub fn is_complete(&self) -> bool {
        self.is_whole_window_searched() && self.nodes.iter().all(NodeState::is_complete)
    }

    /// Whether every loss and gap came after the matches were counted.
    pub fn is_count_covered(&self) -> bool {
        let is_resumed = self.session.query.resume.is_some();
        let is_covered = |state: &NodeState| {
            state
                .loss
                .is_none_or(|(_, round)| round == Some(Round::Fetch) && !is_resumed)
                && state
                    .gaps
                    .iter()
                    .all(|gap| is_retention_gap(gap) || gap.round == Some(Round::Fetch))
        };
        self.is_whole_window_searched() && self.nodes.iter().all(is_covered)
    }

    /// The deadline or budget that cut some node's work.
    pub fn find_cut(&self) -> Option<GapReason> {
        let losses = self.nodes.iter().filter_map(|state| Some(state.loss?.0));
        let gaps = self
            .nodes
            .iter()
            .flat_map(|state| &state.gaps)
            .map(|gap| gap.reason);
        losses
            .chain(gaps)
            .find(|reason| matches!(reason, GapReason::Deadline | GapReason::Budget))
    }

    pub fn list_notices(&self) -> Vec<String> {
        let format_notice = |(notice, nodes): (&String, &Vec<NodeIndex>)| {
            let name = nodes
                .iter()
                .map(|&node| self.session.get_nodes()[node as usize].name.as_str())
                .min();
            match nodes.len() {
                1 => format!("{}: {notice}", name.unwrap_or_default()),
                count => format!(
                    "{} and {} more: {notice}",
                    name.unwrap_or_default(),
                    count - 1
                ),
            }
        };
        let mut notices: Vec<_> = self
            .notices
            .iter()
            .take(MAX_NOTICES)
            .map(format_notice)
            .collect();
        if self.notices.len() > MAX_NOTICES {
            notices.push(format!(
                "{} more notices are not shown",
                self.notices.len() - MAX_NOTICES
            ));
        }
        notices
    }

    fn get_bounded_window(&self) -> Window {
        bound_window(
            self.session.get_request().window,
            self.session.start.parameters.started,
        )
    }

    pub fn build_coverage(&self) -> Coverage {
        let request = self.session.get_request();
        let has_timelines = matches!(
            request.operation,
            Operation::Traces { .. } | Operation::Trace { .. }
        );
        let nodes = self.session.get_nodes().iter().zip(&self.nodes);
        Coverage {
            window: request.window,
            timeline_window: has_timelines.then(|| get_timeline_window(request)),
            nodes: nodes
                .map(|(node, state)| self.build_node_coverage(node, state))
                .collect(),
        }
    }

    fn build_node_coverage(&self, node: &Node, state: &NodeState) -> NodeCoverage {
        let (window, bounded_window) =
            (self.session.get_request().window, self.get_bounded_window());
        let mut gaps: Vec<Gap> = state
            .gaps
            .iter()
            .filter_map(|gap| clip_retention_gap(gap, window))
            .collect();
        let mut ranges = Vec::new();
        if let Some((reason, round)) = state.loss {
            let lifetime = if reason == GapReason::Retired {
                get_lifetime(node)
            } else {
                Window::ALL
            };
            let lost_window = find_overlap(bounded_window, lifetime).unwrap_or(bounded_window);
            gaps.insert(
                0,
                Gap {
                    round,
                    ..build_gap(lost_window, reason)
                },
            );
        } else if !state.is_excluded {
            let snapshot_time = state.snapshot_time.unwrap_or(bounded_window.until);
            // The records from the first coordinator stand for an earlier snapshot.
            let first_start = self
                .session
                .query
                .resume
                .as_ref()
                .map_or(Micros::MAX, |resume| resume.started);
            ranges.push(bound_window(
                Window {
                    since: self.covered_since,
                    ..window
                },
                snapshot_time.min(first_start),
            ));
            if !self.is_whole_window_searched() {
                gaps.push(build_gap(
                    Window {
                        until: self.covered_since,
                        ..window
                    },
                    GapReason::Budget,
                ));
            }
        }
        let reason = gaps
            .iter()
            .find(|gap| !is_retention_gap(gap))
            .map(|gap| gap.reason);
        let status = match (state.loss, reason) {
            _ if state.is_excluded => NodeStatus::Excluded,
            (Some((_, None)), _) => NodeStatus::Missing,
            (_, Some(_)) => NodeStatus::Partial,
            (_, None) => NodeStatus::Complete,
        };
        let reason = reason.or(node.retired.map(|_| GapReason::Retired));
        NodeCoverage {
            services: Vec::new(),
            assumed: Vec::new(),
            last_seen: state
                .loss
                .filter(|_| node.retired.is_none())
                .and_then(|_| self.session.agent.membership.get_last_seen(&node.name)),
            node: node.name.clone(),
            status,
            reason,
            ranges,
            gaps,
        }
    }
}

impl NodeState {
    /// Each reply repeats the node's gaps, which may have grown. One entry is kept per reason, path and round.
    fn add_reported_gaps(&mut self, gaps: Vec<Gap>, round: Option<Round>) {
        let get_key = |gap: &Gap| (gap.reason, gap.path.clone());
        let latest_indexes: HashMap<_, usize> = self.gaps.iter().map(get_key).zip(0..).collect();
        for gap in gaps {
            match latest_indexes
                .get(&get_key(&gap))
                .map(|&index| &mut self.gaps[index])
            {
                Some(known) if known.window == gap.window => {}
                Some(known) if known.round == round => {
                    known.window.since = known.window.since.min(gap.window.since);
                    known.window.until = known.window.until.max(gap.window.until);
                }
                _ => self.gaps.push(Gap { round, ..gap }),
            }
        }
    }

    fn is_complete(&self) -> bool {
        self.loss.is_none() && self.gaps.iter().all(is_retention_gap)
    }
}

pub(super) fn build_refused_coverage(
    inventory: &Inventory,
    window: Window,
    now: Micros,
) -> Coverage {
    let build_node = |node: &Node| NodeCoverage {
        services: Vec::new(),
        assumed: Vec::new(),
        last_seen: None,
        node: node.name.clone(),
        status: NodeStatus::Missing,
        reason: Some(GapReason::Overloaded),
        ranges: Vec::new(),
        gaps: vec![build_gap(bound_window(window, now), GapReason::Overloaded)],
    };
    Coverage {
        window,
        timeline_window: None,
        nodes: inventory.nodes.iter().map(build_node).collect(),
    }
}

fn build_gap(window: Window, reason: GapReason) -> Gap {
    Gap {
        window,
        reason,
        path: None,
        round: None,
        detail: None,
    }
}

fn is_retention_gap(gap: &Gap) -> bool {
    gap.reason == GapReason::BeforeOldestLog
}

/// That logs do not reach back into the lookback or the margin is not worth a gap.
fn clip_retention_gap(gap: &Gap, window: Window) -> Option<Gap> {
    let window = if is_retention_gap(gap) {
        find_overlap(gap.window, window)?
    } else {
        gap.window
    };
    Some(Gap {
        window,
        ..gap.clone()
    })
}

/// Ends `window` at `now` if it has no upper bound.
fn bound_window(window: Window, now: Micros) -> Window {
    Window {
        until: if window.until == Micros::MAX {
            now.max(window.since)
        } else {
            window.until
        },
        ..window
    }
}

fn find_overlap(first: Window, second: Window) -> Option<Window> {
    Some(first.intersect(second)).filter(|window| window.since < window.until)
}

fn get_lifetime(node: &Node) -> Window {
    Window {
        since: node.oldest_log.unwrap_or(Micros::MIN),
        until: node.retired.unwrap_or(Micros::MAX),
    }
}
