//! Templates and shapes: what many events have in common, so that a filter is evaluated once for all of them.

use super::choices::Choices;
use super::decimal::Decimal;
use super::shared_slice::SharedSlice;
use super::text::Text;
use super::words::Variables;
use foldhash::HashMap;
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use insitu_formats::{Level, Resolution};
use insitu_query::ids::IdKinds;
use insitu_query::words::find_words;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

/// Stands for one variable word in a [`Kind::Masked`] template, whose constant words have no digit.
pub const PLACEHOLDER: u8 = b'0';
/// The same for a word of a script without spaces. Like that word, it does not join the words that it touches.
pub const STANDALONE_PLACEHOLDER: &[u8] = "〇".as_bytes();
/// Ends a choice of a [`Kind::MaskedChoice`] template that is a prefix.
pub const PREFIX_END: u8 = 0;

/// The rows of a shape are stored in a list if its message has at most this share of all rows.
const RARE_MESSAGE_DIVISOR: u64 = 16;
/// At most this share of all rows is stored twice.
const STORED_ROWS_DIVISOR: u64 = 20;

/// A field's name, and the filter targets that see its value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FieldKey {
    pub name: Box<[u8]>,
    pub targets: u8,
    /// The number of earlier fields of the event with the same name and targets.
    pub occurrence: u8,
}

impl FieldKey {
    pub const ANY_VALUE: u8 = 1;
    pub const NAMED: u8 = 2;
    pub const MESSAGE: u8 = 4;
    pub const SERVICE: u8 = 8;
    /// Stands for any number of fields with unknown names.
    pub const ANONYMOUS: u8 = 16;
    /// A pair in a message, which hides no label of the source.
    pub const MENTION: u8 = 32;
    /// The word directory left out some of the field's words. It keeps a merge from joining the field's templates
    /// with those of segments that have all words.
    pub const PARTLY_INDEXED: u8 = 64;
    /// The value is in a JSON array. Only the log says in which element.
    pub const IN_ARRAY: u8 = 128;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// The value is the text.
    Exact,
    /// The value is the text with a word in place of each [`PLACEHOLDER`].
    Masked,
    /// The value starts like a masked one, and goes on with a separator and variable words.
    Prefix,
    /// The value is in a numeric column.
    Number,
    /// The value is one of the template's choices, and a numeric column has its index.
    Choice,
    /// The same, but each choice is the text of a masked template, or that of a prefix and then [`PREFIX_END`].
    MaskedChoice,
    /// Any number of values, of which only the words are known.
    Text,
}

impl Kind {
    pub fn has_column(self) -> bool {
        matches!(self, Kind::Number | Kind::Choice | Kind::MaskedChoice)
    }

    /// Whether the column gives each row's whole value.
    pub fn has_column_values(self) -> bool {
        matches!(self, Kind::Number | Kind::Choice)
    }
}

/// The kind and the text of the template that a choice of a [`Kind::MaskedChoice`] template stands for. A masked text
/// that ends in [`PREFIX_END`] itself is a prefix too, which no word follows.
pub fn parse_masked_choice(choice: &[u8]) -> (Kind, &[u8]) {
    (choice.strip_suffix(&[PREFIX_END])).map_or((Kind::Masked, choice), |text| (Kind::Prefix, text))
}

/// A set of values of one field.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Template {
    pub field: Arc<FieldKey>,
    pub kind: Kind,
    pub text: Text,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attributes {
    pub level: Option<Level>,
    pub resolution: Resolution,
    pub flags: u16,
}

impl Attributes {
    pub const HAS_FINGERPRINT: u16 = 1;
    pub const HAS_TRACE_ID: u16 = 2;
    pub const HAS_SPAN_ID: u16 = 4;
    pub const HAS_PARENT_SPAN_ID: u16 = 8;
    pub const HAS_TIME_FIELD: u16 = 16;
    /// The event has several readings.
    pub const IS_UNDECIDED: u16 = 32;
    /// The word directory has the event's span ID.
    pub const HAS_INDEXED_SPAN_ID: u16 = 256;
    pub const HAS_INDEXED_PARENT_SPAN_ID: u16 = 512;
    /// See [`insitu_query::filter::has_closed_values`].
    pub const HAS_CLOSED_VALUES: u16 = 1024;
    /// The raw bytes spell letters, digits and simple punctuation as the values do.
    pub const IS_VERBATIM: u16 = 64;
    /// Each value is a substring of the raw bytes.
    pub const IS_BORROWED: u16 = 128;
    /// The event's [`IdKinds`] are in the bits from this one on.
    pub const ID_KINDS_SHIFT: u32 = 11;

