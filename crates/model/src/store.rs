//! What the cluster asks of one node's logs. All calls block, and none fails: content that cannot be read
//! becomes a gap in [`Snapshot::get_report`].

use crate::aggregate::{Aggregate, AggregateSpec};
use crate::causes::templates::{RoughTemplates, Templates};
use crate::coverage::Gap;
use crate::follow::{CursorSearch, Cursors};
use crate::late_lines::LateLines;
use crate::links::{FoundEvent, LinkSnapshot, TupleOrigin};
use crate::record::{EventId, Line, LineKey};
use crate::run_tuples::RunTuples;
use insitu_formats::Event;
use insitu_query::filter::{Filter, SourceFields};
use insitu_query::ids::{Id, IdFields};
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use insitu_query::{Micros, Resolution};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

pub use insitu_scheduler::{
    Priority, Scheduler, Work, demote_long_work, read_host_load, read_process_cpu_time,
    read_thread_times, set_kernel_slice,
};

pub trait LogStore: Send + Sync {
    /// Fixes the files and their lengths. Every line on disk before this call is in the snapshot.
    fn open_snapshot(&self, work: Arc<Work>) -> Arc<dyn Snapshot>;

    /// Like [`Self::open_snapshot`], but reads no unindexed rotation to find out whether its last event continues in the next
    /// file. Call [`Snapshot::join_files`] before a window is read, and [`Snapshot::end_assumptions`] before the final answer.
    fn open_early_snapshot(&self, work: Arc<Work>) -> Arc<dyn Snapshot> {
        self.open_snapshot(work)
    }

    /// Like [`Self::open_early_snapshot`], but may return the comparison of changed files with the index instead of running
    /// it. No answer of the snapshot may then reach a user before that has passed.
    fn open_unchecked_snapshot(
        &self,
        work: Arc<Work>,
    ) -> (Arc<dyn Snapshot>, Option<DeferredCheck>) {
        (self.open_early_snapshot(work), None)
    }

    /// Like [`Self::open_snapshot`], without the content that was written after the snapshot of `bounds`.
    fn reopen_snapshot(&self, work: Arc<Work>, _bounds: &SnapshotBounds) -> Arc<dyn Snapshot> {
        self.open_snapshot(work)
    }

    fn get_status(&self) -> StoreStatus;

    /// The same store with only the files that a user of these access groups may read.
    fn limit_to_groups(&self, groups: &[String]) -> Arc<dyn LogStore>;

    /// What [`Self::restore_groups`] needs to give the files of the last snapshot their access groups without the state.
    fn encode_group_backup(&self) -> Vec<u8> {
        Vec::new()
    }

    /// It changes when a listing finds a new, deleted or cut file, or other access groups. It does not block.
    fn count_file_changes(&self) -> u64 {
        0
    }

    /// Whether the store was opened without a record of its files, and so of their access groups. It does not block.
    fn needs_group_backup(&self) -> bool {
        false
    }

    /// Every later snapshot applies `backup`. It does not block.
    fn restore_groups(&self, _backup: &[u8]) {}

    /// The service of each stream, which its lines have unless they name their own.
    fn list_services(&self) -> BTreeSet<String> {
        BTreeSet::new()
    }

    /// For the store of a saved result: the offsets of its node's clock when that was saved.
    fn get_saved_clock(&self) -> Option<&crate::record::SavedClock> {
        None
    }

    /// For the store of a saved result: a gap for each part of `window` that no saved query has searched.
    fn list_unsaved_gaps(&self, _window: Window) -> Vec<Gap> {
        Vec::new()
    }

    /// An identity and the path of each stream. Two nodes have the same identity only if they read one file, as on
    /// a share that both mount.
    fn list_stream_identities(&self) -> Vec<(u64, String)> {
        Vec::new()
    }
}

/// Blocks like a call to a snapshot. It returns false if a file was edited, which later snapshots then know.
pub type DeferredCheck = Arc<dyn Fn() -> bool + Send + Sync>;

