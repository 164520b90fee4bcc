//! Parses a text by comparing it with an earlier one that differs only in digits and hex IDs.
//!
//! A program writes few kinds of line, and lines of one kind and length have their fields at the same offsets.
//! A *skeleton* has the fields of one parsed text as ranges, and the bytes that each position may have without
//! changing those ranges. A text that stays within them needs only its timestamp parsed.
//!
//! The result is always that of the parsers. `variation` has the rules that ensure this.

mod bounds;
mod cache;
mod variation;

pub use cache::{Effort, SkeletonCache};

use crate::fields::canonical::Canonical;
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::{Candidate, Record};
use crate::text::header::{Header, HeaderRules};
use crate::time::layout::TimeLayout;
use crate::time::timestamp::{Date, Timestamp, Zone};
use crate::{Field, Level, LineFormat, Role};
use bounds::Bounds;
use bumpalo::Bump;
use std::mem::{Discriminant, discriminant};
use std::ops::Range;
use variation::{Variation, is_mixed_hex};

const MAX_FIELD_COUNT: usize = 64;
/// The time and the stream of a container record.
const ENVELOPE_FIELD_COUNT: usize = 2;

/// How the value of a field can differ between the events of one skeleton.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Variability {
    Constant,
    /// A digit may become another digit. A word of 16 or 32 lower-case hex digits, with both digits and
    /// letters, may become another such word.
    Digits,
    Any,
}

/// What events with the same fields at the same offsets have in common.
pub struct Skeleton {
    id: u64,
    length: usize,
    bounds: Bounds,
    /// The starts of the chunks that cover the text's hex IDs.
    id_chunks: Box<[u16]>,
    /// The number of fields that the record has before the text is parsed.
    envelope_field_count: usize,
    fields: Box<[FieldPattern]>,
    format: LineFormat,
    level: Option<Level>,
    canonical_ranges: CanonicalRanges,
    /// For plain text: the length of the first line, and the form of its header's timestamp.
    header: Option<(usize, Option<TimeForm>)>,
    header_rules: HeaderRules,
    time_origin: TimeOrigin,
    /// `None` if it depends on an envelope.
    time_layout: Option<Option<TimeLayout>>,
    more_trace_ranges: Box<[Range<usize>]>,
}

/// The message, the service, and the trace, span, parent span and request IDs.
type CanonicalRanges = [Option<Range<u16>>; 6];

struct FieldPattern {
    name: Box<[u8]>,
    value: Range<u16>,
    name_id: u16,
    role: Role,
    is_derived: bool,
    is_mention: bool,
    nesting: crate::Nesting,
    variability: Variability,
}

/// All that the rest of a header depends on.
#[derive(PartialEq)]
struct TimeForm {
    range: Range<usize>,
    date: Discriminant<Date>,
    zone: Discriminant<Zone>,
}

impl TimeForm {
    #[inline]
    fn new((timestamp, range): &(Timestamp, Range<usize>)) -> TimeForm {
        TimeForm {
            range: range.clone(),
            date: discriminant(&timestamp.date),
            zone: discriminant(&timestamp.zone),
        }
    }
}

enum TimeOrigin {
    /// The envelope has the time, or nothing does.
    OutsideText,
    Header,
    Value(Range<usize>),
}

/// Where `part` is in `text`, unless it is stored elsewhere.
fn locate(text: &[u8], part: &[u8]) -> Option<Range<usize>> {
    let start = if part.is_empty() {
        0
    } else {
        part.as_ptr().addr().wrapping_sub(text.as_ptr().addr())
    };
    (start < text.len()).then(|| start..start + part.len())
}

