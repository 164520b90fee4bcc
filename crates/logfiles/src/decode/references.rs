//! Finds the bytes of a deflate window that the following data copies, by decoding its symbols (RFC 1951) without output.
//!
//! Those bytes, in the order of their first use, read like the lines that follow, and compress far better than the window.

use super::inflate::{Bits, WINDOW_LENGTH};

const MAX_CODE_LENGTH: usize = 15;
/// A code of up to this many bits takes one table lookup.
const LOOKUP_BIT_COUNT: usize = 10;
const END_OF_BLOCK: usize = 256;
const LITERAL_SYMBOL_COUNT: usize = 288;
const DISTANCE_SYMBOL_COUNT: usize = 32;
const CODE_LENGTH_ORDER: [usize; 19] = [
    16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15,
];

pub(super) struct References {
    /// The window's copied bytes, each once, in the order of their first use.
    pub window_indexes: Vec<u16>,
    /// The lengths of the prefixes of `position` and `block_header` from which they were decoded.
    pub input_length: usize,
    pub block_header_length: usize,
}

/// The arguments are those of [`super::inflate::Inflater::resume`]. `None` if the data is invalid, or ends before a
/// window of content and before its last block does.
pub(super) fn find_references(
    position: Bits<'_>,
    block_header: Option<Bits<'_>>,
    window_length: usize,
) -> Option<References> {
    let mut input = BitReader::new(position);
    let mut header_input = block_header.map(BitReader::new);
    let mut block = read_block_header(header_input.as_mut().unwrap_or(&mut input))?;
    let mut is_used = vec![false; window_length];
    let mut window_indexes = Vec::with_capacity(window_length);
    // It counts from the start of the window.
    let mut output_index = window_length;
    let output_end = window_length + WINDOW_LENGTH;
    loop {
        match &block.codes {
            None => {
                input.bit_offset = input.bit_offset.next_multiple_of(8);
                let length = input.read_bits(16)?;
                input.bit_offset += 8 * (2 + length.min(output_end - output_index));
                output_index += length;
            }
            Some([literal_code, distance_code]) => {
                while output_index < output_end {
                    let symbol = literal_code.read_symbol(&mut input)?;
                    if symbol < END_OF_BLOCK {
                        output_index += 1;
                        continue;
                    }
                    let length = match symbol - END_OF_BLOCK {
                        0 => break,
                        code @ 1..29 => 3 + input.read_extra_bits(code - 1, 2)?,
                        29 => 258,
                        _ => return None,
                    };
                    let code = distance_code.read_symbol(&mut input)?;
                    let start = output_index.checked_sub(1 + input.read_extra_bits(code, 1)?)?;
                    let copied = is_used.get_mut(start..window_length.min(start + length));
                    for (is_used, index) in copied.into_iter().flatten().zip(start..) {
                        if !std::mem::replace(is_used, true) {
                            window_indexes.push(index as u16);
                        }
                    }
                    output_index += length;
                }
            }
        }
        if block.is_last || output_index >= output_end {
            return Some(References {
                window_indexes,
                input_length: input.get_consumed_length()?,
                block_header_length: header_input.map_or(Some(0), |it| it.get_consumed_length())?,
            });
        }
        block = read_block_header(&mut input)?;
    }
}

struct BitReader<'a> {
    bytes: &'a [u8],
    bit_offset: usize,
}

impl BitReader<'_> {
    fn new(bits: Bits<'_>) -> BitReader<'_> {
        BitReader {
            bytes: bits.bytes,
            bit_offset: bits.bit_index as usize,
        }
    }

    /// At least 25 bits, with zeros after the last byte. `None` once some of those zeros have been consumed.
    fn peek_bits(&self) -> Option<usize> {
        let rest = self.bytes.get(self.bit_offset / 8..)?;
        let bytes = rest.first_chunk().copied().unwrap_or_else(|| {
            std::array::from_fn(|index| rest.get(index).copied().unwrap_or_default())
        });
        Some(u32::from_le_bytes(bytes) as usize >> (self.bit_offset % 8))
    }

    fn read_bits(&mut self, bit_count: usize) -> Option<usize> {
        let bits = self.peek_bits()? & ((1 << bit_count) - 1);
        self.bit_offset += bit_count;
        Some(bits)
    }

    /// Completes a length or distance `code`, of which `1 << group_log` have the same number of extra bits. The result
    /// counts from the least length or distance.
    fn read_extra_bits(&mut self, code: usize, group_log: usize) -> Option<usize> {
        let bit_count = (code >> group_log).saturating_sub(1);
        let base = (code - (bit_count << group_log)) << bit_count;
        Some(base + self.read_bits(bit_count)?)
    }

    fn get_consumed_length(&self) -> Option<usize> {
        Some(self.bit_offset.div_ceil(8)).filter(|length| *length <= self.bytes.len())
    }
}

