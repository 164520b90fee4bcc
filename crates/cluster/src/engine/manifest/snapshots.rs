//! How far the nodes' snapshots reach in a window that has not ended yet.
//!
//! A node that the query reaches late leaves out the lines from a time that the others have not searched, and reports
//! the start of that time as that of its snapshot. If it cannot do so, it has a gap.

use super::{Manifest, NodeState, build_gap};
use insitu_join::OffsetPeriod;
use insitu_model::coverage::{Gap, GapReason};
use insitu_model::record::ResultClocks;
use insitu_model::request::Operation;
use insitu_protocol::{LeafReport, NodeIndex, QueryAge};
use insitu_query::Micros;
use insitu_query::time::Window;
use std::collections::BTreeMap;
use std::collections::HashMap;

const IMPLAUSIBLE_CLOCK_DETAIL: &str = "the node's clock is not measured and differs from the coordinator's by more than \
    `clock_skew`, so the query's start is unknown there; `--until now` decides it";
const OUTDATED_AGENT_DETAIL: &str = "the query reached the node late, and an agent of an earlier release on its route includes the \
    lines that were written meanwhile; upgrade all agents, or use `--until now`";

/// When a pass first took a node's first reply. Later passes take the same reply again, and must judge it alike.
#[derive(Clone, Copy, Default)]
pub(in crate::engine) struct ReportArrival {
    /// On the coordinator's clock.
    time: Micros,
    query_age: Micros,
}

/// By node and the time of its snapshot.
pub(in crate::engine) type ReportArrivals = HashMap<(NodeIndex, Micros), ReportArrival>;

impl Manifest {
    /// Call it before [`Self::add_first_report`].
    pub fn record_arrival(
        &mut self,
        node: NodeIndex,
        report: &LeafReport,
        arrivals: &mut ReportArrivals,
    ) {
        let arrival = arrivals.entry((node, report.store.snapshot_time));
        self.nodes[node as usize].arrival = *arrival.or_insert_with(|| ReportArrival {
            time: self.session.resources.runtime.get_time(),
            query_age: self.session.leaf.measure_query_age(),
        });
    }

    /// See [`insitu_model::record::Summary::clocks`].
    pub fn build_search_clocks(&self) -> Option<ResultClocks> {
        let (config, request) = (&self.session.resources.config, self.session.get_request());
        if !matches!(request.operation, Operation::Search { .. })
            || request.options.clock_skew.is_some()
        {
            return None;
        }
        let nodes = self.session.get_nodes().iter().zip(&self.nodes);
        let offsets = BTreeMap::from_iter(nodes.filter_map(|(node, state)| {
            let offset = state.clock_offset.as_ref()?;
            Some((node.name.clone(), offset.into()))
        }));
        (!offsets.is_empty() || config.clock_skew != ResultClocks::DEFAULT_SKEW).then(|| {
            ResultClocks {
                skew: config.clock_skew,
                reference: config.node.clone(),
                offsets,
            }
        })
    }

    /// The time of the snapshot of a counted node, on the coordinator's clock.
    fn find_snapshot_time(&self, state: &NodeState) -> Option<Micros> {
        let started = self.session.start.parameters.started;
        let time = state.snapshot_time?;
        let period =
            (state.clock_offset.as_ref()).and_then(|offset| offset.find_nearest_period(time));
        let corrected = time.saturating_sub(period.map_or(0, OffsetPeriod::get_least_offset));
        // A time after its reply shows only that the two clocks differ.
        let skew = self.session.resources.config.clock_skew;
        let is_plausible = corrected <= state.arrival.time.saturating_add(skew);
        Some(match is_plausible {
            true => corrected.min(state.arrival.time).max(started),
            false => started,
        })
    }

    /// Adds a gap to the first `report` of `node` if that may have left out too many lines, or too few.
    pub(super) fn check_query_age(&self, node: NodeIndex, report: &mut LeafReport) {
        let leaf = &self.session.leaf;
        let parameters = self.session.start.parameters;
        let skew = leaf.get_max_clock_skew();
        let late_time = parameters.started.saturating_add(skew);
        let state = &self.nodes[node as usize];
        let (reason, detail, window) = match report.query_age {
            Some(QueryAge::Assumed(age))
                if age < -skew || age > state.arrival.query_age.saturating_add(skew) =>
            {
                report.store.notices.push(IMPLAUSIBLE_CLOCK_DETAIL.into());
                let node_time = parameters.started.saturating_add(age);
                let window = Window::at(node_time).unite(Window::at(parameters.started));
                (GapReason::Ambiguous, IMPLAUSIBLE_CLOCK_DETAIL, window)
            }
            None if parameters.excludes_late_lines
                && self.find_snapshot_time(state) > Some(late_time) =>
            {
                let window = Window {
                    since: late_time,
                    until: report.store.snapshot_time,
                };
                (GapReason::Version, OUTDATED_AGENT_DETAIL, window)
            }
            _ => return,
        };
        report.store.gaps.push(Gap {
            detail: Some(detail.into()),
            ..build_gap(window, reason)
        });
    }

    /// The times that only some of the snapshots reach, on the coordinator's clock.
    pub fn find_late_window(&self) -> Option<Window> {
        let list_times = || {
            self.nodes
                .iter()
                .filter_map(|state| self.find_snapshot_time(state))
        };
        let window = Window {
            since: list_times().min()?,
            until: list_times().max()?,
        };
        (window.since < window.until).then_some(window)
    }

    /// The time of the last snapshot, on its node's clock.
    pub fn find_snapshot_end(&self) -> Option<Micros> {
        self.nodes
            .iter()
            .filter_map(|state| state.snapshot_time)
            .max()
    }

    /// Whether the window has no end, or one that no clock within the bound had reached when the query started.
    pub fn is_window_open(&self) -> bool {
        let started = self.session.start.parameters.started;
        self.session.get_request().window.until
            > started.saturating_add(self.session.resources.config.clock_skew)
    }
}
