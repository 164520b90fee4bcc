//! An event's line in Loki's API, and the labels that the stages `json` and `logfmt` extract from it.

use crate::syntax::MAX_DEPTH;
use bumpalo::Bump;
use insitu_formats::scan::find_closing_quote;
use insitu_formats::{Scalar, Scanner, decode_escapes, unwrap_output};
use serde::{Deserialize, Serialize};
use std::ops::ControlFlow;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parser {
    pub format: Format,
    /// Each label with the keys that lead to its value. Without any, every key is a label.
    pub extractions: Vec<(String, Vec<String>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    Json,
    Logfmt,
}

/// A label's value, which is decoded only on demand.
#[derive(Clone, Copy)]
pub struct EncodedValue<'a>(Scalar<'a>);

impl<'a> EncodedValue<'a> {
    pub fn decode(self, arena: &'a Bump) -> &'a str {
        let bytes = match self.0.has_escape {
            true => decode_escapes(self.0.text, arena).0,
            false => self.0.text,
        };
        decode_utf8(bytes, arena)
    }
}

/// What the program wrote in the event with the bytes `raw`, as a log shipper would send it to Loki.
pub fn read_line<'a>(raw: &'a [u8], arena: &'a Bump) -> &'a str {
    decode_utf8(unwrap_output(raw, arena), arena)
}

/// As in Go, each byte that is not UTF-8 becomes U+FFFD.
pub(super) fn decode_utf8<'a>(bytes: &'a [u8], arena: &'a Bump) -> &'a str {
    str::from_utf8(bytes).unwrap_or_else(|_| {
        let mut text = bumpalo::collections::String::with_capacity_in(bytes.len(), arena);
        for chunk in bytes.utf8_chunks() {
            text.push_str(chunk.valid());
            text.extend(chunk.invalid().iter().map(|_| char::REPLACEMENT_CHARACTER));
        }
        text.into_bump_str()
    })
}

/// `name` with `_` for each character that a label's name cannot have, and before a leading digit.
pub fn sanitize_name(name: &str) -> String {
    let mut sanitized = String::new();
    append_key(&mut sanitized, name);
    sanitized
}

/// Extends the label `name` of an object to that of its member `key`.
fn append_key(name: &mut String, key: &str) {
    let is_valid = |character: char| character.is_ascii_alphanumeric() || character == '_';
    let key = key.trim();
    if !key.is_empty() && (!name.is_empty() || key.as_bytes()[0].is_ascii_digit()) {
        name.push('_');
    }
    match key.bytes().all(|byte| is_valid(byte.into())) {
        true => name.push_str(key),
        false => name.extend(key.chars().map(|it| if is_valid(it) { it } else { '_' })),
    }
}

impl Parser {
    /// The parser that extracts every key.
    pub const fn from_format(format: Format) -> Parser {
        Parser {
            format,
            extractions: Vec::new(),
        }
    }

    /// Visits the name and the value of each label in the order of `line`. Of several values of a name, the first counts.
    /// Returns false if `json` has met a syntax error. The labels before that stay.
    pub fn visit_labels<'a>(
        &self,
        line: &'a str,
        arena: &'a Bump,
        visit: impl FnMut(&str, EncodedValue<'a>) -> ControlFlow<()>,
    ) -> bool {
        let mut walker = Walker {
            parser: self,
            arena,
            keys: Vec::new(),
            name: String::new(),
            visit,
            is_stopped: false,
        };
        let result = match self.format {
            Format::Json => walker.walk_object(&mut Scanner::new(line.as_bytes()), 1),
            Format::Logfmt => walker.walk_pairs(line.as_bytes()),
        };
        result.is_some() || walker.is_stopped
    }

    /// The value of the first label of `line` that has one of `names`.
    pub(super) fn find_label<'a>(
        &self,
        line: &'a str,
        names: &[String],
        arena: &'a Bump,
    ) -> Option<&'a str> {
        let mut found = None;
        self.visit_labels(line, arena, |name, value| {
            if names.iter().all(|expected| expected != name) {
                return ControlFlow::Continue(());
            }
            found = Some(value.decode(arena));
            ControlFlow::Break(())
        });
        found
    }
}

