//! Finds the provisional template of a value, and records its number and variable words.

use super::fields::{Field, MAX_OCCURRENCE};
use super::{Collector, hash_text};
use crate::addresses::find_addresses;
use crate::build::padded::Padded;
use crate::build::short_key::ShortKey;
use crate::build::tokens::Token;
use crate::build::variables::{MAX_TOKENIZED_EVENT_BYTES, VariableCollector};
use crate::decimal::{Decimal, FORMAT_BITS};
use crate::dictionary::{FieldKey, Kind};
use crate::words::Variables;
use insitu_formats::scan::{find_any, find_digit};
use insitu_formats::{Event, LineFormat};

/// A field with more distinct values that contain digits gets masked templates.
pub const MAX_EXACT_VALUES: u32 = 64;
/// The same for a named field of short values that repeat, which can have a column of choices.
const MAX_CHOICES: u32 = 6_000;
const MAX_CHOICE_BYTES: usize = 128;
/// If this many values of a field include no more than a few repeats, they are unique IDs.
const UNIQUE_SAMPLE_COUNT: u32 = 512;
/// So are those of a longer list that occur less than twice on average. In the word directory they take a third of
/// the size, and no query or merge has to load them.
const LONG_LIST_BYTES: usize = 40 << 10;
/// The template of a longer value is a prefix.
const MAX_TEMPLATE_BYTES: usize = 1 << 10;
/// The same for values that hardly repeat.
pub const SHORT_TEMPLATE_BYTES: usize = 96;
/// After templates of this size, a field whose values hardly repeat gets short templates.
const SAMPLE_BYTES: usize = 128 << 10;
/// A hit in the cache of effects pays for this many misses. Past `MAX_CACHE_LOSS`, only one in `CACHE_SAMPLE_PERIOD`
/// values of a field is looked up, so that unique values do not evict the others from the processor's cache.
const MISSES_PER_HIT: u32 = 1;
const MAX_CACHE_LOSS: u32 = 256;
const CACHE_SAMPLE_PERIOD: u32 = 32;

impl Field {
    /// Whether filters can name the field, and a column of choices would serve them.
    pub fn allows_choices(&self) -> bool {
        !self.key.name.is_empty() && self.key.targets & FieldKey::MESSAGE == 0
    }

    /// The number for `text` in a numeric column of the field. Addresses get one only if they are too many to be choices.
    #[inline]
    pub fn parse_number(&self, text: &[u8]) -> Option<Decimal> {
        let allows_addresses = self.has_overflowed && self.allows_choices();
        Decimal::parse(text).or_else(|| allows_addresses.then(|| Decimal::parse_address(text))?)
    }

    /// The length of the start of `text`, a value of `event`, that its template has, unless that is all of it.
    #[inline]
    fn find_prefix_length(&self, text: &[u8], event: &Event<'_>) -> Option<usize> {
        let max_length = match self.has_short_templates {
            true => SHORT_TEMPLATE_BYTES,
            false => MAX_TEMPLATE_BYTES,
        };
        // The columns after the request have templates of their own, whose combinations would each get one here.
        if event.format == LineFormat::Access
            && self.key.targets & FieldKey::MESSAGE != 0
            && text.starts_with(b"\"")
            && let quote = find_any(text, 1, [b'"'])
            && quote < text.len().min(max_length)
        {
            return Some(quote);
        }
        (text.len() > max_length).then(|| split_prefix(text, max_length).0.len())
    }

