//! Merges segments without reading the logs, and drops the extents that are no longer in use.

use super::block::{BlockReader, Column, Rows};
use super::choices::Choices;
use super::codec::{IndexError, Result};
use super::decimal::Decimal;
use super::dictionary::{Dictionary, DictionaryBuilder, Kind};
use super::directory_merge::{Member, merge_trace_directories, merge_word_directories};
use super::section::{Prefetcher, Section};
use super::segment::{Extent, Segment, SegmentWriter};
use super::template_rollup::merge_template_tables;
use crate::segment_set::ExtentRef;
use crate::segment_set::SegmentUse;
use foldhash::HashSet;
use insitu_formats::Level;
use insitu_model::store::Work;
use std::collections::BTreeSet;
use std::io::Write;
use std::ops::Range;

/// Stands for a shape or a template that only dropped extents have.
const DROPPED_ID: u32 = u32::MAX;

struct Input<'a> {
    segment: &'a Segment,
    dictionary: Dictionary,
    /// The output's ID of each shape, and of each block that is kept.
    shape_ids: Vec<u32>,
    block_ids: Vec<Option<u32>>,
    /// By template: the output's number for each choice.
    choice_numbers: Vec<Vec<Decimal>>,
}

impl Input<'_> {
    /// Gives `rows` the output's shape IDs and choices.
    fn renumber_rows(&self, rows: &mut Rows) {
        if self
            .choice_numbers
            .iter()
            .any(|numbers| !numbers.is_empty())
        {
            for (template, number) in rows
                .list_number_templates(&self.dictionary.shapes)
                .into_iter()
                .zip(&mut rows.numbers)
            {
                *number = *self.choice_numbers[template as usize]
                    .get(number.get_mantissa() as usize)
                    .unwrap_or(number);
            }
        }
        rows.shapes
            .iter_mut()
            .for_each(|shape| *shape = self.shape_ids[*shape as usize]);
    }
}

/// The part of a segment's dictionary that its extents in use refer to. The rest has the text of deleted logs.
struct KeptRows {
    /// By shape. `None` for one that is dropped.
    row_counts: Vec<Option<u64>>,
    /// Each is a template and an index in its list. `None` if all are kept.
    choices: Option<HashSet<(u32, usize)>>,
}

impl KeptRows {
    fn read(used: &SegmentUse, dictionary: &Dictionary, work: &Work) -> Result<KeptRows> {
        let (segment, shapes) = (&used.segment, &dictionary.shapes);
        if used.extents.len() == segment.header.extents.len() {
            return Ok(KeptRows {
                row_counts: shapes.iter().map(|shape| Some(shape.row_count)).collect(),
                choices: None,
            });
        }
        let (mut row_counts, mut choices) = (vec![None; shapes.len()], HashSet::default());
        let blocks = segment.read_block_table(work)?.0;
        let mut reader = BlockReader::default();
        reader.numbers.prefetcher = Some(Prefetcher::default());
        for index in used
            .extents
            .iter()
            .flat_map(|(_, extent)| extent.blocks.clone())
        {
            reader.rows.clear();
            reader.load_columns(
                &segment.reader,
                work,
                &blocks[index as usize],
                shapes,
                &Column::ALL,
            )?;
            for &shape in &reader.rows.shapes {
                *row_counts[shape as usize].get_or_insert(0) += 1;
            }
            let templates = reader.rows.list_number_templates(shapes).into_iter();
            choices.extend(
                (templates.zip(&reader.rows.numbers))
                    .filter(|(id, _)| dictionary.templates[*id as usize].kind != Kind::Number)
                    .map(|(id, number)| (id, number.get_mantissa() as usize)),
            );
        }
        Ok(KeptRows {
            row_counts,
            choices: Some(choices),
        })
    }

    fn list_templates(&self, dictionary: &Dictionary) -> BTreeSet<usize> {
        let shapes = dictionary.shapes.iter().zip(&self.row_counts);
        let mut indexes = BTreeSet::new();
        for (shape, _) in shapes.filter(|(_, count)| count.is_some()) {
            indexes.extend(shape.templates.iter().map(|&id| id as usize));
        }
        indexes
    }

    fn has_choice(&self, template: u32, index: usize) -> bool {
        (self.choices.as_ref()).is_none_or(|choices| choices.contains(&(template, index)))
    }
}

/// Marks `segment` as damaged if `result` is an error.
fn mark_if_damaged<T>(segment: &Segment, result: Result<T>) -> Result<T> {
    result.inspect_err(|error| segment.mark_damaged(error))
}

