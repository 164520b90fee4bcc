//! The aggregate requests that group a selection's events by labels.
//!
//! An agent groups by a field, also for an event in which a parser would not find it. So the first request also counts
//! such events as its share. Only if there are any, further requests count the events with each set of parsed labels.

use super::Labels;
use crate::selection::condition::Condition;
use crate::selection::label_source::LabelSource;
use crate::{Error, Result, Selection, refuse};
use insitu_model::aggregate::{AggregateSpec, GroupBy, Row};
use insitu_model::request::Operation;

/// The further requests are 2 to the power of this.
const MAX_SPLIT_LABELS: usize = 3;

/// The rows of each group, in no order.
pub type GroupedRows = foldhash::HashMap<Labels, Vec<Row>>;

#[derive(Clone, Debug)]
pub struct GroupedCount {
    filter: Condition,
    has_error: Condition,
    labels: Vec<(String, LabelSource)>,
    /// Without groups or a share.
    spec: AggregateSpec,
    allows_several_values: bool,
}

impl GroupedCount {
    /// `spec` has the buckets and the summed field.
    pub fn new(
        selection: &Selection,
        labels: &[String],
        spec: AggregateSpec,
    ) -> Result<GroupedCount> {
        let filter = selection.filter.clone().simplify();
        let mut sources = Vec::new();
        for label in labels {
            let mut source = selection.find_source(label)?;
            source.guard = source.guard.assume(&filter);
            sources.push((label.clone(), source));
        }
        sources.retain(|(_, source)| source.guard != Condition::FALSE);
        Ok(GroupedCount {
            has_error: selection.test_conversion_errors().assume(&filter),
            filter,
            labels: sources,
            spec,
            allows_several_values: false,
        })
    }

    /// For a list of values, where it does no harm that an event with an array is in several groups.
    #[must_use]
    pub fn allow_several_values(mut self) -> GroupedCount {
        self.allows_several_values = true;
        self
    }

    fn list_fields(&self) -> Vec<String> {
        let mut fields = Vec::from_iter(self.labels.iter().map(|(_, source)| source.field.clone()));
        fields.sort_unstable();
        fields.dedup();
        fields
    }

    pub fn build_operation(&self) -> Result<Operation> {
        let has_unparsed_field = |(_, source): &(String, LabelSource)| {
            source.test_field_presence() & !source.guard.clone()
        };
        let share =
            Condition::any(self.labels.iter().map(has_unparsed_field)) | self.has_error.clone();
        let fields = self.list_fields();
        let aggregate = AggregateSpec {
            by: match fields.is_empty() {
                true => GroupBy::Nothing,
                false => GroupBy::Fields(fields),
            },
            share: (share != Condition::FALSE)
                .then(|| share.format_filter())
                .transpose()?,
            ..self.spec.clone()
        };
        Ok(Operation::Stats {
            filter: self.filter.format_filter()?,
            aggregate,
        })
    }

    /// Adds the `rows` of this count's request, which matched `total` events, to `groups`. If they cannot answer, it
    /// returns the counts that replace this one.
    pub fn add_rows(
        &self,
        rows: Vec<Row>,
        total: u64,
        groups: &mut GroupedRows,
    ) -> Result<Vec<GroupedCount>> {
        if rows.iter().any(|row| row.share_count > Some(0)) {
            return self.split_by_presence();
        }
        let fields = self.list_fields();
        let has_several_numbers =
            |row: &Row| row.value.is_some_and(|value| value.count > row.count);
        let has_several_groups = rows.iter().map(|row| row.count).sum::<u64>() > total;
        if has_several_groups && !self.allows_several_values || rows.iter().any(has_several_numbers)
        {
            let names = Vec::from_iter(
                fields
                    .iter()
                    .chain(&self.spec.value)
                    .map(|name| name.trim_start_matches('.')),
            );
            return refuse(format!(
                "a label with several values, which some lines have in one of: {}",
                names.join(", ")
            ));
        }
        let mut by_values = foldhash::HashMap::<_, Vec<Row>>::default();
        for mut row in rows.into_iter().filter(|row| row.count > 0) {
            by_values
                .entry(std::mem::take(&mut row.group))
                .or_default()
                .push(row);
        }
        for (values, rows) in by_values {
            let labels = self.labels.iter().filter_map(|(label, source)| {
                let value = values.get(fields.binary_search(&source.field).ok()?)?;
                let value = value.as_deref().unwrap_or(source.default);
                (!value.is_empty()).then(|| (label.clone(), value.to_owned()))
            });
            groups.entry(labels.collect()).or_default().extend(rows);
        }
        Ok(Vec::new())
    }

    /// One count for each subset of the parsed labels, of the events that have exactly those.
    fn split_by_presence(&self) -> Result<Vec<GroupedCount>> {
        let (unparsed, parsed): (Vec<_>, Vec<_>) =
            (self.labels.iter().cloned()).partition(|(_, source)| source.guard == Condition::TRUE);
        if parsed.is_empty() {
            return Err(Error::Invalid(
                "pipeline error: some lines have a label that a comparison or `unwrap` cannot convert. \
                 Add `| __error__=\"\"` after it to skip them"
                    .into(),
            ));
        }
        if parsed.len() > MAX_SPLIT_LABELS {
            return refuse(format!(
                "over {MAX_SPLIT_LABELS} parsed labels in `by` for lines of several formats"
            ));
        }
        let build_subset = |subset: usize| {
            let mut count = GroupedCount {
                labels: unparsed.clone(),
                ..self.clone()
            };
            for (index, (label, source)) in parsed.iter().enumerate() {
                let is_present = subset >> index & 1 == 1;
                count.filter = count.filter & source.guard.clone().negate_if(!is_present);
                if is_present {
                    count
                        .labels
                        .push((label.clone(), LabelSource::from_field(&source.field)));
                }
            }
            count
        };
        Ok((0..1 << parsed.len()).map(build_subset).collect())
    }
}
