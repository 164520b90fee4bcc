//! What the first bytes of a file say about all of its frames.

use crate::fields::name_table::NameTable;
use crate::fields::prevalent::{NameCounts, PrevalentNames};
use crate::fields::record::Record;
use crate::framing::envelope::Envelope;
use crate::framing::line::decode_text;
use crate::framing::message_lines::SampledLoggers;
use crate::framing::prefixed;
use crate::framing::time_prefix::TimePrefixes;
use crate::framing::wrapped::Wrapper;
use crate::profile::{Profile, SAMPLE_BYTES, Sample};
use crate::structured::delimited::Columns;
use crate::structured::{json, logfmt};
use crate::tables::layouts::SERVICE_MARKER;
use crate::tables::names::LOCAL_TIME_DIRECTIVE;
use crate::text::context_objects::ContextMembers;
use crate::text::header::{Header, HeaderRules, hash_application};
use crate::time::review::{TimeEvidence, TimeSample};
use crate::time::suffix::{
    Evidence, SuffixRules, find_ambiguous_abbreviation, find_next_word, is_civil_offset,
};
use crate::time::tai::has_true_tai;
use crate::time::timestamp::{Timestamp, Zone};
use crate::{Format, Role, text};
use bumpalo::Bump;
use foldhash::HashSet;
use serde::{Deserialize, Deserializer, Serialize};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

/// How many bytes at the start of a file decide its [`FileContext`], apart from the profile of its IDs.
pub const CONTEXT_BYTES: usize = 8 << 10;

/// How many lines may precede a row of column names.
const MAX_BANNER_LINES: usize = 3;

/// The properties of one file that a frame does not show. A frame parses from its bytes and this.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FileContext {
    /// The number of bytes that `layout` is derived from.
    head_length: usize,
    /// The number of bytes that its profile is derived from, or [`SAMPLE_BYTES`] once no later byte can change that.
    sampled_length: usize,
    /// The counts that the profile of a growing file continues from. Without them, it starts again.
    #[serde(skip)]
    sample: Option<Arc<Sample>>,
    #[serde(deserialize_with = "read_shared_layout")]
    pub(crate) layout: Arc<FileLayout>,
}

/// The part of a [`FileContext`] that the digest of a format covers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileLayout {
    /// The file's format defines its timestamps as UTC.
    pub is_utc: bool,
    /// What the file's header lines name, the last first.
    pub columns: Vec<Columns>,
    pub header_rules: HeaderRules,
    /// Most text lines end in a pair that names a service, so the logger writes it.
    pub has_service_in_message: bool,
    /// The file has lines of syslog or a database, which repeat the header on each line of a record.
    pub has_prefixed_records: bool,
    pub wrapper: Option<Wrapper>,
    /// Most text lines have no time, in their header or elsewhere.
    pub is_undated: bool,
    /// At most half of the text lines with a level have a JSON object, so the logger does not write one.
    pub has_plain_messages: bool,
    /// At most two of many text lines have a level, so they may all be startup output.
    pub has_rare_levels: bool,
    /// Under a tenth of the text lines have winston's header without its object, so they may be another program's.
    pub may_have_winston_objects: bool,
    pub time_prefixes: TimePrefixes,
    pub loggers: SampledLoggers,
    pub prevalent_names: PrevalentNames,
    pub time_evidence: TimeEvidence,
    pub context_members: ContextMembers,
    /// The offset in seconds, if the zone of the timestamps is a number that could also start their messages.
    pub offset_before_message: Option<i32>,
    /// The one of [`crate::tables::times::AMBIGUOUS_ABBREVIATIONS`] that follows every timestamp without being read as its zone, by index.
    pub ignored_abbreviation: Option<usize>,
    pub profile: Profile,
}

/// An equal one of the recent layouts, or else `layout`. The rotations of a log mostly have one layout, of about 1 KB.
fn share_layout(layout: FileLayout) -> Arc<FileLayout> {
    const MAX_RECENT_COUNT: usize = 64;
    thread_local! {
        static RECENT: RefCell<VecDeque<Arc<FileLayout>>> = RefCell::default();
    }
    RECENT.with_borrow_mut(|recent| {
        let index = recent.iter().position(|other| **other == layout);
        let shared =
            (index.and_then(|index| recent.remove(index))).unwrap_or_else(|| layout.into());
        recent.truncate(MAX_RECENT_COUNT - 1);
        recent.push_front(shared.clone());
        shared
    })
}

