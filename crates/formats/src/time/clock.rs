//! Turns written timestamps into UTC, supplying the year, date or zone that they leave out.

use crate::framing::message_lines::MessageEnd;
use crate::structured::delimited::Columns;
use crate::tables::times::ABBREVIATIONS;
use crate::time::layout::TimeLayout;
use crate::time::repeated_hour::{FirstPass, Readings};
use crate::time::review::TimeEvidence;
use crate::time::timestamp::{
    Date, MICROS_PER_DAY, MICROS_PER_SECOND, Timestamp, Zone, count_days,
};
use crate::{Format, Micros, Resolution, TimeSource};
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// How far after its file's modification time an event may be: time zones and clock errors.
const FUTURE_TOLERANCE_DAYS: i32 = 7;
/// A copy can have a modification time before its last lines. Up to this far, that is more likely than a file
/// whose lines are nearly a year older than its last.
const STALE_MODIFIED_DAYS: i32 = 90;
/// How far a line's date may be from the date in the name of its file, which may be a monthly one.
const MAX_FILE_DATE_DISTANCE: u32 = 32;
/// In a file with long pauses and without years, a date that is further before the previous one is in the next year.
pub const MAX_DAYS_BACK: i32 = 32;
const CACHED_DATE_COUNT: usize = 32;
const MICROS_PER_MINUTE: Micros = 60 * MICROS_PER_SECOND;

/// What a frame's time and columns can depend on. The default is the state at the start of a file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadState {
    previous: Option<PreviousTime>,
    /// Of the event of `previous`.
    first_pass: FirstPass,
    assumed_start: Option<Micros>,
    year_start: Option<YearStart>,
    /// The first timestamp is in the second pass of an hour that daylight saving repeats.
    pub starts_in_second_pass: bool,
    pub(crate) message_end: MessageEnd,
    /// The time of the last event of a frame that the size limit may have ended, while the rest of such an event can follow.
    pub(crate) cut_time: Option<Micros>,
    /// Those of the last header, unless they are the file's initial ones.
    pub(crate) columns: Option<Arc<Columns>>,
}

/// How a file without years is dated from its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct YearStart {
    /// Of the first event.
    pub time: Micros,
    /// A step back of over [`MAX_DAYS_BACK`] is a pause. Otherwise each date is the one nearest to the previous.
    pub has_long_pauses: bool,
}

impl ReadState {
    /// The state at the start of a file. With `assumed_start`, a time of day counts as a timestamp although no
    /// line has a date: the first one is dated from an hour before `assumed_start` to 23 hours after it.
    pub fn new(assumed_start: Option<Micros>) -> ReadState {
        let (resolution, is_date_assumed) = (Resolution::Second, true);
        let create = |time| PreviousTime {
            time,
            written_resolution: resolution,
            layout: None,
            resolution,
            is_date_assumed,
            is_zone_assumed: false,
            is_year_assumed: false,
        };
        ReadState {
            previous: assumed_start.map(create),
            assumed_start,
            ..ReadState::default()
        }
    }

    /// With `year_start`, a date without a year follows from the previous event, and is not long before
    /// `year_start`. Without it, the modification time decides the year.
    pub fn with_year_start(self, year_start: Option<YearStart>) -> ReadState {
        ReadState { year_start, ..self }
    }

    pub fn get_year_start(&self) -> Option<YearStart> {
        self.year_start
    }

    /// See [`crate::Event::columns`].
    pub fn get_columns(&self) -> Option<&Arc<Columns>> {
        self.columns.as_ref()
    }

    /// Whether the last timestamp has a day and a month, but no year.
    pub fn is_year_assumed(&self) -> bool {
        self.previous
            .is_some_and(|previous| previous.is_year_assumed)
    }

    /// The state at the start of a file with only times of day, if they span less than the day before `modified`.
    pub fn assume_last_day(modified: Micros) -> ReadState {
        ReadState::new(Some(modified - MICROS_PER_DAY * 22 / 24))
    }

    pub fn get_assumed_start(&self) -> Option<Micros> {
        self.assumed_start
    }

    /// Whether the last timestamp takes its date from the assumed start, because no line so far has had one.
    pub fn is_date_assumed(&self) -> bool {
        self.previous
            .is_some_and(|previous| previous.is_date_assumed)
    }

    /// Whether the last timestamp takes its zone from the source, or has an abbreviation with several meanings.
    pub fn is_zone_assumed(&self) -> bool {
        self.previous
            .is_some_and(|previous| previous.is_zone_assumed)
    }

    /// The time of the last event with a timestamp.
    pub fn get_time(&self) -> Option<Micros> {
        self.previous.map(|previous| previous.time)
    }
}

