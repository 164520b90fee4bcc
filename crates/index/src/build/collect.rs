//! The first pass of a build: turns each event into a row and a list of value IDs.

mod escapes;
mod fields;
mod further_ids;
mod layout;
mod opaque;
mod outline;
mod plan;
mod values;

use super::padded::Padded;
use super::profile::Profile;
use super::row::Row;
use super::short_key::ShortCache;
use super::tokens::Tokens;
use super::variables::MAX_TOKENIZED_EVENT_BYTES;
use crate::decimal::Decimal;
use crate::dictionary::{Attributes, FieldKey, Kind};
use crate::events::LocatedEvent;
pub use escapes::has_only_simple_escapes;
pub use fields::Field;
use fields::MAX_OCCURRENCE;
use foldhash::fast::FixedState;
use further_ids::FurtherIds;
use hashbrown::HashTable;
use insitu_formats::{Event, Role, fingerprint_trace_id};
use insitu_query::filter::has_closed_values;
use insitu_query::ids::IdKinds;
use layout::{Action, LayoutCache};
use plan::PlanCache;
pub use plan::{NO_PATTERN, Pattern};
use std::hash::BuildHasher;
use std::sync::Arc;
use values::Effect;
pub use values::{MAX_EXACT_VALUES, SHORT_TEMPLATE_BYTES, Value, split_prefix};

/// The indexes of an outline's fields, other than the anonymous one.
#[derive(Clone, Copy)]
pub struct OutlineFields {
    message: usize,
    service: usize,
}

pub struct Collector {
    fingerprint_seed: u64,
    pub profile: Arc<Profile>,
    /// Set if only an outline is collected.
    pub outline: Option<OutlineFields>,
    pub fields: Vec<Field>,
    field_indexes: HashTable<usize>,
    pub values: Vec<Value>,
    template_bytes: usize,
    pub rows: Vec<Row>,
    pub further_ids: FurtherIds,
    pub value_ids: Vec<u32>,
    /// One for each [`Kind::Number`] value of `value_ids`.
    pub numbers: Vec<Decimal>,
    pub patterns: Vec<Pattern>,
    pub tokens: Tokens,
    masked_text: Vec<u8>,
    /// The number of layouts that have been created.
    layout_count: usize,
    effect_cache: ShortCache<Effect, 2048>,
}

/// What a collector stores about the events of one parser, whose name and skeleton IDs no other shares.
#[derive(Default)]
pub struct StreamContext {
    layouts: LayoutCache,
    plans: PlanCache,
    /// For a value that needs padding.
    scratch: Vec<u8>,
}

fn hash_text(text: &[u8], tag: u8) -> u64 {
    FixedState::with_seed(tag.into()).hash_one(text)
}

impl Collector {
    pub fn new(fingerprint_seed: u64, profile: Arc<Profile>) -> Collector {
        let mut collector = Collector {
            fingerprint_seed,
            profile,
            outline: None,
            fields: Vec::new(),
            field_indexes: HashTable::new(),
            values: Vec::new(),
            template_bytes: 0,
            rows: Vec::new(),
            further_ids: FurtherIds::default(),
            value_ids: Vec::new(),
            numbers: Vec::new(),
            patterns: Vec::new(),
            tokens: Tokens::default(),
            masked_text: Vec::new(),
            layout_count: 0,
            effect_cache: ShortCache::default(),
        };
        let targets = FieldKey::ANONYMOUS | FieldKey::ANY_VALUE;
        collector.create_field(
            FieldKey {
                targets,
                occurrence: MAX_OCCURRENCE,
                ..FieldKey::default()
            },
            false,
        );
        collector
    }

    pub fn get_memory_size(&self) -> usize {
        size_of_val(self.rows.as_slice())
            + size_of_val(self.value_ids.as_slice())
            + size_of_val(self.numbers.as_slice())
            + self.further_ids.get_memory_size()
            + self.tokens.get_memory_size()
            // Choosing templates takes a mapping, its tokens and hash table entries for each value.
            + 3 * (size_of_val(self.values.as_slice()) + self.template_bytes)
    }

    /// Makes room for `factor` times the rows so far, which saves copies and the allocator's garbage.
    pub fn reserve(&mut self, factor: usize) {
        self.rows.reserve_exact(self.rows.len() * factor);
        self.value_ids.reserve_exact(self.value_ids.len() * factor);
        self.numbers.reserve_exact(self.numbers.len() * factor);
        self.tokens.reserve(factor);
    }

    /// Keeps the first `row_count` rows. What the others added to values and tokens does no harm.
    pub fn discard_rows(&mut self, row_count: usize) {
        self.rows.truncate(row_count);
        self.further_ids.discard_rows(row_count);
        let discarded_ids = self
            .value_ids
            .drain(self.rows.last().map_or(0, |row| row.values_end as usize)..);
        let number_count = discarded_ids
            .filter(|&id| self.values[id as usize].kind == Kind::Number)
            .count();
        self.numbers.truncate(self.numbers.len() - number_count);
    }

    /// Sets the count of each value. Call it after the last row.
    pub fn count_values(&mut self) {
        let mut counts = vec![0; self.values.len()];
        self.value_ids
            .iter()
            .for_each(|&id| counts[id as usize] += 1);
        self.values
            .iter_mut()
            .zip(counts)
            .for_each(|(value, count)| value.count = count);
    }

