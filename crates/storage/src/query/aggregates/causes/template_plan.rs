//! Decides which cells of the template rollups a `patterns` query counts, and which times it reads from the rows and logs.

use crate::query::aggregates::rollups::{CellKey, decide_cell, has_only_cell_tests};
use crate::query::node_snapshot::NodeSnapshot;
use crate::snapshot::log_file::LogFile;
use foldhash::HashSet;
use insitu_index::codec::Result;
use insitu_index::template_rollup::{LEVEL_CLASSES, TemplateCell, TemplateDirectory};
use insitu_index::{ExtentRef, SegmentUse};
use insitu_model::causes::histogram::find_window_exponent;
use insitu_model::causes::templates::MAX_EXACT_HASH_COUNT;
use insitu_query::Micros;
use insitu_query::filter::{Filter, Target};
use insitu_query::names::is_within_name;
use insitu_query::time::{SECOND, Window};
use std::collections::{BTreeMap, BTreeSet};

/// A node with fewer sampled hashes, about 8,000 templates, is exact without knowing of the others.
const MIN_PROVISIONAL_HASH_COUNT: usize = MAX_EXACT_HASH_COUNT / 16;
/// A lossy result's buckets may be 2 to this power times as long as those of a scan, and up to 512 s, so that an hour can
/// use its slots.
const MAX_COARSENING: u8 = 2;
const MAX_COARSENED_EXPONENT: u8 = 9;
const READ_COST_PER_DIRECTORY: u64 = 100_000;

/// One table of a segment.
pub struct PlannedTable<'a> {
    pub used: &'a SegmentUse,
    pub directory: TemplateDirectory,
    /// By cell: its file, if the query counts it.
    pub cell_files: Vec<Option<&'a LogFile>>,
}

/// A cell that may have a match in the window.
struct Candidate {
    table: usize,
    cell: usize,
    /// All its events are matches.
    is_whole: bool,
}

struct CandidateExtent<'a> {
    file_index: usize,
    extent: &'a ExtentRef,
    /// `None` if a table that may have a match lacks the extent.
    cells: Option<Vec<Candidate>>,
}

struct CandidateSegment<'a> {
    used: &'a SegmentUse,
    tables: Vec<PlannedTable<'a>>,
    extents: Vec<CandidateExtent<'a>>,
}

#[derive(Default)]
pub struct TemplatePlan<'a> {
    /// Those with a cell to count.
    pub tables: Vec<PlannedTable<'a>>,
    /// A scan would find too many templates and lose some too, so lossy tables take part.
    pub is_lossy: bool,
    /// That is so only if other nodes add enough templates.
    pub is_provisional: bool,
    /// At most one more than [`MAX_EXACT_HASH_COUNT`].
    pub sampled_hashes: BTreeSet<u32>,
    /// Each cell to count lies in one histogram bucket of this exponent.
    pub exponent: u8,
    /// The segments whose matches are all in `tables` or in `remaining_parts`.
    pub segment_ids: HashSet<u64>,
    /// By the bounds of a window: the extents whose matches in that window are not in `tables`.
    pub remaining_parts: BTreeMap<(Micros, Micros), Vec<SegmentUse>>,
    /// An estimate of the indexed log in the window that no table stands for.
    pub remaining_bytes: u64,
}

/// The slot of `exponent` that has `time`.
fn find_slot(time: Micros, exponent: u8) -> Window {
    let length = SECOND << exponent;
    let since = time.saturating_sub(time.rem_euclid(length));
    Window {
        since,
        until: since.saturating_add(length),
    }
}

/// The bytes of `extent` in `window`, if its events are spread evenly.
fn estimate_bytes(extent: &ExtentRef, window: Window) -> u64 {
    let get_length = |window: Window| (window.until as f64 - window.since as f64).max(0.0);
    let times = extent.chunk.times.to_window();
    let share = get_length(times.intersect(window)) / get_length(times).max(1.0);
    (extent.chunk.get_length() as f64 * share) as u64
}

/// Whether no event of `used` has a field with the name of a label in `filter`.
fn are_labels_unambiguous(used: &SegmentUse, filter: &Filter) -> Result<bool> {
    let predicates = filter.get_predicates();
    let names = Vec::from_iter(predicates.iter().filter_map(|it| match &it.target {
        Target::Named(name) => Some(name),
        _ => None,
    }));
    if names.is_empty() {
        return Ok(true);
    }
    Ok(used.segment.decode_rollup()?.is_some_and(|rollup| {
        let is_logged =
            |name: &str| (rollup.fields.iter()).any(|it| is_within_name(&it.name, name));
        !rollup.cells.iter().any(|cell| cell.has_anonymous_fields)
            && !names.iter().any(|name| is_logged(name))
    }))
}

