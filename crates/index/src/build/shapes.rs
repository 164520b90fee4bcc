//! Groups rows into shapes, and reduces the detail of fields until the shapes are few enough.

use super::budget::Budget;
use super::collect::{Collector, NO_PATTERN};
use super::generalize::{Detail, FieldPlan, MAX_FIELD_TEMPLATES};
use crate::build::row::ANONYMOUS_FIELD;
use crate::dictionary::{Attributes, Kind};
use foldhash::HashMap;
use hashbrown::HashTable;
use std::cmp::Reverse;

const ANONYMOUS_TEMPLATE: u32 = 0;
/// With more shapes than this and two per message, fields multiply them. Every query then pays for each combination,
/// and a merged segment has ever more.
const PREFERRED_SHAPE_COUNT: usize = 256;
/// A field in at most this share of the rows may have as many templates as the message.
const RARE_FIELD_DIVISOR: usize = 24;
const MIN_PATTERN_SLOTS: usize = 1 << 8;
const MAX_PATTERN_SLOTS: usize = 1 << 13;

pub struct Shapes {
    pub plans: Vec<FieldPlan>,
    /// For the templates of each field.
    max_template_bytes: u64,
    free_column_bytes: u64,
    /// By value ID: a number that is equal for the values of one template.
    pub template_ids: Vec<u32>,
    pub shapes: Vec<(Attributes, Vec<u32>)>,
    /// By row.
    pub shape_ids: Vec<u32>,
}

impl Shapes {
    pub fn assign(collector: &Collector, budget: &Budget) -> Shapes {
        let row_count = collector.rows.len();
        let mut plans = FieldPlan::create_all(collector);
        let address_column_bytes: u64 = (plans.iter())
            .filter(|plan| collector.fields[plan.index].has_addresses_or_durations)
            .map(|plan| plan.column_bytes)
            .sum();
        let column_bytes =
            budget.column_bytes + address_column_bytes.min(budget.address_column_bytes);
        let mut free_column_bytes = limit_columns(&mut plans, column_bytes);
        for plan in &mut plans {
            // The templates of a rare field, such as an error's text, add at most one shape for each of its rows.
            let is_rare = plan.row_count as usize <= row_count / RARE_FIELD_DIVISOR;
            let max_count = MAX_FIELD_TEMPLATES
                + if plan.is_message || is_rare {
                    row_count / 16
                } else {
                    0
                };
            let mut try_masked_choices = |plan: &mut FieldPlan| {
                plan.try_masked_choices(collector, budget.template_bytes, &mut free_column_bytes)
            };
            let first_detail = plan.get_first_detail(collector, max_count);
            let is_varied =
                first_detail > plan.detail || collector.fields[plan.index].vocabulary.is_some();
            if is_varied && try_masked_choices(plan) {
                continue;
            }
            plan.apply(collector, first_detail);
            while (plan.template_count > max_count
                || plan.template_bytes as u64 > budget.template_bytes)
                && !try_masked_choices(plan)
            {
                plan.apply(collector, plan.detail.reduce(plan.row_count));
            }
        }
        let mut shapes = Shapes {
            plans,
            max_template_bytes: budget.template_bytes,
            free_column_bytes,
            template_ids: Vec::new(),
            shapes: Vec::new(),
            shape_ids: Vec::new(),
        };
        let mut is_first_attempt = true;
        loop {
            let message_count: usize = shapes
                .plans
                .iter()
                .filter(|plan| plan.is_message)
                .map(|plan| plan.template_count)
                .sum();
            let max_count = 512 + (4 * message_count).min(row_count / 12);
            shapes.number_templates(collector);
            if std::mem::take(&mut is_first_attempt) {
                let preferred_count = PREFERRED_SHAPE_COUNT + 2 * message_count;
                if shapes.group_rows(collector, max_count.min(preferred_count)) {
                    break;
                }
                shapes.move_to_columns(collector);
                continue;
            }
            if shapes.group_rows(collector, max_count) {
                break;
            }
            if !shapes.reduce_detail(collector) {
                shapes.group_rows(collector, usize::MAX);
                break;
            }
        }
        shapes
    }

