//! Ends a late node's share of an open window where the other nodes' ends, so that its lines do not outweigh theirs.

use super::Leaf;
use insitu_model::late_lines::LateLines;
use insitu_model::store::Snapshot;
use insitu_protocol::QueryAge;
use insitu_query::Micros;
use insitu_query::time::Window;
use xxhash_rust::xxh3::xxh3_64_with_seed;

impl Leaf {
    /// The bound on the difference between two clocks. `--clock-skew` can only raise it.
    pub fn get_max_clock_skew(&self) -> Micros {
        (self.request.options.clock_skew.unwrap_or(0)).max(self.resources.config.clock_skew)
    }

    /// The time since the coordinator started the query. Without a measurement, the clocks are assumed to agree.
    pub fn measure_query_age(&self) -> Micros {
        match self.start.start_uptime {
            Some(start) => (self.resources.uptimes.get_uptime().time).saturating_sub(start.time),
            None => {
                (self.resources.runtime.get_time()).saturating_sub(self.start.parameters.started)
            }
        }
    }

    /// See [`insitu_protocol::LeafReport::query_age`].
    pub(super) fn report_query_age(&self) -> Option<QueryAge> {
        (self.start.parameters.excludes_late_lines).then(|| match self.start.start_uptime {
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
        if let Some(late_lines) = late_lines {
            snapshot.exclude_late_lines(late_lines);
        }
    }

    /// A lower bound of the time from the first coordinator's start to this one's. Neither their clocks nor the client's
    /// timer, which includes the wait for admission, gives one alone.
    fn get_resumption_delay(&self) -> Micros {
        let parameters = self.start.parameters;
        let delay = parameters
            .started
            .saturating_sub(parameters.get_first_start());
        (delay.saturating_sub(self.get_max_clock_skew()))
            .min(parameters.client_elapsed)
            .max(0)
    }

    fn find_late_lines(&self, snapshot: &dyn Snapshot) -> Option<LateLines> {
        let query_age = (self.measure_query_age()).saturating_add(self.get_resumption_delay());
        let delay = query_age.saturating_sub(self.get_max_clock_skew());
        let now = self.resources.runtime.get_time();
        (self.start.parameters.excludes_late_lines && delay > 0).then(|| LateLines {
            window: Window {
                since: now.saturating_sub(delay),
                until: now,
            },
            listed_lengths: snapshot.list_earlier_lengths(query_age),
        })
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
