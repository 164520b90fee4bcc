//! Chooses which events of a timeline get a row, so that a trace across hundreds of nodes fits a few screens.

use foldhash::HashMap;
use insitu_query::Level;
use insitu_query::words::find_words;
use std::cmp::Reverse;

/// The number of rows of a folded timeline, unless it has more pinned events.
pub const MAX_ROWS: usize = 100;
/// The same for each timeline after the first in a list.
pub const MAX_LISTED_ROWS: usize = 30;
/// A shorter run of repeats stays unfolded in a timeline that fits.
const MIN_RUN_LENGTH: usize = 3;

/// What folding needs to know of an event.
pub struct Candidate<'a> {
    pub service: &'a str,
    pub level: Option<Level>,
    pub message: &'a str,
    pub depth: u32,
    /// The event always gets its own row.
    pub is_pinned: bool,
    pub is_in_pinned_span: bool,
}

/// Events are indexes into the timeline.
#[derive(Debug, PartialEq)]
pub enum Entry {
    /// The first event is shown, and the others repeat it.
    Shown(Vec<usize>),
    Omitted(Vec<usize>),
}

/// The words of `message` that have no digit, so that messages that differ only in numbers and IDs are equal.
pub fn extract_template(message: &str) -> Vec<&str> {
    let words = find_words(message.as_bytes()).map(|range| &message[range]);
    words
        .filter(|word| !word.bytes().any(|byte| byte.is_ascii_digit()))
        .collect()
}

/// For each event, the index of the first that has the same level and template, and the same service if
/// `by_service`. A pinned event repeats nothing.
fn find_first_occurrences<'a>(events: &'a [Candidate<'_>], by_service: bool) -> Vec<usize> {
    let mut first_indexes = HashMap::default();
    let find_first = |(index, event): (usize, &'a Candidate<'_>)| {
        let kind = (
            by_service.then_some(event.service),
            event.level,
            extract_template(event.message),
        );
        if event.is_pinned {
            index
        } else {
            *first_indexes.entry(kind).or_insert(index)
        }
    };
    events.iter().enumerate().map(find_first).collect()
}

fn group_runs(first_indexes: &[usize]) -> Vec<Vec<usize>> {
    let indexes: Vec<usize> = (0..first_indexes.len()).collect();
    let runs = indexes.chunk_by(|left, right| first_indexes[*left] == first_indexes[*right]);
    let groups = runs.flat_map(|run| {
        run.chunks(if run.len() < MIN_RUN_LENGTH {
            1
        } else {
            run.len()
        })
    });
    groups.map(<[usize]>::to_vec).collect()
}

fn group_repeats(first_indexes: &[usize]) -> Vec<Vec<usize>> {
    let mut groups = vec![Vec::new(); first_indexes.len()];
    first_indexes
        .iter()
        .enumerate()
        .for_each(|(index, first)| groups[*first].push(index));
    groups.retain(|group| !group.is_empty());
    groups
}

/// Folds runs of repeats. While that leaves over [`MAX_ROWS`], it folds all of a service's repeats, and then those
/// of all services. Last it omits rows down to `max_rows`, keeping high levels, the spans of pinned events, and
/// shallow spans.
pub fn fold_events(events: &[Candidate<'_>], max_rows: usize) -> Vec<Entry> {
    let first_indexes = find_first_occurrences(events, true);
    let mut groups = group_runs(&first_indexes);
    if groups.len() > MAX_ROWS {
        groups = group_repeats(&first_indexes);
    }
    if groups.len() > MAX_ROWS {
        groups = group_repeats(&find_first_occurrences(events, false));
    }
    omit_least_important(events, groups, max_rows)
}

fn omit_least_important(
    events: &[Candidate<'_>],
    groups: Vec<Vec<usize>>,
    max_rows: usize,
) -> Vec<Entry> {
    let mut ranking: Vec<usize> = (0..groups.len()).collect();
    ranking.sort_by_key(|group| {
        let event = &events[groups[*group][0]];

        (
            Reverse((
                event.is_pinned,
                event.level.unwrap_or(Level::Info),
                event.is_in_pinned_span,
            )),
            event.depth,
        )
    });
    // Each run of omitted groups takes a row too, so showing a group adds 0, 1 or 2 rows.
    let mut is_shown = vec![false; groups.len()];
    let mut row_count = 1;
    for group in ranking {
        let neighbors = [group.wrapping_sub(1), group + 1];
        row_count += neighbors
            .into_iter()
            .filter(|neighbor| is_shown.get(*neighbor) == Some(&false))
            .count();
        if row_count > max_rows && !events[groups[group][0]].is_pinned {
            break;
        }
        is_shown[group] = true;
    }
    let mut entries = Vec::new();
    for (index, group) in groups.into_iter().enumerate() {
        let is_alone = [index.wrapping_sub(1), index + 1]
            .iter()
            .all(|neighbor| is_shown.get(*neighbor) != Some(&false));
        match entries.last_mut() {
            _ if is_shown[index] || is_alone => entries.push(Entry::Shown(group)),
            Some(Entry::Omitted(omitted)) => omitted.extend(group),
            _ => entries.push(Entry::Omitted(group)),
        }
    }
    entries
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_candidate<'a>(service: &'a str, message: &'a str) -> Candidate<'a> {
        Candidate {
            service,
            level: Some(Level::Info),
            message,
            depth: 0,
            is_pinned: false,
            is_in_pinned_span: false,
        }
    }

    #[test]
    fn folds_runs_that_differ_only_in_numbers() {
        let messages = ["start", "row 1", "row 2", "row 3f", "row 4", "end", "end"];
        let mut events = messages.map(|message| build_candidate("db", message));
        events[4].is_pinned = true;
        let expected = [vec![0], vec![1, 2, 3], vec![4], vec![5], vec![6]].map(Entry::Shown);
        assert_eq!(fold_events(&events, MAX_ROWS), expected);
    }

    #[test]
    fn a_fan_out_folds_across_services() {
        let services: Vec<String> = (0..300).map(|index| format!("service-{index}")).collect();
        let events: Vec<_> = services
            .iter()
            .map(|name| build_candidate(name, "hold placed"))
            .collect();
        assert_eq!(
            fold_events(&events, MAX_ROWS),
            [Entry::Shown((0..300).collect())]
        );
    }

    #[test]
    fn a_large_timeline_keeps_errors_and_accounts_for_every_event() {
        let services: Vec<String> = (0..300).map(|index| "s".repeat(index)).collect();
        let mut events: Vec<_> = services
            .iter()
            .cycle()
            .take(3_000)
            .map(|name| build_candidate(name, name))
            .collect();
        events[2_500].level = Some(Level::Error);
        events[2_900].is_pinned = true;
        let entries = fold_events(&events, MAX_ROWS);
        assert!(entries.len() <= MAX_ROWS);
        assert!(
            entries.contains(&Entry::Shown(vec![2_500]))
                && entries.contains(&Entry::Shown(vec![2_900]))
        );
        let count_events = |(Entry::Shown(group) | Entry::Omitted(group)): &Entry| group.len();
        assert_eq!(
            entries.iter().map(count_events).sum::<usize>(),
            events.len()
        );
    }
}
