//! Ends a window without an end a day after the node's clock, and reports the matches that this leaves out.

use crate::query::node_snapshot::NodeSnapshot;
use crate::query::select::selection::{Batch, Projection, Selection, Sink};
use crate::snapshot::log_file::LogFile;
use insitu_query::Micros;
use insitu_query::time::Window;
use std::ops::ControlFlow;

/// Adds a notice for the first match.
struct NoticeSink<'a>(&'a NodeSnapshot);

impl Sink for NoticeSink<'_> {
    fn accept(&self, file: &LogFile, _batch: &mut Batch) -> ControlFlow<()> {
        self.0.findings.lock().add_notice(&format!(
            "in {}, matching lines are dated over a day ahead of the node's clock and are left out; \
             `--since all` or a later `--until` includes them",
            file.get_stream_path()
        ));
        ControlFlow::Break(())
    }
}

impl NodeSnapshot {
    /// Passes the matches of `selection` to `sink`, with each window ended as [`Window::exclude_far_future`] does.
    pub fn select_matches(&self, selection: &Selection<'_>, sink: &dyn Sink) {
        let mut included = selection.clone();
        let mut excluded_steps = Vec::new();
        for (filter, window) in &mut included.steps {
            let until = window.exclude_far_future(self.time).until;
            if until < window.until {
                let since = until;
                excluded_steps.push((*filter, Window { since, ..*window }));
                window.until = until;
            }
        }
        self.report_stem_services(&included);
        self.select_in_windows(&included, sink);
        self.report_ambiguous_files(&included);
        self.report_late_write_times(&included);
        self.report_unknown_pods(&included);
        self.report_undecided_events(&included);
        if included.visit.is_none() {
            self.report_undecided_matches(&included);
        }
        self.report_repeated_matches(&included);
        if let Some((_, window)) = excluded_steps.first()
            && self.has_events_since(window.since)
        {
            let excluded = Selection {
                steps: excluded_steps,
                visit: None,
                take_rows: None,
                needs_locators: false,
                projection: Projection::default(),
                ..included
            };
            self.select_in_windows(&excluded, &NoticeSink(self));
        }
    }

    /// Whether the index or a scan has seen an event at or after `time`.
    fn has_events_since(&self, time: Micros) -> bool {
        let scan_cache = &self.shared.scan_cache;
        let mut files = self.files.iter();
        files.any(|file| file.get_known_window(scan_cache).until > time)
            || (self.scanned_ranges.lock().iter()).any(|range| range.times.max >= time)
    }
}
