//! The part of a manifest that the client carries to the coordinator that resumes its query.

use super::{Manifest, NodeState, build_gap, is_retention_gap};
use insitu_model::coverage::{Gap, GapReason};
use insitu_model::request::Operation;
use insitu_protocol::{FileLength, Loss, Losses, NodeIndex, Resume};
use insitu_query::Micros;
use insitu_query::time::Window;
use insitu_trust::{FIRST_ROSTER_SERIAL, Node};
use std::collections::HashMap;

/// The signed query carries the gaps to every node. Past this many, each node has one gap that spans all its own.
const MAX_CARRIED_GAPS: usize = 100;

impl Manifest {
    pub fn describe_losses(&self) -> Losses {
        let resume = self.session.query.resume.as_ref();
        let mut losses = Losses {
            nodes: self.list_losses(),
            query_id: self.session.query.id,
            first_started: Some(self.session.start.parameters.get_first_start()),
            node_count: self.session.start.parameters.node_count,
            serial: self.session.start.parameters.inventory.serial,
            file_digests: resume.map_or_else(Default::default, |it| it.lost.file_digests.clone()),
            ..Losses::default()
        };
        for (node, state) in (0..).zip(&self.nodes) {
            (losses.file_digests).extend(state.file_digest.map(|digest| (node, digest)));
            let mut gaps = self.list_partial_gaps(node);
            if losses.gaps.len() + gaps.len() > MAX_CARRIED_GAPS {
                let window = gaps.iter().map(|gap| gap.window).reduce(Window::unite);
                gaps = Vec::from_iter(window.map(|window| build_gap(window, gaps[0].reason)));
            }
            losses.gaps.extend(gaps.into_iter().map(|gap| (node, gap)));
        }
        losses
    }

    /// By the name of each node that has reported any.
    pub fn take_file_lengths(&mut self) -> Vec<(String, Vec<FileLength>)> {
        (self.nodes.iter_mut().zip(self.session.get_nodes()))
            .filter(|(state, _)| !state.file_lengths.is_empty())
            .map(|(state, node)| (node.name.clone(), std::mem::take(&mut state.file_lengths)))
            .collect()
    }

    /// See [`insitu_protocol::LeafReport::lacks_file_list`].
    pub fn lacks_file_list(&self, node: NodeIndex) -> bool {
        (self.nodes.get(node as usize)).is_some_and(|state| state.lacks_file_list)
    }

    /// Whether the query is resumed, and some node cannot tell what it has lost since the first coordinator's snapshot.
    pub fn has_unchecked_node(&self) -> bool {
        let Some(resume) = &self.session.query.resume else {
            return false;
        };
        let lacks_digest = |(node, state): (NodeIndex, &NodeState)| {
            state.snapshot_time.is_some() && !resume.lost.file_digests.contains_key(&node)
        };
        !matches!(
            self.session.get_request().operation,
            Operation::Context { .. }
        ) && (0..).zip(&self.nodes).any(lacks_digest)
    }

    /// Gives the lost nodes that the first coordinator has counted their ranges back, unless one of those is unknown.
    /// Returns whether the ranges include all of the first count.
    pub fn restore_first_ranges(&mut self) -> bool {
        let Some(resume) = &self.session.query.resume else {
            return true;
        };
        let is_lost = |(_, state): &(NodeIndex, &mut NodeState)| {
            state.snapshot_time.is_none() && matches!(state.loss, Some((_, Some(_))))
        };
        let lost = Vec::from_iter((0..).zip(&mut self.nodes).filter(is_lost));
        let has_known_ranges = lost.iter().all(|(node, state)| {
            resume.lost.file_digests.contains_key(node)
                && state.earlier_gaps.iter().all(|gap| {
                    gap.path.is_some() || gap.round.is_some() || gap.reason == GapReason::Gone
                })
        });
        for (_, state) in lost.into_iter().filter(|_| has_known_ranges) {
            state.snapshot_time = Some(get_first_start(resume));
        }
        has_known_ranges
    }

    /// The node's name and the window of each `gone` gap.
    pub fn list_lost_windows(&self) -> Vec<(&str, Window)> {
        let mut windows = Vec::new();
        for (state, node) in self.nodes.iter().zip(self.session.get_nodes()) {
            let gaps = state
                .gaps
                .iter()
                .filter(|gap| gap.reason == GapReason::Gone);
            windows.extend(gaps.map(|gap| (node.name.as_str(), gap.window)));
        }
        windows
    }

    /// The gaps that make `node` partial, apart from its loss.
    fn list_partial_gaps(&self, node: NodeIndex) -> Vec<Gap> {
        let state = &self.nodes[node as usize];
        if state.is_complete() {
            return Vec::new();
        }
        let node = &self.session.get_nodes()[node as usize];
        // Only the gap of the loss depends on the end.
        let gaps = self.list_gaps(node, state, self.get_range(state), Window::ALL.until);
        let gaps = gaps.into_iter().skip(usize::from(state.loss.is_some()));
        gaps.filter(|gap| !is_retention_gap(gap)).collect()
    }
}

/// When the first coordinator started the query. If that runs an earlier release, only the client's time is known.
pub(super) fn get_first_start(resume: &Resume) -> Micros {
    resume.lost.first_started.unwrap_or(resume.started)
}

/// Gives `nodes` what the records of earlier coordinators have `lost`.
pub(super) fn restore_losses(nodes: &mut [NodeState], entries: &[Node], lost: &Losses) {
    let is_added = |&(index, entry): &(NodeIndex, &Node)| {
        index >= lost.node_count || entry.admission_serial > lost.serial.max(FIRST_ROSTER_SERIAL)
    };
    let added = (0..).zip(entries).filter(is_added).map(|(node, _)| Loss {
        node,
        reason: GapReason::Inventory,
        round: None,
    });
    let is_included = |state: &&mut NodeState| !state.is_excluded;
    for loss in lost.nodes.iter().copied().chain(added) {
        if let Some(state) = nodes.get_mut(loss.node as usize).filter(is_included) {
            state.loss = Some((loss.reason, loss.round));
        }
    }
    for (node, gap) in &lost.gaps {
        if let Some(state) = nodes.get_mut(*node as usize).filter(is_included) {
            state.earlier_gaps.push(gap.clone());
        }
    }
}

/// Adds `earlier_gaps` to `gaps`. One that the node still reports, with the same reason and path, is listed once.
pub(super) fn add_earlier_gaps(gaps: &mut Vec<Gap>, earlier_gaps: &[Gap]) {
    if earlier_gaps.is_empty() {
        return;
    }
    let get_key = Gap::get_key;
    let indexes: HashMap<_, usize> = gaps.iter().map(get_key).zip(0..).collect();
    for gap in earlier_gaps {
        match indexes.get(&get_key(gap)) {
            Some(&index) => gaps[index].window = gaps[index].window.unite(gap.window),
            None => gaps.push(gap.clone()),
        }
    }
}
