//! Resolves the fields of an event once for all events with the same layout: the same names and roles in the
//! same order.

use super::Collector;
use crate::build::row::ANONYMOUS_FIELD;
use crate::dictionary::FieldKey;
use hashbrown::HashTable;
use insitu_formats::{Event, Field, Role};
use std::rc::Rc;

/// The cache is cleared when its layouts have this many steps, which only logs with ever new keys reach.
const MAX_CACHED_STEPS: usize = 1 << 15;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Action {
    AddValue,
    /// For a timestamp or an ID.
    Summarize,
    /// For a further value of a field that stands for any number of values.
    AddWords,
}

/// What to do with one value of an event.
pub struct Step {
    signature: u64,
    pub field: u32,
    pub action: Action,
}

pub struct Layout {
    hash: u64,
    /// One for each field of the event.
    pub steps: Box<[Step]>,
    pub has_time_field: bool,
    has_message: bool,
}

#[derive(Default)]
pub struct LayoutCache {
    layouts: HashTable<Rc<Layout>>,
    step_count: usize,
}

/// Identifies the name and role of `field`, unless it has a name without an ID.
#[inline(always)]
fn get_signature(field: &Field<'_>) -> u64 {
    let bytes = u64::from(field.name_id)
        | u64::from(field.is_derived) << 16
        | u64::from(field.is_mention) << 17
        | u64::from(field.nesting.has_position()) << 18
        | (field.role as u64) << 24;
    (field.name.len() as u64) << 32 | bytes
}

impl Collector {
    #[inline(always)]
    pub(super) fn find_layout(&mut self, event: &Event<'_>, cache: &mut LayoutCache) -> Rc<Layout> {
        let mix =
            |hash: u64, field| (hash ^ get_signature(field)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = event.fields.iter().fold(1, mix);
        // The table takes its bucket from the low bits, which a product mixes least.
        let hash = hash ^ hash >> 32;
        let is_match = |layout: &Rc<Layout>| {
            layout.steps.len() == event.fields.len()
                && layout.has_message != event.message.is_empty()
                && layout
                    .steps
                    .iter()
                    .zip(event.fields)
                    .all(|(step, field)| step.signature == get_signature(field))
        };
        cache
            .layouts
            .find(hash, is_match)
            .cloned()
            .unwrap_or_else(|| self.create_layout(event, hash, cache))
    }

    #[inline(never)]
    fn create_layout(
        &mut self,
        event: &Event<'_>,
        hash: u64,
        cache: &mut LayoutCache,
    ) -> Rc<Layout> {
        self.layout_count += 1;
        let layout = Rc::new(Layout {
            hash,
            steps: event
                .fields
                .iter()
                .map(|field| self.create_step(field))
                .collect(),
            has_time_field: event.fields.iter().any(|field| field.role == Role::Time),
            has_message: !event.message.is_empty(),
        });
        if event
            .fields
            .iter()
            .all(|field| field.name_id != 0 || field.name.is_empty())
        {
            if cache.step_count >= MAX_CACHED_STEPS {
                *cache = LayoutCache::default();
            }
            cache.step_count += layout.steps.len();
            cache
                .layouts
                .insert_unique(hash, layout.clone(), |layout| layout.hash);
        }
        layout
    }

    fn create_step(&mut self, logged: &Field<'_>) -> Step {
        let is_opaque = matches!(
            logged.role,
            Role::Time | Role::TraceId | Role::SpanId | Role::ParentSpanId
        );
        let canonical_target = match logged.role {
            Role::Message if !logged.value.is_empty() => FieldKey::MESSAGE,
            Role::Service => FieldKey::SERVICE,
            _ => 0,
        };
        let targets = canonical_target
            | FieldKey::NAMED
            | if logged.nesting.has_position() {
                FieldKey::IN_ARRAY
            } else {
                0
            }
            | if logged.is_mention {
                FieldKey::MENTION
            } else {
                0
            }
            | if logged.is_derived {
                0
            } else {
                FieldKey::ANY_VALUE
            };
        let index = self.find_field(logged.name, targets, is_opaque);
        let previous_layout =
            std::mem::replace(&mut self.fields[index].last_layout, self.layout_count);
        let action = match previous_layout == self.layout_count {
            true => Action::AddWords,
            false if is_opaque && index != ANONYMOUS_FIELD => Action::Summarize,
            false => Action::AddValue,
        };
        Step {
            signature: get_signature(logged),
            field: index as u32,
            action,
        }
    }
}
