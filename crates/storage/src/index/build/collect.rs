//! The first pass of a build: turns each event into a row and a list of value IDs.

use super::short_key::{ShortCache, ShortKey};
use super::tokens::{Token, Tokens};
use crate::content::LocatedEvent;
use crate::index::decimal::{Decimal, FORMAT_BITS};
use crate::index::dictionary::{Attributes, FieldKey, Kind, PLACEHOLDER};
use crate::index::words::{Alphabet, DIGITS, HEX_DIGITS, Variables, get_alphabet, is_hex_id, visit_words};
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use insitu_formats::{Event, Micros, Role, TimeSource, fingerprint_trace_id};
use std::hash::BuildHasher;
use wide::u8x16;

/// Fields with further names share the anonymous field.
const MAX_FIELD_COUNT: usize = 1000;
pub const ANONYMOUS_FIELD: usize = 0;
/// Later fields of an event with the same name share one text field.
const MAX_OCCURRENCE: u8 = 8;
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

pub struct Field {
    pub key: FieldKey,
    /// Timestamps and IDs, which are not worth a template or a directory entry.
    is_opaque: bool,
    /// The number of [`Kind::Exact`] values that contain digits.
    pub exact_count: u32,
    pub row_count: u32,
    template_bytes: usize,
    /// Some value with digits did not become a [`Kind::Exact`] value.
    pub has_overflowed: bool,
    /// The union of the bits of the field's numbers.
    pub number_bits: u64,
    value_ids: HashTable<u32>,
    text_id: u32,
    number_id: u32,
    /// The last value of an opaque field that was summarized.
    last_text: Vec<u8>,
    /// One more than the last row that had the field.
    row_mark: u32,
    /// The field for the next occurrence of the name within an event.
    repeat: Option<usize>,
}

impl Field {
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

pub struct Row {
    pub offset: u64,
    pub time: Micros,
    pub fingerprint: u64,
    pub attributes: Attributes,
    /// The end of the row's range of [`Collector::value_ids`].
    pub values_end: u32,
}

/// What adding a short value did, so that its repeats need no parse.
#[derive(Clone, Copy, Default)]
struct Effect {
    value_id: u32,
    number: Option<Decimal>,
    token: Option<Token>,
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
    field_cache: ShortCache<usize, 512>,
    effect_cache: ShortCache<Effect, 2048>,
}

fn hash_text(text: &[u8], tag: u8) -> u64 {
    FixedState::with_seed(tag.into()).hash_one(text)
}

/// Appends `text` to `output` with a placeholder for each word that `is_variable` accepts.
#[inline]
pub fn mask_words(text: &[u8], output: &mut Vec<u8>, mut is_variable: impl FnMut(&[u8], Alphabet) -> bool) {
    let mut copied_length = 0;
    visit_words(text, |range, alphabet| {
        if is_variable(&text[range.clone()], alphabet) {
            output.extend_from_slice(&text[copied_length..range.start]);
            output.push(PLACEHOLDER);
            copied_length = range.end;
        }
    });
    output.extend_from_slice(&text[copied_length..]);
}

/// Splits `text`, which is longer than `max_length`, before a separator.
pub fn split_prefix(text: &[u8], max_length: usize) -> (&[u8], &[u8]) {
    let is_separator = |byte: &u8| byte.is_ascii() && !byte.is_ascii_alphanumeric();
    text.split_at(text[..=max_length].iter().rposition(is_separator).unwrap_or(0))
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
            field_cache: ShortCache::default(),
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
            // Sealing copies each template.
            + 2 * (size_of_val(self.values.as_slice()) + self.template_bytes)
    }

    /// Keeps the first `row_count` rows. What the others added to values and tokens does no harm.
    pub fn discard_rows(&mut self, row_count: usize) {
        self.rows.truncate(row_count);
        let discarded_ids = self.value_ids.drain(self.rows.last().map_or(0, |row| row.values_end as usize)..);
        let number_count = discarded_ids.filter(|&id| self.values[id as usize].kind == Kind::Number).count();
        self.numbers.truncate(self.numbers.len() - number_count);
        self.fields.iter_mut().for_each(|field| field.row_mark = 0);
    }