    #[inline]
    pub fn get_id_kinds(self) -> IdKinds {
        IdKinds((self.flags >> Self::ID_KINDS_SHIFT) as u8)
    }

    #[inline]
    pub fn has(self, flag: u16) -> bool {
        self.flags & flag != 0
    }
}

/// A set of events with the same attributes and templates.
#[derive(Clone, Debug)]
pub struct Shape {
    pub attributes: Attributes,
    /// In the order of the event's fields.
    pub templates: SharedSlice<u32>,
    /// Those of `templates` that have a column. A row has one number for each.
    pub number_templates: SharedSlice<u32>,
    pub row_count: u64,
    /// The length column stores the difference from this.
    pub min_length: u32,
    /// The list that holds the shape's rows, with those of the other shapes of its message and of similar messages.
    pub stored_list: Option<u32>,
}

#[derive(Debug, Default)]
pub struct Dictionary {
    pub templates: Vec<Template>,
    /// One per template.
    pub variables: Vec<Variables>,
    /// For the templates with choices. A query reads single lists instead.
    pub choices: BTreeMap<u32, Choices>,
    /// The most frequent first, which keeps the shape column narrow.
    pub shapes: Vec<Shape>,
    pub stored_list_count: u32,
}

impl Dictionary {
    /// Empty unless `template` has choices.
    pub fn list_choices(&self, template: u32) -> impl Iterator<Item = &[u8]> {
        self.choices
            .get(&template)
            .into_iter()
            .flat_map(Choices::iter)
    }

    /// Roughly the size in memory of its lists of choices.
    pub fn estimate_choice_size(&self) -> usize {
        let lists = self.choices.values();
        lists
            .map(|list| 4 * list.get_count() + list.get_size())
            .sum()
    }

    /// Roughly the size of its serialized form.
    pub fn estimate_size(&self) -> usize {
        let text_size: usize = self
            .templates
            .iter()
            .map(|template| 32 + template.text.len())
            .sum();
        text_size
            + self.estimate_choice_size()
            + self
                .shapes
                .iter()
                .map(|shape| 16 + 2 * shape.templates.len())
                .sum::<usize>()
    }

    /// Renumbers the templates in the order of their fields and texts, so that similar texts compress well, and a query for
    /// one message reads few pages of them.
    pub fn sort_templates(&mut self) {
        let mut old_ids = Vec::from_iter(0..self.templates.len());
        old_ids.sort_by_key(|&id| {
            let Template { field, text, .. } = &self.templates[id];
            let is_message = field.targets & FieldKey::MESSAGE != 0;
            (is_message, (!is_message).then_some(&field.name), &**text)
        });
        let mut new_ids = vec![0; old_ids.len()];
        (0..)
            .zip(&old_ids)
            .for_each(|(new_id, &id)| new_ids[id] = new_id);
        self.templates = Vec::from_iter(old_ids.iter().map(|&id| self.templates[id].clone()));
        self.variables = Vec::from_iter(old_ids.iter().map(|&id| self.variables[id]));
        let choices = std::mem::take(&mut self.choices).into_iter();
        self.choices = choices
            .map(|(id, list)| (new_ids[id as usize], list))
            .collect();
        for shape in &mut self.shapes {
            for ids in [&mut shape.templates, &mut shape.number_templates] {
                *ids = ids.iter().map(|&id| new_ids[id as usize]).collect();
            }
        }
    }

    /// Chooses the rarest messages, warnings and errors first. Counting by message keeps a frequent message
    /// from looking rare because other fields split it into many shapes. Warnings and errors of one level and first word
    /// share a list, since a fixed text with a free error after it has many templates, and a query selects all.
    /// Warnings and errors may have `min_severe_count` rows in lists, whatever their share.
    fn choose_stored_shapes(&mut self, min_severe_count: u64) {
        let total_count: u64 = self.shapes.iter().map(|shape| shape.row_count).sum();
        let mut groups: HashMap<_, (u64, Vec<usize>)> = HashMap::default();
        for (index, shape) in self.shapes.iter().enumerate() {
            let is_message =
                |id: &&u32| self.templates[**id as usize].field.targets & FieldKey::MESSAGE != 0;
            let group = groups
                .entry((
                    shape.attributes.level,
                    shape.templates.iter().find(is_message).copied(),
                ))
                .or_default();
            group.0 += shape.row_count;
            group.1.push(index);
        }
        let mut groups: Vec<_> = groups
            .into_iter()
            .map(|(key, group)| (key.0 < Some(Level::Warn), group, key))
            .collect();
        groups.sort_unstable();
        let mut stored_count = 0;
        let mut shared_lists = HashMap::default();
        for (is_minor, (row_count, shape_indexes), (level, message)) in groups {
            let is_rare = row_count <= total_count / RARE_MESSAGE_DIVISOR
                && stored_count + row_count <= total_count / STORED_ROWS_DIVISOR;
            if !is_rare && (is_minor || stored_count + row_count > min_severe_count) {
                continue;
            }
            stored_count += row_count;
            let mut list = self.stored_list_count;
            if !is_minor && let Some(message) = message {
                let text = &*self.templates[message as usize].text;
                let first_word = find_words(text).next().map(|range| &text[range]);
                list = *shared_lists.entry((level, first_word)).or_insert(list);
            }
            self.stored_list_count = self.stored_list_count.max(list + 1);
            for index in shape_indexes {
                self.shapes[index].stored_list = Some(list);
            }
        }
    }
}

