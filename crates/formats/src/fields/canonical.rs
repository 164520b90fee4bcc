//! Decodes logged values into the canonical fields.

use crate::fields::meaning::{Encoding, Meaning, WIDE_ID_BYTES};
use crate::fields::rank::priority;
use crate::id::carrier::{Carrier, unwrap_id};
use crate::id::classify::{is_global, is_long_id, is_protocol_id};
use crate::id::key::{is_canonical, spell_id, spell_number};
use crate::scan::{compact_uuid, parse_decimal};
use crate::tables::ids::UUID_PREFIX;
use crate::tables::levels::{SEVERITY_SCALE, TENS_SCALE, USUAL_SCALE};
use crate::time::timestamp::Timestamp;
use crate::{Level, Micros, Resolution, Role};
use bumpalo::Bump;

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
            Role::Level => self.level = Some(Level::parse(value)?),
            Role::Message => self.message = Some(value),
            Role::Service if !matches!(value, [] | [b'-']) => self.service = Some(value),
            Role::TraceId if is_canonical(value) => {
                (self.trace_id, self.carried_span_ids) = (Some(value), [None; 2])
            }
            Role::RequestId if is_canonical(value) || is_plain_uuid(value) => {
                self.request_id = Some(value)
            }
            Role::SpanId if is_canonical(value) => self.span_id = Some(value),
            Role::ParentSpanId if is_canonical(value) => self.parent_span_id = Some(value),
            _ => return None,
        }
        Some(())
    }

    /// Stores the canonical form of `value`, or returns `None` if it is not valid for its role.
    #[inline]
    pub fn decode(&mut self, value: &'a [u8], meaning: Meaning, arena: &'a Bump) -> Option<()> {
        let value = match meaning.role {
            Role::TraceId | Role::RequestId | Role::SpanId | Role::ParentSpanId => unwrap_id(value),
            _ => value,
        };
        let value = match meaning.encoding {
            Encoding::Decimal
                if value.len() != WIDE_ID_BYTES && value.iter().all(u8::is_ascii_digit) =>
            {
                spell_number(str::from_utf8(value).ok()?.parse().ok()?, arena)
            }
            Encoding::LevelName => Some(value).filter(|value| parse_decimal(value).is_none())?,
            Encoding::LongId => {
                Some(value).filter(|value| is_canonical(value) || is_long_id(value))?
            }
            Encoding::WideId => {
                Some(value).filter(|value| value.len() >= WIDE_ID_BYTES && is_long_id(value))?
            }
            _ => value,
        };
        match meaning.role {
            Role::Level => {
                let scale = match meaning.encoding {
                    Encoding::SeverityNumber => SEVERITY_SCALE,
                    Encoding::TensNumber => TENS_SCALE,
                    _ => USUAL_SCALE,
                };
                self.level = Some(Level::parse_code(value.trim_ascii(), scale)?);
            }
            Role::TraceId => {
                let carrier = decode_carrier(value, meaning)?;
                self.trace_id = Some(spell_id(carrier.trace_id, arena)?);
                self.carried_span_ids = [carrier.span_id, carrier.parent_span_id];
            }
            Role::RequestId if is_canonical(value) || is_plain_uuid(value) => {
                self.request_id = Some(value)
            }
            Role::RequestId => {
                self.request_id = Some(spell_id(decode_carrier(value, meaning)?.trace_id, arena)?)
            }
            Role::SpanId => self.span_id = Some(spell_id(value, arena)?),
            Role::ParentSpanId => {
                let carried = Carrier::parse_traceparent(value).and_then(|ids| ids.parent_span_id);
                self.parent_span_id = Some(spell_id(carried.unwrap_or(value), arena)?)
            }
            role => self.decode_usual(value, role)?,
        }
        Some(())
    }

    pub(super) fn clear(&mut self, role: Role) {
        match role {
            Role::Time => self.timestamp = None,
            Role::Level => self.level = None,
            Role::Message => self.message = None,
            Role::Service => self.service = None,
            Role::TraceId => (self.trace_id, self.carried_span_ids) = (None, [None; 2]),
            Role::RequestId => self.request_id = None,
            Role::SpanId => (self.span_id, self.carried_span_ids[0]) = (None, None),
            Role::ParentSpanId => (self.parent_span_id, self.carried_span_ids[1]) = (None, None),
            Role::Other => {}
        }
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

/// Whether `value` is a UUID in lower case, with or without its prefix, that is its own spelling.
fn is_plain_uuid(value: &[u8]) -> bool {
    compact_uuid(value.strip_prefix(UUID_PREFIX.as_bytes()).unwrap_or(value))
        .is_some_and(|digits| is_canonical(&digits))
}

/// The IDs in `value`, if it is valid for `meaning` and identifies one request.
fn decode_carrier(value: &[u8], meaning: Meaning) -> Option<Carrier<'_>> {
    match meaning.encoding {
        Encoding::Traceparent => Carrier::parse_traceparent(value),
        Encoding::Carrier => {
            Carrier::parse(value).filter(|carrier| is_protocol_id(carrier.trace_id))
        }
        _ => Carrier::parse(value).filter(|carrier| {
            meaning.priority == priority::CONFIGURED || is_global(carrier.trace_id, meaning.role)
        }),
    }
}
