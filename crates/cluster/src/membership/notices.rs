//! Adds what a node knows to be wrong with itself or with the fleet to its share of each result.

use super::{Membership, State, is_recent};
use insitu_model::coverage::{Gap, GapReason};
use insitu_model::store::SnapshotReport;
use insitu_protocol::InventoryVersion;
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, MINUTE, SECOND, Window, format_duration};
use insitu_trust::{EXPIRY_NOTICE_PERIOD, is_roster_serial};
use tokio::time::Instant;

/// A problem that peers report for as long as it lasts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Finding {
    /// Another process runs with this node's credential.
    Clone,
    /// Neither this node nor `node` can adopt the other's inventory.
    Conflict { node: String },
    /// `node` reads this node's stream at `path` too.
    SharedStream { path: String, node: String },
}

impl Finding {
    fn describe(&self) -> String {
        match self {
            Finding::Clone => {
                "a second machine runs with this node's credential, and its logs are not searched; \
                 stop its agent, or give it a name of its own with `insitu node add`"
                    .into()
            }
            Finding::Conflict { node } => format!(
                "the inventory of {node} conflicts with this node's, since they come from different copies of \
                 the operator's directory; run `insitu node pull`"
            ),
            Finding::SharedStream { path, node } => format!(
                "{node} also reads {path}, so a query starts twice to return its lines from only one node; remove \
                 it from one node's sources"
            ),
        }
    }
}

impl State {
    pub(super) fn add_finding(&mut self, finding: Finding) {
        self.findings.retain(|_, confirmed| is_recent(*confirmed));
        if !self.findings.contains_key(&finding) {
            tracing::warn!("{}", finding.describe());
        }
        self.findings.insert(finding, Instant::now());
    }
}

impl Membership {
    /// Records that `peer` finds another process at this node's address.
    pub(super) fn report_clone(&self, peer: &str) {
        if !self.status.is_clone() {
            tracing::error!(
                peer,
                "this node's address leads to another agent with the same credential, so no query reads this \
                 machine's logs; give it a name of its own with `insitu node add`"
            );
        }
        *self.status.last_clone_report.lock() = Some(Instant::now());
    }

    /// Whether another node has been found to read one of this node's streams.
    pub fn has_shared_streams(&self) -> bool {
        let findings = &self.state.lock().findings;
        (findings.keys()).any(|finding| matches!(finding, Finding::SharedStream { .. }))
    }

    /// Amends this node's first `report` in a query over `window`, which a coordinator with inventory `version`
    /// started at `started` by its own clock. A limited user has `readable_paths`, and learns of no other stream.
    ///
    /// Returns whether it has added a notice about the clock.
    pub fn amend_report(
        &self,
        report: &mut SnapshotReport,
        version: InventoryVersion,
        started: Micros,
        window: Window,
        readable_paths: Option<&[String]>,
    ) -> bool {
        let now = self.runtime.get_time();
        let (inventory, own_version) = self.get_inventory();
        let mut add_gap = |detail: String| {
            report.gaps.push(Gap {
                window,
                reason: GapReason::Inventory,
                path: None,
                round: None,
                detail: Some(detail),
            });
        };
        // The registrars tell a coordinator with a roster whether that is current.
        let node_hash = match inventory.roster_hash {
            None => own_version.node_hash,
            Some(_) if is_roster_serial(version.serial) => version.node_hash,
            Some(_) => inventory.hash_nodes(),
        };
        if node_hash != version.node_hash {
            let detail = format!(
                "the coordinator has inventory {}, but inventory {} adds or changes nodes; repeat the query",
                version.serial, own_version.serial
            );
            add_gap(detail.clone());
            report.notices.push(detail);
        }
        if self.status.is_clone() {
            add_gap(
                "this node's address leads to a second machine, and its logs are not searched"
                    .into(),
            );
        }
        let state = self.state.lock();
        for (finding, _) in state.findings.iter().filter(|(_, time)| is_recent(**time)) {
            if let Finding::Conflict { node } = finding
                && inventory.find_node(node).is_none()
            {
                add_gap(format!("node {node} runs, but is not in the inventory"));
            }
            if *finding == Finding::Clone {
                add_gap("a second machine runs as this node, and its logs are not searched".into());
            }
            let is_hidden = matches!(finding, Finding::SharedStream { path, .. }
                if readable_paths.is_some_and(|paths| !paths.contains(path)));
            report
                .notices
                .extend((!is_hidden).then(|| finding.describe()));
        }
        let offset = state.clocks.get_offset(now);
        let is_clock_off = offset.saturating_abs() > self.clock_skew;
        if is_clock_off {
            report.notices.push(self.describe_offset(offset));
            // A clock that was set back has left lines after its own time.
            let corrected_time = now.saturating_sub(offset).min(started);
            report.snapshot_time = report.snapshot_time.max(corrected_time);
        }
        let expiry = self.verifier.get_certificate_expiry();
        if expiry.saturating_sub(now) < EXPIRY_NOTICE_PERIOD {
            (report.notices).extend(inventory.describe_expiry(&self.node, expiry, now));
        }
        is_clock_off
    }

    fn describe_offset(&self, offset: Micros) -> String {
        let magnitude = offset.saturating_abs();
        let unit = match magnitude {
            ..MINUTE => 10 * MILLISECOND,
            _ => SECOND,
        };
        format!(
            "clock is {} {} those of its peers, beyond the {} bound, so its lines may fall outside the window",
            format_duration(magnitude.saturating_add(unit / 2) / unit * unit),
            if offset > 0 { "ahead of" } else { "behind" },
            format_duration(self.clock_skew)
        )
    }
}
