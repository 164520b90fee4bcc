//! Recognises the JSON objects that a logger appends to its messages.

use crate::Role;
use crate::fields::meaning::Meaning;
use crate::fields::name_table::NameTable;
use crate::fields::prevalent::PrevalentNames;
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::Record;
use crate::structured::json;
use crate::structured::json_scanner::Scanner;
use crate::text::client_text::ends_with_client_label;
use crate::text::find_trailing_object;
use crate::text::header::Header;
use bumpalo::Bump;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64;

/// The fewest objects that show which members a logger always writes.
const MIN_OBJECT_COUNT: usize = 3;
/// The most offsets of a line that are tried as the start of Monolog's objects.
const MAX_CANDIDATE_COUNT: usize = 16;

/// The hashes of the names that all trailing objects of a file's first lines have, if most of those lines have an object.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContextMembers(BTreeSet<u64>);

impl ContextMembers {
    /// If some objects have an ID, only those count: a logger has a smaller context outside of requests.
    pub fn detect<'a>(
        lines: impl Iterator<Item = &'a [u8]>,
        names: &mut NameTable,
        arena: &Bump,
    ) -> ContextMembers {
        let (mut objects, mut line_count) = (Vec::new(), 0);
        for line in lines {
            let start = find_trailing_object(line);
            if start.is_some_and(|start| ends_with_client_label(&line[..start])) {
                continue;
            }
            line_count += 1;
            if let Some(start) = start {
                let mut record = Record::new(arena, names);
                json::add_object(&mut record, &line[start..], false);
                objects.push((record.has_labelled_id(), hash_member_names(&record)));
            }
        }
        let is_prevalent = 2 * objects.len() > line_count;
        let has_any_id = objects.iter().any(|(has_id, _)| *has_id);
        objects.retain(|(has_id, _)| *has_id == has_any_id);
        if !is_prevalent || objects.len() < MIN_OBJECT_COUNT {
            return ContextMembers::default();
        }
        let hash_sets = objects.into_iter().map(|(_, hashes)| hashes);
        ContextMembers(
            hash_sets
                .reduce(|common, hashes| &common & &hashes)
                .unwrap_or_default(),
        )
    }

    /// Whether the object at `start` of `line` is the logger's, although a word such as `query` precedes it. A logged
    /// body may have one of the members by chance, so one suffices only in Monolog's layout, which ends in the context.
    pub fn matches_object(
        &self,
        outer: &mut Record<'_>,
        header: &Header<'_>,
        line: &[u8],
        start: usize,
    ) -> bool {
        let min_member_count = if is_monolog_line(header, line) { 1 } else { 2 };
        let follows_word = matches!(line[..start], [.., last, b' '] if last.is_ascii_alphabetic());
        if self.0.len() < min_member_count
            || !follows_word
            || outer.has_labelled_id()
            || header.ids.is_some()
        {
            return false;
        }
        outer.depends_on_digits = true;
        let mut record = Record::new(outer.arena, outer.names);
        json::add_object(&mut record, &line[start..], false);
        // A logger may merge its members into a body, whose own members must supply nothing.
        let roles = [Role::Time, Role::Service, Role::TraceId, Role::RequestId];
        let mut suppliers = roles.into_iter().filter_map(|role| record.get_field(role));
        self.0.is_subset(&hash_member_names(&record))
            && record.more_trace_ids.is_empty()
            && suppliers.all(|field| self.0.contains(&xxh3_64(field.name)))
    }
}

fn hash_member_names(record: &Record<'_>) -> BTreeSet<u64> {
    BTreeSet::from_iter(record.fields.iter().map(|field| xxh3_64(field.name)))
}

/// Whether `header` has the form `[time] channel.LEVEL: `.
fn is_monolog_line(header: &Header<'_>, line: &[u8]) -> bool {
    let columns = line[..header.message_start].strip_suffix(b": ");
    let before_level = columns.and_then(|columns| columns.strip_suffix(header.level?.1));
    header.time.is_some() && matches!(before_level, Some([b'[', .., b'.']))
}

/// Adds the request ID in Monolog's `context` or `extra`, which end `line`, if a label before them has supplied one.
/// The file's usual name must be that of the member, and not of the label.
pub fn add_monolog_request_id<'a>(
    record: &mut Record<'a>,
    names: &PrevalentNames,
    header: &Header<'_>,
    line: &'a [u8],
) {
    let find_offset = |value: &[u8]| value.as_ptr().addr().wrapping_sub(line.as_ptr().addr());
    if record.get_rank(Role::RequestId) != Rank::new(Origin::Message, priority::FALLBACK)
        || !is_monolog_line(header, line)
    {
        return;
    }
    let labelled =
        (record.get_field(Role::RequestId)).filter(|field| !names.is_request_id_name(field.name));
    let objects =
        labelled.and_then(|field| find_monolog_objects(line.get(find_offset(field.value)..)?));
    for object in objects.into_iter().flatten() {
        record.depends_on_digits = true;
        let mut inner = Record::new(record.arena, record.names);
        json::add_object(&mut inner, object, false);
        let value = (inner.get_field(Role::RequestId))
            .filter(|field| names.is_request_id_name(field.name))
            .and_then(|field| {
                line.get(find_offset(field.value)..)?
                    .get(..field.value.len())
            });
        drop(inner);
        if let Some(value) = value {
            let meaning = Meaning::new(Role::RequestId, priority::CARRIER);
            record.with_origin(Origin::Message, |record| {
                record.add(b"", value, true, meaning)
            });
        }
    }
}

/// `extra` and `context`, if `text` ends in two JSON objects or empty arrays. The logger's processors write `extra`, and
/// the caller writes `context`.
fn find_monolog_objects(text: &[u8]) -> Option<[&[u8]; 2]> {
    let is_object = |text: &&[u8]| matches!(text, [b'{', b'"', ..] | [b'[', b']', ..]);
    let suffixes = memchr::memchr_iter(b' ', text).map(|index| &text[index + 1..]);
    suffixes
        .filter(is_object)
        .take(MAX_CANDIDATE_COUNT)
        .find_map(|suffix| {
            let mut scanner = Scanner::new(suffix);
            let (context, extra) = (scanner.skip_value()?, scanner.skip_value()?);
            (is_object(&extra) && scanner.peek().is_none()).then_some([extra, context])
        })
}
