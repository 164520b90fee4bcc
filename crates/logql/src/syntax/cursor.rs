//! The tokens of LogQL. The cursor always rests on one, past white space and comments.

use super::Comparison;
use crate::{Error, Result};
use insitu_query::syntax::{MAX_DEPTH, MAX_QUERY_BYTES};

/// A spelling comes before those that are its prefix.
const COMPARISONS: [(&str, Comparison); 6] = [
    ("==", Comparison::Equal),
    ("!=", Comparison::NotEqual),
    (">=", Comparison::GreaterOrEqual),
    ("<=", Comparison::LessOrEqual),
    (">", Comparison::Greater),
    ("<", Comparison::Less),
];

#[derive(Clone, Copy)]
pub(super) struct Cursor<'a> {
    text: &'a str,
    rest: &'a str,
    depth: usize,
    /// The number of binary operators so far.
    pub operator_count: usize,
}

pub(super) fn is_name_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_'
}

impl<'a> Cursor<'a> {
    pub fn new(text: &'a str) -> Result<Cursor<'a>> {
        if text.len() > MAX_QUERY_BYTES {
            let message = format!("a query has at most {MAX_QUERY_BYTES} bytes");
            return Err(Error::Invalid(message));
        }
        let mut cursor = Cursor {
            text,
            rest: text,
            depth: 0,
            operator_count: 0,
        };
        cursor.advance(0);
        Ok(cursor)
    }

    fn advance(&mut self, length: usize) -> &'a str {
        let token = &self.rest[..length];
        self.rest = self.rest[length..].trim_start();
        while self.rest.starts_with('#') {
            let line_end = self.rest.find('\n').unwrap_or(self.rest.len());
            self.rest = self.rest[line_end..].trim_start();
        }
        token
    }

    pub fn fail<T>(&self, message: impl Into<String>) -> Result<T> {
        let before = &self.text[..self.text.len() - self.rest.len()];
        let line_start = before.rfind('\n').map_or(0, |index| index + 1);
        Err(Error::Syntax {
            line: before.matches('\n').count() + 1,
            column: before[line_start..].chars().count() + 1,
            message: message.into(),
        })
    }

    pub fn fail_expecting<T>(&self, expected: &str) -> Result<T> {
        self.fail(match self.rest.split_whitespace().next() {
            Some(found) => format!("expected {expected}, found `{found:.30}`"),
            None => format!("expected {expected}, found the end of the query"),
        })
    }

