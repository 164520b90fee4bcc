//! Query text to filters and patterns, by recursive descent. docs/reference/query-language.md has the grammar.

mod cursor;
mod duration;
mod filter;
mod list;
mod pattern;
mod predicate;
mod range;
mod value;
mod wildcards;

use crate::filter::Filter;
pub use crate::lazy_regex::MAX_REGEX_BYTES;
use crate::pattern::Pattern;
use cursor::Cursor;
pub(crate) use predicate::compile_regex;

pub const MAX_QUERY_BYTES: usize = 64 * 1024;
/// The deepest nesting of parentheses and `not`.
pub const MAX_DEPTH: usize = 64;
/// The largest count after `times`.
pub const MAX_TIMES: usize = 100_000;
pub const MAX_REGEX_COUNT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message} at byte {position}")]
pub struct SyntaxError {
    /// A byte offset in the query text.
    pub position: usize,
    pub message: String,
}

impl SyntaxError {
    fn new(position: usize, message: impl Into<String>) -> SyntaxError {
        SyntaxError {
            position,
            message: message.into(),
        }
    }

    /// The message with its column, an excerpt of the query `text`, and a caret under the position.
    pub fn render(&self, text: &str) -> String {
        const EXCERPT_RADIUS: usize = 100;
        let index = text
            .char_indices()
            .take_while(|(offset, _)| *offset < self.position)
            .count();
        let first_index = index.saturating_sub(EXCERPT_RADIUS);
        let excerpt = text.chars().skip(first_index).take(2 * EXCERPT_RADIUS);
        let excerpt: String = excerpt
            .map(|c| if c.is_control() { ' ' } else { c })
            .collect();
        let indent = " ".repeat(index - first_index);
        format!(
            "syntax error at column {}: {}\n  {excerpt}\n  {indent}^",
            index + 1,
            self.message
        )
    }
}

pub fn parse_filter(text: &str) -> Result<Filter, SyntaxError> {
    let mut cursor = Cursor::new(text)?;
    if text.trim_start_matches(['(', ' ']).starts_with('{') {
        return Err(cursor.fail(
            "expected a filter, found a pattern: remove the braces, or use `insitu traces`",
        ));
    }
    let filter = filter::parse_disjunction(&mut cursor, None)?;
    cursor.expect_end("a filter, `and`, `or` or the end of the query")?;
    Ok(filter)
}

pub fn parse_pattern(text: &str) -> Result<Pattern, SyntaxError> {
    let mut cursor = Cursor::new(text)?;
    if !text.contains('{') && parse_filter(text).is_ok() {
        let message = format!(
            "expected `{{`: a pattern has its filters in braces, as in {{{}}}",
            text.trim()
        );
        return Err(cursor.fail(message));
    }
    let pattern = pattern::parse_pattern(&mut cursor)?;
    cursor.expect_end("`then`, `within`, `after`, `times`, `>`, `span_duration`, `and`, `or` or the end of the query")?;
    Ok(pattern)
}

/// The spelling of `value` in a query that stands for exactly that text.
pub fn quote_value(value: &str) -> String {
    format!("\"{}\"", value.replace('\\', "\\\\").replace('"', "\\\""))
}

/// Whether `text` starts as a pattern does and a filter cannot: with a brace, after any parentheses.
pub fn is_pattern_text(text: &str) -> bool {
    let is_prefix = |character: char| character == '(' || character.is_whitespace();
    text.trim_start_matches(is_prefix).starts_with('{')
}
