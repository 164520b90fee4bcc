//! Metric queries. Each range aggregation is one aggregate request, and the operators above them work on its series.

mod grouped_count;
mod operators;
mod range;

pub use grouped_count::{Bucket, CountRows, GroupedCount, GroupedRows};
pub use range::RangePlan;

use crate::syntax::{Aggregator, Expression, Grouping, RangeAggregation, RangeFunction};
use crate::{Result, StreamLabels, refuse};
use insitu_query::Micros;
use std::collections::BTreeMap;

const MAX_RANGE_COUNT: usize = 16;

pub type Labels = BTreeMap<String, String>;
/// Each series with its sample at each of the [`Times`]. It has at least one.
pub type Matrix = BTreeMap<Labels, Vec<Option<f64>>>;

/// The times at which a query is evaluated.
#[derive(Clone, Copy, Debug)]
pub struct Times {
    pub start: Micros,
    /// Positive.
    pub step: Micros,
    /// Positive.
    pub count: usize,
}

impl Times {
    pub fn get_time(self, index: usize) -> Micros {
        self.start + self.step * index as Micros
    }
}

pub enum Value {
    Scalar(f64),
    Matrix(Matrix),
}

pub struct MetricPlan {
    expression: Expression,
    times: Times,
    /// In the order of the text.
    pub ranges: Vec<RangePlan>,
}

impl MetricPlan {
    pub fn new(expression: Expression, times: Times, labels: &StreamLabels) -> Result<MetricPlan> {
        let mut aggregations = Vec::new();
        let expression = push_down_groups(expression, &mut aggregations);
        if aggregations.len() > MAX_RANGE_COUNT {
            return refuse(format!("over {MAX_RANGE_COUNT} range aggregations"));
        }
        let plan_range = |aggregation| RangePlan::new(aggregation, times, labels);
        Ok(MetricPlan {
            expression,
            times,
            ranges: aggregations.iter().map(plan_range).collect::<Result<_>>()?,
        })
    }

    /// `rows` are those of each of `ranges`.
    pub fn build_matrices(&self, rows: &[GroupedRows]) -> Result<Vec<Matrix>> {
        let ranges = self.ranges.iter().zip(rows);
        ranges
            .map(|(range, rows)| range.build_matrix(rows))
            .collect()
    }

    /// `matrices` are from [`Self::build_matrices`].
    pub fn evaluate(&self, matrices: Vec<Matrix>) -> Result<Value> {
        self.evaluate_expression(&self.expression, &mut matrices.into_iter())
    }

    fn evaluate_expression(
        &self,
        expression: &Expression,
        matrices: &mut dyn Iterator<Item = Matrix>,
    ) -> Result<Value> {
        Ok(Value::Matrix(match expression {
            Expression::Scalar(value) => return Ok(Value::Scalar(*value)),
            Expression::Constant(value) => self.expand_value(Value::Scalar(*value)),
            Expression::Range(_) => matrices.next().expect("each range has rows"),
            Expression::Aggregation(aggregator, grouping, operand) => {
                let operand = self.evaluate_expression(operand, matrices)?;
                operators::aggregate_series(*aggregator, grouping, self.expand_value(operand))
            }
            Expression::Binary(left, operation, right) => {
                let left = self.evaluate_expression(left, matrices)?;
                let right = self.evaluate_expression(right, matrices)?;
                return operators::combine_values(left, operation, right);
            }
        }))
    }

    /// A scalar becomes one series without labels.
    pub fn expand_value(&self, value: Value) -> Matrix {
        match value {
            Value::Scalar(value) => [(Labels::new(), vec![Some(value); self.times.count])].into(),
            Value::Matrix(matrix) => matrix,
        }
    }

    /// Whether an instant query lists its largest value first or last. `None` for the order of the labels.
    pub fn is_descending(&self) -> Option<bool> {
        match self.expression {
            Expression::Aggregation(Aggregator::Sort { is_descending }, ..) => Some(is_descending),
            Expression::Aggregation(Aggregator::Top(_), ..) => Some(true),
            Expression::Aggregation(Aggregator::Bottom(_), ..) => Some(false),
            _ => None,
        }
    }
}

/// Moves each grouping that agents can compute into its range aggregation, and adds all of those to `ranges`.
fn push_down_groups(expression: Expression, ranges: &mut Vec<RangeAggregation>) -> Expression {
    match expression {
        Expression::Aggregation(aggregator, grouping, operand) => match *operand {
            Expression::Range(mut range) if is_associative(aggregator, &range) => {
                range.grouping = grouping;
                push_down_groups(Expression::Range(range), ranges)
            }
            operand => {
                let operand = push_down_groups(operand, ranges);
                Expression::Aggregation(aggregator, grouping, operand.into())
            }
        },
        Expression::Binary(left, operation, right) => {
            let left = push_down_groups(*left, ranges);
            Expression::Binary(
                left.into(),
                operation,
                push_down_groups(*right, ranges).into(),
            )
        }
        Expression::Range(ref range) => {
            ranges.push((**range).clone());
            expression
        }
        Expression::Scalar(_) | Expression::Constant(_) => expression,
    }
}

/// Whether `aggregator` of the series of `range` equals `range` over all their events.
fn is_associative(aggregator: Aggregator, range: &RangeAggregation) -> bool {
    use RangeFunction::{Count, Max, Min, Rate, Sum};
    range.grouping == Grouping::Without(Vec::new())
        && matches!(
            (aggregator, range.function),
            (Aggregator::Sum, Count | Rate | Sum) | (Aggregator::Min, Min) | (Aggregator::Max, Max)
        )
}