    fn number_templates(&mut self, collector: &Collector) {
        let mut ids: HashMap<_, u32> =
            HashMap::from_iter([((ANONYMOUS_FIELD, Kind::Text, None), ANONYMOUS_TEMPLATE)]);
        self.template_ids.resize(collector.values.len(), 0);
        for (&value_id, mapping) in self
            .plans
            .iter()
            .flat_map(|plan| plan.value_ids.iter().zip(&plan.mappings))
        {
            let next_id = ids.len() as u32;
            self.template_ids[value_id as usize] =
                *ids.entry(mapping.get_template_key()).or_insert(next_id);
        }
    }

    /// Returns false as soon as there are more than `max_count` shapes.
    fn group_rows(&mut self, collector: &Collector, max_count: usize) -> bool {
        let (mut table, mut start) = (ShapeTable::default(), 0);
        let template_ids = self.template_ids.as_slice();
        // Direct-mapped: a pattern, the attributes and the templates that vary, with their shape.
        let slot_count = (8 * collector.patterns.len())
            .next_power_of_two()
            .clamp(MIN_PATTERN_SLOTS, MAX_PATTERN_SLOTS);
        let mut pattern_slots = vec![((NO_PATTERN, Attributes::default(), [0; 4]), 0); slot_count];
        self.shape_ids.clear();
        for row in &collector.rows {
            let value_ids = &collector.value_ids
                [std::mem::replace(&mut start, row.values_end as usize)..row.values_end as usize];
            let mut find_shape = || table.find_shape(row.attributes, value_ids, template_ids);
            let id = match collector.patterns.get(row.pattern as usize) {
                Some(&[a, b, c, d]) => {
                    let get_template =
                        |index: u8| template_ids[value_ids[usize::from(index)] as usize];
                    let varying = [
                        get_template(a),
                        get_template(b),
                        get_template(c),
                        get_template(d),
                    ];
                    let key = (row.pattern, row.attributes, varying);
                    // The rows of an outline's pattern differ in their attributes.
                    let level = row.attributes.level.map_or(0, |level| level as u32 + 1);
                    let tag = row.pattern ^ level << 13 ^ u32::from(row.attributes.flags) << 16;
                    let slot = &mut pattern_slots
                        [hash_templates(tag, &varying) as usize & (slot_count - 1)];
                    if slot.0 != key {
                        *slot = (key, find_shape());
                    }
                    slot.1
                }
                None => find_shape(),
            };
            if id as usize >= max_count {
                return false;
            }
            self.shape_ids.push(id);
        }
        self.shapes = table.shapes;
        true
    }

    /// Gives a column of choices to each ordinary field with several exact templates that can have one. No detail is lost.
    fn move_to_columns(&mut self, collector: &Collector) {
        for plan in &mut self.plans {
            if plan.is_ordinary
                && plan.detail == Detail::Exact
                && plan.template_count > 1
                && plan.allows_choice_column()
            {
                plan.apply(collector, Detail::Choice);
            }
        }
    }

    /// Drops, in this order: the variety of ordinary fields, the names of rare fields, and the variety of
    /// messages and services. Returns false if nothing is left.
    fn reduce_detail(&mut self, collector: &Collector) -> bool {
        // A few templates cannot be the cause, but many fields with a few each can.
        for (is_ordinary, min_count) in [(true, 8), (false, 512), (true, 2)] {
            if self.reduce_variety(collector, is_ordinary, min_count) {
                return true;
            }
        }
        let is_optional = |plan: &&mut FieldPlan| {
            plan.is_ordinary
                && plan.detail < Detail::Anonymous
                && (plan.row_count as usize) < collector.rows.len()
        };
        let mut optional: Vec<&mut FieldPlan> = self.plans.iter_mut().filter(is_optional).collect();
        if optional.is_empty() {
            return self.reduce_variety(collector, false, 2);
        }
        optional.sort_by_key(|plan| plan.row_count);
        optional.truncate(optional.len().div_ceil(2));
        optional
            .into_iter()
            .for_each(|plan| plan.apply(collector, Detail::Anonymous));
        true
    }

