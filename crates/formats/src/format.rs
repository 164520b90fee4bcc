//! The parsing options of one source.

use crate::context::{FileContext, FileLayout};
use crate::fields::added::AddedFields;
use crate::path::find_path_date;
use crate::tables::layouts::RECOGNISED_FORMATS;
use crate::time::clock::{Clock, DateOrder, ReadState};
use crate::time::suffix::parse_offset;
use crate::time::timestamp::{MICROS_PER_SECOND, Timestamp, Zone};
use crate::{Event, Micros, Role};
use jiff::tz::TimeZone;
use regex::bytes::Regex;
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// Changes whenever the same bytes would give other events. An index of another version counts as absent.
pub const PARSER_VERSION: u32 = 43;

const CANONICAL_NAMES: [(&str, Role); 8] = [
    ("time", Role::Time),
    ("level", Role::Level),
    ("message", Role::Message),
    ("service", Role::Service),
    ("trace_id", Role::TraceId),
    ("request_id", Role::RequestId),
    ("span_id", Role::SpanId),
    ("parent_span_id", Role::ParentSpanId),
];

/// The keys of a `[[source]]` table that say how to parse it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FormatConfig {
    /// `auto` if absent.
    pub format: Option<String>,
    pub pattern: Option<String>,
    /// A regex that matches the first line of each event, and no other line.
    pub event_start: Option<String>,
    /// Regexes whose named groups become fields, beside those that the parser finds.
    pub extract: Vec<String>,
    /// Canonical name or alias to name in the log.
    pub fields: BTreeMap<String, String>,
    /// The host's zone if absent.
    pub timezone: Option<String>,
    /// `dmy`, `mdy` or `ymd`. If absent, a date such as `03/04/2024` takes the reading nearest the previous event.
    pub date_order: Option<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("invalid {key}: {cause}")]
pub struct FormatError {
    pub key: &'static str,
    pub cause: String,
}

#[derive(Clone, Debug)]
pub(crate) enum Syntax {
    Auto,
    /// Lines are text even if they look like JSON or logfmt.
    Text,
    Regex(Regex),
}

/// A validated and compiled [`FormatConfig`].
#[derive(Clone, Debug)]
pub struct Format {
    pub(crate) syntax: Syntax,
    pub(crate) event_start: Option<Regex>,
    pub(crate) configured_names: Vec<(Vec<u8>, Role)>,
    /// Those of `configured_names` and of the groups of `extract`.
    pub(crate) configured_roles: Vec<Role>,
    pub(crate) added_fields: AddedFields,
    /// The source's `fields` say that it has none of these.
    pub(crate) absent_roles: Vec<Role>,
    pub(crate) zone: TimeZone,
    has_configured_zone: bool,
    pub(crate) date_order: Option<DateOrder>,
    pub(crate) has_configured_service: bool,
    pub(crate) file_date: Option<jiff::civil::Date>,
    pub(crate) context: FileContext,
    /// Without the context.
    config_digest: u64,
    digest: u64,
}

