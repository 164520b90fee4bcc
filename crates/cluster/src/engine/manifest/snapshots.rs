//! How far the nodes' snapshots reach in a window that has not ended yet.
//!
//! A node that the query reaches late has lines from a time that the others have not searched. Those lines stay in the
//! result, but extend no coverage.

use super::{Manifest, NodeState};
use insitu_join::OffsetPeriod;
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, Window};

/// A snapshot is *late* if it follows the first by more.
const MAX_SNAPSHOT_DELAY: Micros = 500 * MILLISECOND;

impl Manifest {
    /// The time of each counted node's snapshot on its own clock, and on the coordinator's.
    fn list_snapshot_times(&self) -> impl Iterator<Item = (Micros, Micros)> {
        let started = self.session.start.parameters.started;
        self.nodes.iter().filter_map(move |state: &NodeState| {
            let time = state.snapshot_time?;
            let period =
                (state.clock_offset.as_ref()).and_then(|offset| offset.find_nearest_period(time));
            let corrected = time.saturating_sub(period.map_or(0, OffsetPeriod::get_least_offset));
            // A time after its reply shows only that the two clocks differ.
            let is_plausible = corrected
                <= state
                    .report_time
                    .saturating_add(self.session.resources.config.clock_skew);
            let corrected = if is_plausible {
                corrected.min(state.report_time)
            } else {
                started
            };
            Some((time, corrected.max(started)))
        })
    }

    /// The times that only late snapshots reach, on the coordinator's clock.
    pub fn find_late_window(&self) -> Option<Window> {
        let list_times = || self.list_snapshot_times().map(|times| times.1);
        let since = list_times().min()?.saturating_add(MAX_SNAPSHOT_DELAY);
        let last_time = list_times().max()?;
        (last_time > since).then(|| Window {
            since,
            until: last_time.saturating_add(self.session.resources.config.clock_skew),
        })
    }

    /// The time of the last snapshot. A late one counts as if its node had taken it with the first.
    pub fn find_snapshot_end(&self) -> Option<Micros> {
        let first_time = self.list_snapshot_times().map(|times| times.1).min()?;
        let remove_delay =
            |(time, corrected): (Micros, Micros)| match corrected.saturating_sub(first_time) {
                ..=MAX_SNAPSHOT_DELAY => time,
                delay => time.saturating_sub(delay),
            };
        self.list_snapshot_times().map(remove_delay).max()
    }

    /// Whether the window has no end, or one that no clock within the bound had reached when the query started.
    pub fn is_window_open(&self) -> bool {
        let started = self.session.start.parameters.started;
        self.session.get_request().window.until
            > started.saturating_add(self.session.resources.config.clock_skew)
    }
}
