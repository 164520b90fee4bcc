//! Collects the events of one skeleton by repeating only those steps of an earlier one whose result can differ.

use super::Collector;
use super::layout::{Action, Layout};
use crate::build::padded::Padded;
use crate::build::variables::{WordSlot, find_word_slots};
use crate::dictionary::Kind;
use insitu_formats::{Event, Skeleton, Variability};

/// More than the skeletons that a parser keeps.
const CACHE_SLOT_COUNT: usize = 1 << 13;
/// A plan is created again when the number of its rows has grown by this factor. By then, more of its fields may
/// have overflowed, which makes their templates constant.
const RENEWAL_FACTOR: u32 = 16;

/// The rows of one plan have the same value IDs, except at these indexes. An index may be listed twice.
pub type Pattern = [u8; 4];
pub const NO_PATTERN: u32 = u32::MAX;

pub struct Plan {
    skeleton_id: u64,
    row_count: u32,
    renewal_row_count: u32,
    pub has_time_field: bool,
    pub pattern: u32,
    /// Those that a [`Repetition`] replaces are placeholders.
    value_ids: Vec<u32>,
    /// The fields whose rows no step counts.
    counted_fields: Vec<u32>,
    repetitions: Vec<Repetition>,
    /// The variable words of values with a constant template, each list with the index of its value in the event.
    word_slots: Vec<(usize, Vec<WordSlot>)>,
}

/// A step of the event's layout that must be taken for each event.
struct Repetition {
    /// A skeleton has fewer than 256 fields. These are indexes into them, and into [`Plan::value_ids`].
    value_index: u8,
    id_index: u8,
    field: u32,
    action: Action,
}

impl Plan {
    /// Adds the plan's pattern to `patterns`, unless too many of its value IDs vary.
    pub fn register_pattern(&mut self, patterns: &mut Vec<Pattern>) {
        let varying = self
            .repetitions
            .iter()
            .filter(|repetition| repetition.action == Action::AddValue);
        let (mut indexes, mut pattern) = (
            varying.map(|repetition| repetition.id_index),
            Pattern::default(),
        );
        pattern
            .iter_mut()
            .zip(&mut indexes)
            .for_each(|(slot, index)| *slot = index);
        if indexes.next().is_none() && !self.value_ids.is_empty() {
            self.pattern = patterns.len() as u32;
            patterns.push(pattern);
        }
    }
}

/// Direct-mapped by skeleton ID.
#[derive(Default)]
pub struct PlanCache(Vec<Option<Plan>>);

impl PlanCache {
    /// The plan of `skeleton`, which counts a row. `None` if it has to be created.
    #[inline(always)]
    pub fn find(&mut self, skeleton: &Skeleton) -> Option<&Plan> {
        let plan = self
            .0
            .get_mut(skeleton.get_id() as usize % CACHE_SLOT_COUNT)?
            .as_mut()?;
        plan.row_count += 1;
        (plan.skeleton_id == skeleton.get_id() && plan.row_count < plan.renewal_row_count)
            .then_some(plan)
    }

    pub fn insert(&mut self, mut plan: Plan) {
        let index = plan.skeleton_id as usize % CACHE_SLOT_COUNT;
        self.0.resize_with(self.0.len().max(index + 1), || None);
        let previous = self.0[index]
            .take()
            .filter(|previous| previous.skeleton_id == plan.skeleton_id);
        plan.row_count = previous.map_or(1, |previous| previous.row_count);
        plan.renewal_row_count = plan.row_count.saturating_mul(RENEWAL_FACTOR);
        self.0[index] = Some(plan);
    }
}

impl Collector {
    /// The plan for the skeleton of `event`, whose values were just added as `value_ids`.
    #[inline(never)]
    pub(super) fn create_plan(
        &self,
        layout: &Layout,
        event: &Event<'_>,
        skeleton: &Skeleton,
        value_ids: &[u32],
    ) -> Plan {
        let mut plan = Plan {
            skeleton_id: skeleton.get_id(),
            row_count: 0,
            renewal_row_count: 0,
            has_time_field: layout.has_time_field,
            pattern: NO_PATTERN,
            value_ids: value_ids.to_vec(),
            counted_fields: Vec::with_capacity(value_ids.len()),
            repetitions: Vec::new(),
            word_slots: Vec::new(),
        };
        let mut id_index = 0;
        for (value_index, (step, logged)) in layout.steps.iter().zip(event.fields).enumerate() {
            let value = value_ids.get(id_index).map(|&id| &self.values[id as usize]);
            let word_slots = match (step.action, skeleton.get_variability(value_index), value) {
                (_, Variability::Any, _) => None,
                // The summary of a timestamp or an ID covers all digits.
                (Action::Summarize, ..) => Some(Vec::new()),
                (Action::AddValue, Variability::Constant, Some(value))
                    if value.kind == Kind::Exact =>
                {
                    Some(Vec::new())
                }
                (Action::AddValue, variability, Some(value))
                    if value.kind == Kind::Masked
                        && self.fields[value.field].vocabulary.is_none()
                        && (variability == Variability::Constant || value.only_text.is_none()) =>
                {
                    find_word_slots(logged.value, step.field as usize, event)
                }
                _ => None,
            };
            match word_slots {
                Some(word_slots) => {
                    plan.counted_fields
                        .extend((step.action == Action::AddValue).then_some(step.field));
                    plan.word_slots
                        .extend((!word_slots.is_empty()).then_some((value_index, word_slots)));
                }
                None => {
                    let (value_index, id_index) = (value_index as u8, id_index as u8);
                    plan.repetitions.push(Repetition {
                        value_index,
                        id_index,
                        field: step.field,
                        action: step.action,
                    });
                }
            }
            id_index += usize::from(step.action != Action::AddWords);
        }
        plan
    }

    /// Has the effect of adding each value of `event`, whose bytes are in `buffer`.
    #[inline(always)]
    pub(super) fn follow_plan(
        &mut self,
        plan: &Plan,
        event: &Event<'_>,
        buffer: &[u8],
        scratch: &mut Vec<u8>,
    ) {
        let start = self.value_ids.len();
        self.value_ids.extend_from_slice(&plan.value_ids);
        plan.counted_fields
            .iter()
            .for_each(|&index| self.fields[index as usize].row_count += 1);
        for &Repetition {
            value_index,
            id_index,
            field,
            action,
        } in &plan.repetitions
        {
            let logged = &event.fields[usize::from(value_index)];
            if let Some(id) = self.take_step(field as usize, action, logged, event, buffer, scratch)
            {
                self.value_ids[start + usize::from(id_index)] = id;
            }
        }
        for (value_index, word_slots) in &plan.word_slots {
            let text = Padded::new(event.fields[*value_index].value, buffer, scratch);
            word_slots
                .iter()
                .for_each(|slot| self.tokens.add(slot.get_token(text)));
        }
    }
}