impl Format {
    pub fn new(config: &FormatConfig) -> Result<Format, FormatError> {
        let syntax = compile_syntax(config)?;
        let event_start = config.event_start.as_deref().map(Regex::new).transpose();
        let event_start = event_start.map_err(|error| FormatError {
            key: "event_start",
            cause: error.to_string(),
        })?;
        let (mut configured_names, mut absent_roles) = (Vec::new(), Vec::new());
        let mut added_fields = AddedFields::new(&config.extract)?;
        for (name, logged) in &config.fields {
            match (find_canonical_role(name), logged.as_str()) {
                (None | Some(Role::Time | Role::Message), "") => {
                    let cause = format!("the name of \"{name}\" cannot be empty");
                    return Err(FormatError {
                        key: "fields",
                        cause,
                    });
                }
                (Some(role), "") => absent_roles.push(role),
                (Some(role), _) => configured_names.push((logged.as_bytes().to_vec(), role)),
                (None, _) if name == logged => {}
                (None, _) => added_fields.aliases.push((name.clone(), logged.clone())),
            }
        }
        let named_roles = configured_names.iter().map(|&(_, role)| role);
        let group_roles = added_fields
            .list_group_names()
            .filter_map(find_canonical_role);
        let configured_roles = named_roles.chain(group_roles).collect();
        let zone = config
            .timezone
            .as_deref()
            .map_or_else(|| Ok(TimeZone::system()), parse_time_zone)?;
        let date_order = config
            .date_order
            .as_deref()
            .map(parse_date_order)
            .transpose()?;
        let identity = (
            PARSER_VERSION,
            &syntax,
            &config.event_start,
            &config.extract,
            &config.fields,
            date_order,
            describe_zone(&zone),
        );
        let digest = xxh3_64(format!("{identity:?}").as_bytes());
        Ok(Format {
            syntax,
            event_start,
            configured_names,
            configured_roles,
            added_fields,
            absent_roles,
            zone,
            has_configured_zone: config.timezone.is_some(),
            date_order,
            has_configured_service: false,
            file_date: None,
            context: FileContext::default(),
            config_digest: digest,
            digest,
        })
    }

    /// The format of a source that configures its service, which no pair in a message then replaces.
    pub fn with_configured_service(self) -> Format {
        Format {
            has_configured_service: true,
            ..self
        }
    }

    /// The format of one file, which every read of that file must use.
    pub fn with_context(&self, context: FileContext) -> Arc<Format> {
        Arc::new(Format {
            digest: self.compute_digest(&context.layout),
            context,
            ..self.clone()
        })
    }

    /// Consecutive files mostly share `layout`, whose text takes 10 µs to write.
    fn compute_digest(&self, layout: &Arc<FileLayout>) -> u64 {
        type Input = (u64, Arc<FileLayout>, bool);
        thread_local! {
            static LAST: RefCell<Option<(Input, u64)>> = const { RefCell::new(None) };
        }
        let input = (
            self.config_digest,
            layout.clone(),
            self.has_configured_service,
        );
        LAST.with_borrow_mut(|last| {
            last.take_if(|last| last.0 != input);
            let compute = || (input.clone(), xxh3_64(format!("{input:?}").as_bytes()));
            last.get_or_insert_with(compute).1
        })
    }

    /// The format of the file that starts with `head`, of which the first [`crate::SAMPLE_BYTES`] count.
    pub fn for_file(&self, head: &[u8]) -> Arc<Format> {
        self.with_context(FileContext::detect(head))
            .extend_sample(head)
    }

    /// The format after more of the file is read. `bytes` start at [`FileContext::get_next_sample_range`].
    pub fn extend_sample(&self, bytes: &[u8]) -> Arc<Format> {
        self.with_context(FileContext::extend_sample(self, bytes))
    }

    /// The `fields` of a source that say in which slots the file usually has its IDs.
    pub fn list_profile_fields(&self) -> Vec<(&'static str, String)> {
        self.context.layout.profile.list_fields()
    }

    /// The groups of the source's `extract`, and the logged names in its `fields`.
    pub fn list_configured_names(&self) -> impl Iterator<Item = &[u8]> {
        let aliased = self
            .added_fields
            .aliases
            .iter()
            .map(|(_, logged)| logged.as_str());
        let names = self.added_fields.list_group_names().chain(aliased);
        (names.map(str::as_bytes)).chain(
            self.configured_names
                .iter()
                .map(|(name, _)| name.as_slice()),
        )
    }

    /// Whether the source's `fields` have a name for `role`, or its `extract` a group.
    pub(crate) fn names_role(&self, role: Role) -> bool {
        self.configured_roles.contains(&role)
    }

    /// Whether a line that starts with `{` is read as JSON, and no setting replaces one of its members.
    pub fn keeps_json_members(&self) -> bool {
        matches!(self.syntax, Syntax::Auto)
            && !self.added_fields.has_extracts()
            && self.added_fields.aliases.is_empty()
    }

    pub fn get_context(&self) -> &FileContext {
        &self.context
    }