    /// Reduces the templates of the fields that have the most, if that is at least `min_count`.
    fn reduce_variety(
        &mut self,
        collector: &Collector,
        is_ordinary: bool,
        min_count: usize,
    ) -> bool {
        let is_candidate = |plan: &&mut FieldPlan| {
            plan.is_ordinary == is_ordinary && plan.template_count >= min_count
        };
        let mut candidates: Vec<&mut FieldPlan> =
            self.plans.iter_mut().filter(is_candidate).collect();
        candidates.sort_by_key(|plan| Reverse(plan.template_count));
        candidates.truncate(candidates.len().div_ceil(8));
        for plan in &mut candidates {
            let previous_count = plan.template_count;
            while plan.template_count >= previous_count
                && !plan.try_masked_choices(
                    collector,
                    self.max_template_bytes,
                    &mut self.free_column_bytes,
                )
            {
                plan.apply(collector, plan.detail.reduce(plan.row_count));
            }
        }
        !candidates.is_empty()
    }
}

/// Numbers the distinct shapes.
#[derive(Default)]
struct ShapeTable {
    shapes: Vec<(Attributes, Vec<u32>)>,
    /// Hashes with indexes into `shapes`.
    ids: HashTable<(u64, u32)>,
    templates: Vec<u32>,
}

impl ShapeTable {
    /// The ID of a row's shape, which is created if it is new. `template_ids` is by value ID.
    #[inline(never)]
    fn find_shape(
        &mut self,
        attributes: Attributes,
        value_ids: &[u32],
        template_ids: &[u32],
    ) -> u32 {
        let ShapeTable {
            shapes,
            ids,
            templates,
        } = self;
        templates.clear();
        templates.extend(value_ids.iter().map(|&id| template_ids[id as usize]));
        if templates.contains(&ANONYMOUS_TEMPLATE) {
            templates.retain(|&id| id != ANONYMOUS_TEMPLATE);
            templates.push(ANONYMOUS_TEMPLATE);
        }
        let hash = hash_templates(attributes.flags.into(), templates);
        let is_match = |&(_, id): &(u64, u32)| {
            shapes[id as usize].0 == attributes && shapes[id as usize].1 == *templates
        };
        let entry = ids
            .entry(hash, is_match, |&(hash, _)| hash)
            .or_insert_with(|| {
                shapes.push((attributes, templates.clone()));
                (hash, shapes.len() as u32 - 1)
            });
        entry.get().1
    }
}

#[inline(always)]
fn hash_templates(tag: u32, templates: &[u32]) -> u64 {
    let mix = |hash: u64, &[low, high]: &[u32; 2]| {
        (hash ^ (u64::from(high) << 32 | u64::from(low)))
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
            .rotate_left(29)
    };
    let (pairs, rest) = templates.as_chunks();
    mix(
        pairs
            .iter()
            .fold(mix(0, &[tag, rest.first().copied().unwrap_or(0)]), mix),
        &[0; 2],
    )
}

/// Keeps the smallest numeric columns that fit in `max_bytes`, and returns the bytes that are left.
fn limit_columns(plans: &mut [FieldPlan], mut max_bytes: u64) -> u64 {
    let mut plans: Vec<&mut FieldPlan> = plans
        .iter_mut()
        .filter(|plan| plan.detail > Detail::Exact)
        .collect();
    plans.sort_by_key(|plan| plan.column_bytes);
    for plan in plans {
        match max_bytes.checked_sub(plan.column_bytes) {
            Some(rest) => max_bytes = rest,
            None => plan.column_bytes = 0,
        }
    }
    max_bytes
}
