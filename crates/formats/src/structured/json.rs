//! Flattens a JSON object into fields without building a tree.

use crate::Nesting;
use crate::escape::unescape;
use crate::fields::meaning::Meaning;
use crate::fields::name_table::{Key, KeySyntax, NameId};
use crate::fields::predicted::{self, Position};
use crate::fields::record::Record;
use crate::limits::{MAX_ARRAY_FIELD_COUNT, MAX_JSON_DEPTH, MAX_NAME_BYTES, MIN_ARRAY_LENGTH};
use crate::scan::{find_any, find_closing_quote};
use crate::structured::json_scanner::{Scalar, Scanner, find_literal_end};
use crate::structured::sparse_array::ElementIndexes;
use bumpalo::Bump;
use std::ops::Range;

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
    let mut position = Position {
        index: scanner.index,
        previous: NameId::START,
    };
    loop {
        position = predicted::add_pairs(
            record,
            KeySyntax::Json,
            text,
            position,
            is_derived,
            |text, start| {
                matches!(text.get(start)?, b'0'..=b'9' | b'-' | b't' | b'f')
                    .then(|| find_literal_end(text, start))
            },
        );
        scanner.index = position.index;
        if scanner.expect(b'}').is_some() {
            break;
        }
        position = add_unpredicted_member(record, text, position, is_derived)?;
    }
    if record.fields.len() >= MAX_ARRAY_FIELD_COUNT {
        record.add_column(unescape(&text[..scanner.index], record.arena));
    }
    Some(scanner.index)
}

/// Adds a top-level member, and records the bytes before its value as a prediction.
#[inline(never)]
fn add_unpredicted_member<'a>(
    record: &mut Record<'a>,
    text: &'a [u8],
    position: Position,
    is_derived: bool,
) -> Option<Position> {
    let Position {
        index: start,
        previous,
    } = position;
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
    Flattener::new(record, is_derived).add_value(&mut scanner, key, 0)?;
    Some(Position {
        index: scanner.index,
        previous: key.id,
    })
}

/// Adds the members of the object `text` whose keys are not in `skipped_keys`.
pub fn add_object_except<'a>(
    record: &mut Record<'a>,
    text: &'a [u8],
    skipped_keys: &[&[u8]],
) -> Option<()> {
    let mut flattener = Flattener::new(record, false);
    Scanner::new(text).take_object(|scanner, key| match skipped_keys.contains(&key.text) {
        true => scanner.skip_value().map(drop),
        false => flattener.add_member(scanner, b"", key, 0),
    })
}

/// The ranges of the objects in `text`, if it has several and nothing else but an array's punctuation, or if a whole
/// object follows one that was cut off.
pub fn split_objects(text: &[u8]) -> Option<Vec<Range<usize>>> {
    split_whole_objects(text).or_else(|| {
        let start = find_object_after_cut(text)?;
        Some(vec![0..start, start..text.len()])
    })
}

/// Where the whole object starts that ends the first line of `text`, after an object that was cut off. Where JSON
/// allows a value, it must have the same first key, since it could also be a member of the first.
fn find_object_after_cut(text: &[u8]) -> Option<usize> {
    const MAX_CANDIDATE_COUNT: usize = 64;
    let line = text[..find_any(text, 0, [b'\n'])].trim_ascii_end();
    if !line.starts_with(b"{") || !line.ends_with(b"}") || Scanner::new(text).skip_value().is_some()
    {
        return None;
    }
    let first_key = &line[..find_any(line, 0, [b':'])];
    let is_record_start = |&start: &usize| {
        start > 0
            && (line[start..].starts_with(first_key)
                || !matches!(
                    line[..start].trim_ascii_end(),
                    [.., b'"', b':'] | [.., b',' | b'[']
                ))
    };
    let is_whole = |&start: &usize| {
        let object = Scanner::new(&line[start..]).skip_value();
        object.is_some_and(|object| start + object.len() == line.len())
    };
    let starts = memchr::memmem::find_iter(line, b"{\"").filter(is_record_start);
    starts.take(MAX_CANDIDATE_COUNT).find(is_whole)
}