/// Returns `None` if a value is not in `text`, as for an ID that is spelled in another way than it is logged.
fn locate_canonical_values(canonical: &Canonical<'_>, text: &[u8]) -> Option<CanonicalRanges> {
    let Canonical {
        message,
        service,
        trace_id,
        span_id,
        parent_span_id,
        request_id,
        ..
    } = *canonical;
    let mut ranges = CanonicalRanges::default();
    for (range, value) in ranges.iter_mut().zip([
        message,
        service,
        trace_id,
        span_id,
        parent_span_id,
        request_id,
    ]) {
        if let Some(value) = value {
            let located = locate(text, value)?;
            *range = Some(located.start as u16..located.end as u16);
        }
    }
    Some(ranges)
}

/// The number of fields that `record` has before its text is parsed, unless they can affect that parse in more
/// ways than by supplying the time.
#[inline]
fn count_envelope_fields(record: &Record<'_>) -> Option<usize> {
    let count = record.fields.len();
    (count == 0
        || count == ENVELOPE_FIELD_COUNT
            && record.get_rank(Role::Time) == Rank::new(Origin::Protocol, priority::USUAL))
    .then_some(count)
}

impl Skeleton {
    /// Unique among the skeletons of one reader. Those that are in use have nearly consecutive IDs.
    #[inline]
    pub fn get_id(&self) -> u64 {
        self.id
    }

    /// `field_index` is an index into the fields of an event with this skeleton.
    pub fn get_variability(&self, field_index: usize) -> Variability {
        let index = field_index.checked_sub(self.envelope_field_count);
        index.map_or(Variability::Any, |index| self.fields[index].variability)
    }

    /// The result of [`TimeLayout::from_fields`], if that is the same for all events of the skeleton.
    #[inline(always)]
    pub(crate) fn get_time_layout(&self) -> Option<Option<TimeLayout>> {
        self.time_layout
    }

    /// The skeleton of `text`, which the parsers have added to `record` after `envelope_field_count` fields.
    fn create(
        id: u64,
        record: &Record<'_>,
        envelope_field_count: usize,
        header_rules: HeaderRules,
        text: &[u8],
    ) -> Option<Skeleton> {
        let Record {
            format, canonical, ..
        } = *record;
        let fields = &record.fields[envelope_field_count..];
        if record.depends_on_digits
            || !record.sparse_arrays.is_empty()
            || fields.len() > MAX_FIELD_COUNT
            || !canonical.is_self_contained()
        {
            return None;
        }
        let line_length = memchr::memchr(b'\n', text).unwrap_or(text.len());
        let header = match format {
            LineFormat::Json | LineFormat::Logfmt | LineFormat::Ltsv => None,
            LineFormat::Text | LineFormat::Syslog | LineFormat::Access => Some((
                line_length,
                Header::parse_time(&text[..line_length], header_rules)
                    .as_ref()
                    .map(TimeForm::new),
            )),
            LineFormat::Columns | LineFormat::Journal | LineFormat::Otlp | LineFormat::Regex => {
                return None;
            }
        };
        let canonical_ranges = locate_canonical_values(&canonical, text)?;
        let ranges: Vec<Range<usize>> = fields
            .iter()
            .map(|field| locate(text, field.value))
            .collect::<Option<_>>()?;
        let mut variation = Variation::find(text, format, fields, &ranges)?;
        for &Candidate {
            field_index,
            role,
            rank,
        } in &record.passed_over
        {
            // A timestamp of a lower rank than the final one has no effect, whether it is valid or not.
            if let Some(range) = ranges.get(field_index.checked_sub(envelope_field_count)?)
                && (role != Role::Time || rank >= record.get_rank(role))
            {
                variation.fix_candidate(text, role, range.clone());
            }
        }
        let time_field = fields
            .iter()
            .zip(&ranges)
            .find(|(field, _)| field.role == Role::Time);
        let time_origin = match (time_field, &header) {
            (None, _) => TimeOrigin::OutsideText,
            (Some((field, _)), Some(_)) if field.name.is_empty() && !field.is_derived => {
                TimeOrigin::Header
            }
            (Some((_, range)), _) => TimeOrigin::Value(range.clone()),
        };
        let create_pattern = |(field, range): (&Field<'_>, Range<usize>)| FieldPattern {
            name: field.name.into(),
            value: range.start as u16..range.end as u16,
            name_id: field.name_id,
            role: field.role,
            is_derived: field.is_derived,
            is_mention: field.is_mention,
            nesting: field.nesting,
            variability: variation.get_variability(range),
        };
        Some(Skeleton {
            id,
            length: text.len(),
            bounds: variation.get_bounds(),
            id_chunks: variation.list_id_chunks(),
            envelope_field_count,
            fields: fields.iter().zip(ranges).map(create_pattern).collect(),
            format,
            level: canonical.level,
            canonical_ranges,
            header,
            header_rules,
            time_origin,
            time_layout: (envelope_field_count == 0)
                .then(|| TimeLayout::from_fields(format, fields, text)),
            more_trace_ranges: record
                .more_trace_ids
                .iter()
                .map(|(id, _)| locate(text, id))
                .collect::<Option<_>>()?,
        })
    }

