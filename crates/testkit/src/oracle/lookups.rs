//! Checks the answer to `trace ID`.

use super::claims::{Inclusion, Inclusions};
use super::links::Linker;
use super::matches::{KnownTrace, group_traces};
use super::placeholders::Placeholders;
use super::{Batch, Case, RankedId};
use crate::Query;
use crate::linking::get_low_half;
use crate::oracle::claims::Claims;
use anyhow::{Context, Result};

/// The traces of `batch` that any of `readings` leads to, each with the inclusions of its best path and event.
pub fn find_traces<'a>(
    batch: &'a Batch<'_>,
    readings: &'a [RankedId],
    query: &'a Query,
    claims: &Claims,
) -> Vec<(KnownTrace<'a>, Inclusions)> {
    let linker = Linker::new(&batch.events, query, claims);
    let mut paths = Vec::new();
    for id in readings {
        linker.find_paths(id, 0, Inclusions::REQUIRED, &mut paths);
    }
    let select_trace = |trace: KnownTrace<'a>| {
        let paths = paths.iter().filter(|path| path.key == trace.key);
        let path = paths
            .map(|path| path.inclusions)
            .reduce(Inclusions::unite)?;
        // Only an event with a 128-bit ID leads from that ID to the events with its low half.
        let lacks_pairs =
            linker.is_uncovered_long_id(trace.key) && readings.iter().any(|id| id.1 == *trace.key);
        let member = trace
            .members
            .iter()
            .filter(|member| !(lacks_pairs && member.event.has_key(get_low_half(trace.key))))
            .map(|member| member.inclusions)
            .reduce(Inclusions::unite)?;
        Some((trace, path.intersect(member)))
    };
    group_traces(batch, query, claims)
        .into_iter()
        .filter_map(select_trace)
        .collect()
}

impl Case<'_> {
    pub(super) fn check_lookup(&self, id: &str) -> Result<()> {
        let mut timelines = self.resolve_timelines()?;
        let mut keys = timelines.list_keys();
        let unnamed_timelines = timelines.take_unnamed();
        let mut placeholders =
            Placeholders::new(unnamed_timelines.iter().map(|timeline| timeline.record))?;
        let readings = self.query.linking.list_readings(id);
        // An `unknown-` record can stand for any trace that the ID leads to, so all their events are needed.
        if !unnamed_timelines.is_empty() {
            self.source
                .visit_traces(&self.query, &keys.clone(), &mut |batch| {
                    let traces = find_traces(&batch, &readings, &self.query, &self.claims);
                    keys.extend(traces.iter().map(|(trace, _)| trace.key.clone()));
                    Ok(())
                })?;
        }
        let mut min_count = 0;
        let mut max_count = 0;
        self.source.visit_traces(&self.query, &keys, &mut |batch| {
            for (trace, inclusions) in find_traces(&batch, &readings, &self.query, &self.claims) {
                min_count += u64::from(inclusions.fetch == Inclusion::Required);
                max_count += u64::from(inclusions.count != Inclusion::Forbidden);
                if inclusions.fetch == Inclusion::Forbidden {
                    continue;
                }
                if let Some(timeline) = timelines.take_named(&trace) {
                    self.check_timeline(&trace, &timeline)
                        .with_context(|| format!("trace {}", trace.key))?;
                } else {
                    let is_due = inclusions.fetch == Inclusion::Required && !self.is_cut_off();
                    let is_counted = inclusions.count != Inclusion::Forbidden;
                    let checks = (unnamed_timelines.iter())
                        .filter(|timeline| is_counted && timeline.is_unnamed_part(&trace))
                        .map(|timeline| (timeline.record, self.check_timeline(&trace, timeline)));
                    placeholders.add_lookup_candidate(&trace, is_due, checks);
                }
            }
            Ok(())
        })?;
        timelines.check_all_taken()?;
        placeholders.check_identities()?;
        placeholders.check_due_traces()?;
        if self.answer.summary.is_cut() {
            min_count = self.answer.summary.returned;
        }
        self.check_total(min_count, max_count)
    }
}
