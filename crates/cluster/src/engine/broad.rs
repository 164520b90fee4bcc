//! Plans the early revisions of a pattern that is broad or has a long window. No I/O. `journal/design/broad-patterns.md` has
//! the measurements behind the thresholds.
//!
//! The first revision covers only the newest range, the second adds an estimate from a sample, and then the whole
//! window is joined.

use super::cut::CutRule;
use insitu_model::record::Estimate;
use insitu_model::request::PlanOverrides;
use insitu_model::sample::TraceSample;
use insitu_query::Micros;
use insitu_query::time::{HOUR, SECOND, Window};
use std::time::Duration;

/// A node scans about two full-size hours as one slice, so only a longer window has previews on a healthy fleet.
const LONG_WINDOW_LENGTH: Micros = 3 * HOUR;
/// A join of more tuples takes several times as long as a revision for the newest range.
const BROAD_TUPLE_COUNT: u64 = 1_000_000;
/// Replaces it for a query that then reads all events of each match.
pub(super) const BROAD_SPAN_TUPLE_COUNT: u64 = 100_000;
/// Such a query is also broad with more source tuples than this, since the outlines of 300 traces take as long as a narrow join.
const BROAD_SPAN_SOURCE_COUNT: f64 = 3_000.0;
const NEWEST_SPAN_SOURCE_COUNT: f64 = 250.0;
/// The following are multiples of that count. A smaller source step reduces the others by a semi-join.
const MIN_SOURCE_FACTOR: f64 = 0.25;
/// One node takes as long to filter its tuples as the join of a broad pattern takes.
const MAX_NODE_FACTOR: f64 = 10.0;
/// The tuples of the newest range come with their counts.
const NEWEST_FACTOR: f64 = 1.0 / 16.0;
/// Below this, the exact count takes little longer than an estimate.
const MIN_ESTIMATED_FACTOR: f64 = 8.0;
const MAX_SAMPLE_FACTOR: f64 = 2.0;
/// A shorter range would cut most timelines, and would be within the clock skew.
const MIN_NEWEST_LENGTH: Micros = SECOND;
/// A range without enough matches grows by this, and one with this many times the intended tuples shrinks.
const RANGE_FACTOR: f64 = 8.0;
const MAX_RANGE_ATTEMPTS: u32 = 7;
/// A join of unfinished ranges is repeated, so it waits for the scans until the query is this many times as old.
const SCAN_WAIT_FACTOR: u32 = 4;
/// While more than one node in this many still scans, they are no stragglers.
const NODES_PER_STRAGGLER: usize = 4;
/// Only a node with a range gives a sample, so the estimate waits this long for the others.
const MAX_ESTIMATE_DELAY: Duration = Duration::from_secs(1);

/// Each range of [`Volume::list_ranges`] is this many times as long as the one before.
const RANGE_GROWTH_FACTOR: f64 = 6.0;
/// The first of them has at most the tuples and source tuples of a broad pattern divided by this.
const FIRST_RANGE_DIVISOR: f64 = 4.0;
/// Its share of the window is at most this, so that a join that is not broad has shorter ranges too.
const MAX_FIRST_SHARE: f64 = 0.01;

/// The end of a window.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct WindowEnd {
    pub since: Micros,
    /// Of the window's tuples, if those are spread evenly.
    pub share: f64,
}

/// What the passes of a pattern query have shown so far.
#[derive(Clone, Copy, Default)]
pub(super) struct EarlyRevisions {
    pub next_step: EarlyStep,
    /// The start of the newest range, once a revision has covered it.
    pub frontier: Option<Micros>,
    pub estimate: Option<Estimate>,
    /// What a join of the whole window is expected to take, from the last join of a part of it. It leaves out the outlines, which
    /// end at the deadline with the newest traces.
    pub whole_join_duration: Option<Duration>,
    /// The traces of the whole window whose outlines are expected to be needed.
    pub whole_candidate_count: f64,
    /// The number of candidates of the last join with outlines and the time for those, until [`Self::take_join_duration`].
    pub last_outlines: (usize, Duration),
    /// In the last round of outlines.
    pub seconds_per_outline: Option<f64>,
    /// A pass has joined the whole window of most nodes.
    pub has_whole_join: bool,
    /// The nodes that gave no sample.
    pub unsampled_node_count: usize,
}

impl EarlyRevisions {
    /// The part of `duration` that was not for outlines, after a join of `share` of the matches.
    pub fn take_join_duration(&mut self, duration: Duration, share: f64) -> Duration {
        let (candidate_count, outline_duration) = std::mem::take(&mut self.last_outlines);
        self.whole_candidate_count = candidate_count as f64 / share;
        duration.saturating_sub(outline_duration)
    }
}

