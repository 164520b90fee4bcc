//! An immutable hash table by directory key. A lookup touches two or three cache lines.

use super::directory::KEY_BITS;

/// The mean number of items in a bucket.
const BUCKET_LENGTH: usize = 4;

pub struct KeyTable<T> {
    /// By bucket: the index of its first item, and then the number of items.
    starts: Box<[u32]>,
    items: Box<[T]>,
}

/// A key of a damaged directory may have more than [`KEY_BITS`].
#[inline]
fn get_bucket_index(key: u32, bucket_count: usize) -> usize {
    ((u64::from(key % (1 << KEY_BITS)) * bucket_count as u64) >> KEY_BITS) as usize
}

impl<T: Copy> KeyTable<T> {
    /// The items of one key keep their order.
    pub fn new(items: &[T], get_key: impl Fn(&T) -> u32) -> KeyTable<T> {
        let bucket_count = items.len() / BUCKET_LENGTH + 1;
        let find_bucket = |item: &T| get_bucket_index(get_key(item), bucket_count);
        // A counting sort. Each position moves from the end of its bucket to the start.
        let mut starts = vec![0u32; bucket_count + 1];
        items.iter().for_each(|item| starts[find_bucket(item)] += 1);
        (1..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
        let mut sorted_items = Box::<[T]>::from(items);
        for item in items.iter().rev() {
            let position = &mut starts[find_bucket(item)];
            *position -= 1;
            sorted_items[*position as usize] = *item;
        }
        KeyTable {
            starts: starts.into(),
            items: sorted_items,
        }
    }

    /// The items of `key`, among those of a few other keys.
    #[inline]
    pub fn get_bucket(&self, key: u32) -> &[T] {
        let index = get_bucket_index(key, self.starts.len() - 1);
        &self.items[self.starts[index] as usize..self.starts[index + 1] as usize]
    }

    /// The size in memory of a table of `item_count` items.
    pub fn compute_size(item_count: usize) -> usize {
        item_count * size_of::<T>() + (item_count / BUCKET_LENGTH + 2) * size_of::<u32>()
    }

    pub fn get_size(&self) -> usize {
        Self::compute_size(self.items.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    #[test]
    fn bucket_has_all_items_of_its_key_in_their_order() {
        let mut random = StdRng::seed_from_u64(1);
        for item_count in 0..200 {
            let mut keys = vec![0, (1 << KEY_BITS) - 1, u32::MAX];
            keys.extend((0..item_count / 3).map(|_| random.random_range(0..1 << KEY_BITS)));
            let create_item = |index| (keys[random.random_range(0..keys.len())], index);
            let items = Vec::from_iter((0..item_count).map(create_item));
            let table = KeyTable::new(&items, |item| item.0);
            for key in keys {
                let has_key = |item: &&(u32, u32)| item.0 == key;
                let expected = items.iter().filter(has_key);
                assert!(table.get_bucket(key).iter().filter(has_key).eq(expected));
            }
        }
    }
}
