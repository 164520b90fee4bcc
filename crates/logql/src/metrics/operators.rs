//! Vector aggregations and binary operators.

use super::{Labels, Matrix, Value};
use crate::syntax::{Aggregator, BinaryOperation, Grouping, Operator};
use crate::{Error, Result};
use std::collections::BTreeMap;

type Series = (Labels, Vec<Option<f64>>);

fn select_labels(labels: &Labels, grouping: &Grouping) -> Labels {
    let selected = labels.iter().filter(|(name, _)| match grouping {
        Grouping::By(names) => names.contains(name),
        Grouping::Without(names) => !names.contains(name),
    });
    selected
        .map(|(name, value)| (name.clone(), value.clone()))
        .collect()
}

fn group_series(matrix: Matrix, grouping: &Grouping) -> BTreeMap<Labels, Vec<Series>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for series in matrix {
        groups
            .entry(select_labels(&series.0, grouping))
            .or_default()
            .push(series);
    }
    groups
}

fn list_samples(group: &[Series], step: usize) -> impl Iterator<Item = f64> + Clone {
    group.iter().filter_map(move |(_, samples)| samples[step])
}

fn remove_empty_series(mut matrix: Matrix) -> Matrix {
    matrix.retain(|_, samples| samples.iter().any(Option::is_some));
    matrix
}

pub(super) fn aggregate_series(
    aggregator: Aggregator,
    grouping: &Grouping,
    operand: Matrix,
) -> Matrix {
    let mut result = Matrix::new();
    for (labels, mut group) in group_series(operand, grouping) {
        let reduce_step = |step| {
            let samples = list_samples(&group, step);
            let count = Some(samples.clone().count() as f64).filter(|count| *count > 0.0)?;
            match aggregator {
                Aggregator::Count => Some(count),
                Aggregator::Average => Some(samples.sum::<f64>() / count),
                Aggregator::Min => samples.reduce(f64::min),
                Aggregator::Max => samples.reduce(f64::max),
                _ => Some(samples.sum()),
            }
        };
        match aggregator {
            Aggregator::Top(count) => keep_extremes(&mut group, count, -1.0),
            Aggregator::Bottom(count) => keep_extremes(&mut group, count, 1.0),
            Aggregator::Sort { .. } => {}
            _ => group = vec![(labels, (0..group[0].1.len()).map(reduce_step).collect())],
        }
        result.extend(group);
    }
    remove_empty_series(result)
}

/// Keeps the `count` samples of each step that are lowest after a multiplication by `sign`. NaN is last.
fn keep_extremes(group: &mut [Series], count: usize, sign: f64) {
    for step in 0..group[0].1.len() {
        let samples = group.iter_mut().map(|(_, samples)| &mut samples[step]);
        let mut samples = Vec::from_iter(samples.filter(|sample| sample.is_some()));
        let get_rank = |sample: Option<f64>| {
            (sample.filter(|value| !value.is_nan())).map_or(f64::INFINITY, |value| sign * value)
        };
        samples.sort_by(|left, right| get_rank(**left).total_cmp(&get_rank(**right)));
        samples
            .into_iter()
            .skip(count)
            .for_each(|sample| *sample = None);
    }
}

/// A comparison that filters gives `kept`. As in Loki, a division by zero gives NaN.
fn combine_samples(operation: &BinaryOperation, left: f64, right: f64, kept: f64) -> Option<f64> {
    Some(match operation.operator {
        Operator::Compare(comparison) if operation.returns_bool => {
            comparison.compare(left, right).into()
        }
        Operator::Compare(comparison) => return comparison.compare(left, right).then_some(kept),
        Operator::Divide | Operator::Modulo if right == 0.0 => f64::NAN,
        Operator::Add => left + right,
        Operator::Subtract => left - right,
        Operator::Multiply => left * right,
        Operator::Divide => left / right,
        Operator::Modulo => left % right,
        Operator::Power => left.powf(right),
        Operator::Or | Operator::And | Operator::Unless => return None,
    })
}

pub(super) fn combine_values(
    left: Value,
    operation: &BinaryOperation,
    right: Value,
) -> Result<Value> {
    let is_set_operator = matches!(
        operation.operator,
        Operator::Or | Operator::And | Operator::Unless
    );
    let map_samples = |mut matrix: Matrix, map: &dyn Fn(f64) -> Option<f64>| {
        (matrix.values_mut().flatten()).for_each(|sample| *sample = sample.and_then(map));
        matrix
    };
    let matrix = match (left, right) {
        (Value::Matrix(left), Value::Matrix(right)) if is_set_operator => {
            combine_sets(left, operation, right)
        }
        (Value::Matrix(left), Value::Matrix(right)) => match_series(left, operation, right)?,
        _ if is_set_operator => {
            let message = "`and`, `or` and `unless` take no number: write `vector(0)` for `0`";
            return Err(Error::Invalid(message.into()));
        }
        (Value::Scalar(left), Value::Scalar(right)) => {
            return Ok(Value::Scalar(
                combine_samples(operation, left, right, 1.0).unwrap_or(0.0),
            ));
        }
        (Value::Matrix(left), Value::Scalar(right)) => {
            map_samples(left, &|left| combine_samples(operation, left, right, left))
        }
        (Value::Scalar(left), Value::Matrix(right)) => map_samples(right, &|right| {
            combine_samples(operation, left, right, right)
        }),
    };
    Ok(Value::Matrix(remove_empty_series(matrix)))
}

fn combine_sets(left: Matrix, operation: &BinaryOperation, right: Matrix) -> Matrix {
    let filter_samples = |mut matrix: Matrix, others: Matrix, needs_match: bool| {
        let others = aggregate_series(Aggregator::Count, &operation.matching, others);
        for (labels, samples) in &mut matrix {
            let matches = others.get(&select_labels(labels, &operation.matching));
            for (step, sample) in samples.iter_mut().enumerate() {
                let has_match = matches.is_some_and(|counts| counts[step].is_some());
                *sample = sample.filter(|_| has_match == needs_match);
            }
        }
        matrix
    };
    if operation.operator != Operator::Or {
        return filter_samples(left, right, operation.operator == Operator::And);
    }
    let mut union = left.clone();
    for (labels, samples) in filter_samples(right, left, false) {
        let merged = union.entry(labels).or_insert_with(|| samples.clone());
        (merged.iter_mut().zip(samples)).for_each(|(merged, sample)| *merged = merged.or(sample));
    }
    union
}

/// Pairs the series one to one.
fn match_series(left: Matrix, operation: &BinaryOperation, right: Matrix) -> Result<Matrix> {
    let right_groups = group_series(right, &operation.matching);
    let mut result = Matrix::new();
    for (labels, left) in group_series(left, &operation.matching) {
        let Some(right) = right_groups.get(&labels) else {
            continue;
        };
        let combine_step = |step| {
            let (mut left, mut right) = (list_samples(&left, step), list_samples(right, step));
            match (left.next().zip(right.next()), left.next().or(right.next())) {
                (None, _) => Ok(None),
                (Some((left, right)), None) => Ok(combine_samples(operation, left, right, left)),
                _ => Err(Error::Invalid(format!(
                    "several series on one side of an operator match the labels {labels:?}"
                ))),
            }
        };
        let samples = (0..left[0].1.len())
            .map(combine_step)
            .collect::<Result<_>>()?;
        result.insert(labels, samples);
    }
    Ok(result)
}
