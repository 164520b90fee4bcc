//! Patterns: steps joined by `times`, `then`, `within`, `after`, `and`, `and not` and `or`.

use super::cursor::{Cursor, Parsed};
use super::duration::{is_at_duration, parse_duration_test};
use super::{MAX_TIMES, SyntaxError, filter};
use crate::pattern::{Expression, Group, Limit, MAX_STEPS, Pattern, Sequence, Step};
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
        let right = Box::new(if is_at_duration(cursor) {
            let (min_duration, is_upper_bound) = parse_duration_test(cursor)?;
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
            "an operand of `then`, `within` or `after` cannot contain `and` or `or`: \
             move that inside one step, as in {a or b}, or outside the sequence",
        )),
    }
}

fn parse_chain(cursor: &mut Cursor<'_>, steps: &mut Vec<Step>) -> Parsed<Expression> {
    let start = cursor.position;
    let first = parse_repetition(cursor, steps)?;
    if !cursor.is_at(&["then", "within", "after"]) {
        return Ok(first);
    }
    let mut chain = require_sequence(first, start)?;
    loop {
        if cursor.accept("then") {
            let start = cursor.position;
            let next = require_sequence(parse_repetition(cursor, steps)?, start)?;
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

fn parse_repetition(cursor: &mut Cursor<'_>, steps: &mut Vec<Step>) -> Parsed<Expression> {
    let mut operand = parse_operand(cursor, steps)?;
    let position = cursor.position;
    if !cursor.accept("times") {
        return Ok(operand);
    }
    let group = match &mut operand {
        Expression::Sequence(Sequence { groups, .. })
            if groups.len() == 1 && groups[0].count == 1 =>
        {
            &mut groups[0]
        }
        _ => {
            return Err(SyntaxError::new(
                position,
                "`times` applies to a single step, as in {a} times 2",
            ));
        }
    };
    let token = cursor.peek_token();
    let count = token
        .parse()
        .ok()
        .filter(|count| (1..=MAX_TIMES).contains(count));
    group.count =
        count.ok_or_else(|| cursor.fail_expecting(&format!("a number from 1 to {MAX_TIMES}")))?;
    cursor.advance(token.len());
    Ok(operand)
}

fn parse_operand(cursor: &mut Cursor<'_>, steps: &mut Vec<Step>) -> Parsed<Expression> {
    if cursor.accept("(") {
        let expression = cursor.nest(|cursor| parse_disjunction(cursor, steps))?;
        cursor.expect(
            ")",
            "`then`, `within`, `after`, `times`, `and`, `or` or `)`",
        )?;
        return Ok(expression);
    }
    if cursor.is_at(&["not"]) {
        return Err(
            cursor.fail("an absence needs a pattern that is present, as in {a} and not {b}")
        );
    }
    if is_at_duration(cursor) {
        return Err(
            cursor.fail("a duration follows a pattern and `and`, as in {*} and duration>1s")
        );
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
    }))
}
