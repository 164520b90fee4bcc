//! Tells the timestamps of events in a file's head from the dates and numbers that equal output can mention.

use super::{Fingerprint, HEAD_LENGTH};
use foldhash::HashSet;
use regex::bytes::Regex;
use std::cell::LazyCell;
use std::ops::Range;
use std::sync::LazyLock;

const DAY_SECONDS: i64 = 86_400;
/// How long before its file's modification time a number is a recent epoch time, in seconds.
const EPOCH_AGES: Range<i64> = -2 * DAY_SECONDS..366 * DAY_SECONDS;
/// The same for a number that is an epoch time without further evidence.
const CURRENT_EPOCH_AGES: Range<i64> = -60..600;
/// The differences between the epoch times of two consecutive events, in seconds.
const EPOCH_STEPS: Range<i64> = -600..32 * DAY_SECONDS;
/// The largest difference between an event's timestamp and its write time, in seconds.
const MAX_WRITE_DELAY: i64 = 10;
/// Each zone's offset from UTC is a multiple of the first and at most the second, in seconds.
const ZONE_OFFSET_STEP: i64 = 15 * 60;
const MAX_ZONE_OFFSET: i64 = 14 * 3600;

/// From 2008 to 2039.
static EPOCH_TIME: LazyLock<Regex> =
    LazyLock::new(|| compile_regex(r"^(?:1[2-9]|2[01])\d{8}(?:\d{3}){0,3}$"));

fn compile_regex(pattern: &str) -> Regex {
    Regex::new(&format!("(?-u){pattern}")).expect("the pattern is valid")
}

/// A line of the head that has a timestamp.
struct TimedLine<'a> {
    /// The line's text before its time of day, compact date or epoch time.
    prefix: &'a [u8],
    time: &'a [u8],
    /// The line's end in the head.
    end: usize,
}

impl Fingerprint {
    /// Whether the first line with a time, or a line before it, has a date.
    pub fn has_date(&self) -> bool {
        static DATE: LazyLock<Regex> = LazyLock::new(|| {
            let month = "(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*";
            let pattern = format!(
                r"(?-u)\d{{4}}[-/.]\d\d?[-/.]\d|\d[-/]\d\d?[-/]\d\d|\d\.\d\d\.(?:\d{{4}}|\d\d \d\d:)|(?:19|20)\d\d[01]\d[0-3]\d|\d{{10}}|\d{{4,6}} \d\d:\d\d|\b{month}[ /-]+\d"
            );
            Regex::new(&pattern).expect("the pattern is valid")
        });
        self.find_timed_line(0)
            .is_some_and(|line| DATE.is_match(&self.head[..line.end]))
    }

    /// Whether the content has dated events, and not only a banner with the time of a build.
    pub fn is_distinctive(&self) -> bool {
        let has_second_time = |end: usize| self.find_timed_line(end).is_some();
        let is_long_record = |end: usize| end == HEAD_LENGTH || self.head.starts_with(b"{");
        self.has_date()
            && (self.prefix_hash.is_some()
                || self
                    .find_timed_line(0)
                    .is_some_and(|line| has_second_time(line.end) || is_long_record(line.end)))
    }

    /// Whether the content is a short text in which each time has a label of its own, as a banner's build and commit dates
    /// do. Events that end with their time differ in that every line has one.
    pub fn may_be_banner(&self) -> bool {
        self.list_labelled_lines()
            .is_some_and(|lines| may_form_banner(&lines, &self.head))
    }

    /// Whether `text`, the start of this content, at most mentions times: each follows words of its own, and none is
    /// one of `write_times`, which are microseconds since the Unix epoch.
    pub fn lacks_event_times(&self, text: &[u8], write_times: &[i64]) -> bool {
        static DATE_WORDS: LazyLock<Regex> = LazyLock::new(|| {
            compile_regex(
                r"(?i)^(?:mon|tue|wed|thu|fri|sat|sun)?(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)?t?$",
            )
        });
        static TIME_FIELD: LazyLock<Regex> =
            LazyLock::new(|| compile_regex(r"^\{|(?i)\b(?:time(?:stamp)?|ts?)="));
        let mut labels = HashSet::default();
        let lines: Option<Vec<_>> =
            std::iter::successors(self.find_timed_line_in(text, 0), |line| {
                self.find_timed_line_in(text, line.end)
            })
            .map(|line| {
                let label = get_label(line.prefix);
                let is_event = DATE_WORDS.is_match(&label)
                    || TIME_FIELD.is_match(line.prefix)
                    || write_times
                        .iter()
                        .any(|&time| line.matches_write_time(time));
                (!is_event && labels.insert(label)).then_some(line)
            })
            .collect();
        lines.is_some_and(|lines| may_form_banner(&lines, text))
    }

    /// Whether the content is a short text whose only times are those of a program's build.
    pub(super) fn has_only_build_times(&self) -> bool {
        self.list_labelled_lines()
            .is_some_and(|lines| lines.iter().all(TimedLine::has_build_time))
    }

