//! Records the field names of a file, so that a name is classified once and most are never scanned.
//!
//! A logger writes its keys in the same order on most lines. So each name keeps the bytes that introduced
//! the next key last time, such as `,"level":`. If one vector compare finds them again, the parser knows the
//! key's extent and meaning. A wrong prediction costs time and never changes a result.

use crate::Role;
use crate::fields::meaning::{MAX_KNOWN_NAME_BYTES, Meaning, find_default_meaning, name_id};
use crate::fields::rank::priority;
use crate::tables::conventions::ALIAS_ROWS;
use foldhash::HashMap;
use std::ops::Range;
use wide::u8x32;

/// At this size, the table evicts all but its first [`KEPT_NAME_COUNT`] names. Those keep their `name_id`.
const MAX_NAME_COUNT: usize = 1024;
const KEPT_NAME_COUNT: usize = 512;
/// The longest literal, which is the width of one compare.
const BLOCK_BYTES: usize = 32;
/// How many successors a name keeps, since a service alternates between a few kinds of line.
const WAY_COUNT: usize = 3;
const CONSTANT_COUNT: usize = 64;

/// The syntax that keys are written in. A prediction made in one must not be used in another.
#[derive(Clone, Copy)]
pub enum KeySyntax {
    Json,
    Logfmt,
    Text,
}

/// A name's index in the table.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct NameId(u16);

impl NameId {
    /// Stands for the start of a line, which has no previous name.
    pub const START: NameId = NameId(0);
    /// Stands for every name that is too long to keep.
    const LONG: NameId = NameId(1);
}

#[derive(Clone, Copy)]
pub struct Key<'a> {
    pub name: &'a [u8],
    pub meaning: Meaning,
    pub id: NameId,
}

#[derive(Clone, Copy)]
struct Prediction {
    /// The literal is in the second half, so that it can be loaded at any shift.
    padded_literal: [u8; 2 * BLOCK_BYTES],
    /// One bit for each byte of the literal. Without a literal, it has a bit that no compare sets.
    mask: u64,
    length: u8,
    name_start: u8,
    name_length: u8,
    meaning: Meaning,
    id: NameId,
}

impl Prediction {
    const NONE: Prediction = Prediction {
        padded_literal: [0; 2 * BLOCK_BYTES],
        mask: u64::MAX,
        length: 0,
        name_start: 0,
        name_length: 0,
        meaning: Meaning::NONE,
        id: NameId::START,
    };
}

pub struct NameTable {
    /// Some record has had the marker of one of [`ALIAS_ROWS`]. Until then, no record is searched for one.
    pub has_alias_marker: bool,
    configured: Vec<(Vec<u8>, Role)>,
    /// Direct-mapped by address: the names that the tables supply.
    constants: [(&'static str, Meaning); CONSTANT_COUNT],
    known: HashMap<Box<[u8]>, (Meaning, NameId)>,
    /// By [`NameId`] and [`KeySyntax`]: the keys that followed, the most recently learned first.
    successors: Vec<[[Prediction; WAY_COUNT]; 3]>,
}

impl NameTable {
    pub fn new(configured: Vec<(Vec<u8>, Role)>) -> NameTable {
        NameTable {
            has_alias_marker: false,
            configured,
            constants: [("", Meaning::NONE); CONSTANT_COUNT],
            known: HashMap::default(),
            successors: vec![[[Prediction::NONE; WAY_COUNT]; 3]; 2],
        }
    }

    #[inline]
    pub fn look_up<'a>(&mut self, name: &'a [u8]) -> Key<'a> {
        let (meaning, id) = self
            .known
            .get(name)
            .copied()
            .unwrap_or_else(|| self.insert(name));
        Key { name, meaning, id }
    }

