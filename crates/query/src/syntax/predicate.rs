//! One predicate: a word or phrase, or a field with an operator and a value.

use super::cursor::{Cursor, Parsed};
use super::filter::parse_operand;
use super::wildcards::widen_wildcards;
use super::{MAX_REGEX_BYTES, MAX_REGEX_COUNT, SyntaxError};
use crate::Level;
use crate::filter::{
    Compare, Equals, Filter, Operator, Phrase, Predicate, SameTraceId, Target, Test,
};
use crate::number::Number;

#[derive(Clone, Copy, PartialEq)]
enum Relation {
    Equal,
    Regex,
    Order(Operator),
}

/// A spelling comes before those that are its prefix. One that starts with `!` negates the predicate.
const RELATIONS: [(&str, Relation); 15] = [
    (":>=", Relation::Order(Operator::GreaterOrEqual)),
    (":<=", Relation::Order(Operator::LessOrEqual)),
    (":>", Relation::Order(Operator::Greater)),
    (">=", Relation::Order(Operator::GreaterOrEqual)),
    ("<=", Relation::Order(Operator::LessOrEqual)),
    (">", Relation::Order(Operator::Greater)),
    ("<", Relation::Order(Operator::Less)),
    (":~", Relation::Regex),
    ("=~", Relation::Regex),
    ("!~", Relation::Regex),
    ("~", Relation::Regex),
    ("==", Relation::Equal),
    ("!=", Relation::Equal),
    ("=", Relation::Equal),
    (":", Relation::Equal),
];

fn build_filter(target: Target, test: Test) -> Filter {
    Filter::Predicate(Predicate { target, test })
}

/// A bare value is a value of `field`, or without one a phrase.
pub(super) fn parse_predicate(cursor: &mut Cursor<'_>, field: Option<&Target>) -> Parsed<Filter> {
    if cursor.get_rest().starts_with('~') {
        cursor.advance(1);
        return parse_regex(cursor, field.cloned().unwrap_or(Target::Raw));
    }
    let Some((target, spelling, relation)) = parse_field(cursor)? else {
        return parse_value(cursor, field.cloned().unwrap_or(Target::AnyValue));
    };
    let follows_space = cursor.text[..cursor.position].ends_with(char::is_whitespace);
    if cursor.is_at(&["", ")", "}", "{"]) || follows_space && cursor.is_at(&["and", "or", "not"]) {
        return Err(cursor.fail_expecting(&format!("a value after `{spelling}`")));
    }
    let filter = match relation {
        Relation::Equal if cursor.is_at(&["("]) => parse_operand(cursor, Some(&target))?,
        Relation::Equal => parse_value(cursor, target)?,
        Relation::Regex => parse_regex(cursor, target)?,
        Relation::Order(operator) => parse_bound(cursor, target, operator)?,
    };
    Ok(if spelling.starts_with('!') {
        Filter::Not(Box::new(filter))
    } else {
        filter
    })
}

/// Reads a field name and its operator, if both are next. `10:00:01` and `http://host` are phrases.
fn parse_field(cursor: &mut Cursor<'_>) -> Parsed<Option<(Target, &'static str, Relation)>> {
    let rest = cursor.get_rest();
    let (name, length) = if rest.starts_with('"') {
        let (name, end) = cursor.read_quoted(cursor.position)?;
        (name, end - cursor.position)
    } else if rest.starts_with(|c: char| c.is_alphabetic() || "_@$.".contains(c)) {
        let length = rest
            .find(|c: char| !c.is_alphanumeric() && !"_@$.-/[]".contains(c))
            .unwrap_or(rest.len());
        (rest[..length].to_owned(), length)
    } else {
        return Ok(None);
    };
    let tail = rest[length..].trim_start();
    let is_detached = length + tail.len() < rest.len();
    let starts_raw_regex = is_detached && tail.starts_with('~') && !tail.starts_with("~ ");
    let is_phrase = tail.starts_with("://") || tail.starts_with("::");
    let relation = RELATIONS
        .into_iter()
        .find(|(spelling, _)| tail.starts_with(spelling));
    let Some((spelling, relation)) = relation.filter(|_| !starts_raw_regex && !is_phrase) else {
        return Ok(None);
    };
    cursor.advance(rest.len() - tail.len() + spelling.len());
    Ok(Some((Target::from_name(&name), spelling, relation)))
}

