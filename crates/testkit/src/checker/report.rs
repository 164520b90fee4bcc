//! The outcome of checking a run: the violations, and how much was checked.

use super::{Evidence, Promise, Record};
use crate::answer::{Answer, Status};
use crate::time::{MILLISECOND, Micros, SECOND};
use anyhow::Result;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::fmt;

const MAX_PRINTED_VIOLATIONS: usize = 10;

#[derive(Clone, Debug, Default)]
pub struct Report {
    /// By promise, each with its time and query.
    pub violations: BTreeMap<Promise, Vec<String>>,
    /// The answers without a violation.
    pub status_counts: BTreeMap<Status, u64>,
    /// How often a node was named as missing or partial, by status and reason.
    pub uncovered_counts: BTreeMap<String, u64>,
    pub line_count: u64,
    pub trace_count: u64,
    /// The revisions that preceded a final one.
    pub early_revision_count: u64,
    pub shared_event_count: u64,
    /// The returned matches whose nodes were all lost before the fetch.
    pub placeholder_count: u64,
    /// The returned flagship matches that hold in true time by more than the clock tolerance, in complete
    /// answers that may use measured offsets.
    pub true_flagship_count: u64,
    pub certain_flagship_count: u64,
    skipped_tick_count: usize,
    latencies: Vec<Micros>,
}

impl Evidence {
    pub fn check_records(
        &self,
        records: impl Iterator<Item = Result<Record>> + Send,
    ) -> Result<Report> {
        let check_record = |record: Result<Record>| {
            let record = record?;
            anyhow::Ok(self.check_record(&record).unwrap_or_else(|violation| {
                let [start, end] = [record.period.start, record.period.end]
                    .map(|time| (time - self.schedule.start) as f64 / SECOND as f64);
                let status = record
                    .answer
                    .as_ref()
                    .ok()
                    .map(|answer| answer.summary.status);
                let query = record.request.to_query(&self.schedule);
                let text = format!(
                    "{start:.2}-{end:.2} s, {status:?}, {query}\n    {:.1500}",
                    violation.description
                );
                Report {
                    violations: BTreeMap::from([(violation.promise, vec![text])]),
                    ..Report::default()
                }
            }))
        };
        let report = records
            .par_bridge()
            .map(check_record)
            .try_reduce(Report::default, |left, right| Ok(left.merge(right)));
        let mut report = report?;
        report.latencies.sort_unstable();
        report.skipped_tick_count = self.count_skipped_ticks();
        Ok(report)
    }
}

impl Report {
    pub(super) fn from_answer(record: &Record, answer: &Answer) -> Report {
        let mut uncovered_counts = BTreeMap::new();
        for node in answer
            .summary
            .coverage
            .nodes
            .iter()
            .filter(|node| !node.is_covered())
        {
            let reason = node
                .reason
                .as_ref()
                .or(node.gaps.last().and_then(|gap| gap.reason.as_ref()));
            *uncovered_counts
                .entry(format!(
                    "{:?} {}",
                    node.status,
                    reason.map_or("", String::as_str)
                ))
                .or_default() += 1;
        }
        let event_count: usize = answer.traces.iter().map(|trace| trace.events.len()).sum();
        Report {
            status_counts: BTreeMap::from([(answer.summary.status, 1)]),
            uncovered_counts,
            line_count: (answer.lines.len() + event_count) as u64,
            trace_count: answer.traces.len() as u64,
            early_revision_count: answer.earlier_revisions.len() as u64,
            shared_event_count: answer
                .traces
                .iter()
                .map(|trace| trace.shared_events.len() as u64)
                .sum(),
            placeholder_count: answer
                .traces
                .iter()
                .filter(|trace| trace.is_placeholder())
                .count() as u64,
            latencies: vec![record.period.end - record.period.start],
            ..Report::default()
        }
    }

    fn merge(mut self, other: Report) -> Report {
        for (promise, texts) in other.violations {
            self.violations.entry(promise).or_default().extend(texts);
        }
        for (status, count) in other.status_counts {
            *self.status_counts.entry(status).or_default() += count;
        }
        for (reason, count) in other.uncovered_counts {
            *self.uncovered_counts.entry(reason).or_default() += count;
        }
        self.line_count += other.line_count;
        self.trace_count += other.trace_count;
        self.early_revision_count += other.early_revision_count;
        self.shared_event_count += other.shared_event_count;
        self.placeholder_count += other.placeholder_count;
        self.true_flagship_count += other.true_flagship_count;
        self.certain_flagship_count += other.certain_flagship_count;
        self.latencies.extend(other.latencies);
        self
    }

    fn get_latency_ms(&self, percentile: usize) -> Micros {
        self.latencies
            .get(self.latencies.len().saturating_sub(1) * percentile / 100)
            .map_or(0, |latency| latency / MILLISECOND)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, texts) in &self.violations {
            writeln!(formatter, "{promise:?}: {} violations", texts.len())?;
            for text in texts.iter().take(MAX_PRINTED_VIOLATIONS) {
                writeln!(formatter, "  {text}")?;
            }
        }
        writeln!(
            formatter,
            "violations: {}",
            self.violations.values().map(Vec::len).sum::<usize>()
        )?;
        writeln!(formatter, "right answers: {:?}", self.status_counts)?;
        writeln!(
            formatter,
            "checked: {} lines, {} timelines, {} shared events, {} early revisions",
            self.line_count, self.trace_count, self.shared_event_count, self.early_revision_count
        )?;
        writeln!(
            formatter,
            "matches without an ID: {}",
            self.placeholder_count
        )?;
        writeln!(formatter, "nodes named: {:?}", self.uncovered_counts)?;
        writeln!(
            formatter,
            "ticks that writers skipped: {}",
            self.skipped_tick_count
        )?;
        writeln!(
            formatter,
            "true flagship matches that are certain: {} of {}",
            self.certain_flagship_count, self.true_flagship_count
        )?;
        let [median, tail, max] = [50, 99, 100].map(|percentile| self.get_latency_ms(percentile));
        write!(
            formatter,
            "CLI wall time: p50 {median} ms, p99 {tail} ms, max {max} ms"
        )
    }
}
