//! The fast path of the JSON, logfmt and text parsers: pairs whose keys come in the order of earlier lines.
//!
//! It handles only values without escapes or nesting. At any other pair it stops, and the parser takes that
//! pair itself, so results never depend on what was predicted.

use crate::fields::name_table::{KeySyntax, NameId};
use crate::fields::record::Record;
use crate::scan::find_any;

/// How far a parser is in its text.
#[derive(Clone, Copy)]
pub struct Position {
    /// The end of the previous value.
    pub index: usize,
    pub previous: NameId,
}

/// Adds pairs from `position` on, for as long as their keys are as predicted. `find_bare_end` gives the end of
/// the unquoted value at an index, or `None` if the parser has to decide it.
#[inline(never)]
pub fn add_pairs<'a>(
    record: &mut Record<'a>,
    syntax: KeySyntax,
    text: &'a [u8],
    mut position: Position,
    is_derived: bool,
    find_bare_end: impl Fn(&[u8], usize) -> Option<usize>,
) -> Position {
    while let Some((key, start)) =
        record
            .names
            .predict(syntax, position.previous, text, position.index)
    {
        let (value, index) = if text.get(start) == Some(&b'"') {
            let end = find_any(text, start + 1, [b'"', b'\\']);
            if text.get(end) != Some(&b'"') {
                break;
            }
            (&text[start + 1..end], end + 1)
        } else {
            let Some(end) = find_bare_end(text, start) else {
                break;
            };
            (&text[start..end], end)
        };
        if record.is_full() {
            break;
        }
        record.add(key.name, value, is_derived, key.meaning);
        position = Position {
            index,
            previous: key.id,
        };
    }
    position
}