/// What the next pass covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum EarlyStep {
    /// The newest range, if the pattern turns out to be broad.
    #[default]
    NewestRange,
    /// The same range again, with an estimate.
    Estimate,
    WholeWindow,
}

/// What the first round has shown of one node that has tuples.
pub(super) struct NodeVolume {
    pub tuple_count: u64,
    /// Contains its logs in the window. `None` if it has few tuples.
    pub extent: Option<Window>,
    /// It has counted only the tuples from this time on.
    pub frontier: Option<Micros>,
}

/// The size of a pattern's join, if each node's tuples are spread evenly over its logs.
pub(super) struct Volume {
    broad_count: f64,
    /// The query reads the outline of each match.
    pub reads_spans: bool,
    /// Expected in the whole window.
    tuple_count: f64,
    source_count: f64,
    max_node_count: f64,
    tuples_per_micro: f64,
    /// Contains the logs of the nodes with many tuples.
    extent: Option<Window>,
    /// The median of the nodes that are still scanning.
    frontier: Option<Micros>,
}

/// Searches for a range at the end of the window that has few tuples, and enough matches.
pub(super) struct RangeSearch {
    /// No range starts before this.
    min_frontier: Micros,
    end: Micros,
    length: f64,
    /// The longest length that had too few matches.
    short_length: f64,
    /// The shortest length that had too many tuples.
    long_length: f64,
    intended_count: f64,
    /// A range with more tuples saves too little.
    max_count: f64,
    attempt_count: u32,
}

/// `now` is when the query has started.
pub(super) fn is_long_window(window: Window, now: Micros) -> bool {
    window.until.min(now).saturating_sub(window.since) > LONG_WINDOW_LENGTH
}

/// The pending nodes that are responsive and not slow.
#[derive(Clone, Copy, Default)]
pub(super) struct WorkingNodes {
    pub count: usize,
    /// Of those, the ones that have finished no range yet.
    pub rangeless_count: usize,
    /// Of the whole fleet.
    pub node_count: usize,
}

/// Decides when the pass after a revision of the newest range starts. All times are ages of the query.
pub(super) struct NextPass {
    early_revisions: EarlyRevisions,
    last_revision: Duration,
    /// When many nodes were last seen working.
    last_busy_time: Duration,
}

impl NextPass {
    pub fn new(early_revisions: EarlyRevisions, last_revision: Duration) -> NextPass {
        NextPass {
            early_revisions,
            last_revision,
            last_busy_time: Duration::ZERO,
        }
    }

    /// The pass's start and its rule, as of `elapsed`.
    pub fn plan_pass(&mut self, nodes: WorkingNodes, elapsed: Duration) -> (Duration, CutRule) {
        if self.early_revisions.next_step == EarlyStep::Estimate {
            let delay = match nodes.rangeless_count {
                0 => Duration::ZERO,
                _ => MAX_ESTIMATE_DELAY,
            };
            return (self.last_revision + delay, CutRule::Prompt);
        }
        // Beside an estimate, a join of unfinished ranges shows little, and takes the disks from their scans.
        if self.early_revisions.estimate.is_some()
            && nodes.count * NODES_PER_STRAGGLER > nodes.node_count
        {
            self.last_busy_time = elapsed;
        }
        let time = match nodes.count {
            0 => self.last_revision,
            _ => (self.last_revision * SCAN_WAIT_FACTOR).max(self.last_busy_time * 2),
        };
        (time, CutRule::Responsive { query_age: elapsed })
    }
}

impl Volume {
    /// Each match has one of `source_count` of the tuples of `nodes`. `window` has ended.
    pub fn new(
        overrides: &PlanOverrides,
        window: Window,
        nodes: &[NodeVolume],
        source_count: u64,
    ) -> Volume {
        let mut volume = Volume {
            broad_count: overrides.broad_tuple_count.unwrap_or(BROAD_TUPLE_COUNT) as f64,
            reads_spans: false,
            tuple_count: 0.0,
            source_count: 0.0,
            max_node_count: 0.0,
            tuples_per_micro: 0.0,
            extent: None,
            frontier: None,
        };
        let has_extents = nodes.iter().any(|node| node.extent.is_some());
        for node in nodes {
            let mut count = node.tuple_count as f64;
            let extent = (node.extent.map(|extent| extent.intersect(window)))
                .or((!has_extents).then_some(window));
            if let Some(extent) = extent.filter(|extent| extent.since < extent.until) {
                let since = extent.since.max(node.frontier.unwrap_or(Micros::MIN));
                let rate = count / (extent.until as f64 - since as f64).max(1.0);
                count = rate * (extent.until as f64 - extent.since as f64);
                volume.tuples_per_micro += rate;
                volume.extent = Some(volume.extent.map_or(extent, |all| all.unite(extent)));
            }
            volume.tuple_count += count;
            volume.max_node_count = volume.max_node_count.max(count);
        }
        let counted: u64 = nodes.iter().map(|node| node.tuple_count).sum();
        volume.source_count = source_count as f64 * volume.tuple_count / counted.max(1) as f64;
        let mut frontiers = Vec::from_iter(nodes.iter().filter_map(|node| node.frontier));
        frontiers.sort_unstable();
        volume.frontier = frontiers.get(frontiers.len() / 2).copied();
        volume
    }