fn split_whole_objects(text: &[u8]) -> Option<Vec<Range<usize>>> {
    let (mut scanner, mut ranges) = (Scanner::new(text), Vec::new());
    let is_array = scanner.expect(b'[').is_some();
    while scanner.peek() == Some(b'{') {
        let length = scanner.skip_value()?.len();
        ranges.push(scanner.index - length..scanner.index);
        scanner.expect(b',');
    }
    let is_whole = (!is_array || scanner.expect(b']').is_some()) && scanner.peek().is_none();
    (is_whole && ranges.len() > 1).then_some(ranges)
}

/// The number of open objects and arrays after `line`, if `depth` are open before it.
pub fn update_depth(mut depth: usize, line: &[u8]) -> usize {
    let mut index = 0;
    while let Some(byte) = line.get(index) {
        match byte {
            b'"' => index = find_closing_quote(line, index + 1).map_or(line.len(), |(end, _)| end),
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth = depth.saturating_sub(1),
            _ => {}
        }
        index += 1;
    }
    depth
}

struct Flattener<'r, 'a> {
    record: &'r mut Record<'a>,
    is_derived: bool,
    /// Of the next field.
    nesting: Nesting,
}

impl<'r, 'a> Flattener<'r, 'a> {
    #[inline(always)]
    fn new(record: &'r mut Record<'a>, is_derived: bool) -> Flattener<'r, 'a> {
        Flattener {
            record,
            is_derived,
            nesting: Nesting::default(),
        }
    }

    #[inline(always)]
    fn add_field(&mut self, name: &'a [u8], value: &'a [u8], is_derived: bool, meaning: Meaning) {
        let index = self.record.fields.len();
        self.record.add(name, value, is_derived, meaning);
        self.nesting.mark_field(self.record.fields.get_mut(index));
    }

    #[inline(always)]
    fn add_member(
        &mut self,
        scanner: &mut Scanner<'a>,
        prefix: &[u8],
        key: Scalar<'a>,
        depth: usize,
    ) -> Option<()> {
        let arena = self.record.arena;
        let key = self
            .record
            .names
            .look_up(join_name(prefix, key.decode(arena), arena));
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
                text => Scalar {
                    text,
                    has_escape: false,
                },
            },
        };
        self.add_field(
            key.name,
            value.decode(self.record.arena),
            self.is_derived && !value.has_escape,
            key.meaning,
        );
        Some(())
    }

    /// Returns where the container ends. The elements of an array all get the array's name.
    #[inline(never)]
    fn add_container(
        &mut self,
        mut scanner: Scanner<'a>,
        key: Key<'a>,
        depth: usize,
    ) -> Option<usize> {
        if depth >= MAX_JSON_DEPTH || key.name.len() > MAX_NAME_BYTES {
            let text = unescape(scanner.skip_value()?, self.record.arena);
            self.add_field(key.name, text, false, Meaning::NONE);
        } else if scanner.peek()? == b'{' {
            scanner.take_object(|scanner, member_key| match self.record.is_full() {
                true => scanner.skip_value().map(drop),
                false => self.add_member(scanner, key.name, member_key, depth),
            })?;
        } else {
            let outer_depth = self.nesting.depth;
            let (mut length, mut indexes) = (0, ElementIndexes::new(self.record));
            scanner.take_array(|scanner| {
                length += 1;
                if length > MIN_ARRAY_LENGTH && self.record.fields.len() >= MAX_ARRAY_FIELD_COUNT {
                    return scanner.skip_value().map(drop);
                }
                let is_container = matches!(scanner.peek()?, b'{' | b'[');
                self.nesting.start_element(outer_depth, is_container);
                self.add_value(scanner, key, depth)?;
                indexes.end_element(self.record);
                Some(())
            })?;
            indexes.end_array(self.record, key.name, outer_depth);
            self.nesting.end_array(outer_depth);
        }
        Some(scanner.index)
    }
}
