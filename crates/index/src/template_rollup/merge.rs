//! Merges the template tables of segments, without the templates of the extents that are dropped.

use super::cells::{TemplateCell, combine_cells};
use super::page::Entry;
use super::table::{EncodedTable, TEMPLATE_MEMORY_BYTES, TemplateTable};
use super::{CLASS_COUNT, TemplateDirectory};
use crate::codec::Result;
use crate::segment::{Extent, Segment};
use insitu_model::store::Work;
use std::collections::BTreeSet;

/// A table that reaches this memory is reduced to three quarters of it.
const MAX_MEMORY_BYTES: u64 = 24 << 20;

/// A segment, and by its extents the index of the output's extent that has it, unless it is dropped.
pub type MergeInput<'a> = (&'a Segment, Vec<Option<u32>>);

/// `extents` are those of the output. An input that cannot be read is marked as damaged.
pub fn merge_template_tables(
    inputs: &[MergeInput<'_>],
    extents: &[Extent],
    work: &Work,
) -> Result<[Option<EncodedTable>; CLASS_COUNT]> {
    let mut encoded = [const { None }; CLASS_COUNT];
    for (class, encoded) in encoded.iter_mut().enumerate() {
        *encoded = merge_class(inputs, class, extents, work)?.encode(class, extents)?;
    }
    Ok(encoded)
}

fn merge_class(
    inputs: &[MergeInput<'_>],
    class: usize,
    extents: &[Extent],
    work: &Work,
) -> Result<TemplateTable> {
    let (mut directories, mut missing_extents) = (Vec::new(), BTreeSet::new());
    for (segment, extent_indexes) in inputs {
        let directory = TemplateDirectory::read(segment, class, work)
            .inspect_err(|error| segment.mark_damaged(error))?;
        for (index, output_index) in extent_indexes.iter().enumerate() {
            let is_missing = !directory.as_ref().is_some_and(|it| it.has_extent(index));
            missing_extents.extend(output_index.filter(|_| is_missing));
        }
        directories.push(directory.unwrap_or_default());
    }

    let mut kept_cells = Vec::new();
    // By input and cell: its index in `kept_cells`.
    let mut kept_indexes: Vec<Vec<Option<usize>>> = Vec::new();
    for ((_, extent_indexes), directory) in inputs.iter().zip(&directories) {
        let keep_cell = |cell: &TemplateCell| {
            let extent = extent_indexes[cell.extent as usize];
            kept_cells.push(TemplateCell {
                extent: extent.filter(|extent| !missing_extents.contains(extent))?,
                ..cell.clone()
            });
            Some(kept_cells.len() - 1)
        };
        kept_indexes.push(directory.cells.iter().map(keep_cell).collect());
    }
    let mut table = TemplateTable::default();
    let new_indexes;
    (table.directory.cells, new_indexes) = combine_cells(kept_cells, extents);
    table.directory.missing_extents = missing_extents.into_iter().collect();

    let mut memory_bytes = 0;
    for (((segment, _), directory), kept_indexes) in
        inputs.iter().zip(directories).zip(kept_indexes)
    {
        if kept_indexes.iter().all(Option::is_none) {
            continue;
        }
        table.directory.is_lossy |= directory.is_lossy;
        table.directory.count_error =
            (table.directory.count_error).saturating_add(directory.count_error);
        let renumber_entry = |entry: &Entry| {
            let cell = new_indexes[kept_indexes[entry.cell as usize]?];
            Some(Entry { cell, ..*entry })
        };
        for page in &directory.pages {
            let add_template = |text: &str, entries: &[Entry]| {
                let kept_count = entries.iter().filter_map(renumber_entry).count();
                if kept_count == 0 {
                    return;
                }
                let known = match table.templates.get_mut(text) {
                    Some(known) => known,
                    None => {
                        memory_bytes += (TEMPLATE_MEMORY_BYTES + text.len()) as u64;
                        table.templates.entry(text.to_owned()).or_default()
                    }
                };
                known.0.reserve_exact(kept_count);
                known.0.extend(entries.iter().filter_map(renumber_entry));
                memory_bytes += (kept_count * size_of::<Entry>()) as u64;
            };
            page.read_templates(
                (&segment.reader, &directory.cells),
                true,
                work,
                add_template,
            )
            .inspect_err(|error| segment.mark_damaged(error))?;
            if memory_bytes > MAX_MEMORY_BYTES {
                memory_bytes = table.limit_memory(MAX_MEMORY_BYTES / 4 * 3);
            }
        }
    }
    Ok(table)
}