/// The last event with a timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct PreviousTime {
    time: Micros,
    written_resolution: Resolution,
    layout: Option<TimeLayout>,
    resolution: Resolution,
    is_date_assumed: bool,
    is_zone_assumed: bool,
    is_year_assumed: bool,
}

/// The order of the numbers in a date such as `03/04/05`.
#[derive(Clone, Copy, Debug)]
pub enum DateOrder {
    YearMonthDay,
    MonthDayYear,
    DayMonthYear,
}

pub struct Clock {
    zone: TimeZone,
    pub(super) has_configured_zone: bool,
    date_order: Option<DateOrder>,
    pub(crate) modified: Micros,
    /// The date in the file's name, in days since the epoch.
    file_date: Option<i32>,
    /// Direct-mapped: dates without a year, and their days since the epoch.
    cached_dates: [(Date, Option<i32>); CACHED_DATE_COUNT],
    pub state: ReadState,
    /// Some timestamp had several readings, so its time may depend on the timestamps before it.
    pub has_used_context: bool,
    /// A local minute, and the zone's offsets for its first and second occurrence.
    cached_offsets: (Micros, [Micros; 2]),
    pub(super) evidence: TimeEvidence,
    /// The file has two loggers, and both start their records with their time.
    pub(super) loggers_start_with_time: bool,
    /// See [`TimeEvidence::get_review_distance`]. It is 0 until [`Clock::finish_review`] has cleared a [`FirstPass`].
    review_distance: u64,
    /// For the next event: its [`ReadState::first_pass`], and its time in the second pass if it may be in that.
    pass: (FirstPass, Option<Micros>),
}

impl Clock {
    pub fn new(format: &Format, modified: Micros, state: ReadState) -> Clock {
        let layout = &format.context.layout;
        Clock {
            evidence: layout.time_evidence.clone(),
            loggers_start_with_time: layout.prevalent_names.has_second_leading_time(),
            review_distance: match state.first_pass {
                FirstPass::Decided => layout.time_evidence.get_review_distance(),
                _ => 0,
            },
            pass: Default::default(),
            zone: format.get_zone(),
            has_configured_zone: format.has_configured_zone(),
            date_order: format.date_order,
            modified,
            file_date: format.file_date.and_then(|date| {
                count_days(date.year() as u32, date.month() as u32, date.day() as u32)
            }),
            cached_dates: [(Date::Absent, None); CACHED_DATE_COUNT],
            state,
            has_used_context: false,
            cached_offsets: (Micros::MIN, [0; 2]),
        }
    }

    /// `timestamp` of the next event, with its time in UTC.
    #[inline]
    pub fn convert(&mut self, timestamp: Timestamp) -> Option<(Timestamp, Micros)> {
        Some((timestamp, self.convert_to_utc(timestamp)?))
    }

    /// The time of `timestamp`, which is not the next event's own.
    pub(crate) fn peek_time(&mut self, timestamp: Timestamp) -> Option<Micros> {
        let pass = self.pass;
        let time = self.convert_to_utc(timestamp);
        self.pass = pass;
        time
    }

    /// Whether `time`, the result of [`Self::convert`], needs [`crate::time::review::review_time`].
    #[inline]
    pub fn needs_review(&self, time: Micros) -> bool {
        let is_near = |previous: Micros| previous.abs_diff(time) < self.review_distance;
        !self.state.get_time().is_some_and(is_near)
    }

    /// Ends the review of an event. Returns its other reading, if it may be in either pass of a repeated hour.
    pub(crate) fn finish_review(&mut self) -> Option<Micros> {
        let (first_pass, other_time) = std::mem::take(&mut self.pass);
        self.state.first_pass = first_pass;
        self.review_distance = match first_pass {
            FirstPass::Decided => self.evidence.get_review_distance(),
            _ => 0,
        };
        other_time
    }

    /// Replaces the time that the next events inherit and are compared with.
    pub fn set_reference_time(&mut self, time: Micros) {
        if let Some(previous) = &mut self.state.previous {
            previous.time = time;
        }
    }