/// Its methods return `None` at a syntax error, and once `visit` has stopped the walk.
struct Walker<'p, 'a, V> {
    parser: &'p Parser,
    arena: &'a Bump,
    /// The path of the current value, if `parser` has extractions. Otherwise `name` is its label.
    keys: Vec<&'a str>,
    name: String,
    visit: V,
    is_stopped: bool,
}

impl<'a, V: FnMut(&str, EncodedValue<'a>) -> ControlFlow<()>> Walker<'_, 'a, V> {
    fn walk_member(
        &mut self,
        key: Scalar<'a>,
        walk_value: impl FnOnce(&mut Self) -> Option<()>,
    ) -> Option<()> {
        let (key, name_length) = (EncodedValue(key).decode(self.arena), self.name.len());
        match self.parser.extractions.is_empty() {
            true => append_key(&mut self.name, key),
            false => self.keys.push(key),
        }
        walk_value(self)?;
        self.name.truncate(name_length);
        self.keys.pop();
        Some(())
    }

    fn add_value(&mut self, value: Scalar<'a>) -> Option<()> {
        let extractions = self.parser.extractions.iter();
        let extracted = extractions.filter(|(_, path)| *path == self.keys);
        let mut names = (extracted.map(|(name, _)| name))
            .chain(Some(&self.name).filter(|name| !name.is_empty()));
        self.is_stopped = names.any(|name| (self.visit)(name, EncodedValue(value)).is_break());
        (!self.is_stopped).then_some(())
    }

    /// Skips arrays, `null`, and objects below [`MAX_DEPTH`].
    fn walk_object(&mut self, scanner: &mut Scanner<'a>, depth: usize) -> Option<()> {
        scanner.take_object(|scanner, key| {
            self.walk_member(key, |walker| match scanner.peek()? {
                b'{' if depth < MAX_DEPTH => walker.walk_object(scanner, depth + 1),
                b'{' | b'[' => scanner.skip_value().map(drop),
                b'"' => walker.add_value(scanner.take_string()?),
                _ => match scanner.take_literal()? {
                    b"null" => Some(()),
                    text @ (b"true" | b"false" | [b'-' | b'0'..=b'9', ..]) => {
                        walker.add_value(create_plain_scalar(text))
                    }
                    _ => None,
                },
            })
        })
    }

    /// Skips a JSON object at the start, empty values, and each word that has a `"` in its key, or a `"` or `=` in a value
    /// without quotes.
    fn walk_pairs(&mut self, line: &'a [u8]) -> Option<()> {
        let find_end = |start: usize, is_end: fn(&u8) -> bool| {
            (line[start..].iter().position(is_end)).map_or(line.len(), |length| start + length)
        };
        let is_space = |byte: &u8| *byte <= b' ';
        let is_special = |byte: &u8| matches!(byte, 0..=b' ' | b'=' | b'"');
        let mut scanner = Scanner::new(line);
        let object = scanner.take_object(|scanner, _| scanner.skip_value().map(drop));
        let mut index = object.map_or(0, |()| scanner.index);
        while index < line.len() {
            let key_end = find_end(index, is_special);
            let key = &line[index..key_end];
            let value = match line[key_end..] {
                [b'=', b'"', ..] if !key.is_empty() => {
                    let Some((quote, has_escape)) = find_closing_quote(line, key_end + 2) else {
                        break;
                    };
                    index = quote + 1;
                    let text = &line[key_end + 2..quote];
                    Scalar { text, has_escape }
                }
                [b'=', ..] if !key.is_empty() => {
                    let value_end = find_end(key_end + 1, is_special);
                    index = find_end(value_end, is_space);
                    if index > value_end {
                        continue;
                    }
                    create_plain_scalar(&line[key_end + 1..value_end])
                }
                _ => {
                    index = find_end(key_end, is_space) + 1;
                    continue;
                }
            };
            if !value.text.is_empty() {
                self.walk_member(create_plain_scalar(key), |walker| walker.add_value(value))?;
            }
        }
        Some(())
    }
}

fn create_plain_scalar(text: &[u8]) -> Scalar<'_> {
    Scalar {
        text,
        has_escape: false,
    }
}
