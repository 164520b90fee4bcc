//! Chooses each field's templates once all values are known, so that any log has a bounded dictionary.

mod masked_choices;
mod rare_words;
mod words;

use super::collect::{
    Collector, Field, MAX_EXACT_VALUES, SHORT_TEMPLATE_BYTES, Value, split_prefix,
};
use super::tokens::{Token, Tokens};
use crate::addresses::find_addresses;
use crate::build::row::ANONYMOUS_FIELD;
use crate::decimal::{Decimal, FORMAT_BITS};
use crate::dictionary::{FieldKey, Kind, PLACEHOLDER, STANDALONE_PLACEHOLDER};
use crate::words::{Variables, get_alphabet, get_word_key};
use foldhash::{HashMap, HashMapExt, HashSet};
use insitu_formats::scan::find_digit;
use insitu_query::words::is_standalone;
use words::{FieldWords, Word};

/// How much of a field's values its templates keep, from most to least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    Exact,
    /// One template lists all values, and a column says which a row has.
    Choice,
    /// Words with digits are variables.
    Masked,
    /// So are words in fewer rows than this, and a template with fewer rows is replaced by plain words.
    Frequent(u32),
    Words,
    /// The field's name is left out too.
    Anonymous,
}

impl Detail {
    /// A word is a variable if its [`Word::count`] is below this.
    pub fn get_min_word_count(self) -> u32 {
        match self {
            Detail::Exact | Detail::Choice | Detail::Masked => 1,
            Detail::Frequent(min_count) => min_count,
            Detail::Words | Detail::Anonymous => u32::MAX,
        }
    }

    /// The next lower detail of a field with `row_count` rows.
    pub fn reduce(self, row_count: u32) -> Detail {
        match self {
            Detail::Exact => Detail::Choice,
            Detail::Choice => Detail::Masked,
            Detail::Masked => Detail::Frequent(3),
            Detail::Frequent(min_count) if min_count < 200.max(row_count / 32) => {
                Detail::Frequent(min_count * 5)
            }
            Detail::Frequent(_) => Detail::Words,
            Detail::Words | Detail::Anonymous => Detail::Anonymous,
        }
    }
}

/// A numeric field with more values is cheaper as a column than as part of the shape.
const MAX_EXACT_NUMBERS: u32 = 12;
/// The most templates of a field other than the message.
pub const MAX_FIELD_TEMPLATES: usize = 256;
/// Values that repeat less often than this on average are probably not a fixed set.
const MIN_EXACT_REPEATS: u32 = 4;

/// What becomes of one collected value.
pub struct Mapping {
    pub field: usize,
    pub kind: Kind,
    /// The template's text, or the choice for [`Kind::MaskedChoice`].
    pub text: Vec<u8>,
    /// The value's words from this index of its text on are variables, and so are those below `min_word_count`.
    covered_length: usize,
    min_word_count: u32,
    /// Like `tokens`, complete only after [`FieldPlan::collect_variables`].
    pub variables: Variables,
    /// The words that the collector left in the value's text, and that the template leaves out.
    pub tokens: Vec<Token>,
    /// Set if an exact value moves to a column.
    pub number: Option<Decimal>,
}

impl Mapping {
    pub fn get_template_text(&self) -> &[u8] {
        match self.kind {
            Kind::MaskedChoice => &[],
            _ => &self.text,
        }
    }

    /// Equal for the mappings of one template. It has no empty slice, because `memcmp` with AVX-512 takes
    /// hundreds of cycles for the dangling pointer of one.
    pub fn get_template_key(&self) -> (usize, Kind, Option<&[u8]>) {
        (
            self.field,
            self.kind,
            Some(self.get_template_text()).filter(|text| !text.is_empty()),
        )
    }
}

/// One field's values and their current mappings.
pub struct FieldPlan {
    pub index: usize,
    pub detail: Detail,
    pub value_ids: Vec<u32>,
    pub mappings: Vec<Mapping>,
    pub row_count: u32,
    pub template_count: usize,
    pub template_bytes: usize,
    pub is_message: bool,
    /// The field can become anonymous.
    pub is_ordinary: bool,
    /// The field's values are all known, repeat, and are not mostly numbers.
    has_choices: bool,
    /// The estimated size of the field's numeric column, or 0 if it has none.
    pub column_bytes: u64,
    /// A column of [`Kind::MaskedChoice`] has been tried for the field.
    has_tried_masked_choices: bool,
    /// Set by the first detail that needs them.
    words: Option<FieldWords>,
}

