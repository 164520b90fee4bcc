//! Builds a segment from log content: collects rows, chooses templates and shapes, and encodes the result.

mod budget;
mod collect;
mod generalize;
mod hosts;
mod learning;
mod mappings;
mod padded;
mod profile;
mod row;
mod shapes;
mod short_key;
mod tokens;
mod variables;

use super::block::{Block, Rows};
use super::codec::Result;
use super::decimal::Decimal;
use super::dictionary::{Attributes, Dictionary, DictionaryBuilder, FieldKey, Kind, Template};
use super::directory::{Directory, Entry, Granularity, get_key};
use super::error_lines::ErrorLineCollector;
use super::sectors::{get_sector, split_position};
use super::segment::{Extent, SegmentWriter};
use super::template_rollup::TemplateCollector;
use super::words::SPAN_ID_CLASSES;
use crate::chunk::{Chunk, Head};
use crate::events::{EventSource, Stage, TimeRange};
use budget::Budget;
pub use collect::has_only_simple_escapes;
use collect::{Collector, StreamContext};
use foldhash::HashMap;
use generalize::Mapping;
use hosts::HostTracker;
use insitu_logfiles::ReadError;
use mappings::apply_mappings;
pub use profile::Profiles;
use row::ANONYMOUS_FIELD;
use shapes::Shapes;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// A block ends after the read that brings it to this size, which is just under four reads.
const BLOCK_BYTES: u64 = 900 << 10;
/// The blocks of a backfill's longest segment.
const MAX_RESERVED_BLOCK_COUNT: usize = 108;

type ReadResult<T> = std::result::Result<T, ReadError>;

/// Where [`SegmentBuilder::add_stream`] stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// At the stream's end, which is a frame boundary.
    AtBoundary,
    /// Before the last frame, because more bytes belong to it or may follow.
    BeforeLastFrame,
    /// At the end of the content, with the last frame in an extent of its own.
    AfterLastFrame,
}

/// A build ends after the block that reaches one of these.
#[derive(Clone, Copy)]
pub struct BuildLimits {
    pub max_log_bytes: u64,
    /// Of what is collected. Finishing takes about as much again.
    pub max_memory_bytes: usize,
}

/// The dictionary's ID for each collected value that has rows, and for each shape of [`Shapes`].
struct DictionaryIds {
    templates: Vec<Option<u32>>,
    shapes: Vec<u32>,
}

pub struct SegmentBuilder<'a> {
    fingerprint_seed: u64,
    profiles: &'a Profiles,
    stream_id: u64,
    collector: Collector,
    context: StreamContext,
    error_lines: ErrorLineCollector,
    templates: TemplateCollector,
    hosts: HostTracker,
    blocks: Vec<Block>,
    extents: Vec<Extent>,
    limits: BuildLimits,
    /// While it is set, a builder that has a block counts as full.
    pub interruption: Option<&'a AtomicBool>,
}

