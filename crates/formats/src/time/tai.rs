//! TAI64N labels. daemontools and runit write Unix time plus 10 s, and s6 adds the leap seconds since 1972.

use crate::text::inner_time::find_first_timestamp;
use crate::time::suffix::SuffixRules;
use crate::time::timestamp::{MICROS_PER_SECOND, Timestamp};

const LABEL_BYTES: usize = 25;
/// From 1972 to 2017, when the last one was inserted.
const LEAP_SECOND_COUNT: i64 = 27;
/// Every civil offset is a multiple of this.
const ZONE_STEP_SECONDS: i64 = 900;

/// The decimal form and the length of the label that `text` starts with.
pub fn convert_tai64n(text: &[u8], is_true_tai: bool) -> Option<(String, usize)> {
    let epoch_label = (1 << 62) + 10 + u64::from(is_true_tai) * LEAP_SECOND_COUNT as u64;
    let label = u128::from_str_radix(str::from_utf8(text.get(1..LABEL_BYTES)?).ok()?, 16).ok()?;
    let seconds = ((label >> 32) as u64).checked_sub(epoch_label)?;
    Some((format!("{seconds}.{:09}", label as u32), LABEL_BYTES))
}

/// Whether most of the labels that start `lines` and precede a timestamp are ahead of that by the leap seconds.
pub fn has_true_tai(lines: &[&[u8]]) -> bool {
    let measure_lead = |line: &&[u8]| {
        line.starts_with(b"@4").then_some(())?;
        let (label, _) = Timestamp::parse_rare_epoch(line, false)?;
        let (own, _) = find_first_timestamp(line, LABEL_BYTES, SuffixRules::default())?;
        let seconds = (label.time_of_day - own.time_of_day).div_euclid(MICROS_PER_SECOND);
        Some(seconds.rem_euclid(ZONE_STEP_SECONDS))
    };
    let count_vote = |lead| match lead - LEAP_SECOND_COUNT {
        -1..=1 => 1,
        _ => -1,
    };
    lines
        .iter()
        .filter_map(measure_lead)
        .map(count_vote)
        .sum::<i32>()
        > 0
}
