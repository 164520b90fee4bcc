//! The values of one column of choices. Each list is a section of its own, which a query reads only if it needs it.

use super::codec::{Decoder, Result, ensure, write_fixed_column};
use super::section::{Section, SectionReader, SectionWriter, compress};
use super::words::WordSet;
use insitu_model::store::Work;
use insitu_model::varint::write_varint;
use memchr::memmem::Finder;
use serde::{Deserialize, Serialize};
use std::io::Write;

/// What the shape table knows of a list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChoiceList {
    pub template: u32,
    /// The case-folded words of all values.
    pub words: WordSet,
    pub section: Section,
}

#[derive(Debug, Default)]
pub struct Choices {
    /// The values, one after the other.
    bytes: Vec<u8>,
    /// By value: its end in `bytes`.
    ends: Vec<u32>,
}

impl Choices {
    pub fn get_count(&self) -> usize {
        self.ends.len()
    }

    /// The sum of the values' lengths.
    pub fn get_size(&self) -> usize {
        self.bytes.len()
    }

    pub fn push(&mut self, value: &[u8]) {
        self.bytes.extend_from_slice(value);
        self.ends.push(self.bytes.len() as u32);
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&[u8]> {
        let end = *self.ends.get(index)?;
        let start = index.checked_sub(1).map_or(0, |index| self.ends[index]);
        Some(&self.bytes[start as usize..end as usize])
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> + Clone {
        (0..self.ends.len()).filter_map(|index| self.get(index))
    }

    /// The ascending indexes of at least the values whose case-folded text contains the needle of `finder`, which is
    /// not empty. `None` if some value is not ASCII.
    pub fn find_candidates(&self, finder: &Finder<'_>) -> Option<Vec<usize>> {
        let folded = (self.bytes.is_ascii()).then(|| self.bytes.to_ascii_lowercase())?;
        let mut indexes = Vec::new();
        let mut start = 0;
        while let Some(offset) = finder.find(&folded[start..]) {
            let index = (self.ends).partition_point(|&end| end as usize <= start + offset);
            indexes.push(index);
            start = *self.ends.get(index)? as usize;
        }
        Some(indexes)
    }

    pub fn write(&self, writer: &mut SectionWriter<impl Write>) -> Result<Section> {
        let mut output = Vec::new();
        write_varint(&mut output, self.ends.len() as u64);
        write_fixed_column(&mut output, self.iter().map(|value| value.len() as u64));
        output.extend_from_slice(&self.bytes);
        writer.write_section(&compress(output)?)
    }

    pub fn read(reader: &SectionReader, section: Section, work: &Work) -> Result<Choices> {
        let mut bytes = reader.read_decompressed(section, work)?;
        let mut decoder = Decoder(&bytes);
        let count = decoder.read_varint()? as usize;
        // The values are distinct, so only one is empty.
        ensure(count <= bytes.len(), "choice count")?;
        let mut end = 0u32;
        let lengths = decoder.read_fixed_column(count)?;
        let get_end = |length: u64| {
            end = end.saturating_add(length as u32);
            end
        };
        let ends = lengths.list_values(count).map(get_end).collect();
        ensure(end as usize == decoder.0.len(), "choice length")?;
        bytes.drain(..bytes.len() - end as usize);
        Ok(Choices { bytes, ends })
    }
}
