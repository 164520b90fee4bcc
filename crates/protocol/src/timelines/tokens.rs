//! Takes out of a line what a general compressor handles badly: hexadecimal IDs, and the digits of the line's own time.
//!
//! What remains is mostly one long match with an earlier line. In it, [`ESCAPE`] and a code stand for the end of the string,
//! for that byte itself, for the time, or for an ID of some length. Each ID has a number in another column: 0 if its bytes
//! follow in a third column, or else how many new IDs ago they did.

use foldhash::HashMap;
use insitu_model::varint::{read_varint, write_varint};
use insitu_query::Micros;
use insitu_query::time::SECOND;
use memchr::{memchr, memmem};

const ESCAPE: u8 = 0x01;
const END_CODE: u8 = 0;
const ESCAPE_CODE: u8 = 1;
/// The separator of the fraction follows these two.
const MILLISECONDS_CODE: u8 = 2;
const MICROSECONDS_CODE: u8 = 3;
const UUID_CODE: u8 = 4;
/// Each code from this to the next is an ID of as many bytes, in lower case.
const MIN_ID_BYTES: u8 = 8;
const MAX_ID_BYTES: u8 = 32;
const MIN_ID_LENGTH: usize = 2 * MIN_ID_BYTES as usize;
/// The bytes between a UUID's hyphens.
const UUID_GROUP_BYTES: [usize; 5] = [4, 2, 2, 2, 6];
const HEX_DIGITS: &[u8; 16] = b"0123456789abcdef";
const HYPHEN: u8 = 16;
const OTHER: u8 = 17;
/// By byte, the value of a hexadecimal digit, or [`HYPHEN`] or [`OTHER`].
const BYTE_CLASSES: [u8; 256] = {
    let (mut classes, mut value) = ([OTHER; 256], 0);
    while value < HEX_DIGITS.len() {
        classes[HEX_DIGITS[value] as usize] = value as u8;
        value += 1;
    }
    classes[b'-' as usize] = HYPHEN;
    classes
};

/// The minutes, seconds and microseconds of a time, such as `26:33.045120`. Most formats and time zones spell them so.
#[derive(Clone, Copy)]
pub(super) struct ClockText([u8; 12]);

#[derive(Default)]
pub(super) struct TokenWriter {
    /// By the ID's text, the number of earlier IDs.
    id_indexes: HashMap<Box<[u8]>, u64>,
}

#[derive(Default)]
pub(super) struct TokenReader {
    /// The texts of all IDs.
    ids: Vec<u8>,
    /// The range of each in `ids`.
    id_ranges: Vec<std::ops::Range<usize>>,
    string: Vec<u8>,
}

/// The columns with the IDs' numbers and with their bytes.
type IdColumns<'a, T> = (&'a mut T, &'a mut T);

impl ClockText {
    const SEPARATOR_INDEX: usize = 5;

    pub fn new(time: Micros) -> ClockText {
        let time = time.rem_euclid(3_600 * SECOND);
        let mut digits = time / (60 * SECOND) * 100 * SECOND + time % (60 * SECOND);
        let mut text = *b"00:00.000000";
        for byte in text.iter_mut().rev().filter(|byte| **byte == b'0') {
            *byte += (digits % 10) as u8;
            digits /= 10;
        }
        ClockText(text)
    }

    fn get_length(code: u8) -> usize {
        Self::SEPARATOR_INDEX + if code == MICROSECONDS_CODE { 7 } else { 4 }
    }

    /// The index of its first occurrence in `text`, and the code of that. Only the first match of the seconds is tested.
    fn find_in(&self, text: &[u8]) -> Option<(usize, u8)> {
        let index = memmem::find(text, &self.0[..Self::SEPARATOR_INDEX])?;
        let has_fraction = |&code: &u8| {
            let range = Self::SEPARATOR_INDEX + 1..Self::get_length(code);
            text[index..].get(range.clone()) == Some(&self.0[range])
        };
        let code = [MICROSECONDS_CODE, MILLISECONDS_CODE]
            .into_iter()
            .find(has_fraction)?;
        Some((index, code))
    }
}