/// `uses` is not empty. Warnings and errors stay in stored lists, and up to `severe_share` of all rows may be such.
pub fn merge_segments<W: Write>(uses: &[&SegmentUse], severe_share: f64, output: W) -> Result<W> {
    let work = Work::default();
    let mut sources: Vec<(usize, &ExtentRef)> = uses
        .iter()
        .enumerate()
        .flat_map(|(index, used)| used.extents.iter().map(move |(_, extent)| (index, extent)))
        .collect();
    sources.sort_by_key(|(_, extent)| (extent.generation, extent.chunk.start.offset));
    let (extents, extent_indexes) = join_extents(uses, &sources);
    let segments = uses.iter().map(|used| &*used.segment);
    let template_inputs = Vec::from_iter(segments.zip(extent_indexes));
    // They are encoded before the dictionaries take their memory.
    let template_tables = merge_template_tables(&template_inputs, &extents, &work)?;
    let (dictionary, mut inputs) = merge_dictionaries(uses, severe_share, &work)?;
    let mut writer = SegmentWriter::new(output, dictionary, template_tables)?;
    let block_tables = inputs
        .iter()
        .map(|input| mark_if_damaged(input.segment, input.segment.read_block_table(&work)));
    let block_tables = block_tables.collect::<Result<Vec<_>>>()?;

    let mut reader = BlockReader::default();
    let mut previous_extent = None;
    let mut pages: Vec<ErrorPage<'_>> = Vec::new();
    for (input_index, extent) in sources {
        let input = &mut inputs[input_index];
        reader.numbers.prefetcher = Some(Prefetcher::default());
        let first_block = writer.get_block_count() as u32;
        let output_extent = template_inputs[input_index].1[extent.index];
        if output_extent != std::mem::replace(&mut previous_extent, output_extent) {
            writer.start_extent();
        }
        for index in extent.blocks.clone() {
            let block = &block_tables[input_index].0[index as usize];
            reader.rows.clear();
            mark_if_damaged(
                input.segment,
                reader.load_columns(
                    &input.segment.reader,
                    &work,
                    block,
                    &input.dictionary.shapes,
                    &Column::ALL,
                ),
            )?;
            input.renumber_rows(&mut reader.rows);
            let block_id = writer.get_block_count() as u32;
            input.block_ids[index as usize] = Some(block_id);
            match pages.last_mut() {
                _ if block.error_lines.get_size() == 0 => {}
                Some(page)
                    if page.blocks.start >= first_block && page.section == block.error_lines =>
                {
                    page.blocks.end = block_id + 1
                }
                _ => pages.push(ErrorPage {
                    segment: input.segment,
                    section: block.error_lines,
                    blocks: block_id..block_id + 1,
                }),
            }
            writer.add_block(block, &reader.rows, &reader.list_portable_columns())?;
        }
    }
    copy_error_pages(&mut writer, pages, &work)?;
    let block_count = writer.get_block_count();
    let members: Vec<Member<'_>> = uses
        .iter()
        .zip(inputs)
        .map(|(used, input)| Member {
            used,
            block_ids: input.block_ids,
        })
        .collect();
    let words = merge_word_directories(&mut writer.sections, &members, block_count)?;
    writer.finish(
        uses[0].segment.header.fingerprint_seed,
        extents,
        words,
        |sections| merge_trace_directories(sections, &members, block_count),
    )
}

/// A page of [`crate::error_lines`] in an input, and its blocks in the output.
struct ErrorPage<'a> {
    segment: &'a Segment,
    section: Section,
    blocks: Range<u32>,
}

fn copy_error_pages(
    writer: &mut SegmentWriter<impl Write>,
    pages: Vec<ErrorPage<'_>>,
    work: &Work,
) -> Result<()> {
    let mut bytes = Vec::new();
    for pages in pages.chunk_by(|page, next| page.segment.id == next.segment.id) {
        let (segment, sections) = (
            pages[0].segment,
            Vec::from_iter(pages.iter().map(|it| it.section)),
        );
        let ranges = segment.reader.read_payloads(&sections, work, &mut bytes);
        for (page, range) in pages.iter().zip(mark_if_damaged(segment, ranges)?) {
            let section = writer.sections.write_section(&bytes[range])?;
            writer.set_error_lines(page.blocks.clone(), section);
        }
    }
    Ok(())
}

