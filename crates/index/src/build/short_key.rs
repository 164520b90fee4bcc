//! A cache for short byte strings, whose lookups need no loop and no call.

use super::padded::Padded;

const MAX_KEY_BYTES: usize = 32;

/// A string of up to [`MAX_KEY_BYTES`] with a tag.
#[derive(Clone, Copy)]
pub struct ShortKey {
    words: [u64; 4],
    tag_and_length: u64,
}

impl ShortKey {
    #[inline(always)]
    pub fn new(text: Padded<'_>, tag: u32) -> Option<ShortKey> {
        let length = Some(text.get_text().len()).filter(|&length| length <= MAX_KEY_BYTES)?;
        let (low, high) = (
            text.load_exact(0, length as isize),
            text.load_exact(16, length as isize - 16),
        );
        let words = [
            low as u64,
            (low >> 64) as u64,
            high as u64,
            (high >> 64) as u64,
        ];
        Some(ShortKey {
            words,
            tag_and_length: u64::from(tag) << 32 | length as u64,
        })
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
pub struct ShortCache<T, const N: usize>(Box<[Slot<T>; N]>);

#[derive(Clone)]
#[repr(align(64))]
struct Slot<T>(ShortKey, T);

impl<T: Copy + Default, const N: usize> Default for ShortCache<T, N> {
    fn default() -> ShortCache<T, N> {
        let slots = vec![
            Slot(
                ShortKey {
                    words: [0; 4],
                    tag_and_length: u64::MAX
                },
                T::default()
            );
            N
        ];
        ShortCache(slots.try_into().ok().expect("there are N slots"))
    }
}

impl<T: Copy, const N: usize> ShortCache<T, N> {
    #[inline(always)]
    pub fn get(&self, key: ShortKey) -> Option<&T> {
        let Slot(known, value) = &self.0[key.get_slot(N)];
        let difference = known
            .words
            .iter()
            .zip(key.words)
            .fold(0, |bits, (known, word)| bits | known ^ word);
        (difference | known.tag_and_length ^ key.tag_and_length == 0).then_some(value)
    }

    pub fn insert(&mut self, key: ShortKey, value: T) {
        self.0[key.get_slot(N)] = Slot(key, value);
    }
}
