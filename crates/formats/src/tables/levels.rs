//! Level names, letters, symbols and numbers.

use super::WordTable;
use crate::Level::{self, Debug, Error, Fatal, Info, Trace, Warn};
use std::ops::RangeInclusive;

/// How much marking a name needs to be a level in a text line.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Usage {
    /// It is the level even as the first word of a sentence.
    Plain,
    /// It needs upper case or punctuation.
    Marked,
    /// It is more often an ordinary word, so it needs upper case.
    Word,
    /// It is an ordinary word in upper case too, so it also needs brackets or a column separator.
    Topic,
}

use Usage::{Marked, Plain, Topic, Word};

#[rustfmt::skip]
pub static NAMES: WordTable<(Level, Usage)> = WordTable::new(&[
    ((Trace, Plain), "trace"),
    ((Trace, Marked), "trc trce trac finer finest"),
    ((Trace, Word), "silly noise"),
    ((Debug, Plain), "debug"),
    ((Debug, Marked), "dbg dbug debu vrb"),
    ((Debug, Word), "fine verbose"),
    ((Info, Plain), "info"),
    ((Info, Marked), "information informational inf notice noti ntc"),
    ((Info, Word), "config success"),
    ((Info, Topic), "log http note"),
    ((Warn, Plain), "warn warning"),
    ((Warn, Marked), "wrn warnung avertissement advertencia avvertenza"),
    ((Error, Plain), "error err"),
    ((Error, Marked), "erro eror severe dpanic schwerwiegend"),
    ((Error, Word), "grave"),
    ((Error, Topic), "fail"),
    ((Fatal, Plain), "fatal crit"),
    ((Fatal, Marked), "ftl fata critical panic pani pnc alert emerg emer emergency"),
    ((Fatal, Word), "crt"),
]);

/// Columns that are a level in exactly this spelling, although their name is an ordinary word: those of Postgres,
/// PgBouncer, MySQL, MariaDB and winston.
pub const MARKED_COLUMNS: [&str; 6] = [
    "LOG:",
    "[Note]",
    "[verbose]",
    "[silly]",
    "[verbose]:",
    "[silly]:",
];

/// Like [`MARKED_COLUMNS`], as the first word only: those of .NET's console, java.util.logging and winston.
pub const MARKED_FIRST_COLUMNS: [&str; 5] = ["fail:", "CONFIG:", "FINE:", "verbose:", "silly:"];

/// Ends of a column that are the level `info`. Postgres on RDS writes `host(port):user@database:[pid]:LOG:`.
pub const INFO_COLUMN_SUFFIXES: [&str; 1] = ["]:LOG:"];

/// Upper-case words that start messages, and are no level without brackets or a separator.
pub const MESSAGE_WORDS: [&str; 1] = ["ALERT"];

/// Labels of a level in a text line's header, as in `severity:ERROR`, in any letter case.
pub const LEVEL_LABELS: [&str; 8] = [
    "level",
    "severity",
    "loglevel",
    "log_level",
    "log.level",
    "levelname",
    "lvl",
    "priority",
];

/// Loggers whose name ends like a level, although they log at every level.
pub const ERROR_LOGGERS: [&str; 3] = ["uvicorn.error", "gunicorn.error", "hypercorn.error"];

/// Words that a program writes before the level, as in `PHP Warning:`.
pub const LEVEL_PREFIX_WORDS: [&str; 1] = ["PHP"];

/// What precedes a name in the value of a field: OTLP's enum and syslog's constants.
pub const VALUE_PREFIXES: [&str; 2] = ["SEVERITY_NUMBER_", "LOG_"];

/// What precedes the verbosity in a value that zapr writes, as in `Level(-2)`.
pub const VERBOSITY_PREFIXES: [&str; 2] = ["Level(-", "LEVEL(-"];

/// The letters of klog, glog, Android, MongoDB and Telegraf.
pub const LETTERS: [(u8, Level); 7] = [
    (b'I', Info),
    (b'W', Warn),
    (b'E', Error),
    (b'D', Debug),
    (b'F', Fatal),
    (b'T', Trace),
    (b'V', Trace),
];

/// Further letters, which count only in a known layout: those of etcd, Tarantool and Android's assertions.
pub const RARE_LETTERS: [(u8, Level); 3] = [(b'N', Info), (b'C', Fatal), (b'A', Fatal)];

/// The symbols of Redis and Valkey.
pub const SYMBOLS: [(u8, Level); 4] = [(b'.', Debug), (b'-', Debug), (b'*', Info), (b'#', Warn)];

pub type Scale = [(RangeInclusive<u64>, Level)];

/// These scales do not overlap: syslog is 0 to 7, pino and bunyan 10 to 60, Monolog 100 to 600.
#[rustfmt::skip]
pub const USUAL_SCALE: &Scale = &[
    (30..=39, Info), (40..=49, Warn), (50..=59, Error), (20..=29, Debug), (10..=19, Trace), (60..=69, Fatal),
    (0..=2, Fatal), (3..=3, Error), (4..=4, Warn), (5..=6, Info), (7..=7, Debug),
    (100..=199, Debug), (200..=299, Info), (300..=399, Warn), (400..=499, Error), (500..=800, Fatal),
];

/// OpenTelemetry's `severityNumber`.
pub const SEVERITY_SCALE: &Scale = &[
    (1..=4, Trace),
    (5..=8, Debug),
    (9..=12, Info),
    (13..=16, Warn),
    (17..=20, Error),
    (21..=24, Fatal),
];

/// Python's `levelno`.
pub const TENS_SCALE: &Scale = &[
    (1..=9, Trace),
    (10..=19, Debug),
    (20..=29, Info),
    (30..=39, Warn),
    (40..=49, Error),
    (50..=59, Fatal),
];

/// The verbosity of logr and klog.
pub const VERBOSITY_SCALE: &Scale = &[(0..=0, Info), (1..=4, Debug), (5..=9, Trace)];

/// What the names of the usual level fields have.
pub const LEVEL_NAME_STEMS: [&str; 3] = ["level", "lvl", "severity"];
/// The same for the message of a record that has one of those.
pub const MESSAGE_NAME_STEMS: [&str; 2] = ["msg", "message"];
