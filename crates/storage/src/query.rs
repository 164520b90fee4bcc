//! One query's view of the node.

mod aggregates;
mod blocks;
mod follow;
mod late_lines;
mod lines;
mod links;
pub mod node_snapshot;
mod plan;
pub mod report;
mod scan;
pub mod select;
mod sinks;

use crate::query::node_snapshot::NodeSnapshot;
use crate::query::select::selection::Projection;
use crate::snapshot::log_file::{LogFile, hash_path};
use insitu_model::aggregate::{Aggregate, AggregateSpec};
use insitu_model::causes::templates::{RoughTemplates, Templates};
use insitu_model::coverage::DeletedContent;
use insitu_model::facts::FactSpec;
use insitu_model::follow::{CursorSearch, Cursors};
use insitu_model::late_lines::LateLines;
use insitu_model::links::{FoundEvent, IdPresence, LinkSnapshot, Pair, QueryFields};
use insitu_model::record::{EventId, Line, LineKey};
use insitu_model::store::{
    CopyClass, EmptyFiles, Extent, FileIdentity, FoundLines, GenerationBound, LinePage, LineSearch,
    NamedFile, ParsedEvent, SharedFile, Snapshot, SnapshotBounds, SnapshotFile, SnapshotReport,
    StepCounts, StepScan, Tuple, TupleRun,
};
use insitu_query::Micros;
use insitu_query::filter::Filter;
use insitu_query::ids::{Id, IdField, Rank, RankMask};
use insitu_query::time::Window;
use links::pairs::PairFilter;
use report::duplicates::DuplicateFinder;
use sinks::{CountSink, TupleSink};
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering;

impl Snapshot for NodeSnapshot {
    fn count_steps(&self, steps: &[StepScan], max_tuple_count: u64) -> StepCounts {
        self.count_costly_steps(steps, max_tuple_count, max_tuple_count)
    }

    fn count_costly_steps(
        &self,
        steps: &[StepScan],
        max_tuple_count: u64,
        max_costly_count: u64,
    ) -> StepCounts {
        let needs_ids = !self.get_fields().ids.is_default();
        let sink = CountSink::new(
            steps.len(),
            max_tuple_count,
            max_costly_count,
            needs_ids,
            &self.work,
        );
        self.select_tuples(steps, Projection::default(), &sink);
        let counts = sink.into_counts();
        let finder = DuplicateFinder::new(self);
        counts
            .runs
            .iter()
            .flatten()
            .for_each(|run| finder.add_run(run));
        finder.report_duplicates(steps);
        counts
    }

    fn read_tuples(
        &self,
        steps: &[StepScan],
        group_by: Option<&str>,
        emit: &(dyn Fn(&TupleRun) -> ControlFlow<()> + Sync),
    ) {
        let spec = FactSpec {
            field: group_by.map(Into::into),
            ..FactSpec::default()
        };
        self.read_fact_tuples(steps, &spec, &|_| true, emit);
    }

    fn read_sample_tuples(
        &self,
        steps: &[StepScan],
        emit: &(dyn Fn(&TupleRun) -> ControlFlow<()> + Sync),
    ) {
        let projection = Projection {
            is_sampled: self.get_fields().ids.is_default(),
            ..Projection::default()
        };
        self.select_tuples(steps, projection, &TupleSink { emit });
    }

    fn find_lines(&self, search: &LineSearch<'_>) -> FoundLines {
        self.search_lines(search)
    }

    fn read_lines(&self, keys: &[LineKey], context: u32) -> Vec<Line> {
        let search = self.last_search.lock().clone();
        self.read_keyed_lines(keys, context as usize, search.as_deref())
    }

    fn read_line_page(&self, keys: &[LineKey], context: u32, max_bytes: u64) -> LinePage {
        let search = self.last_search.lock().clone();
        self.read_page(keys, context as usize, max_bytes, search.as_deref())
    }

    fn measure_lines(&self, keys: &[LineKey]) -> Vec<u32> {
        self.measure_keyed_lines(keys)
    }

    fn read_context_page(&self, keys: &[LineKey], max_bytes: u64) -> LinePage {
        let mut page = self.read_page(keys, 0, max_bytes, None);
        page.lines
            .iter_mut()
            .for_each(|line| line.is_context = true);
        page
    }

    fn aggregate(&self, filter: &Filter, window: Window, spec: &AggregateSpec) -> Aggregate {
        self.aggregate_matches(filter, window, spec)
    }

    fn count_templates(&self, filter: &Filter, window: Window) -> Templates {
        self.collect_templates(filter, window, false).templates
    }

    fn count_rough_templates(&self, filter: &Filter, window: Window) -> RoughTemplates {
        self.collect_templates(filter, window, true)
    }

    fn has_template_counts(&self, filter: &Filter, window: Window, is_rough: bool) -> bool {
        self.has_template_rollups(filter, window, is_rough)
    }

