//! Patterns: steps joined by `times`, `span_duration`, `>`, `>>`, `then`, `within`, `after`, `and`, `and not` and `or`.

use super::cursor::{Cursor, Parsed};
use super::duration::{SPAN_KEYWORD, TRACE_KEYWORD, is_at_duration, parse_duration_test};
use super::{MAX_TIMES, SyntaxError, filter};
use crate::pattern::{
    Call, DurationRange, Expression, Group, Limit, MAX_STEPS, Pattern, Sequence, Step,
};
use crate::time::parse_duration;

pub(super) fn parse_pattern(cursor: &mut Cursor<'_>) -> Parsed<Pattern> {
    let mut steps = Vec::new();
    let root = parse_disjunction(cursor, &mut steps)?;
    Ok(Pattern { steps, root })
}

fn parse_disjunction(cursor: &mut Cursor<'_>, steps: &mut Vec<Step>) -> Parsed<Expression> {
    let mut left = parse_conjunction(cursor, steps)?;
    while cursor.accept("or") {
        left = Expression::Or(Box::new(left), Box::new(parse_conjunction(cursor, steps)?));
    }
    Ok(left)
}

fn parse_conjunction(cursor: &mut Cursor<'_>, steps: &mut Vec<Step>) -> Parsed<Expression> {
    let mut left = parse_chain(cursor, steps)?;
    while cursor.accept("and") {
        let mut is_negated = cursor.accept("not");
        let first_step = steps.len();
        let right = Box::new(if is_at_duration(cursor, TRACE_KEYWORD) {
            let (min_duration, is_upper_bound) = parse_duration_test(cursor, TRACE_KEYWORD)?;
            is_negated ^= is_upper_bound;
            Expression::MinDuration(min_duration)
        } else {
            parse_chain(cursor, steps)?
        });
        steps[first_step..]
            .iter_mut()
            .for_each(|step| step.is_negated |= is_negated);
        let operator = if is_negated {
            Expression::AndNot
        } else {
            Expression::And
        };
        left = operator(Box::new(left), right);
    }
    Ok(left)
}

fn require_sequence(operand: Expression, position: usize) -> Parsed<Sequence> {
    match operand {
        Expression::Sequence(sequence) => Ok(sequence),
        _ => Err(SyntaxError::new(
            position,
            "an operand of `>`, `then`, `within` or `after` cannot contain `and` or `or`: \
             move that inside one step, as in {a or b}, or outside the sequence",
        )),
    }
}

fn parse_chain(cursor: &mut Cursor<'_>, steps: &mut Vec<Step>) -> Parsed<Expression> {
    let start = cursor.position;
    let first = parse_calls(cursor, steps)?;
    if !cursor.is_at(&["then", "within", "after"]) {
        return Ok(first);
    }
    let mut chain = require_sequence(first, start)?;
    loop {
        if cursor.accept("then") {
            let start = cursor.position;
            let next = require_sequence(parse_calls(cursor, steps)?, start)?;
            append_sequence(&mut chain, next);
        } else if cursor.is_at(&["within", "after"]) {
            parse_limit(cursor, &mut chain)?;
        } else {
            return Ok(Expression::Sequence(chain));
        }
    }
}

fn append_sequence(chain: &mut Sequence, next: Sequence) {
    let shift = chain.groups.len();
    let shift_limit = |limit: Limit| Limit {
        first_group: limit.first_group + shift,
        last_group: limit.last_group + shift,
        ..limit
    };
    chain.groups.extend(next.groups);
    chain.has_spans |= next.has_spans;
    (chain.limits).extend(next.limits.into_iter().map(shift_limit));
    (chain.lower_limits).extend(next.lower_limits.into_iter().map(shift_limit));
}

/// Reads a `within` or an `after`. Keeps one of each per range of groups, and no `within` on a single event, where it
/// always holds.
fn parse_limit(cursor: &mut Cursor<'_>, chain: &mut Sequence) -> Parsed<()> {
    let position = cursor.position;
    let is_lower = !cursor.accept("within") && cursor.accept("after");
    let token = cursor.peek_token();
    let duration = parse_duration(token)
        .map_err(|_| cursor.fail_expecting("a duration such as 2s or 500ms"))?;
    cursor.advance(token.len());
    let limit = Limit {
        first_group: 0,
        last_group: chain.groups.len() - 1,
        duration,
    };
    if limit.last_group == 0 && chain.groups[0].count == 1 {
        let message = "`after` needs two events, as in {a} then {b} after 1s";
        return match is_lower {
            true => Err(SyntaxError::new(position, message)),
            false => Ok(()),
        };
    }
    let limits = match is_lower {
        true => &mut chain.lower_limits,
        false => &mut chain.limits,
    };
    match limits.iter_mut().find(|known| known.contains(&limit)) {
        Some(known) if is_lower => known.duration = known.duration.max(duration),
        Some(known) => known.duration = known.duration.min(duration),
        None => limits.push(limit),
    }
    let is_contradicted = |lower: &Limit| {
        (chain.limits.iter()).any(|upper| upper.contains(lower) && upper.duration < lower.duration)
    };
    match chain.lower_limits.iter().any(is_contradicted) {
        true => Err(SyntaxError::new(
            position,
            "no events can match, since the duration of `after` exceeds that of `within`",
        )),
        false => Ok(()),
    }
}

