//! Encodes one entry as a line of JSON: its cursor, its times and its boot ID, and then its fields in the order of its items.

use crate::Micros;
use crate::error::{JournalError, Result};
use crate::header::{Header, validate_time};
use crate::input::{Input, ObjectType, ReadAt, get_array, get_item_offset, get_u64};
use crate::json::{format_id, is_plain_text, write_decimal, write_hex, write_value};
use crate::payload::PayloadReader;
use foldhash::HashMap;
use std::collections::BTreeMap;
use std::ops::Range;

/// A longer entry, such as a core dump, is a [`crate::Loss`].
pub const MAX_LINE_BYTES: usize = 8 << 20;
const ITEMS_START: usize = 64;
/// journald's own limit is 64.
const MAX_NAME_BYTES: usize = 256;
/// The caches are cleared at these sizes.
const MAX_CACHED_BYTES: usize = 512 << 10;
const MAX_NAME_COUNT: usize = 4096;
const MAX_CACHED_MEMBER_BYTES: usize = 16 << 10;
/// The most that one read prefetches, and how much it takes before the first entry and after the start of the last.
const MAX_PREFETCH_BYTES: u64 = 256 << 10;
const PREFETCH_MARGIN: u64 = 1 << 10;

/// The fields that [`LineEncoder::get_string`] returns. They have the first name IDs.
#[derive(Clone, Copy)]
pub(crate) enum KnownField {
    /// The line has the entry's own boot ID instead.
    BootId,
    Message,
    MessageId,
    Priority,
    Transport,
    Unit,
    SourceTime,
}

const KNOWN_NAMES: [&str; 7] = [
    "_BOOT_ID",
    "MESSAGE",
    "MESSAGE_ID",
    "PRIORITY",
    "_TRANSPORT",
    "_SYSTEMD_UNIT",
    "_SOURCE_REALTIME_TIMESTAMP",
];

/// The bytes `,"NAME":value` in a buffer.
#[derive(Clone, Copy)]
struct Member {
    start: u32,
    end: u32,
    name_id: u32,
    name_length: u32,
}

