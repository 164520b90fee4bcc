//! Encodes messages as CBOR maps with integer tags, so that releases can add fields.
//!
//! [`tag_struct`] and [`tag_enum`] give a type its tags. A reader skips a tag that it does not know, and a field that is
//! empty (zero, false, `None` or without elements) is not sent. So a new field needs the next tag, and its empty value
//! must mean what earlier releases do. `docs/internals/protocol.md` has the rules.

use crate::WireError;
use bytes::Bytes;
use minicbor::data::Type;
pub use minicbor::decode::Error as DecodeError;
use std::convert::Infallible;

pub type Encoder<'a> = minicbor::Encoder<&'a mut Vec<u8>>;
pub type Decoder<'a> = minicbor::Decoder<'a>;
pub type EncodeResult = Result<(), minicbor::encode::Error<Infallible>>;

/// In an enum's map, the tag whose value is the variant's.
const VARIANT_TAG: u32 = 0;

/// A type with a form on the wire.
pub trait Value: Sized {
    fn write(&self, encoder: &mut Encoder<'_>) -> EncodeResult;

    fn read(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError>;

    fn is_empty_value(&self) -> bool {
        false
    }

    /// The value of a field that was not sent. `None` if such a field is required.
    fn create_empty() -> Option<Self> {
        None
    }

    /// Returns the type's name in the golden schema, and adds its tags to `schema`.
    fn describe(schema: &mut crate::description::Schema) -> String;
}

/// An empty value has no bytes.
pub fn encode(value: &impl Value) -> Bytes {
    let mut bytes = Vec::new();
    if !value.is_empty_value() {
        append_value(value, &mut bytes);
    }
    bytes.into()
}

pub fn append_value(value: &impl Value, bytes: &mut Vec<u8>) {
    let result = value.write(&mut Encoder::new(bytes));
    result.expect("a vector can grow");
}

pub fn decode<T: Value>(mut bytes: &[u8]) -> Result<T, WireError> {
    if bytes.is_empty() {
        return T::create_empty().ok_or(WireError::Malformed);
    }
    let value = take_value(&mut bytes)?;
    bytes
        .is_empty()
        .then_some(value)
        .ok_or(WireError::Malformed)
}

/// Decodes the first value of `bytes`, and advances them past it.
pub fn take_value<T: Value>(bytes: &mut &[u8]) -> Result<T, WireError> {
    let mut decoder = Decoder::new(bytes);
    let value = T::read(&mut decoder).map_err(|error| {
        tracing::debug!(%error, message_type = std::any::type_name::<T>(), "cannot decode a message");
        WireError::Malformed
    })?;
    *bytes = &bytes[decoder.position()..];
    Ok(value)
}

pub fn require_length(length: Option<u64>) -> Result<u64, DecodeError> {
    length.ok_or_else(|| DecodeError::message("an array or map has no length"))
}

/// Writes the start of an enum's value. A variant without fields to send is only its tag.
#[inline]
pub fn write_variant(encoder: &mut Encoder<'_>, variant: u32, field_count: u64) -> EncodeResult {
    if field_count > 0 {
        encoder.map(field_count + 1)?.u32(VARIANT_TAG)?;
    }
    encoder.u32(variant)?.ok()
}

#[inline]
pub fn write_field(encoder: &mut Encoder<'_>, tag: u32, value: &impl Value) -> EncodeResult {
    match value.is_empty_value() {
        true => Ok(()),
        false => value.write(encoder.u32(tag)?),
    }
}

/// Reads the fields of one map, whose tags increase.
pub struct FieldReader<'d, 'b> {
    decoder: &'d mut Decoder<'b>,
    /// The tag whose value is at the decoder's position.
    next_tag: Option<u32>,
    /// The entries after that one.
    remaining_count: u64,
}

impl<'d, 'b> FieldReader<'d, 'b> {
    #[inline]
    pub fn open_struct(decoder: &'d mut Decoder<'b>) -> Result<Self, DecodeError> {
        let mut reader = FieldReader {
            remaining_count: require_length(decoder.map()?)?,
            next_tag: None,
            decoder,
        };
        reader.advance()?;
        Ok(reader)
    }

    /// Also returns the variant's tag.
    #[inline]
    pub fn open_enum(decoder: &'d mut Decoder<'b>) -> Result<(u32, Self), DecodeError> {
        if decoder.datatype()? == Type::Map {
            let mut reader = FieldReader::open_struct(decoder)?;
            return Ok((reader.read_field(VARIANT_TAG)?, reader));
        }
        let variant = decoder.u32()?;
        let reader = FieldReader {
            decoder,
            next_tag: None,
            remaining_count: 0,
        };
        Ok((variant, reader))
    }

    #[inline]
    pub fn read_field<T: Value>(&mut self, tag: u32) -> Result<T, DecodeError> {
        while self.next_tag.is_some_and(|next_tag| next_tag < tag) {
            self.skip_field()?;
        }
        if self.next_tag != Some(tag) {
            return T::create_empty().ok_or_else(|| DecodeError::missing_value(tag.into()));
        }
        let value = T::read(self.decoder)?;
        self.advance()?;
        Ok(value)
    }

    /// Skips the fields of later releases.
    #[inline]
    pub fn finish(mut self) -> Result<(), DecodeError> {
        while self.next_tag.is_some() {
            self.skip_field()?;
        }
        Ok(())
    }

    #[cold]
    fn skip_field(&mut self) -> Result<(), DecodeError> {
        self.decoder.skip()?;
        self.advance()
    }

    #[inline]
    fn advance(&mut self) -> Result<(), DecodeError> {
        self.next_tag = None;
        if self.remaining_count > 0 {
            self.remaining_count -= 1;
            self.next_tag = Some(self.decoder.u32()?);
        }
        Ok(())
    }
}

/// Fails the build unless `tags` increase from 1 on.
pub const fn check_tags(tags: &[u32]) {
    let mut index = 0;
    while index < tags.len() {
        let previous = if index == 0 {
            VARIANT_TAG
        } else {
            tags[index - 1]
        };
        assert!(tags[index] > previous, "tags must increase from 1 on");
        index += 1;
    }
}

/// `tag_struct!(Name { 1: first_field, 2: second_field })`. Every field needs a tag, except those after a `;`, which
/// are not sent and get their defaults. A generic type starts with `impl[T: Value]`.
#[macro_export]
macro_rules! tag_struct {
    (impl[$($generics:tt)*] $name:ty { $($tag:literal: $field:tt),* $(,)? $(; $($local:ident),+)? }) => {
        const _: () = {
            use $crate::codec::*;
            check_tags(&[$($tag),*]);

            #[allow(unused_mut, unused_variables, clippy::init_numbered_fields, reason = "depends on the fields")]
            impl<$($generics)*> Value for $name {
                fn write(&self, encoder: &mut Encoder<'_>) -> EncodeResult {
                    encoder.map(0 $(+ u64::from(!self.$field.is_empty_value()))*)?;
                    $(write_field(encoder, $tag, &self.$field)?;)*
                    Ok(())
                }

                fn read(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
                    let mut reader = FieldReader::open_struct(decoder)?;
                    let value = Self { $($field: reader.read_field($tag)?,)* $($($local: Default::default(),)+)? };
                    reader.finish()?;
                    Ok(value)
                }

                #[inline]
                fn is_empty_value(&self) -> bool {
                    true $(&& self.$field.is_empty_value())*
                }

                #[inline]
                fn create_empty() -> Option<Self> {
                    Some(Self { $($field: Value::create_empty()?,)* $($($local: Default::default(),)+)? })
                }

                fn describe(schema: &mut $crate::description::Schema) -> String {
                    let name = $crate::description::get_type_name::<Self>();
                    $(schema.add_field(&name, $tag, stringify!($field), |value: &Self| Some(&value.$field));)*
                    name
                }
            }
        };
    };
    ($name:ty { $($body:tt)* }) => {
        $crate::tag_struct!(impl[] $name { $($body)* });
    };
}

/// `tag_enum!(Name { 1: Unit, 2: Tuple(value), 3: Struct { 1: field } })`. An unknown variant is an error, unless the
/// list ends with `; _ => Variant`.
#[macro_export]
macro_rules! tag_enum {
    (impl[$($generics:tt)*] $name:ty {
        $($variant_tag:literal: $variant:ident $(($single:ident))? $({ $($tag:literal: $field:ident),* $(,)? })?),* $(,)?
        $(; _ => $fallback:ident)?
    }) => {
        const _: () = {
            use $crate::codec::*;
            check_tags(&[$($variant_tag),*]);
            $($(check_tags(&[$($tag),*]);)?)*

            #[allow(unused_mut, unreachable_patterns, reason = "depends on the variants")]
            impl<$($generics)*> Value for $name {
                fn write(&self, encoder: &mut Encoder<'_>) -> EncodeResult {
                    match self {
                        $(Self::$variant { $(0: $single)? $($($field),*)? } => {
                            let field_count = 0
                                $(+ u64::from(!$single.is_empty_value()))?
                                $($(+ u64::from(!$field.is_empty_value()))*)?;
                            write_variant(encoder, $variant_tag, field_count)?;
                            $(write_field(encoder, 1, $single)?;)?
                            $($(write_field(encoder, $tag, $field)?;)*)?
                        })*
                    }
                    Ok(())
                }

                fn read(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
                    let (variant, mut reader) = FieldReader::open_enum(decoder)?;
                    let value = match variant {
                        $($variant_tag => {
                            $(let $single = reader.read_field(1)?;)?
                            Self::$variant { $(0: $single)? $($($field: reader.read_field($tag)?),*)? }
                        })*
                        $(_ => Self::$fallback,)?
                        _ => return Err(DecodeError::unknown_variant(variant.into())),
                    };
                    reader.finish()?;
                    Ok(value)
                }

                fn describe(schema: &mut $crate::description::Schema) -> String {
                    let name = $crate::description::get_type_name::<Self>();
                    $(
                        let _path = schema.add_variant(&name, $variant_tag, stringify!($variant));
                        $(schema.add_field(&_path, 1, stringify!($single), |value: &Self| match value {
                            Self::$variant($single) => Some($single),
                            _ => None,
                        });)?
                        $($(schema.add_field(&_path, $tag, stringify!($field), |value: &Self| match value {
                            Self::$variant { $field, .. } => Some($field),
                            _ => None,
                        });)*)?
                    )*
                    name
                }
            }
        };
    };
    ($name:ty { $($body:tt)* }) => {
        $crate::tag_enum!(impl[] $name { $($body)* });
    };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq)]
    struct OldMessage {
        number: u64,
        name: String,
        kinds: Vec<OldKind>,
    }
    tag_struct!(OldMessage {
        1: number,
        3: name,
        4: kinds
    });

