//! Adds a gap for each file whose dates or last line have two readings, if those can change an answer.

use crate::query::node_snapshot::NodeSnapshot;
use crate::query::select::selection::{Batch, Projection, Selection, Sink};
use crate::snapshot::log_file::LogFile;
use crate::snapshot::stream::ambiguous_times::AmbiguousTimes;
use crate::snapshot::stream::split_line::PossibleSplit;
use crate::snapshot::stream::zone_check::find_ambiguous_zone;
use insitu_index::events::Locator;
use insitu_logfiles::ReadError;
use insitu_query::filter::{Filter, Target};
use insitu_query::time::Window;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const SPLIT_DETAIL: &str = "it ends without a newline, and the matches depend on whether the next file starts with the rest of its last line; \
     no setting decides that, so log timestamps or end each line";

/// Ends a selection at the first match among the events in doubt of one generation.
struct FirstMatchSink<'a> {
    generation_id: u64,
    is_in_doubt: &'a (dyn Fn(&Locator) -> bool + Sync),
    has_match: AtomicBool,
}

impl Sink for FirstMatchSink<'_> {
    fn accept(&self, file: &LogFile, batch: &mut Batch) -> ControlFlow<()> {
        if file.content.generation.id != self.generation_id
            || !batch.locators.iter().any(self.is_in_doubt)
        {
            return ControlFlow::Continue(());
        }
        self.has_match.store(true, Relaxed);
        ControlFlow::Break(())
    }
}

impl NodeSnapshot {
    /// Call it after `selection` has run.
    pub(super) fn report_ambiguous_files(&self, selection: &Selection<'_>) {
        for files in (self.files).chunk_by(|left, right| left.stream_index == right.stream_index) {
            let zone_times =
                find_ambiguous_zone(files, self.time, &self.shared.scan_cache, &self.work);
            for file in (files.iter()).filter(|it| zone_times.is_some() || !it.is_decided()) {
                for times in file.content.ambiguous_times.iter().chain(&zone_times) {
                    self.report_ambiguous_times(file, times, selection);
                }
                if let Some(split) = &file.content.possible_split {
                    self.report_possible_split(file, split, selection);
                }
            }
        }
    }

    /// Adds a gap if the event of `file` at `locator`, which a query returns, has another time by a second reading.
    pub(super) fn report_ambiguous_time(&self, file: &LogFile, locator: &Locator) {
        let times = file.content.ambiguous_times.as_ref();
        if let Some(times) = times.filter(|times| times.contains(locator)) {
            self.add_ambiguous_gap(file, times.window, &times.detail);
        }
    }

    fn report_ambiguous_times(
        &self,
        file: &LogFile,
        times: &AmbiguousTimes,
        selection: &Selection<'_>,
    ) {
        let has_match = |filter, window| {
            self.has_match_in_doubt(file, selection, (filter, window), &|it| times.contains(it))
        };
        if (selection.steps.iter()).any(|&(filter, window)| {
            (times.list_affected_times(window)).any(|window| has_match(filter, window))
        }) {
            self.add_ambiguous_gap(file, times.window, &times.detail);
        }
    }

    /// Whether an event of `file` that passes `is_in_doubt` would match `selection` with `filter` and `window`.
    pub(in crate::query) fn has_match_in_doubt(
        &self,
        file: &LogFile,
        selection: &Selection<'_>,
        (filter, window): (&Filter, Window),
        is_in_doubt: &(dyn Fn(&Locator) -> bool + Sync),
    ) -> bool {
        let is_in_file = Filter::from_value(Target::Path, &file.get_fields().path);
        let filter = Filter::And(vec![is_in_file, filter.clone()]);
        let sink = FirstMatchSink {
            generation_id: file.content.generation.id,
            is_in_doubt,
            has_match: AtomicBool::new(false),
        };
        let probe = Selection {
            ids: selection.ids,
            needs_locators: true,
            ..Selection::from_filter(&filter, window, Projection::default())
        };
        self.select_in_windows(&probe, &sink);
        sink.has_match.into_inner()
    }

    fn report_possible_split(
        &self,
        file: &LogFile,
        split: &PossibleSplit,
        selection: &Selection<'_>,
    ) {
        let needs_id = selection.ids.is_some();
        if (selection.steps.iter()).any(|&(filter, window)| {
            window.overlaps(split.window)
                && split.affects_matches((&file.content, file.get_fields()), filter, needs_id)
        }) {
            self.add_ambiguous_gap(file, split.window, SPLIT_DETAIL);
        }
    }

    pub(in crate::query) fn add_ambiguous_gap(&self, file: &LogFile, window: Window, detail: &str) {
        let (path, error) = (file.get_path(), ReadError::Ambiguous(detail.to_owned()));
        (self.findings.lock()).add_gap(Some(path.into_owned()), window, &error);
    }
}
