//! The gaps and notices that a snapshot's calls have met so far.

use crate::snapshot::log_file::LogFile;
use insitu_logfiles::{Listing, ReadError};
use insitu_model::coverage::{Gap, GapReason};
use insitu_query::Micros;
use insitu_query::time::{HOUR, Window};
use std::collections::{BTreeMap, BTreeSet};

/// How much later than a file's modification time its timestamps can be: a zone's largest offset from UTC.
pub const MAX_TIMESTAMP_LEAD: Micros = 14 * HOUR;

pub const CUT_NOTICE: &str = "a line or record over the size limit is split into several events";

#[derive(Default)]
pub struct Findings {
    /// A deferred join has changed an event, which earlier calls may have read.
    pub has_late_join: bool,
    /// Contains all windows for which files were joined.
    pub joined_window: Option<Window>,
    pub gaps: Vec<Gap>,
    /// The deleted content at which context lines have ended. Like them, it may lie outside the query's window.
    pub context_gaps: Vec<Gap>,
    pub notices: BTreeSet<String>,
    /// Some listed file could not be read.
    pub has_read_error: bool,
    /// By the path and the detail of each gap of [`Findings::add_value_gap`]: whether a result has one of its events.
    value_gaps: BTreeMap<(Option<String>, Option<String>), bool>,
    /// A selection has given the join the events with undecided IDs, so that their traces need no gap.
    pub has_candidate_step: bool,
    /// The indexes of the files whose unread content a call has skipped.
    pub assumed_files: BTreeSet<usize>,
    /// By selection: the last window that was searched for undecided events.
    pub checked_windows: BTreeMap<String, Window>,
    /// The generation, offset and time of each returned event that is the rest of a cut line unless a newline precedes it.
    pub unchecked_starts: BTreeSet<(u64, u64, Micros)>,
}

fn create_gap(path: Option<String>, window: Window, error: &ReadError) -> Gap {
    let reason = match error {
        ReadError::Unreadable(_) => GapReason::Unreadable,
        ReadError::Damaged(_) => GapReason::Damaged,
        ReadError::Gone => GapReason::Gone,
        ReadError::Ambiguous(_) => GapReason::Ambiguous,
    };
    Gap {
        window,
        reason,
        path,
        round: None,
        detail: Some(error.to_string()),
    }
}

impl Findings {
    pub fn new(listing: &Listing) -> Findings {
        let mut findings = Findings::default();
        findings.notices.extend(listing.describe_skipped_files());
        for problem in &listing.problems {
            let until = problem
                .modified
                .map_or(Micros::MAX, |time| time.saturating_add(MAX_TIMESTAMP_LEAD));
            findings.add_gap(
                problem.get_visible_path(),
                Window {
                    since: Micros::MIN,
                    until,
                },
                &problem.error,
            );
        }
        // Losses of one file can be days apart, so they stay separate gaps.
        let losses = listing.losses.iter().filter(|loss| loss.is_due());
        findings.gaps.extend(losses.map(|loss| {
            let (since, until) = (loss.times.start, loss.times.end);
            let path = loss.path.to_string_lossy().into_owned();
            create_gap(Some(path), Window { since, until }, &loss.error)
        }));
        findings
    }

    /// Records that events of `file` in `window` could not be read.
    pub fn add_error(&mut self, file: &LogFile, mut window: Window, error: &ReadError) {
        self.has_read_error = true;
        if window == Window::ALL {
            let modified = file.content.generation.modified;
            window.until = modified
                .max(file.head.first_time.unwrap_or(modified))
                .saturating_add(MAX_TIMESTAMP_LEAD);
        }
        self.add_gap(Some(file.get_path().into_owned()), window, error);
    }

    /// Records that a value of an event of `path` in `window` has several readings. `is_match` says that the result has the event.
    pub fn add_value_gap(&mut self, path: String, window: Window, detail: String, is_match: bool) {
        let error = ReadError::Ambiguous(detail);
        *self
            .value_gaps
            .entry((Some(path.clone()), Some(error.to_string())))
            .or_default() |= is_match;
        self.add_gap(Some(path), window, &error);
    }

    /// `None` unless `gap` is from [`Findings::add_value_gap`]. Otherwise whether a result has one of its events.
    pub fn find_value_gap(&self, gap: &Gap) -> Option<bool> {
        self.value_gaps
            .get(&(gap.path.clone(), gap.detail.clone()))
            .copied()
    }

    /// The `ambiguous` ones of `gaps` that may have an event of a result, and [`insitu_model::store::SnapshotReport::has_only_ambiguous_values`].
    pub fn list_doubtful_gaps<'a>(&self, gaps: &'a [Gap]) -> (Vec<&'a Gap>, bool) {
        let mut gaps = Vec::from_iter(gaps.iter().filter(|gap| gap.reason == GapReason::Ambiguous));
        let has_only_values =
            !gaps.is_empty() && gaps.iter().all(|gap| self.find_value_gap(gap).is_some());
        gaps.retain(|gap| self.find_value_gap(gap) != Some(false));
        (gaps, has_only_values)
    }

    /// The gaps with one [key](Gap::get_key) become one, which spans all their windows.
    pub fn add_gap(&mut self, path: Option<String>, window: Window, error: &ReadError) {
        let gap = create_gap(path, window, error);
        let key = gap.get_key();
        let is_same_kind = |known: &&mut Gap| known.path == gap.path && known.get_key() == key;
        match self.gaps.iter_mut().find(is_same_kind) {
            Some(Gap { window: known, .. }) => *known = known.unite(window),
            None => self.gaps.push(gap),
        }
    }

    /// Whether an `ambiguous` gap of `path` contains `window`, and is not from [`Findings::add_value_gap`].
    pub fn has_ambiguous_gap(&self, path: &str, window: Window) -> bool {
        self.gaps.iter().any(|gap| {
            gap.reason == GapReason::Ambiguous
                && gap.window.intersect(window) == window
                && gap.path.as_deref() == Some(path)
                && self.find_value_gap(gap).is_none()
        })
    }

    /// Whether some content that may have events in `window` could not be read.
    pub fn has_unread_content(&self, window: Window) -> bool {
        (self.gaps.iter())
            .any(|gap| gap.window.overlaps(window) && gap.reason != GapReason::Ambiguous)
    }

    /// Records that the line of `path` at `time` is gone, unless a failed read explains why it was not found.
    pub fn add_missing_line(&mut self, path: Option<String>, time: Micros) {
        let window = Window::at(time);
        if !(self.gaps.iter()).any(|gap| gap.path == path && gap.window.overlaps(window))
            || path.is_none()
        {
            self.add_gap(path, window, &ReadError::Gone);
        }
    }

    /// Records that context lines have ended at the content of `window`, which the stream of `file` has lost.
    pub fn add_context_hole(&mut self, file: &LogFile, window: Window) {
        let gap = Gap {
            window,
            reason: GapReason::Deleted,
            path: Some(file.get_stream_path()),
            round: None,
            detail: None,
        };
        if !self.context_gaps.contains(&gap) {
            self.context_gaps.push(gap);
        }
    }

    pub fn add_cut_gap(&mut self, file: &LogFile, time: Micros) {
        let error = ReadError::Unreadable(CUT_NOTICE.to_owned());
        self.add_gap(Some(file.get_path().into_owned()), Window::at(time), &error);
        self.add_notice(&format!("in {}, {CUT_NOTICE}", file.get_stream_path()));
    }

    pub fn add_notice(&mut self, text: &str) {
        self.notices.insert(text.to_owned());
    }
}