/// One query's view of a node. Repeating a call gives the same answer, unless content is lost meanwhile.
pub trait Snapshot: LinkSnapshot + Send + Sync {
    /// Counts the events that match each step and have an ID. If the counts add up to at most
    /// `max_tuple_count`, the same scan also yields their tuples.
    fn count_steps(&self, steps: &[StepScan], max_tuple_count: u64) -> StepCounts;

    /// Like [`Self::count_steps`], but may yield up to `max_costly_count` tuples if finding them again would take
    /// another read of the log.
    fn count_costly_steps(
        &self,
        steps: &[StepScan],
        max_tuple_count: u64,
        _max_costly_count: u64,
    ) -> StepCounts {
        self.count_steps(steps, max_tuple_count)
    }

    /// Emits one tuple for each primary ID of each event that matches a step. Runs come in any order, and
    /// from several threads. `group_by` names a field whose value each tuple carries.
    fn read_tuples(
        &self,
        steps: &[StepScan],
        group_by: Option<&str>,
        emit: &(dyn Fn(&TupleRun) -> ControlFlow<()> + Sync),
    );

    /// Like [`Self::read_tuples`], but may leave out those whose ID is not in [`crate::sample::TraceSample::STORED`].
    fn read_sample_tuples(
        &self,
        steps: &[StepScan],
        emit: &(dyn Fn(&TupleRun) -> ControlFlow<()> + Sync),
    ) {
        self.read_tuples(steps, None, emit);
    }