fn is_id_byte(byte: &u8) -> bool {
    BYTE_CLASSES[usize::from(*byte)] != OTHER
}

fn write_literal(mut text: &[u8], output: &mut Vec<u8>) {
    while let Some(index) = memchr(ESCAPE, text) {
        output.extend_from_slice(&text[..=index]);
        output.push(ESCAPE_CODE);
        text = &text[index + 1..];
    }
    output.extend_from_slice(text);
}

impl TokenWriter {
    pub fn write_string(
        &mut self,
        mut text: &[u8],
        clock: Option<ClockText>,
        output: &mut Vec<u8>,
        (numbers, binary): IdColumns<'_, Vec<u8>>,
    ) {
        while let Some((index, code)) = clock.and_then(|clock| clock.find_in(text)) {
            self.write_ids(&text[..index], output, (numbers, binary));
            output.extend([ESCAPE, code, text[index + ClockText::SEPARATOR_INDEX]]);
            text = &text[index + ClockText::get_length(code)..];
        }
        self.write_ids(text, output, (numbers, binary));
        output.extend([ESCAPE, END_CODE]);
    }

    /// Writes `text` with its IDs replaced.
    fn write_ids(&mut self, text: &[u8], output: &mut Vec<u8>, ids: IdColumns<'_, Vec<u8>>) {
        let (mut written_length, mut start) = (0, 0);
        // Testing the shortest ID from its end skips most other bytes.
        while let Some(window) = text.get(start..start + MIN_ID_LENGTH) {
            if let Some(index) = window.iter().rposition(|byte| !is_id_byte(byte)) {
                start += index + 1;
                continue;
            }
            let rest = &text[start..];
            let run = &rest[..(rest.iter().position(|it| !is_id_byte(it))).unwrap_or(rest.len())];
            let groups = run.split(|&byte| byte == b'-');
            let is_uuid = (groups.map(<[u8]>::len)).eq(UUID_GROUP_BYTES.map(|count| 2 * count));
            for id in run.split(|&byte| !is_uuid && byte == b'-') {
                let byte_count = u8::try_from(id.len() / 2).unwrap_or_default();
                if id.len() % 2 == 0 && (MIN_ID_BYTES..=MAX_ID_BYTES).contains(&byte_count) {
                    write_literal(&text[written_length..start], output);
                    output.extend([ESCAPE, if is_uuid { UUID_CODE } else { byte_count }]);
                    self.write_id(id, (ids.0, ids.1));
                    written_length = start + id.len();
                }
                start += id.len() + 1;
            }
        }
        write_literal(&text[written_length..], output);
    }

    fn write_id(&mut self, id: &[u8], (numbers, binary): IdColumns<'_, Vec<u8>>) {
        let id_count = self.id_indexes.len() as u64;
        if let Some(index) = self.id_indexes.get(id) {
            return write_varint(numbers, id_count - index);
        }
        self.id_indexes.insert(id.into(), id_count);
        numbers.push(0);
        let pairs = id.split(|&it| it == b'-').flat_map(|it| it.as_chunks().0);
        let get_value = |digit: u8| BYTE_CLASSES[usize::from(digit)];
        binary.extend(pairs.map(|&[high, low]| get_value(high) << 4 | get_value(low)));
    }
}

