//! Answers counts and aggregates from a segment's rollup, and leaves the slots that it cannot answer to a plan.

use crate::query::select::selection::{Batch, Demand, Selection, Sink, Value};
use crate::snapshot::log_file::LogFile;
use foldhash::HashMap;
use insitu_index::SegmentUse;
use insitu_index::codec::Result;
use insitu_index::rollup::{Cell, CellService, FieldSketch, Rollup, SLOT_LENGTH};
use insitu_model::aggregate::{AggregateSpec, Sketch, pack_elements};
use insitu_model::store::Work;
use insitu_query::filter::{Filter, SourceFields, Target, Test};
use insitu_query::names::{is_same_name, is_within_name};
use insitu_query::time::Window;
use insitu_query::{Level, Micros};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

/// Each window needs a plan of its own, so with more, one plan for the whole segment is faster.
const MAX_REMAINING_WINDOW_COUNT: usize = 6;

/// The matches of one file, bucket, service and level.
struct Group {
    /// Any of its cells.
    cell_index: usize,
    min_time: Micros,
    count: u64,
    values: FieldSketch,
}

/// What a segment's rollup has of a selection's matches.
pub struct RollupMatches {
    rollup: Rollup,
    /// By the index of their file.
    groups: BTreeMap<usize, Vec<Group>>,
    /// They contain all other matches, and none of these.
    pub remaining_windows: Vec<Window>,
}

/// Whether `target` has one value in a cell, if no event has a field of its name. An event's own field is rarely a label of
/// one of `sources` too.
fn is_cell_target<'a>(
    target: &Target,
    mut sources: impl Iterator<Item = &'a SourceFields>,
) -> bool {
    matches!(
        target,
        Target::Level | Target::Service | Target::Node | Target::Path
    ) || sources.any(|source| target.is_label_of(source))
}

/// Whether a [`CellKey`] can decide `filter` for files with `sources`, if no event has a field with the name of a label.
pub fn has_only_cell_tests<'a>(
    filter: &Filter,
    sources: impl Iterator<Item = &'a SourceFields> + Clone,
) -> bool {
    filter.get_predicates().iter().all(|predicate| {
        is_cell_target(&predicate.target, sources.clone())
            && !matches!(predicate.test, Test::LoggedMessage(_))
    })
}

/// What the events of a cell have in common.
#[derive(Clone, Copy)]
pub struct CellKey<'a> {
    /// As the events name it. `None` if the rollup does not know it.
    pub service: Option<Option<&'a [u8]>>,
    pub level: Option<Level>,
    pub has_anonymous_fields: bool,
}

impl CellKey<'_> {
    fn from_cell<'a>(rollup: &'a Rollup, cell: &Cell) -> CellKey<'a> {
        CellKey {
            service: match cell.service {
                CellService::Absent => Some(None),
                CellService::Listed(index) => Some(Some(&rollup.services[index as usize])),
                CellService::Unknown => None,
            },
            level: cell.level,
            has_anonymous_fields: cell.has_anonymous_fields,
        }
    }
}

/// The value of a target that passes [`is_cell_target`]. `None` if the rollup does not know it.
fn find_cell_value<'a>(
    target: &Target,
    cell: CellKey<'a>,
    source: &'a SourceFields,
) -> Option<Option<&'a [u8]>> {
    match (target, cell.service) {
        (Target::Level, _) => Some(cell.level.map(|level| level.as_str().as_bytes())),
        (Target::Service, None | Some(Some(_))) => cell.service,
        (Target::Named(_), _) if cell.has_anonymous_fields => None,
        _ => Some(target.get_source_value(source)),
    }
}

pub fn decide_cell(filter: &Filter, cell: CellKey<'_>, source: &SourceFields) -> Option<bool> {
    filter.evaluate(&mut |predicate| {
        let value = find_cell_value(&predicate.target, cell, source)?;
        Some(value.is_some_and(|value| predicate.test.matches(value)))
    })
}

/// The name of the summed field, and the targets of the groups.
fn split_targets<'a>(selection: &'a Selection<'_>) -> Option<(Option<&'a str>, &'a [Target])> {
    let projection = &selection.projection;
    let has_value = (projection.aggregate).is_some_and(|spec| spec.value.is_some());
    match &projection.targets[..] {
        targets if !has_value => Some((None, targets)),
        [Target::Named(name), keys @ ..] => Some((Some(name), keys)),
        _ => None,
    }
}