impl Member {
    fn get_range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }

    fn get_value_range(self) -> Range<usize> {
        (self.start + self.name_length) as usize + r#","":"#.len()..self.end as usize
    }

    /// Appends the member, which is in `source`, to `target`.
    #[inline]
    fn copy(self, source: &[u8], target: &mut Vec<u8>) -> Member {
        let start = target.len() as u32;
        target.extend_from_slice(&source[self.get_range()]);
        let end = target.len() as u32;
        Member { start, end, ..self }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct EntryPosition {
    /// When journald received the entry.
    pub received: Micros,
    pub boot: Micros,
    /// Counts the entries of all files of one journald, from 1.
    pub seqnum: u64,
}

/// The `seqnum_id` and a boot ID, and their hex digits.
type FormattedIds = ([[u8; 16]; 2], [[u8; 32]; 2]);

/// Encodes the entries of one file. After an error, it can go on with another entry.
#[derive(Default)]
pub(crate) struct LineEncoder {
    /// The last entry, with its newline.
    pub line: Vec<u8>,
    members: Vec<Member>,
    input: Input,
    payloads: PayloadReader,
    item_offsets: Vec<u64>,
    previous_entry_offset: u64,
    formatted_ids: Option<FormattedIds>,
    /// By the offset of a data object that several entries have: its member in `cached_text`.
    cached_members: HashMap<u64, Member>,
    cached_text: Vec<u8>,
    name_ids: HashMap<Box<[u8]>, u32>,
    /// By name ID: the last `line_number` with that name, and the index in `members` there.
    name_uses: Vec<(u64, usize)>,
    line_number: u64,
}

impl LineEncoder {
    /// Encodes the entry at `offset`. The caller will go on up to the entry at `last_offset`.
    pub fn encode_entry(
        &mut self,
        file: &dyn ReadAt,
        header: &Header,
        offset: u64,
        last_offset: u64,
    ) -> Result<EntryPosition> {
        if header.get_arena().contains(&offset) {
            self.prefetch_entries(file, offset, last_offset)?;
        }
        self.start_line();
        let position = self.encode_prefix(file, header, offset)?;
        let (prefix_length, mut has_repeated_name) = (self.line.len(), false);
        for index in 0..self.item_offsets.len() {
            let member = self.encode_member(file, header, self.item_offsets[index])?;
            if member.name_id == KnownField::BootId as u32 {
                self.line.truncate(member.start as usize);
                continue;
            }
            let name_use = &mut self.name_uses[member.name_id as usize];
            has_repeated_name |= name_use.0 == self.line_number;
            *name_use = (self.line_number, self.members.len());
            self.members.push(member);
            if self.line.len() > MAX_LINE_BYTES {
                return Err(JournalError::TooLarge);
            }
        }
        if has_repeated_name {
            self.group_members(prefix_length);
        }
        self.line.extend_from_slice(b"}\n");
        self.previous_entry_offset = offset;
        Ok(position)
    }

    /// The text between the quotes of `field` in the last entry, unless that has no such string or repeats a name.
    #[inline]
    pub fn get_string(&self, field: KnownField) -> Option<&[u8]> {
        let (line_number, index) = self.name_uses[field as usize];
        let member = (self.members.get(index)).filter(|_| line_number == self.line_number)?;
        let value = &self.line[member.get_value_range()];
        value.strip_prefix(b"\"")?.strip_suffix(b"\"")
    }

    /// An entry's new values lie just before it.
    #[inline]
    fn prefetch_entries(&mut self, file: &dyn ReadAt, offset: u64, last_offset: u64) -> Result<()> {
        if self
            .input
            .has_prefetched(&(offset..offset + ITEMS_START as u64))
        {
            return Ok(());
        }
        let start = offset.saturating_sub(PREFETCH_MARGIN);
        let end = last_offset.clamp(offset, offset + MAX_PREFETCH_BYTES) + PREFETCH_MARGIN;
        Ok(self.input.prefetch(file, start..end)?)
    }

    #[inline]
    fn start_line(&mut self) {
        if self.line.capacity() > MAX_CACHED_BYTES {
            *self = LineEncoder::default();
        }
        self.line.clear();
        self.members.clear();
        self.line_number += 1;
        if self.cached_text.len() > MAX_CACHED_BYTES
            || !(1..MAX_NAME_COUNT).contains(&self.name_uses.len())
        {
            self.cached_members.clear();
            self.cached_text.clear();
            let names = KNOWN_NAMES.map(|name| name.as_bytes().into());
            self.name_ids = names.into_iter().zip(0..).collect();
            self.name_uses = vec![(0, 0); KNOWN_NAMES.len()];
        }
    }

    /// Writes the members that come from the entry object at `offset`, and sets `item_offsets`.
    #[inline]
    fn encode_prefix(
        &mut self,
        file: &dyn ReadAt,
        header: &Header,
        offset: u64,
    ) -> Result<EntryPosition> {
        let item_size = if header.is_compact { 4 } else { 16 };
        let expected = (ObjectType::Entry, ITEMS_START + item_size);
        let size = (self.input).read_object_size(file, offset, expected, header.get_arena())?;
        if size > MAX_LINE_BYTES as u64 {
            return Err(JournalError::TooLarge);
        }
        let object = self.input.read_bytes(file, offset, size as usize)?;
        let [seqnum, realtime, monotonic, xor_hash] =
            [16, 24, 32, 56].map(|it| get_u64(object, it));
        let items = object[ITEMS_START..].chunks_exact(item_size);
        let is_valid = seqnum > 0 && monotonic < 1 << 55 && items.remainder().is_empty();
        let received = validate_time(realtime).filter(|_| is_valid);
        let received = received.ok_or(JournalError::Damaged("an entry's header is invalid"))?;
        self.item_offsets.clear();
        self.item_offsets.extend(items.map(get_item_offset));

        let ids = [header.seqnum_id, get_array(object, 40)];
        let (_, [seqnum_id, boot_id]) = match &mut self.formatted_ids {
            Some(formatted) if formatted.0 == ids => formatted,
            formatted => formatted.insert((ids, ids.map(format_id))),
        };
        let line = &mut self.line;
        line.extend_from_slice(br#"{"__CURSOR":"s="#);
        line.extend_from_slice(seqnum_id);
        line.extend_from_slice(b";i=");
        write_hex(line, seqnum);
        line.extend_from_slice(b";b=");
        line.extend_from_slice(boot_id);
        for (key, number) in [(b";m=", monotonic), (b";t=", realtime), (b";x=", xor_hash)] {
            line.extend_from_slice(key);
            write_hex(line, number);
        }
        line.extend_from_slice(br#"","__REALTIME_TIMESTAMP":""#);
        write_decimal(line, realtime);
        line.extend_from_slice(br#"","__MONOTONIC_TIMESTAMP":""#);
        write_decimal(line, monotonic);
        line.extend_from_slice(br#"","_BOOT_ID":""#);
        line.extend_from_slice(boot_id);
        line.push(b'"');
        let boot = received - monotonic as Micros;
        Ok(EntryPosition {
            received,
            boot,
            seqnum,
        })
    }

    /// Appends the field of the data object at `offset` to `line`.
    #[inline]
    fn encode_member(&mut self, file: &dyn ReadAt, header: &Header, offset: u64) -> Result<Member> {
        if let Some(member) = self.cached_members.get(&offset) {
            return Ok(member.copy(&self.cached_text, &mut self.line));
        }
        let payload = (self.payloads).read_payload((file, &mut self.input), header, offset)?;
        let name_length = memchr::memchr(b'=', payload).unwrap_or(0);
        let name = &payload[..name_length];
        let name_id = match self.name_ids.get(name) {
            Some(&id) => id,
            None if (1..=MAX_NAME_BYTES).contains(&name_length) && is_plain_text(name) => {
                self.name_uses.push((0, 0));
                let id = self.name_ids.len() as u32;
                *self.name_ids.entry(name.into()).or_insert(id)
            }
            None => return Err(JournalError::Damaged("a field's name is invalid")),
        };
        let start = self.line.len() as u32;
        self.line.extend_from_slice(b",\"");
        self.line.extend_from_slice(name);
        self.line.extend_from_slice(b"\":");
        write_value(&mut self.line, &payload[name_length + 1..]);
        let member = Member {
            start,
            end: self.line.len() as u32,
            name_id,
            name_length: name_length as u32,
        };
        // Most values that were written for this entry are in no other.
        let is_shared = offset < self.previous_entry_offset || self.previous_entry_offset == 0;
        if is_shared && member.get_range().len() <= MAX_CACHED_MEMBER_BYTES {
            let cached = member.copy(&self.line, &mut self.cached_text);
            self.cached_members.insert(offset, cached);
        }
        Ok(member)
    }

    /// Replaces the members of each repeated name, which start at `prefix_length`, with an array at the first of them.
    #[cold]
    fn group_members(&mut self, prefix_length: usize) {
        let mut members_by_name: BTreeMap<u32, Vec<Member>> = BTreeMap::new();
        for member in self.members.drain(..) {
            let members = members_by_name.entry(member.name_id).or_default();
            members.push(member);
        }
        let mut groups = Vec::from_iter(members_by_name.into_values());
        groups.sort_by_key(|members| members[0].start);
        let ungrouped = self.line.clone();
        self.line.truncate(prefix_length);
        for members in groups {
            let key_range = members[0].start as usize..members[0].get_value_range().start;
            self.line.extend_from_slice(&ungrouped[key_range]);
            let values = members.iter().map(|it| &ungrouped[it.get_value_range()]);
            let is_array = members.len() > 1;
            self.line.extend(is_array.then_some(b'['));
            self.line.extend(Vec::from_iter(values).join(&b','));
            self.line.extend(is_array.then_some(b']'));
        }
    }
}
