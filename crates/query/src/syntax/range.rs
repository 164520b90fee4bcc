//! Comparisons and ranges: `status>=500`, `took>1.5s`, `status:[500 TO 599]`, `status:500..599` and `status:5xx`.

use super::SyntaxError;
use super::cursor::{Cursor, Parsed};
use super::filter::combine_operands;
use super::value::{build_filter, build_level_filter};
use crate::Level;
use crate::duration::{get_field_unit, parse_nanoseconds};
use crate::filter::units::{build_logger_unit_filter, list_unit_names};
use crate::filter::{Compare, Filter, Interval, Target, Test};
use crate::number::{CommaMeaning, Number};
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::RangeBounds;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Operator {
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

/// Reads the bound after `operator`.
pub(super) fn parse_bound(
    cursor: &mut Cursor<'_>,
    target: Target,
    operator: Operator,
    terminators: &str,
) -> Parsed<Filter> {
    let start = cursor.position;
    let text = cursor.read_segments(terminators)?.join("*");
    let bounds = match operator {
        Operator::Less => (Unbounded, Excluded(text.as_str())),
        Operator::LessOrEqual => (Unbounded, Included(text.as_str())),
        Operator::Greater => (Excluded(text.as_str()), Unbounded),
        Operator::GreaterOrEqual => (Included(text.as_str()), Unbounded),
    };
    build_range_filter(target, bounds).map_err(|expected| fail_expecting(start, expected, &text))
}

fn fail_expecting(position: usize, expected: &str, found: &str) -> SyntaxError {
    SyntaxError::new(
        position,
        format!("expected {expected}, found `{found:.40}`"),
    )
}

/// Whether a range in Lucene's syntax is next.
pub(super) fn is_at_range(cursor: &Cursor<'_>) -> bool {
    let mut ahead = *cursor;
    ahead.get_rest().starts_with(['[', '{']) && {
        ahead.advance(1);
        ahead.read_segments("]").is_ok() && ahead.is_at(&["to"])
    }
}

/// Reads `[A TO B]`. A brace excludes its bound, and `*` is no bound.
pub(super) fn parse_range(cursor: &mut Cursor<'_>, target: Target) -> Parsed<Filter> {
    fn create_bound(text: &str, is_included: bool) -> Bound<&str> {
        match text {
            "*" => Unbounded,
            _ if is_included => Included(text),
            _ => Excluded(text),
        }
    }
    let start = cursor.position;
    let includes_lower = cursor.get_rest().starts_with('[');
    cursor.advance(1);
    let lower = cursor.read_segments("]")?.join("*");
    cursor.expect("to", "`TO`")?;
    let upper = cursor.read_segments("]")?.join("*");
    if !cursor.get_rest().starts_with([']', '}']) {
        return Err(cursor.fail_expecting("`]` at the end of the range"));
    }
    let includes_upper = cursor.get_rest().starts_with(']');
    cursor.advance(1);
    let bounds = (
        create_bound(&lower, includes_lower),
        create_bound(&upper, includes_upper),
    );
    let text = cursor.text[start..cursor.position].trim_end();
    build_range_filter(target, bounds).map_err(|expected| fail_expecting(start, expected, text))
}

/// The range that the value `text` of the field `name` stands for, if it is `500..599`, `5xx` or `50x`.
pub(super) fn parse_shorthand(name: &str, text: &str) -> Option<Compare> {
    if let Some((lower, upper)) = text.split_once("..") {
        return build_compare(name, (Included(lower), Included(upper)));
    }
    let digits = text.trim_end_matches(['x', 'X']);
    if text.len() != 3 || digits.len() == 3 || !digits.starts_with(['1', '2', '3', '4', '5']) {
        return None;
    }
    let lower = format!("{digits:0<3}");
    let upper = format!("{digits:9<3}");
    build_compare(name, (Included(&lower), Included(&upper)))
}

/// The error says what a bound must be.
fn build_range_filter(target: Target, bounds: Interval<&str>) -> Result<Filter, &'static str> {
    let name = match &target {
        Target::Level => {
            let levels = convert_bounds(bounds, |text| Level::parse(text.as_bytes()));
            let levels = levels.ok_or("trace, debug, info, warn, error or fatal")?;
            let included = Level::ALL
                .into_iter()
                .filter(|level| levels.contains(level));
            return Ok(Filter::Or(included.map(build_level_filter).collect()));
        }
        Target::Named(name) => name,
        _ => "",
    };
    let compare = build_compare(name, bounds).ok_or(match target {
        Target::Time => "a number (--since and --until take times)",
        _ => "a number, or a duration such as 500ms",
    })?;
    let is_unit_missing = compare.numbers.is_none() && !name.is_empty();
    let implied = (is_unit_missing
        .then(|| list_unit_names(name))
        .into_iter()
        .flatten())
    .filter_map(|name| {
        let compare = Compare {
            is_implied: true,
            ..build_compare(&name, bounds)?
        };
        Some(build_filter(Target::Named(name), Test::Compare(compare)))
    });
    let logger_unit = build_logger_unit_filter(name).filter(|_| is_unit_missing);
    let in_logger_unit = logger_unit.and_then(|(unit, has_unit)| {
        let compare = Compare {
            is_implied: true,
            ..build_compare_in_unit(name, Some(unit), bounds)?
        };
        let passes = build_filter(target.clone(), Test::Compare(compare));
        Some(Filter::And(vec![passes, has_unit]))
    });
    let filters = [build_filter(target.clone(), Test::Compare(compare))]
        .into_iter()
        .chain(implied)
        .chain(in_logger_unit);
    Ok(combine_operands(filters.collect(), Filter::Or))
}

/// A unit at the end of the field's `name` converts between numbers and durations.
fn build_compare(name: &str, bounds: Interval<&str>) -> Option<Compare> {
    build_compare_in_unit(name, get_field_unit(name), bounds)
}

fn build_compare_in_unit(name: &str, unit: Option<f64>, bounds: Interval<&str>) -> Option<Compare> {
    if let Some(numbers) = convert_bounds(bounds, |text| Number::parse(text.as_bytes())) {
        let durations = convert_bounds(numbers, |number| Some((number.to_f64() * unit?).round()));
        return Some(Compare {
            numbers: Some(numbers),
            durations,
            comma_meaning: CommaMeaning::from_name(name),
            is_implied: false,
            has_skipped_value: Default::default(),
        });
    }
    let durations = convert_bounds(bounds, |text| {
        (text == "0").then_some(0.0).or(parse_nanoseconds(text))
    })?;
    let numbers = convert_bounds(durations, |duration| Some(Number::Float(duration / unit?)));
    Some(Compare {
        numbers,
        durations: Some(durations),
        comma_meaning: CommaMeaning::from_name(name),
        is_implied: false,
        has_skipped_value: Default::default(),
    })
}

/// `None` if `convert` fails for a bound.
fn convert_bounds<T, U>(
    (lower, upper): Interval<T>,
    convert: impl Fn(T) -> Option<U>,
) -> Option<Interval<U>> {
    let convert_bound = |bound| match bound {
        Included(value) => convert(value).map(Included),
        Excluded(value) => convert(value).map(Excluded),
        Unbounded => Some(Unbounded),
    };
    Some((convert_bound(lower)?, convert_bound(upper)?))
}
