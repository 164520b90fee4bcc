//! The tests of a duration in a pattern, as in `{a} and duration>1s` and `{a} span_duration>1s`.

use super::cursor::{Cursor, Parsed};
use crate::Micros;
use crate::time::parse_duration;

pub(super) const TRACE_KEYWORD: &str = "duration";
pub(super) const SPAN_KEYWORD: &str = "span_duration";

/// Each with whether it is the negation of a least duration, and what that exceeds the bound by.
const OPERATORS: [(&str, bool, Micros); 4] = [
    (">=", false, 0),
    (">", false, 1),
    ("<=", true, 1),
    ("<", true, 0),
];

/// Whether a test that starts with `keyword` is next.
pub(super) fn is_at_duration(cursor: &Cursor<'_>, keyword: &str) -> bool {
    let word = cursor.get_rest().get(..keyword.len());
    word.is_some_and(|word| word.eq_ignore_ascii_case(keyword))
}

/// Reads the test as "the duration is at least this", and whether it is the negation of that.
pub(super) fn parse_duration_test(
    cursor: &mut Cursor<'_>,
    keyword: &str,
) -> Parsed<(Micros, bool)> {
    cursor.advance(keyword.len());
    let mut operators = OPERATORS.into_iter();
    let (spelling, is_negated, excess) = (operators
        .find(|row| cursor.get_rest().starts_with(row.0)))
    .ok_or_else(|| cursor.fail_expecting(&format!("`>`, `>=`, `<` or `<=` after `{keyword}`")))?;
    cursor.advance(spelling.len());
    let token = cursor.peek_operand();
    let bound = parse_duration(token)
        .map_err(|_| cursor.fail_expecting("a duration such as 2s or 500ms"))?;
    cursor.advance(token.len());
    Ok((bound.saturating_add(excess), is_negated))
}
