//! Comparisons with a duration on a field whose name has no unit. A plain number there has an unknown unit, unless the
//! event also has the name with a unit, such as `took_ms` beside `took`, or a logger fixes the unit of the name.

use super::{Compare, Filter, Predicate, Target, Test};
use crate::duration::find_logger_unit;
use crate::lazy_regex::LazyRegex;
use crate::number::{CommaMeaning, Number};
use std::ops::Bound::{Excluded, Unbounded};

/// The ends of the names that a comparison with a duration also tests.
const UNIT_SUFFIXES: [&str; 4] = ["_ms", "_us", "_ns", "_seconds"];

/// `name` with each unit.
pub(crate) fn list_unit_names(name: &str) -> [String; UNIT_SUFFIXES.len()] {
    UNIT_SUFFIXES.map(|suffix| format!("{name}{suffix}"))
}

impl Predicate {
    /// The field's name, if the query's text compares it with a duration and the name has no unit.
    pub fn get_name_without_unit(&self) -> Option<&str> {
        match (&self.target, &self.test) {
            (Target::Named(name), Test::Compare(compare))
                if compare.numbers.is_none() && !compare.is_implied =>
            {
                Some(name)
            }
            _ => None,
        }
    }

    /// Whether this is a comparison that the query's text does not state, such as that of `took_ms` for `took>1s`.
    pub fn is_implied(&self) -> bool {
        matches!(&self.test, Test::Compare(compare) if compare.is_implied)
    }
}

fn build_positive_filter(name: String) -> Filter {
    let compare = Compare {
        numbers: Some((Excluded(Number::Integer(0)), Unbounded)),
        durations: None,
        comma_meaning: CommaMeaning::List,
        is_implied: true,
        has_skipped_value: Default::default(),
    };
    Filter::Predicate(Predicate {
        target: Target::Named(name),
        test: Test::Compare(compare),
    })
}

/// The unit that a logger fixes for the field `name`, and the filter for the events that have a number in that unit.
pub(crate) fn build_logger_unit_filter(name: &str) -> Option<(f64, Filter)> {
    let row = find_logger_unit(name.as_bytes())?;
    let aliases = Filter::Or(list_unit_names(name).map(build_positive_filter).into());
    let has_fraction = row.get_fraction_regex().map(|regex| {
        Filter::Predicate(Predicate {
            target: Target::Named(name.to_owned()),
            test: Test::Regex(LazyRegex::parse(regex, false).expect("the regex is valid")),
        })
    });
    let conditions = [Filter::Not(Box::new(aliases))]
        .into_iter()
        .chain(has_fraction);
    Some((row.unit, Filter::And(conditions.collect())))
}

/// Matches the events whose field `name` is a positive number of an unknown unit.
fn build_unknown_unit_filter(name: &str) -> Filter {
    // A pair such as `took=2.5 s` also has its bare number as a value.
    let has_unit = Filter::Predicate(Predicate {
        target: Target::Named(name.to_owned()),
        test: Test::Compare(Compare {
            numbers: None,
            durations: Some((Unbounded, Unbounded)),
            comma_meaning: CommaMeaning::List,
            is_implied: true,
            has_skipped_value: Default::default(),
        }),
    });
    let known = list_unit_names(name)
        .map(build_positive_filter)
        .into_iter()
        .chain([has_unit])
        .chain(build_logger_unit_filter(name).map(|it| it.1));
    Filter::And(vec![
        build_positive_filter(name.to_owned()),
        Filter::Not(Box::new(Filter::Or(known.collect()))),
    ])
}

impl Filter {
    /// Matches the events for which this filter's result depends on the unit of a plain number, of which the field
    /// `name` has one. All its comparisons are implied, so it needs no such check itself.
    pub fn build_unit_dependence_filter(&self, name: &str) -> Filter {
        Filter::And(vec![
            build_unknown_unit_filter(name),
            self.assume_unknown_units(true),
            Filter::Not(Box::new(self.assume_unknown_units(false))),
        ])
    }

    /// This filter if each comparison of a number of an unknown unit gives `result`, or its opposite under a negation.
    fn assume_unknown_units(&self, result: bool) -> Filter {
        let convert = |operands: &[Filter]| {
            Vec::from_iter((operands.iter()).map(|operand| operand.assume_unknown_units(result)))
        };
        match self {
            Filter::Predicate(predicate) => {
                let mut implied = predicate.clone();
                if let Test::Compare(compare) = &mut implied.test {
                    compare.is_implied = true;
                }
                let name = predicate.get_name_without_unit().filter(|_| result);
                let unknown = name.map(build_unknown_unit_filter);
                Filter::Or(
                    [Filter::Predicate(implied)]
                        .into_iter()
                        .chain(unknown)
                        .collect(),
                )
            }
            Filter::Not(operand) => Filter::Not(Box::new(operand.assume_unknown_units(!result))),
            Filter::And(operands) => Filter::And(convert(operands)),
            Filter::Or(operands) => Filter::Or(convert(operands)),
        }
    }
}
