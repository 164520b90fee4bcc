//! A segment's templates and shapes as flat columns. Loading them allocates nothing per template or shape,
//! decompresses no text and reads no list of choices.

use super::choices::{ChoiceList, Choices};
use super::codec::{Decoder, IndexError, Result, ensure, write_fixed_column};
use super::dictionary::{Attributes, Dictionary, FieldKey, Kind, Shape, Template};
use super::postings::{ListSections, StoredList};
use super::section::{Section, SectionReader, SectionWriter, compress, decompress};
use super::shape_sets::ShapeSets;
use super::shared_slice::SharedSlice;
use super::summary::Summary;
use super::text::{decode_texts, encode_texts};
use super::words::Variables;
use foldhash::HashMap;
use insitu_model::store::Work;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::hash::Hash;
use std::io::Write;
use std::sync::{Arc, Weak};

#[derive(Debug)]
pub struct ShapeTable {
    /// Without its choices.
    pub dictionary: Dictionary,
    pub sets: ShapeSets,
    pub lists: ListSections,
    /// By ascending template.
    pub choice_lists: Vec<ChoiceList>,
    /// For each of `choice_lists`, its values while any query holds them.
    held_choices: Vec<Mutex<Weak<Choices>>>,
}

/// What a lookup by ID needs of a shape. These are a section of their own, so that it loads no shape table.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShapeHead {
    pub attributes: Attributes,
    pub min_length: u32,
}

/// Where a segment's shape table is.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TableSections {
    /// A [`Preamble`], and then the columns of the templates and of the shapes.
    columns: Section,
    texts: Section,
    pub heads: Section,
}

/// The lengths of the columns, and the distinct values to which some of them refer by index.
#[derive(Serialize, Deserialize)]
struct Preamble {
    template_count: usize,
    shape_count: usize,
    /// The length of all shapes' lists of templates together.
    id_count: usize,
    /// The distinct lists of templates that have a column, which are few.
    number_lists: Vec<Vec<u32>>,
    fields: Vec<(FieldKey, Kind)>,
    variables: Vec<Variables>,
    attributes: Vec<Attributes>,
    stored_lists: Vec<StoredList<Section>>,
    choice_lists: Vec<ChoiceList>,
}

/// Writes the index of each of `values` among the distinct ones, and returns those.
fn write_indexes<T: Copy + Eq + Hash>(
    output: &mut Vec<u8>,
    values: impl Iterator<Item = T>,
) -> Vec<T> {
    let mut distinct = Vec::new();
    let mut known_indexes = HashMap::default();
    let get_index = |value: T| {
        *known_indexes.entry(value).or_insert_with(|| {
            distinct.push(value);
            distinct.len() as u64 - 1
        })
    };
    let indexes: Vec<u64> = values.map(get_index).collect();
    write_fixed_column(output, indexes.into_iter());
    distinct
}

/// Reads `count` indexes that [`write_indexes`] wrote, and returns the values of `distinct` that they stand for.
fn read_indexes<'a, 'b, T>(
    decoder: &mut Decoder<'a>,
    count: usize,
    distinct: &'b [T],
) -> Result<impl Iterator<Item = &'b T> + use<'a, 'b, T>> {
    let column = decoder.read_fixed_column(count)?;
    let is_valid = |index| index < distinct.len() as u64;
    ensure(column.list_values(count).all(is_valid), "table index")?;
    Ok((column.list_values(count)).map(|index| &distinct[index as usize]))
}

