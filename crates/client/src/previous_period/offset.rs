//! The distance of `--offset`. Whole days lead to the same local time, also across a change of the clock.

use insitu_model::aggregate::AggregateSpec;
use insitu_query::Micros;
use insitu_query::time::{DAY, HOUR, Window, get_current_time};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};

#[derive(Clone, Debug, PartialEq)]
pub struct PeriodOffset {
    pub(super) length: Micros,
    /// Set if `length` counts in local time.
    zone: Option<TimeZone>,
}

impl PeriodOffset {
    /// Buckets of a `step` such as 45 minutes do not follow the local clock.
    pub(crate) fn new(length: Micros, step: Option<Micros>, zone: &TimeZone) -> PeriodOffset {
        let follows_clock = step.is_none_or(|step| step > HOUR || HOUR % step.max(1) == 0);
        let zone = (length % DAY == 0 && follows_clock).then(|| zone.clone());
        PeriodOffset { length, zone }
    }

    /// The bucket of `spec` that is compared with the one that starts at `earlier`. `None` if that has a local time which
    /// a change of the clock has repeated, or skips in the later period.
    pub(super) fn find_later_bucket(
        &self,
        spec: &AggregateSpec,
        earlier: Micros,
    ) -> Option<Micros> {
        let time = self.move_time(earlier, self.length);
        match spec.step > Some(HOUR) {
            true => spec.get_bucket(time),
            false => (self.subtract_from(time) == earlier).then_some(time),
        }
    }

    /// Whether [`Self::find_later_bucket`] gives `bucket` for some earlier one.
    pub(super) fn has_earlier_bucket(&self, spec: &AggregateSpec, bucket: Micros) -> bool {
        self.find_later_bucket(spec, self.subtract_from(bucket)) == Some(bucket)
    }

    pub(super) fn subtract_from(&self, time: Micros) -> Micros {
        self.move_time(time, -self.length)
    }

    fn move_time(&self, time: Micros, distance: Micros) -> Micros {
        let move_locally = |zone: &TimeZone| {
            let local = zone.to_datetime(Timestamp::from_microsecond(time).ok()?);
            let moved = local
                .checked_add(SignedDuration::from_micros(distance))
                .ok()?;
            Some(zone.to_timestamp(moved).ok()?.as_microsecond())
        };
        (self.zone.as_ref().and_then(move_locally)).unwrap_or(time.saturating_add(distance))
    }

    /// Gives `spec` the buckets of the earlier `window`.
    pub(super) fn shift_buckets(&self, spec: &mut AggregateSpec, window: Window) {
        let Some(zone) = &self.zone else {
            return spec.shift_buckets(self.length);
        };
        spec.align_buckets(zone, window, get_current_time());
        // Only the local bounds move, and the changes of the clock stay.
        for entry in &mut spec.utc_offsets {
            entry.since = entry.since.saturating_add(self.length);
        }
        spec.shift_buckets(self.length);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_query::time::MINUTE;

    #[test]
    fn each_bucket_has_an_earlier_one_at_its_local_time() {
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        for change in ["2025-03-30T01:00:00Z", "2025-10-26T01:00:00Z"] {
            let change = change.parse::<Timestamp>().unwrap().as_microsecond();
            let window = Window::at(change).widen(9 * DAY, 9 * DAY);
            let steps = [10 * MINUTE, HOUR, 5 * HOUR, DAY, 7 * DAY];
            for (step, length) in steps.into_iter().flat_map(|it| [(it, DAY), (it, 7 * DAY)]) {
                let offset = PeriodOffset::new(length, Some(step), &zone);
                let mut spec = AggregateSpec {
                    step: Some(step),
                    ..AggregateSpec::default()
                };
                spec.align_buckets(&zone, window, window.until);
                let mut earlier_spec = spec.clone();
                offset.shift_buckets(&mut earlier_spec, window.widen(length, -length));
                for time in (window.since..window.until).step_by(30 * MINUTE as usize) {
                    let bucket = spec.get_bucket(time).unwrap();
                    let earlier = earlier_spec
                        .get_bucket(offset.subtract_from(bucket))
                        .unwrap();
                    let is_near_change = |time: &Micros| time.abs_diff(change) <= HOUR as u64;
                    match offset.has_earlier_bucket(&spec, bucket) {
                        true => assert_eq!(offset.find_later_bucket(&spec, earlier), Some(bucket)),
                        false => {
                            assert!(step <= HOUR && [bucket, earlier].iter().any(is_near_change))
                        }
                    }
                }
            }
        }
    }
}
