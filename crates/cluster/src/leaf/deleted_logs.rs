//! What the first round reports of the logs that the node has listed and no longer has.

use crate::leaf::Leaf;
use insitu_join::get_negated_window;
use insitu_join::links::normalize_times;
use insitu_model::causes::Analysis;
use insitu_model::coverage::DeletedContent;
use insitu_model::coverage::log_starts::merge_log_starts;
use insitu_model::request::Operation;
use insitu_model::store::StepScan;
use insitu_protocol::LeafReport;
use insitu_query::Micros;
use insitu_query::filter::Filter;
use insitu_query::pattern::Pattern;
use insitu_query::syntax::{parse_filter, quote_value};
use insitu_query::time::Window;
use std::cmp::Reverse;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

/// Past this many entries that are no holes, the older ones become one without a path.
const MAX_NAMED_CONTENT_COUNT: usize = 16;
/// The same for holes.
const MAX_NAMED_HOLE_COUNT: usize = 32;

impl Leaf {
    pub fn report_deleted_logs(&self, report: &mut LeafReport) {
        let lost_windows = self.resources.list_lost_windows();
        self.report_deleted_content(report, &lost_windows);
        self.report_deleted_times(report, &lost_windows);
        // The coordinator tells by its start whether a stream with deleted content remains.
        let deleted = &report.deleted;
        let has_deleted_content =
            |path: &str| deleted.iter().any(|it| it.path.as_deref() == Some(path));
        merge_log_starts(&mut report.store.gaps, has_deleted_content);
    }

    /// A hole that can change the count is a gap of the store's report, which a coordinator of any release understands.
    /// `lost_windows` are the times of the logs that were lost with an earlier state.
    fn report_deleted_content(&self, report: &mut LeafReport, lost_windows: &[Window]) {
        let has_timelines = matches!(
            self.request.operation,
            Operation::Traces { .. } | Operation::Trace { .. }
        );
        let searched_window = match &self.request.operation {
            Operation::Context { key, .. } => {
                let lookback = self.request.options.lookback;
                Window::at(key.time).widen(lookback, lookback)
            }
            _ => self.get_searched_window(),
        };
        let window = match has_timelines {
            true => searched_window.unite(self.get_timeline_window()),
            false => searched_window,
        };
        let filters = self.list_counted_filters();
        let mut contents = self.get_snapshot().list_deleted_content(window, &filters);
        let lost_windows = lost_windows.iter().filter(|lost| lost.overlaps(window));
        contents.extend(lost_windows.map(|lost| DeletedContent {
            window: lost.intersect(window),
            path: None,
            is_hole: false,
            may_match: true,
        }));
        for content in &mut contents {
            content.may_match &= content.window.overlaps(searched_window);
        }
        contents.retain(|content| content.may_match || has_timelines);
        for content in merge_contents(contents) {
            match content.is_hole && content.may_match {
                true => report.store.gaps.push(content.to_gap()),
                false => report.deleted.push(content),
            }
        }
    }

    /// Only an event that matches one of them can change the count or the rows. Empty if any event can.
    fn list_counted_filters(&self) -> Vec<&Filter> {
        let is_comparison = matches!(
            self.request.options.analysis,
            Some(Analysis::Compare { .. })
        );
        match is_comparison || self.statement.needs_all_events() {
            true => Vec::new(),
            false => self.statement.list_filters(),
        }
    }

    /// The time from the node's enrolment until its record of deleted logs starts, which a rebuild makes long. A new node
    /// has a short one, so it is widened by at most its own length.
    fn find_unrecorded_window(&self) -> Option<Window> {
        let inventory = self.resources.verifier.get_inventory();
        let since = inventory.nodes.get(self.node as usize)?.enrolled?;
        let until = (self.get_snapshot().get_record_start()).filter(|&until| until > since)?;
        let reach = self.request.options.margin.min(until - since);
        Some(Window { since, until }.widen(reach, reach))
    }

