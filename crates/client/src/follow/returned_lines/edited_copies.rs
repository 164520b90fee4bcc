//! Recognises the returned events of a log that an edit, such as `sed -i`, has given new IDs.
//!
//! A record is moved, not copied. So it stands for one of several equal events, and if its old file turns out to exist
//! after all, that file's event is returned instead.

use super::{Digest, FileKey, ReturnedLines, get_file_key};
use foldhash::{HashMap, HashSet};
use insitu_model::record::Line;
use insitu_query::Micros;
use insitu_query::time::SECOND;

/// A file whose first event is this much older than a line was not started in that line's second.
const MAX_WRITE_DELAY: Micros = 10 * SECOND;

/// The files and offsets of returned events, by node, time and text.
type EventLocations = HashMap<(String, Micros, Digest), Vec<(FileKey, u64)>>;

impl ReturnedLines {
    /// Takes each new one of `lines` for returned if `may_be_copy` holds for its file, and an equal event of its node
    /// was returned and is gone. `lines` has all matches of its times, newest first.
    pub fn move_to_edited_copies(
        &mut self,
        lines: &[Line],
        may_be_copy: impl Fn(&FileKey) -> bool,
        get_start_time: impl Fn(&FileKey) -> Option<Micros>,
    ) {
        let mut vanished = self.list_vanished_events(lines);
        if vanished.is_empty() {
            return;
        }
        for line in lines.iter().rev() {
            let key = get_file_key(line);
            let content = (
                key.0.clone(),
                line.key.time,
                Digest::new(line.content.get_text()),
            );
            if self.is_known(line) || !may_be_copy(&key) {
                continue;
            }
            let Some((old_key, offset)) = vanished.get_mut(&content).and_then(Vec::pop) else {
                continue;
            };
            // A writer can log one text twice in the second in which its log is truncated.
            let is_ambiguous = line.resolution.is_whole_second()
                && self.0[&old_key].max_time == Some(line.key.time)
                && get_start_time(&key)
                    .is_none_or(|start| start >= line.key.time - MAX_WRITE_DELAY)
                && !self.0.get(&key).is_some_and(|file| file.is_edited_copy);
            if !is_ambiguous
                && let Some(event) =
                    (self.0.get_mut(&old_key)).and_then(|file| file.events.remove(&offset))
            {
                let file = self.0.entry(key).or_default();
                file.events.insert(line.key.id.offset, event);
                file.is_edited_copy = true;
            }
        }
    }

    /// The returned events, within the times of `lines`, of the files that have none of `lines`.
    fn list_vanished_events(&self, lines: &[Line]) -> EventLocations {
        let mut locations = EventLocations::default();
        let (Some(newest), Some(oldest)) = (lines.first(), lines.last()) else {
            return locations;
        };
        let times = oldest.key.time..=newest.key.time;
        let fetched_files = HashSet::from_iter(lines.iter().map(get_file_key));
        for (key, file) in &self.0 {
            if file.max_time < Some(oldest.key.time) || fetched_files.contains(key) {
                continue;
            }
            for (&offset, event) in &file.events {
                if let Some(digest) = event.whole_lines.filter(|_| times.contains(&event.time)) {
                    let content = (key.0.clone(), event.time, digest);
                    locations
                        .entry(content)
                        .or_default()
                        .push((key.clone(), offset));
                }
            }
        }
        locations
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::create_line;
    use super::*;

    /// Each fetch has the generation and the time of equal lines, oldest first. Returns how many of each are new.
    fn count_new_lines(fetches: &[&[(u64, Micros)]]) -> Vec<usize> {
        count_new_lines_since(0, fetches)
    }

    /// Every file starts at `start_time`.
    fn count_new_lines_since(start_time: Micros, fetches: &[&[(u64, Micros)]]) -> Vec<usize> {
        let mut returned = ReturnedLines::default();
        let count_fetch = |fetch: &&[(u64, Micros)]| {
            let lines = fetch
                .iter()
                .enumerate()
                .rev()
                .map(|(index, &(generation, time))| {
                    let mut line = create_line(5 * index as u64, time, "tick\n");
                    line.key.id.generation = generation;
                    line
                });
            let lines = Vec::from_iter(lines);
            returned.move_to_edited_copies(&lines, |_| true, |_| Some(start_time));
            (lines.into_iter())
                .filter_map(|line| returned.take_new_text(line, 0, 0))
                .count()
        };
        fetches.iter().map(count_fetch).collect()
    }

    #[test]
    fn edited_copy_has_only_its_additional_lines_returned() {
        let fetches: [&[_]; 3] = [
            &[(1, 1), (1, 2)],
            &[(2, 1), (2, 2), (2, 2)],
            &[(3, 1), (3, 2)],
        ];
        assert_eq!(count_new_lines(&fetches), [2, 1, 0]);
    }

    #[test]
    fn last_second_of_an_edited_log_with_older_events_is_returned_once() {
        let counts = count_new_lines_since(-60 * SECOND, &[&[(1, 2), (1, 2)], &[(2, 2)]]);
        assert_eq!(counts, [2, 0]);
    }

    #[test]
    #[should_panic(expected = "the last second is returned again")]
    fn known_issue_1177_last_second_of_an_edited_log_is_returned_once() {
        let counts = count_new_lines(&[&[(1, 2), (1, 2)], &[(2, 2)]]);
        assert_eq!(counts, [2, 0], "the last second is returned again");
    }

    #[test]
    fn equal_line_after_a_rotation_or_a_truncation_is_new() {
        assert_eq!(
            count_new_lines(&[&[(1, 1), (1, 2)], &[(1, 1), (2, 1)]]),
            [2, 1]
        );
        assert_eq!(count_new_lines(&[&[(1, 1), (1, 2)], &[(2, 2)]]), [2, 1]);
    }
}