impl ShapeTable {
    /// Writes `dictionary` with its choices and the pages of its summary.
    pub fn write(
        writer: &mut SectionWriter<impl Write>,
        dictionary: &Dictionary,
        lists: ListSections,
    ) -> Result<(TableSections, Summary)> {
        let (summary, word_sets) = Summary::write(writer, dictionary)?;
        let mut choice_lists = Vec::new();
        for (&template, choices) in &dictionary.choices {
            choice_lists.push(ChoiceList {
                template,
                words: word_sets[template as usize],
                section: choices.write(writer)?,
            });
        }
        let templates = dictionary.templates.iter();
        let shapes = dictionary.shapes.iter();
        let mut columns = Vec::new();
        let fields = (templates.clone()).map(|template| (&*template.field, template.kind));
        let fields = write_indexes(&mut columns, fields).into_iter();
        let variables = write_indexes(&mut columns, dictionary.variables.iter().copied());
        let attributes = write_indexes(&mut columns, shapes.clone().map(|shape| shape.attributes));
        let number_lists = shapes.clone().map(|shape| &*shape.number_templates);
        let number_lists = write_indexes(&mut columns, number_lists);
        let shape_columns: [fn(&Shape) -> u64; 4] = [
            |shape| shape.templates.len() as u64,
            |shape| shape.row_count,
            |shape| shape.min_length.into(),
            |shape| shape.stored_list.map_or(0, |list| u64::from(list) + 1),
        ];
        for get_value in shape_columns {
            write_fixed_column(&mut columns, shapes.clone().map(get_value));
        }
        let postings = lists.postings.iter();
        write_fixed_column(&mut columns, postings.clone().map(|list| list.start.into()));
        write_fixed_column(
            &mut columns,
            postings.map(|list| (list.end - list.start).into()),
        );
        let ids = shapes.flat_map(|shape| shape.templates.iter());
        write_fixed_column(&mut columns, ids.clone().map(|&id| id.into()));
        let preamble = Preamble {
            template_count: templates.len(),
            shape_count: dictionary.shapes.len(),
            id_count: ids.count(),
            number_lists: number_lists.into_iter().map(<[u32]>::to_vec).collect(),
            fields: fields.map(|(field, kind)| (field.clone(), kind)).collect(),
            variables,
            attributes,
            stored_lists: lists.stored,
            choice_lists,
        };
        let mut bytes = postcard::to_vec(&preamble).map_err(std::io::Error::other)?;
        bytes.append(&mut columns);
        let texts: Vec<&[u8]> = templates.map(|template| &*template.text).collect();
        let heads = Vec::from_iter(dictionary.shapes.iter().map(|shape| ShapeHead {
            attributes: shape.attributes,
            min_length: shape.min_length,
        }));
        let sections = TableSections {
            columns: writer.write_section(&compress(bytes)?)?,
            texts: writer.write_section(&encode_texts(&texts)?)?,
            heads: writer.write_value(&heads)?,
        };
        Ok((sections, summary))
    }

    /// Also returns its size in memory once all texts are decompressed.
    pub fn read(
        reader: &SectionReader,
        sections: TableSections,
        work: &Work,
    ) -> Result<(ShapeTable, usize)> {
        let mut payloads = Vec::new();
        let ranges =
            reader.read_payloads(&[sections.columns, sections.texts], work, &mut payloads)?;
        let bytes = decompress(&payloads[ranges[0].clone()])?;
        let text_bytes = &payloads[ranges[1].clone()];
        let (preamble, columns): (Preamble, _) =
            postcard::take_from_bytes(&bytes).map_err(|_| IndexError::Corrupt("shape table"))?;
        // A column of zeros takes no bytes, so only the file's length bounds these.
        let counts = [
            preamble.template_count,
            preamble.shape_count,
            preamble.id_count,
        ];
        let max_count = bytes.len() + reader.length as usize;
        ensure(counts.iter().all(|&count| count <= max_count), "table size")?;
        let texts = decode_texts(text_bytes, preamble.template_count)?;
        let text_size: usize = texts.iter().map(|text| text.len()).sum();

        let fields = preamble.fields.iter();
        let fields = Vec::from_iter(fields.map(|(field, kind)| (Arc::new(field.clone()), *kind)));
        let mut decoder = Decoder(columns);
        let templates = read_indexes(&mut decoder, texts.len(), &fields)?.zip(texts);
        let templates = Vec::from_iter(templates.map(|((field, kind), text)| Template {
            field: field.clone(),
            kind: *kind,
            text,
        }));
        let variables = read_indexes(&mut decoder, templates.len(), &preamble.variables)?;
        let variables = variables.copied().collect();
        let (shapes, postings) = decode_shapes(&mut decoder, &preamble)?;
        let size = text_size
            + text_bytes.len()
            + templates.len() * (size_of::<Template>() + size_of::<Variables>())
            + shapes.len() * (size_of::<Shape>() + size_of::<Section>())
            + (preamble.id_count + preamble.number_lists.iter().map(Vec::len).sum::<usize>())
                * size_of::<u32>();
        let dictionary = Dictionary {
            templates,
            variables,
            shapes,
            stored_list_count: preamble.stored_lists.len() as u32,
            ..Dictionary::default()
        };
        let table = ShapeTable {
            sets: ShapeSets::new(&dictionary),
            dictionary,
            lists: ListSections {
                postings,
                stored: preamble.stored_lists,
            },
            held_choices: (preamble.choice_lists.iter())
                .map(|_| Mutex::default())
                .collect(),
            choice_lists: preamble.choice_lists,
        };
        let has_template = |list: &ChoiceList| (list.template as usize) < preamble.template_count;
        ensure(table.choice_lists.iter().all(has_template), "choice list")?;
        let size = size + table.sets.get_size();
        Ok((table, size))
    }