    /// Emits the events in `window` of the traces with these fingerprints, each with its fingerprint, in
    /// batches and in any order. [`Line::steps`] is set from `steps`.
    fn read_traces(
        &self,
        fingerprints: &[u64],
        window: Window,
        steps: &[StepScan],
        emit: &(dyn Fn(Vec<(u64, Line)>) -> ControlFlow<()> + Sync),
    ) {
        let list_ids =
            |rank| (fingerprints.iter()).map(move |&fingerprint| Id { rank, fingerprint });
        let ids = Vec::from_iter(IdFields::default().list_ranks().flat_map(list_ids));
        self.visit_events(&ids, window, steps, &|event: &FoundEvent<'_>| {
            let found = (event.ids.iter()).filter(|logged| {
                logged.is_primary && fingerprints.contains(&logged.id.fingerprint)
            });
            let lines = found.map(|logged| (logged.id.fingerprint, (event.create_line)()));
            emit(lines.collect())
        });
    }

    /// The keys of the newest matching events, without reading the events where the index decides.
    fn find_lines(&self, search: &LineSearch<'_>) -> FoundLines;

    /// The events with these keys, in the same order, each with up to `context` neighbours in its stream on
    /// either side, newest first. A key that cannot be read any more is left out and reported as a gap.
    fn read_lines(&self, keys: &[LineKey], context: u32) -> Vec<Line>;

    /// Like [`Snapshot::read_lines`] for the longest prefix of `keys` whose lines take at most `max_bytes` of
    /// memory, and at least for the first key. If that key's context alone takes more, it is reduced, and
    /// `key_count` is 0.
    fn read_line_page(&self, keys: &[LineKey], context: u32, max_bytes: u64) -> LinePage {
        let mut page = LinePage::default();
        let mut byte_count = 0;
        for key in keys.chunks(1) {
            let lines = self.read_lines(key, context);
            let sizes = lines
                .iter()
                .map(|line| size_of::<Line>() + line.content.get_size_bytes());
            byte_count += sizes.sum::<usize>() as u64;
            if byte_count > max_bytes && page.key_count > 0 {
                break;
            }
            page.lines.extend(lines);
            page.key_count += 1;
        }
        page
    }

    /// For each of `keys`, an upper bound of the memory of its line. 0 if it no longer exists.
    fn measure_lines(&self, keys: &[LineKey]) -> Vec<u32> {
        let measure_key = |key| {
            self.read_lines(key, 0)
                .iter()
                .map(Line::measure_size)
                .sum::<usize>()
        };
        keys.chunks(1).map(|key| measure_key(key) as u32).collect()
    }

    /// Like [`Snapshot::read_line_page`] without neighbours, for `keys` of context lines, which need not match the search.
    fn read_context_page(&self, keys: &[LineKey], max_bytes: u64) -> LinePage {
        let mut page = self.read_line_page(keys, 0, max_bytes);
        page.lines
            .iter_mut()
            .for_each(|line| line.is_context = true);
        page
    }

    fn aggregate(&self, filter: &Filter, window: Window, spec: &AggregateSpec) -> Aggregate;

    /// Groups the matching events by the template of their message.
    fn count_templates(&self, filter: &Filter, window: Window) -> Templates;

    /// Like [`Self::count_templates`], for a result that other nodes' templates may take past its limit.
    fn count_rough_templates(&self, filter: &Filter, window: Window) -> RoughTemplates {
        RoughTemplates {
            templates: self.count_templates(filter, window),
            ..RoughTemplates::default()
        }
    }

    /// Whether the index has the counts of so much of `window` that [`Self::count_templates`] takes about the time of a lookup.
    /// It decides only how a long scan is split. With `is_rough`, it is about [`Self::count_rough_templates`].
    fn has_template_counts(&self, _filter: &Filter, _window: Window, _is_rough: bool) -> bool {
        false
    }

    /// Visits the events in the window that match the filter and that `is_sampled` accepts, from several threads.
    fn visit_sample(
        &self,
        selection: (&Filter, Window),
        is_sampled: &(dyn Fn(EventId) -> bool + Sync),
        visit: &(dyn Fn(&ParsedEvent<'_>) + Sync),
    );

    /// Where the content that may have events in `window` lies in time, without reading any. It decides only how a
    /// long scan is split. Empty if slices of `window` would each have to read most of that content.
    fn list_extents(&self, _window: Window) -> Vec<Extent> {
        Vec::new()
    }

    /// The times in which a log that the node no longer has may have had a match of one of `filters`, or any event if
    /// there is no filter. They may overlap, and include what it may have got after its last listing.
    fn list_deleted_windows(&self, _filters: &[&Filter]) -> Vec<Window> {
        Vec::new()
    }

    /// Before this time, the node may have lost logs without a record, as in a rebuild.
    fn get_record_start(&self) -> Option<Micros> {
        None
    }

    /// The content of `window` that the node has listed and no longer has. Without `filters`, all of it may match.
    fn list_deleted_content(
        &self,
        _window: Window,
        _filters: &[&Filter],
    ) -> Vec<crate::coverage::DeletedContent> {
        Vec::new()
    }

    /// The logs of [`Self::list_deleted_content`] for all times, each with the time that is lost and without a path.
    fn list_deleted_files(&self) -> Vec<SnapshotFile> {
        Vec::new()
    }

    /// Whether the file of `generation` has the [`SnapshotFile::length`] and [`SnapshotFile::end_hash`] of `end`, or has
    /// grown from those. `None` without such a file.
    fn has_file_end(&self, _generation: u64, _end: FileEnd) -> Option<bool> {
        None
    }

    /// The offset after the last newline of the file of `generation`, if that is near its end.
    fn find_last_line_end(&self, _generation: u64) -> Option<u64> {
        None
    }

    /// Whether the node is known to have events before or after `window`, without reading any.
    fn has_events_outside(&self, _window: Window) -> bool {
        false
    }

    /// If `window` needs much content without an index, waits until the indexer has read it, once for all queries.
    /// Then returns a snapshot that gives the same answers from the new index, and replaces this one.
    /// The query evaluates `filters` on the events from `filtered_since` on, and needs only the IDs of all others, which
    /// are indexed several times as fast.
    fn wait_for_index(
        &self,
        _window: Window,
        _filters: &[&Filter],
        _filtered_since: Micros,
    ) -> Option<Arc<dyn Snapshot>> {
        None
    }

    /// Lets calls skip the unread archives whose dates lie before their window, and list them as
    /// [`SnapshotReport::assumed`], until [`Self::end_assumptions`].
    fn allow_assumptions(&self) {}

    /// Does what [`LogStore::open_early_snapshot`] has deferred, except for the archives that calls on `window` skip. Returns
    /// a snapshot that replaces this one, or `None` if nothing was left to do.
    fn join_files(&self, _window: Window) -> Option<Arc<dyn Snapshot>> {
        None
    }

    /// Whether [`SnapshotReport::assumed`] would name a file.
    fn has_assumptions(&self, _window: Window) -> bool {
        false
    }

    /// Reads the times of the archives that calls have skipped. Returns a snapshot that replaces this one, and whether
    /// those calls may have missed events in `window`. `None` if they have skipped nothing.
    fn end_assumptions(&self, _window: Window) -> Option<(Arc<dyn Snapshot>, bool)> {
        None
    }

    /// A snapshot that replaces this one, and has no events of the `files` that another node reads.
    fn exclude_shared_files(&self, _files: &[SharedFile]) -> Option<Arc<dyn Snapshot>> {
        None
    }

    /// A snapshot that replaces this one, in which filters test `paths`, and files have the default `services`. Both are by
    /// generation. Lines keep their own paths.
    fn apply_filter_paths(
        &self,
        _paths: &BTreeMap<u64, String>,
        _services: &BTreeMap<u64, String>,
    ) -> Option<Arc<dyn Snapshot>> {
        None
    }

    /// A snapshot that replaces this one and has only the events after the cursors of `search`, and the cursors at its end.
    /// What was deleted or replaced since those cursors becomes a gap.
    fn apply_cursors(&self, _search: &CursorSearch<'_>) -> Option<(Arc<dyn Snapshot>, Cursors)> {
        None
    }

    /// The generations in which a read has failed that may succeed later.
    fn list_unread_generations(&self) -> Vec<u64> {
        Vec::new()
    }

    /// In the order of [`Self::list_files`].
    fn list_named_files(&self) -> Vec<NamedFile> {
        Vec::new()
    }

    /// By [log ID](get_log_id): two logs may hold the same record only if both have a class, and the classes differ.
    /// Empty if any two may.
    fn list_copy_classes(&self) -> Vec<Option<CopyClass>> {
        Vec::new()
    }

    /// Of all access groups, so no result may name them.
    fn list_empty_files(&self) -> EmptyFiles {
        EmptyFiles::new()
    }

    /// The files that may have events in `window`, and those that [`Self::exclude_shared_files`] has found.
    /// `query_start` decides which are new.
    fn list_file_identities(
        &self,
        _window: Window,
        _filters: &[&Filter],
        _query_start: Micros,
    ) -> Vec<FileIdentity> {
        Vec::new()
    }

    /// Those of [`Self::list_files`] that have a match.
    fn list_matching_files(&self) -> Vec<SnapshotFile> {
        Vec::from_iter(self.list_files().into_iter().filter(|it| it.has_matches))
    }

    /// Every generation of the snapshot, without reading any.
    fn list_files(&self) -> Vec<SnapshotFile> {
        Vec::new()
    }

    /// The number of events, up to `max_count`, of the file at `file_index` of [`Self::list_files`]. A file of many
    /// megabytes is not read, and is taken to have `max_count`.
    fn count_events(&self, _file_index: usize, max_count: usize) -> usize {
        max_count
    }

    /// The [`LateLines::listed_lengths`] of a query that started `query_age` ago.
    fn list_earlier_lengths(&self, query_age: Micros) -> BTreeMap<u64, u64>;

    /// Leaves `late_lines` out of this snapshot and of those that replace it. It must precede all reads.
    fn exclude_late_lines(&self, late_lines: &LateLines);

    /// For a query whose window ends at its start, `end`. A matching event without a timestamp is then a gap if its
    /// write time is later, but it may have been on disk. It must precede all reads.
    fn check_window_end(&self, _end: Micros) {}

    /// The argument of [`LogStore::reopen_snapshot`].
    fn get_bounds(&self) -> SnapshotBounds {
        SnapshotBounds::new()
    }

    /// What the calls so far could not cover within `window`.
    fn get_report(&self, window: Window) -> SnapshotReport;
}

/// One generation of a [`Snapshot`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SnapshotFile {
    /// See [`EventId::generation`].
    pub generation: u64,
    pub path: String,
    /// Equal for the rotations of one log.
    pub stream_index: u32,
    /// Uncompressed. `None` for an archive that was never read to its end.
    pub length: Option<u64>,
    /// Of the bytes just before `length`, for [`Snapshot::has_file_end`].
    pub end_hash: Option<u64>,
    /// See [`GenerationBound::is_settled`].
    pub is_settled: bool,
    /// The times of its events, as far as they are known.
    pub window: Window,
    /// Its first timestamp, if that is near its start.
    pub first_time: Option<Micros>,
    /// Some call has matched one of its events.
    pub has_matches: bool,
}

/// See [`Snapshot::list_copy_classes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyClass {
    /// Equal for the files of one stream.
    pub stream_index: u32,
    /// Equal for paths that differ only in numbers. Those are of a program's instances or of a logger's handlers, so only
    /// their events with one timestamp may be copies.
    pub name_hash: u64,
}

