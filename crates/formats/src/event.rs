//! The parsed form of one event.

use crate::limits::{MAX_ARRAY_FIELD_COUNT, MAX_FRAME_BYTES, MIN_CUT_BYTES};
use crate::{Alternative, Columns, Level, Resolution, Skeleton};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;

/// Microseconds: since the Unix epoch for a time, or the length of a duration.
pub type Micros = i64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimeSource {
    /// The event has a timestamp.
    Own,
    /// The event takes the time of the previous event.
    Previous,
    /// No event so far has a timestamp, so the time is the file's modification time, which can change.
    Modified,
}

/// The canonical field that a logged value supplies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    Time,
    Level,
    Message,
    Service,
    /// The source of [`Event::trace_id`], which is the request ID if the event has no trace ID.
    TraceId,
    /// The request ID of an event that also has a trace ID.
    RequestId,
    SpanId,
    ParentSpanId,
    Other,
}

/// One value of an event as logged, after unescaping and without color codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Field<'a> {
    /// The name in the log, dotted if nested. Empty for the columns of a text line.
    pub name: &'a [u8],
    /// Stands for `name` among the events of one reader, so that a consumer need not hash it. It is below
    /// 2,048, and 0 means that the name has no ID.
    pub name_id: u16,
    pub value: &'a [u8],
    pub role: Role,
    /// The value is cut at word boundaries from another field's value, like `key=value` in a message,
    /// so it adds no word to the event.
    pub is_derived: bool,
    /// The value is from the free text of the message, which may be about something other than the event's source.
    pub is_mention: bool,
    pub nesting: Nesting,
}

/// Where a field lies in JSON arrays of objects or arrays. Its path has two components for each enclosing array: the array, and its element.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Nesting {
    /// The length of the path, which is 0 outside of arrays.
    pub depth: u8,
    /// The number of leading components that the path has in common with that of the previous field in an array.
    pub shared_depth: u8,
    /// The field is an element of one of [`Event::sparse_arrays`].
    pub is_in_sparse_array: bool,
}

impl Nesting {
    /// Whether the field has a position in an array that the order of the fields does not show.
    #[inline(always)]
    pub fn has_position(self) -> bool {
        (self.depth > 0) | self.is_in_sparse_array
    }
}

/// An array of scalars, of which some but not all are `null`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SparseArray<'a> {
    pub first_field_index: usize,
    /// The number of elements, `null` included.
    pub length: usize,
    /// The index in the array of each of its fields, which are adjacent.
    pub indexes: &'a [u32],
}

/// The syntax that an event was recognised as.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum LineFormat {
    #[default]
    Json,
    Logfmt,
    Ltsv,
    Journal,
    Text,
    Syslog,
    Access,
    /// A row whose columns the file's header names.
    Columns,
    Otlp,
    Regex,
}

/// The container runtime format that an event was wrapped in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum EnvelopeFormat {
    Docker,
    Cri,
}

/// One line, or one multi-line record. It borrows the input and the reader's buffers.
pub struct Event<'a> {
    /// The event's frame within the bytes given to the reader, with its final newline.
    pub frame: Range<usize>,
    /// 0, unless the frame holds several events.
    pub index_in_frame: u32,
    /// The event's bytes within the bytes given to the reader, without the final newline of the last range.
    /// There are several ranges only if the event's lines are not adjacent.
    pub parts: &'a [Range<usize>],
    /// The concatenation of `parts`.
    pub raw: &'a [u8],
    pub format: LineFormat,
    pub envelope: Option<EnvelopeFormat>,
    pub time: Micros,
    pub time_source: TimeSource,
    /// The date has several readings, like `03/04/2024`, and the source has no `date_order`.
    pub is_date_ambiguous: bool,
    pub resolution: Resolution,
    pub level: Option<Level>,
    /// With its continuation lines.
    pub message: &'a [u8],
    pub service: Option<&'a [u8]>,
    /// As logged, without its carrier (such as `traceparent` or `0x`) and with hex digits in lower case.
    /// It is the first trace ID or, if the event has none, its request ID. See [`Event::trace_ids`].
    pub trace_id: Option<&'a [u8]>,
    /// Whether `trace_id` is a trace ID, and not the request ID.
    pub has_trace_id: bool,
    /// The further traces that the event names, all distinct. They are spelled as `trace_id` is.
    pub more_trace_ids: &'a [&'a [u8]],
    /// Spelled as `trace_id` is. Counters and placeholders are not IDs.
    pub request_id: Option<&'a [u8]>,
    pub span_id: Option<&'a [u8]>,
    pub parent_span_id: Option<&'a [u8]>,
    /// See [`Event::fields`].
    pub fields: &'a [Field<'a>],
    /// In the order of `fields`.
    pub sparse_arrays: &'a [SparseArray<'a>],
    /// The other readings of the event's bytes. It is empty unless the event is *undecided*.
    pub alternatives: &'a [Alternative<'a>],
    /// Set if the event was recognised as a variation of an earlier one, so that a consumer can reuse its work.
    pub skeleton: Option<&'a Skeleton>,
    /// The columns that the last header before the event names, unless they are the file's initial ones. A reader of
    /// the frame alone needs them: see [`crate::EventReader::set_columns`].
    pub columns: Option<&'a Arc<Columns>>,
}

impl<'a> Event<'a> {
    /// Every value of the event, the message and the timestamp text included. A bare word matches the
    /// event exactly if it occurs in one of these values. A name can repeat, as for the elements of an
    /// array. At most one field has each role other than [`Role::Other`]. The message and the service are the
    /// values of the fields with those roles.
    pub fn fields(&self) -> impl Iterator<Item = Field<'a>> + '_ {
        self.fields.iter().copied()
    }

    /// The IDs of all traces that the event is in. It is empty if the event has only a request ID.
    pub fn trace_ids(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let first = self.trace_id.filter(|_| self.has_trace_id);
        first.into_iter().chain(self.more_trace_ids.iter().copied())
    }

    /// Whether the limit on fields may have left values without their names.
    #[inline]
    pub fn has_excess_fields(&self) -> bool {
        self.fields.len() >= MAX_ARRAY_FIELD_COUNT
    }

    /// Whether the size limit may have ended the event, so that the next event has the rest. Of several lines,
    /// that depends on the length of the next one, which the frame does not show.
    pub fn is_cut(&self) -> bool {
        (self.raw.len() >= MIN_CUT_BYTES && self.raw.len() == self.frame.len())
            || (self.frame.len() >= MAX_FRAME_BYTES / 2 && self.raw.contains(&b'\n'))
    }
}