fn merge_dictionaries<'a>(
    uses: &[&'a SegmentUse],
    severe_share: f64,
    work: &Work,
) -> Result<(Dictionary, Vec<Input<'a>>)> {
    let mut builder = DictionaryBuilder::default();
    let mut inputs = Vec::new();
    let (mut total_count, mut stored_count) = (0u64, 0u64);
    for used in uses {
        let segment = &used.segment;
        let table = mark_if_damaged(segment, segment.read_shape_table(work))?.0;
        mark_if_damaged(segment, table.load_texts(None, &segment.reader, work))?;
        let dictionary = table.dictionary;
        let kept = mark_if_damaged(segment, KeptRows::read(used, &dictionary, work))?;
        for (shape, row_count) in dictionary.shapes.iter().zip(&kept.row_counts) {
            let is_severe = shape.attributes.level >= Some(Level::Warn);
            let row_count = row_count.unwrap_or(0);
            total_count = total_count.saturating_add(row_count);
            if is_severe && shape.stored_list.is_some() {
                stored_count = stored_count.saturating_add(row_count);
            }
        }
        let mut template_ids = vec![DROPPED_ID; dictionary.templates.len()];
        for index in kept.list_templates(&dictionary) {
            template_ids[index] = builder.add_template(&dictionary.templates[index]);
            builder.add_variables(template_ids[index], dictionary.variables[index]);
        }
        let mut choice_numbers = vec![Vec::new(); template_ids.len()];
        for list in &table.choice_lists {
            let id = template_ids[list.template as usize];
            if id == DROPPED_ID {
                continue;
            }
            let choices = Choices::read(&segment.reader, list.section, work);
            let add_choice = |(index, text)| match kept.has_choice(list.template, index) {
                true => builder.add_choice(id, text),
                false => Decimal::from_integer(0),
            };
            choice_numbers[list.template as usize] =
                (mark_if_damaged(segment, choices)?.iter().enumerate())
                    .map(add_choice)
                    .collect();
        }
        let shape_ids =
            (dictionary.shapes.iter().zip(kept.row_counts)).map(|(shape, row_count)| {
                let templates = shape.templates.iter().map(|&id| template_ids[id as usize]);
                row_count.map_or(DROPPED_ID, |count| {
                    builder.add_shape(
                        shape.attributes,
                        templates.collect(),
                        count,
                        shape.min_length,
                    )
                })
            });
        let (shape_ids, block_ids) = (shape_ids.collect(), vec![None; segment.get_block_count()]);
        inputs.push(Input {
            segment,
            dictionary,
            shape_ids,
            block_ids,
            choice_numbers,
        });
    }
    let (mut dictionary, final_ids) =
        builder.finish(stored_count.max((total_count as f64 * severe_share) as u64));
    dictionary.sort_templates();
    for input in &mut inputs {
        for (id, shape) in input.shape_ids.iter_mut().zip(&input.dictionary.shapes) {
            if *id == DROPPED_ID {
                continue;
            }
            *id = final_ids[*id as usize];
            if dictionary.shapes[*id as usize].number_templates.len()
                != shape.number_templates.len()
            {
                return mark_if_damaged(input.segment, Err(IndexError::Corrupt("shape")));
            }
        }
    }
    Ok((dictionary, inputs))
}

/// Whether `next` and `extent` become one extent.
fn is_continued(extent: &Extent, next: &Extent) -> bool {
    extent.generation == next.generation
        && extent.chunk.end == next.chunk.start
        && !next.chunk.is_last_frame
}

/// The output's extents for `sources`, each of which has the index of one of `uses`. Also returns, by input and extent, the
/// index of the output's extent that has it.
fn join_extents(
    uses: &[&SegmentUse],
    sources: &[(usize, &ExtentRef)],
) -> (Vec<Extent>, Vec<Vec<Option<u32>>>) {
    let create_indexes = |used: &&SegmentUse| vec![None; used.segment.header.extents.len()];
    let mut indexes = Vec::from_iter(uses.iter().map(create_indexes));
    let mut extents: Vec<Extent> = Vec::new();
    for &(input_index, source) in sources {
        let first_block = extents.last().map_or(0, |last| last.blocks.end);
        let extent = Extent {
            blocks: first_block..first_block + source.blocks.len() as u32,
            ..Extent::clone(source)
        };
        match extents.last_mut() {
            Some(last) if is_continued(last, &extent) => last.append(extent),
            _ => extents.push(extent),
        }
        indexes[input_index][source.index] = Some(extents.len() as u32 - 1);
    }
    (extents, indexes)
}