    /// The lines with a timestamp, if the content is a short text and they all have different labels.
    fn list_labelled_lines(&self) -> Option<Vec<TimedLine<'_>>> {
        if !self.is_short_text() || self.head.starts_with(b"{") {
            return None;
        }
        let mut labels = HashSet::default();
        std::iter::successors(self.find_timed_line(0), |line| {
            self.find_timed_line(line.end)
        })
        .map(|line| labels.insert(get_label(line.prefix)).then_some(line))
        .collect()
    }

    /// The first one from `offset` in the head. Unlike in [`super::find_timed_line_end`], on which IDs depend, a long
    /// number must be a compact date or an epoch time.
    fn find_timed_line(&self, offset: usize) -> Option<TimedLine<'_>> {
        self.find_timed_line_in(&self.head, offset)
    }

    /// `head` is a start of this content, of any length.
    fn find_timed_line_in<'a>(&self, head: &'a [u8], offset: usize) -> Option<TimedLine<'a>> {
        static CANDIDATE: LazyLock<Regex> =
            LazyLock::new(|| compile_regex(r"\d\d:\d\d:\d\d|\d{10,}|20\d{6}T\d{6}"));
        static LINE_REST: LazyLock<Regex> = LazyLock::new(|| compile_regex(r"[^\r\n]*\r?\n?"));
        let text = &head[offset..];
        let is_advancing = LazyCell::new(|| has_advancing_epoch_times(head));
        CANDIDATE.find_iter(text).find_map(|candidate| {
            let prefix = text[..candidate.start()]
                .rsplit(|&byte| byte == b'\n')
                .next()?;
            self.is_timestamp(
                prefix,
                candidate.as_bytes(),
                &text[candidate.end()..],
                || *is_advancing,
            )
            .then_some(())?;
            let end = offset + LINE_REST.find_at(text, candidate.end())?.end();
            let time = candidate.as_bytes();
            Some(TimedLine { prefix, time, end })
        })
    }

    /// `prefix` precedes `candidate` in its line, and `suffix` follows it.
    ///
    /// A number that is not the current time needs the position of a timestamp and a recent value. A timestamp's notation,
    /// or numbers that advance like a clock, can replace one of the two.
    fn is_timestamp(
        &self,
        prefix: &[u8],
        candidate: &[u8],
        suffix: &[u8],
        is_advancing: impl Fn() -> bool,
    ) -> bool {
        static TIME_OF_DAY: LazyLock<Regex> = LazyLock::new(|| {
            compile_regex(r":|^(?:20\d\d|2\d)(?:0[1-9]|1[0-2])[0-3]\d[0-2]\d[0-5]\d")
        });
        // These times count only on a line that has a long number too, since instances share a minute.
        static OTHER_TIME: LazyLock<Regex> = LazyLock::new(|| {
            compile_regex(r"^\[?(?:\d{4}[-/.]\d\d[-/.]\d\d[ T]\d\d:\d\d|@40000000)")
        });
        let is_epoch_time = || {
            let seconds = parse_digits(&candidate[..10]);
            let is_size = candidate.len() == 10 && seconds % (64 << 10) == 0;
            let age = self.stamp.modified / 1_000_000_000 - seconds;
            let has_notation = ends_with_time_field(prefix)
                || matches!(suffix, [b']', ..] | [b'.', b'0'..=b'9', ..]);
            let has_two_signs = match (precedes_timestamp(prefix), EPOCH_AGES.contains(&age)) {
                (true, true) => true,
                (false, false) => false,
                _ => has_notation || is_advancing(),
            };
            !is_size && (has_two_signs || CURRENT_EPOCH_AGES.contains(&age))
        };
        TIME_OF_DAY.is_match(candidate)
            || (EPOCH_TIME.is_match(candidate) && is_epoch_time())
            || (candidate.contains(&b'T') && precedes_timestamp(prefix))
            || OTHER_TIME.is_match(&[prefix, candidate].concat())
    }
}

/// Whether loggers write their timestamp after `prefix`: it has no word but a level, or ends with the name of a time field.
fn precedes_timestamp(prefix: &[u8]) -> bool {
    ends_with_time_field(prefix) || get_label(prefix).is_empty()
}

fn ends_with_time_field(prefix: &[u8]) -> bool {
    static FIELD_NAME: LazyLock<Regex> = LazyLock::new(|| {
        compile_regex(
            r"(?i:(?:time|stamp|date|epoch|millis)\w*|(?:\b|_)(?:ts?|at|when|created|audit))\W+$",
        )
    });
    FIELD_NAME.is_match(prefix)
}

fn parse_digits(digits: &[u8]) -> i64 {
    String::from_utf8_lossy(digits).parse().unwrap_or(0)
}

