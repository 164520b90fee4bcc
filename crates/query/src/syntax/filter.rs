//! The logic of filters: `or`, `and`, `not` and parentheses.

use super::cursor::{Cursor, Parsed};
use super::predicate::parse_predicate;
use crate::filter::{Filter, Target};

/// `field` is set inside `field:( … )`, where a bare value is a value of that field.
pub(super) fn parse_disjunction(cursor: &mut Cursor<'_>, field: Option<&Target>) -> Parsed<Filter> {
    let mut operands = vec![parse_conjunction(cursor, field)?];
    while cursor.accept("or") || cursor.accept("||") {
        operands.push(parse_conjunction(cursor, field)?);
    }
    Ok(combine_operands(operands, Filter::Or))
}

fn parse_conjunction(cursor: &mut Cursor<'_>, field: Option<&Target>) -> Parsed<Filter> {
    let mut operands = vec![parse_operand(cursor, field)?];
    while cursor.accept("and")
        || cursor.accept("&&")
        || cursor.accept_member_comma()
        || !cursor.is_at(&["", "or", "||", ")", "}"])
    {
        operands.push(parse_operand(cursor, field)?);
    }
    Ok(combine_operands(operands, Filter::And))
}

pub(super) fn parse_operand(cursor: &mut Cursor<'_>, field: Option<&Target>) -> Parsed<Filter> {
    if cursor.accept("not")
        || cursor.accept("!")
        || cursor.accept_prefix('!')
        || cursor.accept_prefix('-')
    {
        return Ok(Filter::Not(Box::new(
            cursor.nest(|cursor| parse_operand(cursor, field))?,
        )));
    }
    cursor.accept_prefix('+');
    if cursor.accept("(") {
        let filter = cursor.nest(|cursor| parse_disjunction(cursor, field))?;
        cursor.expect(")", "`)`")?;
        return Ok(filter);
    }
    if cursor.is_at(&["&&", "||", "|", "&"]) {
        return Err(cursor.fail_expecting("`and`, `or`, `not` or text in double quotes"));
    }
    if cursor.is_at(&["{"]) {
        return Err(cursor
            .fail("unexpected `{`: close the step before it, or put the text in double quotes"));
    }
    if cursor.is_at(&["", "and", "or", ")", "}"]) {
        return Err(cursor.fail_expecting("a word, a \"phrase\", `field:value` or `*`"));
    }
    parse_predicate(cursor, field)
}

pub(super) fn combine_operands(
    operands: Vec<Filter>,
    operator: fn(Vec<Filter>) -> Filter,
) -> Filter {
    <[Filter; 1]>::try_from(operands).map_or_else(operator, |[only]| only)
}
