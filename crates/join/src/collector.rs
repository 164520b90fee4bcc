//! Counts and ranks the matches of a join.

use crate::evaluator::Verdict;
use crate::owner::{JoinRequest, Pass};
use crate::steps::get_positive_steps;
use crate::trace_facts::{ErrorGroup, find_error_group, find_group};
use insitu_model::aggregate::{Aggregate, AggregateSpec, GroupBy};
use insitu_model::facts::FactSpec;
use insitu_model::record::{Certainty, Count};
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use multiversion::multiversion;
use std::cmp::Reverse;

/// The traces that are evaluated together, whose tuples stay in the L1 cache from one loop to the next.
pub(crate) const MAX_MATCHES: usize = 256;
const MAX_TIME_COUNTS: usize = 1 << 12;
/// The limit on [`JoinResult::ungrouped`].
const MAX_UNGROUPED_MATCHES: usize = 500_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Winner {
    /// Replaces `match_time` in the order of the result, which is descending.
    pub sort_key: Option<Micros>,
    pub match_time: Micros,
    pub fingerprint: u64,
    pub verdict: Verdict,
}

impl Winner {
    /// A result lists the highest first.
    pub fn get_rank(&self) -> Micros {
        self.sort_key.unwrap_or(self.match_time)
    }
}

/// The result of one partition, or of several after [`JoinResult::merge`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct JoinResult {
    /// The number of matches by [`Verdict`].
    pub match_counts: [u64; 3],
    /// The possible matches whose search reached its step limit. They make the count inexact.
    pub undecided_count: u64,
    pub first_match_time: Option<Micros>,
    /// By descending [`Winner::get_rank`].
    pub winners: Vec<Winner>,
    pub aggregate: Aggregate,
    /// See [`crate::presence::ExpandedSets`].
    pub inexact_times: Option<Window>,
    /// The fingerprints and times of the matches that `aggregate` lacks, since only a timeline shows their first error.
    pub ungrouped: Vec<(u64, Micros)>,
}

impl JoinResult {
    /// `is_covered` is as in [`Verdict::get_certainty`]. The caller clears `exact` if a gap affected the count.
    pub fn get_count(&self, is_covered: bool) -> Count {
        let [possible, certain_if_covered, certain] = self.match_counts;
        let total = possible + certain_if_covered + certain;
        let certain = certain + if is_covered { certain_if_covered } else { 0 };
        Count {
            estimate: None,
            total,
            certain,
            possible: total - certain,
            exact: self.undecided_count == 0,
        }
    }

    /// Adds the result of another partition, and keeps the first `limit` winners with their ties.
    pub fn merge(&mut self, other: JoinResult, limit: usize) {
        self.add_counts(other.match_counts, other.first_match_time);
        self.undecided_count += other.undecided_count;
        let inexact_times = self.inexact_times.into_iter().chain(other.inexact_times);
        self.inexact_times = inexact_times.reduce(Window::unite);
        self.aggregate.merge(other.aggregate);
        self.ungrouped.extend(other.ungrouped);
        self.ungrouped.truncate(MAX_UNGROUPED_MATCHES);
        self.winners.extend(other.winners);
        self.truncate_winners(limit);
    }

    fn add_counts(&mut self, match_counts: [u64; 3], first_match_time: Option<Micros>) {
        self.match_counts
            .iter_mut()
            .zip(match_counts)
            .for_each(|(sum, count)| *sum += count);
        self.first_match_time = self
            .first_match_time
            .into_iter()
            .chain(first_match_time)
            .min();
    }

    /// Sorts the winners and drops those behind `limit`. Returns the rank that a new winner needs.
    pub fn truncate_winners(&mut self, limit: usize) -> Micros {
        self.winners.sort_by_key(|&winner| Reverse(winner));
        let min_rank = match limit.checked_sub(1) {
            Some(last) => self.winners.get(last).map_or(Micros::MIN, Winner::get_rank),
            None => Micros::MAX,
        };
        self.winners.truncate(
            self.winners
                .partition_point(|winner| winner.get_rank() >= min_rank),
        );
        min_rank
    }
}

/// The matches among at most [`MAX_MATCHES`] traces of a pass, by column.
pub(crate) struct Matches {
    count: usize,
    traces: [u32; MAX_MATCHES],
    times: [Micros; MAX_MATCHES],
    verdicts: [Verdict; MAX_MATCHES],
}

impl Matches {
    pub fn new() -> Matches {
        Matches {
            count: 0,
            traces: [0; _],
            times: [0; _],
            verdicts: [Verdict::Possible; _],
        }
    }

    /// Each candidate has whether it is a match, on which no branch depends, its trace, match time and verdict.
    #[inline(always)]
    pub fn replace_with(&mut self, candidates: impl Iterator<Item = (bool, u32, Micros, Verdict)>) {
        self.count = candidates.fold(0, |count, (is_match, trace, time, verdict)| {
            let index = count % MAX_MATCHES;
            (self.traces[index], self.times[index], self.verdicts[index]) = (trace, time, verdict);
            count + usize::from(is_match)
        });
    }

    /// `is_covered` is as in [`Verdict::get_certainty`].
    fn retain_certain(&mut self, is_covered: bool) {
        let columns = self.traces.into_iter().zip(self.times).zip(self.verdicts);
        self.replace_with(columns.take(self.count).map(|((trace, time), verdict)| {
            let is_certain = verdict.get_certainty(is_covered) == Certainty::Certain;
            (is_certain, trace, time, verdict)
        }));
    }
}

