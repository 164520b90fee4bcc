//! Groups lines into frames.

pub mod continuation;
pub mod envelope;
pub mod frame;
pub mod line;
mod stack_trace;