    /// A hash of everything that decides the parse: parser version, config, effective time zone and file context.
    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    /// The format of the file at `path`. A copy keeps a date in the path and may not keep the modification time, so
    /// that date decides a missing year. Like the modification time, it is not part of the digest.
    pub fn with_path(&self, path: &Path) -> Arc<Format> {
        Arc::new(Format {
            file_date: find_path_date(path),
            ..self.clone()
        })
    }

    /// The start of the day that the file's path names. See [`Format::with_path`].
    pub fn get_file_day_start(&self) -> Option<Micros> {
        Some(
            self.get_zone()
                .to_timestamp(self.file_date?.into())
                .ok()?
                .as_microsecond(),
        )
    }

    /// The zone of timestamps that state none.
    pub(crate) fn get_zone(&self) -> TimeZone {
        if self.context.layout.is_utc {
            TimeZone::UTC
        } else {
            self.zone.clone()
        }
    }

    /// The other reading of the local time of `time`, if that is in the first pass of an hour that the zone repeats.
    pub fn find_second_pass(&self, time: Micros) -> Option<Micros> {
        let zone = self.get_zone();
        let local = zone.to_datetime(jiff::Timestamp::from_microsecond(time).ok()?);
        let later = zone.to_ambiguous_timestamp(local).later().ok()?;
        Some(later.as_microsecond()).filter(|&later| later > time)
    }

    /// How far the events of the file move if the number after their timestamps, which is read as their zone, starts
    /// the message instead. `None` unless the file has such a number. `time` selects the source's offset.
    pub fn measure_doubtful_zone(&self, time: Micros) -> Option<Micros> {
        let stated = self.context.layout.offset_before_message?;
        Some(Micros::from(stated) * MICROS_PER_SECOND - self.get_zone_offset(time))
    }

    /// The word after each timestamp of the file, if it is not read as a zone but may be one other than the source's at `time`.
    pub fn find_ignored_zone(&self, time: Micros) -> Option<&'static str> {
        let index = self.context.layout.ignored_abbreviation?;
        let (name, minutes) = *crate::tables::times::AMBIGUOUS_ABBREVIATIONS.get(index)?;
        (Micros::from(minutes) * 60 * MICROS_PER_SECOND != self.get_zone_offset(time))
            .then_some(name)
    }

    /// How far east of UTC the zone of timestamps that state none is at `time`.
    pub fn get_zone_offset(&self, time: Micros) -> Micros {
        let instant = jiff::Timestamp::from_microsecond(time).unwrap_or_default();
        Micros::from(self.get_zone().to_offset(instant).seconds()) * MICROS_PER_SECOND
    }

    /// Whether the source has a `timezone`.
    pub fn has_configured_zone(&self) -> bool {
        self.has_configured_zone
    }

    /// Whether one of the file's first lines has a timestamp without a zone or, unless `is_zone_assumed`, with one.
    pub fn has_sampled_times(&self, is_zone_assumed: bool) -> bool {
        self.context.layout.time_evidence.has_zone_kinds[usize::from(is_zone_assumed)]
    }

    /// Whether a shipper's time may have supplied the zones of the file's first records.
    pub fn has_inferred_zone(&self) -> bool {
        self.context.layout.time_evidence.are_duplicates_usual
            && self.has_sampled_times(true)
            && !self.has_configured_zone
    }

    /// How far `event` moves if its timestamp is in the source's zone, and not in the one that a shipper's time implies.
    pub fn measure_inferred_zone(&self, event: &Event<'_>) -> Option<Micros> {
        self.has_inferred_zone().then_some(())?;
        let field = event.fields().find(|field| field.role == Role::Time)?;
        let timestamp = Timestamp::parse_value(field.value).filter(|it| it.zone == Zone::Absent)?;
        let mut clock = Clock::new(self, event.time, ReadState::default());
        Some(clock.peek_time(timestamp)? - event.time)
    }

    /// The name of the zone of timestamps that state none.
    pub fn get_zone_name(&self) -> String {
        describe_zone(&self.zone)
    }
}