fn read_shared_layout<'de, D: Deserializer<'de>>(input: D) -> Result<Arc<FileLayout>, D::Error> {
    FileLayout::deserialize(input).map(share_layout)
}

impl FileContext {
    /// The context of the file that starts with `head`, of which the first [`CONTEXT_BYTES`] count.
    pub(crate) fn detect(head: &[u8]) -> FileContext {
        let head = &head[..head.len().min(CONTEXT_BYTES)];
        FileContext {
            head_length: head.len(),
            layout: Arc::new(FileLayout::detect(head)),
            ..FileContext::default()
        }
    }

    /// The context of `format` after its sample has read `bytes`.
    pub(crate) fn extend_sample(format: &Format, bytes: &[u8]) -> FileContext {
        let mut format = format.clone();
        let mut sample = Arc::unwrap_or_clone(format.context.sample.take().unwrap_or_default());
        let length = SAMPLE_BYTES.min(sample.get_offset() + bytes.len());
        // No earlier profile may affect how the sample is parsed.
        Arc::make_mut(&mut format.context.layout).profile = Profile::default();
        let profile = sample.extend(&format, &bytes[..length - sample.get_offset()]);
        let is_final = sample.is_full() || length == SAMPLE_BYTES;
        FileContext {
            head_length: format.context.head_length,
            sampled_length: if is_final { SAMPLE_BYTES } else { length },
            sample: (!is_final).then(|| Arc::new(sample)),
            layout: share_layout(FileLayout {
                profile,
                ..Arc::unwrap_or_clone(format.context.layout)
            }),
        }
    }

    /// Whether only the profile can change as the file grows.
    pub fn has_whole_head(&self) -> bool {
        self.head_length == CONTEXT_BYTES
    }

    /// The bytes of the file to pass to [`Format::extend_sample`] next, as far as it has them.
    pub fn get_next_sample_range(&self) -> Option<Range<usize>> {
        let start = self.sample.as_ref().map_or(0, |sample| sample.get_offset());
        (self.has_whole_head() && self.sampled_length < SAMPLE_BYTES)
            .then(|| start..SAMPLE_BYTES.min(8 * self.sampled_length))
    }

    /// Whether this is still the file's context now that its content has `length` bytes.
    pub fn is_current(&self, length: u64) -> bool {
        self.head_length as u64 >= length.min(CONTEXT_BYTES as u64)
            && self.sampled_length as u64 >= length.min(SAMPLE_BYTES as u64)
    }
}

