//! The rule of `docs/query-language.md` for one record in two files of a node.

use super::pattern::Occurrence;
use crate::oracle::KnownEvent;
use insitu_formats::{Event, Role};
use std::collections::{BTreeSet, HashMap, HashSet};
use xxhash_rust::xxh3::xxh3_64;

/// Hashes of the level, the plain words of the message's first line, and the first value of each field. Those of
/// a record in one format are a subset of those in another.
pub(super) fn hash_content(event: &Event<'_>) -> BTreeSet<u64> {
    let message = String::from_utf8_lossy(event.message);
    let words = message.lines().take(1).flat_map(str::split_whitespace);
    let words = words.filter(|word| word.chars().all(char::is_alphanumeric));
    let mut names = HashSet::<&[u8]>::from([&b""[..], b"stream", b"host", b"pid"]);
    let fields =
        (event.fields()).filter(|field| field.role == Role::Other && names.insert(field.name));
    (words.map(|word| xxh3_64(word.as_bytes())))
        .chain(fields.map(|field| xxh3_64(&[field.name, b"=", field.value].concat())))
        .chain(event.level.map(|level| level as u64))
        .collect()
}

fn overlap_in_two_files(left: &Occurrence, right: &Occurrence) -> bool {
    left.node == right.node
        && left.stream != right.stream
        && left.time < right.time + right.resolution.min(crate::time::SECOND)
        && right.time < left.time + left.resolution.min(crate::time::SECOND)
}

/// Sets [`Occurrence::is_on_node_with_copies`].
pub(super) fn mark_nodes_with_copies(events: &mut [KnownEvent]) {
    let mut events_by_id = HashMap::<_, Vec<&KnownEvent>>::new();
    let mut nodes = HashSet::new();
    for event in events.iter().filter(|event| !event.content.is_empty()) {
        let is_copy = |other: &&KnownEvent| {
            overlap_in_two_files(&event.occurrence, &other.occurrence)
                && (event.content.is_subset(&other.content)
                    || other.content.is_subset(&event.content))
        };
        for id in event.split_ids().0 {
            let others = events_by_id.entry((event.occurrence.node, id)).or_default();
            nodes.extend(others.iter().any(is_copy).then_some(event.occurrence.node));
            others.push(event);
        }
    }
    for KnownEvent { occurrence, .. } in events {
        occurrence.is_on_node_with_copies = nodes.contains(&occurrence.node);
    }
}

/// `events` of one trace, without the `repeated_steps` that such a node has at the same time in another file.
pub fn remove_possible_copies(events: &[Occurrence], repeated_steps: u32) -> Vec<Occurrence> {
    let remove_steps = |event: &Occurrence| {
        let others = (events.iter())
            .filter(|other| event.is_on_node_with_copies && overlap_in_two_files(event, other));
        let other_steps = others.fold(0, |steps, other| steps | other.steps);
        Occurrence {
            steps: event.steps & !(other_steps & repeated_steps),
            ..*event
        }
    };
    events.iter().map(remove_steps).collect()
}