    pub fn is_broad(&self) -> bool {
        self.has_many_tuples() || (self.reads_spans && self.source_count > BROAD_SPAN_SOURCE_COUNT)
    }

    /// Whether the join is broad even without its outlines.
    pub fn has_many_tuples(&self) -> bool {
        (self.tuple_count > self.broad_count
            && self.source_count > MIN_SOURCE_FACTOR * self.broad_count)
            || self.max_node_count > MAX_NODE_FACTOR * self.broad_count
    }

    pub fn is_worth_estimating(&self) -> bool {
        self.tuple_count > MIN_ESTIMATED_FACTOR * self.broad_count
            && self.source_count > self.broad_count
    }

    /// The sample, and the number of tuples that it is expected to have.
    pub fn plan_sample(&self, overrides: &PlanOverrides) -> (TraceSample, u64) {
        let excess = self.tuple_count / (MAX_SAMPLE_FACTOR * self.broad_count);
        let usual_bits = (excess.log2().ceil() as u8).max(TraceSample::STORED.bits);
        let bits = (overrides.sample_bits.unwrap_or(usual_bits)).min(TraceSample::MAX_BITS);
        (TraceSample { bits }, self.tuple_count as u64 >> bits)
    }

    /// Ends of the window that a join falls back to at a limit, the shortest first.
    pub fn list_ranges(&self) -> Vec<WindowEnd> {
        let Some(extent) = self.extent else {
            return Vec::new();
        };
        let mut excess = self.tuple_count / self.broad_count;
        if self.reads_spans {
            excess = excess.max(self.source_count / BROAD_SPAN_SOURCE_COUNT);
        }
        let max_first_share = MAX_FIRST_SHARE.min(1.0 / (excess * FIRST_RANGE_DIVISOR));
        let length = extent.until as f64 - extent.since as f64;
        let (mut ranges, mut share) = (Vec::new(), 1.0);
        while share > max_first_share
            && length * share / RANGE_GROWTH_FACTOR >= MIN_NEWEST_LENGTH as f64
        {
            share /= RANGE_GROWTH_FACTOR;
            let since = extent.until - (length * share) as Micros;
            ranges.insert(0, WindowEnd { since, share });
        }
        // The nodes that still scan have counted no more than that.
        ranges.retain(|range| Some(range.since) > self.frontier);
        ranges
    }

    /// `None` if the pass should cover all that the nodes have counted. `is_long` is from [`is_long_window`].
    pub fn start_range_search(&self, is_long: bool) -> Option<RangeSearch> {
        let extent = self.extent?;
        let mut intended_count = NEWEST_FACTOR * self.broad_count;
        if self.reads_spans {
            let share = NEWEST_SPAN_SOURCE_COUNT / self.source_count.max(1.0);
            intended_count = intended_count.min(share * self.tuple_count);
        }
        let search = RangeSearch {
            min_frontier: self.frontier.unwrap_or(Micros::MIN).max(extent.since + 1),
            end: extent.until,
            length: (intended_count / self.tuples_per_micro).max(MIN_NEWEST_LENGTH as f64),
            short_length: 0.0,
            long_length: match self.frontier {
                Some(_) => f64::INFINITY,
                None => extent.until as f64 - extent.since as f64,
            },
            intended_count,
            max_count: self.tuple_count / RANGE_FACTOR,
            attempt_count: 1,
        };
        let saves_time = match self.frontier {
            Some(_) => is_long || self.is_broad(),
            None => self.is_broad() && search.get_frontier() > search.min_frontier,
        };
        saves_time.then_some(search)
    }
}

impl RangeSearch {
    /// The start of the range to try.
    pub fn get_frontier(&self) -> Micros {
        (self.end.saturating_sub(self.length as Micros)).max(self.min_frontier)
    }

