//! A second parser of the query language, so that the engine's parser is under test too.

use super::filter::Filter;
use super::filter::Test;
use super::operands::{compile_comparison, compile_field, compile_word};
use super::pattern::{Expression, Group, Limit, Pattern, Sequence, Step};
use super::spans::Call;
use super::text::Operand;
use crate::time::{Micros, parse_duration};
use anyhow::{Context, Result, bail, ensure};
use regex::bytes::Regex;

pub fn parse_filter(text: &str) -> Result<Filter> {
    let mut parser = Parser {
        rest: text,
        steps: Vec::new(),
        is_negated: false,
    };
    let filter = parser.parse_filter_or()?;
    parser.expect_end()?;
    Ok(filter)
}

pub fn parse_pattern(text: &str) -> Result<Pattern> {
    let mut parser = Parser {
        rest: text,
        steps: Vec::new(),
        is_negated: false,
    };
    let root = parser.parse_pattern_or()?;
    parser.expect_end()?;
    Ok(Pattern {
        steps: parser.steps,
        root,
    })
}

struct Parser<'a> {
    rest: &'a str,
    steps: Vec<Step>,
    /// The parser is inside the right operand of an `and not`.
    is_negated: bool,
}

impl<'a> Parser<'a> {
    fn accept_symbol(&mut self, symbol: &str) -> bool {
        self.rest
            .trim_start()
            .strip_prefix(symbol)
            .map(|rest| self.rest = rest)
            .is_some()
    }

    fn expect_symbol(&mut self, symbol: &str) -> Result<()> {
        ensure!(
            self.accept_symbol(symbol),
            "expected {symbol} at {:?}",
            self.rest
        );
        Ok(())
    }

    fn expect_end(&self) -> Result<()> {
        ensure!(
            self.rest.trim().is_empty(),
            "expected the end at {:?}",
            self.rest
        );
        Ok(())
    }

