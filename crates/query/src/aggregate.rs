//! Mergeable counts, sums and percentiles by time bucket and field value.

use crate::Micros;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AggregateSpec {
    pub by: GroupBy,
    /// The width of a time bucket. Buckets start at multiples of it since the Unix epoch.
    pub step: Option<Micros>,
    /// The numeric field to sum and to take percentiles of.
    pub value: Option<String>,
    /// Returns only this many of the largest groups.
    pub top: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum GroupBy {
    #[default]
    Nothing,
    Fields(Vec<String>),
    /// An event counts once for the name of each field that it has.
    FieldName,
}

/// One node's or one subtree's share of the result. The number of groups is capped, with a flag.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Aggregate {}

impl Aggregate {
    /// Adds `count` events or traces at `time`, each with `value`. `key` has one value per field of
    /// `spec.by`, and `None` where the field is absent.
    pub fn add(
        &mut self,
        _spec: &AggregateSpec,
        _time: Micros,
        _key: &[Option<&[u8]>],
        _count: u64,
        _value: Option<f64>,
    ) {
        todo!()
    }

    pub fn merge(&mut self, _other: Aggregate) {
        todo!()
    }

    /// The sum of all counts, also of those that did not fit in a group.
    pub fn get_total(&self) -> u64 {
        todo!()
    }

    pub fn is_capped(&self) -> bool {
        todo!()
    }

    /// The result rows. Those whose time a gap of `coverage` overlaps are marked partial.
    pub fn into_rows(self, _spec: &AggregateSpec, _coverage: &crate::coverage::Coverage) -> Vec<Row> {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {}