fn peek_call(cursor: &mut Cursor<'_>) -> Option<(&'static str, Call)> {
    let mut spellings = [">>", ">", "~>>", "~>"].into_iter();
    let spelling = spellings.find(|spelling| cursor.get_rest().starts_with(spelling))?;
    let call = Call {
        is_direct: !spelling.ends_with(">>"),
        follows_timeline: spelling.starts_with('~'),
    };
    Some((spelling, call))
}

fn parse_calls(cursor: &mut Cursor<'_>, steps: &mut Vec<Step>) -> Parsed<Expression> {
    let start = cursor.position;
    let first = parse_repetition(cursor, steps)?;
    if peek_call(cursor).is_none() {
        return Ok(first);
    }
    let mut chain = require_calls(first, start)?;
    while let Some((spelling, call)) = peek_call(cursor) {
        cursor.advance(spelling.len());
        let start = cursor.position;
        let mut callee = require_calls(parse_repetition(cursor, steps)?, start)?;
        callee.groups[0].call = Some(call);
        callee.has_spans = true;
        append_sequence(&mut chain, callee);
    }
    Ok(Expression::Sequence(chain))
}

fn require_calls(operand: Expression, position: usize) -> Parsed<Sequence> {
    let sequence = require_sequence(operand, position)?;
    let is_call_chain = sequence.get_operand(0).len() == sequence.groups.len()
        && sequence.limits.is_empty()
        && sequence.lower_limits.is_empty();
    is_call_chain.then_some(sequence).ok_or_else(|| {
        SyntaxError::new(
            position,
            "an operand of `>` or `>>` cannot contain `then`, `within` or `after`: \
             put that outside, as in {a} > {b} within 1s",
        )
    })
}

/// Reads an operand with its `times` and `span_duration`, in any order.
fn parse_repetition(cursor: &mut Cursor<'_>, steps: &mut Vec<Step>) -> Parsed<Expression> {
    let mut operand = parse_operand(cursor, steps)?;
    loop {
        let position = cursor.position;
        let step = match &mut operand {
            Expression::Sequence(sequence) if sequence.groups.len() == 1 => Some(sequence),
            _ => None,
        };
        if cursor.accept("times") {
            let message = "`times` applies to a single step, as in {a} times 2";
            let step = step.filter(|step| step.groups[0].count == 1);
            let step = step.ok_or_else(|| SyntaxError::new(position, message))?;
            step.groups[0].count = parse_count(cursor)?;
        } else if is_at_duration(cursor, SPAN_KEYWORD) {
            let message =
                "`span_duration` applies to a single step, as in {a} > {b} span_duration>1s";
            let step = step.ok_or_else(|| SyntaxError::new(position, message))?;
            step.has_spans = true;
            let range = (step.groups[0].span_duration).get_or_insert(DurationRange::ALL);
            match parse_duration_test(cursor, SPAN_KEYWORD)? {
                (bound, false) => range.min = range.min.max(bound),
                (bound, true) => range.max = range.max.min(bound - 1),
            }
        } else {
            return Ok(operand);
        }
    }
}

fn parse_count(cursor: &mut Cursor<'_>) -> Parsed<usize> {
    let token = cursor.peek_operand();
    let count = (token.parse().ok()).filter(|count| (1..=MAX_TIMES).contains(count));
    let count =
        count.ok_or_else(|| cursor.fail_expecting(&format!("a number from 1 to {MAX_TIMES}")))?;
    cursor.advance(token.len());
    Ok(count)
}

fn parse_operand(cursor: &mut Cursor<'_>, steps: &mut Vec<Step>) -> Parsed<Expression> {
    if cursor.accept("(") {
        let expression = cursor.nest(|cursor| parse_disjunction(cursor, steps))?;
        cursor.expect(
            ")",
            "`then`, `within`, `after`, `times`, `>`, `span_duration`, `and`, `or` or `)`",
        )?;
        return Ok(expression);
    }
    if cursor.is_at(&["not"]) {
        return Err(
            cursor.fail("an absence needs a pattern that is present, as in {a} and not {b}")
        );
    }
    if is_at_duration(cursor, TRACE_KEYWORD) {
        return Err(
            cursor.fail("a duration follows a pattern and `and`, as in {*} and duration>1s")
        );
    }
    if is_at_duration(cursor, SPAN_KEYWORD) {
        return Err(cursor.fail("`span_duration` follows a step, as in {*} span_duration>1s"));
    }
    if steps.len() == MAX_STEPS {
        return Err(cursor.fail(format!("a pattern has at most {MAX_STEPS} steps")));
    }
    cursor.expect("{", "a step such as {level:error}, or `(`")?;
    let start = cursor.position;
    let filter = filter::parse_disjunction(cursor, None)?;
    let text = cursor.text[start..cursor.position].trim_end().to_owned();
    cursor.expect("}", "`}`")?;
    let groups = vec![Group {
        step: steps.len(),
        count: 1,
        call: None,
        span_duration: None,
    }];
    steps.push(Step {
        filter,
        text,
        is_negated: false,
    });
    Ok(Expression::Sequence(Sequence {
        groups,
        limits: Vec::new(),
        lower_limits: Vec::new(),
        has_spans: false,
    }))
}