    /// Returns whether the range, which has `tuple_count` tuples, was replaced by a shorter one.
    pub fn shrink_range(&mut self, tuple_count: u64) -> bool {
        let length = self.end as f64 - self.get_frontier() as f64;
        let excess = tuple_count as f64 / self.intended_count;
        let next_length = match self.short_length > 0.0 {
            true => self.short_length.midpoint(length),
            false => length / excess,
        };
        // Once a shorter range has had too few matches, a further round is worth it only for a much larger join.
        let is_too_long = excess > RANGE_FACTOR
            && length > MIN_NEWEST_LENGTH as f64
            && (self.short_length == 0.0 || tuple_count as f64 > self.max_count);
        if is_too_long {
            self.long_length = length;
        }
        is_too_long && self.try_length(next_length)
    }

    /// Returns whether the range, whose `tuple_count` tuples have too few matches, was replaced by a longer one.
    pub fn grow_range(&mut self, tuple_count: u64) -> bool {
        let next_count = tuple_count as f64 * RANGE_FACTOR;
        self.short_length = self.length;
        self.intended_count = self.intended_count.max(next_count);
        // After a burst has ended, the logs may have no tuple for long.
        let factor = match tuple_count {
            0 => RANGE_FACTOR * RANGE_FACTOR,
            _ => RANGE_FACTOR,
        };
        self.get_frontier() > self.min_frontier
            && next_count <= self.max_count
            && self.try_length((self.length * factor).min(self.length.midpoint(self.long_length)))
    }

    fn try_length(&mut self, length: f64) -> bool {
        let has_attempt = self.attempt_count < MAX_RANGE_ATTEMPTS;
        if has_attempt {
            self.attempt_count += 1;
            self.length = length.max(MIN_NEWEST_LENGTH as f64);
        }
        has_attempt
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_query::time::DAY;

    /// 100 equal nodes whose logs fill a window of `length`, of which they have counted the last `counted_length`.
    fn measure_volume(counts: (u64, u64), length: Micros, counted_length: Micros) -> Volume {
        let window = Window {
            since: 0,
            until: length,
        };
        let build_node = |_| NodeVolume {
            tuple_count: counts.0 / 100,
            extent: Some(window),
            frontier: (counted_length < length).then_some(length - counted_length),
        };
        let nodes = Vec::from_iter((0..100).map(build_node));
        Volume::new(&PlanOverrides::default(), window, &nodes, counts.1)
    }

    #[test]
    fn narrow_pattern_and_semi_join_have_no_early_range() {
        for counts in [(130_000, 20_000), (90_000_000, 20_000)] {
            let volume = measure_volume(counts, HOUR, HOUR);
            assert!(volume.start_range_search(false).is_none() && !volume.is_worth_estimating());
        }
    }

    #[test]
    fn many_candidates_for_spans_have_an_early_range() {
        let find_frontier = |source_count| {
            let mut volume = measure_volume((40_000, source_count), HOUR, HOUR);
            volume.reads_spans = true;
            let search = volume.start_range_search(false)?;
            Some((HOUR - search.get_frontier() + SECOND / 2) / SECOND)
        };
        assert_eq!([2_000, 10_000].map(find_frontier), [None, Some(90)]);
    }

    #[test]
    fn long_window_is_extrapolated_from_its_newest_slice() {
        let flagship = measure_volume((60_000, 10_000), DAY, HOUR / 2);
        let search = flagship.start_range_search(true).unwrap();
        assert_eq!(search.get_frontier(), DAY - HOUR / 2);
        assert!(!flagship.is_worth_estimating());
        let everything = measure_volume((300_000_000, 300_000_000), DAY, HOUR / 2);
        let search = everything.start_range_search(true).unwrap();
        assert_eq!(search.get_frontier(), DAY - SECOND);
        let (sample, tuple_count) = everything.plan_sample(&PlanOverrides::default());
        assert_eq!((sample.bits, tuple_count), (13, 14_400_000_000 >> 13));
    }

    #[test]
    fn range_finds_a_burst_that_has_ended() {
        let volume = measure_volume((90_000_000, 90_000_000), HOUR, HOUR);
        // All tuples lie in the first half of the hour.
        let count_tuples = |frontier: Micros| (HOUR / 2 - frontier).max(0) as u64 / 20;
        let mut search = volume.start_range_search(false).unwrap();
        let count = loop {
            let count = count_tuples(search.get_frontier());
            if !search.shrink_range(count) && (count > 0 || !search.grow_range(count)) {
                break count;
            }
        };
        assert!((1..11_000_000).contains(&count), "{count}");
    }
}
