//! A segment's templates and shapes as flat columns. Loading them allocates nothing per template or shape,
//! and reads no text and no list of choices.

use super::choices::{ChoiceList, Choices};
use super::codec::{Decoder, IndexError, Result, ensure, write_column, write_fixed_column};
use super::dictionary::{Attributes, Dictionary, FieldKey, Kind, Shape, Template};
use super::postings::{ListSections, SummedPostings};
use super::section::{Section, SectionReader, SectionWriter, compress};
use super::shape_sets::ShapeSets;
use super::shared_slice::SharedSlice;
use super::summary::Summary;
use super::text::{PageList, TextPages, write_texts};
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
    /// Without its choices. See [`Self::load_texts`] for its texts.
    pub dictionary: Dictionary,
    pub(crate) text_pages: TextPages,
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

/// A [`Shape`] or its [`ShapeHead`], either of which is enough to locate a row.
pub trait HasShapeHead {
    fn get_head(&self) -> ShapeHead;
}

impl HasShapeHead for ShapeHead {
    #[inline(always)]
    fn get_head(&self) -> ShapeHead {
        *self
    }
}

impl HasShapeHead for Shape {
    #[inline(always)]
    fn get_head(&self) -> ShapeHead {
        ShapeHead {
            attributes: self.attributes,
            min_length: self.min_length,
        }
    }
}

/// Where a segment's shape table is.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TableSections {
    /// A [`Preamble`], and then the columns of the templates and of the shapes.
    pub columns: Section,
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
    summed_postings: Vec<SummedPostings>,
    text_pages: PageList,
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
        let texts = Vec::from_iter(templates.clone().map(|template| &*template.text));
        let text_pages = write_texts(writer, &mut columns, &texts)?;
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
            let values = shapes.clone().map(|shape| get_value(shape) as i64);
            write_column(&mut columns, &Vec::from_iter(values));
        }
        let ids = shapes.flat_map(|shape| shape.templates.iter());
        write_fixed_column(&mut columns, ids.clone().map(|&id| id.into()));
        lists.encode(&mut columns);
        let preamble = Preamble {
            template_count: templates.len(),
            shape_count: dictionary.shapes.len(),
            id_count: ids.count(),
            number_lists: number_lists.into_iter().map(<[u32]>::to_vec).collect(),
            fields: fields.map(|(field, kind)| (field.clone(), kind)).collect(),
            variables,
            attributes,
            summed_postings: lists.summed,
            text_pages,
            choice_lists,
        };
        let mut bytes = postcard::to_vec(&preamble).map_err(std::io::Error::other)?;
        bytes.append(&mut columns);
        let heads = Vec::from_iter(dictionary.shapes.iter().map(Shape::get_head));
        let sections = TableSections {
            columns: writer.write_section(&compress(bytes)?)?,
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
        let bytes = reader.read_decompressed(sections.columns, work)?;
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
        let mut decoder = Decoder(columns);
        let (text_pages, texts) =
            TextPages::decode(&mut decoder, &preamble.text_pages, preamble.template_count)?;
        let text_size: usize = texts.iter().map(|text| text.len()).sum();

        let fields = preamble.fields.iter();
        let fields = Vec::from_iter(fields.map(|(field, kind)| (Arc::new(field.clone()), *kind)));
        let templates = read_indexes(&mut decoder, texts.len(), &fields)?.zip(texts);
        let templates = Vec::from_iter(templates.map(|((field, kind), text)| Template {
            field: field.clone(),
            kind: *kind,
            text,
        }));
        let variables = read_indexes(&mut decoder, templates.len(), &preamble.variables)?;
        let variables = variables.copied().collect();
        let shapes = decode_shapes(&mut decoder, &preamble)?;
        let lists = ListSections::decode(&mut decoder, &shapes, preamble.summed_postings)?;
        let page_sizes = text_pages.list_sections().map(|it| it.get_size() as usize);
        let size = text_size
            + page_sizes.sum::<usize>()
            + templates.len() * (size_of::<Template>() + size_of::<Variables>())
            + shapes.len() * (size_of::<Shape>() + size_of::<Section>())
            + (preamble.id_count + preamble.number_lists.iter().map(Vec::len).sum::<usize>())
                * size_of::<u32>();
        let dictionary = Dictionary {
            templates,
            variables,
            shapes,
            stored_list_count: lists.stored.len() as u32,
            ..Dictionary::default()
        };
        let table = ShapeTable {
            sets: ShapeSets::new(&dictionary),
            dictionary,
            text_pages,
            lists,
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

    /// Reads the texts of the templates of `shape_ids`, or of all for `None`. No other text may be used.
    pub fn load_texts(
        &self,
        shape_ids: Option<&[u32]>,
        reader: &SectionReader,
        work: &Work,
    ) -> Result<()> {
        let Dictionary {
            shapes, templates, ..
        } = &self.dictionary;
        let texts = shape_ids.map(|shape_ids| {
            let ids = shape_ids
                .iter()
                .flat_map(|&id| &shapes[id as usize].templates);
            ids.map(|&id| &templates[id as usize].text)
        });
        self.text_pages.load(texts, reader, work)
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

fn decode_shapes(decoder: &mut Decoder<'_>, preamble: &Preamble) -> Result<Vec<Shape>> {
    let count = preamble.shape_count;
    let attributes = read_indexes(decoder, count, &preamble.attributes)?;
    let number_lists = preamble.number_lists.iter();
    let number_lists =
        Vec::from_iter(number_lists.map(|ids| SharedSlice::from_iter(ids.iter().copied())));
    let number_templates = read_indexes(decoder, count, &number_lists)?;
    let template_counts = decoder.read_u32_column(count)?;
    let mut row_counts = Vec::new();
    decoder.read_column(count, &mut row_counts, |count| count as u64)?;
    let min_lengths = decoder.read_u32_column(count)?;
    let stored_lists = decoder.read_u32_column(count)?;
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
        let templates = ids.split_off_start(template_counts[index].into());
        let Some(templates) = templates else {
            return Err(IndexError::Corrupt("shape"));
        };
        shapes.push(Shape {
            attributes,
            templates,
            number_templates: number_templates.clone(),
            row_count: row_counts[index],
            min_length: min_lengths[index],
            stored_list: stored_lists[index].checked_sub(1),
        });
    }
    Ok(shapes)
}