    /// Adds `logged`, a value of `event`, to the field `index`. Returns its ID, unless it adds only words.
    #[inline(always)]
    fn take_step(
        &mut self,
        index: usize,
        action: Action,
        logged: &insitu_formats::Field<'_>,
        event: &Event<'_>,
        buffer: &[u8],
        scratch: &mut Vec<u8>,
    ) -> Option<u32> {
        match action {
            Action::AddValue => {
                Some(self.add_value(index, Padded::new(logged.value, buffer, scratch), event))
            }
            Action::Summarize => Some(self.add_opaque_value(index, logged, event)),
            Action::AddWords => {
                let text = Padded::new(logged.value, buffer, scratch);
                self.add_text(index, self.fields[index].text_id, text, event);
                self.add_addresses(index, self.fields[index].text_id, logged.value, event);
                None
            }
        }
    }

    /// Adds each value of `event`, whose bytes are in `buffer`. Returns whether one is its timestamp.
    #[inline(never)]
    fn add_values(
        &mut self,
        event: &Event<'_>,
        buffer: &[u8],
        context: &mut StreamContext,
    ) -> bool {
        let (layout, start) = (
            self.find_layout(event, &mut context.layouts),
            self.value_ids.len(),
        );
        for (step, logged) in layout.steps.iter().zip(event.fields) {
            let id = self.take_step(
                step.field as usize,
                step.action,
                logged,
                event,
                buffer,
                &mut context.scratch,
            );
            self.value_ids.extend(id);
        }
        if let Some(skeleton) = event.skeleton {
            let mut plan = self.create_plan(&layout, event, skeleton, &self.value_ids[start..]);
            plan.register_pattern(&mut self.patterns);
            context.plans.insert(plan);
        }
        layout.has_time_field
    }

    pub fn add_event(
        &mut self,
        located: &LocatedEvent<'_, '_>,
        block_offset: u64,
        context: &mut StreamContext,
    ) {
        let event = located.event;
        let mut values = event
            .fields
            .iter()
            .rev()
            .map(|field| field.value)
            .filter(|value| !value.is_empty());
        let is_in_raw = |text: &[u8]| {
            text.as_ptr().addr().wrapping_sub(event.raw.as_ptr().addr()) < event.raw.len()
        };
        // The values of a skeleton are parts of one text.
        let is_borrowed = if event.skeleton.is_some() {
            values.next().is_none_or(is_in_raw)
        } else {
            values.all(is_in_raw)
        };
        let shows_words = is_borrowed || has_only_simple_escapes(event.raw);
        let (has_time_field, pattern) = if let Some(fields) = self.outline {
            let pattern = self.add_outline_values(
                fields,
                event,
                shows_words,
                located.buffer,
                &mut context.scratch,
            );
            let is_time = |field: &insitu_formats::Field<'_>| field.role == Role::Time;
            (event.fields.iter().any(is_time), pattern)
        } else if let Some(plan) = event
            .skeleton
            .and_then(|skeleton| context.plans.find(skeleton))
        {
            self.follow_plan(plan, event, located.buffer, &mut context.scratch);
            (plan.has_time_field, plan.pattern)
        } else {
            (self.add_values(event, located.buffer, context), NO_PATTERN)
        };
        if event.raw.len() > MAX_TOKENIZED_EVENT_BYTES {
            context.scratch = Vec::new();
        }
        let is_full = self.outline.is_none();
        let fingerprint = event
            .trace_id
            .and_then(|id| fingerprint_trace_id(self.fingerprint_seed, id));
        let flags = [
            (Attributes::HAS_FINGERPRINT, fingerprint.is_some()),
            (Attributes::HAS_TRACE_ID, event.trace_id.is_some()),
            (Attributes::HAS_SPAN_ID, event.span_id.is_some()),
            (
                Attributes::HAS_PARENT_SPAN_ID,
                event.parent_span_id.is_some(),
            ),
            (
                Attributes::HAS_INDEXED_SPAN_ID,
                is_full && self.tokens.add_span_id(0, event.span_id),
            ),
            (
                Attributes::HAS_INDEXED_PARENT_SPAN_ID,
                is_full && self.tokens.add_span_id(1, event.parent_span_id),
            ),
            (
                Attributes::HAS_CLOSED_VALUES,
                is_full && has_closed_values(event),
            ),
            (Attributes::HAS_TIME_FIELD, has_time_field),
            (Attributes::IS_UNDECIDED, event.is_undecided()),
            (
                Attributes::IS_VERBATIM,
                event.parts.len() == 1 && shows_words,
            ),
            (
                Attributes::IS_BORROWED,
                event.parts.len() == 1 && is_borrowed,
            ),
        ];
        let id_kinds = IdKinds::from_event(event);
        if id_kinds.has_any(IdKinds::PAIRED_REQUEST | IdKinds::SEVERAL_TRACES)
            || event.is_undecided()
        {
            (self.further_ids).add_event(self.rows.len(), event, self.fingerprint_seed);
        }
        let id_flags = u16::from(id_kinds.0) << Attributes::ID_KINDS_SHIFT;
        let flags = flags.iter().fold(id_flags, |flags, &(flag, is_set)| {
            flags | (flag * u16::from(is_set))
        });
        self.rows.push(Row {
            start: (located.locator.offset - block_offset) as u32,
            pattern,
            time: event.time,
            fingerprint: fingerprint.unwrap_or(0),
            attributes: Attributes {
                level: event.level,
                resolution: located.locator.resolution,
                flags,
            },
            values_end: self.value_ids.len() as u32,
        });
    }
}