    pub fn add_event(&mut self, located: &LocatedEvent<'_, '_>) {
        let event = located.event;
        let fingerprint = event.trace_id.and_then(|id| fingerprint_trace_id(self.fingerprint_seed, id));
        let is_same = |left: &[u8], right: &[u8]| std::ptr::eq(left, right);
        let (mut message, mut service) = (Some(event.message).filter(|text| !text.is_empty()), event.service);
        let (raw, mut is_borrowed, mut has_time_field) = (event.raw.as_ptr_range(), true, false);
        for field in event.fields {
            let mut targets = FieldKey::NAMED | if field.is_derived { 0 } else { FieldKey::ANY_VALUE };
            if message.take_if(|message| is_same(message, field.value)).is_some() {
                targets |= FieldKey::MESSAGE;
            }
            if service.take_if(|service| is_same(service, field.value)).is_some() {
                targets |= FieldKey::SERVICE;
            }
            is_borrowed &= field.value.is_empty() || raw.contains(&field.value.as_ptr());
            has_time_field |= field.role == Role::Time;
            let is_opaque =
                matches!(field.role, Role::Time | Role::TraceId | Role::SpanId | Role::ParentSpanId);
            let field_index = self.find_field(field.name, targets, is_opaque);
            self.add_value(field_index, field.value, event);
        }
        for (value, targets) in [(message, FieldKey::MESSAGE), (service, FieldKey::SERVICE)] {
            if let Some(value) = value {
                is_borrowed &= raw.contains(&value.as_ptr());
                let field_index = self.find_field(b"", targets, false);
                self.add_value(field_index, value, event);
            }
        }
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

    #[inline(always)]
    fn find_field(&mut self, name: &[u8], targets: u8, is_opaque: bool) -> usize {
        let key = ShortKey::new(name, u32::from(targets) << 1 | u32::from(is_opaque));
        match key.and_then(|key| self.field_cache.get(key)) {
            Some(index) if self.fields[index].row_mark as usize <= self.rows.len() => index,
            _ => self.look_up_field(name, targets, is_opaque, key),
        }
    }

    fn look_up_field(&mut self, name: &[u8], targets: u8, is_opaque: bool, key: Option<ShortKey>) -> usize {
        let is_match = |field: &Field| {
            field.key.targets == targets && field.is_opaque == is_opaque && *field.key.name == *name
        };
        let hash = hash_text(name, targets);
        let mut index = match self.field_indexes.find(hash, |&index| is_match(&self.fields[index])) {
            Some(&index) => index,
            None if self.is_full(targets) => return ANONYMOUS_FIELD,
            None => {
                let index =
                    self.create_field(FieldKey { name: name.into(), targets, occurrence: 0 }, is_opaque);
                let get_hash =
                    |&index: &usize| hash_text(&self.fields[index].key.name, self.fields[index].key.targets);
                *self.field_indexes.insert_unique(hash, index, get_hash).get()
            }
        };
        key.inspect(|&key| self.field_cache.insert(key, index));
        while self.fields[index].row_mark as usize > self.rows.len()
            && self.fields[index].key.occurrence < MAX_OCCURRENCE
        {
            index = match self.fields[index].repeat {
                Some(repeat) => repeat,
                None if self.is_full(targets) => return ANONYMOUS_FIELD,
                None => {
                    let key = &self.fields[index].key;
                    let repeat = self
                        .create_field(FieldKey { occurrence: key.occurrence + 1, ..key.clone() }, is_opaque);
                    *self.fields[index].repeat.insert(repeat)
                }
            };
        }
        index
    }

    /// The anonymous field cannot stand for the message or the service.
    fn is_full(&self, targets: u8) -> bool {
        self.fields.len() >= MAX_FIELD_COUNT && targets & (FieldKey::MESSAGE | FieldKey::SERVICE) == 0
    }

    fn create_field(&mut self, key: FieldKey, is_opaque: bool) -> usize {
        let index = self.fields.len();
        self.template_bytes += key.name.len() + size_of::<Field>();
        let [text_id, number_id] =
            [Kind::Text, Kind::Number].map(|kind| self.create_value(index, kind, Box::default()));
        self.fields.push(Field {
            key,
            is_opaque,
            exact_count: 0,
            row_count: 0,
            template_bytes: 0,
            has_overflowed: false,
            number_bits: 0,
            value_ids: HashTable::new(),
            text_id,
            number_id,
            last_text: Vec::new(),
            row_mark: 0,
            repeat: None,
        });
        index
    }

    fn create_value(&mut self, field: usize, kind: Kind, text: Box<[u8]>) -> u32 {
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

    #[inline]
    fn find_value(&self, field: usize, kind: Kind, text: &[u8]) -> Option<u32> {
        let is_match =
            |&id: &u32| self.values[id as usize].kind == kind && *self.values[id as usize].text == *text;
        self.fields[field].value_ids.find(hash_text(text, kind as u8), is_match).copied()
    }

    #[inline(always)]
    fn add_value(&mut self, index: usize, text: &[u8], event: &Event<'_>) {
        let field = &mut self.fields[index];
        let is_repeated =
            std::mem::replace(&mut field.row_mark, self.rows.len() as u32 + 1) as usize > self.rows.len();
        field.row_count += u32::from(!is_repeated);
        let id = if field.is_opaque {
            self.add_opaque_text(index, text, event)
        } else {
            let key = ShortKey::new(text, index as u32);
            match key.and_then(|key| self.effect_cache.get(key)) {
                Some(Effect { value_id, number, token }) => {
                    self.numbers.extend(number);
                    token.inspect(|&token| self.tokens.add(token));
                    value_id
                }
                None => self.add_uncached_value(index, text, event, key),
            }
        };
        if !is_repeated {
            self.values[id as usize].count += 1;
            self.value_ids.push(id);
        }
    }

    fn add_uncached_value(
        &mut self,
        index: usize,
        text: &[u8],
        event: &Event<'_>,
        key: Option<ShortKey>,
    ) -> u32 {
        let (field, number_count, token_count) =
            (&self.fields[index], self.numbers.len(), self.tokens.added_count);
        let value_id = if field.key.occurrence == MAX_OCCURRENCE {
            self.add_text(index, field.text_id, text, event)
        } else if text.len() > SHORT_TEMPLATE_BYTES && text.len() > field.get_max_template_bytes() {
            let (prefix, rest) = split_prefix(text, field.get_max_template_bytes());
            let variables = self.mask_digits(index, prefix, event).unwrap_or_default();
            let id = self.find_value(index, Kind::Prefix, &self.masked_text);
            let id = id.unwrap_or_else(|| {
                self.insert_value(index, Kind::Prefix, self.masked_text.as_slice().into())
            });
            self.values[id as usize].variables.extend(variables);
            self.add_text(index, id, rest, event)
        } else if field.has_overflowed
            && let Some(number) = Decimal::parse(text)
        {
            self.add_number(index, number, text, event)
        } else {
            self.find_value(index, Kind::Exact, text)
                .unwrap_or_else(|| self.add_unknown_value(index, text, event))
        };
        // What becomes of a word as long as an ID depends on the event.
        if let Some(key) = key
            && self.tokens.added_count <= token_count + 1
            && (text.len() < 16 || self.values[value_id as usize].kind == Kind::Exact)
        {
            let token = self.tokens.last_added.filter(|_| self.tokens.added_count > token_count);
            self.effect_cache
                .insert(key, Effect { value_id, number: self.numbers.get(number_count).copied(), token });
        }
        value_id
    }

    fn add_number(&mut self, index: usize, number: Decimal, text: &[u8], event: &Event<'_>) -> u32 {
        self.numbers.push(number);
        self.fields[index].number_bits |= number.0 >> FORMAT_BITS;
        self.add_text(index, self.fields[index].number_id, text, event)
    }

    /// Adds all words of `text` to the variables of the value `id`.
    fn add_text(&mut self, index: usize, id: u32, text: &[u8], event: &Event<'_>) -> u32 {
        let variables = &mut self.values[id as usize].variables;
        visit_words(text, |range, alphabet| {
            add_variable(&mut self.tokens, variables, index, &text[range], alphabet, event)
        });
        id
    }

    #[inline]
    fn add_opaque_text(&mut self, index: usize, text: &[u8], event: &Event<'_>) -> u32 {
        let field = &mut self.fields[index];
        let variables = &mut self.values[field.text_id as usize].variables;
        if is_lower_hex_id(text) {
            let is_trace_id = event.trace_id.is_some_and(|id| std::ptr::eq(id, text) || id == text);
            let words = if is_trace_id { &mut variables.indexed } else { &mut variables.unindexed };
            words.insert(text, HEX_DIGITS);
            words.insert(text, HEX_DIGITS & !DIGITS);
        } else if !differs_only_in_digits(text, &field.last_text) {
            // The summary also holds for every later value that differs only in its digits.
            let widen = |alphabet| if alphabet & DIGITS == 0 { alphabet } else { alphabet | DIGITS };
            visit_words(text, |range, alphabet| variables.unindexed.insert(&text[range], widen(alphabet)));
            text.clone_into(&mut field.last_text);
        }
        field.text_id
    }

    /// Sets `masked_text` to `text` with placeholders for its words with digits, and returns those, if any.
    fn mask_digits(&mut self, index: usize, text: &[u8], event: &Event<'_>) -> Option<Variables> {
        let mut variables = None;
        self.masked_text.clear();
        mask_words(text, &mut self.masked_text, |word, alphabet| {
            if alphabet & DIGITS != 0 {
                add_variable(
                    &mut self.tokens,
                    variables.get_or_insert_default(),
                    index,
                    word,
                    alphabet,
                    event,
                );
            }
            alphabet & DIGITS != 0
        });
        variables
    }

    fn add_unknown_value(&mut self, index: usize, text: &[u8], event: &Event<'_>) -> u32 {
        let field = &mut self.fields[index];
        if !field.has_overflowed {
            let has_digit = get_alphabet(text) & DIGITS != 0;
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

/// The event's trace ID is already in the trace directory, and span IDs would fill the word directory.
#[inline]
fn add_variable(
    tokens: &mut Tokens,
    variables: &mut Variables,
    field: usize,
    word: &[u8],
    alphabet: Alphabet,
    event: &Event<'_>,
) {
    let is_id = |id: Option<&[u8]>| {
        is_hex_id(word, alphabet) && id.is_some_and(|id| id == word || id.eq_ignore_ascii_case(word))
    };
    if is_id(event.trace_id) {
        variables.indexed.insert(word, alphabet);
    } else if is_id(event.span_id) || is_id(event.parent_span_id) {
        variables.unindexed.insert(word, alphabet);
    } else if let Some(token) = Tokens::classify(variables, field, word, alphabet) {
        tokens.add(token);
    }
}

#[inline]
fn is_lower_hex_id(text: &[u8]) -> bool {
    let is_hex = |chunk: &[u8; 16]| {
        let bytes = u8x16::from_array(*chunk);
        (is_in_range(bytes, b'0', b'9') | is_in_range(bytes, b'a', b'f')).to_bitmask() == 0xffff
    };
    matches!(text.len(), 16 | 32) && text.as_chunks().0.iter().all(is_hex)
}

#[inline]
fn is_in_range(bytes: u8x16, first: u8, last: u8) -> u8x16 {
    let distances = bytes - u8x16::splat(first);
    distances.min(u8x16::splat(last - first)).simd_eq(distances)
}

#[inline]
fn differs_only_in_digits(left: &[u8], right: &[u8]) -> bool {
    let is_alike = |left: &[u8; 16], right: &[u8; 16]| {
        let (left, right) = (u8x16::from_array(*left), u8x16::from_array(*right));
        (left.simd_eq(right) | is_in_range(left, b'0', b'9') & is_in_range(right, b'0', b'9')).to_bitmask()
            == 0xffff
    };
    left.len() == right.len()
        && match (left.last_chunk(), right.last_chunk()) {
            (Some(left_end), Some(right_end)) => {
                is_alike(left_end, right_end)
                    && left
                        .as_chunks()
                        .0
                        .iter()
                        .zip(right.as_chunks().0)
                        .all(|(left, right)| is_alike(left, right))
            }
            _ => left
                .iter()
                .zip(right)
                .all(|(left, right)| left == right || left.is_ascii_digit() && right.is_ascii_digit()),
        }
}

/// Whether `raw` is one line in which no escape or colour code can hide a letter or digit.
fn has_only_simple_escapes(raw: &[u8]) -> bool {
    memchr::memchr3_iter(b'\\', 0x1b, b'\n', raw)
        .all(|index| raw[index] == b'\\' && raw.get(index + 1).is_some_and(|next| b"\"\\/ntr".contains(next)))
}
