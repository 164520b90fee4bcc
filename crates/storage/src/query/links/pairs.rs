//! Finds the pairs of IDs that events have, and the kinds of IDs that a range has at all.

use super::lookup::{BlockGroup, IdLookup};
use crate::cache::tails::RowIds;
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::scan::ScanTask;
use crate::query::scan::tail::TailFilter;
use crate::query::select::primary_ranks::PrimaryRanks;
use crate::snapshot::log_file::LogFile;
use insitu_index::block::{Block, BlockReader, FingerprintSet, PairRow, visit_pairs};
use insitu_index::codec::Result;
use insitu_index::events::{LocatedEvent, TimeRange};
use insitu_model::links::{IdPresence, Pair};
use insitu_query::ids::{Id, IdField, IdFields, IdKinds, KEY_RANK, Rank, RankMask};
use insitu_query::time::Window;
use std::ops::ControlFlow;

/// The fingerprints of the pairs that a search is for.
#[derive(Clone, Copy)]
pub enum PairFilter<'a> {
    /// `None` stands for any.
    Children(Option<&'a [u64]>),
    Parents(&'a [u64]),
}

struct PairSearch<'a> {
    snapshot: &'a NodeSnapshot,
    fields: &'a IdFields,
    primary_ranks: PrimaryRanks,
    rank: Rank,
    children: Option<FingerprintSet>,
    parents: Option<FingerprintSet>,
    window: Window,
    visit: &'a (dyn Fn(&[Pair]) + Sync),
}

impl NodeSnapshot {
    /// The index has the pairs of a trace ID and a request ID. Others are read from the log.
    pub fn find_pairs(
        &self,
        rank: Rank,
        filter: PairFilter<'_>,
        window: Window,
        visit: &(dyn Fn(&[Pair]) + Sync),
    ) {
        let (children, parents) = match filter {
            PairFilter::Children(children) => (children, None),
            PairFilter::Parents(parents) => (None, Some(parents)),
        };
        let fields = &self.get_fields().ids;
        let search = PairSearch {
            snapshot: self,
            fields,
            primary_ranks: PrimaryRanks::new(fields),
            rank,
            children: children.map(FingerprintSet::new),
            parents: parents.map(FingerprintSet::new),
            window,
            visit,
        };
        let kinds = match fields.get_field(rank).filter(|_| fields.has_trace_key()) {
            Some(IdField::Request) => {
                let lookup = IdLookup {
                    fingerprints: children.or(parents),
                    kinds: IdKinds::PAIRED_REQUEST,
                    window,
                };
                return self.run_lookup(
                    &lookup,
                    |group| search.search_blocks(group),
                    |task| search.scan(task),
                );
            }
            Some(IdField::ShortTrace) => get_key_kinds(fields),
            _ => 0,
        };
        let filter = fields.build_presence_filter(1 << rank);
        self.visit_matches(&filter, kinds, window, &|file, located| {
            search.add_event(file, located)
        });
    }

    pub fn find_id_presence(&self, window: Window) -> IdPresence {
        let fields = &self.get_fields().ids;
        let kinds = self.find_id_kinds(window);
        // Unread content may have pairs, and only a search for them reports its gap.
        let has_unread_content = self.findings.lock().has_unread_content(window);
        let kinds = IdKinds(kinds.0 | (IdKinds::PAIRED_REQUEST * u8::from(has_unread_content)));
        let mut presence = IdPresence::default();
        for rank in fields.list_ranks() {
            let (is_primary, is_child) = get_rank_presence(fields, rank, kinds);
            presence.primary_ranks |= RankMask::from(is_primary) << rank;
            presence.child_ranks |= RankMask::from(is_child && rank != KEY_RANK) << rank;
        }
        presence
    }

    fn find_id_kinds(&self, window: Window) -> IdKinds {
        let get_kinds =
            |times: TimeRange| times.ids.0 * u8::from(times.to_window().overlaps(window));
        let tasks = self.list_tasks(window, false);
        let scanned_kinds =
            (tasks.iter()).map(|task| self.find_times(task).map_or(u8::MAX, get_kinds));
        let extents = self.segments.iter().flat_map(|used| &used.extents);
        let indexed_kinds = extents.map(|(_, extent)| get_kinds(extent.chunk.times));
        IdKinds((scanned_kinds.chain(indexed_kinds)).fold(0, |all, kinds| all | kinds))
    }

    /// What is known of the events of `task`, or of a range that contains it.
    pub fn find_times(&self, task: &ScanTask<'_>) -> Option<TimeRange> {
        task.times.or_else(|| {
            let ranges = self.scanned_ranges.lock();
            let range = ranges.iter().find(|range| {
                range.generation == task.file.content.generation.id
                    && range.offsets.start <= task.start.offset
                    && task.end.unwrap_or(u64::MAX) <= range.offsets.end
            });
            range.map(|range| range.times)
        })
    }
}

/// The [`IdKinds`] of the events that may have a child of `child_ranks`, or a primary ID of a later field than the key.
pub fn get_linking_kinds(fields: &IdFields, child_ranks: RankMask) -> u8 {
    let is_linking = |&kind: &u8| {
        fields
            .list_ranks()
            .filter(|&rank| rank != KEY_RANK)
            .any(|rank| {
                let (is_primary, is_child) = get_rank_presence(fields, rank, IdKinds(kind));
                is_primary || is_child && child_ranks >> rank & 1 == 1
            })
    };
    match fields.has_trace_key() {
        true => (0..u8::BITS).map(|bit| 1 << bit).filter(is_linking).sum(),
        false => u8::MAX,
    }
}

