//! What a parse has found out about a range of a generation, and about its first bytes.

use crate::events::{FrameCursor, TimeRange};
use insitu_formats::Micros;
use insitu_logfiles::ContentMark;
use insitu_streams::order::StartTimes;
use serde::{Deserialize, Serialize};

/// What the first bytes of a generation say about its position in the stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub first_time: Option<Micros>,
    pub start_times: Option<StartTimes>,
    /// The timestamps are times of day, and their dates are a guess.
    pub is_date_assumed: bool,
    /// The timestamps have no year.
    pub is_year_assumed: bool,
    /// Some of the first events have a trace ID or a request ID.
    pub has_ids: bool,
    /// The start of the first service that an event names, padded with zeros.
    pub service: [u8; 32],
    /// The first lines could belong to the last frame of the previous generation.
    pub could_continue: bool,
    /// Growth of the file changes none of this.
    pub is_final: bool,
}

impl Head {
    /// The start of the first service that an event names, or nothing.
    pub fn get_service(&self) -> &[u8] {
        self.service
            .split(|&byte| byte == 0)
            .next()
            .unwrap_or_default()
    }

    /// Moves all times so that the first is `first_time`.
    pub fn move_to(&mut self, first_time: Micros) {
        let difference = first_time - self.first_time.replace(first_time).unwrap_or(first_time);
        self.start_times = self.start_times.map(|times| times.shift(difference));
    }
}

/// Whole frames that have been parsed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub start: FrameCursor,
    pub end: FrameCursor,
    pub times: TimeRange,
    /// The chunk is the last frame, which is valid only while nothing follows it.
    pub is_last_frame: bool,
    pub mark: ContentMark,
}

impl Chunk {
    pub fn get_length(&self) -> u64 {
        self.end.offset - self.start.offset
    }
}
