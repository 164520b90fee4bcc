//! Checks the rows of an aggregate.

use super::claims::{Claims, Inclusion};
use super::matches::Outcomes;
use super::{Case, EventSource, require, violation};
use crate::answer::{Row, TimeRange, ValueSummary};
use crate::reference::{Group, Rows, add_to_rows};
use crate::{Grouping, Operation, Query};
use anyhow::{Result, bail, ensure};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

/// The documented relative error of a percentile.
const PERCENTILE_ERROR: f64 = 0.01;
const SUM_ERROR: f64 = 1e-6;
/// How many values `insitu values` lists by default.
const DEFAULT_VALUE_COUNT: usize = 100;

/// The rows of the required events or traces, and of those that are merely allowed.
#[derive(Default)]
pub struct RowBounds {
    pub required: Rows,
    optional: Rows,
    pub required_count: u64,
    optional_count: u64,
    /// Some event counts in several groups, so the rows add up to more than the total.
    has_overlapping_groups: bool,
}

impl RowBounds {
    pub fn from_events(
        source: &dyn EventSource,
        query: &Query,
        claims: &Claims,
    ) -> Result<RowBounds> {
        let bounds = Mutex::new(RowBounds::default());
        source.visit_matches(query, &|events| {
            let bounds = &mut *bounds.lock().expect("no visit panics");
            for event in events {
                let (rows, count) = match claims.get_inclusions(&event).count {
                    Inclusion::Required => (&mut bounds.required, &mut bounds.required_count),
                    Inclusion::Allowed => (&mut bounds.optional, &mut bounds.optional_count),
                    Inclusion::Forbidden => continue,
                };
                *count += 1;
                bounds.has_overlapping_groups |= event.groups.len() > 1;
                for group in event.groups {
                    add_to_rows(
                        rows,
                        &query.grouping,
                        group,
                        event.occurrence.time,
                        &event.values,
                    );
                }
            }
        })?;
        Ok(bounds.into_inner()?)
    }

    /// Adds a trace that may be in any of `groups`.
    pub fn add_trace(
        &mut self,
        grouping: &Grouping,
        groups: &BTreeSet<Group>,
        outcomes: &Outcomes,
    ) {
        let is_determined =
            outcomes.min_certainty.is_some() && groups.len() * outcomes.matches.len() == 1;
        let rows = if is_determined {
            &mut self.required
        } else {
            &mut self.optional
        };
        for group in groups {
            for (time, _) in &outcomes.matches {
                add_to_rows(rows, grouping, group.clone(), *time, &[]);
            }
        }
    }
}

