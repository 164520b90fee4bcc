//! Where each part of a segment is, for measuring the index's size and a query's reads.

use crate::block::Column;
use crate::codec::Result;
use crate::directory::Directory;
use crate::section::Section;
use crate::segment::Segment;
use crate::template_rollup::{CLASS_COUNT, TemplateDirectory};
use insitu_model::store::Work;

/// The start of each run of one part, in ascending order. A run ends where the next starts, or with the file.
pub fn list_parts(segment: &Segment) -> Result<Vec<(u32, &'static str)>> {
    let (header, work) = (&segment.header, Work::default());
    let locate = |directory: &Directory| Section {
        start: directory.start,
        end: directory.start + directory.get_size() as u32,
    };
    let mut parts = vec![
        (locate(&header.traces), "trace directory"),
        (segment.locate_header()?, "header"),
    ];
    if !header.extents.is_empty() {
        let table = segment.read_shape_table(&work)?.0;
        let blocks = segment.read_block_table(&work)?.0;
        for block in &blocks {
            let names = ["", "starts", "shapes", "times", "traces", "requests"];
            parts.extend(
                Column::ALL
                    .map(|column| block.get_section(column))
                    .into_iter()
                    .zip(names),
            );
            let mut columns = crate::block::NumberColumns::default();
            columns.load(&segment.reader, &work, block, |_| false)?;
            parts.extend(columns.list_sections().map(|section| (section, "numbers")));
            parts.extend([
                (block.number_list, "number lists"),
                (block.error_lines, "error lines"),
            ]);
        }
        parts.extend(table.lists.postings.iter().map(|&it| (it, "postings")));
        parts.extend(table.lists.summed.iter().map(|it| (it.section, "postings")));
        parts.extend(
            table
                .text_pages
                .list_sections()
                .map(|it| (it, "template texts")),
        );
        for list in &table.lists.stored {
            parts.extend([(list.keys, "stored keys"), (list.details, "stored details")]);
        }
        parts.extend(table.choice_lists.iter().map(|it| (it.section, "choices")));
        parts.extend([
            (locate(&header.words), "word directory"),
            (locate(&header.summary.constants), "constant directory"),
            (locate(&header.summary.constant_ids), "constant IDs"),
            (header.shape_table.columns, "shape table"),
            (header.shape_table.heads, "shape heads"),
            (header.block_table, "block table"),
        ]);
        for class in 0..CLASS_COUNT {
            let directory = TemplateDirectory::read(segment, class, &work)?.unwrap_or_default();
            parts.extend(directory.pages.iter().flat_map(|page| page.list_sections()));
            parts.push((header.template_directories[class], "pattern cells"));
        }
        if let Some(rollup) = segment.decode_rollup()? {
            let sketches = rollup.fields.iter().filter_map(|field| field.sketches);
            parts.extend(sketches.map(|section| (section, "sketches")));
            parts.extend(
                rollup
                    .list_slot_sections()
                    .map(|section| (section, "rollup slots")),
            );
        }
    }
    parts.retain(|(section, _)| section.start < section.end);
    let mut starts = Vec::from_iter(
        parts
            .into_iter()
            .map(|(section, name)| (section.start, name)),
    );
    starts.sort_unstable();
    starts.dedup_by_key(|(_, name)| *name);
    Ok(starts)
}
