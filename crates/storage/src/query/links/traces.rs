//! Finds the events that have given primary IDs.

use super::lookup::{BlockGroup, IdLookup};
use super::steps::StepMatcher;
use crate::cache::tails::RowIds;
use crate::content::located::LocatedReader;
use crate::query::aggregates::causes::build_parsed_event;
use crate::query::lines::create_line;
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::scan::ScanTask;
use crate::query::scan::tail::TailFilter;
use crate::query::select::selection::{Projection, Selection};
use crate::snapshot::log_file::LogFile;
use foldhash::HashSet;
use insitu_index::block::{FingerprintSet, IdRows, TraceLookup};
use insitu_index::events::{LocatedEvent, Locator};
use insitu_model::links::FoundEvent;
use insitu_model::store::StepScan;
use insitu_query::filter::Filter;
use insitu_query::ids::{Id, IdField, IdFields, IdKinds, KEY_RANK};
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The lines of several blocks share one check of their file, until they are this many.
const BATCH_LINE_COUNT: usize = 128;
const MAX_IDLE_READER_COUNT: usize = 8;

struct EventSearch<'a> {
    snapshot: &'a NodeSnapshot,
    fields: &'a IdFields,
    ids: HashSet<Id>,
    fingerprints: FingerprintSet,
    /// An event without any of these [`IdKinds`] need not be visited.
    kinds: u8,
    window: Window,
    steps: StepMatcher<'a>,
    /// Of plain files, by generation ID. Each has an open file and a trained parser.
    idle_readers: Mutex<Vec<(u64, LocatedReader)>>,
    visit: &'a (dyn Fn(&FoundEvent<'_>) -> ControlFlow<()> + Sync),
    /// `visit` has broken.
    is_stopped: AtomicBool,
}

