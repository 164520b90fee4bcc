//! A JSON scanner that flattens an object into fields without building a tree.
//!
//! It accepts all valid JSON, and also what loggers get wrong: raw control bytes and invalid UTF-8 in
//! strings, unknown escapes, and bare words such as `NaN`.

use crate::escape::unescape;
use crate::limits::{MAX_JSON_DEPTH, MAX_NAME_BYTES};
use crate::record::Record;
use crate::scan::{find_any, find_closing_quote, skip_while};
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
        if self.has_escape { unescape(self.text, arena) } else { self.text }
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
    fn expect(&mut self, byte: u8) -> Option<()> {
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
    fn take_literal(&mut self) -> Option<&'a [u8]> {
        let start = self.index;
        let is_literal_byte = |byte: u8| byte.is_ascii_alphanumeric() || matches!(byte, b'.' | b'-' | b'+');
        self.index = skip_while(self.text, start, is_literal_byte);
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
    pub fn take_object(&mut self, mut visit: impl FnMut(&mut Self, Scalar<'a>) -> Option<()>) -> Option<()> {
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

/// `prefix.key`, or `key` if `prefix` is empty.
#[inline(always)]
pub fn join_name<'a>(prefix: &[u8], key: &'a [u8], arena: &'a Bump) -> &'a [u8] {
    if prefix.is_empty() {
        return key;
    }
    let name = arena.alloc_slice_fill_copy(prefix.len() + 1 + key.len(), b'.');
    name[..prefix.len()].copy_from_slice(prefix);
    name[prefix.len() + 1..].copy_from_slice(key);
    name
}

/// Adds the members of the object that `text` starts with to `record`, and returns the object's length.
/// On a syntax error, the members before it have been added. `is_derived` says that `text` is part of
/// another field's value.
pub fn add_object<'a>(record: &mut Record<'a>, text: &'a [u8], is_derived: bool) -> Option<usize> {
    let mut scanner = Scanner::new(text);
    let mut flattener = Flattener { record, is_derived, overflow_start: None };
    flattener.add_members(&mut scanner, b"", 0)?;
    if let Some(start) = flattener.overflow_start {
        record.add_column(unescape(&text[start..scanner.index], record.arena));
    }
    Some(scanner.index)
}

/// Adds the members of the object `text` whose keys are not in `skipped_keys`.
pub fn add_object_except<'a>(record: &mut Record<'a>, text: &'a [u8], skipped_keys: &[&[u8]]) -> Option<()> {
    let mut flattener = Flattener { record, is_derived: false, overflow_start: None };
    Scanner::new(text).take_object(|scanner, key| match skipped_keys.contains(&key.text) {
        true => scanner.skip_value().map(drop),
        false => flattener.add_value(scanner, key.decode(flattener.record.arena), 0),
    })
}

struct Flattener<'r, 'a> {
    record: &'r mut Record<'a>,
    is_derived: bool,
    /// Where the first value past the field count limit starts.
    overflow_start: Option<usize>,
}

impl<'a> Flattener<'_, 'a> {
    fn add_members(&mut self, scanner: &mut Scanner<'a>, prefix: &'a [u8], depth: usize) -> Option<()> {
        // A local copy stays in registers.
        let mut local = *scanner;
        local.take_object(
            #[inline(always)]
            |scanner, key| {
                let arena = self.record.arena;
                if depth > 0 && self.overflow_start.is_some() {
                    return scanner.skip_value().map(drop);
                }
                self.add_value(scanner, join_name(prefix, key.decode(arena), arena), depth)
            },
        )?;
        *scanner = local;
        Some(())
    }

    #[inline(always)]
    fn add_value(&mut self, scanner: &mut Scanner<'a>, name: &'a [u8], depth: usize) -> Option<()> {
        if self.record.is_full() {
            self.overflow_start.get_or_insert(scanner.index);
        }
        let value = match scanner.peek()? {
            b'"' => scanner.take_string()?,
            b'{' | b'[' => {
                let mut nested = *scanner;
                self.add_container(&mut nested, name, depth + 1)?;
                scanner.index = nested.index;
                return Some(());
            }
            _ => match scanner.take_literal()? {
                b"null" => return Some(()),
                text => Scalar { text, has_escape: false },
            },
        };
        self.record.add_named(name, value.decode(self.record.arena), self.is_derived && !value.has_escape);
        Some(())
    }

    /// The elements of an array all get the array's name.
    fn add_container(&mut self, scanner: &mut Scanner<'a>, name: &'a [u8], depth: usize) -> Option<()> {
        if depth >= MAX_JSON_DEPTH || name.len() > MAX_NAME_BYTES {
            let text = unescape(scanner.skip_value()?, self.record.arena);
            self.record.add_named(name, text, false);
            Some(())
        } else if scanner.peek()? == b'{' {
            self.add_members(scanner, name, depth)
        } else {
            scanner.take_array(|scanner| self.add_value(scanner, name, depth))
        }
    }
}
