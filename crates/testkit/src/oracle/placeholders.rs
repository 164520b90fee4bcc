//! Accounts for the traces that an answer does not return by ID.
//!
//! A match whose nodes were all lost after the count is returned as a placeholder, without a real ID. It has
//! no events, or only linked ones.
//! Each placeholder must stand for a trace of its own, and each due trace needs a placeholder.

use super::bounds::Evaluator;
use super::claims::Inclusion;
use super::matches::{KnownTrace, Outcomes};
use super::{Promise, Violation, require, violation};
use crate::answer::Trace;
use crate::time::Micros;
use anyhow::{Error, Result};
use std::collections::{HashMap, HashSet};

/// What a trace must satisfy to stand behind a placeholder, in the order of the checks.
const CONDITIONS: [(Promise, &str); 3] = [
    (Promise::Authenticity, "matches on lost nodes at its time"),
    (Promise::Certainty, "has its certainty"),
    (Promise::Completeness, "has no event on a covered node"),
];

pub struct Placeholders<'a> {
    records: Vec<&'a Trace>,
    indexes_by_time: HashMap<Micros, Vec<usize>>,
    /// The due ones first, after [`Placeholders::check_identities`].
    candidates: Vec<Candidate>,
    /// By the index of a placeholder with events, why a trace that has them cannot stand behind it.
    rejections: HashMap<usize, Error>,
}

/// A trace that is due, or that may stand behind a placeholder.
struct Candidate {
    description: String,
    is_due: bool,
    /// The index of a placeholder, and how many of [`CONDITIONS`] the trace satisfies for it.
    options: Vec<(usize, usize)>,
}

impl<'a> Placeholders<'a> {
    pub fn new(traces: impl IntoIterator<Item = &'a Trace>) -> Result<Placeholders<'a>> {
        let records: Vec<_> = traces
            .into_iter()
            .filter(|trace| trace.has_unknown_id())
            .collect();
        let ids: HashSet<_> = records.iter().map(|record| &record.trace_id).collect();
        require!(
            ids.len() == records.len(),
            Authenticity,
            "two placeholders have one ID"
        );
        let mut indexes_by_time: HashMap<_, Vec<_>> = HashMap::new();
        for (index, record) in records
            .iter()
            .enumerate()
            .filter(|(_, record)| record.is_placeholder())
        {
            indexes_by_time
                .entry(record.match_time)
                .or_default()
                .push(index);
        }
        Ok(Placeholders {
            records,
            indexes_by_time,
            candidates: Vec::new(),
            rejections: HashMap::new(),
        })
    }

    /// `timeline_checks` has each placeholder with events that are all in `trace`, and the result of checking it as that trace.
    pub fn add_candidate<'t>(
        &mut self,
        evaluator: &Evaluator,
        trace: &KnownTrace<'_>,
        outcomes: &Outcomes,
        is_due: bool,
        timeline_checks: impl Iterator<Item = (&'t Trace, Result<()>)>,
    ) {
        let mut options = self.list_timeline_options(timeline_checks);
        for (time, bounds) in &outcomes.matches {
            let Some(indexes) = self.indexes_by_time.get(time) else {
                continue;
            };
            let lost_events =
                trace.list_step_events(|member| match member.inclusions.is_lost_after_count {
                    true => member.inclusions.count,
                    false => Inclusion::Forbidden,
                });
            let mut inclusions = trace.members.iter().map(|member| member.inclusions.fetch);
            let is_lost_match = evaluator.evaluate(&lost_events, *time).max.is_some();
            let is_all_lost = inclusions.all(|fetch| fetch != Inclusion::Required);
            for &index in indexes {
                let certainty = Some(self.records[index].certainty);
                let results = [
                    is_lost_match,
                    (bounds.min..=bounds.max).contains(&certainty),
                    is_all_lost,
                ];
                options.push((index, results.iter().take_while(|result| **result).count()));
            }
        }
        if is_due || !options.is_empty() {
            self.candidates.push(Candidate {
                description: format!("{outcomes:?} of {trace:?}"),
                is_due,
                options,
            });
        }
    }

    /// Like [`Self::add_candidate`], for a trace that a lookup leads to.
    pub fn add_lookup_candidate<'t>(
        &mut self,
        trace: &KnownTrace<'_>,
        is_due: bool,
        timeline_checks: impl Iterator<Item = (&'t Trace, Result<()>)>,
    ) {
        let options = self.list_timeline_options(timeline_checks);
        self.candidates.push(Candidate {
            description: format!("{trace:?}"),
            is_due,
            options,
        });
    }

    fn list_timeline_options<'t>(
        &mut self,
        timeline_checks: impl Iterator<Item = (&'t Trace, Result<()>)>,
    ) -> Vec<(usize, usize)> {
        let mut options = Vec::new();
        for (record, result) in timeline_checks {
            let index = self
                .records
                .iter()
                .position(|other| other.trace_id == record.trace_id);
            let index = index.expect("a record with an unknown ID is a placeholder");
            match result {
                Ok(()) => options.push((index, CONDITIONS.len())),
                Err(error) => _ = self.rejections.insert(index, error),
            }
        }
        options
    }

    pub fn check_identities(&mut self) -> Result<()> {
        self.candidates.sort_by_key(|candidate| !candidate.is_due);
        for (index, (promise, condition)) in CONDITIONS.into_iter().enumerate() {
            let owners = self.assign_candidates(index + 1);
            if let Some(index) = owners.iter().position(Option::is_none) {
                if let Some(error) = self.rejections.remove(&index) {
                    return Err(error);
                }
                let candidates = (self.candidates.iter())
                    .filter(|candidate| candidate.options.iter().any(|option| option.0 == index));
                let description = format!(
                    "no trace behind {:?} {condition}, among {:?}",
                    self.records[index],
                    Vec::from_iter(candidates.map(|candidate| &candidate.description))
                );
                return Err(Violation {
                    promise,
                    description,
                }
                .into());
            }
        }
        Ok(())
    }

    pub fn check_due_traces(&self) -> Result<()> {
        let owners: HashSet<_> = self
            .assign_candidates(CONDITIONS.len())
            .into_iter()
            .flatten()
            .collect();
        let candidates = self.candidates.iter().enumerate();
        let mut unassigned = candidates.filter(|(index, _)| !owners.contains(index));
        match unassigned.find(|(_, candidate)| candidate.is_due) {
            Some((_, Candidate { description, .. })) => {
                Err(violation!(Completeness, "the result lacks {description}"))
            }
            None => Ok(()),
        }
    }

    /// The candidate of each placeholder in a maximum bipartite matching that prefers earlier candidates.
    fn assign_candidates(&self, condition_count: usize) -> Vec<Option<usize>> {
        let mut owners = vec![None; self.records.len()];
        for candidate in 0..self.candidates.len() {
            self.augment_matching(candidate, condition_count, &mut owners, &mut HashSet::new());
        }
        owners
    }

    fn augment_matching(
        &self,
        candidate: usize,
        condition_count: usize,
        owners: &mut [Option<usize>],
        visited: &mut HashSet<usize>,
    ) -> bool {
        for &(index, satisfied_count) in &self.candidates[candidate].options {
            if satisfied_count >= condition_count
                && visited.insert(index)
                && owners[index].is_none_or(|owner| {
                    self.augment_matching(owner, condition_count, owners, visited)
                })
            {
                owners[index] = Some(candidate);
                return true;
            }
        }
        false
    }
}
