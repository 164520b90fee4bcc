//! Finds the shapes that a selection cannot tell apart, so that it is decided for one of them only. A segment has
//! thousands of shapes, and a selection usually sees a few dozen kinds.

use super::decide::Decider;
use crate::index::dictionary::Attributes;
use foldhash::HashMap;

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

/// Sets the entry of each of `shapes`, which ascend, in `first_shapes` to the first of them that has its verdict whatever
/// is known of a block or a row.
pub fn find_equal_shapes(decider: &Decider<'_>, shapes: &[u32], first_shapes: &mut [u32]) {
    let mut templates = TemplateBits {
        decider,
        bits: vec![0; decider.table.dictionary.templates.len()],
        bits_by_description: HashMap::default(),
        description: Vec::new(),
    };
    let mut known_shapes: HashMap<(Attributes, DescriptionSet), u32> = HashMap::default();
    for &id in shapes {
        let shape = &decider.get_shapes()[id as usize];
        let mut descriptions = 0;
        for &template in &shape.templates {
            descriptions |= templates.get_bit(template as usize);
        }
        if descriptions & OVERFLOW_BIT == 0 {
            let key = (shape.attributes, descriptions);
            first_shapes[id as usize] = *known_shapes.entry(key).or_insert(id);
        }
    }
}