/// Whether a rollup may have all that `sink` needs of some of the matches of `selection` in `used`.
fn may_use_rollup(used: &SegmentUse, selection: &Selection<'_>, sink: &dyn Sink) -> bool {
    let [(_, window)] = selection.steps[..] else {
        return false;
    };
    let overlap = window.intersect(used.window);
    let is_served = match selection.projection.aggregate {
        Some(spec) => spec.step.is_none_or(|step| step % SLOT_LENGTH == 0),
        None => sink.get_demand(used.window) == Demand::Counts,
    };
    is_served
        && (overlap == used.window || overlap.until.saturating_sub(overlap.since) >= SLOT_LENGTH)
        && (selection.ids.is_none() && selection.visit.is_none())
        && (selection.id_kinds == 0 && selection.undecided_aspects == 0)
        && !selection.projection.has_field_names()
}

/// By cell: the values of the field `name`. `None` if the rollup lacks them.
fn read_values(
    used: &SegmentUse,
    rollup: &Rollup,
    (name, spec): (&str, &AggregateSpec),
    work: &Work,
) -> Result<Option<HashMap<usize, FieldSketch>>> {
    let mut cells: HashMap<usize, FieldSketch> = HashMap::default();
    for field in (rollup.fields.iter()).filter(|field| is_same_name(&field.name, name)) {
        let Some(section) = field.sketches else {
            return Ok(None);
        };
        let has_other_unit = field.duration_unit != spec.get_duration_unit();
        rollup.read_sketches(&used.segment.reader, section, work, |index, mut values| {
            values.is_incomplete |= values.kinds.has_durations && has_other_unit;
            cells.entry(index).or_default().merge(values);
        })?;
    }
    Ok(Some(cells))
}

/// Replaces the cells of the slots in which `window` cuts a possible match with cells that it contains, if the segment has them.
fn replace_cut_cells(
    rollup: &mut Rollup,
    (files, work): (&[LogFile], &Work),
    used: &SegmentUse,
    (filter, window): (&Filter, Window),
) -> Result<()> {
    let may_match = |cell: &Cell| {
        used.find_file(cell.first_block).is_some_and(|index| {
            decide_cell(
                filter,
                CellKey::from_cell(rollup, cell),
                files[index].get_fields(),
            ) != Some(false)
        })
    };
    let is_cut = |cell: &&Cell| {
        let times = cell.get_times().to_window();
        times.overlaps(window) && window.intersect(times) != times && may_match(cell)
    };
    let slots = BTreeSet::from_iter(rollup.cells.iter().filter(is_cut).map(Cell::get_slot));
    let slots = Vec::from_iter(slots);
    let reader = &used.segment.reader;
    if let Some(cells) = rollup.read_cut_cells(reader, (&slots, window), may_match, work)? {
        rollup
            .cells
            .retain(|cell| !slots.contains(&cell.get_slot()));
        rollup.cells.extend(cells);
    }
    Ok(())
}

/// The parts of `window` in each run of consecutive `slots`.
fn list_slot_windows(slots: &BTreeSet<i64>, window: Window) -> Vec<Window> {
    let slots = Vec::from_iter(slots.iter().copied());
    let create_window = |run: &[i64]| {
        window.intersect(Window {
            since: run[0].saturating_mul(SLOT_LENGTH),
            until: (run[run.len() - 1] + 1).saturating_mul(SLOT_LENGTH),
        })
    };
    let runs = slots.chunk_by(|slot, next| slot + 1 == *next);
    runs.map(create_window).collect()
}

