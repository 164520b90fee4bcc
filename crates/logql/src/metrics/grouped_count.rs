//! The aggregate request that groups a selection's events by labels.

use super::Labels;
use crate::selection::condition::Condition;
use crate::selection::label_source::LabelSource;
use crate::syntax::Quantity;
use crate::{Error, Result, Selection, refuse};
use insitu_model::aggregate::{AggregateSpec, GroupBy, Row};
use insitu_model::request::Operation;
use insitu_query::Micros;
use insitu_query::label::{Conversion, Label};
use insitu_query::time::Window;

/// The buckets of each group, in no order.
pub type GroupedRows = foldhash::HashMap<Labels, Vec<Bucket>>;

/// The most requests that replace one whose groups and buckets exceed the size of an aggregate.
const MAX_PART_COUNT: usize = 32;

/// What a sample needs of a [`Row`]. The numbers are `NaN` without `unwrap`.
#[derive(Clone, Copy, Debug)]
pub struct Bucket {
    /// [`Micros::MIN`] if the request has one bucket.
    pub(super) time: Micros,
    pub(super) count: u64,
    pub(super) sum: f64,
    pub(super) min: f64,
    pub(super) max: f64,
}

/// The rows of one request.
#[derive(Default)]
pub struct CountRows {
    /// By the values of the request's fields.
    groups: foldhash::HashMap<Vec<Option<String>>, Vec<Bucket>>,
    has_error: bool,
    has_several_numbers: bool,
    /// Some events have no finite number in a row that has others.
    lacks_numbers: bool,
}

impl CountRows {
    pub fn add_row(&mut self, row: &Row) {
        self.has_error |= row.share_count > Some(0);
        self.has_several_numbers |= row.value.is_some_and(|value| value.count > row.count);
        self.lacks_numbers |= row.value.is_some_and(|value| value.count < row.count);
        let [sum, min, max] = (row.value).map_or([f64::NAN; 3], |it| [it.sum, it.min, it.max]);
        let bucket = Bucket {
            time: row.time.unwrap_or(Micros::MIN),
            count: row.count,
            sum,
            min,
            max,
        };
        match self.groups.get_mut(&row.group) {
            _ if row.count == 0 => {}
            Some(buckets) => buckets.push(bucket),
            None => _ = self.groups.insert(row.group.clone(), vec![bucket]),
        }
    }

    /// In bytes, with the labels that the values become.
    pub fn measure_size(&self) -> usize {
        const LABEL_BYTES: usize = 128;
        let measure_value = |value: &Option<String>| value.as_ref().map_or(0, String::len);
        let measure_group = |(values, buckets): (&Vec<_>, &Vec<Bucket>)| {
            let value_bytes: usize = values.iter().map(measure_value).sum();
            value_bytes + LABEL_BYTES * (values.len() + 1) + size_of_val(buckets.as_slice())
        };
        self.groups.iter().map(measure_group).sum()
    }
}

#[derive(Clone, Debug)]
pub struct GroupedCount {
    filter: Condition,
    /// The request counts the events that pass this as its share.
    has_error: Condition,
    /// Each label with the name of its field and its default value.
    labels: Vec<(String, String, &'static str)>,
    /// An aggregate sums only finite numbers, so the others are groups of this field.
    non_finite_field: Option<String>,
    /// Without groups or a share.
    spec: AggregateSpec,
    allows_several_values: bool,
    /// A query with more groups is refused.
    pub(super) max_group_count: usize,
}

impl GroupedCount {
    /// `spec` has the buckets.
    pub fn new(
        selection: &Selection,
        labels: &[String],
        spec: AggregateSpec,
    ) -> Result<GroupedCount> {
        let filter = selection.filter.clone().simplify();
        let mut fields = Vec::new();
        for label in labels {
            let source = selection.find_source(label)?;
            let field = source.format_name(Conversion::Text);
            fields.extend(field.map(|field| (label.clone(), field, source.get_default())));
        }
        Ok(GroupedCount {
            has_error: selection.test_conversion_errors().assume(&filter),
            filter,
            labels: fields,
            non_finite_field: None,
            spec,
            allows_several_values: false,
            max_group_count: usize::MAX,
        })
    }

