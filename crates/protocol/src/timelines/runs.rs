//! A record of a text frame with many lines of one node. Their texts are adjacent, which compresses better than texts
//! between numbers, and what they have in common is sent once. It is what 0.4.0 writes and reads.
//!
//! ```text
//! run   = RUN_TAG  [node]  [length of the entries]  entry*  text*
//! entry = [shape]  Line?  [trace]  fingerprint?  [time]  [offset]  [duration]?  [length of the text]
//! ```
//!
//! Integers in brackets are LEB128. A *shape* is a line without these numbers and its text. Shapes and traces are numbered
//! from 1 in the order of their first use, where 0 stands before the value. The time and the offset are zigzag differences
//! from the previous line's time and end.

use crate::NodeIndex;
use crate::codec::{append_value, take_value};
use foldhash::HashMap;
use insitu_model::record::{Line, LineContent};
use insitu_model::varint::{read_varint, write_varint};
use insitu_query::Micros;
use std::mem::{replace, take};

/// No CBOR value starts with it.
pub(super) const RUN_TAG: u8 = 0xff;
/// A longer shape gets no number, which bounds the memory that a few bytes of a run can stand for.
pub(super) const MAX_SHAPE_BYTES: usize = 512;

#[derive(Default)]
pub(super) struct RunWriter {
    entries: Vec<u8>,
    texts: Vec<u8>,
    /// By encoded shape.
    shape_numbers: HashMap<Box<[u8]>, u64>,
    /// By fingerprint.
    trace_numbers: HashMap<u64, u64>,
    previous_time: Micros,
    previous_end: u64,
}

pub(super) fn write_signed(output: &mut Vec<u8>, value: i64) {
    write_varint(output, ((value << 1) ^ (value >> 63)) as u64);
}

pub(super) fn read_signed(bytes: &mut &[u8]) -> Option<i64> {
    read_varint(bytes).map(|value| (value >> 1) as i64 ^ -((value & 1) as i64))
}

/// What a line has beside its shape and its text.
pub(super) struct LineNumbers {
    pub time: Micros,
    pub offset: u64,
    pub duration: Option<Micros>,
}

/// The shape of `line`, its content and its numbers.
pub(super) fn split_line(mut line: Line) -> (Line, LineContent, LineNumbers) {
    let numbers = LineNumbers {
        time: take(&mut line.key.time),
        offset: take(&mut line.key.id.offset),
        duration: (line.duration.as_mut()).map(|duration| take(&mut duration.length)),
    };
    line.position = line.position.wrapping_sub(numbers.offset);
    let (strings, _) = line.content.split_strings();
    let content = replace(&mut line.content, strings);
    (line, content, numbers)
}

impl LineNumbers {
    /// Reverses [`split_line`] on the shape `line`. `buffer` saves an allocation.
    pub fn restore_line(self, line: &mut Line, text: &[u8], buffer: &mut Vec<u8>) {
        if let Some((duration, length)) = line.duration.as_mut().zip(self.duration) {
            duration.length = length;
        }
        (line.key.time, line.key.id.offset) = (self.time, self.offset);
        line.position = line.position.wrapping_add(self.offset);
        line.content = line.content.join_text(text, buffer);
    }
}

impl RunWriter {
    pub fn get_length(&self) -> usize {
        self.entries.len() + self.texts.len()
    }

    pub fn add_line(&mut self, fingerprint: u64, line: Line) {
        let (
            shape,
            content,
            LineNumbers {
                time,
                offset,
                duration,
            },
        ) = split_line(line);
        let text = content.get_text();
        let text_length = text.len() as u64;
        self.texts.extend_from_slice(text);
        self.write_shape(&shape);
        let (entries, next_number) = (&mut self.entries, self.trace_numbers.len() as u64 + 1);
        match *self.trace_numbers.entry(fingerprint).or_insert(next_number) {
            number if number < next_number => write_varint(entries, number),
            _ => entries.extend([0].into_iter().chain(fingerprint.to_le_bytes())),
        }
        write_signed(
            entries,
            time.wrapping_sub(replace(&mut self.previous_time, time)),
        );
        let previous_end = replace(&mut self.previous_end, offset.wrapping_add(text_length));
        write_signed(entries, offset.wrapping_sub(previous_end) as i64);
        duration.inspect(|&length| write_signed(entries, length));
        write_varint(entries, text_length);
    }

    fn write_shape(&mut self, shape: &Line) {
        let start = self.entries.len();
        self.entries.push(0);
        append_value(shape, &mut self.entries);
        let bytes = &self.entries[start + 1..];
        if let Some(&number) = self.shape_numbers.get(bytes) {
            self.entries.truncate(start);
            write_varint(&mut self.entries, number);
        } else if bytes.len() <= MAX_SHAPE_BYTES {
            let number = self.shape_numbers.len() as u64 + 1;
            self.shape_numbers.insert(bytes.into(), number);
        }
    }

    pub fn into_record(self, node: NodeIndex) -> Vec<u8> {
        let mut header = vec![RUN_TAG];
        write_varint(&mut header, node.into());
        write_varint(&mut header, self.entries.len() as u64);
        [header, self.entries, self.texts].concat()
    }
}

/// Removes a run from the start of `bytes`, which follow its tag. `None` if it is malformed.
pub(super) fn read_run(
    bytes: &mut &[u8],
    visit: &mut impl FnMut([u8; 8], NodeIndex, Line),
) -> Option<()> {
    let node = read_varint(bytes)?.try_into().ok()?;
    let entry_length = read_varint(bytes)?.try_into().ok()?;
    let entries = &mut bytes.split_off(..entry_length)?;
    let (mut shapes, mut fingerprints) = (Vec::<Line>::new(), Vec::<[u8; 8]>::new());
    let (mut time, mut end, mut buffer) = (0 as Micros, 0u64, Vec::new());
    while !entries.is_empty() {
        let mut line = match read_varint(entries)?.checked_sub(1) {
            Some(index) => shapes.get(index as usize)?.clone(),
            None => {
                let length = entries.len();
                let shape: Line = take_value(entries).ok()?;
                shapes.extend((length - entries.len() <= MAX_SHAPE_BYTES).then(|| shape.clone()));
                shape
            }
        };
        let fingerprint = match read_varint(entries)?.checked_sub(1) {
            Some(index) => *fingerprints.get(index as usize)?,
            None => *fingerprints.push_mut(entries.split_off(..8)?.try_into().ok()?),
        };
        time = time.wrapping_add(read_signed(entries)?);
        let offset = end.wrapping_add_signed(read_signed(entries)?);
        let duration = match line.duration {
            Some(_) => Some(read_signed(entries)?),
            None => None,
        };
        let text = bytes.split_off(..read_varint(entries)?.try_into().ok()?)?;
        end = offset.wrapping_add(text.len() as u64);
        LineNumbers {
            time,
            offset,
            duration,
        }
        .restore_line(&mut line, text, &mut buffer);
        visit(fingerprint, node, line);
    }
    Some(())
}