impl RollupMatches {
    /// `None` if the rollup of `used` cannot serve `selection`. `files` are those of the snapshot.
    pub fn find(
        (files, work): (&[LogFile], &Work),
        used: &SegmentUse,
        selection: &Selection<'_>,
        sink: &dyn Sink,
    ) -> Result<Option<RollupMatches>> {
        let targets = split_targets(selection).filter(|_| may_use_rollup(used, selection, sink));
        let Some((summed_name, keys)) = targets else {
            return Ok(None);
        };
        let (filter, window) = selection.steps[0];
        let predicates = filter.get_predicates();
        let targets = || predicates.iter().map(|it| &it.target).chain(keys);
        let list_sources = || used.extents.iter().map(|it| files[it.0].get_fields());
        // A label is a summand where the event has no such field.
        let is_label = |target: &Target| list_sources().any(|source| target.is_label_of(source));
        if !has_only_cell_tests(filter, list_sources())
            || !keys.iter().all(|key| is_cell_target(key, list_sources()))
            || summed_name.is_some() && is_label(&selection.projection.targets[0])
        {
            return Ok(None);
        }
        let Some(mut rollup) = used.segment.decode_rollup()? else {
            return Ok(None);
        };
        let is_logged = |target: &Target| match target {
            Target::Named(name) => (rollup.fields.iter()).any(|it| is_within_name(&it.name, name)),
            _ => false,
        };
        if targets().any(is_logged) {
            return Ok(None);
        }
        let spec = selection.projection.aggregate;
        let values = match summed_name.zip(spec) {
            Some(field) => read_values(used, &rollup, field, work)?,
            None => Some(HashMap::default()),
        };
        let Some(mut values) = values else {
            return Ok(None);
        };

        if summed_name.is_none() {
            replace_cut_cells(&mut rollup, (files, work), used, (filter, window))?;
        }
        let get_bucket = |time| spec.and_then(|spec| spec.get_bucket(time));
        let (mut matching_cells, mut remaining_slots) = (Vec::new(), BTreeSet::new());
        for (index, cell) in rollup.cells.iter().enumerate() {
            let times = cell.get_times().to_window();
            let Some(file_index) = used.find_file(cell.first_block) else {
                continue;
            };
            let file = &files[file_index];
            let source = file.get_fields();
            let verdict = match times.overlaps(window) {
                true => decide_cell(filter, CellKey::from_cell(&rollup, cell), source),
                false => Some(false),
            };
            if verdict == Some(false) {
                continue;
            }
            let is_answered = verdict.is_some()
                && window.intersect(times) == times
                && get_bucket(times.since) == get_bucket(times.until - 1)
                && !file.may_hide_events(cell.first_offset, cell.get_times())
                && (keys.iter()).all(|key| {
                    find_cell_value(key, CellKey::from_cell(&rollup, cell), source).is_some()
                })
                && !(summed_name.is_some() && cell.has_anonymous_fields)
                && values.get(&index).is_none_or(|it| !it.is_incomplete);
            match is_answered {
                true => matching_cells.push((file_index, index)),
                false => drop(remaining_slots.insert(cell.get_slot())),
            }
        }
        let remaining_windows = list_slot_windows(&remaining_slots, window);
        if remaining_windows.len() > MAX_REMAINING_WINDOW_COUNT {
            return Ok(None);
        }

        let mut groups: BTreeMap<usize, Vec<Group>> = BTreeMap::new();
        let mut group_indexes = HashMap::default();
        for (file_index, cell_index) in matching_cells {
            let cell = &rollup.cells[cell_index];
            if remaining_slots.contains(&cell.get_slot()) {
                continue;
            }
            let file_groups = groups.entry(file_index).or_default();
            let bucket = get_bucket(cell.min_time);
            let key = (file_index, bucket, cell.service, cell.level);
            let group_index = *group_indexes.entry(key).or_insert_with(|| {
                file_groups.push(Group {
                    cell_index,
                    min_time: cell.min_time,
                    count: 0,
                    values: FieldSketch::default(),
                });
                file_groups.len() - 1
            });
            let group = &mut file_groups[group_index];
            group.min_time = group.min_time.min(cell.min_time);
            group.count = group.count.saturating_add(cell.row_count);
            if let Some(values) = values.remove(&cell_index) {
                group.values.merge(values);
            }
        }
        Ok(Some(RollupMatches {
            rollup,
            groups,
            remaining_windows,
        }))
    }

    /// The arguments are those of [`Self::find`].
    pub fn add_to_sink(self, files: &[LogFile], selection: &Selection<'_>, sink: &dyn Sink) {
        let (summed_name, keys) = split_targets(selection).unwrap_or_default();
        let mut batch = Batch::default();
        for (file_index, groups) in self.groups {
            let file = &files[file_index];
            if selection.projection.aggregate.is_none() {
                file.has_matches.store(true, Ordering::Relaxed);
                let counts = groups.iter().map(|group| group.count);
                sink.add_counts(&[counts.fold(0, u64::saturating_add)]);
                continue;
            }
            for group in groups {
                let cell = CellKey::from_cell(&self.rollup, &self.rollup.cells[group.cell_index]);
                let pack_value = |key: &Target| -> Value {
                    let value = find_cell_value(key, cell, file.get_fields());
                    pack_elements(value.flatten().into_iter())
                };
                batch.values.extend(summed_name.map(|_| None));
                batch.values.extend(keys.iter().map(pack_value));
                batch.value_kinds.merge(group.values.kinds);
                let sketch = Some(group.values.sketch).filter(|it| *it != Sketch::default());
                batch.sketches.push(sketch);
                batch.add_group(group.min_time, group.count);
            }
            if batch.flush(file, sink).is_break() {
                return;
            }
        }
    }
}