    /// The times at which the matches of negated steps in logs without timestamps may have been written, if their
    /// write times lie after those steps' window and their bounds reach into it. Like deleted lines, no step selects them.
    fn find_undated_window(&self, pattern: &Pattern) -> Option<Window> {
        let (snapshot, options) = (self.get_snapshot(), &self.request.options);
        let later = Window {
            since: get_negated_window(self.request.window, options).until,
            until: Micros::MAX,
        };
        let negated_steps = pattern.steps.iter().filter(|step| step.is_negated);
        negated_steps.clone().next()?;
        let files = snapshot.list_files().into_iter();
        let undated = files.filter(|file| file.first_time.is_none() && file.window.overlaps(later));
        let paths = undated
            .filter_map(|file| parse_filter(&format!("path:{}", quote_value(&file.path))).ok());
        let paths = Some(Vec::from_iter(paths)).filter(|paths| !paths.is_empty())?;
        let steps = Filter::Or(negated_steps.map(|step| step.filter.clone()).collect());
        let scan = StepScan {
            filter: Filter::And(vec![Filter::Or(paths), steps]),
            window: later,
        };
        let earliest = AtomicI64::new(Micros::MAX);
        snapshot.read_tuples(&[scan], None, &|run| {
            let starts = run
                .tuples
                .iter()
                .map(|it| it.time - it.resolution.get_max_lead());
            earliest.fetch_min(starts.min().unwrap_or(Micros::MAX), Relaxed);
            ControlFlow::Continue(())
        });
        let since = Some(earliest.into_inner()).filter(|since| *since < later.since)?;
        let until = later.since;
        Some(Window { since, until }.widen(options.margin, 0))
    }

    /// Adds the time of each deleted log to `report`, with the margin on both sides for the trace's other steps.
    fn report_deleted_times(&self, report: &mut LeafReport, lost_windows: &[Window]) {
        let Some(pattern) = self.statement.get_pattern() else {
            return;
        };
        if !self.statement.is_refutable() {
            return;
        }
        let options = &self.request.options;
        let searched_window = self.get_searched_window();
        let unrecorded_window =
            (self.find_unrecorded_window()).filter(|window| window.overlaps(searched_window));
        let undated_window = self.find_undated_window(pattern);
        let list_times = |filters| {
            let windows = (self
                .get_snapshot()
                .list_deleted_windows(filters)
                .into_iter())
            .chain(lost_windows.iter().copied())
            .filter(|window| window.overlaps(searched_window))
            .map(|window| window.widen(options.margin, options.margin.max(options.lookback)));
            normalize_times(
                windows
                    .chain(unrecorded_window)
                    .chain(undated_window)
                    .collect(),
            )
        };
        let negated_steps = pattern.steps.iter().filter(|step| step.is_negated);
        let filters = Vec::from_iter(negated_steps.map(|step| &step.filter));
        let step_times = list_times(&filters);
        report.deleted_times = list_times(&[]);
        report.deleted_step_times = Some(step_times);
    }
}

/// Joins the entries of one stream and kind: holes if they overlap, and the others always.
fn merge_contents(mut contents: Vec<DeletedContent>) -> Vec<DeletedContent> {
    let get_kind =
        |content: &DeletedContent| (content.is_hole, content.may_match, content.path.clone());
    contents.sort_by_cached_key(|content| (get_kind(content), content.window.since));
    contents.dedup_by(|next, merged| {
        let is_joined = get_kind(next) == get_kind(merged)
            && (!next.is_hole || next.window.since <= merged.window.until);
        if is_joined {
            merged.window = merged.window.unite(next.window);
        }
        is_joined
    });
    contents.sort_by_key(|content| (!content.is_hole, Reverse(content.window.until)));
    let hole_count = contents.partition_point(|content| content.is_hole);
    let mut unnamed = contents.split_off(contents.len().min(hole_count + MAX_NAMED_CONTENT_COUNT));
    unnamed.extend(contents.drain(hole_count.min(MAX_NAMED_HOLE_COUNT)..hole_count));
    for (is_hole, may_match) in [(true, true), (true, false), (false, true), (false, false)] {
        let unnamed = (unnamed.iter())
            .filter(|content| (content.is_hole, content.may_match) == (is_hole, may_match));
        let window = unnamed.map(|content| content.window).reduce(Window::unite);
        contents.extend(window.map(|window| DeletedContent {
            window,
            path: None,
            is_hole,
            may_match,
        }));
    }
    contents
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_deleted_streams_are_one_entry_and_holes_stay_apart() {
        let build_content = |index: i64, is_hole| DeletedContent {
            window: Window::at(10 * index),
            path: Some(format!("{}.log", if is_hole { 0 } else { index })),
            is_hole,
            may_match: true,
        };
        let streams = (1..100).map(|index| build_content(index, false));
        let holes = [0, 1].map(|index| build_content(index, true));
        let merged = merge_contents(streams.clone().chain(holes).collect());
        assert_eq!(merged.len(), 2 + MAX_NAMED_CONTENT_COUNT + 1);
        for stream in streams {
            assert!(
                (merged[2..].iter()).any(|content| content.window.contains(stream.window.since))
            );
        }
    }
}
