//! A pull scanner for JSON text.
//!
//! It accepts all valid JSON, and also what loggers get wrong: raw control bytes and invalid UTF-8 in
//! strings, unknown escapes, and bare words such as `NaN`.

use crate::escape::unescape;
use crate::scan::{find_any, find_closing_quote, skip_alphanumeric};
use bumpalo::Bump;

/// A position in JSON text. Every method returns `None` on a syntax error.
#[derive(Clone, Copy)]
pub struct Scanner<'a> {
    pub text: &'a [u8],
    pub index: usize,
}

/// A string's content or a literal, as it is written.
#[derive(Clone, Copy)]
pub struct Scalar<'a> {
    pub text: &'a [u8],
    pub has_escape: bool,
}

impl<'a> Scalar<'a> {
    #[inline(always)]
    pub fn decode(self, arena: &'a Bump) -> &'a [u8] {
        if self.has_escape {
            unescape(self.text, arena)
        } else {
            self.text
        }
    }
}

impl<'a> Scanner<'a> {
    pub fn new(text: &'a [u8]) -> Scanner<'a> {
        Scanner { text, index: 0 }
    }

    /// Skips white space and returns the next byte.
    #[inline(always)]
    pub fn peek(&mut self) -> Option<u8> {
        loop {
            let byte = *self.text.get(self.index)?;
            if byte > b' ' || !byte.is_ascii_whitespace() {
                return Some(byte);
            }
            self.index += 1;
        }
    }

    #[inline(always)]
    pub fn expect(&mut self, byte: u8) -> Option<()> {
        (self.peek()? == byte).then(|| self.index += 1)
    }

    #[inline(always)]
    pub fn take_string(&mut self) -> Option<Scalar<'a>> {
        self.expect(b'"')?;
        let (end, has_escape) = find_closing_quote(self.text, self.index)?;
        let text = &self.text[self.index..end];
        self.index = end + 1;
        Some(Scalar { text, has_escape })
    }

    /// Takes a number, `true`, `false` or `null`.
    #[inline(always)]
    pub fn take_literal(&mut self) -> Option<&'a [u8]> {
        let start = self.index;
        self.index = find_literal_end(self.text, start);
        (self.index > start).then(|| &self.text[start..self.index])
    }

    /// Takes any value and returns its text. It only matches brackets, so its memory use is constant.
    pub fn skip_value(&mut self) -> Option<&'a [u8]> {
        let first = self.peek()?;
        let start = self.index;
        if !matches!(first, b'"' | b'{' | b'[') {
            return self.take_literal();
        }
        let mut depth = 0usize;
        loop {
            self.index = find_any(self.text, self.index, [b'"', b'{', b'}', b'[', b']']);
            match self.text.get(self.index)? {
                b'"' => self.index = find_closing_quote(self.text, self.index + 1)?.0,
                b'{' | b'[' => depth += 1,
                _ => depth -= 1,
            }
            self.index += 1;
            if depth == 0 {
                return Some(&self.text[start..self.index]);
            }
        }
    }

    /// Takes an object. `visit` gets each key and must take its value.
    #[inline(always)]
    pub fn take_object(
        &mut self,
        mut visit: impl FnMut(&mut Self, Scalar<'a>) -> Option<()>,
    ) -> Option<()> {
        self.take_sequence(
            [b'{', b'}'],
            #[inline(always)]
            |scanner| {
                let key = scanner.take_string()?;
                scanner.expect(b':')?;
                visit(scanner, key)
            },
        )
    }

    /// Takes an array. `visit` must take one element.
    pub fn take_array(&mut self, visit: impl FnMut(&mut Self) -> Option<()>) -> Option<()> {
        self.take_sequence([b'[', b']'], visit)
    }

    #[inline(always)]
    fn take_sequence(
        &mut self,
        [open, close]: [u8; 2],
        mut visit: impl FnMut(&mut Self) -> Option<()>,
    ) -> Option<()> {
        self.expect(open)?;
        if self.expect(close).is_some() {
            return Some(());
        }
        loop {
            visit(self)?;
            if self.expect(b',').is_none() {
                return self.expect(close);
            }
        }
    }
}

#[inline(always)]
pub fn find_literal_end(text: &[u8], start: usize) -> usize {
    let mut end = skip_alphanumeric(text, start, *b".-+");
    // A literal that ended inside `12é` would give the word `12`, which the text lacks.
    while end > start && text.get(end).is_some_and(|byte| !byte.is_ascii()) {
        end = skip_alphanumeric(text, end + 1, *b".-+");
    }
    end
}
