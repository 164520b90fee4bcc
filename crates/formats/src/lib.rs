//! Bytes to events. This crate opens no file.
//!
//! A *frame* is a contiguous byte range of whole lines that parses without its neighbours. It nearly
//! always holds one event. It holds several when a line has several OTLP records, or when the pieces of
//! a container runtime's stdout and stderr interleave. Reading a frame alone gives the same events as
//! reading it inside its file, except for their time and resolution, which may depend on earlier frames.

mod access;
mod clock;
mod column;
mod continuation;
mod envelope;
mod escape;
mod event;
mod format;
mod frame;
mod header;
mod json;
mod labels;
mod level;
pub mod limits;
mod line;
mod logfmt;
mod name_table;
mod names;
mod otlp;
mod parse;
mod predicted;
mod reader;
mod record;
mod scan;
mod stack_trace;
mod syslog;
mod text;
mod timestamp;
mod trace_id;
mod zone;

pub use clock::ReadState;
pub use event::{EnvelopeFormat, Event, Field, LineFormat, Micros, Resolution, Role, TimeSource};
pub use format::{Format, FormatConfig, FormatError, PARSER_VERSION};
pub use level::Level;
pub use reader::EventReader;
pub use trace_id::{fingerprint_trace_id, normalize_trace_id};
