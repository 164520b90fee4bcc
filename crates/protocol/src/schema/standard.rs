//! The wire forms of numbers, strings and collections.

use crate::codec::{DecodeError, Decoder, EncodeResult, Encoder, Value, require_length};
use crate::description::Schema;
use crate::tag_enum;
use bytes::Bytes;
use compact_str::CompactString;
use minicbor::data::Type;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, Hash};

/// An announced length reserves at most this many elements before they are read.
const MAX_RESERVED_ELEMENTS: u64 = 1_024;

/// Implements [`Value`] for a type whose default is its empty value. `name` is its name in the golden schema.
macro_rules! define_value {
    ($([$($generics:tt)*] $type:ty {
        name: |$schema:pat_param| $name:expr,
        is_empty: |$tested:pat_param| $is_empty:expr,
        write: |$value:pat_param, $encoder:ident| $write:expr,
        read: |$decoder:ident| $read:expr,
    })*) => {$(
        impl<$($generics)*> Value for $type {
            #[inline]
            fn write(&self, $encoder: &mut Encoder<'_>) -> EncodeResult {
                let $value = self;
                $write.map(drop)
            }

            #[inline]
            fn read($decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
                $read
            }

            #[inline]
            fn is_empty_value(&self) -> bool {
                let $tested = self;
                $is_empty
            }

            #[inline]
            fn create_empty() -> Option<Self> {
                Some(Self::default())
            }

            fn describe($schema: &mut Schema) -> String {
                $name.into()
            }
        }
    )*};
}

/// Integers of all widths have one form, so a field may be widened.
macro_rules! define_integers {
    ($($type:ty),*) => {$(define_value! {
        [] $type {
            name: |_| "integer",
            is_empty: |value| *value == 0,
            write: |value, encoder| encoder.encode(value),
            read: |decoder| decoder.decode(),
        }
    })*};
}

define_integers!(u8, u16, u32, u64, usize, i16, i64);

define_value! {
    [] () {
        name: |_| "nothing",
        is_empty: |()| true,
        write: |(), encoder| encoder.map(0),
        read: |decoder| decoder.skip(),
    }
    [] bool {
        name: |_| "bool",
        is_empty: |value| !value,
        write: |value, encoder| encoder.bool(*value),
        read: |decoder| decoder.bool(),
    }
    [] f64 {
        name: |_| "float",
        is_empty: |value| value.to_bits() == 0,
        write: |value, encoder| encoder.f64(*value),
        read: |decoder| decoder.f64(),
    }
    [] i128 {
        name: |_| "(high integer, low integer)",
        is_empty: |value| *value == 0,
        write: |value, encoder| ((value >> 64) as i64, *value as u64).write(encoder),
        read: |decoder| <(i64, u64)>::read(decoder).map(|(high, low)| (i128::from(high) << 64) | i128::from(low)),
    }
    [] String {
        name: |_| "text",
        is_empty: |value| value.is_empty(),
        write: |value, encoder| encoder.str(value),
        read: |decoder| decoder.str().map(Self::from),
    }
    [] CompactString {
        name: |_| "text",
        is_empty: |value| value.is_empty(),
        write: |value, encoder| encoder.str(value),
        read: |decoder| decoder.str().map(Self::from),
    }
    [] Bytes {
        name: |_| "bytes",
        is_empty: |value| value.is_empty(),
        write: |value, encoder| encoder.bytes(value),
        read: |decoder| decoder.bytes().map(Self::copy_from_slice),
    }
    [] Box<[u8]> {
        name: |_| "bytes",
        is_empty: |value| value.is_empty(),
        write: |value, encoder| encoder.bytes(value),
        read: |decoder| decoder.bytes().map(Self::from),
    }
    [] [u8; 8] {
        name: |_| "bytes",
        is_empty: |value| *value == [0; 8],
        write: |value, encoder| encoder.bytes(value),
        read: |decoder| decoder.bytes()?.try_into().map_err(DecodeError::message),
    }
    [] [u64; 3] {
        name: |_| "[integer]",
        is_empty: |value| *value == [0; 3],
        write: |value, encoder| encoder.encode(value),
        read: |decoder| decoder.decode(),
    }
    [T: Value] Option<T> {
        name: |schema| format!("{}?", T::describe(schema)),
        is_empty: |value| value.is_none(),
        write: |value, encoder| match value {
            Some(value) => value.write(encoder),
            None => encoder.null().map(drop),
        },
        read: |decoder| match decoder.datatype()? {
            Type::Null => decoder.null().map(|()| None),
            _ => T::read(decoder).map(Some),
        },
    }
    [T: Value] Vec<T> {
        name: |schema| format!("[{}]", T::describe(schema)),
        is_empty: |value| value.is_empty(),
        write: |value, encoder| write_array(value.iter(), encoder),
        read: |decoder| read_array(decoder),
    }
    [T: Value + Ord] BTreeSet<T> {
        name: |schema| Vec::<T>::describe(schema),
        is_empty: |value| value.is_empty(),
        write: |value, encoder| write_array(value.iter(), encoder),
        read: |decoder| read_array(decoder).map(Self::from_iter),
    }
    [K: Value + Ord, V: Value] BTreeMap<K, V> {
        name: |schema| format!("{{{}: {}}}", K::describe(schema), V::describe(schema)),
        is_empty: |value| value.is_empty(),
        write: |value, encoder| write_map(value.iter(), encoder),
        read: |decoder| read_map(decoder),
    }
    [K: Value + Eq + Hash, V: Value, S: BuildHasher + Default] HashMap<K, V, S> {
        name: |schema| format!("{{{}: {}}}", K::describe(schema), V::describe(schema)),
        is_empty: |value| value.is_empty(),
        write: |value, encoder| write_map(value.iter(), encoder),
        read: |decoder| read_map(decoder),
    }
}