/// Whether the first possible epoch times of the lines of `text` increase as the times of events do.
fn has_advancing_epoch_times(text: &[u8]) -> bool {
    let times = Vec::from_iter(text.split(|&byte| byte == b'\n').filter_map(|line| {
        let mut numbers = line.split(|byte| !byte.is_ascii_digit());
        let number = numbers.find(|number| number.len() >= 10 && EPOCH_TIME.is_match(number))?;
        Some((parse_digits(&number[..10]), number))
    }));
    times.first() < times.iter().max()
        && (times.windows(2)).all(|pair| EPOCH_STEPS.contains(&(pair[1].0 - pair[0].0)))
}

/// `lines` are those of `text` that have a time, each with another label.
fn may_form_banner(lines: &[TimedLine<'_>], text: &[u8]) -> bool {
    let are_events = match lines {
        [] | [_] => false,
        [first, second] => first.list_date_digits().eq(second.list_date_digits()),
        _ => true,
    };
    !are_events
        || lines.len() < memchr::memchr_iter(b'\n', text).count()
        || lines.iter().any(TimedLine::has_build_time)
}

/// A date and a time of day in an unknown zone, as seconds since the Unix epoch if that zone is UTC.
#[derive(Clone, Copy)]
pub(crate) struct LocalTime(i64);

impl LocalTime {
    /// The last time in `text` that starts a line and has a logger's fraction of a second, which listings of files lack.
    pub fn find_last(text: &[u8]) -> Option<LocalTime> {
        static EVENT_START: LazyLock<Regex> = LazyLock::new(|| {
            compile_regex(
                r#"\n(?:\[?[A-Z]{4,7}\]? +)?(?:\[|\{"@?t\w+": ?")?\d{4}.{15}[.,]\d{3,6}\D"#,
            )
        });
        LocalTime::find_first(EVENT_START.find_iter(text).last()?.as_bytes())
    }

    /// The first time in `text` after a date that starts with its year.
    fn find_first(text: &[u8]) -> Option<LocalTime> {
        static DATE_TIME: LazyLock<Regex> =
            LazyLock::new(|| compile_regex(r"(\d{4})[-/.](\d\d)[-/.](\d\d)[ T](\d\d:\d\d:\d\d)"));
        let mut iso_text = Vec::new();
        (DATE_TIME.captures(text)?).expand(b"$1-$2-${3}T${4}Z", &mut iso_text);
        let time: jiff::Timestamp = str::from_utf8(&iso_text).ok()?.parse().ok()?;
        Some(LocalTime(time.as_second()))
    }

    /// Whether this is `write_time`, in microseconds since the Unix epoch, in some zone.
    pub fn matches(self, write_time: i64) -> bool {
        let offset = self.0 - write_time / 1_000_000;
        offset.abs() <= MAX_ZONE_OFFSET + MAX_WRITE_DELAY && is_near_zone_step(offset)
    }
}

fn is_near_zone_step(seconds: i64) -> bool {
    (seconds + MAX_WRITE_DELAY).rem_euclid(ZONE_OFFSET_STEP) <= 2 * MAX_WRITE_DELAY
}

/// The letters of `prefix` without its level.
fn get_label(prefix: &[u8]) -> Vec<u8> {
    static LEVEL: LazyLock<Regex> = LazyLock::new(|| {
        compile_regex(
            r"(?i)\b(?:trace|debug|info|notice|warn(?:ing)?|err(?:or)?|crit(?:ical)?|fatal|severe)\b|^\W*[A-Z](?:\W|\d)",
        )
    });
    let mut label = LEVEL.replace_all(prefix, b"").into_owned();
    label.retain(u8::is_ascii_alphabetic);
    label
}

impl TimedLine<'_> {
    /// Whether this line's time can be `write_time`, in microseconds since the Unix epoch, in some zone.
    fn matches_write_time(&self, write_time: i64) -> bool {
        if let Some(time) = LocalTime::find_first(&[self.prefix, self.time].concat()) {
            return time.matches(write_time);
        }
        let parts = self.time.split(|&byte| byte == b':');
        let seconds = parts.fold(0, |sum, part| {
            sum * 60 + parse_digits(&part[..part.len().min(10)])
        });
        is_near_zone_step(seconds - write_time / 1_000_000)
    }

    /// The digits of a date directly before the time, last first.
    fn list_date_digits(&self) -> impl Iterator<Item = &u8> {
        let date = self.prefix.iter().rev().take("09/Jan/2027:".len());
        date.filter(|byte| byte.is_ascii_digit())
    }

    /// Whether the date follows a word such as `built`, or stands in parentheses after a name and a version.
    fn has_build_time(&self) -> bool {
        static BUILD_LABEL: LazyLock<Regex> = LazyLock::new(|| {
            compile_regex(concat!(
                r"(?i)\b(?:buil[dt]|compiled|commit)(?:[ _-]?(?:on|at|date|time(?:stamp)?))?[ :=]",
                r"(?:[\W\dT]|at|mon|tue|wed|thu|fri|sat|sun|jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)*$",
                r"|^[a-z][\w -]* v?\d+\.\d[\w.-]* \([^)]*$",
            ))
        });
        BUILD_LABEL.is_match(self.prefix)
    }
}
