//! The clocks by which a result's traces were matched. A saved result keeps them for `--from`.

use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, Window};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Every JSON tool keeps the integers below 2^53 as they are.
const JSON_WINDOW: Window = Window {
    since: 0,
    until: 1 << 52,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ResultClocks {
    /// The bound on the difference between two clocks without a measurement.
    pub skew: Micros,
    /// The coordinator, whose clock the offsets refer to.
    pub reference: String,
    /// By the name of a node with events in the result. A search has only the clocks that were stepped or far off.
    pub offsets: BTreeMap<String, SavedClock>,
}

/// The fields of the join's `ClockOffset`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedClock {
    pub periods: Vec<ClockPeriod>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub runs: Vec<ClockPeriod>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub slews: Vec<ClockPeriod>,
}

/// A node's clock minus the reference clock was within `low..=high` throughout `window`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockPeriod {
    pub low: Micros,
    pub high: Micros,
    pub window: Window,
}

/// The clocks that the traces of one page share. Equal traces can be on different pages, so any two are equal.
#[derive(Clone, Debug, Default)]
pub struct PageClocks(pub Option<Arc<ResultClocks>>);

impl PartialEq for PageClocks {
    fn eq(&self, _: &PageClocks) -> bool {
        true
    }
}

impl ClockPeriod {
    pub fn new(low: Micros, high: Micros, window: Window) -> ClockPeriod {
        let window = window.intersect(JSON_WINDOW);
        ClockPeriod { low, high, window }
    }
}

impl ResultClocks {
    /// The default of an agent's `clock_skew`, which holds for a result without clocks.
    pub const DEFAULT_SKEW: Micros = 500 * MILLISECOND;

    /// For the clocks of a search in `window`. An offset counts only against another, so each of `nodes` without one gets
    /// a range. It was either measured near the reference, or not measured, and is then as likely near any other clock.
    pub fn add_bounded_clocks<'a>(&mut self, nodes: impl Iterator<Item = &'a str>, window: Window) {
        if self.offsets.values().all(|clock| clock.periods.is_empty()) {
            return;
        }
        let (low, high) = self.find_offset_range(window);
        let range = (
            low.saturating_sub(self.skew),
            high.saturating_add(self.skew),
        );
        for node in nodes {
            let (low, high) = if node == self.reference {
                (0, 0)
            } else {
                range
            };
            let periods = &mut self.offsets.entry(node.to_owned()).or_default().periods;
            if periods.is_empty() {
                periods.push(ClockPeriod::new(low, high, window));
            }
        }
    }

    /// Offsets from different reference clocks cannot be compared, so those only widen `skew`.
    pub fn merge(&mut self, other: &ResultClocks) {
        self.skew = self.skew.max(other.skew);
        if self.offsets.is_empty() {
            self.reference.clone_from(&other.reference);
        }
        let has_other_reference = self.reference != other.reference && !other.offsets.is_empty();
        if has_other_reference {
            self.skew = (self.skew.max(self.measure_spread())).max(other.measure_spread());
        }
        for (node, other) in &other.offsets {
            let SavedClock {
                periods,
                runs,
                slews,
            } = self.offsets.entry(node.clone()).or_default();
            // A node's record of its own clock only grows.
            for (own, other) in [(runs, &other.runs), (slews, &other.slews)] {
                if own.len() < other.len() {
                    own.clone_from(other);
                }
            }
            periods.extend(&other.periods);
            periods.sort_by_key(|period| period.window.since);
            periods.dedup_by(|next, kept| {
                let is_overlapping = kept.window.overlaps(next.window);
                if is_overlapping {
                    (kept.low, kept.high) = (kept.low.min(next.low), kept.high.max(next.high));
                    kept.window = kept.window.unite(next.window);
                }
                is_overlapping
            });
        }
        // A node's own steps and slews refer to no other clock.
        if has_other_reference {
            self.offsets.retain(|_, clock| {
                clock.periods.clear();
                !clock.runs.is_empty() || !clock.slews.is_empty()
            });
        }
    }

    /// The largest difference between two of the measured clocks and the reference clock.
    fn measure_spread(&self) -> Micros {
        let (low, high) = self.find_offset_range(Window::ALL);
        high.saturating_sub(low)
    }

    /// The least and the greatest offset within `window`, with the 0 of the reference clock.
    fn find_offset_range(&self, window: Window) -> (Micros, Micros) {
        let periods = self.offsets.values().flat_map(|clock| &clock.periods);
        let periods = periods.filter(|period| period.window.overlaps(window));
        periods.fold((0, 0), |(low, high), period| {
            (period.low.min(low), period.high.max(high))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_clocks_contain_each_measurement_or_have_a_bound_for_it() {
        let create = |reference: &str, low, since| {
            let period = ClockPeriod::new(low, low + 2, Window { since, until: 20 });
            ResultClocks {
                skew: 500,
                reference: reference.into(),
                offsets: [(
                    "b".into(),
                    SavedClock {
                        periods: vec![period],
                        ..SavedClock::default()
                    },
                )]
                .into(),
            }
        };
        let mut clocks = create("a", -5000, 10);
        clocks.merge(&create("a", -4999, 5));
        let window = Window {
            since: 5,
            until: 20,
        };
        assert_eq!(
            clocks.offsets["b"].periods,
            [ClockPeriod::new(-5000, -4997, window)]
        );
        clocks.merge(&create("c", 0, 5));
        assert_eq!((clocks.skew, clocks.offsets.len()), (5000, 0));
    }
}
