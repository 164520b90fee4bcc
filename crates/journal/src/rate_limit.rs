//! The messages that journald may be dropping. It reports them only with the next one that it accepts, if at all.

use crate::Micros;
use serde::{Deserialize, Serialize};

/// The resolution of [`PoolHistory::count_since`] for recent entries.
const MIN_SAMPLE_SPACING: Micros = 100_000;
const MAX_SAMPLE_COUNT: usize = 64;
/// journald multiplies a limit by up to about 4, depending on the free space. No steady pool fills it this many times faster.
const STORM_RATE_FACTOR: Micros = 10;
/// A slower pool can be healthy and above the configured limit. It is in doubt only once it has been silent for this long.
const MIN_SILENCE: Micros = 2_000_000;

/// journald accepts at least `burst` messages of a pool in each `interval`. A zero turns the limit off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RateLimit {
    pub interval: Micros,
    pub burst: u64,
    /// It is a unit's own, which is known only while that unit runs.
    pub is_of_unit: bool,
}

impl Default for RateLimit {
    fn default() -> RateLimit {
        RateLimit {
            interval: 30_000_000,
            burst: 10_000,
            is_of_unit: false,
        }
    }
}

/// When the entries of one pool in one file were received. It does not depend on the limit, which can change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PoolHistory {
    pub first_time: Micros,
    pub last_time: Micros,
    entry_count: u64,
    /// Times of entries, each with the number of entries up to it. Their spacing grows with their age.
    samples: Vec<(Micros, u64)>,
}

impl PoolHistory {
    #[inline]
    pub fn add_entry(&mut self, time: Micros) {
        let sample_time = self.samples.last().map_or(0, |sample| sample.0);
        if self.entry_count == 0 {
            self.first_time = time;
        } else if time.saturating_sub(sample_time) >= MIN_SAMPLE_SPACING {
            self.add_sample();
        }
        (self.last_time, self.entry_count) = (time.max(self.last_time), self.entry_count + 1);
    }

    fn add_sample(&mut self) {
        self.samples.push((self.last_time, self.entry_count));
        if self.samples.len() <= MAX_SAMPLE_COUNT {
            return;
        }
        let get_relative_spacing = |index: usize| {
            let (earlier, later) = (self.samples[index - 1].0, self.samples[index + 1].0);
            (later - earlier) as f64 / (self.last_time - later + MIN_SAMPLE_SPACING) as f64
        };
        let densest_index = (1..MAX_SAMPLE_COUNT)
            .min_by(|&a, &b| get_relative_spacing(a).total_cmp(&get_relative_spacing(b)));
        self.samples.remove(densest_index.unwrap_or(1));
    }

    /// An upper bound on the number of entries from `time` on.
    pub fn count_since(&self, time: Micros) -> u64 {
        if self.last_time < time {
            return 0;
        }
        let earlier_samples = &self.samples[..self.samples.partition_point(|it| it.0 < time)];
        self.entry_count - earlier_samples.last().map_or(0, |sample| sample.1)
    }
}

impl RateLimit {
    /// The time from which a pool's silence after `last_time` may be due to this limit. `count_since` counts its entries.
    pub(crate) fn find_doubt_time(
        &self,
        last_time: Micros,
        count_since: impl Fn(Micros) -> u64,
    ) -> Option<Micros> {
        let is_filled_in = |duration: Micros| count_since(last_time - duration) >= self.burst;
        if self.interval == 0 || self.burst == 0 || !is_filled_in(self.interval) {
            return None;
        }
        let is_storm = is_filled_in(self.interval / STORM_RATE_FACTOR);
        Some(last_time + if is_storm { 0 } else { MIN_SILENCE })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::prelude::*;

    const START: Micros = 1_800_000_000_000_000;

    fn find_doubt_time(history: &PoolHistory, limit: RateLimit) -> Option<Micros> {
        limit.find_doubt_time(history.last_time, |time| history.count_since(time))
    }

    #[test]
    fn every_dropped_message_follows_a_doubt() {
        let mut dropped_count = 0;
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let limit = RateLimit {
                interval: *[1_000_000, 30_000_000, 3_600_000_000]
                    .choose(&mut random)
                    .unwrap(),
                burst: random.random_range(1..500),
                is_of_unit: false,
            };
            let effective_burst = limit.burst * random.random_range(4..=16) / 4;
            let (mut history, mut time) = (PoolHistory::default(), START);
            let (mut period_start, mut accepted_count) = (0, 0);
            for _ in 0..20 {
                let max_spacing = (limit.interval >> random.random_range(0..16)).max(2);
                for _ in 0..random.random_range(1..1000) {
                    time += random.random_range(1..max_spacing);
                    if period_start + limit.interval < time {
                        (period_start, accepted_count) = (time, 0);
                    }
                    if accepted_count < effective_burst {
                        accepted_count += 1;
                        history.add_entry(time);
                    } else {
                        dropped_count += 1;
                        assert!(find_doubt_time(&history, limit).is_some(), "seed {seed}");
                        assert!(time <= history.last_time + limit.interval, "seed {seed}");
                    }
                }
            }
        }
        assert!(dropped_count > 10_000);
    }

    #[test]
    fn steady_pool_is_in_doubt_only_near_the_limit_and_after_a_silence() {
        for (rate, expected_silence) in [(1, None), (250, None), (400, Some(MIN_SILENCE))] {
            let mut history = PoolHistory::default();
            for index in 0..3600 * rate {
                history.add_entry(START + index * 1_000_000 / rate);
                if index >= 30 * rate && index % 97 == 0 {
                    let doubt_time = find_doubt_time(&history, RateLimit::default());
                    let silence = doubt_time.map(|time| time - history.last_time);
                    assert_eq!(silence, expected_silence, "{rate} a second, entry {index}");
                }
            }
        }
    }
}