impl<'a> CandidateSegment<'a> {
    /// `None` if the cells of `used` cannot decide `filter`.
    fn read(
        snapshot: &'a NodeSnapshot,
        used: &'a SegmentUse,
        (filter, window): (&Filter, Window),
    ) -> Result<Option<CandidateSegment<'a>>> {
        let sources = (used.extents.iter()).map(|it| snapshot.files[it.0].get_fields());
        if !has_only_cell_tests(filter, sources) || !are_labels_unambiguous(used, filter)? {
            return Ok(None);
        }
        let extents = used.extents.iter();
        let extents = extents.filter(|it| it.1.chunk.times.to_window().overlaps(window));
        let mut extents = Vec::from_iter(extents.map(|(file_index, extent)| CandidateExtent {
            file_index: *file_index,
            extent,
            cells: Some(Vec::new()),
        }));
        let mut tables = Vec::new();
        for (class, levels) in LEVEL_CLASSES.into_iter().enumerate() {
            let may_match = |extent: &CandidateExtent<'_>| {
                let source = snapshot.files[extent.file_index].get_fields();
                let mut keys = levels.iter().map(|&level| CellKey {
                    service: None,
                    level,
                    has_anonymous_fields: false,
                });
                keys.any(|key| decide_cell(filter, key, source) != Some(false))
            };
            if !extents.iter().any(may_match) {
                continue;
            }
            let directory = TemplateDirectory::read(&used.segment, class, &snapshot.work)?;
            for extent in extents.iter_mut().filter(|extent| may_match(extent)) {
                let directory =
                    (directory.as_ref()).filter(|it| it.has_extent(extent.extent.index));
                match directory {
                    Some(directory) => {
                        let file = &snapshot.files[extent.file_index];
                        extent.add_cells((tables.len(), directory), file, (filter, window));
                    }
                    None => extent.cells = None,
                }
            }
            tables.extend(directory.map(|directory| PlannedTable {
                used,
                cell_files: vec![None; directory.cells.len()],
                directory,
            }));
        }
        Ok(Some(CandidateSegment {
            used,
            tables,
            extents,
        }))
    }

    fn list_whole_cells(&self) -> impl Iterator<Item = &TemplateCell> {
        let cells = self.extents.iter().flat_map(|it| it.cells.iter().flatten());
        (cells.filter(|it| it.is_whole)).map(|it| &self.tables[it.table].directory.cells[it.cell])
    }
}

impl CandidateExtent<'_> {
    fn add_cells(
        &mut self,
        (table, directory): (usize, &TemplateDirectory),
        file: &LogFile,
        (filter, window): (&Filter, Window),
    ) {
        let Some(candidates) = &mut self.cells else {
            return;
        };
        let [start, end] = [self.extent.index, self.extent.index + 1]
            .map(|index| (directory.cells).partition_point(|cell| (cell.extent as usize) < index));
        for (index, cell) in (start..).zip(&directory.cells[start..end]) {
            let key = CellKey {
                service: Some(cell.service.as_deref()),
                level: cell.level,
                has_anonymous_fields: false,
            };
            let (times, verdict) = (
                cell.get_times(),
                decide_cell(filter, key, file.get_fields()),
            );
            if verdict != Some(false) && times.to_window().overlaps(window) {
                candidates.push(Candidate {
                    table,
                    cell: index,
                    is_whole: verdict.is_some()
                        && window.intersect(times.to_window()) == times.to_window()
                        && !file.may_hide_events(cell.first_offset, times),
                });
            }
        }
    }
}