/// The [`IdKinds`] of the events that have a trace ID as their key. With `--no-link`, a lone request ID is one.
fn get_key_kinds(fields: &IdFields) -> u8 {
    let is_request_key = fields.find_rank(&IdField::Request).is_none();
    IdKinds::TRACE | (IdKinds::LONE_REQUEST * u8::from(is_request_key))
}

/// Whether IDs of `rank` may be primary, and whether they may be children, in events with `kinds`.
fn get_rank_presence(fields: &IdFields, rank: Rank, kinds: IdKinds) -> (bool, bool) {
    let has = |kind| kinds.has_any(kind);
    let has_request = has(IdKinds::LONE_REQUEST | IdKinds::PAIRED_REQUEST);
    match (fields.get_field(rank), fields.has_trace_key()) {
        (Some(IdField::Trace), true) => (kinds != IdKinds::default(), false),
        (Some(IdField::Trace), false) => (has(IdKinds::TRACE), has(IdKinds::TRACE)),
        (Some(IdField::ShortTrace), true) => {
            (has(IdKinds::SHORT_TRACE), has(get_key_kinds(fields)))
        }
        (Some(IdField::ShortTrace), false) => (
            has(IdKinds::SHORT_TRACE),
            has(IdKinds::TRACE | IdKinds::SHORT_TRACE),
        ),
        (Some(IdField::Request), true) => {
            (has(IdKinds::LONE_REQUEST), has(IdKinds::PAIRED_REQUEST))
        }
        (Some(IdField::Request), false) => (has_request, has_request),
        _ => (true, true),
    }
}

impl PairSearch<'_> {
    fn is_selected(&self, parent: u64, child: u64) -> bool {
        (self.children.as_ref()).is_none_or(|children| children.contains(child))
            && (self.parents.as_ref()).is_none_or(|parents| parents.contains(parent))
    }

    fn search_blocks(&self, group: &BlockGroup<'_>) -> ControlFlow<()> {
        let (mut reader, mut pairs) = (BlockReader::default(), Vec::new());
        for block in &group.blocks {
            self.snapshot.report_progress()?;
            // The column has only the first trace ID of each row, and a scan knows which rows are hidden.
            let is_read = !block.times.ids.has_any(IdKinds::SEVERAL_TRACES)
                && !group.file.may_hide_events(block.start.offset, block.times)
                && (self.read_columns(group, block, &mut reader, &mut pairs))
                    .inspect_err(|error| group.segment.mark_damaged(error))
                    .is_ok();
            if !is_read {
                self.scan(&ScanTask::from_block(group.file, block))?;
            }
        }
        ControlFlow::Continue(())
    }

    /// `pairs` is a buffer.
    fn read_columns(
        &self,
        group: &BlockGroup<'_>,
        block: &Block,
        reader: &mut BlockReader,
        pairs: &mut Vec<Pair>,
    ) -> Result<()> {
        pairs.clear();
        let mut add_pair = |row: &PairRow| {
            if self.is_selected(row.trace, row.request) && self.window.contains(row.time) {
                pairs.push(Pair {
                    child: Id {
                        rank: self.rank,
                        fingerprint: row.request,
                    },
                    parent: Id {
                        rank: self.primary_ranks.get_rank(row.attributes),
                        fingerprint: row.trace,
                    },
                    time: row.time,
                });
            }
        };
        // The cached rows find a pair only by its child.
        let rows = match self.parents {
            Some(_) => None,
            None => self.snapshot.load_id_rows(group, block)?,
        };
        match rows {
            Some((rows, keys)) => rows.list_pairs(keys).for_each(add_pair),
            None => {
                let work = &self.snapshot.work;
                reader.load_id_columns(&group.segment.reader, work, block, group.shapes.len())?;
                visit_pairs(reader, &group.shapes, |row| add_pair(&row));
            }
        }
        (self.visit)(pairs);
        Ok(())
    }

    fn scan(&self, task: &ScanTask<'_>) -> ControlFlow<()> {
        let is_needed = |row: &RowIds| {
            let [trace, request] = row.fingerprints;
            row.kinds.has_any(IdKinds::SEVERAL_TRACES)
                || row.kinds.has_any(IdKinds::PAIRED_REQUEST) && self.is_selected(trace, request)
        };
        self.snapshot
            .scan_candidates(task, &TailFilter::Rows(&is_needed), |located| {
                if let Some(located) = located
                    && (located.event.request_id.is_some() || located.event.is_undecided())
                    && self.window.contains(located.locator.time)
                {
                    self.add_event(task.file, &located);
                }
                ControlFlow::Continue(())
            })
    }

    fn add_event(&self, file: &LogFile, located: &LocatedEvent<'_, '_>) {
        let seed = self.snapshot.shared.fingerprint_seed;
        let ids = self.fields.list_ids(seed, located.event, file.get_fields());
        let pairs = Pair::list_from_ids(self.fields, seed, &ids, located.locator.time);
        let is_selected = |pair: &Pair| {
            pair.child.rank == self.rank
                && self.is_selected(pair.parent.fingerprint, pair.child.fingerprint)
        };
        let pairs = Vec::from_iter(pairs.filter(is_selected));
        if !pairs.is_empty() {
            (self.visit)(&pairs);
        }
    }
}
