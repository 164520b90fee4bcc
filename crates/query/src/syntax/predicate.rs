//! One predicate: a word or phrase, or a field with an operator and a value.

use super::MAX_REGEX_COUNT;
use super::cursor::{Cursor, Parsed, QUOTES, is_delimiter};
use super::filter::parse_operand;
use super::list::{is_at_list, parse_list, parse_membership};
use super::range::{Operator, is_at_range, parse_bound, parse_range};
use super::value::{build_filter, has_member_without_field, parse_value};
use super::wildcards::widen_wildcards;
use crate::filter::{Equals, Filter, Phrase, Target, Test};
use crate::lazy_regex::LazyRegex;

#[derive(Clone, Copy, PartialEq)]
enum Relation {
    Equal,
    Regex,
    Order(Operator),
}

/// A spelling comes before those that are its prefix. One with `!`, and `<>`, negates the predicate.
const RELATIONS: [(&str, Relation); 21] = [
    (":!~", Relation::Regex),
    (":!=", Relation::Equal),
    (":!", Relation::Equal),
    (":=", Relation::Equal),
    ("<>", Relation::Equal),
    (":>=", Relation::Order(Operator::GreaterOrEqual)),
    (":<=", Relation::Order(Operator::LessOrEqual)),
    (":>", Relation::Order(Operator::Greater)),
    (":<", Relation::Order(Operator::Less)),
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

/// A bare value is a value of `field`, or without one a phrase.
pub(super) fn parse_predicate(cursor: &mut Cursor<'_>, field: Option<&Target>) -> Parsed<Filter> {
    if field.is_none() && cursor.get_rest().starts_with("~~") {
        cursor.advance(2);
        let test = Test::VerbatimRegex(read_regex(cursor)?);
        return Ok(build_filter(Target::Raw, test));
    }
    if cursor.get_rest().starts_with('~') {
        cursor.advance(1);
        return parse_regex(cursor, field.cloned().unwrap_or(Target::Raw));
    }
    if let Some(filter) = parse_membership(cursor)? {
        return Ok(filter);
    }
    let start = cursor.position;
    let Some((target, spelling, relation)) = parse_field(cursor)? else {
        return match field {
            Some(target) => parse_element(cursor, target, ""),
            None => parse_value(cursor, &Target::AnyValue, ""),
        };
    };
    let follows_space = cursor.text[..cursor.position].ends_with(char::is_whitespace);
    let is_range = relation == Relation::Equal && is_at_range(cursor);
    if cursor.is_at(&["", ")", "}", "{"]) && !is_range
        || follows_space && cursor.is_at(&["and", "or", "not"])
    {
        return Err(cursor.fail_expecting(&format!("a value after `{spelling}`")));
    }
    let is_negated = spelling.contains('!') || spelling == "<>";
    let filter = match relation {
        Relation::Equal if is_range => parse_range(cursor, target)?,
        Relation::Equal if is_at_list(cursor) => parse_list(cursor, &target)?,
        Relation::Equal if cursor.is_at(&["("]) => parse_operand(cursor, Some(&target))?,
        Relation::Equal if is_negated && cursor.is_at(&["\"\"", "“”"]) => {
            return parse_non_empty(cursor, target);
        }
        // Its name is no pasted member.
        Relation::Equal if matches!(target, Target::Label(_)) => parse_value(cursor, &target, "")?,
        // Lucene's spelling of `field:*`.
        Relation::Equal if target == Target::Named("_exists_".to_owned()) => {
            let name = cursor.read_segments("")?.concat();
            build_filter(Target::from_name(&name), Test::Present)
        }
        Relation::Equal => {
            let mut value_cursor = *cursor;
            let value = parse_value(cursor, &target, "")?;
            match cursor.text[start..cursor.position].trim_end() {
                // A pasted member that is null or empty is no field.
                member if member.starts_with('"') && has_member_without_field(member) => {
                    let phrase = Test::Phrase(Phrase::new(&[member.to_owned()]));
                    Filter::Or(vec![value, build_filter(Target::Raw, phrase)])
                }
                // A pasted member may end in its comma.
                member
                    if member.starts_with('"')
                        && member.ends_with(',')
                        && let Ok(bare) = parse_value(&mut value_cursor, &target, ",")
                        && value_cursor.position + 1 == start + member.len() =>
                {
                    Filter::Or(vec![value, bare])
                }
                _ => value,
            }
        }
        Relation::Regex => parse_regex(cursor, target)?,
        Relation::Order(operator) => parse_bound(cursor, target, operator, "")?,
    };
    Ok(if is_negated {
        Filter::Not(Box::new(filter))
    } else {
        filter
    })
}

/// Reads one operand between the brackets of `target`: a value, a comparison such as `>=500`, or a range.
pub(super) fn parse_element(
    cursor: &mut Cursor<'_>,
    target: &Target,
    terminators: &str,
) -> Parsed<Filter> {
    if is_at_range(cursor) {
        return parse_range(cursor, target.clone());
    }
    let mut ahead = *cursor;
    let relation = RELATIONS
        .into_iter()
        .find(|(spelling, _)| cursor.get_rest().starts_with(spelling));
    let filter = match relation {
        Some(("!=", _)) => {
            ahead.advance(2);
            Filter::Not(Box::new(parse_value(&mut ahead, target, terminators)?))
        }
        Some((spelling, Relation::Order(operator))) if !spelling.starts_with(':') => {
            ahead.advance(spelling.len());
            let result = parse_bound(&mut ahead, target.clone(), operator, terminators);
            let text = cursor.text[cursor.position..ahead.position].trim_end();
            let is_version = text.matches('.').count() > 1;
            match result {
                // `<nil>` and `>=1.2.3` are text, and so is `>next` in a message.
                Err(_) if spelling == "<" || is_version || *target == Target::Message => {
                    return parse_value(cursor, target, terminators);
                }
                // A value can also be the very text of the comparison.
                Ok(bound) if matches!(target, Target::Named(_)) => {
                    let equals = Test::Equals(Equals::new(&[text.to_owned()]));
                    Filter::Or(vec![bound, build_filter(target.clone(), equals)])
                }
                result => result?,
            }
        }
        _ => return parse_value(cursor, target, terminators),
    };
    *cursor = ahead;
    Ok(filter)
}

/// Reads the `""` of `field!=""`, which asks for the events that have a value.
fn parse_non_empty(cursor: &mut Cursor<'_>, target: Target) -> Parsed<Filter> {
    cursor.advance(cursor.peek_token().len());
    let is_empty = build_filter(target.clone(), Test::Equals(Equals::new(&[String::new()])));
    Ok(Filter::And(vec![
        build_filter(target, Test::Present),
        Filter::Not(Box::new(is_empty)),
    ]))
}

/// The field name that is next, if any, and its length in the query.
pub(super) fn peek_name(cursor: &Cursor<'_>) -> Parsed<Option<(String, usize)>> {
    let rest = cursor.get_rest();
    if rest.starts_with(QUOTES) {
        let (name, end) = cursor.read_quoted(cursor.position)?;
        return Ok(Some((name, end - cursor.position)));
    }
    let length = rest
        .find(|c: char| !c.is_alphanumeric() && !"_@$.-/[]".contains(c))
        .unwrap_or(rest.len());
    let is_name = rest.starts_with(|c: char| c.is_alphabetic() || "_@$.".contains(c));
    Ok(is_name.then(|| (rest[..length].to_owned(), length)))
}

/// Reads a field name and its operator, if both are next. `10:00:01` and `http://host` are phrases.
fn parse_field(cursor: &mut Cursor<'_>) -> Parsed<Option<(Target, &'static str, Relation)>> {
    let rest = cursor.get_rest();
    let Some((name, length)) = peek_name(cursor)? else {
        return Ok(None);
    };
    let tail = rest[length..].trim_start();
    let is_detached = length + tail.len() < rest.len();
    let starts_raw_regex = is_detached && tail.starts_with('~') && !tail.starts_with("~ ");
    let is_phrase = tail.starts_with("://") || tail.starts_with("::") || is_at_ipv6(cursor);
    let relation = RELATIONS
        .into_iter()
        .find(|(spelling, _)| tail.starts_with(spelling));
    let Some((spelling, relation)) = relation.filter(|_| !starts_raw_regex && !is_phrase) else {
        return Ok(None);
    };
    cursor.advance(rest.len() - tail.len() + spelling.len());
    let target = Target::from_label_name(&name).unwrap_or_else(|| Target::from_name(&name));
    Ok(Some((target, spelling, relation)))
}

/// Whether an IPv6 address or network is next, whose first group could pass for a field name.
fn is_at_ipv6(cursor: &Cursor<'_>) -> bool {
    let rest = cursor.get_rest();
    let tail = rest.trim_start_matches(|c: char| c.is_ascii_hexdigit() || ":.".contains(c));
    let address = &rest[..rest.len() - tail.len()];
    (tail.is_empty() || tail.starts_with(|c| c == '/' || is_delimiter(c)))
        && address.parse::<std::net::Ipv6Addr>().is_ok()
}

fn parse_regex(cursor: &mut Cursor<'_>, target: Target) -> Parsed<Filter> {
    let regex = read_regex(cursor)?;
    Ok(match target {
        Target::Message => Filter::from_message_regex(regex),
        _ => build_filter(target, Test::Regex(regex)),
    })
}

fn read_regex(cursor: &mut Cursor<'_>) -> Parsed<LazyRegex> {
    if !cursor.get_rest().starts_with(QUOTES) {
        return Err(cursor.fail_expecting("a regex in double quotes"));
    }
    cursor.regex_count += 1;
    if cursor.regex_count > MAX_REGEX_COUNT {
        return Err(cursor.fail(format!(
            "a query has at most {MAX_REGEX_COUNT} regexes: join them with `|`"
        )));
    }
    let (text, end) = cursor.read_quoted(cursor.position)?;
    let regex = compile_regex(&text).map_err(|message| cursor.fail(message))?;
    cursor.advance(end - cursor.position);
    Ok(regex)
}

/// The error names the fault in `text`.
pub(crate) fn compile_regex(text: &str) -> Result<LazyRegex, String> {
    LazyRegex::parse(&widen_wildcards(text), true)
}
