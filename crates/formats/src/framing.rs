//! Groups lines into frames.

pub mod continuation;
pub mod crash;
pub mod entries;
pub mod envelope;
pub mod frame;
pub mod interleaved;
pub mod journal;
pub mod line;
pub mod message_lines;
pub mod prefixed;
pub mod repeated_header;
pub mod stack_trace;
pub mod streams;
pub mod time_prefix;
pub mod trace_extent;
pub mod wrapped;