/// What a rename can change of one generation of a [`Snapshot`].
pub struct NamedFile {
    /// See [`EventId::generation`].
    pub generation: u64,
    pub inode: u64,
    pub path: String,
    /// See [`SnapshotFile::stream_index`].
    pub stream_index: u32,
    /// Without rotation and compression suffixes.
    pub stream_path: String,
    /// Of the events that name none.
    pub service: String,
}

/// By path, the inode number and the modification time in nanoseconds.
pub type EmptyFiles = BTreeMap<String, (u64, i64)>;

/// Where a [`Snapshot`] ends in each of its generations, by [`EventId::generation`].
pub type SnapshotBounds = BTreeMap<u64, GenerationBound>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationBound {
    /// See [`SnapshotFile::length`].
    pub length: Option<u64>,
    /// A last line without a newline is an event.
    pub is_settled: bool,
    /// Filters test it instead of the present path. A file that has taken it from a lost generation, as after `sed -i`,
    /// is read whole.
    pub path: String,
    /// Of its stream's path. A generation that a rename has moved to another stream is read as a part of this one.
    pub stream_hash: u64,
}

/// The size of a file, and a hash of its last bytes.
pub type FileEnd = (u64, u64);

/// A file that several nodes read.
#[derive(Clone, Copy, Debug)]
pub struct SharedFile {
    pub identity: u64,
    /// A file with the identity that neither has this end nor has grown from it is another file.
    pub end: Option<FileEnd>,
    /// Another node answers for the file.
    pub is_excluded: bool,
}

