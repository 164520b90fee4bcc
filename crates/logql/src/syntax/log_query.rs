//! A stream selector and its pipeline.

use super::cursor::{Cursor, is_name_character};
use super::{
    Comparison, Format, LabelFilter, LogQuery, Matcher, Parser, Quantity, Stage, TemplatePart,
    TextPattern,
};
use crate::{Result, refuse};
use insitu_query::duration::parse_nanoseconds;
use insitu_query::number::Number;

type PatternKind = fn(String) -> TextPattern;

/// Each with whether it negates.
const MATCH_OPERATORS: [(&str, (bool, PatternKind)); 4] = [
    ("=~", (false, TextPattern::Regex)),
    ("!~", (true, TextPattern::Regex)),
    ("!=", (true, TextPattern::Literal)),
    ("=", (false, TextPattern::Literal)),
];
const LINE_OPERATORS: [(&str, (bool, PatternKind)); 4] = [
    ("|~", (false, TextPattern::Regex)),
    ("!~", (true, TextPattern::Regex)),
    ("!=", (true, TextPattern::Literal)),
    ("|=", (false, TextPattern::Literal)),
];
const UNSUPPORTED_STAGES: [&str; 5] = ["pattern", "regexp", "unpack", "label_format", "decolorize"];

/// Stops before `| unwrap`.
pub(super) fn parse_log_query(cursor: &mut Cursor<'_>) -> Result<LogQuery> {
    if cursor.is_at("(") {
        return cursor.read_parenthesized(parse_log_query);
    }
    Ok(LogQuery {
        selector: parse_selector(cursor)?,
        stages: parse_stages(cursor)?,
    })
}

pub(super) fn parse_selector(cursor: &mut Cursor<'_>) -> Result<Vec<Matcher>> {
    cursor.expect("{")?;
    let matchers = match cursor.is_at("}") {
        true => Vec::new(),
        false => cursor.read_list(parse_matcher)?,
    };
    cursor.expect("}")?;
    Ok(matchers)
}

fn parse_matcher(cursor: &mut Cursor<'_>) -> Result<Matcher> {
    let label = cursor.read_label()?;
    let Some((is_negated, kind)) = cursor.accept_any(&MATCH_OPERATORS) else {
        return cursor.fail_expecting("`=`, `!=`, `=~` or `!~`");
    };
    Ok(Matcher {
        label,
        is_negated,
        pattern: parse_pattern(cursor, kind)?,
    })
}

fn parse_pattern(cursor: &mut Cursor<'_>, kind: PatternKind) -> Result<TextPattern> {
    match cursor.is_at("ip") {
        true => refuse("the filter `ip()`"),
        false => cursor.read_string().map(kind),
    }
}

pub(super) fn parse_stages(cursor: &mut Cursor<'_>) -> Result<Vec<Stage>> {
    let mut stages = Vec::new();
    loop {
        if cursor.is_at("|>") || cursor.is_at("!>") {
            return refuse("the pattern filters `|>` and `!>`: use `|~` or `!~`");
        }
        if let Some((is_negated, kind)) = cursor.accept_any(&LINE_OPERATORS) {
            let mut patterns = vec![parse_pattern(cursor, kind)?];
            while cursor.accept("or") {
                patterns.push(parse_pattern(cursor, kind)?);
            }
            stages.push(Stage::LineFilter {
                is_negated,
                patterns,
            });
            continue;
        }
        let mut ahead = *cursor;
        if !ahead.accept("|") || ahead.is_at("unwrap") {
            return Ok(stages);
        }
        *cursor = ahead;
        stages.push(parse_stage(cursor)?);
    }
}

fn parse_stage(cursor: &mut Cursor<'_>) -> Result<Stage> {
    if let Some(name) = UNSUPPORTED_STAGES.iter().find(|name| cursor.is_at(name)) {
        return refuse(format!("the stage `{name}`"));
    }
    if let Some(format) = cursor.accept_any(&[("json", Format::Json), ("logfmt", Format::Logfmt)]) {
        if cursor.is_at("--") {
            return refuse("the flags of `logfmt`");
        }
        let extractions = match cursor.peek_name() {
            "" => Vec::new(),
            _ => cursor.read_list(|cursor| parse_extraction(cursor, format))?,
        };
        return Ok(Stage::Parser(Parser {
            format,
            extractions,
        }));
    }
    if cursor.accept("line_format") {
        return parse_template(&cursor.read_string()?).map(Stage::LineFormat);
    }
    let Some(is_drop) = cursor.accept_any(&[("drop", true), ("keep", false)]) else {
        return parse_label_filter(cursor).map(Stage::LabelFilter);
    };
    let labels = cursor.read_list(Cursor::read_label)?;
    // After a name, `!=` starts a matcher, not a line filter.
    match (cursor.accept_any(&MATCH_OPERATORS), is_drop) {
        (Some(_), _) => refuse("`drop` or `keep` with a matcher"),
        (None, true) => Ok(Stage::Drop(labels)),
        (None, false) => Ok(Stage::Keep(labels)),
    }
}