impl FileLayout {
    fn detect(head: &[u8]) -> FileLayout {
        let arena = Bump::new();
        // The last line may be incomplete.
        let end = memchr::memrchr(b'\n', head)
            .filter(|_| head.len() == CONTEXT_BYTES)
            .unwrap_or(head.len());
        let decode_line = |line| {
            let line = decode_text(line, true, &arena);
            Envelope::parse(line).map_or(line, |envelope| {
                decode_text(envelope.content.decode(&arena), true, &arena)
            })
        };
        let is_text = |line: &&[u8]| {
            !matches!(line, [] | [b' ', b' ', b' ', ..] | [b'\t' | b'{', ..])
                && logfmt::find_first_key(line).is_none()
        };
        let (lines, other_lines): (Vec<&[u8]>, Vec<&[u8]>) = head[..end]
            .split(|&byte| byte == b'\n')
            .map(decode_line)
            .partition(is_text);
        let mut layout = FileLayout::default();
        let is_tomcat = (lines.iter()).any(|line| line.starts_with(b"#Software: Apache Tomcat"));
        for columns in lines
            .iter()
            .rev()
            .filter_map(|line| Some(Columns::parse_directive(line)?.add_seconds_alias(is_tomcat)))
        {
            layout.is_utc |=
                columns.has_name("time") && !lines.contains(&LOCAL_TIME_DIRECTIVE.as_bytes());
            if !layout.columns.contains(&columns) {
                layout.columns.push(columns);
            }
        }
        layout.columns.extend(
            lines
                .iter()
                .take(MAX_BANNER_LINES + 1)
                .find_map(|line| Columns::parse_header_row(line)),
        );
        let count_times = |has_late_times| {
            let rules = HeaderRules {
                has_late_times,
                ..HeaderRules::default()
            };
            lines
                .iter()
                .filter(|line| Header::parse_time(line, rules).is_some())
                .count()
        };
        layout.header_rules.has_late_times =
            2 * (count_times(true) - count_times(false)) > lines.len();
        layout.header_rules.has_syslog_tags =
            text::syslog::has_tagged_lines(&lines, layout.header_rules);
        layout.header_rules.has_columns_before_time =
            text::user_column::has_columns_before_time(&lines);
        let count_levels = |has_late_levels| {
            let rules = HeaderRules {
                has_late_levels,
                ..layout.header_rules
            };
            let headers = lines.iter().map(|line| Header::parse(line, rules));
            headers
                .filter(|header| header.time.is_some() && header.level.is_some())
                .count()
        };
        let early_count = count_levels(false);
        layout.header_rules.has_late_levels =
            early_count == 0 && count_levels(true) > (lines.len() / 2).max(1);
        let headers: Vec<_> = lines
            .iter()
            .map(|&line| (line, Header::parse(line, layout.header_rules)))
            .collect();
        let timestamps: Vec<_> = headers
            .iter()
            .filter_map(|(line, header)| Some(&line[header.time.as_ref()?.1.start..]))
            .collect();
        let number = find_number_after_time(&headers);
        layout.offset_before_message = number.and_then(|number| number.zone_offset);
        layout.header_rules.suffixes = SuffixRules {
            has_true_tai: has_true_tai(&timestamps),
            half_day: weigh_suffix(&timestamps, 0),
            zone: match number {
                Some(NumberAfterTime {
                    bare_length,
                    zone_offset: None,
                }) => Evidence::Quantity(bare_length),
                _ => match weigh_suffix(&timestamps, 1) {
                    Evidence::Absent(length)
                        if timestamps.iter().any(|line| has_quantity_after_time(line)) =>
                    {
                        Evidence::Quantity(length)
                    }
                    evidence => evidence,
                },
            },
        };
        layout.ignored_abbreviation = find_ignored_abbreviation(&headers);
        layout.header_rules.application_hash = find_prevalent_application(&headers);
        layout.time_prefixes = TimePrefixes::detect(&headers);
        layout.has_prefixed_records = headers.iter().any(|(line, header)| {
            header.syslog.is_some() || prefixed::split_severity(line).is_some()
        });
        layout.wrapper = Wrapper::detect(&headers, layout.header_rules);
        layout.detect_field_sources(&headers, &other_lines, &arena);
        layout
    }