/// One file of a [`Snapshot`], as other nodes can recognise it.
#[derive(Clone, Debug)]
pub struct FileIdentity {
    /// See [`EventId::generation`].
    pub generation: u64,
    /// Equal on the nodes that read one file.
    pub identity: u64,
    /// Also equal for that file's archive or copy.
    pub content_key: u64,
    /// If growth changes `content_key`, a key that is among the `prefix_keys` of each longer form of the file.
    pub short_key: Option<u64>,
    /// Empty unless the file has appeared since the query started. Then another node may have read its content from an
    /// earlier file, which may have been shorter.
    pub prefix_keys: Vec<u64>,
    pub end: FileEnd,
    /// [`Snapshot::exclude_shared_files`] has found it.
    pub is_shared: bool,
    /// False if the file's node, service, path or labels rule out every filter.
    pub may_match: bool,
    /// For a file that is known to be shared, and each predicate of the filters: 0 if those fields decide it against a
    /// match, 2 if for one, and otherwise 1. A reader with no lower verdict than another finds all of that one's matches.
    pub verdicts: Vec<u8>,
}

/// An event as its source's format reads it.
#[derive(Clone, Copy)]
pub struct ParsedEvent<'a> {
    pub event: &'a Event<'a>,
    pub source: &'a SourceFields,
    pub time: Micros,
    pub id: EventId,
}

/// A part of a node's logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    /// Contains its events. For content that can only be read whole, it is one instant near their start.
    pub window: Window,
    /// Uncompressed.
    pub byte_count: u64,
    pub is_indexed: bool,
}