    /// The time of the next event, whose timestamp [`Self::convert`] has turned into `own`.
    #[inline]
    pub fn advance(
        &mut self,
        own: Option<(Timestamp, Micros)>,
        layout: Option<TimeLayout>,
    ) -> (Micros, Resolution, TimeSource) {
        match (own, self.state.previous) {
            (Some((timestamp, time)), previous) => {
                // Loggers trim trailing zeros, so one timestamp alone can understate the resolution.
                // Another logger's fraction says nothing about this one.
                let other = previous.filter(|other| layout.is_some() && other.layout == layout);
                let resolution = match (timestamp.resolution, other.map(|it| it.written_resolution))
                {
                    (Resolution::Second, Some(other))
                    | (_, Some(other @ Resolution::Microsecond)) => other,
                    (written, _) => written,
                };
                self.state.previous = Some(PreviousTime {
                    time,
                    written_resolution: timestamp.resolution,
                    layout,
                    resolution,
                    is_date_assumed: self.state.is_date_assumed() && timestamp.date == Date::Absent,
                    is_zone_assumed: timestamp.zone.is_assumed(),
                    is_year_assumed: matches!(timestamp.date, Date::WithoutYear { .. }),
                });
                (time, resolution, TimeSource::Own)
            }
            (None, Some(previous)) => {
                let resolution = previous.resolution.widen(0, Resolution::MAX_INHERITED_AGE);
                (previous.time, resolution, TimeSource::Previous)
            }
            (None, None) => (self.modified, Resolution::Second, TimeSource::Modified),
        }
    }

    /// Whether the order of day and month in `timestamp` has to be inferred.
    #[inline]
    pub fn is_date_ambiguous(&self, timestamp: Option<Timestamp>) -> bool {
        matches!(
            timestamp,
            Some(Timestamp {
                date: Date::Ambiguous(_),
                ..
            })
        ) && self.date_order.is_none()
    }

    #[inline]
    fn convert_to_utc(&mut self, timestamp: Timestamp) -> Option<Micros> {
        let days = match timestamp.date {
            Date::Days(days) => days,
            date => {
                self.has_used_context |=
                    !matches!(date, Date::WithoutYear { .. }) || self.state.year_start.is_some();
                self.infer_days(date, timestamp.time_of_day)?
            }
        };
        let local = Micros::from(days) * MICROS_PER_DAY + timestamp.time_of_day;
        Some(match timestamp.zone {
            Zone::Offset(seconds) | Zone::Inferred(seconds) => {
                local - Micros::from(seconds) * MICROS_PER_SECOND
            }
            Zone::Standard(seconds) => self.apply_standard_offset(local, seconds),
            Zone::Abbreviation(index) => self.apply_abbreviation(local, usize::from(index)),
            Zone::Absent => self.apply_zone(local),
        })
    }

    fn infer_days(&mut self, date: Date, time_of_day: Micros) -> Option<i32> {
        let previous = self.state.previous.map(|previous| previous.time);
        let last_day = (self.modified / MICROS_PER_DAY) as i32 + FUTURE_TOLERANCE_DAYS;
        match date {
            Date::Days(days) => Some(days),
            Date::WithoutYear { month, day } if let Some(start) = self.state.year_start => {
                let previous_day = (previous.unwrap_or(start.time) / MICROS_PER_DAY) as i32;
                let first_day = (start.time / MICROS_PER_DAY) as i32 - FUTURE_TOLERANCE_DAYS;
                let candidates =
                    list_candidate_days(previous_day, month, day).filter(|&days| days >= first_day);
                // A pause does not end after the file's last write.
                let is_after_pause = |days: &i32| {
                    start.has_long_pauses
                        && (previous_day - MAX_DAYS_BACK..=last_day).contains(days)
                };
                candidates.min_by_key(|days| (!is_after_pause(days), days.abs_diff(previous_day)))
            }
            Date::WithoutYear { month, day } => {
                let index = usize::from(month + day) % CACHED_DATE_COUNT;
                if self.cached_dates[index].0 != date {
                    self.cached_dates[index] = (date, self.infer_year(month, day));
                }
                self.cached_dates[index].1
            }
            Date::Ambiguous(readings) => {
                let readings = readings.map(|days| (days > 0).then_some(i32::from(days)));
                let to_days = |time: Micros| (time / MICROS_PER_DAY) as i32;
                let reference = previous
                    .map(to_days)
                    .or(self.file_date)
                    .unwrap_or(to_days(self.modified));
                let rank = |&days: &i32| (days > last_day, days.abs_diff(reference));
                let configured = self.date_order.and_then(|order| readings[order as usize]);
                configured.or_else(|| readings.into_iter().flatten().min_by_key(rank))
            }
            Date::Absent => {
                let offset = Micros::from(self.zone.to_offset(to_instant(previous?)).seconds());
                let previous_local = previous? + offset * MICROS_PER_SECOND;
                // Up to an hour back is reordering; more is the next day.
                Some(
                    ((previous_local - time_of_day + MICROS_PER_DAY * 23 / 24) / MICROS_PER_DAY)
                        as i32,
                )
            }
        }
    }

