//! Bytes to events. This crate opens no file.
//!
//! A *frame* is a contiguous byte range of whole lines that parses without its neighbours. It nearly
//! always holds one event. It holds several when a line has several OTLP records, or when the pieces of
//! a container runtime's stdout and stderr or the lines of several threads interleave. Reading a frame alone gives the same events as
//! reading it inside its file, except for their time and resolution, which may depend on earlier frames.
//!
//! [`EventReader::read`] takes these steps for each frame:
//!
//! 1. `framing` finds its lines: a line, its continuation lines, and the pieces that Docker or CRI cut it into.
//! 2. `parse` picks a parser by the look of the text: one of `structured`, or `text`.
//! 3. The parser adds the values that it finds to a `fields::record::Record`, each with who wrote it.
//!    `fields::resolve` ranks them, and chooses the ones that supply the time, level, message and service.
//!    `fields::id_choice` chooses the IDs by the file's `profile`.
//!    Most lines skip these two steps, because they match the `skeleton` of an earlier line.
//! 4. `time::clock` supplies what the timestamp leaves out, and converts it to UTC.
//!
//! A [`FileContext`], which the file's first bytes decide, has what no single frame shows. All knowledge of
//! particular products is data in `tables`.
//!
//! Values borrow the input or an arena that is reset for each event, so a usual event allocates nothing.
//!
//! ```
//! use insitu_formats::{EventReader, Format, FormatConfig, Level, ReadState};
//! use std::{ops::ControlFlow, sync::Arc};
//!
//! let format = Arc::new(Format::new(&FormatConfig::default()).unwrap());
//! let log = b"2024-03-05T10:00:00Z WARN retrying trace_id=4BF92F3577B34DA6\n";
//! let length = EventReader::new(format, 0, ReadState::default()).read(log, true, |event| {
//!     assert_eq!((event.level, event.trace_id), (Some(Level::Warn), Some(&b"4bf92f3577b34da6"[..])));
//!     ControlFlow::Continue(())
//! });
//! assert_eq!(length, log.len());
//! ```

mod context;
mod escape;
mod event;
mod fields;
mod format;
mod framing;
mod id;
mod level;
pub mod limits;
mod output;
mod parse;
mod path;
mod profile;
mod reader;
mod record_summary;
pub mod scan;
mod skeleton;
mod structured;
mod tables;
mod text;
mod time;
mod undecided;

pub use context::{CONTEXT_BYTES, FileContext};
pub use escape::{decode_escapes, strip_color, strip_escaped_color, unescape};
pub use event::{
    EnvelopeFormat, Event, Field, LineFormat, Micros, Nesting, Role, SparseArray, TimeSource,
};
pub use format::{Format, FormatConfig, FormatError, PARSER_VERSION};
pub use framing::stack_trace::{has_exception_name, is_exception_head};
pub use framing::trace_extent::starts_stack_trace;
pub use id::key::{fingerprint_trace_id, list_id_literals, normalize_trace_id};
pub use level::Level;
pub use output::unwrap_output;
pub use path::find_path_fields;
pub use profile::SAMPLE_BYTES;
pub use reader::EventReader;
pub use record_summary::RecordSummary;
pub use skeleton::{Skeleton, Variability};
pub use structured::delimited::Columns;
pub use structured::journal_json::may_have_byte_array;
pub use structured::json_scanner::{Scalar, Scanner};
pub use tables::times::SHARED_ABBREVIATIONS;
pub use time::clock::{MAX_DAYS_BACK, ReadState, YearStart};
pub use time::journal_queue::JournalQueue;
pub use time::request_start::{is_in_brackets, is_request_start};
pub use time::request_timing::{Dating, RequestTiming};
pub use time::resolution::{Resolution, TimeBounds};
pub use time::suffix::find_abbreviation_offset;
pub use undecided::{Alternative, Aspects, Reading};