    fn visit_sample(
        &self,
        selection: (&Filter, Window),
        is_sampled: &(dyn Fn(EventId) -> bool + Sync),
        visit: &(dyn Fn(&ParsedEvent<'_>) + Sync),
    ) {
        self.read_sample(selection, is_sampled, visit);
    }

    fn list_deleted_windows(&self, filters: &[&Filter]) -> Vec<Window> {
        self.deletions.list_windows(filters, &self.shared.node)
    }

    fn get_record_start(&self) -> Option<Micros> {
        self.shared.deleted_logs.get_record_start()
    }

    fn list_deleted_content(&self, window: Window, filters: &[&Filter]) -> Vec<DeletedContent> {
        let (node, scan_cache) = (&self.shared.node, &self.shared.scan_cache);
        (self.deletions).list_content(window, filters, node, &self.files, scan_cache)
    }

    fn list_deleted_files(&self) -> Vec<SnapshotFile> {
        self.deletions.list_files(&self.files)
    }

    fn has_file_end(&self, generation: u64, end: insitu_model::store::FileEnd) -> Option<bool> {
        let mut files = self.files.iter().map(|file| &file.content.generation);
        let file = files.find(|file| file.id == generation)?;
        Some(file.has_content_end(end, &|| self.work.report_progress()))
    }

    fn find_last_line_end(&self, generation: u64) -> Option<u64> {
        const MAX_LINE_BYTES: u64 = 16 << 10;
        let mut contents = self.files.iter().map(|file| &file.content);
        let content = contents.find(|it| it.generation.id == generation)?;
        let length = content.generation.length?;
        let offset = (length.saturating_sub(MAX_LINE_BYTES)).max(content.generation.start);
        let byte_count = length.checked_sub(offset)? as usize;
        let bytes = content
            .open_reader(&self.work)
            .read_prefix(offset, byte_count)
            .ok()?;
        Some(offset + memchr::memrchr(b'\n', &bytes)? as u64 + 1)
    }

    fn has_events_outside(&self, window: Window) -> bool {
        let is_outside = |file: &LogFile| {
            let known = file.get_known_window(&self.shared.scan_cache);
            known.unite(window) != window
        };
        self.files.iter().any(is_outside)
    }

    fn list_extents(&self, window: Window) -> Vec<Extent> {
        self.list_content_extents(window)
    }

    fn wait_for_index(
        &self,
        window: Window,
        filters: &[&Filter],
        filtered_since: Micros,
    ) -> Option<Arc<dyn Snapshot>> {
        Some(Arc::new(self.wait_for_indexer(
            window,
            filters,
            filtered_since,
        )?))
    }

    fn join_files(&self, window: Window) -> Option<Arc<dyn Snapshot>> {
        Some(Arc::new(self.join_deferred_files(window)?))
    }

    fn allow_assumptions(&self) {
        self.may_assume.store(true, Ordering::Relaxed);
    }

    fn has_assumptions(&self, window: Window) -> bool {
        let indexes = Vec::from_iter(self.findings.lock().assumed_files.clone());
        !self.list_assumed_paths(indexes, window).is_empty()
    }

    fn end_assumptions(&self, window: Window) -> Option<(Arc<dyn Snapshot>, bool)> {
        let result = self.read_assumed_files(window);
        self.may_assume.store(false, Ordering::Relaxed);
        let (snapshot, has_missed_events) = result.unzip();
        let joined = (snapshot.as_ref().unwrap_or(self)).join_deferred_files(window);
        let has_late_join = std::mem::take(&mut self.findings.lock().has_late_join);
        let snapshot =
            (joined.or(snapshot)).or_else(|| has_late_join.then(|| self.apply_current_index()))?;
        Some((
            Arc::new(snapshot),
            has_late_join || has_missed_events == Some(true),
        ))
    }

    fn exclude_shared_files(&self, files: &[SharedFile]) -> Option<Arc<dyn Snapshot>> {
        Some(Arc::new(self.apply_shared_files(files)))
    }

    fn apply_filter_paths(
        &self,
        paths: &BTreeMap<u64, String>,
        services: &BTreeMap<u64, String>,
    ) -> Option<Arc<dyn Snapshot>> {
        let mut snapshot = self.apply_current_index();
        for file in &mut snapshot.files {
            file.filter_path = paths.get(&file.content.generation.id).map(Into::into);
            file.followed_service = services.get(&file.content.generation.id).cloned();
        }
        Some(Arc::new(snapshot))
    }

    fn apply_cursors(&self, search: &CursorSearch<'_>) -> Option<(Arc<dyn Snapshot>, Cursors)> {
        let (snapshot, cursors) = self.narrow_to_cursors(search);
        Some((Arc::new(snapshot), cursors))
    }

    fn list_unread_generations(&self) -> Vec<u64> {
        self.list_failed_generations()
    }

    fn list_named_files(&self) -> Vec<NamedFile> {
        Vec::from_iter(
            self.files
                .iter()
                .map(report::snapshot_files::describe_names),
        )
    }

    fn list_copy_classes(&self) -> Vec<Option<CopyClass>> {
        let streams = (self.files).chunk_by(|left, right| left.stream_index == right.stream_index);
        let list_classes = |files: &[LogFile]| {
            std::iter::repeat_n(
                report::snapshot_files::get_copy_class(&files[0]),
                files.len(),
            )
        };
        streams.flat_map(list_classes).collect()
    }

    fn list_empty_files(&self) -> EmptyFiles {
        let files = self.listing.empty_files.iter();
        files
            .map(|insitu_logfiles::EmptyFile { path, stamp, .. }| {
                (
                    path.to_string_lossy().into_owned(),
                    (stamp.inode, stamp.modified),
                )
            })
            .collect()
    }

    fn list_file_identities(
        &self,
        window: Window,
        filters: &[&Filter],
        query_start: Micros,
    ) -> Vec<FileIdentity> {
        self.identify_files(window, filters, query_start)
    }

    fn list_matching_files(&self) -> Vec<SnapshotFile> {
        let files = (self.files.iter()).filter(|file| file.has_matches.load(Ordering::Relaxed));
        Vec::from_iter(files.map(|file| self.describe_file(file)))
    }

    fn list_files(&self) -> Vec<SnapshotFile> {
        Vec::from_iter(self.files.iter().map(|file| self.describe_file(file)))
    }

    fn count_events(&self, file_index: usize, max_count: usize) -> usize {
        lines::locate::LocatorFinder::new(self).count_events(file_index, max_count)
    }

    fn list_earlier_lengths(&self, query_age: Micros) -> BTreeMap<u64, u64> {
        self.list_grown_files(query_age)
    }

    fn exclude_late_lines(&self, late_lines: &LateLines) {
        self.set_late_ranges(late_lines);
    }

    fn check_window_end(&self, end: Micros) {
        self.set_window_end(end);
    }

    fn get_bounds(&self) -> SnapshotBounds {
        SnapshotBounds::from_iter(self.files.iter().map(|file| {
            let content = &file.content;
            let bound = GenerationBound {
                length: content.generation.length,
                is_settled: content.is_settled,
                path: content.generation.path.to_string_lossy().into_owned(),
                stream_hash: hash_path(&file.get_stream().path),
            };
            (content.generation.id, bound)
        }))
    }

    fn get_report(&self, window: Window) -> SnapshotReport {
        self.report_undated_late_lines();
        self.create_report(window)
    }
}

impl LinkSnapshot for NodeSnapshot {
    fn bind_fields(&self, fields: Arc<QueryFields>) {
        self.fields.get_or_init(|| fields);
    }

    fn get_id_presence(&self, window: Window) -> IdPresence {
        self.find_id_presence(window)
    }

    fn has_undecided_ids(&self, window: Window) -> bool {
        self.find_undecided_aspects(window) & insitu_formats::Aspects::IDS != 0
    }

    fn read_fact_tuples(
        &self,
        steps: &[StepScan],
        spec: &FactSpec,
        is_needed: &(dyn Fn(&Tuple) -> bool + Sync),
        emit: &(dyn Fn(&TupleRun) -> ControlFlow<()> + Sync),
    ) {
        let extracts = &self.get_fields().extracts;
        let projection = Projection {
            is_needed: Some(is_needed),
            ..Projection::from_facts(spec, extracts)
        };
        let finder = DuplicateFinder::new(self);
        let emit = &|run: &TupleRun| {
            finder.add_run(run);
            emit(run)
        };
        self.select_tuples(steps, projection, &TupleSink { emit });
        finder.report_duplicates(steps);
    }

    fn visit_pairs(
        &self,
        rank: Rank,
        children: Option<&[u64]>,
        window: Window,
        visit: &(dyn Fn(&[Pair]) + Sync),
    ) {
        self.find_pairs(rank, PairFilter::Children(children), window, visit);
        self.report_undecided_pairs(rank, children, window);
    }

    fn visit_request_pairs(
        &self,
        parents: &[u64],
        window: Window,
        visit: &(dyn Fn(&[Pair]) + Sync),
    ) -> bool {
        let fields = &self.get_fields().ids;
        // Another reading of an event can make its request ID a primary one, which only its line shows.
        let rank = (fields.find_rank(&IdField::Request))
            .filter(|_| fields.is_default() && !self.has_undecided_ids(window));
        rank.inspect(|&rank| self.find_pairs(rank, PairFilter::Parents(parents), window, visit))
            .is_some()
    }

    fn visit_events(
        &self,
        ids: &[Id],
        window: Window,
        steps: &[StepScan],
        visit: &(dyn Fn(&FoundEvent<'_>) -> ControlFlow<()> + Sync),
    ) {
        self.find_events(ids, u8::MAX, window, steps, visit);
    }

    fn visit_linking_events(
        &self,
        ids: &[Id],
        child_ranks: RankMask,
        window: Window,
        visit: &(dyn Fn(&FoundEvent<'_>) -> ControlFlow<()> + Sync),
    ) {
        let kinds = links::pairs::get_linking_kinds(&self.get_fields().ids, child_ranks);
        self.find_events(ids, kinds, window, &[], visit);
    }
}