/// A canonical Huffman code.
struct HuffmanCode {
    /// By the next bits: `symbol << 4 | code_length`, or 0 for a longer code.
    lookup_table: Vec<u16>,
    /// The symbols by code length, and then by value.
    symbols: Vec<u16>,
    counts_by_length: [usize; MAX_CODE_LENGTH + 1],
}

impl HuffmanCode {
    fn new(code_lengths: &[u8]) -> HuffmanCode {
        let mut counts_by_length = [0; MAX_CODE_LENGTH + 1];
        for &length in code_lengths {
            counts_by_length[usize::from(length)] += 1;
        }
        // By code length: the next code, and its index in `symbols`.
        let mut next = [(0, 0); MAX_CODE_LENGTH + 1];
        for length in 1..MAX_CODE_LENGTH {
            let ((code, index), count) = (next[length], counts_by_length[length]);
            next[length + 1] = ((code + count) << 1, index + count);
        }
        let mut lookup_table = vec![0; 1 << LOOKUP_BIT_COUNT];
        let mut symbols = vec![0; code_lengths.len()];
        for (&length, symbol) in code_lengths.iter().zip(0..).filter(|(it, _)| **it > 0) {
            let (code, index) = next[usize::from(length)];
            next[usize::from(length)] = (code + 1, index + 1);
            symbols[index] = symbol;
            if usize::from(length) <= LOOKUP_BIT_COUNT {
                let first_index = code.reverse_bits() >> (usize::BITS - u32::from(length));
                for entry in lookup_table[first_index..].iter_mut().step_by(1 << length) {
                    *entry = symbol << 4 | u16::from(length);
                }
            }
        }
        HuffmanCode {
            lookup_table,
            symbols,
            counts_by_length,
        }
    }

    #[inline]
    fn read_symbol(&self, input: &mut BitReader<'_>) -> Option<usize> {
        let bits = input.peek_bits()?;
        let (symbol, length) = match usize::from(self.lookup_table[bits % (1 << LOOKUP_BIT_COUNT)])
        {
            0 => self.decode_long_code(bits)?,
            entry => (entry >> 4, entry & 15),
        };
        input.bit_offset += length;
        Some(symbol)
    }

    /// The symbol that `bits` start with, and the length of its code.
    #[cold]
    fn decode_long_code(&self, bits: usize) -> Option<(usize, usize)> {
        // The rank of the code so far among those of its length, and the index in `symbols` of the first of them.
        let (mut rank, mut first_index) = (0, 0);
        for (length, count) in self.counts_by_length.into_iter().enumerate().skip(1) {
            rank = rank << 1 | (bits >> (length - 1)) & 1;
            if rank < count {
                return Some((self.symbols[first_index + rank].into(), length));
            }
            (rank, first_index) = (rank - count, first_index + count);
        }
        None
    }
}

struct Block {
    is_last: bool,
    /// For literals and lengths, and for distances. A stored block has none.
    codes: Option<[HuffmanCode; 2]>,
}

fn read_block_header(input: &mut BitReader<'_>) -> Option<Block> {
    let is_last = input.read_bits(1)? == 1;
    let codes = match input.read_bits(2)? {
        0 => None,
        1 => {
            let mut literal_lengths = [8; LITERAL_SYMBOL_COUNT];
            literal_lengths[144..256].fill(9);
            literal_lengths[256..280].fill(7);
            Some([&literal_lengths[..], &[5; DISTANCE_SYMBOL_COUNT]].map(HuffmanCode::new))
        }
        2 => Some(read_dynamic_codes(input)?),
        _ => return None,
    };
    Some(Block { is_last, codes })
}

