//! Ends a late node's share of an open window where the other nodes' ends, so that its lines do not outweigh theirs.

use super::Leaf;
use insitu_model::coverage::{Gap, GapReason};
use insitu_model::late_lines::LateLines;
use insitu_model::store::{Snapshot, SnapshotReport};
use insitu_protocol::QueryAge;
use insitu_protocol::statement::has_open_window;
use insitu_query::Micros;
use insitu_query::time::Window;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const OUTDATED_CALLER_DETAIL: &str = "the query reached the node late through an agent of an earlier release, so it has the \
    lines that were written meanwhile; upgrade all agents, or use `--until now`";

impl Leaf {
    /// The bound on the difference between two clocks. `--clock-skew` can only raise it.
    pub fn get_max_clock_skew(&self) -> Micros {
        (self.request.options.clock_skew.unwrap_or(0)).max(self.resources.config.clock_skew)
    }

    /// The time since the coordinator started the query.
    pub fn measure_query_age(&self) -> Micros {
        self.resources.estimate_query_age(&self.start)
    }

    /// See [`insitu_protocol::LeafReport::query_age`].
    pub(super) fn report_query_age(&self) -> Option<QueryAge> {
        if !self.start.parameters.excludes_late_lines {
            // The coordinator takes a late node without an age for one that has kept its late lines.
            let has_no_lines = |late_lines: &LateLines| late_lines.listed_lengths.is_empty();
            return (self.get_late_lines().is_some_and(has_no_lines)).then_some(QueryAge::Measured);
        }
        Some(match self.start.start_uptime {
            Some(_) => QueryAge::Measured,
            None => QueryAge::Assumed(self.measure_query_age()),
        })
    }

    /// Call it right after opening `snapshot`. `bounds_hash` names the bounds that it was reopened with.
    pub(super) fn exclude_late_lines(&self, snapshot: &dyn Snapshot, bounds_hash: Option<u64>) {
        let late_lines = self.late_lines.get_or_init(|| match bounds_hash {
            Some(hash) => self.load_snapshot_state(self.get_late_lines_key(hash)),
            None => self.find_late_lines(snapshot),
        });
        if let Some(late_lines) = late_lines
            && self.start.parameters.excludes_late_lines
        {
            snapshot.exclude_late_lines(late_lines);
        }
        if self.ends_at_start() {
            snapshot.check_window_end(self.request.window.until);
        }
    }

    /// Whether the window ends about when the client has started the query, as with `--until now`.
    fn ends_at_start(&self) -> bool {
        let (parameters, skew) = (self.start.parameters, self.get_max_clock_skew());
        let start = Window::at(parameters.started).widen(parameters.client_elapsed, 0);
        start.widen(skew, skew).contains(self.request.window.until)
    }

    /// A lower bound of the time from the first coordinator's start to this one's. Neither their clocks nor the client's
    /// timer, which includes the wait for admission, gives one alone.
    fn get_resumption_delay(&self) -> Micros {
        // Lines that the first snapshot had can be dated within that time, and a reversed result still lacks them.
        if self.request.options.is_reversed {
            return 0;
        }
        let parameters = self.start.parameters;
        let delay = parameters
            .started
            .saturating_sub(parameters.get_first_start());
        (delay.saturating_sub(self.get_max_clock_skew()))
            .min(parameters.client_elapsed)
            .max(0)
    }

    fn find_late_lines(&self, snapshot: &dyn Snapshot) -> Option<LateLines> {
        let (parameters, skew) = (self.start.parameters, self.get_max_clock_skew());
        let correction = if parameters.excludes_late_lines {
            self.get_resumption_delay()
        } else if has_open_window(&self.request, parameters.started.saturating_add(skew)) {
            self.resources
                .membership
                .get_clock_offset()
                .saturating_neg()
        } else {
            return None;
        };
        let query_age = self.measure_query_age().saturating_add(correction);
        let delay = query_age.saturating_sub(skew);
        let now = self.resources.runtime.get_time();
        (delay > 0).then(|| LateLines {
            window: Window {
                since: now.saturating_sub(delay),
                until: now,
            },
            listed_lengths: snapshot.list_earlier_lengths(query_age),
        })
    }

    /// Ends `report` where the late lines start. An agent of an earlier release on the route cannot state the
    /// query's age, so they then stay, and are a gap.
    pub(super) fn report_late_lines(&self, report: &mut SnapshotReport) {
        let Some(late_lines) = self.get_late_lines() else {
            return;
        };
        if self.start.parameters.excludes_late_lines || late_lines.listed_lengths.is_empty() {
            report.snapshot_time = report.snapshot_time.min(late_lines.window.since);
        } else {
            report.gaps.push(Gap {
                window: late_lines.window,
                // A coordinator of 0.3.0 drops a `version` gap.
                reason: GapReason::Ambiguous,
                path: None,
                round: None,
                detail: Some(OUTDATED_CALLER_DETAIL.into()),
            });
        }
    }

    pub(super) fn get_late_lines(&self) -> Option<&LateLines> {
        self.late_lines.get()?.as_ref()
    }

    /// Names the late lines beside the bounds with `bounds_hash`, which several queries can have.
    pub(super) fn get_late_lines_key(&self, bounds_hash: u64) -> u64 {
        let start = self.start.parameters.get_first_start();
        xxh3_64_with_seed(&start.to_le_bytes(), bounds_hash)
    }
}