impl SegmentBuilder<'_> {
    /// The builder uses and updates the profile of `stream_id`, which should be the stream with most of its content.
    pub fn new(
        fingerprint_seed: u64,
        limits: BuildLimits,
        profiles: &Profiles,
        stream_id: u64,
    ) -> SegmentBuilder<'_> {
        let collector = Collector::new(fingerprint_seed, profiles.get_profile(stream_id));
        SegmentBuilder {
            fingerprint_seed,
            profiles,
            stream_id,
            collector,
            context: StreamContext::default(),
            error_lines: ErrorLineCollector::default(),
            templates: TemplateCollector::default(),
            hosts: HostTracker::default(),
            blocks: Vec::new(),
            extents: Vec::new(),
            limits,
            interruption: None,
        }
    }

    /// Makes the segment an outline. See [`Extent::is_outline`].
    pub fn start_outline(&mut self) {
        self.collector.start_outline();
        self.error_lines.abandon();
        self.templates.abandon();
    }

    pub fn get_log_bytes(&self) -> u64 {
        self.extents
            .iter()
            .map(|extent| extent.chunk.get_length())
            .sum()
    }

    pub fn is_empty(&self) -> bool {
        self.extents.is_empty()
    }

    fn get_memory_size(&self) -> usize {
        self.collector.get_memory_size() + self.templates.get_memory_size()
    }

    fn is_full(&self, log_bytes: u64) -> bool {
        log_bytes >= self.limits.max_log_bytes
            || self.get_memory_size() >= self.limits.max_memory_bytes
            || self.blocks.len() + 2 >= tokens::MAX_BLOCK_COUNT
            || !self.blocks.is_empty() && self.interruption.is_some_and(|flag| flag.load(Relaxed))
    }

    /// Adds the events of `stream`, and returns false if the builder filled up before `stop`. After an
    /// error, the builder has the blocks before it.
    pub fn add_stream(
        &mut self,
        stream: &mut impl EventSource,
        head: Head,
        stop: Stop,
    ) -> ReadResult<bool> {
        let last_stage = if stop == Stop::AtBoundary {
            Stage::Finished
        } else {
            Stage::LastFrame
        };
        self.context = StreamContext::default();
        stream.prefer_skeletons();
        self.add_extent(stream, head, last_stage, false)?;
        if stream.get_stage() < last_stage {
            return Ok(false);
        }
        if stop == Stop::AfterLastFrame {
            self.add_extent(stream, head, Stage::Finished, true)?;
        }
        Ok(true)
    }

    /// Reads blocks until `last_stage`, or until the builder is full.
    fn add_extent(
        &mut self,
        stream: &mut impl EventSource,
        head: Head,
        last_stage: Stage,
        is_last_frame: bool,
    ) -> ReadResult<()> {
        let (start, first_block, log_bytes) =
            (stream.get_cursor(), self.blocks.len(), self.get_log_bytes());
        let (mut end, mut result) = (start.clone(), Ok(()));
        let mut checksum = 0;
        self.hosts = HostTracker::default();
        stream.start_checksum();
        while stream.get_stage() < last_stage
            && (is_last_frame || !self.is_full(log_bytes + end.offset - start.offset))
        {
            result = self.add_block(stream, last_stage);
            if result.is_err() {
                break;
            }
            end = stream.get_cursor();
            checksum = stream.get_checksum();
        }
        if end.offset == start.offset {
            return result;
        }
        let mark = stream
            .create_mark(end.offset)
            .inspect_err(|_| self.discard_blocks(first_block))?;
        let times = self.blocks[first_block..]
            .iter()
            .fold(TimeRange::default(), |times, block| {
                times.merge(block.times)
            });
        let format = stream.get_format();
        self.extents.push(Extent {
            generation: stream.get_generation_id(),
            format_digest: format.get_digest(),
            context: format.get_context().clone(),
            chunk: Chunk {
                start,
                end,
                times,
                is_last_frame,
                mark,
            },
            checksum,
            blocks: first_block as u32..self.blocks.len() as u32,
            head,
            is_outline: self.collector.outline.is_some(),
        });
        result
    }

    /// Adds no block for bytes without events.
    fn add_block(&mut self, stream: &mut impl EventSource, last_stage: Stage) -> ReadResult<()> {
        let mut block = Block {
            start: stream.get_cursor(),
            ..Block::default()
        };
        let block_index = self.blocks.len() as u32;
        while stream.get_stage() < last_stage
            && stream.get_offset() - block.start.offset < BLOCK_BYTES
        {
            let result = stream.advance(|located| {
                block.times.add_event(located.event);
                block.has_shared_frames |= located.locator.offset != located.locator.frames.start
                    || located.event.index_in_frame > 0
                    || located.event.columns != block.start.state.get_columns();
                block.has_distant_host |= self.hosts.add_event(block_index, located.event);
                block.row_count += 1;
                let sector = get_sector((located.locator.offset - block.start.offset) as u32);
                self.collector.tokens.set_position(block_index, sector);
                self.error_lines.add_event(block_index, &located);
                (self.templates).add_event(self.extents.len() as u32, &located);
                self.collector
                    .add_event(&located, block.start.offset, &mut self.context);
            });
            result.inspect_err(|_| self.discard_blocks(self.blocks.len()))?;
        }
        block.length = (stream.get_offset() - block.start.offset) as u32;
        self.blocks
            .extend(Some(block).filter(|block| block.row_count > 0));
        if self.blocks.len() == 1 && stream.get_stage() == Stage::Reading {
            let max_block_count = self.limits.max_memory_bytes / self.collector.get_memory_size();
            let usual_count = self.limits.max_log_bytes.div_ceil(BLOCK_BYTES) as usize;
            let block_count = max_block_count
                .min(usual_count)
                .min(MAX_RESERVED_BLOCK_COUNT);
            // The margin saves a doubling just before the end.
            self.collector.reserve(block_count + block_count / 8);
        }
        Ok(())
    }

    /// Keeps the first `block_count` blocks and their rows.
    fn discard_blocks(&mut self, block_count: usize) {
        self.blocks.truncate(block_count);
        self.error_lines.discard_blocks(block_count);
        self.templates.abandon();
        self.collector.discard_rows(
            self.blocks
                .iter()
                .map(|block| block.row_count as usize)
                .sum(),
        );
    }

    /// The bytes of the segment's file.
    pub fn finish(mut self) -> Result<Vec<u8>> {
        let log_bytes = self.get_log_bytes();
        let is_full = self.get_memory_size() >= self.limits.max_memory_bytes;
        let template_tables = std::mem::take(&mut self.templates).finish(&self.extents)?;
        let budget = Budget::new(
            log_bytes,
            &self.collector.rows,
            self.collector.value_ids.len(),
        );
        self.collector.count_values();
        let mut shapes = Shapes::assign(&self.collector, &budget);
        let profile = &self.collector.profile;
        if self.collector.outline.is_none()
            && let Some(next) = profile.learn(&self.collector, &shapes.plans, log_bytes, is_full)
        {
            self.profiles.set_profile(self.stream_id, next);
        }
        (shapes.plans.iter_mut()).for_each(|plan| plan.collect_variables(&self.collector));
        let mut mappings: Vec<Option<&Mapping>> = vec![None; self.collector.values.len()];
        for (&id, mapping) in shapes
            .plans
            .iter()
            .flat_map(|plan| plan.value_ids.iter().zip(&plan.mappings))
        {
            mappings[id as usize] = Some(mapping);
        }
        let numbers = apply_mappings(&mut self.collector, &self.blocks, &mappings);
        let (dictionary, ids) = self.create_dictionary(&shapes, &mappings);
        let mut writer = SegmentWriter::new(Vec::new(), dictionary, template_tables)?;
        let shape_ids = shapes.shape_ids.iter().map(|&id| ids.shapes[id as usize]);
        let traces = self.write_blocks(&mut writer, shape_ids, &numbers)?;

        let tokens = std::mem::take(&mut self.collector.tokens);
        let mut has_columns = vec![false; self.collector.fields.len()];
        for mapping in mappings.iter().flatten() {
            has_columns[mapping.field] |= mapping.kind == Kind::Number;
        }
        let (mut words, mut dropped_lengths) = tokens.finish(
            &has_columns,
            budget.get_word_bytes(writer.get_size(), traces.len()),
            &budget,
        );
        if self.collector.outline.is_some() {
            // A service's name may have its event's span ID.
            let span_classes: u64 = SPAN_ID_CLASSES.iter().map(|class| 1 << class).sum();
            dropped_lengths
                .iter_mut()
                .flatten()
                .for_each(|lengths| *lengths |= span_classes);
        }
        for (value, &template_id) in self.collector.values.iter().zip(&ids.templates) {
            if let Some(template_id) = template_id {
                let has_dropped_words = writer.dictionary.variables[template_id as usize]
                    .unindex(dropped_lengths[value.field]);
                let template = &mut writer.dictionary.templates[template_id as usize];
                if has_dropped_words && !template.kind.has_column_values() {
                    Arc::make_mut(&mut template.field).targets |= FieldKey::PARTLY_INDEXED;
                }
            }
        }
        let span_flags = [
            Attributes::HAS_INDEXED_SPAN_ID,
            Attributes::HAS_INDEXED_PARENT_SPAN_ID,
        ];
        for (class, flag) in SPAN_ID_CLASSES.into_iter().zip(span_flags) {
            if dropped_lengths[ANONYMOUS_FIELD][0] >> class & 1 == 1 {
                for shape in &mut writer.dictionary.shapes {
                    shape.attributes.flags &= !flag;
                }
            }
        }
        // A discarded block can leave entries behind.
        words.retain(|entry| (split_position(entry.get_block()).0 as usize) < self.blocks.len());
        for (blocks, page) in (self.error_lines).write_pages(&mut writer.sections, &self.extents)? {
            writer.set_error_lines(blocks, page);
        }
        let words = Directory::write_entries(
            &mut writer.sections,
            words,
            self.blocks.len(),
            Granularity::Sector,
        )?;
        writer.finish(self.fingerprint_seed, self.extents, words, |sections| {
            Directory::write_entries(sections, traces, self.blocks.len(), Granularity::Block)
        })
    }

    /// Returns the entries of the trace directory.
    fn write_blocks(
        &self,
        writer: &mut SegmentWriter<Vec<u8>>,
        mut shape_ids: impl Iterator<Item = u32>,
        mut numbers: &[Decimal],
    ) -> Result<Vec<Entry>> {
        let (mut rows, mut entries, mut rest) =
            (Rows::default(), Vec::new(), self.collector.rows.as_slice());
        let mut trace_indexes: HashMap<u64, u32> = HashMap::default();
        let mut extent_starts = self.extents.iter().map(|it| it.blocks.start).peekable();
        for (index, block) in self.blocks.iter().enumerate() {
            let collected;
            (collected, rest) = rest.split_at(block.row_count as usize);
            rows.clear();
            rows.shapes.extend(shape_ids.by_ref().take(collected.len()));
            rows.starts.extend(collected.iter().map(|row| row.start));
            rows.times.extend(collected.iter().map(|row| row.time));
            let number_count = rows.extend_first_numbers(&writer.dictionary.shapes);
            rows.numbers.extend_from_slice(&numbers[..number_count]);
            numbers = &numbers[number_count..];
            let first_row = self.collector.rows.len() - rest.len() - collected.len();
            let (requests, other_traces) =
                (self.collector.further_ids).select_rows(first_row..first_row + collected.len());
            (rows.traces).fill(
                collected.iter().map(|row| row.fingerprint),
                &mut trace_indexes,
            );
            if !requests.is_empty() {
                rows.requests.fill(requests.into_iter(), &mut trace_indexes);
            }
            let ids = [
                rows.traces.list_fingerprints(),
                rows.requests.list_fingerprints(),
                &other_traces,
            ];
            entries.extend(
                (ids.into_iter().flatten())
                    .map(|&fingerprint| Entry::new(get_key(fingerprint), index as u32)),
            );
            while extent_starts.next_if_eq(&(index as u32)).is_some() {
                writer.start_extent();
            }
            writer.add_block(block, &rows, &[])?;
        }
        Ok(entries)
    }

    fn create_dictionary(
        &self,
        shapes: &Shapes,
        mappings: &[Option<&Mapping>],
    ) -> (Dictionary, DictionaryIds) {
        let mut builder = DictionaryBuilder::default();
        let mut template_ids = HashMap::default();
        let add_value =
            |((mapping, &provisional_id), value): ((&Option<&Mapping>, &u32), &collect::Value)| {
                let Mapping {
                    field,
                    kind,
                    text,
                    variables,
                    ..
                } = (*mapping)?;
                let id = *template_ids.entry(provisional_id).or_insert_with(|| {
                    let field = self.collector.fields[*field].key.clone().into();
                    builder.add_template(&Template {
                        field,
                        kind: *kind,
                        text: (*mapping)
                            .map_or(&[][..], Mapping::get_template_text)
                            .into(),
                    })
                });
                builder.add_variables(id, *variables);
                // The values come in the order in which their mappings numbered them.
                if *kind == Kind::Choice {
                    builder.add_choice(id, &value.text);
                } else if *kind == Kind::MaskedChoice {
                    builder.add_choice(id, text);
                }
                Some(id)
            };
        let templates = mappings
            .iter()
            .zip(&shapes.template_ids)
            .zip(&self.collector.values)
            .map(add_value)
            .collect();
        let mut statistics = vec![(0, u32::MAX); shapes.shapes.len()];
        let mut rows = self.collector.rows.iter().zip(&shapes.shape_ids).rev();
        for block in self.blocks.iter().rev() {
            let mut end = block.length;
            for (row, &shape_id) in rows.by_ref().take(block.row_count as usize) {
                let (row_count, min_length) = &mut statistics[shape_id as usize];
                *row_count += 1;
                *min_length = (*min_length).min(std::mem::replace(&mut end, row.start) - row.start);
            }
        }
        let ids = shapes.shapes.iter().zip(statistics).map(
            |((attributes, templates), (row_count, min_length))| {
                builder.add_shape(
                    *attributes,
                    templates.iter().map(|id| template_ids[id]).collect(),
                    row_count,
                    min_length,
                )
            },
        );
        let ids: Vec<u32> = ids.collect();
        let (dictionary, final_ids) = builder.finish(0);
        (
            dictionary,
            DictionaryIds {
                templates,
                shapes: ids.into_iter().map(|id| final_ids[id as usize]).collect(),
            },
        )
    }
}
