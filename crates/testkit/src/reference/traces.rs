//! Trace queries: one scan groups the steps' events by trace, and a second one collects the timelines.

use super::pattern::{Assumptions, Occurrence, Pattern};
use super::{DEFAULT_CLOCK_SKEW, Expected, ExpectedLine, ExpectedTrace, Reference, ScannedEvent};
use crate::Query;
use crate::answer::Certainty;
use crate::time::{Micros, SECOND, get_now};
use anyhow::Result;
use insitu_formats::normalize_trace_id;
use rayon::prelude::*;
use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use xxhash_rust::xxh3::xxh3_64;

/// About 2 GB. A query with more step events is evaluated in several passes, each for a share of the traces.
const MAX_OCCURRENCES_PER_PASS: usize = 16_000_000;
const DEFAULT_SETTLE: Micros = 30 * SECOND;

/// Step events with their normalized trace IDs.
type Occurrences = Vec<(Vec<u8>, Occurrence)>;

impl Reference {
    pub(super) fn search_traces(&self, pattern: Pattern, expected: &mut Expected) -> Result<()> {
        let query = &expected.query;
        // Each entry selects the traces whose hash is `remainder` modulo `modulus`.
        let mut partitions = vec![(0, 1)];
        while let Some((remainder, modulus)) = partitions.pop() {
            let is_selected = |key: &[u8]| xxh3_64(key) % modulus == remainder;
            let Some(mut occurrences) = self.collect_occurrences(&pattern, query, is_selected)? else {
                partitions.extend([(remainder, 2 * modulus), (remainder + modulus, 2 * modulus)]);
                continue;
            };
            occurrences.par_sort_by(|left, right| left.0.cmp(&right.0));
            let traces = occurrences.par_chunk_by(|left, right| left.0 == right.0);
            let matches: Vec<_> =
                traces.filter_map(|trace| self.match_trace(&pattern, query, trace)).collect();
            expected.count.total += matches.len() as u64;
            expected.count.certain +=
                matches.iter().filter(|trace| trace.certainty == Certainty::Certain).count() as u64;
            expected.traces.extend(matches);
            expected.traces.par_sort_by(|a, b| (b.match_time, &b.key).cmp(&(a.match_time, &a.key)));
            expected.traces.truncate(query.limit.unwrap_or(usize::MAX));
        }
        expected.count.possible = expected.count.total - expected.count.certain;
        expected.pattern = Some(pattern);
        self.collect_timelines(expected)
    }

    pub(super) fn look_up_trace(&self, trace_id: &str, expected: &mut Expected) -> Result<()> {
        if let Some(key) = normalize_trace_id(trace_id.as_bytes()) {
            expected.traces.push(ExpectedTrace {
                key,
                certainty: Certainty::Certain,
                match_time: 0,
                events: Vec::new(),
            });
        }
        self.collect_timelines(expected)?;
        expected.traces.retain(|trace| !trace.events.is_empty());
        expected.count.total = expected.traces.len() as u64;
        expected.count.certain = expected.count.total;
        Ok(())
    }

    /// Returns `None` if the selected traces have more than [`MAX_OCCURRENCES_PER_PASS`] step events.
    fn collect_occurrences(
        &self,
        pattern: &Pattern,
        query: &Query,
        is_selected: impl Fn(&[u8]) -> bool + Sync,
    ) -> Result<Option<Occurrences>> {
        let count = AtomicUsize::new(0);
        let files = self.scan(&query.get_outer_window(), |occurrences: &mut Occurrences, scanned| {
            let steps = match_steps(pattern, query, &scanned);
            if steps != 0
                && let Some(key) = scanned.get_trace_key().filter(|key| is_selected(key))
                && count.fetch_add(1, Ordering::Relaxed) < MAX_OCCURRENCES_PER_PASS
            {
                occurrences.push((key, Occurrence { steps, ..scanned.occurrence }));
            }
        })?;
        Ok((count.into_inner() <= MAX_OCCURRENCES_PER_PASS).then(|| files.into_iter().flatten().collect()))
    }

    fn match_trace(
        &self,
        pattern: &Pattern,
        query: &Query,
        trace: &[(Vec<u8>, Occurrence)],
    ) -> Option<ExpectedTrace> {
        let events: Vec<Occurrence> = trace.iter().map(|(_, occurrence)| *occurrence).collect();
        let match_time = pattern.get_match_time(&events).filter(|time| query.window.contains(time))?;
        let is_absence_certain = self.missing_nodes.is_empty() && match_time + DEFAULT_SETTLE <= get_now();
        let assumptions = Assumptions {
            clock_skew: query.clock_skew.unwrap_or(DEFAULT_CLOCK_SKEW),
            absence: if is_absence_certain { Certainty::Certain } else { Certainty::Possible },
        };
        let certainty = pattern.root.evaluate(&events, assumptions)?;
        Some(ExpectedTrace { key: trace[0].0.clone(), certainty, match_time, events: Vec::new() })
    }

    fn collect_timelines(&self, expected: &mut Expected) -> Result<()> {
        if expected.traces.is_empty() {
            return Ok(());
        }
        let Expected { query, pattern, traces, .. } = expected;
        let indexes: HashMap<&[u8], usize> =
            traces.iter().map(|trace| trace.key.as_slice()).zip(0..).collect();
        let files =
            self.scan(&query.get_outer_window(), |lines: &mut Vec<(usize, ExpectedLine)>, scanned| {
                if let Some(&index) = scanned.get_trace_key().and_then(|key| indexes.get(key.as_slice())) {
                    let mut line = scanned.to_expected_line();
                    line.occurrence.steps =
                        pattern.as_ref().map_or(0, |pattern| match_steps(pattern, query, &scanned));
                    lines.push((index, line));
                }
            })?;
        for (index, line) in files.into_iter().flatten() {
            traces[index].events.push(line);
        }
        Ok(())
    }
}

/// The mask of the steps that an event of the query's outer window matches.
fn match_steps(pattern: &Pattern, query: &Query, scanned: &ScannedEvent<'_>) -> u32 {
    let is_in_step_window = query.get_step_window().contains(&scanned.event.time);
    let steps = pattern.steps.iter().enumerate().filter(|(_, step)| step.is_negated || is_in_step_window);
    steps
        .filter(|(_, step)| step.filter.matches(scanned.event, scanned.file))
        .map(|(index, _)| 1 << index)
        .sum()
}
