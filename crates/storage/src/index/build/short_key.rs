//! A cache for short byte strings, whose lookups need no loop and no call.

/// A string of up to 32 bytes with a tag. The overlapping loads cover all its bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ShortKey {
    words: [u64; 4],
    tag_and_length: u64,
}

impl ShortKey {
    #[inline(always)]
    pub fn new(text: &[u8], tag: u32) -> Option<ShortKey> {
        let length = text.len();
        let words = if length >= 8 {
            let load = |start: usize| Some(u64::from_le_bytes(*text[start.min(length - 8)..].first_chunk()?));
            (length <= 32).then_some([load(0)?, load(8)?, load(16)?, load(24)?])?
        } else if let (Some(first), Some(last)) = (text.first_chunk(), text.last_chunk()) {
            [u64::from(u32::from_le_bytes(*first)) << 32 | u64::from(u32::from_le_bytes(*last)), 0, 0, 0]
        } else {
            let load = |index: usize| text.get(index).map_or(0, |&byte| u64::from(byte));
            [load(0) << 16 | load(length / 2) << 8 | load(length.wrapping_sub(1)), 0, 0, 0]
        };
        Some(ShortKey { words, tag_and_length: u64::from(tag) << 32 | length as u64 })
    }

    #[inline(always)]
    fn get_slot(&self, slot_count: usize) -> usize {
        let [first, second, third, fourth] = self.words;
        let mixed = (first ^ third.rotate_left(23)).wrapping_mul(0x9e37_79b9_7f4a_7c15)
            ^ (self.tag_and_length ^ second.rotate_left(11) ^ fourth.rotate_left(43))
                .wrapping_mul(0xc2b2_ae3d_27d4_eb4f);
        (mixed >> (u64::BITS - slot_count.ilog2())) as usize
    }
}

/// Direct-mapped, with `N` slots, which is a power of two.
pub struct ShortCache<T, const N: usize>(Vec<Slot<T>>);

#[derive(Clone)]
#[repr(align(64))]
struct Slot<T>(ShortKey, T);

impl<T: Copy + Default, const N: usize> Default for ShortCache<T, N> {
    fn default() -> ShortCache<T, N> {
        ShortCache(vec![Slot(ShortKey { words: [0; 4], tag_and_length: u64::MAX }, T::default()); N])
    }
}

impl<T: Copy, const N: usize> ShortCache<T, N> {
    #[inline(always)]
    pub fn get(&self, key: ShortKey) -> Option<T> {
        let Slot(known, value) = &self.0[key.get_slot(N)];
        let difference = known.words.iter().zip(key.words).fold(0, |bits, (known, word)| bits | known ^ word);
        (difference | known.tag_and_length ^ key.tag_and_length == 0).then_some(*value)
    }

    pub fn insert(&mut self, key: ShortKey, value: T) {
        self.0[key.get_slot(N)] = Slot(key, value);
    }
}
