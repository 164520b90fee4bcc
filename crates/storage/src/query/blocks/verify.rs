//! Reads from the log the rows of a block that the index cannot decide or project.
//!
//! A row is *prefiltered* if it cannot match unless a prefilter matches in its bytes. Prefiltered rows cost
//! nothing each: their bytes are searched in bulk, and only the hits are mapped back to rows.

use super::json_member::MemberReader;
use super::output::BatchWriter;
use super::read_causes::ReadCauses;
use super::view::{BlockView, select_rows};
use crate::content::Reader;
use crate::content::located::{group_frames, parse_located_events};
use crate::query::plan::decide::PredicateMask;
use crate::query::select::block_rows::RowMatch;
use crate::query::select::selection::{Sink, Value};
use insitu_formats::{EventReader, ReadState};
use insitu_index::block::Column;
use insitu_index::codec::{IndexError, Result};
use insitu_index::error_lines::{ErrorLineReader, MIN_COPIED_LEVEL};
use insitu_index::events::Locator;
use insitu_index::sectors::get_sector;
use insitu_logfiles::ReadError;
use insitu_model::aggregate::pack_elements;
use insitu_model::store::Tuple;
use std::collections::VecDeque;
use std::ops::Range;

/// With a prefiltered row per this many bytes, reading the whole block is cheaper than listing the rows.
const DENSE_ROW_BYTES: u32 = 4 << 10;
/// Stays in the L2 cache between the kernel's copy and the search.
const SEARCH_BYTES: u32 = 128 << 10;
/// A regex whose match spans this many more bytes than its row would take quadratic time to restart in each
/// row.
const MAX_MATCH_OVERRUN: usize = 4 << 10;

/// A row, with the predicates whose prefilters match in it.
type Hit = (u32, PredicateMask);

/// A row to read. Its steps are those that it may still match.
#[derive(Clone, Copy)]
struct Pending {
    candidate: RowMatch,
    misses: PredicateMask,
}