impl FieldPlan {
    /// The plans of all fields that have values, each with as much detail as its values suggest.
    pub fn create_all(collector: &Collector) -> Vec<FieldPlan> {
        let mut value_ids = vec![Vec::new(); collector.fields.len()];
        for (id, value) in collector
            .values
            .iter()
            .enumerate()
            .filter(|(_, value)| value.count > 0)
        {
            value_ids[value.field].push(id as u32);
        }
        let fields = value_ids
            .into_iter()
            .enumerate()
            .filter(|(_, ids)| !ids.is_empty());
        fields
            .map(|(index, ids)| FieldPlan::new(collector, index, ids))
            .collect()
    }

    fn new(collector: &Collector, index: usize, value_ids: Vec<u32>) -> FieldPlan {
        let field = &collector.fields[index];
        let (mut row_count, mut number_count, mut number_bits) = (0, 0, field.number_bits);
        for value in value_ids.iter().map(|&id| &collector.values[id as usize]) {
            let number = parse_exact_number(field, value);
            row_count += value.count;
            number_count += if value.kind == Kind::Number || number.is_some() {
                value.count
            } else {
                0
            };
            number_bits |= number.map_or(0, |number| number.0 >> FORMAT_BITS);
        }
        let has_choices = field.allows_choices()
            && !field.has_overflowed
            && number_count <= row_count / 2
            && value_ids.len() < (row_count - row_count / 8) as usize
            && value_ids
                .iter()
                .all(|&id| collector.values[id as usize].kind == Kind::Exact);
        let (column_count, max_number) = if has_choices {
            (row_count, value_ids.len() as u64)
        } else {
            (number_count, number_bits)
        };
        let is_fixed_set = !field.has_overflowed
            && field.exact_count <= MAX_EXACT_VALUES
            && (!has_choices || value_ids.len() <= MAX_FIELD_TEMPLATES)
            && (field.exact_count == 1 || field.exact_count * MIN_EXACT_REPEATS <= row_count)
            && (number_count < row_count || field.exact_count <= MAX_EXACT_NUMBERS);
        FieldPlan {
            index,
            detail: if is_fixed_set {
                Detail::Exact
            } else {
                Detail::Choice
            },
            value_ids,
            mappings: Vec::new(),
            row_count,
            template_count: 0,
            template_bytes: 0,
            is_message: field.key.targets & FieldKey::MESSAGE != 0,
            is_ordinary: field.key.targets & (FieldKey::MESSAGE | FieldKey::SERVICE) == 0,
            has_choices,
            has_tried_masked_choices: false,
            words: None,
            column_bytes: (u64::from(column_count) * u64::from((max_number | 1).ilog2() + 1))
                .div_ceil(8),
        }
    }

    /// The first detail that may give at most `max_count` templates.
    pub fn get_first_detail(&self, collector: &Collector, max_count: usize) -> Detail {
        let values = self
            .value_ids
            .iter()
            .map(|&id| &collector.values[id as usize]);
        // Masking cannot join these with each other.
        let is_masked = |value: &&Value| match value.kind {
            Kind::Exact => find_digit(&value.text, 0) == value.text.len(),
            kind => matches!(kind, Kind::Masked | Kind::Prefix),
        };
        let is_too_varied = !self.has_choices && values.filter(is_masked).nth(max_count).is_some();
        if is_too_varied {
            Detail::Masked.reduce(self.row_count)
        } else {
            self.detail
        }
    }

    pub fn allows_choice_column(&self) -> bool {
        self.has_choices && self.column_bytes > 0
    }

    /// Maps the field's values with `detail`.
    pub fn apply(&mut self, collector: &Collector, detail: Detail) {
        let detail = if detail == Detail::Choice && !self.allows_choice_column() {
            detail.reduce(self.row_count)
        } else {
            detail
        };
        let min_count = match detail {
            Detail::Frequent(min_count) => min_count,
            _ => 0,
        };
        self.map_values(collector, detail, min_count, true);
    }