    fn get_memory_size(&self) -> usize {
        let name_bytes: usize = self
            .fields
            .iter()
            .map(|field| field.name.len().next_multiple_of(8))
            .sum();
        size_of::<Skeleton>()
            + self.bounds.get_memory_size()
            + size_of_val(&*self.fields)
            + name_bytes
    }

    #[inline(always)]
    fn is_within_bounds(&self, text: &[u8]) -> bool {
        text.len() == self.length
            && self.bounds.contain(text)
            && self
                .id_chunks
                .iter()
                .all(|&start| text[start.into()..].first_chunk().is_some_and(is_mixed_hex))
    }

    /// Adds the fields of `text`, which is within the bounds, to `record`. Changes nothing and returns `None`
    /// if the digits of a timestamp make the parsers take another way.
    #[inline(always)]
    fn add_fields<'a>(&'a self, record: &mut Record<'a>, text: &'a [u8]) -> Option<()> {
        let mut header_time = None;
        if let Some((line_length, form)) = &self.header {
            header_time = Header::parse_time(&text[..*line_length], self.header_rules);
            (header_time.as_ref().map(TimeForm::new) == *form).then_some(())?;
        }
        let canonical = &mut record.canonical;
        match &self.time_origin {
            TimeOrigin::OutsideText => {}
            TimeOrigin::Header => canonical.timestamp = Some(header_time?.0),
            TimeOrigin::Value(range) => {
                canonical.timestamp = Some(Timestamp::parse_value(&text[range.clone()])?)
            }
        }
        let get_value = |index: usize| {
            self.canonical_ranges[index]
                .clone()
                .map(|range| &text[range.start.into()..range.end.into()])
        };
        (canonical.message, canonical.service) = (get_value(0), get_value(1));
        (
            canonical.trace_id,
            canonical.span_id,
            canonical.parent_span_id,
        ) = (get_value(2), get_value(3), get_value(4));
        canonical.request_id = get_value(5);
        (canonical.level, record.format) = (self.level, self.format);
        for range in &self.more_trace_ranges {
            record
                .more_trace_ids
                .push((&text[range.clone()], Rank::NONE));
        }
        let fields = create_fields(&self.fields, text, record.arena);
        if record.fields.is_empty() {
            record.skeleton_fields = fields;
        } else {
            record.fields.extend_from_slice_copy(fields);
        }
        Some(())
    }
}

/// Not inlined, so that its loop has the registers to itself.
#[inline(never)]
fn create_fields<'a>(
    patterns: &'a [FieldPattern],
    text: &'a [u8],
    arena: &'a Bump,
) -> &'a [Field<'a>] {
    arena.alloc_slice_fill_iter(patterns.iter().map(|pattern| {
        let FieldPattern {
            ref name,
            ref value,
            name_id,
            role,
            is_derived,
            is_mention,
            nesting,
            ..
        } = *pattern;
        Field {
            name,
            name_id,
            value: &text[value.start.into()..value.end.into()],
            role,
            is_derived,
            is_mention,
            nesting,
        }
    }))
}
