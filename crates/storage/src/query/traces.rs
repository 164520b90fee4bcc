//! Reads the events of given traces.

use super::NodeSnapshot;
use super::lines::create_line;
use super::scan::{ScanTask, get_task_bytes};
use super::select::{Projection, Selection};
use crate::content::LocatedEvent;
use crate::index::block::{Block, FingerprintSet, TraceLookup};
use crate::index::codec::Result;
use crate::index::directory::{Entry, get_key};
use crate::index::segment::{Segment, ShapeTable};
use crate::index::trace_directory::group_by_directory;
use crate::layout::{LogFile, SegmentUse};
use crate::located::LocatedReader;
use crate::pool::{COMPRESSED_BLOCK_COST, Cost};
use insitu_model::record::Line;
use insitu_model::store::StepScan;
use insitu_query::time::Window;
use std::ops::ControlFlow;
use std::sync::Arc;

/// Includes a share for a read from the disk, so that a search of many segments overlaps its reads.
const SEGMENT_COST: Cost = 40_000;
const KEY_COST: Cost = 1_000;
/// Searching a block, and reading and parsing about a dozen of its lines.
const BLOCK_COST: Cost = 120_000;
/// Each group opens its file and trains a parser.
const GROUP_COST: Cost = 8 * BLOCK_COST;
/// Lines are emitted when they have this many bytes.
const BATCH_BYTES: usize = 256 << 10;

pub type EmitLines<'a> = &'a (dyn Fn(Vec<(u64, Line)>) -> ControlFlow<()> + Sync);

struct TraceSearch<'a> {
    snapshot: &'a NodeSnapshot,
    fingerprints: FingerprintSet,
    window: Window,
    selection: Selection<'a>,
    emit: EmitLines<'a>,
}

/// Blocks of one file that the trace directory names, in file order.
struct BlockGroup<'a> {
    segment: &'a Segment,
    table: Arc<ShapeTable>,
    file: &'a LogFile,
    blocks: Vec<Block>,
}

/// Lines that are not emitted yet, each with its trace's fingerprint.
#[derive(Default)]
struct PendingLines {
    lines: Vec<(u64, Line)>,
    byte_count: usize,
}

impl NodeSnapshot {
    pub(super) fn read_trace_lines(
        &self,
        fingerprints: &[u64],
        window: Window,
        steps: &[StepScan],
        emit: EmitLines<'_>,
    ) {
        let mut keys: Vec<u32> = fingerprints.iter().copied().map(get_key).collect();
        keys.sort_unstable();
        let search = TraceSearch {
            snapshot: self,
            fingerprints: FingerprintSet::new(fingerprints),
            window,
            selection: Selection::from_steps(steps, Projection::default()),
            emit,
        };
        let mut scan_tasks = self.list_scan_tasks(window);
        let segments = self.look_up_traces(&keys, window, &mut scan_tasks);
        let cost = segments.len() as Cost * SEGMENT_COST;
        let results = self.shared.pool.map(&segments, cost, |(used, entries)| {
            search.find_blocks(used, entries)
        });
        let mut groups = Vec::new();
        for ((used, _), result) in segments.iter().zip(results) {
            match result {
                Ok(segment_groups) => groups.extend(segment_groups),
                Err(error) => scan_tasks.extend(self.replace_by_scans(used, window, &error)),
            }
        }
        let cost = groups.iter().map(BlockGroup::estimate_cost).sum();
        if self
            .shared
            .pool
            .run(&groups, cost, |group| search.read_blocks(group))
            .is_continue()
        {
            let cost = scan_tasks.iter().map(ScanTask::estimate_cost).sum();
            let _ = self
                .shared
                .pool
                .run(&scan_tasks, cost, |task| search.scan(task));
        }
    }

    /// The segments in `window` that have one of `keys`, each with its entries. Adds those whose directory
    /// is damaged to `scan_tasks`.
    fn look_up_traces<'a>(
        &'a self,
        keys: &[u32],
        window: Window,
        scan_tasks: &mut Vec<ScanTask<'a>>,
    ) -> Vec<(&'a SegmentUse, Vec<Entry>)> {
        let segments = self
            .segments
            .iter()
            .filter(|used| used.window.overlaps(window));
        let groups = group_by_directory(segments, |used| used.get_trace_directory());
        let cost = groups.len() as Cost * (SEGMENT_COST + keys.len() as Cost * KEY_COST);
        let results = self.shared.pool.map(&groups, cost, |members| {
            members[0]
                .get_trace_directory()
                .find_entries(keys, &self.work)
        });
        let mut found = Vec::new();
        for (members, result) in groups.iter().zip(results) {
            for &used in members {
                match &result {
                    Ok(entries) => {
                        found.push((used, used.get_trace_directory().select_entries(entries)))
                    }
                    Err(error) => scan_tasks.extend(self.replace_by_scans(used, window, error)),
                }
            }
        }
        found.retain(|(_, entries)| !entries.is_empty());
        found
    }
}

