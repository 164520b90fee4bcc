//! Dates an access line that its writer has buffered. A container's runtime stamps all lines of a flush with that moment.

use crate::fields::record::Record;
use crate::time::clock::Clock;
use crate::time::request_start::is_request_start;
use crate::time::timestamp::{Timestamp, Zone};
use crate::{Field, LineFormat, Micros, Resolution, Role};
use std::ops::Range;

/// From the end of a request to the runtime's time. A shorter delay is the runtime's own, and a longer one is a replay.
const FLUSH_DELAYS: Range<Micros> = 10_000..3_600_000_000;

/// The time and the fields of `record`, if the container's runtime received the line `raw` at `receipt_time`, and that
/// is after the request's end. Envoy's line gets that end, as it would without a buffer. Any other gets its own timestamp.
#[inline(never)]
pub fn find_buffered_time<'a>(
    record: &'a Record<'_>,
    raw: &[u8],
    clock: &mut Clock,
    receipt_time: Micros,
) -> Option<(Micros, Resolution, &'a [Field<'a>])> {
    let fields = record.get_fields();
    let is_own_time = |field: &Field<'_>| match record.format {
        LineFormat::Access => field.name.is_empty() && field.value.len() < 40,
        // Without this field of Envoy's, `start_time` may be a payload's.
        _ if field.name == b"start_time" => record.find_field(b"response_flags").is_some(),
        _ => matches!(field.name, b"time_local" | b"time_iso8601"),
    };
    let (index, timestamp) = fields.iter().enumerate().find_map(|(index, field)| {
        (field.role == Role::Other && is_own_time(field)).then_some(())?;
        Some((index, Timestamp::parse_value(field.value)?))
    })?;
    fields.iter().find(|field| field.name == b"status")?;
    // Envoy dates a request at its start, and nginx at its end. A line of Apache does not show when its request ended.
    let remaining_time = fields.iter().find_map(|field| match field.name {
        b"duration_ms" => (str::from_utf8(field.value).ok()?.parse::<u32>().ok())
            .map(|milliseconds| Micros::from(milliseconds) * 1_000),
        // Apache writes whole seconds, and nginx decimals.
        b"request_time" | b"rt" => {
            let is_whole = matches!(field.value, [b'1'..=b'9', ..])
                && field.value.iter().all(u8::is_ascii_digit);
            (!is_whole).then_some(0)
        }
        _ => None,
    })?;
    let time = (clock.peek_time(timestamp)).filter(|_| timestamp.zone != Zone::Absent)?;
    let end = time + timestamp.resolution.as_micros() + remaining_time;
    FLUSH_DELAYS.contains(&(receipt_time - end)).then(|| {
        if fields[index].name == b"start_time"
            || record.format == LineFormat::Access
                && is_request_start(raw, fields.iter().copied(), fields[index])
        {
            // The start and the duration are both truncated. With the resolution added, the end is not a unit early.
            return (end, timestamp.resolution, fields);
        }
        let fields = record.arena.alloc_slice_copy(fields);
        for field in fields.iter_mut().filter(|field| field.role == Role::Time) {
            field.role = Role::Other;
        }
        fields[index].role = Role::Time;
        (time, timestamp.resolution, &*fields)
    })
}
