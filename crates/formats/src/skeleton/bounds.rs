//! The two passes over all bytes of a text: its hash, and its comparison with the bounds of a skeleton.

use multiversion::multiversion;
use wide::bytemuck::cast;
use wide::{u8x32, u16x16};

pub const CHUNK_BYTES: usize = 32;

type Chunk = [u8; CHUNK_BYTES];

/// For each chunk of a text, and then for its last [`CHUNK_BYTES`]: the least value of each byte, and how far
/// above that it may be.
pub struct Bounds(Box<[[Chunk; 2]]>);

impl Bounds {
    /// `least` and `ranges` have the text's length, which is at least [`CHUNK_BYTES`].
    pub fn new(least: &[u8], ranges: &[u8]) -> Bounds {
        let [least, ranges] =
            [least, ranges].map(|bytes| bytes.as_chunks().0.iter().chain(bytes.last_chunk()));
        Bounds(
            least
                .zip(ranges)
                .map(|(least, range)| [*least, *range])
                .collect(),
        )
    }

    pub fn get_memory_size(&self) -> usize {
        size_of_val(&*self.0)
    }

    /// `text` has the length that the bounds were created for.
    #[inline(always)]
    pub fn contain(&self, text: &[u8]) -> bool {
        is_within_bounds(text, &self.0)
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn is_within_bounds(text: &[u8], bounds: &[[Chunk; 2]]) -> bool {
    let (Some(last_chunk), [bounds @ .., last_bounds]) = (text.last_chunk(), bounds) else {
        return false;
    };
    let mut excess = [0; CHUNK_BYTES];
    add_excess(&mut excess, last_chunk, last_bounds);
    for (chunk, bounds) in text.as_chunks().0.iter().zip(bounds) {
        add_excess(&mut excess, chunk, bounds);
    }
    excess == [0; CHUNK_BYTES]
}

/// The compiler vectorizes this loop for each target.
#[inline(always)]
fn add_excess(excess: &mut Chunk, chunk: &Chunk, [least, range]: &[Chunk; 2]) {
    for index in 0..CHUNK_BYTES {
        excess[index] |= chunk[index]
            .wrapping_sub(least[index])
            .saturating_sub(range[index]);
    }
}

/// Equal for all texts of a skeleton, because it ignores the difference between the bytes from `0` to `f`.
#[inline(always)]
pub fn hash_text(text: &[u8]) -> u64 {
    let add_chunk = |sums: u16x16, &chunk: &Chunk| {
        let chunk = u8x32::from_array(chunk);
        let distances =
            chunk.saturating_sub(u8x32::splat(b'f')) - u8x32::splat(b'0').saturating_sub(chunk);
        sums * u16x16::splat(0x9e35) + cast::<_, u16x16>(distances)
    };
    let sums = text.as_chunks().0.iter().fold(u16x16::ZERO, add_chunk);
    let sums = text
        .last_chunk()
        .map_or(sums, |chunk| add_chunk(sums, chunk));
    let [first, second, third, fourth]: [u64; 4] = cast(sums);
    let low = first ^ third.rotate_left(23) ^ 0xff51_afd7_ed55_8ccd;
    let high = second ^ fourth.rotate_left(41) ^ text.len() as u64 ^ 0xc4ce_b9fe_1a85_ec53;
    let product = u128::from(low) * u128::from(high);
    product as u64 ^ (product >> 64) as u64
}