/// Collects distinct templates and shapes.
#[derive(Default)]
pub struct DictionaryBuilder {
    dictionary: Dictionary,
    template_ids: HashMap<Template, u32>,
    /// By template: the indexes in its list, by the hashes of their values.
    choice_indexes: HashMap<u32, HashTable<u32>>,
    shape_ids: HashMap<(Attributes, Vec<u32>), u32>,
}

impl DictionaryBuilder {
    pub fn add_template(&mut self, template: &Template) -> u32 {
        let dictionary = &mut self.dictionary;
        self.template_ids.get(template).copied().unwrap_or_else(|| {
            self.template_ids
                .insert(template.clone(), dictionary.templates.len() as u32);
            dictionary.templates.push(template.clone());
            dictionary.variables.push(Variables::default());
            dictionary.templates.len() as u32 - 1
        })
    }

    pub fn add_variables(&mut self, template_id: u32, variables: Variables) {
        self.dictionary.variables[template_id as usize].extend(variables);
    }

    /// Returns the number that stands for `text` in the template's column.
    pub fn add_choice(&mut self, template_id: u32, text: &[u8]) -> Decimal {
        let choices = self.dictionary.choices.entry(template_id).or_default();
        let hash_text = |text: &[u8]| FixedState::default().hash_one(text);
        let get_text = |index: &u32| choices.get(*index as usize).unwrap_or_default();
        let entry = self.choice_indexes.entry(template_id).or_default().entry(
            hash_text(text),
            |index| get_text(index) == text,
            |index| hash_text(get_text(index)),
        );
        let index = *entry.or_insert(choices.get_count() as u32).get();
        if index as usize == choices.get_count() {
            choices.push(text);
        }
        Decimal::from_integer(index.into())
    }

    /// Returns a provisional ID.
    pub fn add_shape(
        &mut self,
        attributes: Attributes,
        templates: Vec<u32>,
        row_count: u64,
        min_length: u32,
    ) -> u32 {
        let Dictionary {
            shapes,
            templates: all_templates,
            ..
        } = &mut self.dictionary;
        let id = *self
            .shape_ids
            .entry((attributes, templates))
            .or_insert_with_key(|(_, templates)| {
                let is_number = |id: &u32| all_templates[*id as usize].kind.has_column();
                let number_templates = templates.iter().copied().filter(is_number).collect();
                let templates = templates.iter().copied().collect();
                shapes.push(Shape {
                    attributes,
                    templates,
                    number_templates,
                    row_count: 0,
                    min_length,
                    stored_list: None,
                });
                shapes.len() as u32 - 1
            });
        let shape = &mut shapes[id as usize];
        shape.row_count += row_count;
        shape.min_length = shape.min_length.min(min_length);
        id
    }

    /// Also returns the final ID for each provisional shape ID. Up to `min_severe_count` rows of warnings and errors are
    /// stored in lists even if they are not rare.
    pub fn finish(self, min_severe_count: u64) -> (Dictionary, Vec<u32>) {
        let mut dictionary = self.dictionary;
        let mut shapes: Vec<(usize, Shape)> = dictionary.shapes.drain(..).enumerate().collect();
        shapes.sort_by_key(|(_, shape)| Reverse(shape.row_count));
        let mut final_ids = vec![0; shapes.len()];
        for (provisional_id, shape) in shapes {
            final_ids[provisional_id] = dictionary.shapes.len() as u32;
            dictionary.shapes.push(shape);
        }
        dictionary.choose_stored_shapes(min_severe_count);
        (dictionary, final_ids)
    }
}