impl Case<'_> {
    pub(super) fn check_aggregate(&self) -> Result<()> {
        let bounds = RowBounds::from_events(self.source, &self.query, &self.claims)?;
        self.check_rows(&bounds)?;
        self.check_total(
            bounds.required_count,
            bounds.required_count + bounds.optional_count,
        )
    }

    pub(super) fn check_rows(&self, bounds: &RowBounds) -> Result<()> {
        let grouping = &self.query.grouping;
        let mut returned_keys = BTreeSet::new();
        for row in &self.answer.rows {
            self.check_partial_flag(row)?;
            if row.count == 0 {
                continue;
            }
            let group: Group = match grouping.by.as_slice() {
                [] => row.group.values().cloned().collect(),
                names => names
                    .iter()
                    .map(|name| row.group.get(name).cloned().flatten())
                    .collect(),
            };
            let key = (group, row.time);
            let expected = bounds.required.get(&key).cloned().unwrap_or_default();
            let max_count = expected.count + bounds.optional.get(&key).map_or(0, |row| row.count);
            require!(
                returned_keys.insert(key),
                Authenticity,
                "returned twice: {row:?}"
            );
            require!(
                row.count <= max_count,
                Authenticity,
                "{row:?}, expected at most {max_count}"
            );
            require!(
                row.count >= expected.count,
                Completeness,
                "{row:?}, expected at least {}",
                expected.count
            );
            if max_count == expected.count {
                check_values(row.value, expected.values)
                    .map_err(|error| violation!(Authenticity, "{row:?}: {error}"))?;
            }
        }

        let is_values = matches!(self.query.operation, Operation::Values { .. });
        let top = grouping.top.or(is_values.then_some(DEFAULT_VALUE_COUNT));
        let returned_groups: BTreeSet<_> = returned_keys.iter().map(|(group, _)| group).collect();
        require!(
            top.is_none_or(|top| returned_groups.len() <= top),
            Authenticity,
            "{} groups, expected at most {top:?}",
            returned_groups.len()
        );
        let totals = sum_groups(&bounds.required);
        let optional_totals = sum_groups(&bounds.optional);
        let get_max_total = |group: &&Group| {
            totals.get(group).unwrap_or(&0) + optional_totals.get(group).unwrap_or(&0)
        };
        let smallest_total = returned_groups.iter().map(get_max_total).min();
        for (key @ (group, _), row) in &bounds.required {
            let is_outside_top = top == Some(returned_groups.len())
                && !returned_groups.contains(group)
                && smallest_total.is_none_or(|total| totals[group] <= total);
            require!(
                is_outside_top || returned_keys.contains(key),
                Completeness,
                "no row for {key:?}, expected the count {}",
                row.count
            );
        }

        let summary = &self.answer.summary;
        let sum: u64 = self.answer.rows.iter().map(|row| row.count).sum();
        let is_fields = matches!(self.query.operation, Operation::Fields { .. });
        require!(
            sum == summary.count.total
                || top.is_some()
                || is_fields
                || bounds.has_overlapping_groups
                || summary.is_cut(),
            Authenticity,
            "the rows add up to {sum}, but count.total is {}",
            summary.count.total
        );
        Ok(())
    }

    /// A row is `partial` if a gap affects its time. A gap at any time may affect a trace.
    fn check_partial_flag(&self, row: &Row) -> Result<()> {
        let window = &self.query.window;
        let bucket = match row.time.zip(self.query.grouping.step) {
            Some((start, step)) => start.max(window.start)..(start + step).min(window.end),
            None => window.clone(),
        };
        let is_pattern = matches!(self.query.operation, crate::query::Operation::Traces { .. });
        let affects_count = |gap: &TimeRange| gap.round.as_deref() != Some("fetch");
        let is_affected = self.claims.list_gaps(&bucket).any(affects_count)
            || self.claims.has_deleted_gap(&bucket);
        let reach = if is_pattern {
            i64::MIN..i64::MAX
        } else {
            bucket
        };
        require!(
            if row.partial {
                self.claims.has_gaps || self.claims.has_deleted_gap(&reach)
            } else {
                !is_affected
            },
            Flags,
            "wrong partial flag in {row:?}"
        );
        Ok(())
    }
}

fn sum_groups(rows: &Rows) -> BTreeMap<&Group, u64> {
    let mut totals = BTreeMap::new();
    for ((group, _), row) in rows {
        *totals.entry(group).or_default() += row.count;
    }
    totals
}

fn check_values(summary: Option<ValueSummary>, mut values: Vec<f64>) -> Result<()> {
    let Some(summary) = summary else {
        ensure!(values.is_empty(), "no summary of {} values", values.len());
        return Ok(());
    };
    values.sort_by(f64::total_cmp);
    let (Some(&min), Some(&max)) = (values.first(), values.last()) else {
        bail!("expected no values")
    };
    let (count, sum) = (values.len(), values.iter().sum::<f64>());
    ensure!(
        (summary.count, summary.min, summary.max) == (count, min, max),
        "expected {count} values from {min} to {max}"
    );
    ensure!(
        (summary.sum - sum).abs() <= SUM_ERROR * sum.abs().max(1.0),
        "expected the sum {sum}"
    );
    for (percent, actual) in [
        (50, summary.p50),
        (90, summary.p90),
        (95, summary.p95),
        (99, summary.p99),
    ] {
        // The usual definitions of a percentile all lie between these two neighbours.
        let rank = (count - 1) * percent;
        let (low, high) = (values[rank / 100], values[rank.div_ceil(100)]);
        let range = low - PERCENTILE_ERROR * low.abs()..=high + PERCENTILE_ERROR * high.abs();
        ensure!(range.contains(&actual), "expected p{percent} in {range:?}");
    }
    Ok(())
}