    #[derive(Debug, PartialEq)]
    enum OldKind {
        Plain,
        Other,
    }
    tag_enum!(OldKind { 1: Plain, 2: Other; _ => Other });

    #[derive(Debug, Default, PartialEq)]
    struct NewMessage {
        number: u64,
        limit: Option<u32>,
        name: String,
        kinds: Vec<NewKind>,
        nested: Vec<(i64, Vec<String>)>,
    }
    tag_struct!(NewMessage {
        1: number,
        2: limit,
        3: name,
        4: kinds,
        5: nested
    });

    #[derive(Debug, PartialEq)]
    enum NewKind {
        Plain { weight: f64 },
        Added(String),
    }
    tag_enum!(NewKind {
        1: Plain { 1: weight },
        3: Added(text)
    });

    #[test]
    fn older_reader_skips_new_fields_and_variants() {
        let message = NewMessage {
            number: 7,
            limit: Some(0),
            name: "a".into(),
            kinds: vec![NewKind::Plain { weight: 0.5 }, NewKind::Added("b".into())],
            nested: vec![(-1, vec!["c".into()])],
        };
        let expected = OldMessage {
            number: 7,
            name: "a".into(),
            kinds: vec![OldKind::Plain, OldKind::Other],
        };
        assert_eq!(decode::<OldMessage>(&encode(&message)).unwrap(), expected);
        assert_eq!(decode::<NewMessage>(&encode(&message)).unwrap(), message);
    }

    #[test]
    fn newer_reader_gets_empty_values_for_its_new_fields() {
        let message = OldMessage {
            number: 0,
            name: "a".into(),
            kinds: vec![OldKind::Plain],
        };
        let bytes = encode(&message);
        // {3: "a", 4: [1]}
        assert_eq!(bytes[..], [0xa2, 3, 0x61, b'a', 4, 0x81, 1]);
        let expected = NewMessage {
            name: "a".into(),
            kinds: vec![NewKind::Plain { weight: 0.0 }],
            ..NewMessage::default()
        };
        assert_eq!(decode::<NewMessage>(&bytes).unwrap(), expected);
    }

    #[test]
    fn malformed_input_is_an_error() {
        let unknown_variant = [0xa1, 4, 0x81, 9];
        let huge_array = [
            0xa1, 4, 0x9b, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff,
        ];
        let truncated = [0xa2, 1, 7];
        let trailing_byte = [0xa1, 1, 7, 0];
        for bytes in [
            &unknown_variant[..],
            &huge_array,
            &truncated,
            &trailing_byte,
        ] {
            assert!(decode::<NewMessage>(bytes).is_err(), "{bytes:?}");
        }
    }
}
