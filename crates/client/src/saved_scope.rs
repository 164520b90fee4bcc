//! What the results of `--from` inherit from the saved results that they are computed from.

use foldhash::HashMap;
use insitu_model::coverage::{GapReason, NodeStatus};
use insitu_model::record::{Record, Status, Summary};
use insitu_query::Micros;
use insitu_query::time::Window;

pub struct SavedScope {
    /// Contains the saved windows and events.
    pub window: Window,
    /// Name the saved queries.
    pub notices: Vec<String>,
    /// Why a saved result is truncated.
    pub truncation: Option<String>,
    /// The access groups that the saved results were limited to.
    pub groups: Option<Vec<String>>,
    /// The status and the reason of each node that no saved result has searched.
    pub unsearched_nodes: HashMap<String, (NodeStatus, Option<GapReason>)>,
    /// By its ID, the number of events of each trace that was saved with all of them.
    pub whole_traces: HashMap<String, usize>,
}

impl SavedScope {
    /// Gives `window` the saved bounds in place of absent ones.
    pub fn fill_window(&self, window: &mut Window) {
        if window.since == Micros::MIN && self.window.since < window.until {
            window.since = self.window.since;
        }
        if window.until == Micros::MAX && self.window.until > window.since {
            window.until = self.window.until;
        }
    }

    pub(crate) fn amend_record(&self, record: &mut Record) {
        match record {
            Record::Trace(trace) => {
                let event_count = self.whole_traces.get(&trace.trace_id);
                trace.is_whole &= event_count.is_some_and(|count| *count <= trace.events.len())
            }
            Record::Row(row) => row.is_partial |= self.truncation.is_some(),
            Record::Summary(summary) if summary.status != Status::Refused => {
                self.amend_summary(summary)
            }
            _ => {}
        }
    }

    fn amend_summary(&self, summary: &mut Summary) {
        summary.notices.splice(..0, self.notices.iter().cloned());
        summary.groups.clone_from(&self.groups);
        if let Some(reason) = &self.truncation {
            summary.status = Status::Truncated;
            summary.reason.get_or_insert_with(|| reason.clone());
            summary.count.exact = false;
        }
        for node in &mut summary.coverage.nodes {
            // A window that lies outside a missing node's gap leaves it complete.
            if let Some(&(status, reason)) = self.unsearched_nodes.get(&node.node)
                && status.is_failed() == node.status.is_failed()
            {
                (node.status, node.reason) = (status, reason);
                node.ranges.clear();
            }
        }
    }
}