fn parse_value(cursor: &mut Cursor<'_>, target: Target) -> Parsed<Filter> {
    let start = cursor.position;
    if cursor.get_rest().starts_with(['\'', '“', '‘']) {
        return Err(cursor.fail("expected straight double quotes (\") around the text"));
    }
    let segments = cursor.read_segments()?;
    let is_empty = segments.iter().all(String::is_empty);
    let exact = (segments.len() == 1).then(|| segments[0].as_str());
    let equals = || Test::Equals(Equals::new(&segments));
    let test = match (&target, exact) {
        (Target::AnyValue, None) if is_empty => return Ok(Filter::And(Vec::new())),
        (_, None) if is_empty => Test::Present,
        (Target::AnyValue | Target::Message, _) if is_empty => {
            return Err(SyntaxError::new(start, "expected text between the quotes"));
        }
        (Target::AnyValue | Target::Message, _) => Test::Phrase(Phrase::new(&segments)),
        (Target::TraceId, Some(id)) => SameTraceId::new(id).map_or_else(equals, Test::SameTraceId),
        (Target::Level, Some(name)) => {
            // A level without a canonical name can only be found as logged.
            let logged = || build_filter(Target::Named("level".to_owned()), equals());
            return Ok(Level::parse(name.as_bytes()).map_or_else(logged, build_level_filter));
        }
        (Target::Named(_), Some(text)) => {
            Equals::from_integer(text).map_or_else(equals, Test::Equals)
        }
        _ => equals(),
    };
    Ok(build_filter(target, test))
}

fn build_level_filter(level: Level) -> Filter {
    build_filter(
        Target::Level,
        Test::Equals(Equals::new(&[level.as_str().to_owned()])),
    )
}

fn parse_bound(cursor: &mut Cursor<'_>, target: Target, operator: Operator) -> Parsed<Filter> {
    let start = cursor.position;
    let text = cursor.read_segments()?.join("*");
    let fail = |expected: &str| {
        SyntaxError::new(start, format!("expected {expected}, found `{text:.40}`"))
    };
    if target == Target::Level {
        let bound = Level::parse(text.as_bytes());
        let bound = bound.ok_or_else(|| fail("trace, debug, info, warn, error or fatal"))?;
        let levels = Level::ALL
            .into_iter()
            .filter(|level| operator.compare(*level, bound));
        return Ok(Filter::Or(levels.map(build_level_filter).collect()));
    }
    let expected = if target == Target::Time {
        "a number (--since and --until take times)"
    } else {
        "a number"
    };
    let bound = Number::parse(text.as_bytes()).ok_or_else(|| fail(expected))?;
    Ok(build_filter(
        target,
        Test::Compare(Compare { operator, bound }),
    ))
}

fn parse_regex(cursor: &mut Cursor<'_>, target: Target) -> Parsed<Filter> {
    if !cursor.get_rest().starts_with('"') {
        return Err(cursor.fail_expecting("a regex in double quotes"));
    }
    cursor.regex_count += 1;
    if cursor.regex_count > MAX_REGEX_COUNT {
        return Err(cursor.fail(format!(
            "a query has at most {MAX_REGEX_COUNT} regexes: join them with `|`"
        )));
    }
    let (text, end) = cursor.read_quoted(cursor.position)?;
    let regex = regex::bytes::RegexBuilder::new(&widen_wildcards(&text))
        .size_limit(MAX_REGEX_BYTES)
        .build()
        .map_err(|error| {
            // The last line of the library's message has the cause, and the others repeat the regex.
            let message = error.to_string();
            let cause = message
                .lines()
                .last()
                .unwrap_or_default()
                .trim_start_matches("error: ");
            cursor.fail(format!("invalid regex: {cause}"))
        })?;
    cursor.advance(end - cursor.position);
    Ok(build_filter(target, Test::Regex(regex)))
}