#[derive(Default)]
pub struct Verifier {
    /// In file order.
    pending: Vec<Pending>,
    /// The predicates that are unknown for a pending row.
    open_predicates: PredicateMask,
    prefiltered_rows: Vec<RowMatch>,
    hits: Vec<Hit>,
    log: Option<(Reader, EventReader)>,
    buffer: Vec<u8>,
    error_lines: ErrorLineReader,
    /// `error_lines` has all rows to read of the current block.
    has_error_lines: bool,
    pub read_causes: ReadCauses,
    /// The rows that matched when they were parsed, and their tuples with their projected values. They are in file
    /// order, except for an aggregate.
    pub parsed_matches: Vec<RowMatch>,
    pub parsed_tuples: Vec<Tuple>,
    pub parsed_values: Vec<Value>,
}

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
enum Failure {
    Index(#[from] IndexError),
    Log(#[from] ReadError),
}

impl Verifier {
    pub fn clear(&mut self) {
        self.pending.clear();
        self.open_predicates = 0;
        self.parsed_matches.clear();
        self.parsed_tuples.clear();
        self.parsed_values.clear();
    }

    pub fn add_row(
        &mut self,
        candidate: RowMatch,
        misses: PredicateMask,
        open_predicates: PredicateMask,
    ) {
        self.pending.push(Pending { candidate, misses });
        self.open_predicates |= open_predicates;
    }

    /// Decides the pending and the prefiltered rows. Those that match without a parse are added to `matches`.
    ///
    /// The parsed values of a block can take 10 MB on each thread of each query, so `sink` gets those of an aggregate
    /// after each read. It then has some of the block's matches even if the block fails.
    pub fn verify_rows(
        &mut self,
        view: &mut BlockView<'_>,
        matches: &mut Vec<RowMatch>,
        output: &mut BatchWriter<'_>,
        sink: &dyn Sink,
    ) -> Result<()> {
        if self.pending.is_empty() && view.task.prefiltered_count == 0 {
            return Ok(());
        }
        // Prefiltered rows need their times only after a hit, which a sector of an ID nearly always has.
        view.load_columns(
            if self.pending.is_empty() && view.task.sector_tables.is_none() {
                &[Column::Starts]
            } else {
                &[Column::Starts, Column::Times]
            },
        )?;
        self.pending.sort_by_key(|pending| pending.candidate.row);
        let match_count = matches.len();
        let mut reads = VecDeque::from(self.list_reads(view)?);
        let is_aggregate = view
            .plan
            .decider
            .predicates
            .selection
            .projection
            .aggregate
            .is_some();
        while let Some(rows) = reads.pop_front() {
            if is_aggregate && self.parsed_tuples.len() >= sink.get_batch_length() {
                self.parsed_matches.clear();
                output.batch.tuples.append(&mut self.parsed_tuples);
                output.batch.values.append(&mut self.parsed_values);
                if output.batch.flush(view.task.file, sink).is_break() {
                    break;
                }
            }
            match self.verify_range(view, rows.clone(), matches, output) {
                Ok(()) => {}
                // The copy that copytruncate has made may end within `rows`.
                Err(Failure::Log(ReadError::Gone))
                    if rows.len() > 1 && !view.block.has_shared_frames =>
                {
                    let middle = rows.start.midpoint(rows.end);
                    reads.push_front(middle..rows.end);
                    reads.push_front(rows.start..middle);
                }
                Err(Failure::Index(error)) => return Err(error),
                Err(Failure::Log(error)) => {
                    view.snapshot.findings.lock().add_error(
                        view.task.file,
                        view.task.window,
                        &error,
                    );
                    break;
                }
            }
        }
        if match_count > 0 && matches.len() > match_count {
            matches.sort_by_key(|found| found.row);
        }
        Ok(())
    }

    /// The ranges of rows to read, one read each.
    fn list_reads(&mut self, view: &BlockView<'_>) -> Result<Vec<Range<usize>>> {
        let (rows, block, task) = (view.get_rows(), view.block, view.task);
        self.has_error_lines = false;
        if block.has_shared_frames {
            return Ok(Vec::from_iter(Some(0..rows.starts.len())));
        }
        let is_dense = task.prefiltered_count.saturating_mul(DENSE_ROW_BYTES) >= block.length
            && task.sector_tables.is_none();
        let may_use_copy = block.error_lines.get_size() > 0 && task.file.agrees_with_index();
        let needed_rows = match is_dense && !may_use_copy {
            true => Vec::new(),
            false => self.list_needed_rows(view),
        };
        self.has_error_lines = may_use_copy && self.load_error_lines(view, &needed_rows)?;
        let mut reads = Vec::new();
        if self.has_error_lines {
            reads.extend(needed_rows.iter().map(|&row| row..row + 1));
        } else if is_dense {
            let mut start = 0;
            while let Some(&offset) = rows.starts.get(start) {
                let count =
                    rows.starts[start..].partition_point(|&next| next - offset < SEARCH_BYTES);
                reads.push(start..start + count);
                start += count;
            }
        } else {
            let mut rest = needed_rows.as_slice();
            while !rest.is_empty() {
                let (count, _) = group_frames(rest.iter().map(|&row| rows.get_frames(row, block)));
                reads.push(rest[0]..rest[count - 1] + 1);
                rest = &rest[count..];
            }
        }
        Ok(reads)
    }

    /// The pending and the prefiltered rows that may match in their sector, in file order.
    fn list_needed_rows(&mut self, view: &BlockView<'_>) -> Vec<usize> {
        let (rows, task) = (view.get_rows(), view.task);
        let prefiltered_shapes = if task.prefiltered_count > 0 {
            rows.shapes.as_slice()
        } else {
            &[]
        };
        let get_steps = |shape| view.table.get_prefiltered_steps(shape);
        select_rows(
            prefiltered_shapes,
            &mut self.prefiltered_rows,
            |shape| get_steps(shape) != 0,
            get_steps,
        );
        let pending = self.pending.iter().map(|pending| &pending.candidate);
        let candidates = self.prefiltered_rows.iter().chain(pending);
        let mut needed_rows = Vec::from_iter(candidates.map(|candidate| candidate.row as usize));
        if let Some(tables) = &task.sector_tables {
            needed_rows.retain(|&row| {
                let table = &view.plan.tables[tables[get_sector(rows.starts[row]) as usize]];
                table.verdicts[rows.shapes[row] as usize].get_possible() != 0
            });
        }
        needed_rows.sort();
        needed_rows
    }

    /// Whether the block's page of error lines has all `needed_rows`. Reads it only if they are all errors.
    fn load_error_lines(&mut self, view: &BlockView<'_>, needed_rows: &[usize]) -> Result<bool> {
        let (rows, shapes) = (view.get_rows(), view.plan.decider.get_shapes());
        let is_error = |&row: &usize| {
            shapes[rows.shapes[row] as usize].attributes.level >= Some(MIN_COPIED_LEVEL)
        };
        if needed_rows.is_empty() || !needed_rows.iter().all(is_error) {
            return Ok(false);
        }
        let (reader, work) = (&view.plan.segment.reader, &view.snapshot.work);
        (self.error_lines).load_page(reader, view.block.error_lines, work)?;
        let find_row = |&row: &usize| {
            self.error_lines
                .find_bytes(rows.get_frames(row, view.block))
        };
        Ok(needed_rows.iter().all(|row| find_row(row).is_some()))
    }

    fn verify_range(
        &mut self,
        view: &mut BlockView<'_>,
        range: Range<usize>,
        matches: &mut Vec<RowMatch>,
        output: &mut BatchWriter<'_>,
    ) -> std::result::Result<(), Failure> {
        let (file, block, decider) = (view.task.file, view.block, &view.plan.decider);
        let open_log = || {
            (
                file.content.open_reader(&view.snapshot.work),
                file.content.create_parser(ReadState::default()),
            )
        };
        let (reader, parser) = self.log.get_or_insert_with(open_log);
        let [first, last] =
            [range.start, range.end - 1].map(|row| view.get_rows().get_frames(row, block));
        let predicates = self.open_predicates | view.task.prefiltered_predicates;
        let find_copy = || self.error_lines.find_bytes(first.start..last.end);
        let bytes = match self.has_error_lines.then(find_copy).flatten() {
            Some(bytes) => bytes,
            None => {
                let bytes = reader.read_range(first.start..last.end, &mut self.buffer)?;
                self.read_causes.add_read(view, predicates, bytes.len());
                bytes
            }
        };
        let searched = find_hits(view, range.clone(), bytes, predicates, &mut self.hits);
        let pending = [range.start, range.end].map(|row| {
            self.pending
                .partition_point(|pending| (pending.candidate.row as usize) < row)
        });
        let candidates = list_candidates(view, &self.pending[pending[0]..pending[1]], &self.hits)?;
        let mut parsed_rows =
            apply_misses(view, candidates, (searched, &self.hits), matches, output);
        if let Some(reader) = output
            .member_reader
            .as_mut()
            .filter(|_| !block.has_shared_frames)
        {
            parsed_rows.retain(|&row| {
                let Some((tuple, value)) =
                    read_member(view, reader, row as usize, bytes, first.start)
                else {
                    return true;
                };
                self.parsed_matches.push(RowMatch { row, steps: 1 });
                self.parsed_tuples.push(tuple);
                self.parsed_values.push(value);
                false
            });
        }
        let get_locator = |&row: &u32| {
            view.get_rows()
                .get_locator(row as usize, block, decider.get_shapes())
        };
        let locators: Vec<Locator> = parsed_rows.iter().map(get_locator).collect();
        let selection = decider.predicates.selection;
        Ok(parse_located_events(
            parser,
            bytes,
            first.start,
            &locators,
            |index, located| {
                let tuples = &mut self.parsed_tuples;
                if (view.snapshot).add_parsed_event(
                    selection,
                    file,
                    &located,
                    tuples,
                    &mut self.parsed_values,
                ) {
                    self.parsed_matches.push(RowMatch {
                        row: parsed_rows[index],
                        steps: tuples[tuples.len() - 1].steps,
                    });
                }
            },
        )?)
    }
}

/// The tuple and the value of `row`, if it certainly matches and `reader` finds that value. `bytes` start at `offset`.
#[inline]
fn read_member(
    view: &mut BlockView<'_>,
    reader: &mut MemberReader<'_>,
    row: usize,
    bytes: &[u8],
    offset: u64,
) -> Option<(Tuple, Value)> {
    let id = view.get_rows().shapes[row] as usize;
    (view.table.verdicts[id].matched != 0 || view.decide_row(row, 0).matched != 0).then_some(())?;
    let (rows, shape) = (view.get_rows(), &view.plan.decider.get_shapes()[id]);
    let frames = rows.get_frames(row, view.block);
    let line = &bytes[(frames.start - offset) as usize..(frames.end - offset) as usize];
    let value = reader.read_value(shape, view.plan.projections.indexes[id] as usize, line)?;
    let tuple = Tuple {
        fingerprint: 0,
        time: rows.times[row],
        steps: 1,
        resolution: shape.attributes.resolution,
        origin: Default::default(),
    };
    Some((tuple, pack_elements(std::iter::once(value))))
}

/// `pending` and the prefiltered rows among `hits`, in file order.
fn list_candidates(
    view: &mut BlockView<'_>,
    pending: &[Pending],
    hits: &[Hit],
) -> Result<Vec<Pending>> {
    let mut candidates = pending.to_vec();
    let get_prefiltered_steps = |view: &BlockView<'_>, row: u32| {
        view.table
            .get_prefiltered_steps(view.get_rows().shapes[row as usize] as usize)
    };
    if hits
        .iter()
        .any(|&(row, _)| get_prefiltered_steps(view, row) != 0)
    {
        view.load_columns(&view.list_output_columns())?;
        for &(row, _) in hits {
            let steps = get_prefiltered_steps(view, row) & view.get_steps_in_window(row as usize);
            candidates.extend((steps != 0).then_some(Pending {
                candidate: RowMatch { row, steps },
                misses: 0,
            }));
        }
        candidates.sort_by_key(|pending| pending.candidate.row);
    }
    Ok(candidates)
}

/// Decides `candidates` from the `searched` predicates that have no hit in them. Adds those that match to
/// `matches`, and returns the rows that still need a parse.
fn apply_misses(
    view: &mut BlockView<'_>,
    candidates: Vec<Pending>,
    (searched, hits): (PredicateMask, &[Hit]),
    matches: &mut Vec<RowMatch>,
    output: &mut BatchWriter<'_>,
) -> Vec<u32> {
    let (mut parsed_rows, mut hits) = (Vec::new(), hits.iter().peekable());
    for Pending {
        candidate: RowMatch { row, steps },
        misses,
    } in candidates
    {
        while hits.next_if(|hit| hit.0 < row).is_some() {}
        let new_misses = searched & !hits.next_if(|hit| hit.0 == row).map_or(0, |hit| hit.1);
        if new_misses != 0 {
            let verdict = view.decide_row(row as usize, misses | new_misses);
            if verdict.get_possible() & steps == 0 {
                continue;
            }
            if verdict.unknown & steps == 0
                && output.is_projected(view.get_rows().shapes[row as usize])
            {
                matches.push(RowMatch {
                    row,
                    steps: verdict.matched & steps,
                });
                continue;
            }
        }
        parsed_rows.push(row);
    }
    parsed_rows
}

/// Replaces `hits` with the rows of `range` in which a prefilter of `predicates` matches, in order. `bytes`
/// are the frames of those rows. Returns the predicates whose hits are complete.
fn find_hits(
    view: &BlockView<'_>,
    range: Range<usize>,
    bytes: &[u8],
    predicates: PredicateMask,
    hits: &mut Vec<Hit>,
) -> PredicateMask {
    let starts = &view.get_rows().starts[range.clone()];
    let searched = view.plan.decider.find_searchable(predicates);
    hits.clear();
    for index in (0..PredicateMask::BITS as usize).filter(|index| searched >> index & 1 == 1) {
        let Some((prefilter, _)) = view.plan.decider.get_prefilter(index) else {
            continue;
        };
        let get_position = |row: usize| {
            starts
                .get(row)
                .map_or(bytes.len(), |start| (start - starts[0]) as usize)
        };
        let mut row = 0;
        while row < starts.len()
            && let Some(found) = prefilter.find(bytes, get_position(row))
        {
            let is_ambiguous = view.block.has_shared_frames;
            if !is_ambiguous {
                row += starts[row..]
                    .partition_point(|start| (start - starts[0]) as usize <= found.start)
                    - 1;
            }
            let end = if is_ambiguous || found.end > get_position(row + 1) + MAX_MATCH_OVERRUN {
                starts.len()
            } else {
                row + 1
            };
            hits.extend((row..end).map(|row| ((range.start + row) as u32, 1 << index)));
            row = end;
        }
    }
    if !searched.is_power_of_two() {
        hits.sort_by_key(|hit| hit.0);
        hits.dedup_by(|next, kept| {
            kept.1 |= if next.0 == kept.0 { next.1 } else { 0 };
            next.0 == kept.0
        });
    }
    searched
}