    fn accepts_choice(&self, text: &[u8]) -> bool {
        let is_unique = self.exact_count >= UNIQUE_SAMPLE_COUNT
            && self.row_count - self.exact_count < self.exact_count / 64
            || self.template_bytes > LONG_LIST_BYTES && self.row_count < 2 * self.exact_count;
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
    /// The number of rows, once [`Collector::count_values`] has set it.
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
    text.split_at(
        text[..=max_length]
            .iter()
            .rposition(is_separator)
            .unwrap_or(0),
    )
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

    fn insert_value(&mut self, field: usize, kind: Kind, text: &[u8]) -> u32 {
        let own = &mut self.fields[field];
        own.template_bytes += text.len();
        own.has_short_templates |=
            own.template_bytes > SAMPLE_BYTES && own.value_ids.len() > own.row_count as usize / 2;
        let id = self.create_value(field, kind, text.into());
        let get_hash = |&id: &u32| {
            hash_text(
                &self.values[id as usize].text,
                self.values[id as usize].kind as u8,
            )
        };
        *self.fields[field]
            .value_ids
            .insert_unique(hash_text(text, kind as u8), id, get_hash)
            .get()
    }

    #[inline(always)]
    fn find_value(&self, field: usize, kind: Kind, text: &[u8]) -> Option<u32> {
        let is_match = |&id: &u32| {
            self.values[id as usize].kind == kind && *self.values[id as usize].text == *text
        };
        self.fields[field]
            .value_ids
            .find(hash_text(text, kind as u8), is_match)
            .copied()
    }

    /// Adds `text` to the field `index` of the current row, and returns its value ID.
    #[inline(always)]
    pub(super) fn add_value(&mut self, index: usize, text: Padded<'_>, event: &Event<'_>) -> u32 {
        let field = &mut self.fields[index];
        field.row_count += 1;
        if field.cache_loss > MAX_CACHE_LOSS {
            field.cache_loss -= 1;
            return self.add_uncached_value(index, text, None, event);
        }
        let key = ShortKey::new(text, index as u32);
        let Some(effect) = key.and_then(|key| self.effect_cache.get(key)) else {
            field.cache_loss += match field.cache_loss {
                MAX_CACHE_LOSS => CACHE_SAMPLE_PERIOD,
                _ => 1,
            };
            return self.add_uncached_value(index, text, key.as_ref(), event);
        };
        field.cache_loss = field.cache_loss.saturating_sub(MISSES_PER_HIT);
        if effect.has_number {
            self.numbers.push(effect.number);
        }
        if effect.has_token {
            self.tokens.add(effect.token);
        }
        effect.value_id
    }

    /// Like [`Collector::add_value`], for a timestamp or an ID.
    #[inline(always)]
    pub(super) fn add_opaque_value(
        &mut self,
        index: usize,
        logged: &insitu_formats::Field<'_>,
        event: &Event<'_>,
    ) -> u32 {
        let field = &mut self.fields[index];
        if let Some(variables) = field.summary.add(logged, event) {
            self.values[field.text_id as usize]
                .variables
                .extend(variables);
        }
        field.text_id
    }

    #[inline(never)]
    fn add_uncached_value(
        &mut self,
        index: usize,
        padded: Padded<'_>,
        cache_key: Option<&ShortKey>,
        event: &Event<'_>,
    ) -> u32 {
        let (field, text) = (&self.fields[index], padded.get_text());
        let (number_count, token_count) = (self.numbers.len(), self.tokens.added_count);
        let value_id = if field.key.occurrence == MAX_OCCURRENCE || field.has_only_words {
            self.add_text(index, field.text_id, padded, event)
        } else if let Some(length) = field.find_prefix_length(text, event) {
            self.add_long_value(index, padded.split_at(length), event)
        } else if !field.has_overflowed
            && let Some(id) = self.add_exact_value(index, text)
        {
            id
        } else if let Some(number) = self.fields[index].parse_number(text) {
            self.fields[index].has_addresses_or_durations |=
                number.is_address() || number.is_duration();
            if number.is_address() {
                self.add_addresses(index, self.fields[index].number_id, text, event);
            }
            self.add_number(index, number, padded, event)
        } else {
            self.add_masked_value(index, padded, event)
        };
        if !matches!(
            self.values[value_id as usize].kind,
            Kind::Exact | Kind::Number
        ) {
            self.add_addresses(index, value_id, text, event);
        }
        // What becomes of a word as long as an ID depends on the event.
        if let Some(&key) = cache_key
            // A vocabulary has to count each variable word.
            && self.tokens.added_count
                <= token_count + usize::from(self.fields[index].vocabulary.is_none())
            && (text.len() < 16 || !self.values[value_id as usize].variables.may_have_hex_id())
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

    /// Returns `None` if `text` makes the field overflow.
    #[inline(always)]
    fn add_exact_value(&mut self, index: usize, text: &[u8]) -> Option<u32> {
        self.find_value(index, Kind::Exact, text).or_else(|| {
            let (field, has_digit) = (&mut self.fields[index], find_digit(text, 0) < text.len());
            if has_digit && field.exact_count >= MAX_EXACT_VALUES && !field.accepts_choice(text) {
                field.has_overflowed = true;
                return None;
            }
            field.exact_count += u32::from(has_digit);
            Some(self.insert_value(index, Kind::Exact, text))
        })
    }

    #[inline(never)]
    fn add_long_value(
        &mut self,
        index: usize,
        (prefix, rest): (Padded<'_>, Padded<'_>),
        event: &Event<'_>,
    ) -> u32 {
        let (id, _) = self.add_template(index, [Kind::Prefix; 2], prefix, event);
        self.add_text(index, id, rest, event)
    }

    fn add_number(
        &mut self,
        index: usize,
        number: Decimal,
        text: Padded<'_>,
        event: &Event<'_>,
    ) -> u32 {
        self.numbers.push(number);
        self.fields[index].number_bits |= number.0 >> FORMAT_BITS;
        self.add_text(index, self.fields[index].number_id, text, event)
    }

    /// Adds all words of `text` to the variables of the value `id`.
    #[inline(never)]
    pub(super) fn add_text(
        &mut self,
        index: usize,
        id: u32,
        text: Padded<'_>,
        event: &Event<'_>,
    ) -> u32 {
        let mut collector = VariableCollector::new(&mut self.tokens, index, event);
        collector.add_words(text);
        self.values[id as usize]
            .variables
            .extend(collector.variables);
        id
    }

    /// Adds the addresses in `text`, which is a whole value of the field `index`, to the variables of the value `id`.
    #[inline]
    pub(super) fn add_addresses(&mut self, index: usize, id: u32, text: &[u8], event: &Event<'_>) {
        let variables = &mut self.values[id as usize].variables;
        for range in find_addresses(text) {
            if event.raw.len() > MAX_TOKENIZED_EVENT_BYTES {
                return variables.unindexed.insert_address();
            }
            variables.indexed.insert_address();
            self.tokens.add(Token::from_address(index, &text[range]));
        }
    }

    fn add_masked_value(&mut self, index: usize, text: Padded<'_>, event: &Event<'_>) -> u32 {
        let (id, is_new) = self.add_template(index, [Kind::Exact, Kind::Masked], text, event);
        let (value, text) = (&mut self.values[id as usize], text.get_text());
        if is_new && value.kind == Kind::Masked {
            value.only_text = Some(text.into());
            self.template_bytes += text.len();
        } else {
            value.only_text.take_if(|only_text| **only_text != *text);
        }
        id
    }

    /// Adds the value that has a placeholder for each word of `text` with a digit or outside the field's vocabulary. Its kind is the first of
    /// `kinds` if there is no such word, and else the second. Returns its ID and whether it is new.
    #[inline(never)]
    fn add_template(
        &mut self,
        index: usize,
        kinds: [Kind; 2],
        text: Padded<'_>,
        event: &Event<'_>,
    ) -> (u32, bool) {
        let mut buffer = std::mem::take(&mut self.masked_text);
        let mut collector = VariableCollector::new(&mut self.tokens, index, event);
        let masked = match &mut self.fields[index].vocabulary {
            None => collector.mask_digits(text, &mut buffer),
            Some(vocabulary) => collector.mask_rare_words(text, vocabulary, &mut buffer),
        };
        let variables = collector.variables;
        let (kind, template) = (
            kinds[usize::from(masked.is_some())],
            masked.unwrap_or(text.get_text()),
        );
        let known_id = self.find_value(index, kind, template);
        let id = known_id.unwrap_or_else(|| self.insert_value(index, kind, template));
        self.values[id as usize].variables.extend(variables);
        self.masked_text = buffer;
        (id, known_id.is_none())
    }
}
