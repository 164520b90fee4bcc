//! Whether a rotation has split an event.

use crate::{MINUTE, Micros};

/// The longest time between two writes of one event's lines, unless the later lines are indented.
const MAX_WRITE_INTERVAL: Micros = MINUTE;

/// What is known about the boundary between two generations.
pub struct Boundary {
    /// The last timestamp of the older generation.
    pub older_last_time: Option<Micros>,
    /// The modification time of the older generation.
    pub older_modified: Micros,
    /// The first timestamp of the newer generation.
    pub newer_first_time: Option<Micros>,
    /// The modification time with which the newer generation was first listed.
    pub newer_first_write: Micros,
}

impl Boundary {
    /// Whether `lines`, which start the newer generation and have the syntax of a continuation, belong to the older
    /// generation's last event. Any text has that syntax, so a shell's error in the next day's file has it too.
    pub fn is_continued_by(&self, lines: &[u8]) -> bool {
        let interval = match self.newer_first_time.zip(self.older_last_time) {
            Some((first_time, last_time)) => first_time.min(self.newer_first_write) - last_time,
            None => self.newer_first_write - self.older_modified,
        };
        is_inside_event(lines) || interval <= MAX_WRITE_INTERVAL
    }
}

/// Whether no event can start with `lines`, whenever they were written. Their first line that is not blank decides.
pub fn is_inside_event(lines: &[u8]) -> bool {
    let text = lines.trim_ascii_start();
    let whitespace = &lines[..lines.len() - text.len()];
    text.is_empty()
        || matches!(whitespace.last(), Some(b' ' | b'\t'))
        || text.starts_with(b"Caused by: ")
}