impl NodeSnapshot {
    /// The trace directory has trace and request IDs. The values of other fields are read from the log. An event without
    /// any of the [`IdKinds`] `kinds` may be left out.
    pub fn find_events(
        &self,
        ids: &[Id],
        kinds: u8,
        window: Window,
        steps: &[StepScan],
        visit: &(dyn Fn(&FoundEvent<'_>) -> ControlFlow<()> + Sync),
    ) {
        let fields = &self.get_fields().ids;
        let list_fingerprints = |ids: &[Id]| Vec::from_iter(ids.iter().map(|id| id.fingerprint));
        let selection = Selection::from_steps(steps, fields, Projection::default());
        let create_search = |ids: &[Id]| EventSearch {
            snapshot: self,
            fields,
            ids: ids.iter().copied().collect(),
            fingerprints: FingerprintSet::new(&list_fingerprints(ids)),
            kinds,
            window,
            steps: StepMatcher::new(&selection, self.shared.fingerprint_seed),
            idle_readers: Mutex::default(),
            visit,
            is_stopped: AtomicBool::new(false),
        };
        let (other_ids, indexed_ids): (Vec<Id>, Vec<Id>) = (ids.iter())
            .partition(|id| matches!(fields.get_field(id.rank), Some(IdField::Other(_))));
        if !indexed_ids.is_empty() {
            let search = create_search(&indexed_ids);
            let lookup = IdLookup {
                fingerprints: Some(&list_fingerprints(&indexed_ids)),
                kinds,
                window,
            };
            self.run_lookup(
                &lookup,
                |group| search.search_blocks(group),
                |task| search.scan(task),
            );
        }
        if !other_ids.is_empty() {
            create_search(&other_ids).search_log();
        }
        self.report_undecided_members(ids, window);
    }
}

impl EventSearch<'_> {
    fn search_blocks(&self, group: &BlockGroup<'_>) -> ControlFlow<()> {
        let file = group.file;
        let work = &self.snapshot.work;
        let mut lookup = TraceLookup::default();
        let (mut reader, mut unread) = (self.take_reader(file), Vec::new());
        for block in &group.blocks {
            self.check_stop()?;
            self.snapshot.report_progress()?;
            // The column has one ID for each row, which is its first trace ID or else its request ID.
            if !self.fields.has_trace_key() || block.times.ids.has_any(IdKinds::SEVERAL_TRACES) {
                self.scan(&ScanTask::from_block(file, block))?;
                continue;
            }
            let find_events = |rows: Option<(Arc<IdRows>, _)>| match rows {
                Some((rows, keys)) => {
                    Ok(rows.find_events(block, keys, (&self.fingerprints, self.kinds)))
                }
                None => lookup.find_events(
                    (&group.segment.reader, work),
                    (block, &group.shapes),
                    (&self.fingerprints, self.kinds),
                ),
            };
            match (self.snapshot.load_id_rows(group, block)).and_then(find_events) {
                Ok(mut locators) => {
                    locators.retain(|locator| {
                        !file.is_hidden(locator.offset, locator.time)
                            && self.window.contains(locator.time)
                    });
                    unread.append(&mut locators);
                    if unread.len() >= BATCH_LINE_COUNT || !reader.can_batch_reads() {
                        self.read_events(file, &mut reader, &mut unread);
                    }
                }
                Err(error) => {
                    group.segment.mark_damaged(&error);
                    self.scan(&ScanTask::from_block(file, block))?;
                }
            }
        }
        self.read_events(file, &mut reader, &mut unread);
        if reader.can_batch_reads() {
            reader.pause();
            let mut readers = self.idle_readers.lock();
            let _oldest = (readers.len() >= MAX_IDLE_READER_COUNT).then(|| readers.remove(0));
            readers.push((file.get_generation_id(), reader));
        }
        self.check_stop()
    }

    fn take_reader(&self, file: &LogFile) -> LocatedReader {
        let is_own = |(id, _): &mut (u64, _)| *id == file.get_generation_id();
        let idle = self.idle_readers.lock().extract_if(.., is_own).next();
        idle.map_or_else(
            || LocatedReader::new(&file.content, &self.snapshot.work),
            |(_, reader)| reader,
        )
    }

    /// Visits the events of `locators` that have one of the IDs, and clears `locators`.
    fn read_events(&self, file: &LogFile, reader: &mut LocatedReader, locators: &mut Vec<Locator>) {
        self.snapshot
            .read_events(file, reader, locators, |located| {
                self.test_event(file, &located, || true)
            });
        locators.clear();
    }

    fn scan(&self, task: &ScanTask<'_>) -> ControlFlow<()> {
        let is_needed = |row: &RowIds| {
            row.kinds.has_any(IdKinds::SEVERAL_TRACES)
                || (row.fingerprints.into_iter())
                    .any(|fingerprint| self.fingerprints.contains(fingerprint))
        };
        self.snapshot
            .scan_candidates(task, &TailFilter::Rows(&is_needed), |located| {
                if let Some(located) = located
                    && self.window.contains(located.locator.time)
                    && self.may_have_id(&located)
                {
                    self.test_event(task.file, &located, || true);
                }
                self.check_stop()
            })
    }

    fn check_stop(&self) -> ControlFlow<()> {
        match self.is_stopped.load(Relaxed) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }

    /// Rejects most events without listing their IDs.
    fn may_have_id(&self, located: &LocatedEvent<'_, '_>) -> bool {
        let event = located.event;
        let seed = self.snapshot.shared.fingerprint_seed;
        let request_id =
            (event.request_id).filter(|_| !event.has_trace_id || !self.fields.has_trace_key());
        let mut fingerprints = (event.trace_ids().chain(request_id))
            .filter_map(|id| insitu_query::fingerprint_trace_id(seed, id));
        event.is_undecided()
            || fingerprints.any(|fingerprint| self.fingerprints.contains(fingerprint))
    }

    /// Reads the events that have one of the IDs' fields.
    fn search_log(&self) {
        let ranks = self.ids.iter().fold(0, |ranks, id| ranks | 1 << id.rank);
        let mut conditions = vec![self.fields.build_presence_filter(ranks)];
        if self.fields.has_trace_key() {
            let has_key = self.fields.build_presence_filter(1 << KEY_RANK);
            conditions.push(Filter::Not(Box::new(has_key)));
        }
        // The scan of a damaged block may repeat events.
        let visited = Mutex::new(HashSet::default());
        let filter = Filter::And(conditions);
        self.snapshot
            .visit_matches(&filter, 0, self.window, &|file, located| {
                let identity = (file.content.generation.id, located.locator.offset);
                self.test_event(file, located, || visited.lock().insert(identity))
            });
    }

    /// Visits `located` if it has one of the IDs and `is_new` agrees.
    fn test_event(
        &self,
        file: &LogFile,
        located: &LocatedEvent<'_, '_>,
        is_new: impl FnOnce() -> bool,
    ) {
        let seed = self.snapshot.shared.fingerprint_seed;
        let ids = self.fields.list_ids(seed, located.event, file.get_fields());
        if (ids.iter()).any(|logged| logged.is_primary && self.ids.contains(&logged.id)) && is_new()
        {
            let flow = (self.visit)(&FoundEvent {
                time: located.locator.time,
                ids: &ids,
                parsed: Some(build_parsed_event(file, located)),
                create_line: &|| {
                    self.snapshot.add_event_notices(file, located);
                    let mut line = create_line(file, located);
                    line.steps = self.steps.match_event(located, file.get_fields());
                    line
                },
            });
            self.is_stopped.fetch_or(flow.is_break(), Relaxed);
        }
    }
}
