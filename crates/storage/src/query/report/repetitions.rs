//! Adds a gap for each match in bytes that may be a copy of another file's, or may have an earlier file's times.

use crate::query::node_snapshot::NodeSnapshot;
use crate::query::scan::ScanTask;
use crate::query::select::selection::Selection;
use crate::snapshot::log_file::{LogFile, Part};
use insitu_logfiles::{Original, ReadError, Repetition};
use insitu_query::filter::Filter;
use insitu_query::ids::RankMask;
use insitu_query::time::Window;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering::Relaxed;

/// A repetition with its files.
struct RepeatedFiles<'a> {
    repetition: &'a Repetition,
    file: &'a LogFile,
    original: Option<&'a LogFile>,
}

impl RepeatedFiles<'_> {
    fn list_files(&self) -> impl Iterator<Item = &LogFile> {
        std::iter::once(self.file).chain(self.original)
    }

    /// Whether a file that has only the repeated bytes has had a match.
    fn has_known_match(&self) -> bool {
        self.list_files()
            .any(|file| self.covers_file(file) && file.has_matches.load(Relaxed))
    }

    fn covers_file(&self, file: &LogFile) -> bool {
        (file.content.generation.refresh_length().length)
            .is_some_and(|length| length <= self.repetition.end)
    }

    /// The write times of the file that this one has replaced.
    fn get_earlier_window(&self) -> Option<Window> {
        match &self.repetition.original {
            Original::Listed(_) => None,
            Original::Replaced(times) => {
                Some(Window::at(*times.start()).unite(Window::at(*times.end())))
            }
        }
    }
}

impl NodeSnapshot {
    fn list_repeated_files(&self) -> Vec<RepeatedFiles<'_>> {
        let Some(first) = self
            .files
            .first()
            .filter(|it| !it.listing.repetitions.is_empty())
        else {
            return Vec::new();
        };
        let by_id = foldhash::HashMap::from_iter(
            self.files.iter().map(|it| (it.content.generation.id, it)),
        );
        let repetitions = first.listing.repetitions.iter();
        Vec::from_iter(repetitions.filter_map(|repetition| {
            let original = match repetition.original {
                Original::Listed(id) => Some(*by_id.get(&id)?),
                Original::Replaced(_) => None,
            };
            let file = *by_id.get(&repetition.id)?;
            Some(RepeatedFiles {
                repetition,
                file,
                original,
            })
        }))
    }

    /// Reports the repetitions that the files' own matches prove.
    pub(super) fn report_repeated_files(&self) {
        let repeated = self.list_repeated_files();
        (repeated.iter().filter(|it| it.has_known_match()))
            .for_each(|it| self.add_repetition_gap(it));
    }

    /// Searches the repeated bytes of the longer files, and of those whose earlier times are in the window. Call it after
    /// `selection` has run.
    pub(super) fn report_repeated_matches(&self, selection: &Selection<'_>) {
        let mut searched = foldhash::HashMap::default();
        for repeated in self.list_repeated_files() {
            let has_match = |&(filter, window): &(&Filter, Window)| {
                let id_filter = selection
                    .ids
                    .map(|ids| ids.build_presence_filter(RankMask::MAX));
                let filter =
                    Filter::And(std::iter::once(filter.clone()).chain(id_filter).collect());
                let end = repeated.repetition.end;
                match repeated
                    .get_earlier_window()
                    .is_some_and(|it| it.overlaps(window))
                {
                    true => self.has_match_before(repeated.file, end, &filter, Window::ALL),
                    false => (repeated
                        .list_files()
                        .filter(|file| file.has_matches.load(Relaxed)))
                    .any(|file| {
                        let key = (
                            file.content.generation.id,
                            end,
                            format!("{filter:?} {window:?}"),
                        );
                        *searched
                            .entry(key)
                            .or_insert_with(|| self.has_match_before(file, end, &filter, window))
                    }),
                }
            };
            if repeated.has_known_match() || selection.steps.iter().any(has_match) {
                self.add_repetition_gap(&repeated);
            }
        }
    }

    /// Whether an event of `file` in `window` that starts before the offset `end` may match `filter`.
    fn has_match_before(&self, file: &LogFile, end: u64, filter: &Filter, window: Window) -> bool {
        let list_tasks = |part: &Part| match part {
            Part::Indexed(extent) => vec![ScanTask::from_chunk(file, &extent.chunk)],
            Part::Unindexed { start, end } => self.split_at_chunks(file, start, *end),
        };
        let mut has_match = false;
        for task in file.parts.iter().flat_map(list_tasks) {
            if has_match || task.start.offset >= end || !task.get_window().overlaps(window) {
                continue;
            }
            let _ = self.scan(&task, |located| match located {
                Some(located) if has_match || located.locator.offset >= end => {
                    ControlFlow::Break(())
                }
                Some(located) => {
                    has_match = window.contains(located.locator.time)
                        && filter.decide(located.event, file.get_fields()) != Some(false);
                    ControlFlow::Continue(())
                }
                None => ControlFlow::Continue(()),
            });
        }
        has_match
    }

    /// The gap spans the times of both files.
    fn add_repetition_gap(&self, repeated: &RepeatedFiles<'_>) {
        let get_window = |file: &LogFile| {
            let generation = &file.content.generation;
            let last_time = generation
                .modified
                .max(generation.write_history.get_write_time(u64::MAX));
            file.get_known_window(&self.shared.scan_cache)
                .unite(Window::at(last_time))
        };
        let windows = repeated
            .list_files()
            .map(get_window)
            .chain(repeated.get_earlier_window());
        let window = windows.reduce(Window::unite).unwrap_or(Window::ALL);
        let path = repeated.file.get_path();
        let cause = match repeated.original {
            Some(original) => format!(
                "{path} repeats {}, as a copy or as the output of another run, and the lines of both count",
                original.get_path()
            ),
            None => format!(
                "{path} repeats the file that it has replaced, as an edit or as the output of another run, and its lines have the new time"
            ),
        };
        let detail =
            format!("{cause}; set `repeats = \"copies\"` or `repeats = \"runs\"` on its source");
        (self.findings.lock()).add_gap(
            Some(path.into_owned()),
            window,
            &ReadError::Ambiguous(detail),
        );
    }
}
