//! Aggregates: exact counts and every numeric value, by time bucket and group.

use super::filter::get_values;
use super::scan::ScannedEvent;
use super::values::{get_field_unit, list_elements, parse_duration, parse_number};
use crate::Grouping;
use crate::time::Micros;
use std::collections::{BTreeMap, BTreeSet};

/// One value for each field of [`Grouping::by`], or `None` where it is absent.
pub type Group = Vec<Option<String>>;
/// By group and by the start of the time bucket.
pub type Rows = BTreeMap<(Group, Option<Micros>), ExpectedRow>;

#[derive(Clone, Debug, Default)]
pub struct ExpectedRow {
    pub count: u64,
    pub values: Vec<f64>,
}

pub(crate) fn add_to_rows(
    rows: &mut Rows,
    grouping: &Grouping,
    group: Group,
    time: Micros,
    values: &[f64],
) {
    let row = rows
        .entry((
            group,
            grouping.step.map(|step| time - time.rem_euclid(step)),
        ))
        .or_default();
    row.count += 1;
    row.values.extend(values);
}

impl ScannedEvent<'_> {
    /// Every number in the field `name`, and every duration in the unit of that name or else in milliseconds.
    pub(super) fn list_numbers(&self, name: &str) -> Vec<f64> {
        let values = get_values(name, self.event, self.file).into_iter();
        values
            .flat_map(list_elements)
            .filter_map(|value| {
                let unit = get_field_unit(name).unwrap_or(1e6);
                parse_number(value).or_else(|| Some(parse_duration(value)? / unit))
            })
            .collect()
    }

    /// One group for each combination of the distinct values of the fields `names`.
    pub(super) fn list_combinations(&self, names: &[String]) -> Vec<Group> {
        let mut groups = vec![Group::new()];
        for name in names {
            let decode = |value| Some(String::from_utf8_lossy(value).into_owned());
            let mut values: BTreeSet<_> = get_values(name, self.event, self.file)
                .into_iter()
                .map(decode)
                .collect();
            values.extend(values.is_empty().then_some(None));
            let extend_group = |group: Group| {
                values
                    .iter()
                    .map(move |value| [group.clone(), vec![value.clone()]].concat())
            };
            groups = groups.into_iter().flat_map(extend_group).collect();
        }
        groups
    }

    /// One group for each name that a filter can test on this event.
    pub(super) fn list_field_names(&self) -> Vec<Group> {
        let canonical = [
            "time",
            "level",
            "message",
            "trace_id",
            "span_id",
            "parent_span_id",
        ]
        .map(String::from);
        let canonical = canonical
            .into_iter()
            .filter(|name| name == "time" || self.get_field(name).is_some());
        let own = self.event.fields().filter(|field| !field.name.is_empty());
        let own = own.map(|field| String::from_utf8_lossy(field.name).into_owned());
        let names: BTreeSet<String> = canonical
            .chain(own)
            .chain(self.file.fields.keys().cloned())
            .collect();
        names.into_iter().map(|name| vec![Some(name)]).collect()
    }
}
