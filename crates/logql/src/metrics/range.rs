//! A range aggregation. Its sample at the time t is that of the events in (t − range, t].
//!
//! The request's buckets are as wide as the greatest common divisor of the range and the step, and start a microsecond
//! after such a bound. So each sample merges whole buckets.

use super::{Bucket, GroupedCount, GroupedRows, Matrix, Times};
use crate::syntax::{Grouping, Quantity, RangeAggregation, RangeFunction};
use crate::{Result, Selection, StreamLabels, refuse};
use insitu_model::aggregate::AggregateSpec;
use insitu_query::Micros;
use insitu_query::time::{SECOND, Window, format_duration};

/// About as many as one aggregate holds.
const MAX_BUCKET_COUNT: Micros = 100_000;
/// Series times steps, at 16 bytes each.
const MAX_SAMPLE_COUNT: usize = 2_000_000;

pub struct RangePlan {
    pub count: GroupedCount,
    pub window: Window,
    function: RangeFunction,
    range: Micros,
    times: Times,
    /// The agents' number for an unwrapped 1. `None` without `unwrap`.
    value_unit: Option<f64>,
}

impl RangePlan {
    pub(super) fn new(
        aggregation: &RangeAggregation,
        times: Times,
        labels: &StreamLabels,
    ) -> Result<RangePlan> {
        let range = aggregation.range;
        let window = Window {
            since: times.start - aggregation.offset - range + 1,
            until: times.get_time(times.count - 1) - aggregation.offset + 1,
        };
        let mut spec = AggregateSpec::default();
        if times.count > 1 {
            let width = compute_gcd(range, times.step);
            if (window.until - window.since) / width > MAX_BUCKET_COUNT {
                let [range, step] = [range, times.step].map(format_duration);
                return refuse(format!(
                    "the range {range} with the step {step}, which need over {MAX_BUCKET_COUNT} buckets: \
                     make the range a multiple of the step"
                ));
            }
            spec.step = Some(width);
            spec.shift_buckets(-window.since);
        }
        let mut selection = Selection::new(&aggregation.query, labels)?;
        let mut summand = None;
        if let Some(unwrap) = &aggregation.unwrap {
            let source = selection.find_source(&unwrap.label)?;
            if !source.is_convertible() {
                return refuse(format!("`unwrap` of `{}`", unwrap.label));
            }
            selection.add_condition(source.test_non_empty());
            selection.add_error(
                "SampleExtractionErr",
                source.test_conversion_error(unwrap.quantity),
            );
            (unwrap.filters.iter()).try_for_each(|filter| selection.add_label_filter(filter))?;
            summand = Some((source, unwrap.quantity));
        }
        let value_unit = summand.as_ref().map(|(_, quantity)| match quantity {
            Quantity::Number => 1.0,
            Quantity::Duration => 1e9,
        });
        let labels = list_labels(aggregation, &selection)?;
        let mut count = GroupedCount::new(&selection, &labels, spec)?.with_summand(summand);
        count.max_group_count = MAX_SAMPLE_COUNT / times.count;
        Ok(RangePlan {
            count,
            window,
            function: aggregation.function,
            range,
            times,
            value_unit,
        })
    }

    pub(super) fn build_matrix(&self, groups: &GroupedRows) -> Result<Matrix> {
        if groups.len() > self.count.max_group_count {
            return refuse(format!(
                "over {MAX_SAMPLE_COUNT} samples: the query has {} series of {} steps",
                groups.len(),
                self.times.count
            ));
        }
        let series =
            (groups.iter()).map(|(labels, rows)| (labels.clone(), self.compute_samples(rows)));
        Ok(series
            .filter(|(_, samples)| samples.iter().any(Option::is_some))
            .collect())
    }

    fn compute_samples(&self, rows: &[Bucket]) -> Vec<Option<f64>> {
        let mut buckets = Vec::from_iter(rows.iter().map(|row| {
            let value = match (self.value_unit, self.function) {
                (None, _) => row.count as f64,
                (_, RangeFunction::Min) => row.min,
                (_, RangeFunction::Max) => row.max,
                _ => row.sum,
            };
            (row.time.max(self.window.since), (row.count, value))
        }));
        buckets.sort_unstable_by_key(|(time, _)| *time);
        let merge = |left: Totals, right: Totals| {
            let value = match self.function {
                RangeFunction::Min => left.1.min(right.1),
                RangeFunction::Max => left.1.max(right.1),
                _ => left.1 + right.1,
            };
            (left.0 + right.0, value)
        };
        let mut queue = MergingQueue::default();
        let (mut added_count, mut removed_count) = (0, 0);
        let compute_sample = |index| {
            let since = self.window.since + self.times.step * index as Micros;
            while let Some((_, totals)) =
                (buckets.get(added_count)).filter(|(time, _)| *time < since + self.range)
            {
                queue.push_back(*totals, merge);
                added_count += 1;
            }
            while buckets
                .get(removed_count)
                .is_some_and(|(time, _)| *time < since)
            {
                queue.pop_front(merge);
                removed_count += 1;
            }
            let (count, value) = queue.merge_all(merge)?;
            let value = value / self.value_unit.unwrap_or(1.0);
            Some(match self.function {
                RangeFunction::Rate => value / (self.range as f64 / SECOND as f64),
                RangeFunction::Average => value / count as f64,
                _ => value,
            })
        };
        (0..self.times.count).map(compute_sample).collect()
    }
}

fn list_labels(aggregation: &RangeAggregation, selection: &Selection) -> Result<Vec<String>> {
    match (&aggregation.grouping, selection.list_series_labels()) {
        (Grouping::By(labels), _) => Ok(labels.clone()),
        (Grouping::Without(removed), Some(mut labels)) => {
            let unwrapped = aggregation.unwrap.as_ref().map(|unwrap| &unwrap.label);
            labels.retain(|label| !removed.contains(label) && Some(label) != unwrapped);
            Ok(labels)
        }
        (Grouping::Without(_), None) => refuse(
            "a series for each set of all parsed labels: name the labels with `sum by (…)`, `by (…)` or `keep`",
        ),
    }
}

fn compute_gcd(left: Micros, right: Micros) -> Micros {
    match right {
        0 => left,
        _ => compute_gcd(right, left % right),
    }
}

/// A count, with a sum, a minimum or a maximum.
type Totals = (u64, f64);

/// A queue of two stacks, which merges all its items in constant time. A running sum would collect rounding errors.
#[derive(Default)]
struct MergingQueue {
    /// The oldest item is last. Each is merged with those before it.
    front: Vec<Totals>,
    back: Vec<Totals>,
    merged_back: Option<Totals>,
}

impl MergingQueue {
    fn push_back(&mut self, item: Totals, merge: impl Fn(Totals, Totals) -> Totals) {
        self.back.push(item);
        self.merged_back = Some(self.merged_back.map_or(item, |merged| merge(merged, item)));
    }

    fn pop_front(&mut self, merge: impl Fn(Totals, Totals) -> Totals) {
        if self.front.is_empty() {
            self.merged_back = None;
            for item in self.back.drain(..).rev() {
                self.front.push(
                    self.front
                        .last()
                        .map_or(item, |merged| merge(item, *merged)),
                );
            }
        }
        self.front.pop();
    }

    fn merge_all(&self, merge: impl Fn(Totals, Totals) -> Totals) -> Option<Totals> {
        self.front
            .last()
            .copied()
            .into_iter()
            .chain(self.merged_back)
            .reduce(merge)
    }
}