impl BlockGroup<'_> {
    fn estimate_cost(&self) -> Cost {
        self.blocks.len() as Cost
            * if self.file.content.generation.is_compressed {
                COMPRESSED_BLOCK_COST
            } else {
                BLOCK_COST
            }
    }
}

impl<'a> TraceSearch<'a> {
    fn find_blocks(&self, used: &'a SegmentUse, entries: &[Entry]) -> Result<Vec<BlockGroup<'a>>> {
        let (
            NodeSnapshot {
                shared,
                work,
                files,
                ..
            },
            segment,
        ) = (self.snapshot, &*used.segment);
        let mut indexes: Vec<u32> = entries.iter().map(|entry| entry.get_block()).collect();
        indexes.sort_unstable();
        indexes.dedup();
        let mut groups: Vec<BlockGroup<'a>> = Vec::new();
        let (blocks, table) = (
            shared.index.load_block_table(segment, work)?,
            shared.index.load_shape_table(segment, work)?,
        );
        for index in indexes {
            let position = used
                .extents
                .partition_point(|(_, extent)| extent.blocks.end <= index);
            let Some((file_index, _)) = used
                .extents
                .get(position)
                .filter(|(_, extent)| extent.blocks.start <= index)
            else {
                continue;
            };
            let (file, block) = (&files[*file_index], blocks[index as usize].clone());
            if !block.times.to_window().overlaps(self.window) {
                continue;
            }
            let has_capacity = |group: &BlockGroup<'_>| {
                let distance = block
                    .start
                    .offset
                    .checked_sub(group.blocks[group.blocks.len() - 1].get_range().end);
                std::ptr::eq(group.file, file)
                    && distance.is_some()
                    && (group.estimate_cost() < GROUP_COST || get_task_bytes(file) == u64::MAX)
            };
            match groups.last_mut() {
                Some(group) if has_capacity(group) => group.blocks.push(block),
                _ => groups.push(BlockGroup {
                    segment,
                    table: table.clone(),
                    file,
                    blocks: vec![block],
                }),
            }
        }
        Ok(groups)
    }

    fn read_blocks(&self, group: &BlockGroup<'_>) -> ControlFlow<()> {
        let (file, shapes, work) = (
            group.file,
            &group.table.dictionary.shapes,
            &self.snapshot.work,
        );
        let (mut lookup, mut output) = (TraceLookup::default(), PendingLines::default());
        let mut reader = LocatedReader::new(&file.content, work);
        for block in &group.blocks {
            self.snapshot.report_progress()?;
            match lookup.find_events(
                (&group.segment.reader, work),
                (block, shapes),
                &self.fingerprints,
            ) {
                Ok(mut locators) => {
                    locators.retain(|locator| {
                        locator.offset >= file.visible_start && self.window.contains(locator.time)
                    });
                    self.snapshot
                        .read_events(file, &mut reader, &locators, |located| {
                            self.add_line(file, &located, &mut output)
                        });
                    self.flush(&mut output, BATCH_BYTES)?;
                }
                Err(error) => {
                    group.segment.mark_damaged(&error);
                    self.scan(&ScanTask::from_block(file, block))?;
                }
            }
        }
        self.flush(&mut output, 0)
    }

    fn scan(&self, task: &ScanTask<'_>) -> ControlFlow<()> {
        let mut output = PendingLines::default();
        self.snapshot.scan(task, |located| {
            let Some(located) = located else {
                return self.flush(&mut output, BATCH_BYTES);
            };
            if self.window.contains(located.locator.time) {
                self.add_line(task.file, &located, &mut output);
            }
            ControlFlow::Continue(())
        })?;
        self.flush(&mut output, 0)
    }

    fn add_line(&self, file: &LogFile, located: &LocatedEvent<'_, '_>, output: &mut PendingLines) {
        if let Some(fingerprint) = self
            .snapshot
            .get_fingerprint(located.event)
            .filter(|&value| self.fingerprints.contains(value))
        {
            let steps = self.selection.match_event(located, file.get_fields());
            self.snapshot.add_event_notices(file, located);
            output.lines.push((
                fingerprint,
                Line {
                    steps,
                    ..create_line(file, located)
                },
            ));
            output.byte_count += located.event.raw.len() + size_of::<Line>();
        }
    }

    /// Emits the lines of `output` if they have more than `min_bytes`.
    fn flush(&self, output: &mut PendingLines, min_bytes: usize) -> ControlFlow<()> {
        if output.byte_count > min_bytes {
            (self.emit)(std::mem::take(output).lines)
        } else {
            ControlFlow::Continue(())
        }
    }
}
