//! Recognises the JSON objects that a logger appends to its messages.

use crate::Role;
use crate::fields::name_table::NameTable;
use crate::fields::record::Record;
use crate::structured::json;
use crate::text::client_text::ends_with_client_label;
use crate::text::find_trailing_object;
use crate::text::header::Header;
use bumpalo::Bump;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64;

/// The fewest objects that show which members a logger always writes.
const MIN_OBJECT_COUNT: usize = 3;
/// A logged body may have one of the members by chance.
const MIN_MEMBER_COUNT: usize = 2;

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

    /// Whether the object at `start` of `line` lacks a member that all of the logger's objects have.
    pub fn excludes_object(&self, outer: &mut Record<'_>, line: &[u8], start: usize) -> bool {
        self.0.len() >= MIN_MEMBER_COUNT && {
            outer.depends_on_digits = true;
            let mut record = Record::new(outer.arena, outer.names);
            json::add_object(&mut record, &line[start..], false);
            !self.0.is_subset(&hash_member_names(&record))
        }
    }

    /// Whether the object at `start` of `line` is the logger's, although a word such as `query` precedes it.
    pub fn matches_object(
        &self,
        outer: &mut Record<'_>,
        header: &Header<'_>,
        line: &[u8],
        start: usize,
    ) -> bool {
        if self.0.len() < MIN_MEMBER_COUNT || outer.has_labelled_id() || header.ids.is_some() {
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