    /// Also sums a label. A duration counts in nanoseconds.
    pub(super) fn with_summand(mut self, summand: Option<(LabelSource, Quantity)>) -> GroupedCount {
        self.spec.value = summand.and_then(|(source, quantity)| match (&source, quantity) {
            // The index has the sums of a field's numbers.
            (LabelSource::Field { name, .. }, Quantity::Number) => Some(name.clone()),
            _ => {
                self.non_finite_field = (source.format_name(Conversion::NonFinite))
                    .filter(|_| quantity == Quantity::Number);
                source.format_name(Conversion::Finite(quantity))
            }
        });
        self
    }

    /// For a list of values, where it does no harm that an event with an array is in several groups.
    #[must_use]
    pub fn allow_several_values(mut self) -> GroupedCount {
        self.allows_several_values = true;
        self
    }

    /// The parts of `window` to count instead, if the aggregate of `rows` has dropped groups. Empty if it has one bucket,
    /// or more groups than `max_group_count`.
    pub fn split_window(&self, window: Window, rows: &CountRows) -> Vec<Window> {
        let Some(step) = self.spec.step else {
            return Vec::new();
        };
        let bucket_count = ((window.until - window.since) / step) as usize;
        if bucket_count < 2 || rows.groups.len() > self.max_group_count {
            return Vec::new();
        }
        let row_count: usize = rows.groups.values().map(Vec::len).sum();
        let part_count = (rows.groups.len() * bucket_count).div_ceil(row_count.max(1));
        let length = step * bucket_count.div_ceil(part_count.clamp(2, MAX_PART_COUNT)) as Micros;
        let starts = (window.since..window.until).step_by(length as usize);
        Vec::from_iter(starts.map(|since| Window {
            since,
            until: window.until.min(since + length),
        }))
    }

    fn list_fields(&self) -> Vec<String> {
        let fields = self.labels.iter().map(|(_, field, _)| field);
        let mut fields = Vec::from_iter(fields.chain(&self.non_finite_field).cloned());
        fields.sort_unstable();
        fields.dedup();
        fields
    }

    pub fn build_operation(&self) -> Result<Operation> {
        let fields = self.list_fields();
        let aggregate = AggregateSpec {
            by: match fields.is_empty() {
                true => GroupBy::Nothing,
                false => GroupBy::Fields(fields),
            },
            share: (self.has_error != Condition::FALSE)
                .then(|| self.has_error.format_filter())
                .transpose()?,
            ..self.spec.clone()
        };
        Ok(Operation::Stats {
            filter: self.filter.format_filter()?,
            aggregate,
        })
    }

    /// Adds the `rows` of a request, which matched `total` events, to `groups`.
    pub fn add_rows(&self, rows: CountRows, total: u64, groups: &mut GroupedRows) -> Result<()> {
        if rows.has_error {
            return Err(Error::Invalid(
                "pipeline error: some lines have a label that a comparison or `unwrap` cannot convert. \
                 Add `| __error__=\"\"` after it to skip them"
                    .into(),
            ));
        }
        let fields = self.list_fields();
        let counts = rows.groups.values().flatten().map(|bucket| bucket.count);
        let has_several_groups = counts.sum::<u64>() > total;
        if has_several_groups && !self.allows_several_values || rows.has_several_numbers {
            let names = fields.iter().chain(&self.spec.value);
            let names = names.filter(|name| Label::parse_name(name).is_none());
            return refuse(format!(
                "a label with several values, which some lines have in one of: {}",
                Vec::from_iter(names.map(String::as_str)).join(", ")
            ));
        }
        for (values, mut buckets) in rows.groups {
            let find_value = |field| values.get(fields.binary_search(field).ok()?)?.as_deref();
            let non_finite_number =
                (self.non_finite_field.as_ref()).and_then(|field| find_value(field)?.parse().ok());
            if let Some(number) = non_finite_number {
                for bucket in &mut buckets {
                    [bucket.sum, bucket.min, bucket.max] = [number; 3];
                }
            } else if let Some(name) = &self.spec.value
                && (rows.lacks_numbers || buckets.iter().any(|bucket| bucket.sum.is_nan()))
            {
                return refuse(format!(
                    "`unwrap` of the field `{name}`, which is `NaN` or infinite in some lines: add a parser before it"
                ));
            }
            let labels = self.labels.iter().filter_map(|(label, field, default)| {
                let value = find_value(field).unwrap_or(default);
                (!value.is_empty()).then(|| (label.clone(), value.to_owned()))
            });
            groups.entry(labels.collect()).or_default().extend(buckets);
        }
        Ok(())
    }
}
