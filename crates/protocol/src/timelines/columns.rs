//! A record of a text frame with the lines of one or more nodes, in columns that are compressed separately.
//! `journal/design/line-delivery.md` has the gain of each part.
//!
//! ```text
//! record  = COLUMNS_TAG  [length of a column]{5}  codes  deltas  binary  shapes  texts
//! codes   = ([node]  [line count]  ([shape]  [2 * trace + is_in_milliseconds]  [duration]?  [ID]*)*)*
//! deltas  = ([time]  [offset])*
//! ```
//!
//! Integers, shapes, traces, times and offsets are as in [`super::runs`]. A new shape is in `shapes`, and a new fingerprint in
//! `binary`. Shapes and texts are strings of [`super::tokens`]. No number refers to another node's lines, so a relay merges
//! records by concatenating each column.

use super::runs::{LineNumbers, MAX_SHAPE_BYTES, read_signed, split_line, write_signed};
use super::tokens::{ClockText, TokenReader, TokenWriter};
use crate::NodeIndex;
use crate::codec::{append_value, decode};
use foldhash::HashMap;
use insitu_model::record::Line;
use insitu_model::varint::{read_varint, write_varint};
use insitu_query::Micros;
use insitu_query::time::MILLISECOND;
use std::mem::replace;

/// No CBOR value starts with it.
pub(super) const COLUMNS_TAG: u8 = 0xfe;
const COLUMN_COUNT: usize = 5;

#[derive(Default)]
struct Columns<T> {
    codes: T,
    deltas: T,
    binary: T,
    shapes: T,
    texts: T,
}

#[derive(Default)]
pub(super) struct ColumnWriter {
    columns: Columns<Vec<u8>>,
    tokens: TokenWriter,
    /// By encoded shape.
    shape_numbers: HashMap<Box<[u8]>, u64>,
    /// By fingerprint.
    trace_numbers: HashMap<u64, u64>,
    shape: Vec<u8>,
    line_count: u64,
    previous_time: Micros,
    previous_end: u64,
}

impl<T> Columns<T> {
    fn into_array(self) -> [T; COLUMN_COUNT] {
        [
            self.codes,
            self.deltas,
            self.binary,
            self.shapes,
            self.texts,
        ]
    }
}

impl<'a> Columns<&'a [u8]> {
    /// Removes the columns from the start of `bytes`, which follow their tag.
    fn take_from(bytes: &mut &'a [u8]) -> Option<Self> {
        let lengths = [(); COLUMN_COUNT].map(|()| usize::try_from(read_varint(bytes)?).ok());
        let [codes, deltas, binary, shapes, texts] = lengths.map(|it| bytes.split_off(..it?));
        Some(Columns {
            codes: codes?,
            deltas: deltas?,
            binary: binary?,
            shapes: shapes?,
            texts: texts?,
        })
    }
}

/// Makes `columns` the parts of one record.
fn prepend_header(mut columns: [Vec<u8>; COLUMN_COUNT]) -> [Vec<u8>; COLUMN_COUNT] {
    let mut header = vec![COLUMNS_TAG];
    (columns.iter()).for_each(|column| write_varint(&mut header, column.len() as u64));
    columns[0].splice(..0, header);
    columns
}

/// The parts of one record that has all lines of `text`. `None` if that has a record of another kind.
pub(crate) fn merge_columns(mut text: &[u8]) -> Option<[Vec<u8>; COLUMN_COUNT]> {
    let mut records = Vec::new();
    while let Some(&tag) = text.split_off_first() {
        let columns = (tag == COLUMNS_TAG).then(|| Columns::take_from(&mut text))??;
        records.push(columns.into_array());
    }
    let concatenate = |index| Vec::from_iter(records.iter().map(|it| it[index])).concat();
    Some(prepend_header(std::array::from_fn(concatenate)))
}

impl ColumnWriter {
    pub fn get_length(&self) -> usize {
        let columns = &self.columns;
        (columns.codes.len() + columns.deltas.len() + columns.binary.len())
            + (columns.shapes.len() + columns.texts.len())
    }