    /// The day that is next to the modification time, or else near the date in the file's name, or else the last that
    /// is not long after the modification time and not in the future.
    #[cold]
    fn infer_year(&self, month: u8, day: u8) -> Option<i32> {
        let list_candidates = |reference| list_candidate_days(reference, month, day);
        let find_near = |reference: i32, max_distance: u32| {
            list_candidates(reference).find(|days| days.abs_diff(reference) <= max_distance)
        };
        let modified_day = (self.modified / MICROS_PER_DAY) as i32;
        let get_today = || (jiff::Timestamp::now().as_microsecond() / MICROS_PER_DAY) as i32;
        let is_plausible = |&days: &i32| {
            days <= modified_day + FUTURE_TOLERANCE_DAYS
                || days <= modified_day + STALE_MODIFIED_DAYS && days <= get_today()
        };
        find_near(modified_day, 1)
            .or_else(|| find_near(self.file_date?, MAX_FILE_DATE_DISTANCE))
            .or_else(|| list_candidates(modified_day).find(is_plausible))
    }

    fn apply_zone(&mut self, local: Micros) -> Micros {
        let [first, second] = self.get_offsets(local).map(|offset| local - offset);
        match first == second {
            true => first,
            false => self.choose_pass(first, second),
        }
    }

    /// Chooses between the two readings of a time in the hour that daylight saving repeats.
    #[cold]
    fn choose_pass(&mut self, first: Micros, second: Micros) -> Micros {
        self.has_used_context = true;
        let Some(previous) = self.state.previous else {
            return [first, second][usize::from(self.state.starts_in_second_pass)];
        };
        let get_offset = |time| self.zone.to_offset(to_instant(time));
        let readings = Readings {
            first,
            second,
            previous_time: previous.time,
            is_previous_in_second_pass: get_offset(previous.time) == get_offset(second),
            starts_in_second_pass: self.state.starts_in_second_pass,
        };
        let Some(first_pass) = readings.choose_first(self.state.first_pass) else {
            return second;
        };
        // No line is later than the file's last write, and an assumed start is no event.
        let is_undecided = matches!(first_pass, FirstPass::Undecided(_))
            && second <= self.modified + MICROS_PER_MINUTE
            && !previous.is_date_assumed;
        (self.pass, self.review_distance) = ((first_pass, is_undecided.then_some(second)), 0);
        first
    }

    fn apply_abbreviation(&mut self, local: Micros, index: usize) -> Micros {
        let (name, usual_minutes) = ABBREVIATIONS[index];
        let candidates = self.get_offsets(local).map(|offset| local - offset);
        let is_named =
            |&time: &Micros| self.zone.to_offset_info(to_instant(time)).abbreviation() == name;
        candidates
            .into_iter()
            .find(is_named)
            .unwrap_or(local - Micros::from(usual_minutes) * MICROS_PER_MINUTE)
    }

    /// Adds the hour of daylight saving if the source's zone has it at `local`, and `seconds` is its standard offset.
    #[cold]
    fn apply_standard_offset(&mut self, local: Micros, seconds: i32) -> Micros {
        let standard_offset = Micros::from(seconds) * MICROS_PER_SECOND;
        let summer_offset = standard_offset + 60 * MICROS_PER_MINUTE;
        let is_summer = self.get_offsets(local) == [summer_offset; 2]
            && (self.zone.to_offset_info(to_instant(local - summer_offset)))
                .dst()
                .is_dst();
        local
            - if is_summer {
                summer_offset
            } else {
                standard_offset
            }
    }

    fn get_offsets(&mut self, local: Micros) -> [Micros; 2] {
        let minute = local / MICROS_PER_MINUTE;
        if self.cached_offsets.0 != minute {
            let datetime = Offset::UTC.to_datetime(to_instant(local));
            let offsets = match self.zone.to_ambiguous_timestamp(datetime).offset() {
                AmbiguousOffset::Unambiguous { offset }
                | AmbiguousOffset::Gap { before: offset, .. } => [offset; 2],
                AmbiguousOffset::Fold { before, after } => [before, after],
            };
            self.cached_offsets = (
                minute,
                offsets.map(|offset| Micros::from(offset.seconds()) * MICROS_PER_SECOND),
            );
        }
        self.cached_offsets.1
    }
}

/// The days with `month` and `day` from the year after that of the day `reference` backwards.
fn list_candidate_days(reference: i32, month: u8, day: u8) -> impl Iterator<Item = i32> {
    let year = Offset::UTC
        .to_datetime(to_instant(Micros::from(reference) * MICROS_PER_DAY))
        .year()
        .max(1970) as u32;
    // Eight years back reach a 29 February.
    (year - 8..=year + 1)
        .rev()
        .filter_map(move |year| count_days(year, month.into(), day.into()))
}

fn to_instant(time: Micros) -> jiff::Timestamp {
    jiff::Timestamp::from_microsecond(time).unwrap_or_default()
}