fn compile_syntax(config: &FormatConfig) -> Result<Syntax, FormatError> {
    let pattern_error = |cause: String| FormatError {
        key: "pattern",
        cause,
    };
    let name = config.format.as_deref().map(str::to_ascii_lowercase);
    match (name.as_deref(), &config.pattern) {
        (Some("regex") | None, Some(pattern)) => {
            let regex = Regex::new(pattern).map_err(|error| pattern_error(error.to_string()))?;
            if regex.capture_names().flatten().next().is_none() {
                return Err(pattern_error(
                    "it has no named group, such as (?<message>.*)".into(),
                ));
            }
            Ok(Syntax::Regex(regex))
        }
        (Some("regex"), None) => Err(pattern_error("format = \"regex\" needs a pattern".into())),
        (Some(name), Some(_)) => Err(pattern_error(format!(
            "it needs format = \"regex\", not \"{name}\""
        ))),
        (Some("text" | "plain"), None) => Ok(Syntax::Text),
        (Some(name), None) if !RECOGNISED_FORMATS.contains(&name) => Err(FormatError {
            key: "format",
            cause: format!(
                "unknown format \"{name}\"; expected {}, text or regex",
                RECOGNISED_FORMATS.join(", ")
            ),
        }),
        _ => Ok(Syntax::Auto),
    }
}

/// Ignores letter case and separators, as a query does, so that `traceId` is no alias.
pub(crate) fn find_canonical_role(name: &str) -> Option<Role> {
    fn fold(name: &str) -> impl Iterator<Item = u8> {
        let bytes = name.bytes().filter(|byte| !b"_-.".contains(byte));
        bytes.map(|byte| byte.to_ascii_lowercase())
    }
    CANONICAL_NAMES
        .iter()
        .find(|(canonical, _)| fold(canonical).eq(fold(name)))
        .map(|&(_, role)| role)
}

fn parse_date_order(name: &str) -> Result<DateOrder, FormatError> {
    match name.to_ascii_lowercase().as_str() {
        "ymd" => Ok(DateOrder::YearMonthDay),
        "mdy" => Ok(DateOrder::MonthDayYear),
        "dmy" => Ok(DateOrder::DayMonthYear),
        _ => Err(FormatError {
            key: "date_order",
            cause: format!("expected dmy, mdy or ymd, found \"{name}\""),
        }),
    }
}

/// `UTC+8` is east of UTC, as people write it. In a POSIX `TZ` string it would be west.
fn parse_time_zone(name: &str) -> Result<TimeZone, FormatError> {
    let compact = name.replace(' ', "").to_ascii_uppercase();
    let offset = ["UTC", "GMT", "UT"]
        .iter()
        .find_map(|prefix| compact.strip_prefix(prefix))
        .unwrap_or(&compact);
    if let Some((seconds, _)) =
        parse_offset(offset.as_bytes(), 0, 1).filter(|&(_, end)| end == offset.len())
        && let Ok(offset) = jiff::tz::Offset::from_seconds(seconds)
    {
        return Ok(offset.to_time_zone());
    }
    let has_ambiguous_sign = offset.len() < compact.len()
        && offset.starts_with(['+', '-'])
        && TimeZone::get(name.trim()).is_err();
    jiff::fmt::temporal::DateTimeParser::new()
        .parse_time_zone(name.trim())
        .ok()
        .filter(|_| !has_ambiguous_sign)
        .ok_or_else(|| FormatError {
            key: "timezone",
            cause: format!(
                "unknown time zone \"{name}\"; expected a name such as Europe/Amsterdam, or +08:00"
            ),
        })
}

/// The IANA name, or else the offsets in January and July.
fn describe_zone(zone: &TimeZone) -> String {
    zone.iana_name().map(str::to_owned).unwrap_or_else(|| {
        let [january, july] = [1_705_000_000, 1_721_000_000]
            .map(|second| zone.to_offset(jiff::Timestamp::constant(second, 0)));
        if january == july {
            format!("UTC{january}")
        } else {
            format!("UTC{january}/{july}")
        }
    })
}