    /// The text up to whitespace, a bracket, a quote or one of `delimiters`.
    fn peek_token(&self, delimiters: &str) -> &'a str {
        let is_delimiter =
            |c: char| c.is_whitespace() || "(){}\"".contains(c) || delimiters.contains(c);
        self.rest
            .trim_start()
            .split(is_delimiter)
            .next()
            .unwrap_or_default()
    }

    fn take_token(&mut self, delimiters: &str) -> &'a str {
        let token = self.peek_token(delimiters);
        self.rest = &self.rest.trim_start()[token.len()..];
        token
    }

    fn accept_keyword(&mut self, keyword: &str) -> bool {
        let is_next = self.peek_token("").eq_ignore_ascii_case(keyword);
        if is_next {
            self.take_token("");
        }
        is_next
    }

    fn parse_filter_or(&mut self) -> Result<Filter> {
        let mut filter = self.parse_filter_and()?;
        while self.accept_keyword("or") {
            filter = Filter::Or(filter.into(), self.parse_filter_and()?.into());
        }
        Ok(filter)
    }

    fn parse_filter_and(&mut self) -> Result<Filter> {
        let mut filter = self.parse_filter_term()?;
        loop {
            let rest = self.rest.trim_start();
            if rest.is_empty()
                || rest.starts_with([')', '}'])
                || self.peek_token("").eq_ignore_ascii_case("or")
            {
                return Ok(filter);
            }
            self.accept_keyword("and");
            filter = Filter::And(filter.into(), self.parse_filter_term()?.into());
        }
    }

    fn parse_filter_term(&mut self) -> Result<Filter> {
        let is_minus = |rest: &str| {
            rest.strip_prefix('-').is_some_and(|tail| {
                tail.starts_with(|c: char| c.is_alphabetic() || "\"(*~".contains(c))
            })
        };
        if self.accept_keyword("not")
            || self.accept_symbol("!")
            || is_minus(self.rest.trim_start()) && self.accept_symbol("-")
        {
            return Ok(Filter::Not(self.parse_filter_term()?.into()));
        }
        if self.accept_symbol("(") {
            let filter = self.parse_filter_or()?;
            self.expect_symbol(")")?;
            return Ok(filter);
        }
        if self.accept_symbol("~") {
            return Ok(Filter::Line(Test::Regex(Regex::new(
                &self.parse_operand("")?.text,
            )?)));
        }
        let word = self.parse_operand(":=<>~!")?;
        if self.rest.starts_with(" in (") {
            self.accept_keyword("in");
            return self.parse_list(&word.text);
        }
        if self.rest.starts_with(":[") {
            self.expect_symbol(":[")?;
            let lower = self.take_token("");
            ensure!(self.accept_keyword("to"), "expected TO at {:?}", self.rest);
            let filter =
                compile_comparison(&word.text, &[(">=", lower), ("<=", self.take_token("]"))])?;
            self.expect_symbol("]")?;
            return Ok(filter);
        }
        let operator = [":", "=", "!=", "<=", ">=", "<", ">", "~"]
            .into_iter()
            .find(|&op| self.rest.starts_with(op));
        match operator {
            Some(operator) => {
                self.expect_symbol(operator)?;
                compile_field(&word.text, operator, &self.parse_operand("")?)
            }
            None => compile_word(&word),
        }
    }

    /// Reads `(a, b)`, which are values of `field`.
    fn parse_list(&mut self, field: &str) -> Result<Filter> {
        self.expect_symbol("(")?;
        let mut filter = compile_field(field, ":", &self.parse_operand(",")?)?;
        while self.accept_symbol(",") {
            filter = Filter::Or(
                filter.into(),
                compile_field(field, ":", &self.parse_operand(",")?)?.into(),
            );
        }
        self.expect_symbol(")")?;
        Ok(filter)
    }

    fn parse_operand(&mut self, delimiters: &str) -> Result<Operand> {
        if !self.accept_symbol("\"") {
            let text = self.take_token(delimiters);
            ensure!(!text.is_empty(), "expected a value at {:?}", self.rest);
            return Ok(Operand {
                text: text.into(),
                is_quoted: false,
            });
        }
        let mut text = String::new();
        let mut characters = self.rest.chars();
        loop {
            match characters.next().context("a quote is not closed")? {
                '"' => break,
                '\\' if characters.as_str().starts_with(['"', '\\']) => {
                    text.extend(characters.next())
                }
                character => text.push(character),
            }
        }
        self.rest = characters.as_str();
        Ok(Operand {
            text,
            is_quoted: true,
        })
    }

    fn parse_pattern_or(&mut self) -> Result<Expression> {
        let mut expression = self.parse_pattern_and()?;
        while self.accept_keyword("or") {
            expression = Expression::Or(expression.into(), self.parse_pattern_and()?.into());
        }
        Ok(expression)
    }

    fn parse_pattern_and(&mut self) -> Result<Expression> {
        let mut expression = self.parse_chain()?;
        while self.accept_keyword("and") {
            if self.accept_keyword("not") {
                let was_negated = std::mem::replace(&mut self.is_negated, true);
                expression = Expression::AndNot(expression.into(), self.parse_chain()?.into());
                self.is_negated = was_negated;
            } else if self.accept_symbol("duration") {
                expression = self.parse_duration_test(expression)?;
            } else {
                expression = Expression::And(expression.into(), self.parse_chain()?.into());
            }
        }
        Ok(expression)
    }

    /// Reads a comparison as whether it is a lower bound, and the least duration that is above the bound.
    fn parse_duration_bound(&mut self) -> Result<(bool, Micros)> {
        let operator = ["<=", ">=", "<", ">"]
            .into_iter()
            .find(|operator| self.accept_symbol(operator));
        let operator = operator.context("expected a comparison after duration")?;
        let bound =
            parse_duration(self.take_token(""))? + i64::from(matches!(operator, ">" | "<="));
        Ok((operator.starts_with('>'), bound))
    }

    /// Parses what follows `expression and duration`. An upper bound is the absence of a longer duration.
    fn parse_duration_test(&mut self, expression: Expression) -> Result<Expression> {
        let (is_lower, bound) = self.parse_duration_bound()?;
        let combine = if is_lower {
            Expression::And
        } else {
            Expression::AndNot
        };
        Ok(combine(
            expression.into(),
            Expression::MinDuration(bound).into(),
        ))
    }

    fn parse_chain(&mut self) -> Result<Expression> {
        let mut expression = self.parse_calls()?;
        loop {
            if self.accept_keyword("then") {
                let mut sequence = into_sequence(expression)?;
                sequence.append(into_sequence(self.parse_calls()?)?);
                expression = Expression::Sequence(sequence);
            } else if let keyword @ ("within" | "after") = &*self.peek_token("").to_lowercase() {
                self.take_token("");
                let mut sequence = into_sequence(expression)?;
                let duration = parse_duration(self.take_token(""))?;
                sequence.limits.push(Limit {
                    is_lower: keyword == "after",
                    first_group: 0,
                    last_group: sequence.groups.len() - 1,
                    duration,
                });
                expression = Expression::Sequence(sequence);
            } else {
                return Ok(expression);
            }
        }
    }

    fn parse_calls(&mut self) -> Result<Expression> {
        let mut expression = self.parse_pattern_term()?;
        while self.accept_symbol(">") {
            let call = match self.accept_symbol(">") {
                true => Call::Ancestor,
                false => Call::Parent,
            };
            let mut callee = into_sequence(self.parse_pattern_term()?)?;
            callee.groups[0].call = Some(call);
            let mut sequence = into_sequence(expression)?;
            sequence.append(callee);
            expression = Expression::Sequence(sequence);
        }
        Ok(expression)
    }

    fn parse_pattern_term(&mut self) -> Result<Expression> {
        if self.accept_symbol("(") {
            let expression = self.parse_pattern_or()?;
            self.expect_symbol(")")?;
            return Ok(expression);
        }
        self.expect_symbol("{")?;
        let filter = self.parse_filter_or()?;
        self.expect_symbol("}")?;
        let count = if self.accept_keyword("times") {
            self.take_token("").parse()?
        } else {
            1
        };
        let mut group = Group {
            step: self.steps.len(),
            count,
            call: None,
            span_durations: Vec::new(),
        };
        while self.accept_symbol("span_duration") {
            let (is_lower, bound) = self.parse_duration_bound()?;
            group.span_durations.push(match is_lower {
                true => bound..=Micros::MAX,
                false => 0..=bound - 1,
            });
        }
        self.steps.push(Step {
            filter,
            is_negated: self.is_negated,
        });
        Ok(Expression::Sequence(Sequence {
            groups: vec![group],
            limits: Vec::new(),
        }))
    }
}

fn into_sequence(expression: Expression) -> Result<Sequence> {
    match expression {
        Expression::Sequence(sequence) => Ok(sequence),
        _ => bail!("an operand of then or within holds and or or"),
    }
}
