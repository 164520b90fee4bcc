//! Sends the resolution of an event without a timestamp, of a journal entry or of a request, as its unit with further fields, since older releases refuse a
//! variant that they do not know.

use crate::codec::{DecodeError, Decoder, EncodeResult, Encoder, Value};
use crate::tag_enum;
use insitu_query::{RequestTiming, TimeBounds};

/// `bounds` are the bits of a [`TimeBounds`]. They are 0 for an inherited second, and never for a finer unit.
/// `request` has the bits of a [`RequestTiming`], or 0.
enum Resolution {
    Microsecond {
        bounds: u16,
        queue: u16,
    },
    Millisecond {
        bounds: u16,
        request: u16,
    },
    Second {
        is_inherited: bool,
        bounds: u16,
        request: u16,
    },
}

tag_enum!(Resolution {
    1: Microsecond {
        1: bounds,
        2: queue
    },
    2: Millisecond {
        1: bounds,
        2: request
    },
    3: Second {
        1: is_inherited,
        2: bounds,
        3: request
    }
});

impl Value for insitu_query::Resolution {
    fn write(&self, encoder: &mut Encoder<'_>) -> EncodeResult {
        let (is_inherited, bounds) = match self {
            Self::Undated(bounds) => (true, bounds.get_bits()),
            _ => (false, 0),
        };
        let request = self.get_request_timing().map_or(0, RequestTiming::get_bits);
        let resolution = match self.get_unit() {
            Self::Microsecond => Resolution::Microsecond {
                bounds,
                queue: self.get_queue_bits(),
            },
            Self::Millisecond => Resolution::Millisecond { bounds, request },
            _ => Resolution::Second {
                is_inherited,
                bounds,
                request,
            },
        };
        resolution.write(encoder)
    }

    fn read(decoder: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        Ok(match Resolution::read(decoder)? {
            Resolution::Microsecond { bounds: 0, queue } => Self::from_queue_bits(queue),
            Resolution::Millisecond { request, .. } | Resolution::Second { request, .. }
                if let Some(timing) = RequestTiming::from_bits(request) =>
            {
                Self::Request(timing)
            }
            Resolution::Millisecond { bounds: 0, .. } => Self::Millisecond,
            Resolution::Second {
                is_inherited: false,
                ..
            } => Self::Second,
            Resolution::Microsecond { bounds, .. }
            | Resolution::Millisecond { bounds, .. }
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

    use insitu_query::{Dating, RequestTiming, Resolution};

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
                match unit {
                    Resolution::Microsecond => unit,
                    _ => Resolution::Request(RequestTiming::new(
                        Dating::Start,
                        unit.is_whole_second(),
                        70_000,
                    )),
                },
            ] {
                let bytes = encode(&resolution);
                assert_eq!(decode(&bytes).ok(), Some(resolution));
                assert_eq!(decode(&bytes).ok().as_ref(), Some(&expected));
            }
        }
    }
}
