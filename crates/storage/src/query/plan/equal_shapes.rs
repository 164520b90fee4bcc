//! Finds the shapes that a selection cannot tell apart, so that it is decided for one of them only. A segment has
//! thousands of shapes, and a selection usually sees a few dozen kinds.

use super::decide::Decider;
use super::predicates::PredicateInfo;
use foldhash::HashMap;
use insitu_index::dictionary::Attributes;
use insitu_index::shape_sets::TemplateGroup;
use insitu_query::filter::Target;

/// One bit for each distinct description of a template.
type DescriptionSet = u128;
/// Stands for the descriptions that have no bit of their own.
const OVERFLOW_BIT: DescriptionSet = 1 << (DescriptionSet::BITS - 1);

struct TemplateBits<'a> {
    decider: &'a Decider<'a>,
    /// For shapes with [`Attributes::HAS_CLOSED_VALUES`].
    is_closed: bool,
    /// By template, and 0 until it is needed.
    bits: Vec<DescriptionSet>,
    bits_by_description: HashMap<Vec<u64>, DescriptionSet>,
    description: Vec<u64>,
}

impl<'a> TemplateBits<'a> {
    fn new(decider: &'a Decider<'a>, is_closed: bool) -> TemplateBits<'a> {
        TemplateBits {
            decider,
            is_closed,
            bits: vec![0; decider.table.dictionary.templates.len()],
            bits_by_description: HashMap::default(),
            description: Vec::new(),
        }
    }

    #[inline]
    fn get_bit(&mut self, template: usize) -> DescriptionSet {
        match self.bits[template] {
            0 => self.assign_bit(template),
            bit => bit,
        }
    }

    #[inline(never)]
    fn assign_bit(&mut self, template: usize) -> DescriptionSet {
        self.description.clear();
        self.decider
            .describe_template(template, self.is_closed, &mut self.description);
        let known_bit = self.bits_by_description.get(&self.description).copied();
        self.bits[template] = known_bit.unwrap_or_else(|| {
            let bit = 1 << self.bits_by_description.len();
            if bit != OVERFLOW_BIT {
                self.bits_by_description
                    .insert(self.description.clone(), bit);
            }
            bit
        });
        self.bits[template]
    }
}

/// Sets the entry of each of `shapes`, which ascend, in `first_shapes` to the first of them that has its verdict whatever
/// is known of a block or a row.
pub fn find_equal_shapes(decider: &Decider<'_>, shapes: &[u32], first_shapes: &mut [u32]) {
    let mut templates = [false, true].map(|is_closed| TemplateBits::new(decider, is_closed));
    let describe_shape = |&id: &u32| {
        let shape = &decider.get_shapes()[id as usize];
        let is_closed = shape.attributes.has(Attributes::HAS_CLOSED_VALUES);
        let (templates, mut descriptions) = (&mut templates[usize::from(is_closed)], 0);
        for &template in &shape.templates {
            descriptions |= templates.get_bit(template as usize);
        }
        (id, descriptions)
    };
    assign_first_shapes(decider, shapes.iter().map(describe_shape), first_shapes);
}

/// Like [`find_equal_shapes`] for all candidates, but it visits only the templates of the fields that the selection
/// names. Returns false and does nothing if a predicate sees every field, or if the candidates are few.
pub fn find_equal_candidates(decider: &Decider<'_>, first_shapes: &mut [u32]) -> bool {
    let (infos, sets) = (&decider.predicates.infos, &decider.table.sets);
    let sees_all = |info: &PredicateInfo<'_>| info.predicate.target == Target::AnyValue;
    if !decider.candidates.is_broad(&decider.table) || infos.iter().any(sees_all) {
        return false;
    }
    let mut templates = TemplateBits::new(decider, false);
    let is_named = |group: &TemplateGroup| {
        let field = &decider.table.dictionary.templates[group.template as usize].field;
        infos.iter().any(|info| info.sees_field(field))
    };
    let named_groups = Vec::from_iter(sets.template_groups.iter().map(is_named));
    let mut descriptions = vec![0; first_shapes.len()];
    for (template, &group) in sets.group_indexes.iter().enumerate() {
        if named_groups[group as usize] {
            let bit = templates.get_bit(template);
            sets.visit_template_shapes(template, |shape| descriptions[shape] |= bit);
        }
    }
    let shapes = decider.candidates.shapes.iter();
    let shapes = shapes.map(|&id| (id, descriptions[id as usize]));
    assign_first_shapes(decider, shapes, first_shapes);
    true
}

fn assign_first_shapes(
    decider: &Decider<'_>,
    shapes: impl Iterator<Item = (u32, DescriptionSet)>,
    first_shapes: &mut [u32],
) {
    let mut known_shapes: HashMap<(Attributes, DescriptionSet), u32> = HashMap::default();
    for (id, descriptions) in shapes.filter(|(_, descriptions)| descriptions & OVERFLOW_BIT == 0) {
        let key = (decider.get_shapes()[id as usize].attributes, descriptions);
        first_shapes[id as usize] = *known_shapes.entry(key).or_insert(id);
    }
}