tag_enum!(impl[T: Value, E: Value] Result<T, E> { 1: Ok(value), 2: Err(error) });

fn write_array<'a, T: Value + 'a>(
    mut elements: impl ExactSizeIterator<Item = &'a T>,
    encoder: &mut Encoder<'_>,
) -> EncodeResult {
    encoder.array(elements.len() as u64)?;
    elements.try_for_each(|element| element.write(encoder))
}

fn read_array<T: Value>(decoder: &mut Decoder<'_>) -> Result<Vec<T>, DecodeError> {
    let length = require_length(decoder.array()?)?;
    let mut elements = Vec::with_capacity(length.min(MAX_RESERVED_ELEMENTS) as usize);
    for _ in 0..length {
        elements.push(T::read(decoder)?);
    }
    Ok(elements)
}

fn write_map<'a, K: Value + 'a, V: Value + 'a>(
    mut entries: impl ExactSizeIterator<Item = (&'a K, &'a V)>,
    encoder: &mut Encoder<'_>,
) -> EncodeResult {
    encoder.map(entries.len() as u64)?;
    entries.try_for_each(|(key, value)| key.write(encoder).and_then(|()| value.write(encoder)))
}

fn read_map<K: Value, V: Value, Map: FromIterator<(K, V)>>(
    decoder: &mut Decoder<'_>,
) -> Result<Map, DecodeError> {
    let indexes = 0..require_length(decoder.map()?)?;
    indexes
        .map(|_| Ok((K::read(decoder)?, V::read(decoder)?)))
        .collect()
}

/// A pointer has the form of its value.
macro_rules! define_pointers {
    ($($pointer:ty),*) => {$(
        impl<T: Value> Value for $pointer {
            fn write(&self, encoder: &mut Encoder<'_>) -> EncodeResult {
                T::write(self, encoder)
            }

            fn read(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
                T::read(decoder).map(Self::new)
            }

            fn is_empty_value(&self) -> bool {
                T::is_empty_value(self)
            }

            fn create_empty() -> Option<Self> {
                T::create_empty().map(Self::new)
            }

            fn describe(schema: &mut Schema) -> String {
                T::describe(schema)
            }
        }
    )*};
}
define_pointers!(Box<T>, std::sync::Arc<T>);

/// A tuple is an array, and cannot gain elements.
macro_rules! define_tuple {
    ($length:literal, $($index:tt: $type:ident),*) => {
        impl<$($type: Value),*> Value for ($($type,)*) {
            #[inline]
            fn write(&self, encoder: &mut Encoder<'_>) -> EncodeResult {
                encoder.array($length)?;
                $(self.$index.write(encoder)?;)*
                Ok(())
            }

            #[inline]
            fn read(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
                match decoder.array()? {
                    Some($length) => Ok(($($type::read(decoder)?,)*)),
                    _ => Err(DecodeError::message(concat!("expected an array of length ", $length))),
                }
            }

            fn describe(schema: &mut Schema) -> String {
                format!("({})", [$($type::describe(schema)),*].join(", "))
            }
        }
    };
}

define_tuple!(2, 0: A, 1: B);
define_tuple!(3, 0: A, 1: B, 2: C);
