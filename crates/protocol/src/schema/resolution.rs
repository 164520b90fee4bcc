//! Sends the resolution of an event without a timestamp, or of a journal entry, as its unit with further fields, since older releases refuse a
//! variant that they do not know.

use crate::codec::{DecodeError, Decoder, EncodeResult, Encoder, Value};
use crate::tag_enum;
use insitu_query::TimeBounds;

/// `bounds` are the bits of a [`TimeBounds`]. They are 0 for an inherited second, and never for a finer unit.
enum Resolution {
    Microsecond { bounds: u16, queue: u16 },
    Millisecond { bounds: u16 },
    Second { is_inherited: bool, bounds: u16 },
}

tag_enum!(Resolution {
    1: Microsecond {
        1: bounds,
        2: queue
    },
    2: Millisecond { 1: bounds },
    3: Second {
        1: is_inherited,
        2: bounds
    }
});

impl Value for insitu_query::Resolution {
    fn write(&self, encoder: &mut Encoder<'_>) -> EncodeResult {
        let (is_inherited, bounds) = match self {
            Self::Undated(bounds) => (true, bounds.get_bits()),
            _ => (false, 0),
        };
        let resolution = match self.get_unit() {
            Self::Microsecond => Resolution::Microsecond {
                bounds,
                queue: self.get_queue_bits(),
            },
            Self::Millisecond => Resolution::Millisecond { bounds },
            _ => Resolution::Second {
                is_inherited,
                bounds,
            },
        };
        resolution.write(encoder)
    }

    fn read(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        Ok(match Resolution::read(decoder)? {
            Resolution::Microsecond { bounds: 0, queue } => Self::from_queue_bits(queue),
            Resolution::Millisecond { bounds: 0 } => Self::Millisecond,
            Resolution::Second {
                is_inherited: false,
                ..
            } => Self::Second,
            Resolution::Microsecond { bounds, .. }
            | Resolution::Millisecond { bounds }
            | Resolution::Second { bounds, .. } => Self::Undated(TimeBounds::from_bits(bounds)),
        })
    }

    fn describe(schema: &mut crate::description::Schema) -> String {
        Resolution::describe(schema)
    }
}

#[cfg(test)]
mod tests {
    use crate::{decode, encode, tag_enum};

    use insitu_query::Resolution;

    #[derive(Debug, PartialEq)]
    enum EarlierResolution {
        Microsecond,
        Millisecond,
        Second,
    }

    tag_enum!(EarlierResolution {
        1: Microsecond,
        2: Millisecond,
        3: Second
    });

    #[test]
    fn earlier_release_reads_the_unit_of_an_event_without_a_timestamp() {
        for (unit, expected) in [
            (Resolution::Microsecond, EarlierResolution::Microsecond),
            (Resolution::Millisecond, EarlierResolution::Millisecond),
            (Resolution::Second, EarlierResolution::Second),
        ] {
            for resolution in [
                unit,
                unit.widen(0, Resolution::MAX_INHERITED_AGE),
                unit.widen(1, 0),
            ] {
                let bytes = encode(&resolution);
                assert_eq!(decode(&bytes).ok(), Some(resolution));
                assert_eq!(decode(&bytes).ok().as_ref(), Some(&expected));
            }
        }
    }
}