impl<'a> TemplatePlan<'a> {
    pub fn create(
        snapshot: &'a NodeSnapshot,
        filter: &Filter,
        window: Window,
        is_rough: bool,
    ) -> TemplatePlan<'a> {
        let segments = snapshot.segments.iter();
        let segments = Vec::from_iter(segments.filter(|used| used.window.overlaps(window)));
        let cost = segments.len() as u64 * READ_COST_PER_DIRECTORY;
        let candidates = snapshot.shared.pool.map(&segments, cost, |used| {
            (!used.segment.is_damaged() && snapshot.report_progress().is_continue())
                .then_some(())?;
            let candidate = CandidateSegment::read(snapshot, used, (filter, window));
            (candidate.inspect_err(|error| used.segment.mark_damaged(error))).ok()?
        });
        let candidates = Vec::from_iter(candidates.into_iter().flatten());
        let list_cells = || {
            candidates
                .iter()
                .flat_map(CandidateSegment::list_whole_cells)
        };
        let hashes = list_cells().flat_map(|cell| &cell.sampled_hashes);
        let hashes = HashSet::from_iter(hashes.copied());
        let mut tables = candidates.iter().flat_map(|candidate| &candidate.tables);
        let is_provisional = is_rough
            && (MIN_PROVISIONAL_HASH_COUNT..=MAX_EXACT_HASH_COUNT).contains(&hashes.len())
            && tables.any(|table| table.directory.is_lossy);
        let mut plan = TemplatePlan {
            is_lossy: is_provisional || hashes.len() > MAX_EXACT_HASH_COUNT,
            is_provisional,
            sampled_hashes: hashes.into_iter().take(MAX_EXACT_HASH_COUNT + 1).collect(),
            ..TemplatePlan::default()
        };
        // The result's buckets are at least as long as those that cover these matches.
        let times = list_cells().map(|cell| cell.get_times().to_window());
        plan.exponent = times.reduce(Window::unite).map_or(0, find_window_exponent);
        if plan.is_lossy {
            let exponents = list_cells().map(TemplateCell::find_exponent);
            let max_exponent = MAX_COARSENED_EXPONENT.min(plan.exponent + MAX_COARSENING);
            let usable = exponents.filter(|&exponent| exponent <= max_exponent);
            plan.exponent = usable.fold(plan.exponent, u8::max);
        }
        for candidate in candidates {
            plan.add_segment(snapshot, candidate, window);
        }
        let other_segments =
            (segments.iter()).filter(|it| !plan.segment_ids.contains(&it.segment.id));
        let other_extents = other_segments.flat_map(|used| &used.extents);
        plan.remaining_bytes += other_extents
            .map(|it| estimate_bytes(&it.1, window))
            .sum::<u64>();
        let extents = segments.iter().flat_map(|used| &used.extents);
        // An exact count that follows would read the rest again.
        if is_provisional
            && 2 * plan.remaining_bytes > extents.map(|it| estimate_bytes(&it.1, window)).sum()
        {
            return TemplatePlan::create(snapshot, filter, window, false);
        }
        plan
    }

    /// The part of `window` in which `cells`, those of one extent, stand for all its matches. `None` if there is none.
    fn find_counted_window(
        &self,
        cells: &[Candidate],
        tables: &[PlannedTable<'_>],
        window: Window,
    ) -> Option<Window> {
        let get_cell = |it: &Candidate| &tables[it.table].directory.cells[it.cell];
        let exponents = cells.iter().map(|it| get_cell(it).find_exponent());
        let exponent = exponents.max().unwrap_or(0);
        let has_lossy_table = cells.iter().any(|it| tables[it.table].directory.is_lossy);
        if exponent > self.exponent || has_lossy_table && !self.is_lossy {
            return None;
        }
        let mut counted = window;
        let list_times = || cells.iter().map(|it| get_cell(it).min_time);
        let bounds = list_times().min().zip(list_times().max());
        let middle = bounds.map_or(0, |(oldest, newest)| oldest.midpoint(newest));
        for cell in cells.iter().filter(|it| !it.is_whole).map(get_cell) {
            let slot = find_slot(cell.min_time, exponent);
            let is_at_start = cell.min_time < window.since || slot.until <= middle;
            match is_at_start {
                true => counted.since = counted.since.max(slot.until),
                false => counted.until = counted.until.min(slot.since),
            }
        }
        (counted.since < counted.until).then_some(counted)
    }

    fn add_segment(
        &mut self,
        snapshot: &'a NodeSnapshot,
        candidate: CandidateSegment<'a>,
        window: Window,
    ) {
        let CandidateSegment {
            used,
            mut tables,
            extents,
        } = candidate;
        let find_window = |extent: &CandidateExtent<'_>| {
            self.find_counted_window(extent.cells.as_ref()?, &tables, window)
        };
        let counted_windows = Vec::from_iter(extents.iter().map(find_window));
        if counted_windows.iter().all(Option::is_none) {
            return;
        }
        self.segment_ids.insert(used.segment.id);
        for (extent, counted) in extents.iter().zip(counted_windows) {
            let Some(counted) = counted else {
                self.add_remaining_part(used, extent, window);
                continue;
            };
            for (since, until) in [(window.since, counted.since), (counted.until, window.until)] {
                self.add_remaining_part(used, extent, Window { since, until });
            }
            for candidate in extent.cells.iter().flatten().filter(|it| it.is_whole) {
                let table = &mut tables[candidate.table];
                if counted.contains(table.directory.cells[candidate.cell].min_time) {
                    table.cell_files[candidate.cell] = Some(&snapshot.files[extent.file_index]);
                }
            }
        }
        tables.retain(|table| table.cell_files.iter().any(Option::is_some));
        self.tables.extend(tables);
    }

    fn add_remaining_part(
        &mut self,
        used: &SegmentUse,
        extent: &CandidateExtent<'_>,
        window: Window,
    ) {
        let times = extent.extent.chunk.times.to_window();
        if window.since >= window.until || !times.overlaps(window) {
            return;
        }
        self.remaining_bytes += estimate_bytes(extent.extent, window);
        let parts = self
            .remaining_parts
            .entry((window.since, window.until))
            .or_default();
        let used_extent = (extent.file_index, extent.extent.clone());
        match parts
            .last_mut()
            .filter(|last| last.segment.id == used.segment.id)
        {
            Some(last) => {
                last.extents.push(used_extent);
                last.window = last.window.unite(times);
            }
            None => parts.push(SegmentUse {
                segment: used.segment.clone(),
                extents: vec![used_extent],
                window: times,
            }),
        }
    }
}
