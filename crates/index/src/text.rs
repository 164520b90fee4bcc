//! The texts of templates, in compressed pages. A query reads only the pages of its candidate shapes, and decompresses
//! each when it first needs one of its texts. A merge sorts the texts, so those of similar messages share a page.

use super::codec::{Decoder, Result, ensure, write_column};
use super::section::{
    MAX_DECOMPRESSED_BYTES, Section, SectionReader, SectionWriter, compress, decompress,
};
use insitu_model::store::Work;
use std::hash::{Hash, Hasher};
use std::io::Write;
use std::ops::{Deref, Range};
use std::sync::{Arc, OnceLock};

/// A page ends after the text that brings it to this size.
const PAGE_BYTES: usize = 48 << 10;

#[derive(Debug, Default)]
struct Page {
    section: Section,
    length: usize,
    compressed: OnceLock<Box<[u8]>>,
    bytes: OnceLock<Vec<u8>>,
}

impl Page {
    /// `compressed` has passed its section's checksum, so only a forged file gets the zeros of a failure.
    #[cold]
    fn decompress(&self) -> Vec<u8> {
        let compressed = (self.compressed.get()).expect("`TextPages::load` has read the page");
        let mut bytes = decompress(compressed).unwrap_or_default();
        bytes.resize(self.length, 0);
        bytes
    }
}

/// That of a segment's table may be dereferenced only after [`TextPages::load`] has read its page.
#[derive(Clone, Debug)]
pub struct Text {
    page: Arc<Page>,
    range: Range<u32>,
}

impl Text {
    /// Decompresses nothing.
    pub(crate) fn len(&self) -> usize {
        self.range.len()
    }
}

impl Deref for Text {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        if self.range.is_empty() {
            return b"";
        }
        let bytes = self.page.bytes.get_or_init(|| self.page.decompress());
        &bytes[self.range.start as usize..self.range.end as usize]
    }
}

impl From<&[u8]> for Text {
    fn from(bytes: &[u8]) -> Text {
        Text {
            page: Arc::new(Page {
                length: bytes.len(),
                bytes: bytes.to_vec().into(),
                ..Page::default()
            }),
            range: 0..bytes.len() as u32,
        }
    }
}

impl PartialEq for Text {
    fn eq(&self, other: &Text) -> bool {
        self.len() == other.len() && (self.range.is_empty() || **self == **other)
    }
}

impl Eq for Text {}

impl Hash for Text {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (**self).hash(hasher);
    }
}

/// Each page's number of texts, and its section.
pub type PageList = Vec<(usize, Section)>;

/// Writes the pages of `texts` to `writer`, and their lengths to `columns`.
pub fn write_texts(
    writer: &mut SectionWriter<impl Write>,
    columns: &mut Vec<u8>,
    mut texts: &[&[u8]],
) -> Result<PageList> {
    write_column(
        columns,
        &Vec::from_iter(texts.iter().map(|text| text.len() as i64)),
    );
    let mut pages = Vec::new();
    while !texts.is_empty() {
        let mut length = 0;
        let is_page_full = |text: &&[u8]| {
            length += text.len();
            length >= PAGE_BYTES
        };
        let last_index = texts.iter().position(is_page_full);
        let (page, rest) = texts.split_at(last_index.map_or(texts.len(), |index| index + 1));
        pages.push((page.len(), writer.write_section(&compress(page.concat())?)?));
        texts = rest;
    }
    Ok(pages)
}

/// The pages of one segment, in the order of the file.
#[derive(Debug)]
pub struct TextPages(Vec<Arc<Page>>);

impl TextPages {
    /// Reads the lengths that [`write_texts`] wrote for `count` texts. Also returns the texts.
    pub fn decode(
        decoder: &mut Decoder<'_>,
        list: &PageList,
        count: usize,
    ) -> Result<(TextPages, Vec<Text>)> {
        let lengths = decoder.read_u32_column(count)?;
        let total_length: u64 = lengths.iter().copied().map(u64::from).sum();
        ensure(total_length <= MAX_DECOMPRESSED_BYTES as u64, "text length")?;
        let (mut pages, mut texts) = (Vec::new(), Vec::with_capacity(count));
        for &(text_count, section) in list {
            ensure(text_count <= count - texts.len(), "text count")?;
            let lengths = &lengths[texts.len()..][..text_count];
            let page = Arc::new(Page {
                section,
                length: lengths.iter().sum::<u32>() as usize,
                ..Page::default()
            });
            let mut end = 0;
            texts.extend(lengths.iter().map(|length| {
                end += length;
                Text {
                    page: page.clone(),
                    range: end - length..end,
                }
            }));
            pages.push(page);
        }
        ensure(texts.len() == count, "text count")?;
        Ok((TextPages(pages), texts))
    }

    pub fn list_sections(&self) -> impl Iterator<Item = Section> {
        self.0.iter().map(|page| page.section)
    }

    /// Reads the pages of `texts`, or all pages for `None`, unless they have been read.
    pub fn load<'a>(
        &'a self,
        texts: Option<impl Iterator<Item = &'a Text>>,
        reader: &SectionReader,
        work: &Work,
    ) -> Result<()> {
        let is_missing = |page: &&Arc<Page>| page.compressed.get().is_none();
        let mut pages = Vec::from_iter(self.0.iter().filter(is_missing));
        if let Some(texts) = texts.filter(|_| !pages.is_empty()) {
            pages.clear();
            let texts = texts.filter(|text| !text.range.is_empty());
            pages.extend(texts.map(|text| &text.page).filter(is_missing));
            pages.sort_unstable_by_key(|page| (page.section.start, Arc::as_ptr(page)));
            pages.dedup_by_key(|page| Arc::as_ptr(page));
        }
        let sections = Vec::from_iter(pages.iter().map(|page| page.section));
        reader.read_sections(&sections, work, |index, bytes| {
            pages[index].compressed.get_or_init(|| bytes.into());
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_pages_of_needed_texts_are_read() {
        let originals =
            Vec::from_iter((0..4_000).map(|number| format!("{number} ").repeat(number % 30)));
        let originals = Vec::from_iter(originals.iter().map(String::as_bytes));
        let mut writer = SectionWriter {
            output: tempfile::tempfile().unwrap(),
            position: 0,
        };
        let mut columns = Vec::new();
        let list = write_texts(&mut writer, &mut columns, &originals).unwrap();
        let reader = SectionReader {
            file: writer.output,
            length: writer.position.into(),
        };
        let (pages, texts) =
            TextPages::decode(&mut Decoder(&columns), &list, originals.len()).unwrap();
        let count_read_pages = || pages.0.iter().filter_map(|it| it.compressed.get()).count();
        let work = Work::default();
        pages
            .load(
                Some([3_999, 0, 3_998].map(|index| &texts[index]).into_iter()),
                &reader,
                &work,
            )
            .unwrap();
        assert_eq!((count_read_pages(), &*texts[3_999]), (1, originals[3_999]));
        pages
            .load(None::<std::iter::Empty<_>>, &reader, &work)
            .unwrap();
        assert!(count_read_pages() > 3 && texts.iter().map(|text| &**text).eq(originals));
    }
}
