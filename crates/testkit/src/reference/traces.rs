//! Collects the events that a trace query depends on, in batches of bounded size.

use super::copies::{hash_content, hash_record, is_reusable, mark_files_with_copies};
use super::pattern::{DURATION_BIT, SPAN_BIT, Step};
use super::scan::ScannedEvent;
use super::{Reference, syntax};
use crate::linking::get_low_half;
use crate::oracle::links::get_pair_window;
use crate::oracle::{Batch, KnownEvent, RankedId, TraceKey};
use crate::time::Micros;
use crate::{Operation, Query};
use anyhow::Result;
use std::collections::HashSet;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use xxhash_rust::xxh3::xxh3_64;

/// About 2 GB. A query with more events is evaluated in several passes, each for a share of the traces.
const MAX_EVENTS_PER_PASS: usize = 6_000_000;

/// Decides which events matter to one query.
struct Selection<'a> {
    query: &'a Query,
    steps: Vec<(Range<Micros>, Step)>,
    tests_duration: bool,
    tests_spans: bool,
    reusable_steps: Vec<u32>,
    /// The low halves of the keys whose whole timelines are needed.
    timeline_keys: HashSet<&'a str>,
    /// The IDs by which some event needs a parent, and the 64-bit keys.
    unresolved_ids: HashSet<RankedId>,
}

impl Reference {
    pub(super) fn visit_batches(
        &self,
        query: &Query,
        timeline_keys: &HashSet<TraceKey>,
        visit: &mut dyn FnMut(Batch<'_>) -> Result<()>,
    ) -> Result<()> {
        let window = get_pair_window(query);
        let unresolved_ids = self.scan(query, &window, |ids: &mut Vec<RankedId>, scanned| {
            let event_ids = scanned.list_ids(query);
            let is_unresolved =
                |(rank, id): &&RankedId| *rank == event_ids[0].0 && (*rank > 0 || id.len() == 16);
            for id in event_ids.iter().filter(is_unresolved) {
                ids.extend((ids.last() != Some(id)).then(|| id.clone()));
            }
        })?;
        let mut selection = Selection {
            query,
            steps: Vec::new(),
            tests_duration: false,
            tests_spans: false,
            reusable_steps: Vec::new(),
            timeline_keys: timeline_keys.iter().map(|key| get_low_half(key)).collect(),
            unresolved_ids: unresolved_ids.into_iter().collect(),
        };
        let readings = query.linking.list_readings(query.operation.get_text());
        if let Operation::Traces { pattern } = &query.operation {
            let pattern = syntax::parse_pattern(pattern)?;
            selection.tests_duration = pattern.root.tests_duration();
            selection.tests_spans = pattern.root.tests_spans();
            selection.reusable_steps = pattern.root.list_reusable_steps();
            selection.steps = pattern
                .list_step_windows(query)
                .into_iter()
                .zip(pattern.steps)
                .collect();
        } else {
            selection
                .timeline_keys
                .extend(readings.iter().map(|(_, id)| get_low_half(id)));
            selection.unresolved_ids.extend(readings.iter().cloned());
        }

        // Each entry selects the traces whose hash is `remainder` modulo `modulus`.
        let mut partitions = vec![(0, 1)];
        while let Some((remainder, modulus)) = partitions.pop() {
            let has_trace =
                &|key: &str| xxh3_64(get_low_half(key).as_bytes()) % modulus == remainder;
            let keyed_count = AtomicUsize::new(0);
            let mut events = self.scan(query, &window, |events, scanned| {
                let Some(event) = selection.select_event(&scanned) else {
                    return;
                };
                // Every pass needs the events that link others, and those whose traces are not known yet.
                let is_kept = match event.split_ids().0 {
                    [(0, key)] if !selection.has_pair(&event.ids) => {
                        has_trace(key) && keyed_count.fetch_add(1, Relaxed) < MAX_EVENTS_PER_PASS
                    }
                    _ => true,
                };
                events.extend(is_kept.then_some(event));
            })?;
            if keyed_count.into_inner() <= MAX_EVENTS_PER_PASS {
                mark_files_with_copies(&mut events);
                visit(Batch { events, has_trace })?;
            } else {
                partitions.extend([(remainder, 2 * modulus), (remainder + modulus, 2 * modulus)]);
            }
        }
        Ok(())
    }
}

impl Selection<'_> {
    fn has_pair(&self, ids: &[RankedId]) -> bool {
        ids.iter()
            .any(|id| id.0 > ids[0].0 && self.unresolved_ids.contains(id))
    }

    fn select_event(&self, scanned: &ScannedEvent<'_>) -> Option<KnownEvent> {
        let query = self.query;
        let ids = scanned.list_ids(query);
        let primary_rank = ids.first()?.0;
        let mut steps = 0;
        for (index, (window, step)) in self.steps.iter().enumerate() {
            let is_match = window.contains(&scanned.event.time)
                && step.filter.matches(scanned.event, scanned.file);
            steps |= u32::from(is_match) << index;
        }
        if self.tests_duration && !query.linking.is_link_rank(primary_rank) {
            steps |= DURATION_BIT;
        }
        if self.tests_spans {
            steps |= SPAN_BIT;
        }
        let is_needed = |(rank, id): &RankedId| {
            let low_half = get_low_half(id);
            *rank == 0
                && (self.timeline_keys.contains(low_half)
                    || (low_half != id && self.unresolved_ids.contains(&(0, low_half.into()))))
        };
        let is_selected = steps != 0
            || primary_rank > 0
            || !query.grouping.by.is_empty()
            || self.has_pair(&ids)
            || ids.iter().any(is_needed);
        is_selected.then(|| {
            let mut event = scanned.to_known_event();
            event.occurrence.steps = steps;
            event.ids = ids;
            if (self.reusable_steps.iter()).any(|&reusable| is_reusable(steps, reusable)) {
                event.content = hash_content(scanned.event);
                event.occurrence.record =
                    (scanned.event.envelope.is_none()).then(|| hash_record(&event.content));
            }
            event.groups = scanned.list_groups(query);
            event
        })
    }
}
