//! Leaves out what was written between a query's start and a late snapshot. See `docs/promises.md`.

use crate::query::node_snapshot::NodeSnapshot;
use crate::snapshot::log_file::{LateRange, LogFile};
use insitu_logfiles::ReadError;
use insitu_model::late_lines::LateLines;
use insitu_query::Micros;
use insitu_query::time::get_current_time;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

const UNDATED_DETAIL: &str = "the query reached the node late, and lines without a timestamp may have been written \
    before or after its start; `--until now` decides it";

impl NodeSnapshot {
    /// See [`insitu_model::store::Snapshot::list_earlier_lengths`].
    pub(super) fn list_grown_files(&self, query_age: Micros) -> BTreeMap<u64, u64> {
        let start_time = get_current_time().saturating_sub(query_age);
        let start = Instant::now().checked_sub(Duration::from_micros(query_age.unsigned_abs()));
        let find_earlier_length = |file: &LogFile| {
            let generation = &file.content.generation;
            if generation.modified < start_time {
                return None;
            }
            let lengths = &self.shared.listed_lengths;
            let length = start.map_or(0, |start| lengths.find_length(generation.id, start));
            (length < generation.length.unwrap_or(u64::MAX)).then_some((generation.id, length))
        };
        self.files.iter().filter_map(find_earlier_length).collect()
    }

    pub(super) fn set_late_ranges(&self, late_lines: &LateLines) {
        let window = late_lines.window;
        for file in &self.files {
            if let Some(&offset) = late_lines.listed_lengths.get(&file.content.generation.id) {
                file.late_range.get_or_init(|| LateRange { offset, window });
            }
        }
    }

    /// Adds a gap for each file with a match whose late lines cannot be left out.
    pub(super) fn report_undated_late_lines(&self) {
        for file in &self.files {
            if let Some(late) = file.late_range.get()
                && file.get_excluded_range().is_none()
                && file.has_matches.load(Relaxed)
            {
                let error = ReadError::Ambiguous(UNDATED_DETAIL.into());
                let path = Some(file.get_path().into_owned());
                self.findings.lock().add_gap(path, late.window, &error);
            }
        }
    }
}