    /// The values of the list at `index` in `choice_lists`. Concurrent queries share them, and no lock is held during a read.
    pub fn load_choices(
        &self,
        index: usize,
        reader: &SectionReader,
        work: &Work,
    ) -> Result<Arc<Choices>> {
        let held = &self.held_choices[index];
        if let Some(choices) = held.lock().upgrade() {
            return Ok(choices);
        }
        let choices = Arc::new(Choices::read(
            reader,
            self.choice_lists[index].section,
            work,
        )?);
        let mut held = held.lock();
        Ok(held.upgrade().unwrap_or_else(|| {
            *held = Arc::downgrade(&choices);
            choices
        }))
    }

    /// The index of the list of `template` in `choice_lists`.
    #[inline]
    pub fn find_choice_list(&self, template: u32) -> Option<usize> {
        (self.choice_lists)
            .binary_search_by_key(&template, |list| list.template)
            .ok()
    }
}

/// The shapes, and the postings of each.
fn decode_shapes<'a>(
    decoder: &mut Decoder<'a>,
    preamble: &'a Preamble,
) -> Result<(Vec<Shape>, Vec<Section>)> {
    let count = preamble.shape_count;
    let attributes = read_indexes(decoder, count, &preamble.attributes)?;
    let number_lists = preamble.number_lists.iter();
    let number_lists =
        Vec::from_iter(number_lists.map(|ids| SharedSlice::from_iter(ids.iter().copied())));
    let number_templates = read_indexes(decoder, count, &number_lists)?;
    let template_counts = decoder.read_fixed_column(count)?;
    let row_counts = decoder.read_fixed_column(count)?;
    let min_lengths = decoder.read_fixed_column(count)?;
    let stored_lists = decoder.read_fixed_column(count)?;
    let starts = decoder.read_fixed_column(count)?.list_values(count);
    let lengths = decoder.read_fixed_column(count)?.list_values(count);
    let mut ids: SharedSlice<u32> = decoder.read_fixed_u32s(preamble.id_count)?;
    let get_max_id = |ids: &SharedSlice<u32>| ids.iter().copied().max();
    let max_id = number_lists
        .iter()
        .chain([&ids])
        .filter_map(get_max_id)
        .max();
    ensure(
        max_id.is_none_or(|id| (id as usize) < preamble.template_count),
        "template ID",
    )?;
    let mut shapes = Vec::with_capacity(count);
    for (index, (&attributes, number_templates)) in attributes.zip(number_templates).enumerate() {
        let templates = ids.split_off_start(template_counts.get(index));
        let stored_list = stored_lists.get(index);
        ensure(
            stored_list <= preamble.stored_lists.len() as u64,
            "stored list",
        )?;
        let Some(templates) = templates else {
            return Err(IndexError::Corrupt("shape"));
        };
        shapes.push(Shape {
            attributes,
            templates,
            number_templates: number_templates.clone(),
            row_count: row_counts.get(index),
            min_length: min_lengths.get(index) as u32,
            stored_list: (stored_list as u32).checked_sub(1),
        });
    }
    let postings = starts.zip(lengths).map(|(start, length)| Section {
        start: start as u32,
        end: start.wrapping_add(length) as u32,
    });
    Ok((shapes, postings.collect()))
}
