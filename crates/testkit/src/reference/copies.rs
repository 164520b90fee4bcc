//! The rule of `docs/reference/query-language.md` for one record in two files of a node.

use super::pattern::Occurrence;
use crate::oracle::KnownEvent;
use crate::time::{MILLISECOND, Micros, SECOND};
use insitu_formats::{Event, LineFormat, Role};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// By the hash of a name, that of its value: the level, service, span ID, message and integers. Two records differ if one name has two values.
pub(super) fn hash_content(event: &Event<'_>) -> BTreeMap<u64, u64> {
    let is_transported = [LineFormat::Syslog, LineFormat::Journal].contains(&event.format);
    let to_text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    let mut values = vec![("is selected".to_owned(), String::new())];
    values.extend(
        event
            .level
            .map(|level| ("the level".into(), format!("{level:?}"))),
    );
    values.extend(event.service.map(|service| {
        (
            format!("the service {is_transported}"),
            to_text(service).to_lowercase(),
        )
    }));
    values.extend(event.span_id.map(|id| {
        (
            "the span".into(),
            to_text(id).trim_start_matches('0').into(),
        )
    }));
    for field in event.fields().filter(|field| !field.name.is_empty()) {
        let (name, value) = (to_text(field.name), to_text(field.value));
        if field.role == Role::Message {
            values.push((name, value.lines().next().unwrap_or_default().trim().into()));
        } else if let (Role::Other, Ok(integer)) = (field.role, value.parse::<i128>())
            && !(is_transported && name == "pid")
        {
            values.push((name, integer.to_string()));
        }
    }
    let hash =
        |(name, value): &(String, String)| (xxh3_64(name.as_bytes()), xxh3_64(value.as_bytes()));
    values.iter().rev().map(hash).collect()
}

pub(super) fn hash_record(content: &BTreeMap<u64, u64>) -> u64 {
    (content.iter()).fold(0, |hash, (name, value)| {
        xxh3_64_with_seed(&value.to_le_bytes(), hash ^ name)
    })
}

/// The number of `events` with `step`, where those of one node with equal times and content count in one log only.
pub fn count_proven_records(events: &[Occurrence], step: u32) -> usize {
    let mut records = HashMap::<_, HashMap<u32, usize>>::new();
    for (index, event) in events.iter().enumerate() {
        let key = (event.node, event.time, event.record.ok_or(index));
        *records
            .entry(key)
            .or_default()
            .entry(event.log)
            .or_default() += usize::from(event.steps & step != 0);
    }
    records
        .values()
        .filter_map(|logs| logs.values().max())
        .sum()
}

/// A copy of `event` has an earlier time than this.
fn get_copy_limit(event: &Occurrence) -> Micros {
    event.time + event.resolution.min(SECOND) + 500 * MILLISECOND
}

fn overlap_in_two_files(left: &Occurrence, right: &Occurrence) -> bool {
    left.node == right.node
        && left.log != right.log
        && left.time < get_copy_limit(right)
        && right.time < get_copy_limit(left)
}

/// Whether two paths differ only in numbers, as the logs of one program's instances do.
fn are_instances(left: &str, right: &str) -> bool {
    let split_at_numbers = |path| {
        let parts = str::split(path, |character: char| character.is_ascii_digit());
        Vec::from_iter(parts.filter(|part| !part.is_empty()))
    };
    split_at_numbers(left) == split_at_numbers(right)
}

fn may_be_simultaneous(left: &Occurrence, right: &Occurrence) -> bool {
    let get_end = |event: &Occurrence| event.time + event.resolution.min(SECOND);
    left.time < get_end(right) && right.time < get_end(left)
}

/// Sets [`Occurrence::is_in_file_with_copies`].
pub(super) fn mark_files_with_copies(events: &mut [KnownEvent]) {
    let mut events_by_id = HashMap::<_, Vec<&KnownEvent>>::new();
    let mut logs = HashSet::new();
    for event in events.iter().filter(|event| !event.content.is_empty()) {
        for id in &event.ids {
            let is_copy = |other: &&&KnownEvent| {
                let agrees = |(name, value)| other.content.get(name).is_none_or(|own| own == value);
                overlap_in_two_files(&event.occurrence, &other.occurrence)
                    && (!are_instances(&event.path, &other.path)
                        || may_be_simultaneous(&event.occurrence, &other.occurrence))
                    && (event.split_ids().0.contains(id) || other.split_ids().0.contains(id))
                    && event.content.iter().all(agrees)
            };
            let others = events_by_id.entry((event.occurrence.node, id)).or_default();
            for other in others.iter().filter(is_copy) {
                logs.extend([event.occurrence.log, other.occurrence.log]);
            }
            others.push(event);
        }
    }
    for KnownEvent { occurrence, .. } in events {
        occurrence.is_in_file_with_copies = logs.contains(&occurrence.log);
    }
}

/// `events` of one trace, in each way to leave the `reusable_steps` of an overlap in such files to one of those with the
/// most events. Fewer choices only make the oracle stricter, so there are at most 256.
pub fn list_distinct_choices(
    events: &[Occurrence],
    reusable_steps: &[u32],
) -> Vec<Vec<Occurrence>> {
    let mut choices = vec![events.to_vec()];
    for &step in reusable_steps {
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

/// Whether an event with `steps` has the one step of `reusable_steps`, or two of several.
pub(super) fn is_reusable(steps: u32, reusable_steps: u32) -> bool {
    (steps & reusable_steps).count_ones() >= reusable_steps.count_ones().min(2)
}

/// The indexes of each group of `events` that are reusable in `step`, and whose times overlap in such files, directly or through others.
fn list_overlaps(events: &[Occurrence], step: u32) -> Vec<Vec<usize>> {
    let is_selected = |&index: &usize| {
        events[index].is_in_file_with_copies && is_reusable(events[index].steps, step)
    };
    let mut indexes = Vec::from_iter((0..events.len()).filter(is_selected));
    indexes.sort_by_key(|&index| (events[index].node, events[index].time));
    let mut end = None;
    let overlaps = indexes.chunk_by(|&left, &right| {
        let (left, right) = (&events[left], &events[right]);
        end = end.max(Some((left.node, get_copy_limit(left))));
        Some((right.node, right.time)) < end
    });
    overlaps.map(Vec::from).collect()
}