fn parse_extraction(cursor: &mut Cursor<'_>, format: Format) -> Result<(String, Vec<String>)> {
    let label = cursor.read_label()?;
    let expression = match cursor.accept("=") {
        true => cursor.read_string()?,
        false => label.clone(),
    };
    let keys = match format {
        Format::Logfmt => Some(vec![expression.clone()]),
        Format::Json => split_json_path(&expression),
    };
    match keys {
        Some(keys) => Ok((label, keys)),
        None => refuse(format!(
            "the `json` expression `{expression}`: only keys are, as in `a.b[\"c d\"]`"
        )),
    }
}

fn split_json_path(mut path: &str) -> Option<Vec<String>> {
    let mut keys = Vec::new();
    while keys.is_empty() || !path.is_empty() {
        let (key, rest) = match path.strip_prefix("[\"") {
            Some(quoted) => quoted.split_once("\"]")?,
            None => path.split_at(path.len() - path.trim_start_matches(is_name_character).len()),
        };
        keys.push(Some(key.to_owned()).filter(|key| !key.is_empty())?);
        path = rest.strip_prefix('.').unwrap_or(rest);
    }
    Some(keys)
}

fn parse_template(mut template: &str) -> Result<Vec<TemplatePart>> {
    let mut parts = Vec::new();
    while let Some((text, rest)) = template.split_once("{{") {
        let (action, rest) = rest.split_once("}}").unwrap_or(("", ""));
        let is_name = |name: &&str| !name.is_empty() && name.chars().all(is_name_character);
        let part = match action.trim().strip_prefix('.').filter(is_name) {
            Some(label) => TemplatePart::Label(label.to_owned()),
            None if action.trim() == "__line__" => TemplatePart::Line,
            None => {
                return refuse(format!(
                    "`{{{{{action}}}}}` in `line_format`: only `{{{{.label}}}}` and `{{{{__line__}}}}` are"
                ));
            }
        };
        parts.extend([TemplatePart::Text(text.to_owned()), part]);
        template = rest;
    }
    parts.push(TemplatePart::Text(template.to_owned()));
    Ok(parts)
}

pub(super) fn parse_label_filter(cursor: &mut Cursor<'_>) -> Result<LabelFilter> {
    let mut operands = vec![parse_label_operand(cursor)?];
    let mut is_disjunction = None;
    loop {
        let is_or = match cursor.accept_any(&[("or", true), ("and", false), (",", false)]) {
            Some(is_or) => is_or,
            None if cursor.is_at("(") || !cursor.peek_name().is_empty() => false,
            None => break,
        };
        // Loki's manual reads these from left to right, and its grammar binds `and` first.
        if *is_disjunction.get_or_insert(is_or) != is_or {
            return refuse("`and` with `or` in one label filter without parentheses");
        }
        operands.push(parse_label_operand(cursor)?);
    }
    Ok(match is_disjunction {
        Some(true) => LabelFilter::Or(operands),
        _ => LabelFilter::And(operands),
    })
}

fn parse_label_operand(cursor: &mut Cursor<'_>) -> Result<LabelFilter> {
    if cursor.is_at("(") {
        return cursor.read_parenthesized(parse_label_filter);
    }
    let mut ahead = *cursor;
    let label = ahead.read_label()?;
    let mut after_label = ahead;
    if ahead.accept_any(&MATCH_OPERATORS).is_some() && (ahead.is_at_string() || ahead.is_at("ip")) {
        return parse_matcher(cursor).map(LabelFilter::Text);
    }
    let operator = (after_label.accept_comparison())
        .or_else(|| after_label.accept("=").then_some(Comparison::Equal));
    let Some(operator) = operator else {
        return after_label.fail_expecting("an operator after the label");
    };
    *cursor = after_label;
    let text = cursor.read_quantity();
    let duration = parse_nanoseconds(text).or_else(|| Quantity::Duration.parse(text));
    let (quantity, bound) = match (Number::parse(text.as_bytes()), duration) {
        (Some(number), _) => (Quantity::Number, number.to_f64()),
        (_, Some(nanoseconds)) => (Quantity::Duration, nanoseconds),
        _ if text.ends_with(['b', 'B']) => return refuse(format!("bytes such as `{text}`")),
        _ => return after_label.fail_expecting("a string, a number or a duration"),
    };
    Ok(LabelFilter::Comparison {
        label,
        operator,
        quantity,
        bound,
    })
}
