//! Aggregates: exact counts and every numeric value, by time bucket and group.

use super::filter::{get_values, parse_number};
use super::{Expected, Reference, ScannedEvent, syntax};
use crate::Grouping;
use crate::time::Micros;
use anyhow::Result;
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

pub(super) fn add_to_rows(
    rows: &mut Rows,
    grouping: &Grouping,
    group: Group,
    time: Micros,
    value: Option<f64>,
) {
    let row = rows
        .entry((
            group,
            grouping.step.map(|step| time - time.rem_euclid(step)),
        ))
        .or_default();
    row.count += 1;
    row.values.extend(value);
}

impl Reference {
    /// Counts each event that matches `filter` once in each group that `get_groups` returns.
    pub(super) fn aggregate_events(
        &self,
        filter: &str,
        expected: &mut Expected,
        get_groups: impl Fn(&ScannedEvent<'_>) -> Vec<Group> + Sync,
    ) -> Result<()> {
        let (filter, grouping) = (syntax::parse_filter(filter)?, &expected.query.grouping);
        let files = self.scan(
            &expected.query.window,
            |(count, rows): &mut (u64, Rows), scanned| {
                if !filter.matches(scanned.event, scanned.file) {
                    return;
                }
                *count += 1;
                let values = grouping
                    .value
                    .iter()
                    .flat_map(|name| get_values(name, scanned.event, scanned.file));
                let value = values.filter_map(parse_number).next();
                for group in get_groups(&scanned) {
                    add_to_rows(rows, grouping, group, scanned.event.time, value);
                }
            },
        )?;
        for (count, rows) in files {
            expected.count.total += count;
            for (key, row) in rows {
                let merged = expected.rows.entry(key).or_default();
                merged.count += row.count;
                merged.values.extend(row.values);
            }
        }
        expected.count.certain = expected.count.total;
        Ok(())
    }
}

impl ScannedEvent<'_> {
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
