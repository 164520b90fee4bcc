//! A JSON scanner that flattens an object into fields without building a tree.
//!
//! It accepts all valid JSON, and also what loggers get wrong: raw control bytes and invalid UTF-8 in
//! strings, unknown escapes, and bare words such as `NaN`.

use crate::escape::unescape;
use crate::limits::{MAX_JSON_DEPTH, MAX_NAME_BYTES};
use crate::name_table::{Key, KeySyntax, NameId};
use crate::names::Meaning;
use crate::predicted::{self, Position};
use crate::record::Record;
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
    scanner.expect(b'{')?;
    let mut position = Position { index: scanner.index, previous: NameId::START };
    loop {
        position =
            predicted::add_pairs(record, KeySyntax::Json, text, position, is_derived, |text, start| {
                matches!(text.get(start)?, b'0'..=b'9' | b'-' | b't' | b'f')
                    .then(|| find_literal_end(text, start))
            });
        scanner.index = position.index;
        if scanner.expect(b'}').is_some() {
            break;
        }
        position = add_unpredicted_member(record, text, position, is_derived)?;
    }
    if record.is_full() {
        record.add_column(unescape(&text[..scanner.index], record.arena));
    }
    Some(scanner.index)
}

#[inline(always)]
fn find_literal_end(text: &[u8], start: usize) -> usize {
    skip_alphanumeric(text, start, *b".-+")
}

/// Adds a top-level member, and records the bytes before its value as a prediction.
#[inline(never)]
fn add_unpredicted_member<'a>(
    record: &mut Record<'a>,
    text: &'a [u8],
    position: Position,
    is_derived: bool,
) -> Option<Position> {
    let Position { index: start, previous } = position;
    let mut scanner = Scanner { text, index: start };
    if previous != NameId::START {
        scanner.expect(b',')?;
    }
    let name = scanner.take_string()?;
    let name_end = scanner.index - 1 - start;
    scanner.expect(b':')?;
    scanner.peek()?;
    let key = match name.has_escape {
        true => record.names.look_up(name.decode(record.arena)),
        false => record.names.learn(
            KeySyntax::Json,
            previous,
            &text[start..scanner.index],
            name_end - name.text.len()..name_end,
        ),
    };
    Flattener { record, is_derived }.add_value(&mut scanner, key, 0)?;
    Some(Position { index: scanner.index, previous: key.id })
}

/// Adds the members of the object `text` whose keys are not in `skipped_keys`.
pub fn add_object_except<'a>(record: &mut Record<'a>, text: &'a [u8], skipped_keys: &[&[u8]]) -> Option<()> {
    let mut flattener = Flattener { record, is_derived: false };
    Scanner::new(text).take_object(|scanner, key| match skipped_keys.contains(&key.text) {
        true => scanner.skip_value().map(drop),
        false => flattener.add_member(scanner, b"", key, 0),
    })
}

struct Flattener<'r, 'a> {
    record: &'r mut Record<'a>,
    is_derived: bool,
}

impl<'a> Flattener<'_, 'a> {
    #[inline(always)]
    fn add_member(
        &mut self,
        scanner: &mut Scanner<'a>,
        prefix: &[u8],
        key: Scalar<'a>,
        depth: usize,
    ) -> Option<()> {
        let arena = self.record.arena;
        let key = self.record.names.look_up(join_name(prefix, key.decode(arena), arena));
        self.add_value(scanner, key, depth)
    }

    #[inline(always)]
    fn add_value(&mut self, scanner: &mut Scanner<'a>, key: Key<'a>, depth: usize) -> Option<()> {
        let value = match scanner.peek()? {
            b'"' => scanner.take_string()?,
            b'{' | b'[' => {
                // The scanner is passed by value, so that the caller's stays in registers.
                scanner.index = self.add_container(*scanner, key, depth + 1)?;
                return Some(());
            }
            _ => match scanner.take_literal()? {
                b"null" => return Some(()),
                text => Scalar { text, has_escape: false },
            },
        };
        self.record.add(
            key.name,
            value.decode(self.record.arena),
            self.is_derived && !value.has_escape,
            key.meaning,
        );
        Some(())
    }

    /// Returns where the container ends. The elements of an array all get the array's name.
    #[inline(never)]
    fn add_container(&mut self, mut scanner: Scanner<'a>, key: Key<'a>, depth: usize) -> Option<usize> {
        if depth >= MAX_JSON_DEPTH || key.name.len() > MAX_NAME_BYTES {
            let text = unescape(scanner.skip_value()?, self.record.arena);
            self.record.add(key.name, text, false, Meaning::NONE);
        } else if scanner.peek()? == b'{' {
            scanner.take_object(|scanner, member_key| match self.record.is_full() {
                true => scanner.skip_value().map(drop),
                false => self.add_member(scanner, key.name, member_key, depth),
            })?;
        } else {
            scanner.take_array(|scanner| self.add_value(scanner, key, depth))?;
        }
        Some(scanner.index)
    }
}
