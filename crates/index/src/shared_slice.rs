//! Ranges of one reference-counted buffer, so that loading a table takes no allocation per entry.

use std::ops::{Deref, Range};
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct SharedSlice<T> {
    buffer: Arc<[T]>,
    range: Range<u32>,
}

impl<T> SharedSlice<T> {
    /// Removes and returns the first `length` elements. `None` if there are fewer.
    #[inline]
    pub fn split_off_start(&mut self, length: u64) -> Option<SharedSlice<T>> {
        let start = self.range.start;
        (length <= self.range.len() as u64).then(|| {
            self.range.start += length as u32;
            SharedSlice {
                buffer: self.buffer.clone(),
                range: start..self.range.start,
            }
        })
    }
}

impl<T> Deref for SharedSlice<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.buffer[self.range.start as usize..self.range.end as usize]
    }
}

impl<T> FromIterator<T> for SharedSlice<T> {
    fn from_iter<I: IntoIterator<Item = T>>(elements: I) -> SharedSlice<T> {
        let buffer: Arc<[T]> = elements.into_iter().collect();
        SharedSlice {
            range: 0..buffer.len() as u32,
            buffer,
        }
    }
}

impl<'a, T> IntoIterator for &'a SharedSlice<T> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    #[inline]
    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}
