//! Compares the time of a record inside a syslog line with the header's. The record may be a logger's that waited in a
//! buffer, or a payload that the program has printed.

use crate::fields::rank::priority;
use crate::fields::record::Record;
use crate::text::header::{Header, HeaderRules};
use crate::text::inner_record::{has_same_day, has_same_time_of_day};
use crate::time::clock::Clock;
use crate::time::timestamp::{MICROS_PER_SECOND, Timestamp, Zone};
use crate::{Micros, Reading, Role};

/// The longest delay between a logger and syslog that leaves the record's time decided.
const MAX_USUAL_DELAY: u64 = 60 * MICROS_PER_SECOND as u64;

/// Marks the syslog line `text` if a field supplies its time, and the header states another. `own` is the result of
/// [`Clock::convert`].
#[inline(always)]
pub fn compare_syslog_time(
    record: &mut Record<'_>,
    text: &[u8],
    clock: &mut Clock,
    own: (Timestamp, Micros),
) {
    let mut fields = record.get_fields().iter();
    if let Some(index) = fields.position(|field| field.role == Role::Time)
        && !record.get_fields()[index].name.is_empty()
        && record.envelope.is_none()
    {
        mark_header_time(record, index, text, clock, own);
    }
}

#[inline(never)]
fn mark_header_time(
    record: &mut Record<'_>,
    field_index: usize,
    text: &[u8],
    clock: &mut Clock,
    (inner, time): (Timestamp, Micros),
) {
    let Some((outer, _)) = Header::parse_time(text, HeaderRules::default()) else {
        return;
    };
    let lacks_zone = inner.zone == Zone::Absent || outer.zone == Zone::Absent;
    if lacks_zone && has_same_time_of_day(inner, outer) && has_same_day(inner, outer) {
        return;
    }
    let name = record.get_fields()[field_index].name;
    if let Some(header_time) = clock.peek_time(outer)
        && header_time.abs_diff(time) > MAX_USUAL_DELAY
        && record.names.look_up(name).meaning.priority != priority::CONFIGURED
    {
        record.mark_undecided(Reading::Time(header_time), Some("fields.time"));
    }
}