fn read_dynamic_codes(input: &mut BitReader<'_>) -> Option<[HuffmanCode; 2]> {
    let literal_count = 257 + input.read_bits(5)?;
    let symbol_count = literal_count + 1 + input.read_bits(5)?;
    let mut header_lengths = [0; CODE_LENGTH_ORDER.len()];
    for &symbol in &CODE_LENGTH_ORDER[..4 + input.read_bits(4)?] {
        header_lengths[symbol] = input.read_bits(3)? as u8;
    }
    let header_code = HuffmanCode::new(&header_lengths);
    let mut lengths = Vec::with_capacity(symbol_count);
    while lengths.len() < symbol_count {
        let (length, repeat_count) = match header_code.read_symbol(input)? {
            16 => (*lengths.last()?, 3 + input.read_bits(2)?),
            17 => (0, 3 + input.read_bits(3)?),
            18 => (0, 11 + input.read_bits(7)?),
            length => (length as u8, 1),
        };
        lengths.resize(lengths.len() + repeat_count, length);
    }
    let (literal_lengths, distance_lengths) = lengths[..symbol_count].split_at(literal_count);
    Some([literal_lengths, distance_lengths].map(HuffmanCode::new))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decode::inflate::Inflater;
    use flate2::{Compress, Compression, FlushCompress};
    use rand::prelude::*;

    /// Literals of uneven frequency, which get long codes, and copies of every length and distance.
    fn generate_content(random: &mut SmallRng, length: usize) -> Vec<u8> {
        let mut content = vec![0];
        while content.len() < length {
            let [max_distance, max_length] = [16, 10].map(|log| 1 << random.random_range(0..log));
            let distance = random.random_range(1..=content.len().min(max_distance));
            for _ in 0..random.random_range(0..=max_length) {
                content.push(content[content.len() - distance]);
            }
            for _ in 0..random.random_range(0..20) {
                content.push(random.random::<u8>() >> random.random_range(0..8));
            }
        }
        content
    }

    /// The bytes of the window that zlib copies. Two windows that differ in every byte spell each byte's index.
    fn find_references_with_zlib(position: Bits<'_>, window_length: usize) -> Vec<u16> {
        let encoders: [fn(usize) -> u8; 2] = [
            |index| index as u8,
            |index| (index >> 8) as u8 | (!(index as u8) & 0x80),
        ];
        let [low_bytes, high_bytes] = encoders.map(|encode| {
            let mut inflater = Inflater::new().unwrap();
            let window = Vec::from_iter((0..window_length).map(encode));
            inflater.resume(position, None, &window).unwrap();
            let mut output = vec![0; 2 * WINDOW_LENGTH];
            let progress = inflater.inflate(&position.bytes[1..], &mut output, false);
            // zlib-rs may write past the end of its output.
            output.truncate(progress.produced);
            output
        });
        let mut is_used = vec![false; window_length];
        (low_bytes.into_iter().zip(high_bytes))
            .filter(|(low, high)| low != high)
            .map(|(low, high)| u16::from_le_bytes([low, high & 0x7f]))
            .filter(|index| !std::mem::replace(&mut is_used[usize::from(*index)], true))
            .collect()
    }

    #[test]
    fn references_equal_those_of_zlib_and_need_all_of_their_input() {
        let mut reference_count = 0;
        for seed in 0..120 {
            let mut random = SmallRng::seed_from_u64(seed);
            let content = generate_content(&mut random, 90_000);
            let window_end = random.random_range(1..80_000);
            let mut encoder = Compress::new(Compression::new(seed as u32 % 10), false);
            let mut archive = Vec::with_capacity(1 << 20);
            let mut append_part = |part: &[u8], flush| {
                encoder.compress_vec(part, &mut archive, flush).unwrap();
                archive.len()
            };
            let start = append_part(&content[..window_end], FlushCompress::Sync);
            for part in content[window_end..].chunks(1 << random.random_range(6..18)) {
                let flushes = [FlushCompress::Sync, FlushCompress::Partial];
                append_part(part, *flushes.choose(&mut random).unwrap());
            }
            let end = append_part(&[], FlushCompress::Finish);
            let window_length = window_end.min(WINDOW_LENGTH);
            let get_bits = |end: usize| Bits {
                bytes: &archive[start..end],
                bit_index: 0,
            };
            let find_before = |end| find_references(get_bits(end), None, window_length);
            let references = find_before(end).unwrap();
            let expected = find_references_with_zlib(get_bits(end), window_length);
            assert!(references.window_indexes == expected, "seed {seed}");
            let input_end = start + references.input_length;
            assert!(find_before(input_end).unwrap().window_indexes == expected);
            assert!(find_before(input_end - 1).is_none(), "seed {seed}");
            reference_count += expected.len();
        }
        assert!(reference_count > 100_000, "{reference_count} references");
    }

    #[test]
    fn random_input_gives_no_reference_outside_the_window() {
        let mut random = SmallRng::seed_from_u64(0);
        for _ in 0..5000 {
            let mut bytes = vec![0; random.random_range(0..600)];
            random.fill(&mut bytes[..]);
            let (bytes, bit_index) = (&bytes[..], random.random_range(0..8));
            let window_length = random.random_range(0..=WINDOW_LENGTH);
            if let Some(found) = find_references(Bits { bytes, bit_index }, None, window_length) {
                assert!((found.window_indexes.iter()).all(|it| usize::from(*it) < window_length));
                assert!(found.input_length <= bytes.len());
            }
        }
    }
}
