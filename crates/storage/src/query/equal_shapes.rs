//! Finds the shapes that a selection cannot tell apart, so that it is decided for one of them only. A segment has
//! thousands of shapes, and a selection usually sees a few dozen kinds.

use super::decide::Decider;
use crate::index::dictionary::Attributes;
use foldhash::HashMap;
use insitu_formats::Level;
use insitu_query::filter::Target;

/// One bit for each distinct description of a template.
type DescriptionSet = u128;
/// Stands for the descriptions that have no bit of their own.
const OVERFLOW_BIT: DescriptionSet = 1 << (DescriptionSet::BITS - 1);

struct TemplateBits<'a> {
    decider: &'a Decider<'a>,
    /// By template, and 0 until it is needed.
    bits: Vec<DescriptionSet>,
    bits_by_description: HashMap<Vec<u64>, DescriptionSet>,
    description: Vec<u64>,
}

impl TemplateBits<'_> {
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
            .describe_template(template, &mut self.description);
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

/// By shape, the first shape that has its verdict whatever is known of a block or a row.
pub fn find_equal_shapes(decider: &Decider<'_>) -> Vec<u32> {
    let selection = decider.predicates.selection;
    let may_match = |level: Option<Level>| {
        selection.steps.iter().any(|(filter, _)| {
            let result = filter.evaluate(&mut |predicate| {
                let passes = |level: Level| predicate.test.matches(level.as_str().as_bytes());
                (predicate.target == Target::Level).then(|| level.is_some_and(passes))
            });
            result != Some(false)
        })
    };
    let mut level_results = HashMap::default();
    let mut templates = TemplateBits {
        decider,
        bits: vec![0; decider.table.dictionary.templates.len()],
        bits_by_description: HashMap::default(),
        description: Vec::new(),
    };
    let mut first_shapes: HashMap<(Attributes, DescriptionSet), u32> = HashMap::default();
    let shapes = (0..).zip(decider.get_shapes()).map(|(id, shape)| {
        let level = shape.attributes.level;
        let mut descriptions = 0;
        // Describing a template may decompress its text, which a shape of another level does not need.
        if *level_results
            .entry(level)
            .or_insert_with(|| may_match(level))
            && selection.may_have_ids(shape.attributes)
        {
            for &template in &shape.templates {
                descriptions |= templates.get_bit(template as usize);
            }
        }
        match descriptions & OVERFLOW_BIT {
            0 => *first_shapes
                .entry((shape.attributes, descriptions))
                .or_insert(id),
            _ => id,
        }
    });
    shapes.collect()
}
