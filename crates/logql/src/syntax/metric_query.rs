//! Range aggregations, vector aggregations and binary operators.

use super::cursor::Cursor;
use super::log_query::{parse_label_filter, parse_selector, parse_stages};
use super::{
    Aggregator, BinaryOperation, Expression, Grouping, LogQuery, Operator, Quantity,
    RangeAggregation, RangeFunction, Unwrap,
};
use crate::{Result, refuse};
use insitu_query::Micros;
use insitu_query::duration::parse_nanoseconds;
use insitu_query::number::Number;
use insitu_query::time::DAY;

const MAX_OPERATOR_COUNT: usize = 64;
const MAX_DURATION: Micros = 36_500 * DAY;
const OPERATORS: [(&str, Operator); 9] = [
    ("or", Operator::Or),
    ("and", Operator::And),
    ("unless", Operator::Unless),
    ("+", Operator::Add),
    ("-", Operator::Subtract),
    ("*", Operator::Multiply),
    ("/", Operator::Divide),
    ("%", Operator::Modulo),
    ("^", Operator::Power),
];
const RANGE_FUNCTIONS: [(&str, RangeFunction); 6] = [
    ("count_over_time", RangeFunction::Count),
    ("rate", RangeFunction::Rate),
    ("sum_over_time", RangeFunction::Sum),
    ("avg_over_time", RangeFunction::Average),
    ("min_over_time", RangeFunction::Min),
    ("max_over_time", RangeFunction::Max),
];
const AGGREGATORS: [(&str, Aggregator); 9] = [
    ("sum", Aggregator::Sum),
    ("avg", Aggregator::Average),
    ("count", Aggregator::Count),
    ("min", Aggregator::Min),
    ("max", Aggregator::Max),
    ("topk", Aggregator::Top(0)),
    ("bottomk", Aggregator::Bottom(0)),
    (
        "sort",
        Aggregator::Sort {
            is_descending: false,
        },
    ),
    (
        "sort_desc",
        Aggregator::Sort {
            is_descending: true,
        },
    ),
];

fn get_precedence(operator: Operator) -> u8 {
    match operator {
        Operator::Or => 0,
        Operator::And | Operator::Unless => 1,
        Operator::Compare(_) => 2,
        Operator::Add | Operator::Subtract => 3,
        Operator::Multiply | Operator::Divide | Operator::Modulo => 4,
        Operator::Power => 5,
    }
}

pub(super) fn parse_expression(cursor: &mut Cursor<'_>, min_precedence: u8) -> Result<Expression> {
    let mut left = parse_operand(cursor)?;
    loop {
        let mut ahead = *cursor;
        let operator = (ahead.accept_comparison().map(Operator::Compare))
            .or_else(|| ahead.accept_any(&OPERATORS))
            .filter(|operator| get_precedence(*operator) >= min_precedence);
        let Some(operator) = operator else {
            return Ok(left);
        };
        *cursor = ahead;
        cursor.operator_count += 1;
        if cursor.operator_count > MAX_OPERATOR_COUNT {
            return cursor.fail(format!(
                "a query has at most {MAX_OPERATOR_COUNT} operators"
            ));
        }
        let operation = BinaryOperation {
            operator,
            returns_bool: matches!(operator, Operator::Compare(_)) && cursor.accept("bool"),
            matching: parse_grouping(cursor, "on", "ignoring")?
                .unwrap_or(Grouping::Without(Vec::new())),
        };
        if cursor.is_at("group_left") || cursor.is_at("group_right") {
            return refuse(format!("`{}`", cursor.peek_name()));
        }
        let precedence = get_precedence(operator) + u8::from(operator != Operator::Power);
        let right = parse_expression(cursor, precedence)?;
        left = Expression::Binary(Box::new(left), operation, Box::new(right));
    }
}

fn parse_operand(cursor: &mut Cursor<'_>) -> Result<Expression> {
    if cursor.is_at("(") {
        return cursor.read_parenthesized(|cursor| parse_expression(cursor, 0));
    }
    if cursor.accept("vector") {
        return (cursor.read_parenthesized(parse_number)).map(Expression::Constant);
    }
    if let Some(function) = cursor.accept_any(&RANGE_FUNCTIONS) {
        return parse_range_aggregation(cursor, function);
    }
    if let Some(aggregator) = cursor.accept_any(&AGGREGATORS) {
        return parse_aggregation(cursor, aggregator);
    }
    let mut ahead = *cursor;
    match ahead.read_label() {
        Ok(name) if ["(", "by", "without"].iter().any(|next| ahead.is_at(next)) => {
            refuse(format!("the function `{name}`"))
        }
        Ok(_) => cursor.fail_expecting("a stream selector such as `{node=\"a\"}`, or a function"),
        Err(_) => parse_number(cursor).map(Expression::Scalar),
    }
}

fn parse_number(cursor: &mut Cursor<'_>) -> Result<f64> {
    let start = *cursor;
    match Number::parse(cursor.read_quantity().as_bytes()) {
        Some(number) => Ok(number.to_f64()),
        None => start.fail_expecting("a number or a metric query"),
    }
}