impl TokenReader {
    /// Removes a string from the start of `input`. `None` if it is malformed.
    pub fn read_string(
        &mut self,
        clock: Option<ClockText>,
        input: &mut &[u8],
        (numbers, binary): (&mut &[u8], &mut &[u8]),
    ) -> Option<&[u8]> {
        self.string.clear();
        loop {
            let literal = input.split_off(..memchr(ESCAPE, input)?)?;
            self.string.extend_from_slice(literal);
            match input.split_off(..2)?[1] {
                END_CODE => return Some(&self.string),
                ESCAPE_CODE => self.string.push(ESCAPE),
                code @ (MILLISECONDS_CODE | MICROSECONDS_CODE) => {
                    let ClockText(mut text) = clock?;
                    text[ClockText::SEPARATOR_INDEX] = *input.split_off_first()?;
                    (self.string).extend_from_slice(&text[..ClockText::get_length(code)]);
                }
                code => {
                    let distance = usize::try_from(read_varint(numbers)?).ok()?;
                    if distance == 0 {
                        self.read_id(code, binary)?;
                    }
                    let index = self.id_ranges.len().checked_sub(distance.max(1))?;
                    (self.string).extend_from_slice(&self.ids[self.id_ranges[index].clone()]);
                }
            }
        }
    }

    fn read_id(&mut self, code: u8, binary: &mut &[u8]) -> Option<()> {
        let group_bytes: &[usize] = match code {
            UUID_CODE => &UUID_GROUP_BYTES,
            MIN_ID_BYTES..=MAX_ID_BYTES => &[code.into()],
            _ => return None,
        };
        let start = self.ids.len();
        for &byte_count in group_bytes {
            let spell = |byte: &u8| [byte >> 4, byte & 0xf].map(|it| HEX_DIGITS[usize::from(it)]);
            (self.ids).extend(binary.split_off(..byte_count)?.iter().flat_map(spell));
            self.ids.push(b'-');
        }
        self.id_ranges.push(start..self.ids.len() - 1);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    /// 2027-01-10T19:26:33.045120Z.
    const TIME: Micros = 1_799_609_193_045_120;

    /// The remaining text, the numbers and the bytes of the IDs.
    fn write_strings(strings: &[Vec<u8>]) -> [Vec<u8>; 3] {
        let [mut output, mut numbers, mut binary] = Default::default();
        let mut writer = TokenWriter::default();
        for string in strings {
            let ids = (&mut numbers, &mut binary);
            writer.write_string(string, Some(ClockText::new(TIME)), &mut output, ids);
        }
        [output, numbers, binary]
    }

    #[test]
    fn ids_and_times_leave_the_text() {
        let strings = [
            "T19:26:33.045120Z id=00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01",
            "21:26:33,045 b7ad6b7169203331 fa00c892-1fa6-4e7e-a989-02bb80801638",
        ];
        let [output, numbers, binary] = write_strings(&strings.map(Vec::from));
        let expected = "T19:\x01\x03.Z id=00-\x01\x10-\x01\x08-01\x01\x0021:\x01\x02, \x01\x08 \x01\x04\x01\x00";
        assert_eq!(output, expected.as_bytes());
        assert_eq!((numbers, binary.len()), (vec![0, 0, 1, 0], 40));
    }

    #[test]
    fn strings_of_any_pieces_round_trip() {
        let pieces = "\x01 \x00 - 0 a F x : 26:33 . , 045 120 0af76519 b7ad6b7169203331 26:33.045 \
            fa00c892-1fa6-4e7e-a989-02bb80801638 -1fa6-4e7e-a989-";
        let pieces = Vec::from_iter(pieces.split(' '));
        let mut rng = StdRng::seed_from_u64(1);
        let draw_string = |_| {
            let piece_count = rng.random_range(0..12);
            let chosen = (0..piece_count).map(|_| pieces[rng.random_range(0..pieces.len())]);
            String::from_iter(chosen).into_bytes()
        };
        let mut strings = Vec::from_iter((0..20_000).map(draw_string));
        strings.extend((0..600).map(|length| vec![b'a'; length]));
        let columns = write_strings(&strings);
        let [mut input, mut numbers, mut binary] = columns.each_ref().map(Vec::as_slice);
        let (mut reader, clock) = (TokenReader::default(), Some(ClockText::new(TIME)));
        for expected in &strings {
            let string = reader.read_string(clock, &mut input, (&mut numbers, &mut binary));
            assert_eq!(string, Some(&expected[..]));
        }
        assert_eq!([input, numbers, binary].map(<[u8]>::len), [0; 3]);
    }
}
