//! Tells the timestamps of events in a file's head from the dates and numbers that equal output can mention.

use super::{Fingerprint, HEAD_LENGTH};
use foldhash::HashSet;
use regex::bytes::Regex;
use std::sync::LazyLock;

const DAY_SECONDS: i64 = 86_400;
/// How long before its file's modification time a number inside a message can be an epoch time, in seconds.
const EPOCH_AGES: std::ops::Range<i64> = -2 * DAY_SECONDS..366 * DAY_SECONDS;

fn compile_regex(pattern: &str) -> Regex {
    Regex::new(&format!("(?-u){pattern}")).expect("the pattern is valid")
}

/// A line of the head that has a timestamp.
struct TimedLine<'a> {
    /// The line's text before its time of day, compact date or epoch time.
    prefix: &'a [u8],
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
        self.list_labelled_lines().is_some_and(|lines| {
            let are_events = match &lines[..] {
                [] | [_] => false,
                [first, second] => first.list_date_digits().eq(second.list_date_digits()),
                _ => true,
            };
            !are_events
                || lines.len() < memchr::memchr_iter(b'\n', &self.head).count()
                || lines.iter().any(TimedLine::has_build_time)
        })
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
        static CANDIDATE: LazyLock<Regex> =
            LazyLock::new(|| compile_regex(r"\d\d:\d\d:\d\d|\d{10,}|20\d{6}T\d{6}"));
        static LINE_REST: LazyLock<Regex> = LazyLock::new(|| compile_regex(r"[^\r\n]*\r?\n?"));
        let text = &self.head[offset..];
        CANDIDATE.find_iter(text).find_map(|candidate| {
            let prefix = text[..candidate.start()]
                .rsplit(|&byte| byte == b'\n')
                .next()?;
            self.is_timestamp(prefix, candidate.as_bytes())
                .then_some(())?;
            let end = offset + LINE_REST.find_at(text, candidate.end())?.end();
            Some(TimedLine { prefix, end })
        })
    }

    /// `prefix` precedes `candidate` in its line.
    fn is_timestamp(&self, prefix: &[u8], candidate: &[u8]) -> bool {
        static TIME_OF_DAY: LazyLock<Regex> = LazyLock::new(|| {
            compile_regex(r":|^(?:20\d\d|2\d)(?:0[1-9]|1[0-2])[0-3]\d[0-2]\d[0-5]\d")
        });
        // From 2008 to 2039.
        static EPOCH_TIME: LazyLock<Regex> =
            LazyLock::new(|| compile_regex(r"^(?:1[2-9]|2[01])\d{8}(?:\d{3}){0,3}$"));
        // These times count only on a line that has a long number too, since instances share a minute.
        static OTHER_TIME: LazyLock<Regex> = LazyLock::new(|| {
            compile_regex(r"^\[?(?:\d{4}[-/.]\d\d[-/.]\d\d[ T]\d\d:\d\d|@40000000)")
        });
        let is_epoch_time = || {
            let seconds: i64 = String::from_utf8_lossy(&candidate[..10])
                .parse()
                .unwrap_or(0);
            let is_size = candidate.len() == 10 && seconds % (64 << 10) == 0;
            let age = self.stamp.modified / 1_000_000_000 - seconds;
            !is_size && (EPOCH_AGES.contains(&age) || precedes_timestamp(prefix))
        };
        TIME_OF_DAY.is_match(candidate)
            || (EPOCH_TIME.is_match(candidate) && is_epoch_time())
            || (candidate.contains(&b'T') && precedes_timestamp(prefix))
            || OTHER_TIME.is_match(&[prefix, candidate].concat())
    }
}

/// Whether loggers write their timestamp after `prefix`: it has no word but a level, or ends with the name of a time field.
fn precedes_timestamp(prefix: &[u8]) -> bool {
    static FIELD_NAME: LazyLock<Regex> = LazyLock::new(|| {
        compile_regex(
            r"(?i:(?:time|stamp|date|epoch|millis)\w*|(?:\b|_)(?:ts?|at|when|created|audit))\W+$",
        )
    });
    FIELD_NAME.is_match(prefix) || get_label(prefix).is_empty()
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
