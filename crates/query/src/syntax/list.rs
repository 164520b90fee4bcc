//! Lists of values: `field in (a, b)`, `field not in [a, b]`, `field:(a, b)` and `field:in(a, b)`.

use super::cursor::{Cursor, Parsed};
use super::filter::combine_operands;
use super::predicate::{parse_element, peek_name};
use crate::filter::{Filter, Target};

/// Skips `in` if a list follows it.
fn accept_in(cursor: &mut Cursor<'_>) -> bool {
    let is_next = cursor
        .get_rest()
        .split_at_checked(2)
        .is_some_and(|(keyword, tail)| {
            keyword.eq_ignore_ascii_case("in") && tail.trim_start().starts_with(['(', '['])
        });
    if is_next {
        cursor.advance(2);
    }
    is_next
}

/// Reads `field in LIST` or `field not in LIST`, if that is next.
pub(super) fn parse_membership(cursor: &mut Cursor<'_>) -> Parsed<Option<Filter>> {
    let Some((name, length)) = peek_name(cursor)? else {
        return Ok(None);
    };
    let mut ahead = *cursor;
    ahead.advance(length);
    let is_negated = ahead.accept("not");
    if !accept_in(&mut ahead) {
        return Ok(None);
    }
    *cursor = ahead;
    let filter = parse_list(cursor, &Target::from_name(&name))?;
    Ok(Some(if is_negated {
        Filter::Not(Box::new(filter))
    } else {
        filter
    }))
}

/// Whether `in(` is next, or a bracket with a value and a comma.
pub(super) fn is_at_list(cursor: &Cursor<'_>) -> bool {
    let mut ahead = *cursor;
    if !ahead.get_rest().starts_with(['(', '[']) {
        return ahead.accept("in") && cursor.get_rest()[2..].starts_with('(');
    }
    ahead.advance(1);
    ahead.read_segments(",]").is_ok() && ahead.get_rest().starts_with(',')
}

/// Reads values of `target` between brackets, one of which must match. Commas, `or` or spaces separate them.
pub(super) fn parse_list(cursor: &mut Cursor<'_>, target: &Target) -> Parsed<Filter> {
    accept_in(cursor);
    let (closer, terminators) = match cursor.get_rest().starts_with('[') {
        true => (']', ",]"),
        false => (')', ","),
    };
    cursor.advance(1);
    let mut values = Vec::new();
    while values.is_empty() || !cursor.get_rest().starts_with(closer) {
        if cursor.is_at(&["", "}", "and", "not"]) {
            return Err(cursor.fail_expecting(&format!("a value or `{closer}`")));
        }
        values.push(parse_element(cursor, target, terminators)?);
        if !cursor.accept("or") && cursor.get_rest().starts_with(',') {
            cursor.advance(1);
        }
    }
    cursor.advance(1);
    Ok(combine_operands(values, Filter::Or))
}