    /// Decides which values the logger wrote. `headers` has the text lines, and `other_lines` the rest.
    fn detect_field_sources(
        &mut self,
        headers: &[(&[u8], Header<'_>)],
        other_lines: &[&[u8]],
        arena: &Bump,
    ) {
        let with_level = headers.iter().filter(|(_, header)| header.is_level_leading);
        let plain_count = with_level
            .clone()
            .filter(|(line, _)| !line.ends_with(b"}"))
            .count();
        self.has_rare_levels = with_level.clone().count() <= 2 && headers.len() > 20;
        self.has_plain_messages = plain_count > 0 && 2 * plain_count >= with_level.count();
        let plain_winston_count = (headers.iter())
            .filter(|(line, header)| {
                header.is_level_leading
                    && text::is_winston_line(header, line)
                    && !line.ends_with(b"}")
            })
            .count();
        self.may_have_winston_objects = 10 * plain_winston_count < headers.len();

        let mut names = NameTable::new(Vec::new());
        let mut name_counts = NameCounts::default();
        let mut time_sample = TimeSample::default();
        for line in other_lines {
            let mut record = Record::new(arena, &mut names);
            let is_whole = json::add_object(&mut record, line, false).is_some() && line[0] == b'{'
                || logfmt::add_pairs(&mut record, line, false).is_some();
            if is_whole
                && (record.is_log_record()
                    || headers.iter().all(|(_, header)| header.time.is_none()))
            {
                time_sample.add_record(&mut record);
                name_counts.add_record(&mut record);
            }
        }
        self.loggers = SampledLoggers::detect(headers, time_sample.has_records());
        self.time_evidence = time_sample.finish(headers);
        let is_event = |header: &Header<'_>| header.time.is_some() || header.is_level_leading;
        let event_count = headers
            .iter()
            .filter(|(_, header)| is_event(header))
            .count();
        let event_lines = headers.iter().filter(|(_, header)| is_event(header));
        self.context_members =
            ContextMembers::detect(event_lines.map(|(line, _)| *line), &mut names, arena);
        let (mut line_count, mut service_count, mut undated_count) = (0, 0, 0);
        let (mut banner_count, mut has_dated_object) = (0, false);
        for (line, header) in headers
            .iter()
            .filter(|(_, header)| event_count == 0 || is_event(header))
        {
            let mut has_time = header.time.is_some();
            if memchr::memchr2(b'=', b'{', line).is_some() {
                let mut record = Record::new(arena, &mut names);
                record.has_service_in_message = is_event(header);
                text::add_fields(&mut record, self, line, line.len());
                name_counts.add_record(&mut record);
                service_count += usize::from(
                    record
                        .get_field(Role::Service)
                        .is_some_and(|field| field.is_mention),
                );
                has_time |= record.has(Role::Time);
            }
            line_count += 1;
            undated_count += usize::from(!has_time);
            banner_count += usize::from(undated_count == line_count);
            has_dated_object |= has_time
                && header.time.is_none()
                && line.get(header.message_start..).is_some_and(is_object);
        }
        self.has_service_in_message = service_count >= 2 && 2 * service_count > event_count;
        let dated_count = line_count - undated_count;
        if dated_count > 1 {
            undated_count -= banner_count;
        }
        // One or two timestamps among many more lines are those of payloads, wherever they stand.
        let has_rare_times = dated_count < 3 && 10 * dated_count < line_count;
        self.is_undated = has_rare_times || (undated_count > dated_count && !has_dated_object);
        self.prevalent_names = name_counts.find_prevalent_names();
    }
}

/// Whether `message` is only a JSON object, after an optional name of a logger.
fn is_object(message: &[u8]) -> bool {
    let name = message
        .split(|&byte| byte == b'{')
        .next()
        .unwrap_or_default();
    matches!(name, [] | [.., b':']) && !name.contains(&b' ') && message.ends_with(b"}")
}

/// The hash of a header's service that is the first group after the [`SERVICE_MARKER`] on most lines with that marker.
fn find_prevalent_application(headers: &[(&[u8], Header<'_>)]) -> Option<u32> {
    let marker = format!("{SERVICE_MARKER} [");
    let names = Vec::from_iter(headers.iter().filter_map(|(line, header)| {
        let rest = &line[memchr::memmem::find(line, marker.as_bytes())? + marker.len()..];
        let name = &rest[..memchr::memchr(b']', rest)?];
        Some((name, header.service == Some(name)))
    }));
    let (name, _) = names.iter().find(|(_, is_service)| *is_service)?;
    let count = names.iter().filter(|(other, _)| other == name).count();
    (2 * count > names.len()).then(|| hash_application(name))
}

fn find_ignored_abbreviation(headers: &[(&[u8], Header<'_>)]) -> Option<usize> {
    let mut indexes = headers.iter().filter_map(|(line, header)| {
        let (timestamp, range) = header.time.as_ref()?;
        let is_zone_absent = timestamp.zone == Zone::Absent && header.syslog.is_none();
        Some(find_ambiguous_abbreviation(&line[range.end..]).filter(|_| is_zone_absent))
    });
    let first = indexes.next()?;
    first.filter(|_| indexes.all(|index| index == first))
}

/// Whether a signed number that is no offset follows the timestamp that `line` starts with.
fn has_quantity_after_time(line: &[u8]) -> bool {
    Timestamp::parse_prefix(line, SuffixRules::ANY).is_some_and(|(timestamp, length)| {
        timestamp.zone == Zone::Absent
            && matches!(line[length..], [b' ', b'+' | b'-', b'0'..=b'9', ..])
    })
}

/// A number such as `-1200` between the timestamps and the messages of a file.
#[derive(Clone, Copy)]
struct NumberAfterTime {
    /// The length of the date and time before it.
    bare_length: u8,
    /// Its first value in seconds, if it is a zone.
    zone_offset: Option<i32>,
}

/// A logger writes its zone on every line, and the zone has at most two offsets, which are an hour apart and in civil use.
fn find_number_after_time(headers: &[(&[u8], Header<'_>)]) -> Option<NumberAfterTime> {
    // For each timestamp: its bare length, its offset, and whether that directly precedes the message.
    let describe = |(line, header): &(&[u8], Header<'_>)| {
        let start = header.time.as_ref()?.1.start;
        let (timestamp, cursor) = Timestamp::parse_with_cursor(&line[start..], SuffixRules::ANY)?;
        let [bare_length, zone_start] = cursor.suffix_starts;
        let end = start + cursor.index;
        let offset = match timestamp.zone {
            Zone::Offset(seconds) => Some(seconds),
            _ => None,
        };
        let is_number = matches!(
            line[start + zone_start..end],
            [b' ', b'+' | b'-', _, _, _, _]
        );
        let rest = line[end..].trim_ascii_start();
        let precedes_message = header.message_start <= line.len() - rest.len()
            && rest.first().is_none_or(u8::is_ascii_alphanumeric);
        Some((bare_length, offset, is_number && precedes_message))
    };
    let timestamps = Vec::from_iter(headers.iter().filter_map(describe));
    let &(length, first_offset, _) = timestamps.iter().find(|timestamp| timestamp.2)?;
    let similar = timestamps.iter().filter(|timestamp| timestamp.0 == length);
    let [number_count, offset_count] = [
        similar.clone().filter(|timestamp| timestamp.2).count(),
        similar.clone().filter_map(|timestamp| timestamp.1).count(),
    ];
    let offsets = similar.map(|timestamp| timestamp.1.filter(|&seconds| is_civil_offset(seconds)));
    let is_zone = offsets.clone().min()?.zip(offsets.max()?);
    let is_zone = is_zone.is_some_and(|(min, max)| max - min <= 3600);
    (2 * number_count > offset_count).then_some(NumberAfterTime {
        bare_length: length as u8,
        zone_offset: first_offset.filter(|_| is_zone),
    })
}

/// What `lines`, which each start with a timestamp, show about its first (AM or PM) or second (zone) suffix.
fn weigh_suffix(lines: &[&[u8]], suffix_index: usize) -> Evidence {
    let find_suffix = |line: &&'_ [u8], rules| {
        let (_, cursor) = Timestamp::parse_with_cursor(line, rules)?;
        let [bare_length, zone_start] = cursor.suffix_starts;
        let zone_end = if matches!(line[zone_start..], [b' ', b'0'..=b'9', ..]) {
            zone_start
        } else {
            cursor.index
        };
        Some((
            bare_length,
            [bare_length..zone_start, zone_start..zone_end][suffix_index].clone(),
        ))
    };
    let possible: Vec<_> = lines
        .iter()
        .filter_map(|line| Some((*line, find_suffix(line, SuffixRules::ANY)?.1)))
        .collect();
    // One suffix on every line is no word of the messages, unless they are all the same sentence.
    let spellings: HashSet<_> = possible
        .iter()
        .map(|(line, range)| &line[range.clone()])
        .collect();
    let next_words: HashSet<_> = possible
        .iter()
        .map(|(line, range)| find_next_word(&line[range.end..]))
        .collect();
    let max_spelling_count = if suffix_index == 0 { 2 } else { 1 };
    if !spellings.contains(&b""[..])
        && spellings.len() <= max_spelling_count
        && next_words.len() > 1
    {
        return Evidence::Present;
    }
    // By length: positive if at least two fifths of the timestamps have no suffix.
    let mut balances = [0; 64];
    for (bare_length, suffix) in lines
        .iter()
        .filter_map(|line| find_suffix(line, SuffixRules::default()))
    {
        if let Some(balance) = balances.get_mut(bare_length) {
            *balance += if suffix.is_empty() { 3 } else { -2 };
        }
    }
    let best = (0..balances.len())
        .max_by_key(|&length| balances[length])
        .filter(|&length| balances[length] > 0);
    best.map_or(Evidence::Unknown, |length| Evidence::Absent(length as u8))
}