fn parse_grouping(cursor: &mut Cursor<'_>, by: &str, without: &str) -> Result<Option<Grouping>> {
    let Some(is_by) = cursor.accept_any(&[(by, true), (without, false)]) else {
        return Ok(None);
    };
    let labels = cursor.read_parenthesized(|cursor| match cursor.is_at(")") {
        true => Ok(Vec::new()),
        false => cursor.read_list(Cursor::read_label),
    })?;
    Ok(Some(match is_by {
        true => Grouping::By(labels),
        false => Grouping::Without(labels),
    }))
}

fn parse_aggregation(cursor: &mut Cursor<'_>, mut aggregator: Aggregator) -> Result<Expression> {
    let mut grouping = parse_grouping(cursor, "by", "without")?;
    let operand = cursor.read_parenthesized(|cursor| {
        if let Aggregator::Top(count) | Aggregator::Bottom(count) = &mut aggregator {
            let start = *cursor;
            *count = match cursor.read_quantity().parse() {
                Ok(count @ 1..) => count,
                _ => return start.fail_expecting("a positive number of series"),
            };
            cursor.expect(",")?;
        }
        parse_expression(cursor, 0)
    })?;
    if grouping.is_none() {
        grouping = parse_grouping(cursor, "by", "without")?;
    }
    let grouping = grouping.unwrap_or(Grouping::By(Vec::new()));
    Ok(Expression::Aggregation(
        aggregator,
        grouping,
        operand.into(),
    ))
}

fn parse_range_aggregation(cursor: &mut Cursor<'_>, function: RangeFunction) -> Result<Expression> {
    let start = *cursor;
    let mut aggregation = RangeAggregation {
        function,
        query: LogQuery::default(),
        unwrap: None,
        range: 0,
        offset: 0,
        grouping: Grouping::Without(Vec::new()),
    };
    cursor.read_parenthesized(|cursor| parse_log_range(cursor, &mut aggregation))?;
    if let RangeFunction::Average | RangeFunction::Min | RangeFunction::Max = function
        && let Some(grouping) = parse_grouping(cursor, "by", "without")?
    {
        aggregation.grouping = grouping;
    }
    match (function, &aggregation.unwrap) {
        _ if aggregation.range == 0 => start.fail("expected a positive range such as `[5m]`"),
        (RangeFunction::Count, Some(_)) => start.fail("`count_over_time` takes no `unwrap`"),
        (RangeFunction::Count | RangeFunction::Rate, _) | (_, Some(_)) => {
            Ok(Expression::Range(aggregation.into()))
        }
        (_, None) => start.fail("the function needs `| unwrap LABEL`"),
    }
}

/// The range follows the selector or the pipeline, each of which may be in parentheses.
fn parse_log_range(cursor: &mut Cursor<'_>, aggregation: &mut RangeAggregation) -> Result<()> {
    match cursor.is_at("(") {
        true => cursor.read_parenthesized(|cursor| parse_log_range(cursor, aggregation))?,
        false => aggregation.query.selector = parse_selector(cursor)?,
    }
    parse_range(cursor, aggregation)?;
    if aggregation.unwrap.is_none() {
        aggregation.query.stages.extend(parse_stages(cursor)?);
        aggregation.unwrap = parse_unwrap(cursor)?;
    }
    parse_range(cursor, aggregation)
}

fn parse_range(cursor: &mut Cursor<'_>, aggregation: &mut RangeAggregation) -> Result<()> {
    if aggregation.range == 0 && cursor.accept("[") {
        aggregation.range = parse_duration(cursor)?;
        cursor.expect("]")?;
        if cursor.accept("offset") {
            let sign = if cursor.accept("-") { -1 } else { 1 };
            aggregation.offset = sign * parse_duration(cursor)?;
        }
    }
    Ok(())
}

fn parse_duration(cursor: &mut Cursor<'_>) -> Result<Micros> {
    let start = *cursor;
    match parse_nanoseconds(cursor.read_quantity()).map(|nanoseconds| nanoseconds / 1e3) {
        Some(micros) if micros.fract() == 0.0 && micros <= MAX_DURATION as f64 => {
            Ok(micros as Micros)
        }
        _ => start.fail_expecting("a duration such as `5m`"),
    }
}

fn parse_unwrap(cursor: &mut Cursor<'_>) -> Result<Option<Unwrap>> {
    if !cursor.accept("|") {
        return Ok(None);
    }
    cursor.expect("unwrap")?;
    let name = cursor.read_label()?;
    let (label, quantity) = match name.as_str() {
        _ if !cursor.is_at("(") => (name, Quantity::Number),
        "duration" | "duration_seconds" => (
            cursor.read_parenthesized(Cursor::read_label)?,
            Quantity::Duration,
        ),
        _ => return refuse(format!("`unwrap {name}()`")),
    };
    let mut filters = Vec::new();
    while cursor.accept("|") {
        filters.push(parse_label_filter(cursor)?);
    }
    Ok(Some(Unwrap {
        label,
        quantity,
        filters,
    }))
}