    /// The next name or keyword, which is empty if there is none.
    pub fn peek_name(&self) -> &'a str {
        let tail = self.rest.trim_start_matches(is_name_character);
        let name = &self.rest[..self.rest.len() - tail.len()];
        match name.starts_with(|character: char| character.is_ascii_digit()) {
            true => "",
            false => name,
        }
    }

    /// `token` is a symbol, or a keyword in any letter case.
    pub fn is_at(&self, token: &str) -> bool {
        match token.starts_with(is_name_character) {
            true => self.peek_name().eq_ignore_ascii_case(token),
            false => self.rest.starts_with(token),
        }
    }

    pub fn is_at_string(&self) -> bool {
        self.rest.starts_with(['"', '`'])
    }

    /// Whether a `{` follows, after any opening parentheses.
    pub fn is_at_selector(&self) -> bool {
        let mut ahead = *self;
        while ahead.accept("(") {}
        ahead.is_at("{")
    }

    pub fn accept(&mut self, token: &str) -> bool {
        let is_at_token = self.is_at(token);
        if is_at_token {
            self.advance(token.len());
        }
        is_at_token
    }

    /// Reads the first token of `table` that is next, and returns its value.
    pub fn accept_any<T: Copy>(&mut self, table: &[(&str, T)]) -> Option<T> {
        let entry = table.iter().find(|(token, _)| self.accept(token));
        entry.map(|(_, value)| *value)
    }

    pub fn accept_comparison(&mut self) -> Option<Comparison> {
        self.accept_any(&COMPARISONS)
    }

    pub fn expect(&mut self, token: &str) -> Result<()> {
        match self.accept(token) {
            true => Ok(()),
            false => self.fail_expecting(&format!("`{token}`")),
        }
    }

    pub fn expect_end(&self) -> Result<()> {
        match self.rest {
            "" => Ok(()),
            _ => self.fail_expecting("the end of the query"),
        }
    }

    /// Runs `parse` one level deeper.
    pub fn nest<T>(&mut self, parse: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth == MAX_DEPTH {
            return self.fail(format!("a query nests at most {MAX_DEPTH} levels"));
        }
        self.depth += 1;
        let value = parse(self);
        self.depth -= 1;
        value
    }

    pub fn read_parenthesized<T>(
        &mut self,
        parse: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.expect("(")?;
        let value = self.nest(parse)?;
        self.expect(")")?;
        Ok(value)
    }

    /// Reads one or more items with commas between them.
    pub fn read_list<T>(&mut self, parse: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![parse(self)?];
        while self.accept(",") {
            items.push(parse(self)?);
        }
        Ok(items)
    }

    pub fn read_label(&mut self) -> Result<String> {
        match self.peek_name().len() {
            0 => self.fail_expecting("a label name"),
            length => Ok(self.advance(length).to_owned()),
        }
    }

    /// Reads a number with its sign, and any unit.
    pub fn read_quantity(&mut self) -> &'a str {
        let mut previous = 'e';
        let is_end = |character: char| {
            let is_sign = matches!((previous, character), ('e' | 'E', '+' | '-'));
            previous = character;
            !(is_sign || character.is_alphanumeric() || character == '.')
        };
        self.advance(self.rest.find(is_end).unwrap_or(self.rest.len()))
    }

    /// Reads a raw string in backticks, or one in double quotes with the escapes of Go.
    pub fn read_string(&mut self) -> Result<String> {
        if !self.is_at_string() {
            return self.fail_expecting("a string in double quotes or backticks");
        }
        let (quote, mut rest) = self.rest.split_at(1);
        let mut bytes = Vec::new();
        loop {
            let is_special =
                |character| quote.contains(character) || (quote, character) == ("\"", '\\');
            let Some(length) = rest.find(is_special) else {
                return self.fail("the string has no closing quote");
            };
            bytes.extend(&rest.as_bytes()[..length]);
            let is_end = rest[length..].starts_with(quote);
            rest = &rest[length + 1..];
            if is_end {
                break;
            }
            match decode_escape(rest, &mut bytes) {
                Some(length) => rest = &rest[length..],
                None => {
                    let hint = "double the backslash, or use backticks";
                    return self.fail(format!("invalid escape `\\{rest:.1}`: {hint}"));
                }
            }
        }
        let Ok(text) = String::from_utf8(bytes) else {
            return self.fail("the string is not UTF-8");
        };
        self.advance(self.rest.len() - rest.len());
        Ok(text)
    }
}

/// Adds the escape that `text` has after a backslash to `bytes`, and returns its length.
fn decode_escape(text: &str, bytes: &mut Vec<u8>) -> Option<usize> {
    let letter = text.chars().next()?;
    if let Some(index) = "abfnrtv\\\"".find(letter) {
        bytes.push(b"\x07\x08\x0c\n\r\t\x0b\\\""[index]);
        return Some(1);
    }
    let (digits, radix) = match letter {
        'x' => (1..3, 16),
        'u' => (1..5, 16),
        'U' => (1..9, 16),
        _ => (0..3, 8),
    };
    let number = u32::from_str_radix(text.get(digits.clone())?, radix).ok()?;
    match letter {
        'u' | 'U' => bytes.extend(char::from_u32(number)?.to_string().bytes()),
        _ => bytes.push(number.try_into().ok()?),
    }
    Some(digits.end)
}
