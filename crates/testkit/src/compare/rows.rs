//! Compares the rows of an aggregate.

use crate::answer::{Row, ValueSummary};
use crate::reference::{Expected, Group, Rows};
use crate::{Grouping, Operation};
use anyhow::{Context, Result, bail, ensure};
use std::collections::{BTreeMap, BTreeSet};

/// The documented relative error of a percentile.
const PERCENTILE_ERROR: f64 = 0.01;
const SUM_ERROR: f64 = 1e-6;
/// How many values `insitu values` lists by default.
const DEFAULT_VALUE_COUNT: usize = 100;

impl Expected {
    pub(super) fn check_rows(&self, rows: &[Row]) -> Result<()> {
        let grouping = &self.query.grouping;
        if matches!(self.query.operation, Operation::Traces { .. })
            && *grouping == Grouping::default()
        {
            return Ok(());
        }
        let mut unreturned = self.rows.clone();
        let mut returned_groups = BTreeSet::new();
        for row in rows {
            ensure!(
                row.partial != self.missing_nodes.is_empty(),
                "wrong partial flag in {row:?}"
            );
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
            let expected = unreturned
                .remove(&(group.clone(), row.time))
                .with_context(|| format!("unexpected {row:?}"))?;
            ensure!(
                row.count == expected.count,
                "{row:?}, expected the count {}",
                expected.count
            );
            check_values(row.value, expected.values).with_context(|| format!("{row:?}"))?;
            returned_groups.insert(group);
        }

        let is_values = matches!(self.query.operation, Operation::Values { .. });
        let top = grouping.top.unwrap_or(if is_values {
            DEFAULT_VALUE_COUNT
        } else {
            usize::MAX
        });
        let totals = sum_groups(&self.rows);
        ensure!(
            returned_groups.len() <= top,
            "{} groups, expected at most {top}",
            returned_groups.len()
        );
        let smallest_total = returned_groups
            .iter()
            .map(|group| totals[group])
            .min()
            .unwrap_or(u64::MAX);
        for (key @ (group, _), row) in &unreturned {
            let is_outside_top = returned_groups.len() == top
                && !returned_groups.contains(group)
                && totals[group] <= smallest_total;
            ensure!(
                is_outside_top,
                "no row for {key:?}, expected the count {}",
                row.count
            );
        }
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