/// Builds the result of one thread.
pub(crate) struct Collector<'a> {
    request: &'a JoinRequest<'a>,
    result: JoinResult,
    /// The matches that an aggregate without groups has yet to get: their number by time bucket.
    time_counts: foldhash::HashMap<Micros, u64>,
    /// The steps that are not negated.
    positive_steps: StepMask,
    facts: FactSpec,
    min_rank: Micros,
    /// The number of winners at which they are truncated again.
    winner_capacity: usize,
}

impl<'a> Collector<'a> {
    pub fn new(request: &'a JoinRequest<'a>) -> Collector<'a> {
        Collector {
            request,
            positive_steps: get_positive_steps(request.context.pattern),
            facts: FactSpec::new(request.context.pattern, request.aggregate),
            result: JoinResult::default(),
            time_counts: foldhash::HashMap::default(),
            min_rank: Micros::MIN,
            winner_capacity: request.limit,
        }
    }

    pub fn add_undecided_match(&mut self) {
        self.result.undecided_count += 1;
    }

    /// May remove some of `matches`.
    pub fn add_matches(&mut self, matches: &mut Matches, pass: &Pass<'_>) {
        if self.request.only_certain {
            matches.retain_certain(!self.request.context.has_gaps);
        }
        let (times, verdicts) = (
            &matches.times[..matches.count],
            &matches.verdicts[..matches.count],
        );
        let Some((first_time, last_time)) = find_min_and_max(times) else {
            return;
        };
        let count_verdict = |expected| {
            verdicts
                .iter()
                .map(|&verdict| u16::from(verdict == expected))
                .sum::<u16>()
        };
        let counts = [
            Verdict::Possible,
            Verdict::CertainIfCovered,
            Verdict::Certain,
        ]
        .map(count_verdict);
        self.result
            .add_counts(counts.map(u64::from), Some(first_time));
        match self.request.aggregate {
            None => {}
            Some(spec) if spec.by == GroupBy::Nothing => self.add_time_counts(spec, times),
            Some(spec) => {
                let mut events = Vec::new();
                for (&trace, &time) in matches.traces.iter().zip(times) {
                    events.clear();
                    events.extend(pass.iterate_facts(trace, &self.facts));
                    let group = match self.facts.needs_errors {
                        true => find_error_group(&events),
                        false => ErrorGroup::Value(find_group(&events, self.positive_steps)),
                    };
                    match group {
                        ErrorGroup::Value(value) => {
                            self.result.aggregate.add(spec, time, &[value], 1, None)
                        }
                        ErrorGroup::NeedsTimeline => {
                            (self.result.ungrouped).push((pass.fingerprints[trace as usize], time));
                            self.result.ungrouped.truncate(MAX_UNGROUPED_MATCHES);
                        }
                    }
                }
            }
        }
        let max_rank = match self.request.is_reversed {
            true => !first_time,
            false => last_time,
        };
        if max_rank >= self.min_rank {
            self.add_winners(matches, pass);
        }
    }

    fn add_winners(&mut self, matches: &Matches, pass: &Pass<'_>) {
        let ranks = self.min_rank..=self.request.max_rank;
        let winners = (0..matches.count).map(|index| Winner {
            sort_key: (self.request.is_reversed).then_some(!matches.times[index]),
            match_time: matches.times[index],
            fingerprint: pass.fingerprints[matches.traces[index] as usize],
            verdict: matches.verdicts[index],
        });
        (self.result.winners).extend(winners.filter(|winner| ranks.contains(&winner.get_rank())));
        if self.result.winners.len() > self.winner_capacity {
            self.min_rank = self.result.truncate_winners(self.request.limit);
            self.winner_capacity = 2 * self.result.winners.len();
        }
    }

    /// The matches from one batch are close in time, so consecutive ones usually share a bucket.
    fn add_time_counts(&mut self, spec: &AggregateSpec, mut times: &[Micros]) {
        while let Some((&first_time, later_times)) = times.split_first() {
            let bucket = spec.get_bucket_window(first_time).unwrap_or(Window::ALL);
            let is_in_bucket = |time: &&Micros| bucket.contains(**time);
            let count = 1 + later_times.iter().take_while(is_in_bucket).count();
            *self.time_counts.entry(bucket.since).or_default() += count as u64;
            times = &times[count..];
        }
        if self.time_counts.len() >= MAX_TIME_COUNTS {
            self.flush_time_counts();
        }
    }

    fn flush_time_counts(&mut self) {
        let Some(spec) = self.request.aggregate else {
            return;
        };
        // An aggregate keeps the oldest time that it gets, so none may lie before the first match.
        let first_time = self.result.first_match_time.unwrap_or(Micros::MIN);
        for (bucket, count) in self.time_counts.drain() {
            self.result
                .aggregate
                .add(spec, bucket.max(first_time), &[], count, None);
        }
    }

    pub fn finish(mut self) -> JoinResult {
        self.flush_time_counts();
        self.result.truncate_winners(self.request.limit);
        self.result
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn find_min_and_max(times: &[Micros]) -> Option<(Micros, Micros)> {
    let (mut min, mut max) = (*times.first()?, Micros::MIN);
    for &time in times {
        (min, max) = (min.min(time), max.max(time));
    }
    Some((min, max))
}