    pub fn add_line(&mut self, fingerprint: u64, line: Line) {
        let (shape, content, numbers) = split_line(line);
        let text = content.get_text();
        self.line_count += 1;
        self.write_shape(&shape);
        let columns = &mut self.columns;
        let time_delta =
            (numbers.time).wrapping_sub(replace(&mut self.previous_time, numbers.time));
        let is_in_milliseconds = time_delta % MILLISECOND == 0;
        let next_number = self.trace_numbers.len() as u64 + 1;
        let mut trace_number = *self.trace_numbers.entry(fingerprint).or_insert(next_number);
        if trace_number == next_number {
            trace_number = 0;
            columns.binary.extend(fingerprint.to_le_bytes());
        }
        let trace_code = 2 * trace_number + u64::from(is_in_milliseconds);
        write_varint(&mut columns.codes, trace_code);
        (numbers.duration).inspect(|&length| write_signed(&mut columns.codes, length));
        let time_unit = if is_in_milliseconds { MILLISECOND } else { 1 };
        write_signed(&mut columns.deltas, time_delta / time_unit);
        let end = numbers.offset.wrapping_add(text.len() as u64);
        let offset_delta = (numbers.offset).wrapping_sub(replace(&mut self.previous_end, end));
        write_signed(&mut columns.deltas, offset_delta as i64);
        let clock = Some(ClockText::new(numbers.time));
        let ids = (&mut columns.codes, &mut columns.binary);
        (self.tokens).write_string(text, clock, &mut columns.texts, ids);
    }

    fn write_shape(&mut self, shape: &Line) {
        let columns = &mut self.columns;
        self.shape.clear();
        append_value(shape, &mut self.shape);
        if let Some(&number) = self.shape_numbers.get(&self.shape[..]) {
            return write_varint(&mut columns.codes, number);
        }
        columns.codes.push(0);
        let ids = (&mut columns.codes, &mut columns.binary);
        (self.tokens).write_string(&self.shape, None, &mut columns.shapes, ids);
        if self.shape.len() <= MAX_SHAPE_BYTES {
            let number = self.shape_numbers.len() as u64 + 1;
            self.shape_numbers.insert(self.shape[..].into(), number);
        }
    }

    pub fn into_record(mut self, node: NodeIndex) -> Vec<u8> {
        let mut header = Vec::new();
        write_varint(&mut header, node.into());
        write_varint(&mut header, self.line_count);
        self.columns.codes.splice(..0, header);
        prepend_header(self.columns.into_array()).concat()
    }
}

/// Removes a record from the start of `bytes`, which follow its tag. `None` if it is malformed.
pub(super) fn read_columns(
    bytes: &mut &[u8],
    visit: &mut impl FnMut([u8; 8], NodeIndex, Line),
) -> Option<()> {
    let mut columns = Columns::take_from(bytes)?;
    while !columns.codes.is_empty() {
        read_node_lines(&mut columns, visit)?;
    }
    (columns.into_array().iter().all(|rest| rest.is_empty())).then_some(())
}

fn read_node_lines(
    columns: &mut Columns<&[u8]>,
    visit: &mut impl FnMut([u8; 8], NodeIndex, Line),
) -> Option<()> {
    let Columns {
        codes,
        deltas,
        binary,
        shapes: new_shapes,
        texts,
    } = columns;
    let node = read_varint(codes)?.try_into().ok()?;
    let (mut shapes, mut fingerprints) = (Vec::<Line>::new(), Vec::<[u8; 8]>::new());
    let (mut time, mut end) = (0 as Micros, 0u64);
    let (mut tokens, mut buffer) = (TokenReader::default(), Vec::new());
    for _ in 0..read_varint(codes)? {
        let mut line = match read_varint(codes)?.checked_sub(1) {
            Some(index) => shapes.get(index as usize)?.clone(),
            None => {
                let bytes = tokens.read_string(None, new_shapes, (codes, binary))?;
                let shape: Line = decode(bytes).ok()?;
                shapes.extend((bytes.len() <= MAX_SHAPE_BYTES).then(|| shape.clone()));
                shape
            }
        };
        let trace_code = read_varint(codes)?;
        let fingerprint = match (trace_code / 2).checked_sub(1) {
            Some(index) => *fingerprints.get(index as usize)?,
            None => *fingerprints.push_mut(binary.split_off(..8)?.try_into().ok()?),
        };
        let duration = match line.duration {
            Some(_) => Some(read_signed(codes)?),
            None => None,
        };
        let time_unit = if trace_code % 2 == 1 { MILLISECOND } else { 1 };
        time = time.wrapping_add(read_signed(deltas)?.wrapping_mul(time_unit));
        let offset = end.wrapping_add_signed(read_signed(deltas)?);
        let text = tokens.read_string(Some(ClockText::new(time)), texts, (codes, binary))?;
        end = offset.wrapping_add(text.len() as u64);
        let numbers = LineNumbers {
            time,
            offset,
            duration,
        };
        numbers.restore_line(&mut line, text, &mut buffer);
        visit(fingerprint, node, line);
    }
    Some(())
}
