//! The texts of templates, in compressed pages that are decompressed when a query first reads one of their texts.

use super::codec::{Decoder, Result, ensure, write_fixed_column};
use super::section::{MAX_DECOMPRESSED_BYTES, compress, decompress};
use insitu_model::varint::write_varint;
use std::hash::{Hash, Hasher};
use std::ops::{Deref, Range};
use std::sync::{Arc, OnceLock};

/// A page ends after the text that brings it to this size.
const PAGE_BYTES: usize = 48 << 10;

#[derive(Debug)]
struct Page {
    compressed: Box<[u8]>,
    length: usize,
    bytes: OnceLock<Vec<u8>>,
}

impl Page {
    /// `compressed` has passed its section's checksum, so only a forged file gets the zeros of a failure.
    #[cold]
    fn decompress(&self) -> Vec<u8> {
        let mut bytes = decompress(&self.compressed).unwrap_or_default();
        bytes.resize(self.length, 0);
        bytes
    }
}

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
                compressed: Box::default(),
                length: bytes.len(),
                bytes: bytes.to_vec().into(),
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

/// Each page is its number of texts, their lengths, and their compressed bytes after the size of those.
pub fn encode_texts(mut texts: &[&[u8]]) -> Result<Vec<u8>> {
    let mut output = Vec::new();
    while !texts.is_empty() {
        let mut length = 0;
        let is_page_full = |text: &&[u8]| {
            length += text.len();
            length >= PAGE_BYTES
        };
        let last_index = texts.iter().position(is_page_full);
        let (page, rest) = texts.split_at(last_index.map_or(texts.len(), |index| index + 1));
        write_varint(&mut output, page.len() as u64);
        write_fixed_column(&mut output, page.iter().map(|text| text.len() as u64));
        let compressed = compress(page.concat())?;
        write_varint(&mut output, compressed.len() as u64);
        output.extend_from_slice(&compressed);
        texts = rest;
    }
    Ok(output)
}

/// Reads the `count` texts that [`encode_texts`] wrote.
pub fn decode_texts(bytes: &[u8], count: usize) -> Result<Vec<Text>> {
    let mut decoder = Decoder(bytes);
    let mut texts = Vec::with_capacity(count);
    let mut total_length = 0u64;
    while texts.len() < count {
        let text_count = decoder.read_varint()? as usize;
        ensure(text_count <= count - texts.len(), "text count")?;
        let lengths = decoder.read_fixed_column(text_count)?;
        let length = lengths.list_values(text_count).fold(0, u64::saturating_add);
        total_length = total_length.saturating_add(length);
        ensure(total_length <= MAX_DECOMPRESSED_BYTES as u64, "text length")?;
        let compressed_length = decoder.read_varint()? as usize;
        let page = Arc::new(Page {
            compressed: decoder.read_bytes(compressed_length)?.into(),
            length: length as usize,
            bytes: OnceLock::new(),
        });
        let mut end = 0;
        texts.extend(lengths.list_values(text_count).map(|length| {
            let start = end;
            end += length as u32;
            Text {
                page: page.clone(),
                range: start..end,
            }
        }));
    }
    Ok(texts)
}