    /// Like [`NameTable::look_up`], without hashing `name`.
    #[inline(always)]
    pub fn look_up_constant(&mut self, name: &'static str) -> Meaning {
        let index = (name.as_ptr().addr() as u32).wrapping_mul(0x9e37_79b1) as usize
            >> (u32::BITS - CONSTANT_COUNT.ilog2());
        if !std::ptr::eq(self.constants[index].0, name) {
            self.constants[index] = (name, self.look_up(name.as_bytes()).meaning);
        }
        self.constants[index].1
    }

    #[cold]
    fn insert(&mut self, name: &[u8]) -> (Meaning, NameId) {
        self.has_alias_marker |= ALIAS_ROWS.iter().any(|row| row.marker.as_bytes() == name);
        let mut meaning = match self
            .configured
            .iter()
            .find(|(configured, _)| configured == name)
        {
            Some(&(_, role)) => Meaning::new(role, priority::CONFIGURED),
            None => find_default_meaning(name),
        };
        if name.len() > MAX_KNOWN_NAME_BYTES {
            return (meaning, NameId::LONG);
        }
        if self.known.len() == MAX_NAME_COUNT {
            // A prediction holds its own meaning, so the old ones stay correct when IDs are reused.
            (self.known).retain(|_, (_, id)| usize::from(id.0) < KEPT_NAME_COUNT + 2);
        }
        let id = self.known.len() + 2;
        // Consumers store a `name_id`, so only the first name at each index has one.
        if id == self.successors.len() {
            meaning.name_id = name_id::FIRST_LOGGED + self.known.len() as u16;
            self.successors.push([[Prediction::NONE; WAY_COUNT]; 3]);
        }
        self.known.insert(name.into(), (meaning, NameId(id as u16)));
        (meaning, NameId(id as u16))
    }

    /// If the text at `index` is what followed `previous` last time, the key there and the start of its value.
    #[inline(always)]
    pub fn predict<'a>(
        &self,
        syntax: KeySyntax,
        previous: NameId,
        text: &'a [u8],
        index: usize,
    ) -> Option<(Key<'a>, usize)> {
        let predictions = &self.successors.get(usize::from(previous.0))?[syntax as usize];
        // Near the end of `text`, the block starts before `index`.
        let block_start = index.min(text.len().checked_sub(BLOCK_BYTES)?);
        let shift = index - block_start;
        let block = u8x32::from_array(*text[block_start..].first_chunk()?);
        let literal_start = BLOCK_BYTES.checked_sub(shift)?;
        let prediction = predictions.iter().find(|prediction| {
            prediction.padded_literal[literal_start..]
                .first_chunk()
                .is_some_and(|&literal| {
                    let equal = u64::from(block.simd_eq(u8x32::from_array(literal)).to_bitmask());
                    equal >> shift & prediction.mask == prediction.mask
                })
        })?;
        let name_start = index + usize::from(prediction.name_start);
        let name = text.get(name_start..name_start + usize::from(prediction.name_length))?;
        Some((
            Key {
                name,
                meaning: prediction.meaning,
                id: prediction.id,
            },
            index + usize::from(prediction.length),
        ))
    }

    /// Records that `literal` followed `previous`, and returns the key at `name` within it.
    #[inline]
    pub fn learn<'a>(
        &mut self,
        syntax: KeySyntax,
        previous: NameId,
        literal: &'a [u8],
        name: Range<usize>,
    ) -> Key<'a> {
        let key = self.look_up(&literal[name.clone()]);
        if literal.len() <= BLOCK_BYTES {
            let predictions = &mut self.successors[usize::from(previous.0)][syntax as usize];
            if predictions[0].id != key.id {
                predictions.copy_within(..WAY_COUNT - 1, 1);
            }
            let prediction = &mut predictions[0];
            prediction.padded_literal[BLOCK_BYTES..][..literal.len()].copy_from_slice(literal);
            prediction.mask = (1 << literal.len()) - 1;
            prediction.length = literal.len() as u8;
            (prediction.name_start, prediction.name_length) = (name.start as u8, name.len() as u8);
            (prediction.meaning, prediction.id) = (key.meaning, key.id);
        }
        key
    }
}
