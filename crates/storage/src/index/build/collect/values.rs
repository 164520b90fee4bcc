//! Finds the provisional template of a value, and records its number and variable words.

use super::fields::{ANONYMOUS_FIELD, Field, MAX_OCCURRENCE};
use super::{Collector, hash_text};
use crate::index::build::short_key::ShortKey;
use crate::index::build::tokens::Token;
use crate::index::build::variables::VariableCollector;
use crate::index::decimal::{Decimal, FORMAT_BITS};
use crate::index::dictionary::{FieldKey, Kind};
use crate::index::words::Variables;
use insitu_formats::Event;
use insitu_formats::scan::find_digit;

/// A field with more distinct values that contain digits gets masked templates.
pub const MAX_EXACT_VALUES: u32 = 64;
/// The same for a named field of short values that repeat, which can have a column of choices.
const MAX_CHOICES: u32 = 6_000;
const MAX_CHOICE_BYTES: usize = 128;
/// If this many values of a field include no more than a few repeats, they are unique IDs.
const UNIQUE_SAMPLE_COUNT: u32 = 512;
/// The template of a longer value is a prefix.
const MAX_TEMPLATE_BYTES: usize = 1 << 10;
/// The same for values that hardly repeat.
pub const SHORT_TEMPLATE_BYTES: usize = 96;
/// After templates of this size, a field whose values hardly repeat gets short templates.
const SAMPLE_BYTES: usize = 128 << 10;

impl Field {
    /// Counts the row `row_index`, and returns whether it did not have the field yet.
    #[inline(always)]
    fn mark_row(&mut self, row_index: usize) -> bool {
        let is_first = std::mem::replace(&mut self.row_mark, row_index as u32 + 1) as usize <= row_index;
        self.row_count += u32::from(is_first);
        is_first
    }

    /// Whether filters can name the field, and a column of choices would serve them.
    pub fn allows_choices(&self) -> bool {
        !self.key.name.is_empty() && self.key.targets & FieldKey::MESSAGE == 0
    }

    fn get_max_template_bytes(&self) -> usize {
        let is_varied =
            self.template_bytes > SAMPLE_BYTES && self.value_ids.len() > self.row_count as usize / 2;
        if is_varied { SHORT_TEMPLATE_BYTES } else { MAX_TEMPLATE_BYTES }
    }

    fn accepts_choice(&self, text: &[u8]) -> bool {
        let is_unique = self.exact_count >= UNIQUE_SAMPLE_COUNT
            && self.row_count - self.exact_count < self.exact_count / 64;
        self.allows_choices()
            && !is_unique
            && self.exact_count < MAX_CHOICES
            && text.len() <= MAX_CHOICE_BYTES
            && Decimal::parse(text).is_none()
    }
}

/// A provisional template.
pub struct Value {
    pub field: usize,
    pub kind: Kind,
    pub text: Box<[u8]>,
    pub count: u32,
    pub variables: Variables,
    /// The text before masking, while it has been the same in every row.
    pub only_text: Option<Box<[u8]>>,
}

/// What adding a short value did, so that its repeats need no parse. It fills a cache line with its key.
#[derive(Clone, Copy, Default)]
pub struct Effect {
    value_id: u32,
    has_number: bool,
    has_token: bool,
    number: Decimal,
    token: Token,
}

/// Splits `text`, which is longer than `max_length`, before a separator.
pub fn split_prefix(text: &[u8], max_length: usize) -> (&[u8], &[u8]) {
    let is_separator = |byte: &u8| byte.is_ascii() && !byte.is_ascii_alphanumeric();
    text.split_at(text[..=max_length].iter().rposition(is_separator).unwrap_or(0))
}

impl Collector {
    pub(super) fn create_value(&mut self, field: usize, kind: Kind, text: Box<[u8]>) -> u32 {
        self.template_bytes += text.len();
        self.values.push(Value {
            field,
            kind,
            text,
            count: 0,
            variables: Variables::default(),
            only_text: None,
        });
        self.values.len() as u32 - 1
    }

    fn insert_value(&mut self, field: usize, kind: Kind, text: Box<[u8]>) -> u32 {
        let hash = hash_text(&text, kind as u8);
        self.fields[field].template_bytes += text.len();
        let id = self.create_value(field, kind, text);
        let get_hash =
            |&id: &u32| hash_text(&self.values[id as usize].text, self.values[id as usize].kind as u8);
        *self.fields[field].value_ids.insert_unique(hash, id, get_hash).get()
    }

    #[inline(always)]
    fn find_value(&self, field: usize, kind: Kind, text: &[u8]) -> Option<u32> {
        let is_match =
            |&id: &u32| self.values[id as usize].kind == kind && *self.values[id as usize].text == *text;
        self.fields[field].value_ids.find(hash_text(text, kind as u8), is_match).copied()
    }

    /// Adds `text` to the field `index` of the current row.
    #[inline(always)]
    pub(super) fn add_value(&mut self, index: usize, text: &[u8], event: &Event<'_>) {
        let is_first = self.fields[index].mark_row(self.rows.len());
        let id = if let Some(key) = ShortKey::new(text, index as u32)
            && let Some(effect) = self.effect_cache.get(key)
        {
            if effect.has_number {
                self.numbers.push(effect.number);
            }
            if effect.has_token {
                self.tokens.add(effect.token);
            }
            effect.value_id
        } else {
            self.add_uncached_value(index, text, event)
        };
        if is_first {
            self.values[id as usize].count += 1;
            self.value_ids.push(id);
        }
    }

