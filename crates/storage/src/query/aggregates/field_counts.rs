//! Counts the events of each field name in a whole segment from its shape table, without reading any postings.

use crate::query::node_snapshot::NodeSnapshot;
use crate::query::plan::decide::get_presence;
use crate::query::plan::predicates::is_target;
use crate::query::select::selection::{Batch, Selection, Sink};
use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use insitu_index::SegmentUse;
use insitu_index::codec::Result;
use insitu_index::dictionary::FieldKey;
use insitu_index::shape_sets::TemplateGroup;
use insitu_index::shape_table::ShapeTable;
use insitu_query::filter::{CANONICAL_FIELDS, Filter, SourceFields};
use std::sync::atomic::Ordering;

impl NodeSnapshot {
    /// Gives `sink` the field names of `used`, and returns true, if `selection` asks only for those of all its events.
    pub fn add_field_counts(
        &self,
        used: &SegmentUse,
        selection: &Selection<'_>,
        sink: &dyn Sink,
    ) -> Result<bool> {
        let projection = &selection.projection;
        let [(Filter::And(operands), window)] = &selection.steps[..] else {
            return Ok(false);
        };
        let files = || (used.extents.iter()).map(|(index, extent)| (&self.files[*index], extent));
        let first_file = &self.files[used.extents[0].0];
        let source = first_file.get_fields();
        let is_whole = operands.is_empty()
            && projection.has_field_names()
            && projection.targets.is_empty()
            && projection.aggregate.is_some_and(|spec| spec.step.is_none())
            && projection.extracts.list_targets().next().is_none()
            && window.unite(used.window) == *window
            && used.extents.len() == used.segment.header.extents.len()
            && files().all(|(file, extent)| {
                !file.may_hide_events(extent.chunk.start.offset, extent.chunk.times)
                    && (file.get_fields().labels.keys()).eq(source.labels.keys())
            });
        if !is_whole {
            return Ok(false);
        }
        let table = (self.shared.index).load_shape_table(&used.segment, &self.work)?;
        let Some(shapes_by_name) = find_shapes_by_name(&table, source) else {
            return Ok(false);
        };
        let shapes = table.dictionary.shapes.iter();
        let row_counts = Vec::from_iter(shapes.map(|shape| shape.row_count));
        // The shapes of a merged segment still count the rows of the extents that the merge has dropped.
        let blocks = (self.shared.index).load_block_table(&used.segment, &self.work)?;
        let row_count: u64 = blocks.iter().map(|block| u64::from(block.row_count)).sum();
        if row_counts.iter().copied().fold(0, u64::saturating_add) != row_count {
            return Ok(false);
        }
        let mut batch = Batch::default();
        for (name, shapes) in shapes_by_name {
            let counts = shapes.ones().map(|shape| row_counts[shape]);
            batch.values.push(Some(name.into()));
            batch.add_group(used.window.since, counts.fold(0, u64::saturating_add));
        }
        for (file, _) in files().filter(|(_, extent)| !extent.blocks.is_empty()) {
            file.has_matches.store(true, Ordering::Relaxed);
        }
        let _ = sink.accept(first_file, &mut batch);
        Ok(true)
    }
}

/// The names that `join_field_names` gives, each with its shapes. `None` if some names are not in the index.
fn find_shapes_by_name<'a>(
    table: &'a ShapeTable,
    source: &'a SourceFields,
) -> Option<HashMap<&'a [u8], FixedBitSet>> {
    let templates = &table.dictionary.templates;
    let get_field = |group: &TemplateGroup| &*templates[group.template as usize].field;
    let mut all_shapes = FixedBitSet::with_capacity(table.dictionary.shapes.len());
    all_shapes.insert_range(..);
    let mut shapes_by_name: HashMap<&[u8], FixedBitSet> = HashMap::default();
    let mut add_shapes = |name: &'a [u8], shapes: &FixedBitSet| {
        shapes_by_name.entry(name).or_default().union_with(shapes)
    };
    for group in &table.sets.template_groups {
        let field = get_field(group);
        (field.targets & FieldKey::ANONYMOUS == 0).then_some(())?;
        add_shapes(&field.name, &group.shapes);
    }
    for name in source.labels.keys() {
        add_shapes(name.as_bytes(), &all_shapes);
    }
    for (name, target) in CANONICAL_FIELDS {
        let groups = table.sets.template_groups.iter();
        let groups = groups.filter(|group| is_target(&target, get_field(group)));
        let mut shapes = FixedBitSet::with_capacity(all_shapes.len());
        groups.for_each(|group| shapes.union_with(&group.shapes));
        if target.get_source_value(source).is_some() {
            shapes.insert_range(..);
        }
        for group in &table.sets.attribute_groups {
            match get_presence(&target, group.attributes) {
                Some(true) => shapes.union_with(&group.shapes),
                Some(false) => shapes.difference_with(&group.shapes),
                None => {}
            }
        }
        add_shapes(name.as_bytes(), &shapes);
    }
    shapes_by_name.remove(&b""[..]);
    Some(shapes_by_name)
}
