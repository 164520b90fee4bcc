//! Splits a file's content into frames and parses them.

use crate::{Event, Micros};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

/// Changes whenever the same bytes would give other events. An index of another version counts as absent.
pub const PARSER_VERSION: u32 = 1;

/// The keys of a `[[source]]` table that say how to parse it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FormatConfig {
    /// `auto` if absent.
    pub format: Option<String>,
    pub pattern: Option<String>,
    /// Canonical name to name in the log.
    pub fields: BTreeMap<String, String>,
    /// The host's zone if absent.
    pub timezone: Option<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("invalid {key}: {cause}")]
pub struct FormatError {
    pub key: &'static str,
    pub cause: String,
}

/// A validated and compiled [`FormatConfig`].
pub struct Format {}

impl Format {
    pub fn new(_config: &FormatConfig) -> Result<Format, FormatError> {
        todo!()
    }

    /// A hash of everything that decides the parse: parser version, config and effective time zone.
    pub fn get_digest(&self) -> u64 {
        todo!()
    }

    /// The length of the whole lines at the start of a file that continue `previous_frame`, the last frame
    /// of the file before it. Without `previous_frame`, the length that could continue some frame.
    pub fn measure_continuation(&self, _previous_frame: Option<&[u8]>, _head: &[u8]) -> usize {
        todo!()
    }
}

/// What a frame's time can depend on. The default is the state at the start of a file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadState {}

pub struct EventReader {}

impl EventReader {
    /// `modified` is the file's modification time, which supplies a missing year or timestamp.
    pub fn new(_format: Arc<Format>, _modified: Micros, _state: ReadState) -> EventReader {
        todo!()
    }

    /// Visits the events of each whole frame in `bytes`, which starts at a frame, and returns the length of
    /// those frames. Unless `is_end`, a last frame that more bytes could extend is left unread. Bytes that
    /// belong to no event (blank lines, NUL holes) lie between frames. `Break` stops after the current frame.
    pub fn read(
        &mut self,
        _bytes: &[u8],
        _is_end: bool,
        _visit: impl FnMut(&Event<'_>) -> ControlFlow<()>,
    ) -> usize {
        todo!()
    }

    /// The state after the last frame that was read.
    pub fn get_state(&self) -> ReadState {
        todo!()
    }
}
