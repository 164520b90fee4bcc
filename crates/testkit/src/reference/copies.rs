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

/// `events` of one trace, in each way to leave the `repeated_steps` of an overlap on such a node to one of its files
/// with the most events. Fewer choices only make the oracle stricter, so there are at most 256.
pub fn list_distinct_choices(events: &[Occurrence], repeated_steps: u32) -> Vec<Vec<Occurrence>> {
    let mut choices = vec![events.to_vec()];
    for step in (0..u32::BITS).map(|index| 1 << index & repeated_steps) {
        for overlap in list_overlaps(events, step) {
            let list_streams = || overlap.iter().map(|&index| events[index].stream);
            let count_events = |stream| list_streams().filter(|&other| other == stream).count();
            let max_count = list_streams().map(count_events).max();
            let streams = BTreeSet::from_iter(
                list_streams().filter(|&stream| Some(count_events(stream)) == max_count),
            );
            let keep_stream = |(choice, stream): (&Vec<Occurrence>, &u32)| {
                let mut choice = choice.clone();
                for &index in overlap
                    .iter()
                    .filter(|&&index| events[index].stream != *stream)
                {
                    choice[index].steps &= !step;
                }
                choice
            };
            let pairs = choices
                .iter()
                .flat_map(|choice| std::iter::repeat(choice).zip(&streams));
            choices = pairs.take(256).map(keep_stream).collect();
        }
    }
    choices
}

/// The indexes of each group of `events` with `step` whose times overlap on such a node, directly or through others.
fn list_overlaps(events: &[Occurrence], step: u32) -> Vec<Vec<usize>> {
    let is_selected =
        |&index: &usize| events[index].is_on_node_with_copies && events[index].steps & step != 0;
    let mut indexes = Vec::from_iter((0..events.len()).filter(is_selected));
    indexes.sort_by_key(|&index| (events[index].node, events[index].time));
    let mut end = None;
    let overlaps = indexes.chunk_by(|&left, &right| {
        let (left, right) = (&events[left], &events[right]);
        end = end.max(Some((
            left.node,
            left.time + left.resolution.min(crate::time::SECOND),
        )));
        Some((right.node, right.time)) < end
    });
    overlaps.map(Vec::from).collect()
}
