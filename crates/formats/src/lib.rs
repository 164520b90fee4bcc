//! Bytes to events. This crate opens no file.
//!
//! A *frame* is a contiguous byte range of whole lines that parses without its neighbours. It nearly
//! always holds one event. It holds several when a line has several OTLP records, or when the pieces of
//! a container runtime's stdout and stderr interleave. Reading a frame alone gives the same events as
//! reading it inside its file, except for their time and resolution, which may depend on earlier frames.

mod event;
mod reader;
mod trace_id;

pub use event::{Event, Field, Level, Micros, Resolution, Role, TimeSource};
pub use reader::{EventReader, Format, FormatConfig, FormatError, PARSER_VERSION, ReadState};
pub use trace_id::{fingerprint_trace_id, normalize_trace_id};
