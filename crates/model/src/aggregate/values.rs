//! The numbers that `--value` takes from a logged value.

use super::AggregateSpec;
use insitu_query::duration::{get_field_unit, parse_logged_nanoseconds};
use insitu_query::number::{CommaMeaning, Number, split_list};
use serde::{Deserialize, Serialize};

/// The length in nanoseconds of the unit for the durations of a field whose name has none: a millisecond.
const DEFAULT_UNIT: f64 = 1e6;

/// How the values of an aggregate were logged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueKinds {
    pub has_numbers: bool,
    /// Such as `1.5s`.
    pub has_durations: bool,
    /// A summed value was skipped, since its commas have several readings. Only its own node knows this.
    pub has_ambiguous_numbers: bool,
}

impl AggregateSpec {
    /// The length in nanoseconds of the unit in which a logged duration counts.
    pub fn get_duration_unit(&self) -> f64 {
        (self.value.as_deref().and_then(get_field_unit)).unwrap_or(DEFAULT_UNIT)
    }
}

impl ValueKinds {
    /// Adds the kinds of `other`.
    pub fn merge(&mut self, other: ValueKinds) {
        self.has_numbers |= other.has_numbers;
        self.has_durations |= other.has_durations;
        self.has_ambiguous_numbers |= other.has_ambiguous_numbers;
    }

    /// The numbers and durations in `text`, which may be a list. A duration is in the unit of `spec.value`'s name.
    pub(super) fn parse_values(
        &mut self,
        spec: &AggregateSpec,
        text: &[u8],
    ) -> impl Iterator<Item = f64> {
        split_list(text).filter_map(move |element| {
            let element = match spec.value.as_deref().filter(|_| element.contains(&b',')) {
                Some(name) => CommaMeaning::from_name(name).remove_grouping(element),
                None => Some(element.into()),
            };
            self.has_ambiguous_numbers |= element.is_none();
            let element = &*element?;
            if let Some(number) = Number::parse(element) {
                self.has_numbers = true;
                return Some(number.to_f64());
            }
            let nanoseconds = parse_logged_nanoseconds(str::from_utf8(element).ok()?)?;
            self.has_durations = true;
            Some(nanoseconds / spec.get_duration_unit())
        })
    }

    /// The notice that names the unit of the results, if the name of the field does not.
    pub fn describe_unit(self, spec: &AggregateSpec) -> Option<String> {
        let name = (spec.value.as_deref())
            .filter(|name| self.has_durations && get_field_unit(name).is_none())?;
        Some(match self.has_numbers {
            true => format!(
                "`{name}` has durations, which count in milliseconds, and numbers without a unit, which count as logged; the filter {name}>=0s leaves the latter out"
            ),
            false => format!("the values of `{name}` are in milliseconds"),
        })
    }
}
