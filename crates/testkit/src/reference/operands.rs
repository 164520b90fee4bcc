//! The filter that a word, or a field with an operator and an operand, stands for.

use super::filter::{Filter, Test};
use super::text::{Operand, TextTest};
use super::values::{get_field_unit, parse_duration, parse_network, parse_number};
use anyhow::{Context, Result};
use insitu_formats::{Level, normalize_trace_id};
use regex::Regex;
use std::cmp::Ordering::{self, Equal, Greater, Less};

fn list_orderings(operator: &str) -> Vec<Ordering> {
    match operator {
        "<" => vec![Less],
        "<=" => vec![Less, Equal],
        ">" => vec![Greater],
        ">=" => vec![Greater, Equal],
        _ => vec![Equal],
    }
}

/// `test`, and the network that `operand` may also be.
fn add_network(test: Test, operand: &Operand) -> Test {
    Test::Any(
        [test]
            .into_iter()
            .chain(parse_network(&operand.text).map(Test::Network))
            .collect(),
    )
}

pub fn compile_word(operand: &Operand) -> Result<Filter> {
    if operand.text == "*" && !operand.is_quoted {
        return Ok(Filter::Everything);
    }
    let phrase = Test::Text(operand.compile_phrase()?);
    let in_values = Filter::AnyValue(add_network(phrase.clone(), operand));
    let may_span_columns = operand.is_quoted && operand.text.contains([' ', '=', '"', '[', '|']);
    Ok(if may_span_columns {
        Filter::Or(in_values.into(), Filter::Line(phrase).into())
    } else {
        in_values
    })
}

/// The filter for `bounds` of `field`. Durations are also compared with the fields of that name and a unit.
pub fn compile_comparison(field: &str, bounds: &[(&str, &str)]) -> Result<Filter> {
    let test = compile_range(field, bounds)?;
    let lacks_unit = matches!(
        test,
        Test::Range {
            number_scale: None,
            ..
        }
    );
    let mut filter = Filter::Field(field.into(), test);
    for unit in ["ms", "us", "ns", "seconds"].iter().filter(|_| lacks_unit) {
        let name = format!("{field}_{unit}");
        let test = compile_range(&name, bounds)?;
        filter = Filter::Or(filter.into(), Filter::Field(name, test).into());
    }
    Ok(filter)
}

/// The test for `bounds` of `field`, each an operator and its operand.
fn compile_range(field: &str, bounds: &[(&str, &str)]) -> Result<Test> {
    let unit = get_field_unit(field);
    let has_durations = bounds
        .iter()
        .any(|(_, text)| parse_number(text.as_bytes()).is_none());
    let number_scale = unit.or((!has_durations).then_some(1.0));
    let create_limit = |(operator, text): &(&str, &str)| {
        let number = parse_number(text.as_bytes()).and_then(|number| Some(number * number_scale?));
        let bound = number
            .or(parse_duration(text.as_bytes()))
            .with_context(|| format!("{text:?} is no bound"))?;
        Ok((list_orderings(operator), bound))
    };
    Ok(Test::Range {
        limits: bounds.iter().map(create_limit).collect::<Result<_>>()?,
        number_scale,
        accepts_durations: has_durations || unit.is_some(),
    })
}

pub fn compile_field(field: &str, operator: &str, operand: &Operand) -> Result<Filter> {
    let is_equality = list_orderings(operator) == [Equal];
    let test = match field {
        _ if operator == "!=" => {
            let is_different = Filter::Not(compile_field(field, "=", operand)?.into());
            return Ok(match operand.text.is_empty() {
                true => Filter::And(Filter::Present(field.into()).into(), is_different.into()),
                false => is_different,
            });
        }
        _ if operator == "~" => Test::Regex(regex::bytes::Regex::new(&operand.text)?),
        _ if operand.text == "*" && !operand.is_quoted => return Ok(Filter::Present(field.into())),
        "level" if !operand.has_wildcard() => {
            let level = Level::parse(operand.text.as_bytes());
            Test::Level((
                list_orderings(operator),
                level.with_context(|| format!("{:?} is not a level", operand.text))?,
            ))
        }
        _ if !is_equality => return compile_comparison(field, &[(operator, &operand.text)]),
        "termination_state" if operand.text.contains(char::is_uppercase) => {
            let pattern = regex::escape(&operand.text).replace(r"\*", ".*");
            Test::Text(TextTest::new(&format!("^{pattern}$"))?)
        }
        "message" => add_network(Test::Text(operand.compile_phrase()?), operand),
        "trace_id" if !operand.has_wildcard() => {
            Test::TraceId(normalize_trace_id(operand.text.as_bytes()))
        }
        "service" | "node" | "path" | "span_id" | "parent_span_id" => {
            Test::Text(operand.compile_equality()?)
        }
        _ if operand.has_wildcard() => Test::Text(operand.compile_equality()?),
        _ => compile_logged_value(field, operand)?,
    };
    Ok(Filter::Field(field.into(), test))
}

/// The test for `field:operand`, where `field` is not canonical and `operand` has no wildcard.
fn compile_logged_value(field: &str, operand: &Operand) -> Result<Test> {
    let text = operand.text.as_str();
    let equality = operand.compile_equality()?;
    let starts_with_digit = text.starts_with(|c: char| c.is_ascii_digit());
    let mut tests = vec![if starts_with_digit {
        Test::Element(equality)
    } else {
        Test::Any(vec![Test::Text(equality.clone()), Test::Address(equality)])
    }];
    if field.to_lowercase().ends_with("flags") && !text.is_empty() {
        let pattern = format!("(?i)(^|,){}(,|$)", regex::escape(text));
        tests.push(Test::Text(TextTest::new(&pattern)?));
    }
    let is_numeric = !operand.is_quoted && !field.ends_with("version");
    if let Some(number) = Regex::new(r"^(-?[0-9]+)(?:\.([0-9]*?)0*)?$")?.captures(text) {
        let pattern = match number.get(2).map_or("", |fraction| fraction.as_str()) {
            "" => Some(format!(r"{}(\.0+)?", &number[1])),
            fraction => is_numeric.then(|| format!(r"{}\.{fraction}0*", &number[1])),
        };
        tests.extend(
            pattern
                .map(|pattern| TextTest::new(&format!("^{pattern}$")))
                .transpose()?
                .map(Test::Element),
        );
    }
    if !operand.is_quoted && Regex::new("^[1-5][0-9x]x$")?.is_match(text) {
        tests.push(compile_range(
            field,
            &[
                (">=", &text.replace('x', "0")),
                ("<=", &text.replace('x', "9")),
            ],
        )?);
    }
    Ok(add_network(Test::Any(tests), operand))
}