    /// Like [`Collector::add_value`], for a timestamp or an ID. An event has one of each.
    #[inline(always)]
    pub(super) fn add_opaque_value(&mut self, index: usize, text: &[u8], event: &Event<'_>) {
        if index == ANONYMOUS_FIELD {
            return self.add_anonymous_value(text, event);
        }
        let field = &mut self.fields[index];
        field.mark_row(self.rows.len());
        let value = &mut self.values[field.text_id as usize];
        field.summary.add(&mut value.variables, text, event);
        value.count += 1;
        self.value_ids.push(field.text_id);
    }

    #[cold]
    fn add_anonymous_value(&mut self, text: &[u8], event: &Event<'_>) {
        self.add_value(ANONYMOUS_FIELD, text, event);
    }

    #[inline(never)]
    fn add_uncached_value(&mut self, index: usize, text: &[u8], event: &Event<'_>) -> u32 {
        let (field, number_count, token_count) =
            (&self.fields[index], self.numbers.len(), self.tokens.added_count);
        let value_id = if field.key.occurrence == MAX_OCCURRENCE {
            self.add_text(index, field.text_id, text, event)
        } else if text.len() > SHORT_TEMPLATE_BYTES && text.len() > field.get_max_template_bytes() {
            self.add_long_value(index, text, event)
        } else if field.has_overflowed
            && let Some(number) = Decimal::parse(text)
        {
            self.add_number(index, number, text, event)
        } else {
            self.find_value(index, Kind::Exact, text)
                .unwrap_or_else(|| self.add_unknown_value(index, text, event))
        };
        // What becomes of a word as long as an ID depends on the event.
        if let Some(key) = ShortKey::new(text, index as u32)
            && self.tokens.added_count <= token_count + 1
            && (text.len() < 16 || self.values[value_id as usize].kind == Kind::Exact)
        {
            let effect = Effect {
                value_id,
                has_number: self.numbers.len() > number_count,
                has_token: self.tokens.added_count > token_count,
                number: self.numbers.last().copied().unwrap_or_default(),
                token: self.tokens.last_added,
            };
            self.effect_cache.insert(key, effect);
        }
        value_id
    }

    fn add_long_value(&mut self, index: usize, text: &[u8], event: &Event<'_>) -> u32 {
        let (prefix, rest) = split_prefix(text, self.fields[index].get_max_template_bytes());
        let variables = self.mask_digits(index, prefix, event).unwrap_or_default();
        let id = self.find_value(index, Kind::Prefix, &self.masked_text);
        let id =
            id.unwrap_or_else(|| self.insert_value(index, Kind::Prefix, self.masked_text.as_slice().into()));
        self.values[id as usize].variables.extend(variables);
        self.add_text(index, id, rest, event)
    }

    fn add_number(&mut self, index: usize, number: Decimal, text: &[u8], event: &Event<'_>) -> u32 {
        self.numbers.push(number);
        self.fields[index].number_bits |= number.0 >> FORMAT_BITS;
        self.add_text(index, self.fields[index].number_id, text, event)
    }

    /// Adds all words of `text` to the variables of the value `id`.
    fn add_text(&mut self, index: usize, id: u32, text: &[u8], event: &Event<'_>) -> u32 {
        let mut collector = VariableCollector::new(&mut self.tokens, index, event);
        collector.add_words(text);
        self.values[id as usize].variables.extend(collector.variables);
        id
    }

    /// Sets `masked_text` to `text` with placeholders for its words with digits, and returns those, if any.
    fn mask_digits(&mut self, index: usize, text: &[u8], event: &Event<'_>) -> Option<Variables> {
        let mut collector = VariableCollector::new(&mut self.tokens, index, event);
        self.masked_text.clear();
        collector.mask_digits(text, &mut self.masked_text).then_some(collector.variables)
    }

    fn add_unknown_value(&mut self, index: usize, text: &[u8], event: &Event<'_>) -> u32 {
        let field = &mut self.fields[index];
        if !field.has_overflowed {
            let has_digit = find_digit(text, 0) < text.len();
            if !has_digit || field.exact_count < MAX_EXACT_VALUES || field.accepts_choice(text) {
                field.exact_count += u32::from(has_digit);
                return self.insert_value(index, Kind::Exact, text.into());
            }
            field.has_overflowed = true;
            if let Some(number) = Decimal::parse(text) {
                return self.add_number(index, number, text, event);
            }
        }
        let Some(variables) = self.mask_digits(index, text, event) else {
            return self.insert_value(index, Kind::Exact, text.into());
        };
        let id = self.find_value(index, Kind::Masked, &self.masked_text).unwrap_or_else(|| {
            let id = self.insert_value(index, Kind::Masked, self.masked_text.as_slice().into());
            self.values[id as usize].only_text = Some(text.into());
            self.template_bytes += text.len();
            id
        });
        let value = &mut self.values[id as usize];
        value.only_text.take_if(|only_text| **only_text != *text);
        value.variables.extend(variables);
        id
    }
}
