//! Counts and ranks the matches of a join.

use crate::evaluator::Verdict;
use crate::owner::JoinRequest;
use insitu_query::Micros;
use insitu_query::aggregate::{Aggregate, AggregateSpec, GroupBy};
use insitu_query::record::Count;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

const MAX_TIME_COUNTS: usize = 1 << 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Winner {
    pub match_time: Micros,
    pub fingerprint: u64,
    pub verdict: Verdict,
}

/// The result of one partition, or of several after [`JoinResult::merge`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JoinResult {
    /// The number of matches by [`Verdict`].
    match_counts: [u64; 3],
    /// The possible matches whose search reached its step limit. They make the count inexact.
    pub undecided_count: u64,
    pub first_match_time: Option<Micros>,
    /// Newest first.
    pub winners: Vec<Winner>,
    pub aggregate: Aggregate,
}

impl JoinResult {
    /// `is_covered` is as in [`Verdict::get_certainty`]. The caller clears `exact` if a gap affected the count.
    pub fn get_count(&self, is_covered: bool) -> Count {
        let [possible, certain_if_covered, certain] = self.match_counts;
        let total = possible + certain_if_covered + certain;
        let certain = certain + if is_covered { certain_if_covered } else { 0 };
        Count { total, certain, possible: total - certain, exact: self.undecided_count == 0 }
    }

    /// Adds the result of another partition, and keeps the newest `limit` winners with their ties.
    pub fn merge(&mut self, other: JoinResult, limit: usize) {
        self.add_counts(other.match_counts, other.first_match_time);
        self.undecided_count += other.undecided_count;
        self.aggregate.merge(other.aggregate);
        self.winners.extend(other.winners);
        self.truncate_winners(limit);
    }

    fn add_counts(&mut self, match_counts: [u64; 3], first_match_time: Option<Micros>) {
        self.match_counts.iter_mut().zip(match_counts).for_each(|(sum, count)| *sum += count);
        self.first_match_time = self.first_match_time.into_iter().chain(first_match_time).min();
    }

    /// Sorts the winners and drops those behind `limit`. Returns the match time that a new winner needs.
    fn truncate_winners(&mut self, limit: usize) -> Micros {
        self.winners.sort_by_key(|&winner| Reverse(winner));
        let min_match_time = match limit.checked_sub(1) {
            Some(last) => self.winners.get(last).map_or(Micros::MIN, |winner| winner.match_time),
            None => Micros::MAX,
        };
        self.winners.truncate(self.winners.partition_point(|winner| winner.match_time >= min_match_time));
        min_match_time
    }
}

/// Builds the result of one thread.
pub(crate) struct Collector<'a> {
    request: &'a JoinRequest<'a>,
    result: JoinResult,
    /// The matches that an aggregate without groups has yet to get: by time bucket, their count and oldest time.
    time_counts: foldhash::HashMap<Micros, (u64, Micros)>,
    min_match_time: Micros,
    /// The number of winners at which they are truncated again.
    winner_capacity: usize,
}

impl<'a> Collector<'a> {
    pub fn new(request: &'a JoinRequest<'a>) -> Collector<'a> {
        Collector {
            request,
            result: JoinResult::default(),
            time_counts: foldhash::HashMap::default(),
            min_match_time: Micros::MIN,
            winner_capacity: request.limit,
        }
    }

    pub fn add_undecided_match(&mut self) {
        self.result.undecided_count += 1;
    }

    /// `get_group` gets an index into `matches`.
    pub fn add_matches<'g>(&mut self, matches: &[Winner], get_group: impl Fn(usize) -> Option<&'g [u8]>) {
        let (mut counts, mut first_time, mut last_time) = ([0; 3], Micros::MAX, Micros::MIN);
        for found in matches {
            (0..)
                .zip(&mut counts)
                .for_each(|(verdict, count)| *count += u64::from(found.verdict as u8 == verdict));
            (first_time, last_time) = (first_time.min(found.match_time), last_time.max(found.match_time));
        }
        self.result.add_counts(counts, matches.first().map(|_| first_time));
        match self.request.aggregate {
            None => {}
            Some(spec) if spec.by == GroupBy::Nothing => self.add_time_counts(spec, matches),
            Some(spec) => {
                for (index, found) in matches.iter().enumerate() {
                    self.result.aggregate.add(spec, found.match_time, &[get_group(index)], 1, None);
                }
            }
        }
        if last_time >= self.min_match_time {
            self.add_winners(matches);
        }
    }

    fn add_winners(&mut self, matches: &[Winner]) {
        let times = self.min_match_time..=self.request.max_match_time;
        self.result.winners.extend(matches.iter().filter(|found| times.contains(&found.match_time)));
        if self.result.winners.len() > self.winner_capacity {
            self.min_match_time = self.result.truncate_winners(self.request.limit);
            self.winner_capacity = 2 * self.result.winners.len();
        }
    }

    /// The matches from one batch are close in time, so consecutive ones usually share a bucket.
    fn add_time_counts(&mut self, spec: &AggregateSpec, mut matches: &[Winner]) {
        while let Some(first) = matches.first() {
            let (bucket, width) = match spec.get_bucket(first.match_time).zip(spec.step) {
                Some((bucket, step)) => (bucket, step.cast_unsigned()),
                None => (Micros::MIN, u64::MAX),
            };
            let is_in_bucket = |time: &Micros| time.wrapping_sub(bucket).cast_unsigned() < width;
            let times = matches[1..].iter().map(|found| found.match_time).take_while(is_in_bucket);
            let (count, oldest_time) =
                times.fold((1, first.match_time), |(count, oldest), time| (count + 1, time.min(oldest)));
            let entry = self.time_counts.entry(bucket).or_insert((0, oldest_time));
            *entry = (entry.0 + count as u64, entry.1.min(oldest_time));
            matches = &matches[count..];
        }
        if self.time_counts.len() >= MAX_TIME_COUNTS {
            self.flush_time_counts();
        }
    }

    fn flush_time_counts(&mut self) {
        let Some(spec) = self.request.aggregate else { return };
        for (_, (count, time)) in self.time_counts.drain() {
            self.result.aggregate.add(spec, time, &[], count, None);
        }
    }

    pub fn finish(mut self) -> JoinResult {
        self.flush_time_counts();
        self.result.truncate_winners(self.request.limit);
        self.result
    }
}
