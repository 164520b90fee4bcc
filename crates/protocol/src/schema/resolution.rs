//! Sends an inherited second as a second with a flag, since f0cb4ee refuses a variant that it does not know.

use crate::codec::{DecodeError, Decoder, EncodeResult, Encoder, Value};
use crate::tag_enum;

enum Resolution {
    Microsecond,
    Millisecond,
    Second { is_inherited: bool },
}

tag_enum!(Resolution {
    1: Microsecond,
    2: Millisecond,
    3: Second { 1: is_inherited }
});

impl Value for insitu_query::Resolution {
    fn write(&self, encoder: &mut Encoder<'_>) -> EncodeResult {
        let resolution = match self {
            Self::Microsecond => Resolution::Microsecond,
            Self::Millisecond => Resolution::Millisecond,
            Self::Second | Self::InheritedSecond => Resolution::Second {
                is_inherited: *self == Self::InheritedSecond,
            },
        };
        resolution.write(encoder)
    }

    fn read(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        Ok(match Resolution::read(decoder)? {
            Resolution::Microsecond => Self::Microsecond,
            Resolution::Millisecond => Self::Millisecond,
            Resolution::Second {
                is_inherited: false,
            } => Self::Second,
            Resolution::Second { is_inherited: true } => Self::InheritedSecond,
        })
    }

    fn describe(schema: &mut crate::description::Schema) -> String {
        Resolution::describe(schema)
    }
}

#[cfg(test)]
mod tests {
    use crate::{decode, encode, tag_enum};

    #[derive(Debug, PartialEq)]
    enum EarlierResolution {
        Second,
    }

    tag_enum!(EarlierResolution { 3: Second });

    #[test]
    fn earlier_release_reads_an_inherited_second_as_a_second() {
        let resolution = insitu_query::Resolution::InheritedSecond;
        let bytes = encode(&resolution);
        assert_eq!(decode(&bytes).ok(), Some(resolution));
        assert_eq!(decode(&bytes).ok(), Some(EarlierResolution::Second));
    }
}