#[derive(Clone, Debug)]
pub struct StepScan {
    pub filter: Filter,
    pub window: Window,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tuple {
    pub fingerprint: u64,
    pub time: Micros,
    pub steps: StepMask,
    pub resolution: Resolution,
    pub origin: TupleOrigin,
}

/// Rotations whose times overlap are several streams of one *log*. Their IDs are equal in this many low bits.
pub const LOG_ID_BITS: u32 = 16;

/// In [`SnapshotReport::ambiguous_logs`], it stands for all logs of the node. Release 0.4.0 ignores it.
pub const ANY_LOG_ID: u32 = u32::MAX;

/// The part of a [`TupleRun::stream`] or [`Line::stream`] that identifies its log.
pub fn get_log_id(stream: u32) -> u32 {
    stream % (1 << LOG_ID_BITS)
}

impl Tuple {
    /// Its trace, or before it is resolved its primary ID.
    #[inline]
    pub fn get_id(&self) -> Id {
        Id {
            rank: self.origin.rank,
            fingerprint: self.fingerprint,
        }
    }
}

/// Tuples of one stream in file order, at most [`MAX_RUN_TUPLES`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TupleRun {
    /// The stream's index in the snapshot.
    pub stream: u32,
    /// `position + i` orders tuple `i` among all tuples of the stream: the ranges of two runs do not overlap.
    /// It is below 2^59.
    pub position: u64,
    pub tuples: RunTuples,
    /// Empty, or with `group_by` one value per tuple.
    pub groups: Vec<Option<Arc<[u8]>>>,
}

pub const MAX_RUN_TUPLES: usize = 1 << 16;

impl TupleRun {
    /// Adds the number of events of each step to its entry of `counts`.
    pub fn add_step_counts(&self, counts: &mut [u64]) {
        self.tuples.add_step_counts(counts);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StepCounts {
    /// By step.
    pub counts: Vec<u64>,
    /// All tuples, as [`Snapshot::read_tuples`] emits them without `group_by`.
    pub runs: Option<Vec<TupleRun>>,
}

pub struct LineSearch<'a> {
    pub filter: &'a Filter,
    pub window: Window,
    pub limit: usize,
    /// Returns only the keys that follow this one in the search's order, which continues an earlier page.
    pub before: Option<&'a LineKey>,
    /// Finds the oldest keys instead of the newest.
    pub is_reversed: bool,
    /// Without a count, the search ends as soon as the newest `limit` keys are known.
    pub needs_count: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FoundLines {
    /// All matches in the window, whatever `before` is. 0 without `needs_count`.
    pub count: u64,
    /// In descending order, or ascending with [`LineSearch::is_reversed`].
    pub keys: Vec<LineKey>,
    /// For each key, an estimate of the bytes of its event's text. It is an upper bound unless events interleave.
    pub sizes: Vec<u32>,
}

/// The result of [`Snapshot::read_line_page`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LinePage {
    pub lines: Vec<Line>,
    /// The number of leading keys that `lines` has with all their context.
    pub key_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SnapshotReport {
    pub snapshot_time: Micros,
    pub gaps: Vec<Gap>,
    pub notices: Vec<String>,
    /// See [`crate::coverage::NodeCoverage::assumed`].
    pub assumed: Vec<String>,
    /// The `ambiguous` gaps are about values, and do not change which events a timeline has.
    pub has_only_ambiguous_values: bool,
    /// The [log ID](get_log_id) and the window of each `ambiguous` gap whose events a result may have wrongly.
    pub ambiguous_logs: Vec<(u32, Window)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoreStatus {
    pub file_count: u64,
    /// Bytes on disk that the indexer still has to read. 0 if the index is disabled or at its budget.
    pub index_lag_bytes: u64,
    pub log_bytes: u64,
    pub index_bytes: u64,
    pub oldest_time: Option<Micros>,
    pub newest_time: Option<Micros>,
    /// Those that the sources and file names give.
    pub services: Vec<String>,
    pub notices: Vec<String>,
    /// The node's config says that it has no logs.
    pub has_no_sources: bool,
}
