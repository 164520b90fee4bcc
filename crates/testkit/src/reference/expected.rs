//! One right answer to a query, for a caller that has no answer to check.

use super::pattern::Occurrence;
use super::scan::ALL_TIME;
use super::{Reference, Rows};
use crate::answer::{Certainty, Count, Line};
use crate::oracle::claims::{Claims, Inclusion};
use crate::oracle::lookups::find_traces;
use crate::oracle::matches::{KnownTrace, create_evaluator, group_traces};
use crate::oracle::rows::RowBounds;
use crate::oracle::{EventSource, KnownEvent, TraceKey};
use crate::time::Micros;
use crate::{Operation, Query};
use anyhow::Result;
use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::Mutex;

#[derive(Default)]
pub struct Expected {
    pub count: Count,
    /// Newest first, up to the limit.
    pub lines: Vec<ExpectedLine>,
    /// Newest first, up to the limit.
    pub traces: Vec<ExpectedTrace>,
    pub rows: Rows,
}

#[derive(Clone)]
pub struct ExpectedLine {
    pub line: Line,
    pub occurrence: Occurrence,
}

pub struct ExpectedTrace {
    pub key: TraceKey,
    /// Without measured clock offsets.
    pub certainty: Certainty,
    pub match_time: Micros,
    /// In file order, one stream after the other.
    pub events: Vec<ExpectedLine>,
}

type Position = (u32, u64);

impl Reference {
    pub fn evaluate(&self, query: &Query) -> Result<Expected> {
        let claims = &Claims::assume(self.list_nodes(), query, |node| {
            self.missing_nodes.contains(node)
        });
        let mut expected = Expected::default();
        match &query.operation {
            Operation::Search { .. } => self.search_lines(query, claims, &mut expected)?,
            Operation::Traces { pattern } => {
                self.search_traces(pattern, query, claims, &mut expected)?
            }
            Operation::Trace { trace_id } => {
                let readings = query.linking.list_readings(trace_id);
                self.visit_traces(query, &HashSet::new(), &mut |batch| {
                    for (trace, _) in find_traces(&batch, &readings, query, claims) {
                        expected.traces.push(ExpectedTrace {
                            key: trace.key.clone(),
                            certainty: Certainty::Certain,
                            match_time: 0,
                            events: Vec::new(),
                        });
                    }
                    Ok(())
                })?;
                self.collect_timelines(query, claims, &mut expected.traces)?;
                expected.traces.retain(|trace| !trace.events.is_empty());
                expected.count.total = expected.traces.len() as u64;
            }
            _ => {
                let bounds = RowBounds::from_events(self, query, claims)?;
                expected.count.total = bounds.required_count;
                expected.rows = bounds.required;
            }
        }
        expected.count.certain = expected.count.total - expected.count.possible;
        expected.count.exact = !claims.has_gaps;
        Ok(expected)
    }

    fn search_lines(&self, query: &Query, claims: &Claims, expected: &mut Expected) -> Result<()> {
        let matches = Mutex::new(Vec::new());
        self.visit_matches(query, &|events| {
            let is_covered =
                |event: &&KnownEvent| claims.get_inclusions(event).count == Inclusion::Required;
            let keys = events
                .iter()
                .filter(is_covered)
                .map(|event| (event.occurrence.time, event.get_position()));
            matches.lock().expect("no visit panics").extend(keys);
        })?;
        let mut matches = matches.into_inner()?;
        expected.count.total = matches.len() as u64;
        matches.sort_unstable_by_key(|key| Reverse(*key));
        matches.truncate(query.limit.unwrap_or(usize::MAX));
        let mut lines = self.read_lines(matches.iter().map(|(_, position)| *position))?;
        expected.lines.extend(
            matches
                .iter()
                .filter_map(|(_, position)| lines.remove(position)),
        );
        Ok(())
    }

    fn search_traces(
        &self,
        pattern: &str,
        query: &Query,
        claims: &Claims,
        expected: &mut Expected,
    ) -> Result<()> {
        let evaluator = create_evaluator(self, pattern, query, claims)?;
        let mut rows = RowBounds::default();
        self.visit_traces(query, &HashSet::new(), &mut |batch| {
            for trace in group_traces(&batch, query, claims) {
                let outcomes = trace.find_outcomes(&evaluator, query);
                let (Some(certainty), [(match_time, _)]) =
                    (outcomes.min_certainty, &outcomes.matches[..])
                else {
                    continue;
                };
                expected.count.total += 1;
                expected.count.possible += u64::from(certainty == Certainty::Possible);
                let groups = trace.list_groups(
                    query,
                    evaluator.pattern.get_positive_steps(),
                    &evaluator.timing,
                    None,
                );
                rows.add_trace(&query.grouping, &groups, &outcomes);
                expected.traces.push(ExpectedTrace {
                    key: trace.key.clone(),
                    certainty,
                    match_time: *match_time,
                    events: Vec::new(),
                });
            }
            expected.traces.sort_by(|left, right| {
                (right.match_time, &right.key).cmp(&(left.match_time, &left.key))
            });
            expected.traces.truncate(query.limit.unwrap_or(usize::MAX));
            Ok(())
        })?;
        expected.rows = rows.required;
        self.collect_timelines(query, claims, &mut expected.traces)
    }

    fn collect_timelines(
        &self,
        query: &Query,
        claims: &Claims,
        traces: &mut [ExpectedTrace],
    ) -> Result<()> {
        let keys: HashSet<_> = traces.iter().map(|trace| trace.key.clone()).collect();
        let mut positions: HashMap<TraceKey, Vec<Position>> = HashMap::new();
        self.visit_traces(query, &keys, &mut |batch| {
            for KnownTrace {
                key, mut members, ..
            } in group_traces(&batch, query, claims)
            {
                members.retain(|member| {
                    keys.contains(key) && member.inclusions.fetch == Inclusion::Required
                });
                let member_positions = members.iter().map(|member| member.event.get_position());
                positions.extend(
                    (!members.is_empty()).then(|| (key.clone(), member_positions.collect())),
                );
            }
            Ok(())
        })?;
        let lines = self.read_lines(positions.values().flatten().copied())?;
        for trace in traces {
            let positions = positions.get(&trace.key).into_iter().flatten();
            trace
                .events
                .extend(positions.map(|position| lines[position].clone()));
        }
        Ok(())
    }

    fn read_lines(
        &self,
        positions: impl Iterator<Item = Position>,
    ) -> Result<HashMap<Position, ExpectedLine>> {
        let positions: HashSet<_> = positions.collect();
        let lines = self.scan(
            &Query::search("*", ALL_TIME),
            &ALL_TIME,
            |lines, scanned| {
                let occurrence = scanned.occurrence;
                let position = (occurrence.stream, occurrence.position);
                if positions.contains(&position) {
                    lines.push((
                        position,
                        ExpectedLine {
                            line: scanned.to_line(),
                            occurrence,
                        },
                    ));
                }
            },
        )?;
        Ok(lines.into_iter().collect())
    }
}
