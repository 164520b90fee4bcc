//! The first pass of a build: turns each event into a row and a list of value IDs.

mod fields;
mod opaque;
mod values;

use super::short_key::ShortCache;
use super::tokens::Tokens;
use crate::content::LocatedEvent;
use crate::index::decimal::Decimal;
use crate::index::dictionary::{Attributes, FieldKey, Kind};
pub use fields::ANONYMOUS_FIELD;
use fields::{Field, FieldCache, MAX_OCCURRENCE, Usage};
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use insitu_formats::{Event, Micros, Role, TimeSource, fingerprint_trace_id};
use std::hash::BuildHasher;
use values::Effect;
pub use values::{MAX_EXACT_VALUES, SHORT_TEMPLATE_BYTES, Value, split_prefix};

pub struct Row {
    pub offset: u64,
    pub time: Micros,
    pub fingerprint: u64,
    pub attributes: Attributes,
    /// The end of the row's range of [`Collector::value_ids`].
    pub values_end: u32,
}

pub struct Collector {
    fingerprint_seed: u64,
    pub fields: Vec<Field>,
    field_indexes: HashTable<usize>,
    pub values: Vec<Value>,
    template_bytes: usize,
    pub rows: Vec<Row>,
    pub value_ids: Vec<u32>,
    /// One for each [`Kind::Number`] value of `value_ids`.
    pub numbers: Vec<Decimal>,
    pub tokens: Tokens,
    masked_text: Vec<u8>,
    field_cache: FieldCache,
    effect_cache: ShortCache<Effect, 2048>,
}

fn hash_text(text: &[u8], tag: u8) -> u64 {
    FixedState::with_seed(tag.into()).hash_one(text)
}

impl Collector {
    pub fn new(fingerprint_seed: u64) -> Collector {
        let mut collector = Collector {
            fingerprint_seed,
            fields: Vec::new(),
            field_indexes: HashTable::new(),
            values: Vec::new(),
            template_bytes: 0,
            rows: Vec::new(),
            value_ids: Vec::new(),
            numbers: Vec::new(),
            tokens: Tokens::default(),
            masked_text: Vec::new(),
            field_cache: FieldCache::new(),
            effect_cache: ShortCache::default(),
        };
        let targets = FieldKey::ANONYMOUS | FieldKey::ANY_VALUE;
        collector
            .create_field(FieldKey { targets, occurrence: MAX_OCCURRENCE, ..FieldKey::default() }, false);
        collector
    }

    pub fn get_memory_size(&self) -> usize {
        size_of_val(self.rows.as_slice())
            + size_of_val(self.value_ids.as_slice())
            + size_of_val(self.numbers.as_slice())
            + self.tokens.get_memory_size()
            // Choosing templates takes a mapping, its tokens and hash table entries for each value.
            + 3 * (size_of_val(self.values.as_slice()) + self.template_bytes)
    }

    /// Must precede the events of another parser, whose name IDs differ.
    pub fn start_stream(&mut self) {
        self.field_cache.clear();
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
        let discarded_ids = self.value_ids.drain(self.rows.last().map_or(0, |row| row.values_end as usize)..);
        let number_count = discarded_ids.filter(|&id| self.values[id as usize].kind == Kind::Number).count();
        self.numbers.truncate(self.numbers.len() - number_count);
        self.fields.iter_mut().for_each(|field| field.row_mark = 0);
    }

    /// Returns whether all values are slices of the event's bytes, and whether one is its timestamp.
    #[inline(never)]
    fn add_fields(&mut self, event: &Event<'_>) -> (bool, bool) {
        let (mut message, mut service) = (Some(event.message).filter(|text| !text.is_empty()), event.service);
        let get_offset = |text: &[u8]| text.as_ptr().addr().wrapping_sub(event.raw.as_ptr().addr());
        let (mut max_offset, mut has_time_field) = (0, false);
        for field in event.fields {
            if !field.value.is_empty() {
                max_offset = max_offset.max(get_offset(field.value));
            }
            let is_value = |text: &mut &[u8]| std::ptr::eq(*text, field.value);
            let usage = match field.role {
                Role::Time | Role::TraceId | Role::SpanId | Role::ParentSpanId => {
                    has_time_field |= field.role == Role::Time;
                    let index = self.find_field(field, Usage::Opaque);
                    self.add_opaque_value(index, field.value, event);
                    continue;
                }
                Role::Message if message.take_if(is_value).is_some() => Usage::Message,
                Role::Service if service.take_if(is_value).is_some() => Usage::Service,
                _ => Usage::Ordinary,
            };
            let index = self.find_field(field, usage);
            self.add_value(index, field.value, event);
        }
        for (text, targets) in [(message, FieldKey::MESSAGE), (service, FieldKey::SERVICE)] {
            if let Some(text) = text {
                max_offset = max_offset.max(get_offset(text));
                let index = self.look_up_field(b"", targets, false);
                self.add_value(index, text, event);
            }
        }
        (max_offset < event.raw.len(), has_time_field)
    }

    pub fn add_event(&mut self, located: &LocatedEvent<'_, '_>) {
        let event = located.event;
        let fingerprint = event.trace_id.and_then(|id| fingerprint_trace_id(self.fingerprint_seed, id));
        let (is_borrowed, has_time_field) = self.add_fields(event);
        let flags = [
            (Attributes::HAS_FINGERPRINT, fingerprint.is_some()),
            (Attributes::HAS_TRACE_ID, event.trace_id.is_some()),
            (Attributes::HAS_SPAN_ID, event.span_id.is_some()),
            (Attributes::HAS_PARENT_SPAN_ID, event.parent_span_id.is_some()),
            (Attributes::HAS_TIME_FIELD, has_time_field),
            (Attributes::USES_MODIFIED, event.time_source == TimeSource::Modified),
            (
                Attributes::IS_VERBATIM,
                event.parts.len() == 1 && (is_borrowed || has_only_simple_escapes(event.raw)),
            ),
            (Attributes::IS_BORROWED, event.parts.len() == 1 && is_borrowed),
            (Attributes::IS_CONTIGUOUS, event.parts.len() == 1),
        ];
        let flags = flags.iter().fold(0, |flags, &(flag, is_set)| flags | (flag * u16::from(is_set)));
        self.rows.push(Row {
            offset: located.locator.offset,
            time: event.time,
            fingerprint: fingerprint.unwrap_or(0),
            attributes: Attributes { level: event.level, resolution: event.resolution, flags },
            values_end: self.value_ids.len() as u32,
        });
    }
}

/// Whether `raw` is one line in which no escape or colour code can hide a letter or digit.
fn has_only_simple_escapes(raw: &[u8]) -> bool {
    memchr::memchr3_iter(b'\\', 0x1b, b'\n', raw)
        .all(|index| raw[index] == b'\\' && raw.get(index + 1).is_some_and(|next| b"\"\\/ntr".contains(next)))
}