    /// A template with fewer rows than `min_count` is replaced by plain words. If the templates are to be in shapes, a
    /// masked one whose rows all have one value becomes exact, and a rare message keeps a start that it shares.
    fn map_values(
        &mut self,
        collector: &Collector,
        detail: Detail,
        min_count: u32,
        is_in_shapes: bool,
    ) {
        (self.detail, self.mappings) = (detail, Vec::new());
        let values: Vec<&Value> = self
            .value_ids
            .iter()
            .map(|&id| &collector.values[id as usize])
            .collect();
        if detail == Detail::Choice {
            let create_choice = |index| Mapping {
                number: Some(Decimal::from_integer(index)),
                ..self.create_mapping(Kind::Choice, Vec::new())
            };
            self.mappings = (0..values.len() as u64).map(create_choice).collect();
            (self.template_count, self.template_bytes) =
                (1, values.iter().map(|value| value.text.len()).sum());
            return;
        }
        let mut words = self
            .words
            .take()
            .unwrap_or_else(|| FieldWords::new(&values));
        let has_templates = matches!(detail, Detail::Masked | Detail::Frequent(_));
        if has_templates {
            words.count_rows(&values);
        }
        let map_value = |index: usize, detail, max_length| {
            self.map_value(
                &collector.fields[self.index],
                values[index],
                words.get_words(index),
                detail,
                max_length,
            )
        };
        let mut mappings: Vec<Mapping> = (0..values.len())
            .map(|index| map_value(index, detail, usize::MAX))
            .collect();
        if has_templates {
            let rare_detail = Detail::Frequent(rare_words::MIN_CONSTANT_ROWS);
            rare_words::join_variants(&values, &words, &mut mappings, |index| {
                map_value(index, rare_detail, usize::MAX)
            });
        }
        if min_count > 0
            && values
                .iter()
                .any(|value| value.text.len() > SHORT_TEMPLATE_BYTES)
        {
            // A long template must have more rows to pay for its bytes, and else tries its start alone.
            for (index, (row_count, _)) in summarize_templates(&values, &mappings)
                .into_iter()
                .enumerate()
            {
                if values[index].text.len() > SHORT_TEMPLATE_BYTES
                    && (row_count as usize)
                        < min_count as usize
                            * mappings[index]
                                .text
                                .len()
                                .div_ceil(2 * SHORT_TEMPLATE_BYTES)
                {
                    mappings[index] = map_value(index, detail, SHORT_TEMPLATE_BYTES);
                }
            }
        }
        let shared_lengths = match min_count > 0 && is_in_shapes && self.is_message {
            true => words.find_shared_lengths(&values, min_count),
            false => Vec::new(),
        };
        for (index, (row_count, only_text)) in summarize_templates(&values, &mappings)
            .into_iter()
            .enumerate()
        {
            match (mappings[index].kind, only_text) {
                (Kind::Exact | Kind::Masked | Kind::Prefix, _) if row_count < min_count => {
                    mappings[index] = match shared_lengths.get(index) {
                        Some(&length @ 1..) => map_value(index, detail, length),
                        _ => map_value(index, Detail::Words, usize::MAX),
                    };
                }
                (Kind::Masked, Some(text)) if row_count > 1 && is_in_shapes => {
                    mappings[index] = self.create_mapping(Kind::Exact, text.to_vec())
                }
                _ => {}
            }
        }
        let templates: HashSet<_> = mappings.iter().map(Mapping::get_template_key).collect();
        (self.template_count, self.template_bytes) = (
            templates.len(),
            templates
                .iter()
                .map(|(_, _, text)| text.map_or(0, <[u8]>::len))
                .sum(),
        );
        (self.mappings, self.words) = (mappings, Some(words));
    }

    /// The directory keys of the words without a digit that at least `min_count` of the field's rows have.
    pub fn list_frequent_words(&self, collector: &Collector, min_count: u32) -> HashSet<u32> {
        let get_value = |&id: &u32| &collector.values[id as usize];
        let values = Vec::from_iter(self.value_ids.iter().map(get_value));
        let recounted;
        let words = match self.words.as_ref().filter(|words| words.is_counted) {
            Some(words) => words,
            None => {
                let mut words = FieldWords::new(&values);
                words.count_rows(&values);
                recounted = words;
                &recounted
            }
        };
        let mut keys = HashSet::default();
        for (index, value) in values.iter().enumerate() {
            let is_frequent = |word: &&Word| word.count >= min_count.max(1);
            for word in words.get_words(index).iter().filter(is_frequent) {
                let word = &value.text[word.get_range()];
                keys.insert(get_word_key(word, get_alphabet(word)));
            }
        }
        keys
    }

    /// Completes the mappings, once the detail is final.
    pub fn collect_variables(&mut self, collector: &Collector) {
        let Some(words) = self.words.take() else {
            return;
        };
        for (index, (mapping, &id)) in self.mappings.iter_mut().zip(&self.value_ids).enumerate() {
            let value = &collector.values[id as usize];
            // In a masked text, a word with a digit is a placeholder.
            let is_variable = |word: &&Word| {
                (word.count < mapping.min_word_count
                    || word.get_range().start >= mapping.covered_length)
                    && (value.kind == Kind::Exact || word.count > 0)
            };
            for word in words.get_words(index).iter().filter(is_variable) {
                let word = &value.text[word.get_range()];
                let add_token = |token| mapping.tokens.push(token);
                Tokens::classify(
                    &mut mapping.variables,
                    self.index,
                    word,
                    get_alphabet(word),
                    add_token,
                );
            }
            if value.kind == Kind::Exact && !matches!(mapping.kind, Kind::Exact | Kind::Choice) {
                for range in find_addresses(&value.text) {
                    mapping.variables.indexed.insert_address();
                    mapping
                        .tokens
                        .push(Token::from_address(self.index, &value.text[range]));
                }
            }
        }
    }

