//! The inverse of a shape table: the shapes of each template, field and set of attributes. With it, a selection visits
//! only the shapes that may match.

use super::dictionary::{Attributes, Dictionary, Kind};
use super::words::Variables;
use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use std::sync::Arc;

/// A template in more than this share of the shapes is a group of its own, since a bit set is then smaller than a list.
const FREQUENT_TEMPLATE_DIVISOR: usize = u32::BITS as usize;
/// A template in fewer shapes is never a group of its own.
const MIN_FREQUENT_SHAPE_COUNT: usize = 64;

/// Templates of one field and kind.
#[derive(Debug)]
pub struct TemplateGroup {
    /// The first of them.
    pub template: u32,
    /// The union over all of them.
    pub variables: Variables,
    pub shapes: FixedBitSet,
}

/// The shapes with equal attributes.
#[derive(Debug)]
pub struct AttributeGroup {
    pub attributes: Attributes,
    pub row_count: u64,
    pub shapes: FixedBitSet,
}

#[derive(Debug)]
pub struct ShapeSets {
    pub template_groups: Vec<TemplateGroup>,
    pub attribute_groups: Vec<AttributeGroup>,
    /// By template: the index of its group.
    pub group_indexes: Vec<u32>,
    /// By template: the start of its shapes in `listed_shapes`, and then the end of the last. A frequent template has none.
    list_starts: Vec<u32>,
    listed_shapes: Vec<u32>,
}

impl ShapeSets {
    pub fn new(dictionary: &Dictionary) -> ShapeSets {
        let shape_count = dictionary.shapes.len();
        let mut counts = vec![0u32; dictionary.templates.len()];
        for &template in dictionary.shapes.iter().flat_map(|shape| &shape.templates) {
            counts[template as usize] += 1;
        }
        let mut sets = ShapeSets {
            template_groups: Vec::new(),
            attribute_groups: group_by_attributes(dictionary),
            group_indexes: Vec::with_capacity(counts.len()),
            list_starts: Vec::with_capacity(counts.len() + 1),
            listed_shapes: Vec::new(),
        };
        sets.group_templates(dictionary, &mut counts);
        // Each start begins as its list's end, and moves back while the list is filled.
        let mut end = 0;
        for &count in counts.iter().chain(&[0]) {
            end += count;
            sets.list_starts.push(end);
        }
        sets.listed_shapes = vec![0; end as usize];
        for (id, shape) in (0..shape_count).zip(&dictionary.shapes) {
            for template in shape.templates.iter().map(|&template| template as usize) {
                let group = &mut sets.template_groups[sets.group_indexes[template] as usize];
                group.shapes.insert(id);
                if counts[template] > 0 {
                    sets.list_starts[template] -= 1;
                    sets.listed_shapes[sets.list_starts[template] as usize] = id as u32;
                }
            }
        }
        sets
    }

    /// `counts` has the number of shapes of each template. That of a frequent template becomes 0.
    fn group_templates(&mut self, dictionary: &Dictionary, counts: &mut [u32]) {
        let shape_count = dictionary.shapes.len();
        let max_count = (shape_count / FREQUENT_TEMPLATE_DIVISOR).max(MIN_FREQUENT_SHAPE_COUNT);
        let mut indexes: HashMap<(usize, Kind, [bool; 2]), usize> = HashMap::default();
        for (id, template) in dictionary.templates.iter().enumerate() {
            let variables = dictionary.variables[id];
            let mut index = self.template_groups.len();
            if counts[id] as usize > max_count {
                counts[id] = 0;
            } else {
                let has_letter_words =
                    [variables.indexed, variables.unindexed].map(|words| words.has_plain_word());
                let field = Arc::as_ptr(&template.field).addr();
                let key = (field, template.kind, has_letter_words);
                index = *indexes.entry(key).or_insert(index);
            }
            match self.template_groups.get_mut(index) {
                Some(group) => group.variables.extend(variables),
                None => self.template_groups.push(TemplateGroup {
                    template: id as u32,
                    variables,
                    shapes: FixedBitSet::with_capacity(shape_count),
                }),
            }
            self.group_indexes.push(index as u32);
        }
    }

    /// Adds the shapes that have `template` to `shapes`.
    #[inline]
    pub fn add_template_shapes(&self, template: usize, shapes: &mut FixedBitSet) {
        let range = self.list_starts[template] as usize..self.list_starts[template + 1] as usize;
        if range.is_empty() {
            shapes.union_with(&self.template_groups[self.group_indexes[template] as usize].shapes);
        }
        for &shape in &self.listed_shapes[range] {
            shapes.insert(shape as usize);
        }
    }

    /// Visits the shapes that have `template`.
    #[inline]
    pub fn visit_template_shapes(&self, template: usize, mut visit: impl FnMut(usize)) {
        let range = self.list_starts[template] as usize..self.list_starts[template + 1] as usize;
        if range.is_empty() {
            let group = &self.template_groups[self.group_indexes[template] as usize];
            group.shapes.ones().for_each(&mut visit);
        }
        (self.listed_shapes[range].iter()).for_each(|&shape| visit(shape as usize));
    }

    /// In memory.
    pub fn get_size(&self) -> usize {
        let group_count = self.template_groups.len() + self.attribute_groups.len();
        let set_size = (self.attribute_groups.first()).map_or(0, |group| group.shapes.len() / 8);
        group_count * (size_of::<TemplateGroup>() + set_size)
            + (2 * self.group_indexes.len() + self.listed_shapes.len()) * size_of::<u32>()
    }
}

fn group_by_attributes(dictionary: &Dictionary) -> Vec<AttributeGroup> {
    let mut groups = HashMap::default();
    for (id, shape) in dictionary.shapes.iter().enumerate() {
        let create_group = || AttributeGroup {
            attributes: shape.attributes,
            row_count: 0,
            shapes: FixedBitSet::with_capacity(dictionary.shapes.len()),
        };
        let group = groups.entry(shape.attributes).or_insert_with(create_group);
        group.row_count = group.row_count.saturating_add(shape.row_count);
        group.shapes.insert(id);
    }
    groups.into_values().collect()
}
