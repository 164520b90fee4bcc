//! Reads the first events of a file that have an ID. The sample grows with the file, and its result does not depend on
//! the steps in which it does.

use super::{Census, Profile};
use crate::fields::name_table::NameTable;
use crate::fields::record::Record;
use crate::format::Syntax;
use crate::framing::envelope::Envelope;
use crate::framing::line::decode_text;
use crate::id::find_hex_run;
use crate::tables::ids::LABEL_PATTERN;
use crate::{Format, parse};
use bumpalo::Bump;
use regex::bytes::Regex;
use std::sync::LazyLock;

/// The most bytes at the start of a file that decide its [`Profile`].
pub const SAMPLE_BYTES: usize = 1 << 20;
/// The sample ends after this many events with an ID,
const MAX_EVENT_COUNT: usize = 64;
/// or after this many that may have one.
const MAX_PARSED_COUNT: usize = 256;

static LABEL_REGEX: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(LABEL_PATTERN).expect("the pattern is valid"));

#[derive(Clone, Debug, Default)]
pub struct Sample {
    /// The start of the first record that is not counted, since more bytes could extend it.
    offset: usize,
    parsed_count: usize,
    census: Census,
}

/// Whether a record starts after the newline at `index`. This is cheaper than framing, and keeps pretty-printed JSON and
/// indented fields together.
fn precedes_record(bytes: &[u8], index: usize) -> bool {
    !matches!(
        bytes[index + 1..],
        [] | [b' '] | [b'\t' | b'}', ..] | [b' ', b' ', ..]
    )
}

/// The start of the record that `index` is in.
fn find_record_start(bytes: &[u8], index: usize) -> usize {
    let mut newlines = memchr::memrchr_iter(b'\n', &bytes[..index]);
    (newlines.find(|&newline| precedes_record(bytes, newline))).map_or(0, |newline| newline + 1)
}

impl Sample {
    /// Where the bytes that [`Sample::extend`] needs start.
    pub fn get_offset(&self) -> usize {
        self.offset
    }

    pub fn is_full(&self) -> bool {
        self.census.event_count >= MAX_EVENT_COUNT || self.parsed_count >= MAX_PARSED_COUNT
    }

    /// Adds `bytes`, which start at [`Sample::get_offset`], and returns the profile of the file if it ends with them.
    pub fn extend(&mut self, format: &Format, bytes: &[u8]) -> Profile {
        let (records, last) = bytes.split_at(find_record_start(bytes, bytes.len()));
        self.add_records(format, records);
        self.offset += records.len();
        let mut with_last = self.clone();
        with_last.add_records(format, last);
        with_last.census.build_profile()
    }

    /// Parses only the records that may have an ID, so that a file without IDs costs little.
    fn add_records(&mut self, format: &Format, bytes: &[u8]) {
        let has_custom_ids =
            !format.configured_roles.is_empty() || matches!(format.syntax, Syntax::Regex(_));
        let find_label = |start| match has_custom_ids {
            true => start,
            false => LABEL_REGEX
                .find_at(bytes, start)
                .map_or(bytes.len(), |found| found.start()),
        };
        let (mut arena, mut names) = (Bump::new(), None);
        let (mut index, mut label) = (0, None);
        while index < bytes.len() && !self.is_full() {
            let label = *label.insert(
                label
                    .filter(|&label| label >= index)
                    .unwrap_or_else(|| find_label(index)),
            );
            let rest = &bytes[index..];
            let found = find_hex_run(&bytes[index..label]).unwrap_or(label - index);
            let start = if found == rest.len() {
                found
            } else {
                find_record_start(rest, found)
            };
            let skipped = &rest[..start];
            self.census.line_count += memchr::memchr_iter(b'\n', skipped).count()
                + usize::from(skipped.last().is_some_and(|&byte| byte != b'\n'));
            if start == rest.len() {
                return;
            }
            let mut newlines =
                memchr::memchr_iter(b'\n', &rest[found..]).map(|offset| found + offset);
            let end = (newlines.find(|&newline| precedes_record(rest, newline)))
                .map_or(rest.len(), |newline| newline + 1);
            arena.reset();
            let text = decode_text(rest[start..end].trim_ascii_end(), true, &arena);
            let text = Envelope::parse(text).map_or(text, |envelope| {
                decode_text(envelope.content.decode(&arena), true, &arena)
            });
            let names =
                names.get_or_insert_with(|| NameTable::new(format.configured_names.clone()));
            let mut record = Record::new(&arena, names);
            parse::add_fields(&mut record, format, text);
            self.census.add_record(&record);
            self.parsed_count += 1;
            index += end;
        }
    }
}
