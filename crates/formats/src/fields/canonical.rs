//! Decodes logged values into the canonical fields.

use crate::fields::names::{Encoding, Meaning};
use crate::scan::parse_decimal;
use crate::time::timestamp::Timestamp;
use crate::trace_id::{format_hex, is_canonical, spell_id, split_carrier};
use crate::{Level, Micros, Resolution, Role};
use bumpalo::Bump;

const MIN_LONG_ID_BYTES: usize = 16;
/// A 64-bit ID without a few leading zeros.
const MIN_CARRIER_BYTES: usize = 13;

/// The canonical values of an event.
#[derive(Clone, Copy, Default)]
pub struct Canonical<'a> {
    pub timestamp: Option<Timestamp>,
    pub nanoseconds: Option<u64>,
    pub level: Option<Level>,
    pub message: Option<&'a [u8]>,
    pub service: Option<&'a [u8]>,
    pub trace_id: Option<&'a [u8]>,
    pub request_id: Option<&'a [u8]>,
    pub span_id: Option<&'a [u8]>,
    pub parent_span_id: Option<&'a [u8]>,
    /// The span and parent span in the trace ID's carrier, which dedicated fields override.
    carried_span_ids: [Option<&'a [u8]>; 2],
}

impl<'a> Canonical<'a> {
    /// The cases of [`Canonical::decode`] that nearly all lines need, small enough to inline.
    #[inline(always)]
    pub fn decode_usual(&mut self, value: &'a [u8], role: Role) -> Option<()> {
        match role {
            Role::Time => self.timestamp = Some(Timestamp::parse_value(value)?),
            Role::Level => self.level = Some(Level::parse_value(value)?),
            Role::Message => self.message = Some(value),
            Role::Service if !matches!(value, [] | [b'-']) => self.service = Some(value),
            Role::TraceId if is_canonical(value) => {
                (self.trace_id, self.carried_span_ids) = (Some(value), [None; 2])
            }
            Role::RequestId if is_canonical(value) => self.request_id = Some(value),
            Role::SpanId if is_canonical(value) => self.span_id = Some(value),
            Role::ParentSpanId if is_canonical(value) => self.parent_span_id = Some(value),
            _ => return None,
        }
        Some(())
    }

    #[inline]
    /// Stores the canonical form of `value`, or returns `None` if it is not valid for its role.
    pub fn decode(&mut self, value: &'a [u8], meaning: Meaning, arena: &'a Bump) -> Option<()> {
        let value = match meaning.encoding {
            Encoding::Decimal => {
                parse_decimal(value).map_or(value, |number| arena.alloc(format_hex(number)))
            }
            Encoding::LevelName => Some(value).filter(|value| parse_decimal(value).is_none())?,
            Encoding::LongId => Some(value).filter(|value| is_long_id(value))?,
            Encoding::Carrier => Some(value).filter(|value| value.len() >= MIN_CARRIER_BYTES)?,
            _ => value,
        };
        match meaning.role {
            Role::Level if meaning.encoding == Encoding::SeverityNumber => {
                self.level = Some(Level::from_severity_number(parse_decimal(value)?)?);
            }
            Role::TraceId => {
                let carrier = split_carrier(value)?;
                self.trace_id = Some(spell_id(carrier.trace_id, arena)?);
                self.carried_span_ids = [carrier.span_id, carrier.parent_span_id];
            }
            Role::RequestId => {
                self.request_id = Some(spell_id(split_carrier(value)?.trace_id, arena)?)
            }
            Role::SpanId => self.span_id = Some(spell_id(value, arena)?),
            Role::ParentSpanId => self.parent_span_id = Some(spell_id(value, arena)?),
            role => self.decode_usual(value, role)?,
        }
        Some(())
    }

    /// Whether [`Canonical::finish`] has nothing to combine.
    pub fn is_self_contained(&self) -> bool {
        self.nanoseconds.is_none() && self.carried_span_ids == [None; 2]
    }

    /// Combines the values that come from several fields. Call it after the last field.
    #[inline(always)]
    pub fn finish(&mut self, arena: &'a Bump) {
        if let (Some(timestamp), Some(nanoseconds)) = (&mut self.timestamp, self.nanoseconds)
            && timestamp.resolution == Resolution::Second
        {
            timestamp.time_of_day += (nanoseconds / 1000) as Micros;
            let is_whole_millisecond = nanoseconds % 1_000_000 == 0;
            timestamp.resolution = if is_whole_millisecond {
                Resolution::Millisecond
            } else {
                Resolution::Microsecond
            };
        }
        let [span_id, parent_span_id] = self.carried_span_ids;
        self.span_id = self.span_id.or_else(|| spell_id(span_id?, arena));
        if self.parent_span_id.is_none() {
            let carried = parent_span_id.and_then(|id| spell_id(id, arena));
            self.parent_span_id = carried.filter(|&id| Some(id) != self.span_id);
        }
    }
}

fn is_long_id(value: &[u8]) -> bool {
    value.len() >= MIN_LONG_ID_BYTES
        && value.iter().any(u8::is_ascii_digit)
        && value
            .iter()
            .all(|&byte| byte.is_ascii_alphanumeric() || b"-_/".contains(&byte))
}
