//! What the final revision of a result changes about the revision that a terminal already shows.

use foldhash::{HashMap, HashSet};
use insitu_model::aggregate::Row;
use insitu_model::coverage::Coverage;
use insitu_model::record::{Certainty, LineKey, Record, Summary, Trace};
use insitu_query::Micros;

/// The identities of the results on the screen.
#[derive(Default)]
pub struct PrintedResults {
    /// With whether the line is a match, and not context.
    lines: HashMap<LineKey, bool>,
    traces: HashMap<String, PrintedTrace>,
    pub rows: Vec<Row>,
}

struct PrintedTrace {
    match_time: Micros,
    certainty: Certainty,
    events: HashSet<LineKey>,
    first_error: Option<LineKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ResultKey {
    Line(LineKey),
    Trace(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    NoLongerMatches,
    NoLongerCovered,
    /// Other results have filled the limit, so the final revision does not say whether it matches.
    Displaced,
    NowCertain,
    NowPossible,
}

#[derive(Default)]
pub struct Changes {
    pub new_records: Vec<Record>,
    /// Printed traces, each with the keys of its new events and of a new first error.
    pub extended_traces: Vec<(Trace, HashSet<LineKey>)>,
    /// Sorted.
    pub printed_results: Vec<(Change, ResultKey)>,
    /// All rows of the final revision.
    pub rows: Vec<Row>,
}

impl PrintedResults {
    pub fn add_record(&mut self, record: &Record) {
        match record {
            Record::Line(line) => drop(self.lines.insert(line.key.clone(), !line.is_context)),
            Record::Trace(trace) => {
                let printed = PrintedTrace {
                    match_time: trace.match_time,
                    certainty: trace.certainty,
                    events: trace.events.iter().map(|line| line.key.clone()).collect(),
                    first_error: trace.get_first_error().map(|line| line.key.clone()),
                };
                self.traces.insert(trace.trace_id.clone(), printed);
            }
            Record::Row(row) if !row.is_empty_bucket() => self.rows.push(row.clone()),
            _ => {}
        }
    }

    /// `records` and `summary` are the final revision.
    pub fn find_changes(
        &mut self,
        records: Vec<Record>,
        summary: &Summary,
        is_reversed: bool,
    ) -> Changes {
        let mut changes = Changes::default();
        // Lower for a result that comes later.
        let rank_time = |time: Micros| if is_reversed { !time } else { time };
        let mut last_rank = Micros::MAX;
        for record in records {
            match record {
                Record::Line(line) => {
                    if !line.is_context {
                        last_rank = last_rank.min(rank_time(line.key.time));
                    }
                    if self.lines.remove(&line.key).is_none() {
                        changes.new_records.push(Record::Line(line));
                    }
                }
                Record::Trace(trace) => {
                    last_rank = last_rank.min(rank_time(trace.match_time));
                    match self.traces.remove(&trace.trace_id) {
                        Some(printed) => printed.add_changes(trace, &mut changes),
                        None => changes.new_records.push(Record::Trace(trace)),
                    }
                }
                Record::Row(row) if row.is_empty_bucket() => {}
                Record::Row(row) => changes.rows.push(row),
                record => changes.new_records.push(record),
            }
        }
        let is_limited = summary.returned < summary.count.total;
        let explain_removal = |time: Micros, is_covered: bool| match is_covered {
            _ if is_limited && rank_time(time) <= last_rank => Change::Displaced,
            true => Change::NoLongerMatches,
            false => Change::NoLongerCovered,
        };
        for (key, _) in self.lines.drain().filter(|(_, is_match)| *is_match) {
            let change = explain_removal(key.time, !has_gap(&summary.coverage, &key));
            changes.printed_results.push((change, ResultKey::Line(key)));
        }
        for (id, trace) in self.traces.drain() {
            let is_covered = !trace
                .events
                .iter()
                .any(|key| has_gap(&summary.coverage, key));
            let change = explain_removal(trace.match_time, is_covered);
            changes.printed_results.push((change, ResultKey::Trace(id)));
        }
        changes.printed_results.sort();
        changes
    }
}

impl PrintedTrace {
    fn add_changes(self, trace: Trace, changes: &mut Changes) {
        if trace.certainty != self.certainty {
            let change = match trace.certainty {
                Certainty::Certain => Change::NowCertain,
                Certainty::Possible => Change::NowPossible,
            };
            changes
                .printed_results
                .push((change, ResultKey::Trace(trace.trace_id.clone())));
        }
        let added = trace.events.iter().filter(|line| {
            let is_new_error =
                line.placement.is_first_error && self.first_error.as_ref() != Some(&line.key);
            is_new_error || !self.events.contains(&line.key)
        });
        let added = HashSet::from_iter(added.map(|line| line.key.clone()));
        if !added.is_empty() {
            changes.extended_traces.push((trace, added));
        }
    }
}

fn has_gap(coverage: &Coverage, key: &LineKey) -> bool {
    let mut nodes = coverage.nodes.iter().filter(|node| node.node == key.node);
    nodes.any(|node| {
        node.status.is_failed() && node.gaps.iter().any(|gap| gap.window.contains(key.time))
    })
}