    fn create_mapping(&self, kind: Kind, text: Vec<u8>) -> Mapping {
        Mapping {
            field: self.index,
            kind,
            text,
            covered_length: usize::MAX,
            min_word_count: 0,
            variables: Variables::default(),
            tokens: Vec::new(),
            number: None,
        }
    }

    fn map_value(
        &self,
        field: &Field,
        value: &Value,
        words: &[Word],
        detail: Detail,
        max_length: usize,
    ) -> Mapping {
        if detail == Detail::Exact && value.kind == Kind::Exact {
            return self.create_mapping(Kind::Exact, value.text.to_vec());
        }
        let mut mapping = Mapping {
            variables: value.variables,
            ..self.create_mapping(Kind::Text, Vec::new())
        };
        let has_column = self.column_bytes > 0 && !self.has_choices && detail < Detail::Words;
        mapping.number = parse_exact_number(field, value).filter(|_| has_column);
        let (text, rest) = match value.text.len() > max_length {
            true => split_prefix(&value.text, max_length),
            false => (&*value.text, &[][..]),
        };
        (mapping.covered_length, mapping.min_word_count) =
            (text.len(), detail.get_min_word_count());
        if mapping.number.is_some() {
            // The unit of a duration is not in the template either.
            mapping.min_word_count = u32::MAX;
        }
        let mut has_variable = false;
        if detail < Detail::Words && mapping.number.is_none() {
            let is_variable = |word: &&Word| {
                word.count < mapping.min_word_count && word.get_range().start < text.len()
            };
            has_variable = mask_words(text, words.iter().filter(is_variable), &mut mapping.text);
        }
        mapping.kind = match value.kind {
            Kind::Number if has_column => Kind::Number,
            Kind::Exact if mapping.number.is_some() => Kind::Number,
            Kind::Exact | Kind::Masked | Kind::Prefix if detail >= Detail::Words => Kind::Text,
            Kind::Prefix => Kind::Prefix,
            Kind::Exact | Kind::Masked if !rest.is_empty() => Kind::Prefix,
            Kind::Exact | Kind::Masked if has_variable => Kind::Masked,
            Kind::Exact => Kind::Exact,
            _ => Kind::Text,
        };
        if matches!(mapping.kind, Kind::Number | Kind::Text) {
            mapping.text = Vec::new();
        }
        if detail == Detail::Anonymous {
            mapping.field = ANONYMOUS_FIELD;
        }
        mapping
    }
}

/// Appends `text` to `output` with a placeholder for each of `variables`, and returns whether there is one.
fn mask_words<'a>(
    text: &[u8],
    variables: impl Iterator<Item = &'a Word>,
    output: &mut Vec<u8>,
) -> bool {
    let mut copied_length = 0;
    output.reserve_exact(text.len());
    for range in variables.map(|word| word.get_range()) {
        match text[copied_length..range.start] {
            [separator] => output.push(separator),
            ref constant => output.extend_from_slice(constant),
        }
        if is_standalone(&text[range.clone()]) {
            output.extend_from_slice(STANDALONE_PLACEHOLDER);
        } else {
            output.push(PLACEHOLDER);
        }
        copied_length = range.end;
    }
    output.extend_from_slice(&text[copied_length..]);
    copied_length > 0
}

/// For each of `values`, the rows of its template, and the one text that they all have, if any.
fn summarize_templates<'a>(
    values: &[&'a Value],
    mappings: &[Mapping],
) -> Vec<(u32, Option<&'a [u8]>)> {
    let (mut indexes, mut groups) = (HashMap::with_capacity(values.len()), Vec::new());
    let add_value = |(value, mapping): (&&'a Value, _)| {
        let text = if value.kind == Kind::Exact {
            Some(&*value.text)
        } else {
            value.only_text.as_deref()
        };
        let index = *indexes
            .entry(Mapping::get_template_key(mapping))
            .or_insert(groups.len());
        groups.resize(groups.len().max(index + 1), (0, text));
        let (row_count, only_text) = groups[index];
        groups[index] = (row_count + value.count, text.filter(|_| only_text == text));
        index
    };
    let group_indexes: Vec<usize> = values.iter().zip(mappings).map(add_value).collect();
    group_indexes
        .into_iter()
        .map(|index| groups[index])
        .collect()
}

fn parse_exact_number(field: &Field, value: &Value) -> Option<Decimal> {
    if value.kind == Kind::Exact {
        field.parse_number(&value.text)
    } else {
        None
    }
}
