//! What the roster means for a pass: the terminated nodes, whose gaps act like those of deleted logs, and the nodes
//! that an unconfirmed roster may lack.

use super::{Manifest, bound_window, build_gap, get_lifetime};
use crate::engine::plan::NodeScope;
use crate::engine::planner::{may_refute_absence, plan_query};
use crate::session::Session;
use insitu_model::coverage::{DeletedContent, Gap, GapReason, NodeCoverage, NodeStatus};
use insitu_model::request::Operation;
use insitu_protocol::statement::is_administrative;
use insitu_query::Micros;
use insitu_query::time::Window;
use insitu_trust::{Node, SHUTDOWN_DURATION, Termination, format_time};
use std::collections::HashMap;
use std::sync::Arc;

const UNCONFIRMED_CAUSE: &str =
    "the list of nodes is unconfirmed: no majority of the registrars answers, so it may lack nodes";

#[derive(Clone, Default)]
pub(super) struct RosterGaps {
    /// Each with the time of its logs.
    terminated: Vec<(Node, DeletedContent)>,
    /// The time in which nodes may have had logs whose records have expired, if the query reads any of it.
    pub expired_window: Option<Window>,
    /// Why the result may lack a node that it does not list, or lines of one that it has counted.
    pub doubt: Option<String>,
}

impl RosterGaps {
    pub fn new(session: &Session) -> RosterGaps {
        let (request, terminations) = (session.get_request(), &session.inventory.terminations);
        let mut doubt = (session.start.parameters.is_unconfirmed).then(|| UNCONFIRMED_CAUSE.into());
        if is_administrative(&request.operation) || session.inventory.registry.is_none() {
            return RosterGaps {
                doubt,
                ..RosterGaps::default()
            };
        }
        let lookback = request.options.lookback;
        let searched_window = match &request.operation {
            Operation::Context { key, .. } => Window::at(key.time).widen(lookback, lookback),
            _ => session.leaf.get_searched_window(),
        };
        let read_window = match request.operation {
            Operation::Traces { .. } | Operation::Trace { .. } => {
                searched_window.unite(session.leaf.get_timeline_window())
            }
            _ => searched_window,
        };
        let build_node = |record: &Arc<Termination>| {
            let until = record.get_gap_end()?;
            let lifetime = Window {
                until,
                ..get_lifetime(&record.node)
            };
            lifetime.overlaps(read_window).then(|| Node {
                retired: Some(until),
                ..record.node.clone()
            })
        };
        let nodes = Vec::from_iter(terminations.records.iter().filter_map(build_node));
        let started = session.start.parameters.started;
        let scopes = plan_query(request, &session.leaf.statement, &nodes, started).scopes;
        let build_entry = |(node, scope): (Node, NodeScope)| {
            let content = DeletedContent {
                window: get_lifetime(&node),
                path: None,
                is_hole: false,
                may_match: scope != NodeScope::TimelinesOnly
                    && get_lifetime(&node).overlaps(searched_window),
            };
            let is_excluded = matches!(scope, NodeScope::Excluded | NodeScope::Deselected { .. });
            (!is_excluded).then_some((node, content))
        };
        let terminated = Vec::from_iter(nodes.into_iter().zip(scopes).filter_map(build_entry));
        if let Some(resume) = &session.query.resume
            && let Some((node, _)) =
                (terminated.iter()).find(|it| it.0.admission_serial > resume.lost.serial)
        {
            doubt.get_or_insert(format!(
                "node {} was terminated while the query ran",
                node.name
            ));
        }
        // The horizon does not show whether its node has left by itself.
        let expired_window = terminations.horizon.map(|end| Window {
            since: Micros::MIN,
            until: end.saturating_add(SHUTDOWN_DURATION),
        });
        RosterGaps {
            terminated,
            expired_window: expired_window.filter(|window| window.overlaps(searched_window)),
            doubt,
        }
    }

    pub fn list_windows(&self) -> impl Iterator<Item = Window> {
        let windows = self.terminated.iter().map(|(_, content)| content.window);
        windows.chain(self.expired_window)
    }

    /// Forgets what lies outside `window`.
    pub fn limit_to_window(&mut self, window: Window) {
        (self.terminated).retain(|(_, content)| content.window.overlaps(window));
        self.expired_window.take_if(|it| !it.overlaps(window));
    }

    /// Declares that any event of a terminated node can change the count.
    pub fn count_all_terminations(&mut self) {
        (self.terminated.iter_mut()).for_each(|(_, content)| content.may_match = true);
    }

    pub fn list_notices(&self) -> impl Iterator<Item = String> {
        let describe_horizon = |window: Window| {
            format!(
                "nodes that were terminated until {} are no longer listed, and their logs are lost",
                format_time(window.until)
            )
        };
        (self.doubt.clone().into_iter()).chain(self.expired_window.map(describe_horizon))
    }
}

impl Manifest {
    /// The times in which a terminated node's event may refute a match, as a leaf reports them for its deleted logs.
    pub(super) fn list_terminated_times(&self, needs_every_node: bool) -> Vec<Window> {
        let (statement, options) = (
            &self.session.leaf.statement,
            &self.session.get_request().options,
        );
        if !statement.is_refutable() {
            return Vec::new();
        }
        let nodes = self.roster_gaps.terminated.iter();
        let nodes =
            nodes.filter(|(node, _)| needs_every_node || may_refute_absence(statement, node));
        let windows =
            (nodes.map(|(_, content)| content.window)).chain(self.roster_gaps.expired_window);
        let widen = |it: Window| it.widen(options.margin, options.margin.max(options.lookback));
        windows.map(widen).collect()
    }

    /// Takes the coverage of each index, removes the vacant ones, and adds the terminated nodes. A name that was reused
    /// has one entry. A doubt is a gap of the coordinator's node.
    pub(super) fn add_roster_coverage(&self, nodes: &mut Vec<NodeCoverage>, end: Micros) {
        if let Some(cause) = &self.roster_gaps.doubt {
            let node = &mut nodes[self.session.own_node as usize];
            let window = bound_window(self.session.get_request().window, end);
            node.gaps.push(Gap {
                detail: Some(cause.clone()),
                ..build_gap(window, GapReason::Inventory)
            });
            if !node.status.is_failed() {
                (node.status, node.reason) = (NodeStatus::Partial, Some(GapReason::Inventory));
            }
        }
        let mut entries = self.session.get_nodes().iter();
        nodes.retain(|_| entries.next().is_some_and(|entry| !entry.is_vacant()));
        if self.roster_gaps.terminated.is_empty() {
            return;
        }
        let names = nodes.iter().map(|node| node.node.clone());
        let mut indexes: HashMap<String, usize> = names.zip(0..).collect();
        for (node, content) in &self.roster_gaps.terminated {
            let index = *indexes.entry(node.name.clone()).or_insert(nodes.len());
            if index == nodes.len() {
                nodes.push(NodeCoverage {
                    node: node.name.clone(),
                    status: NodeStatus::Terminated,
                    reason: None,
                    ranges: Vec::new(),
                    gaps: Vec::new(),
                    deleted: Vec::new(),
                    services: Vec::new(),
                    assumed: Vec::new(),
                    last_seen: None,
                });
            }
            nodes[index].deleted.push(content.clone());
        }
        for record in &self.session.inventory.terminations.records {
            if let Some(node) = indexes
                .get(&record.node.name)
                .map(|index| &mut nodes[*index])
                && matches!(node.status, NodeStatus::Terminated | NodeStatus::Complete)
                && !node.deleted.is_empty()
            {
                node.last_seen = node.last_seen.max(record.node.retired);
            }
        }
    }
}
