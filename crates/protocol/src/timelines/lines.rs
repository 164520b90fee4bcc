//! The encoding of a trace's lines in text frames, and their sizes.

use crate::codec::{append_value, take_value};
use crate::{Frame, FrameKind, MAX_TEXT_FRAME_BYTES, NodeIndex, WireError, tag_struct};
use insitu_join::TraceEvent;
use insitu_model::record::Line;
use insitu_query::Micros;
use std::cmp::Reverse;

/// One record of a text frame: its three values, one after another.
pub struct TraceLine {
    pub fingerprint: [u8; 8],
    pub node: NodeIndex,
    pub line: Line,
}

/// Encodes the lines of one node.
pub struct LineWriter {
    node: NodeIndex,
    frames: Vec<Frame>,
    text: Vec<u8>,
}

impl LineWriter {
    pub fn new(node: NodeIndex) -> LineWriter {
        LineWriter {
            node,
            frames: Vec::new(),
            text: Vec::new(),
        }
    }

    pub fn add_line(&mut self, fingerprint: u64, line: &Line) {
        append_value(&fingerprint.to_le_bytes(), &mut self.text);
        append_value(&self.node, &mut self.text);
        append_value(line, &mut self.text);
        if self.text.len() >= MAX_TEXT_FRAME_BYTES {
            self.finish_frame();
        }
    }

    pub fn into_frames(mut self) -> Vec<Frame> {
        if !self.text.is_empty() {
            self.finish_frame();
        }
        self.frames
    }

    fn finish_frame(&mut self) {
        let mut text = std::mem::take(&mut self.text);
        text.shrink_to_fit();
        self.frames
            .push(Frame::new(self.node, FrameKind::Text, text));
    }
}

pub fn visit_lines(frame: Frame, mut visit: impl FnMut(TraceLine)) -> Result<(), WireError> {
    let text = frame.into_decompressed()?;
    let mut rest = &text[..];
    while !rest.is_empty() {
        visit(TraceLine {
            fingerprint: take_value(&mut rest)?,
            node: take_value(&mut rest)?,
            line: take_value(&mut rest)?,
        });
    }
    Ok(())
}

/// About the memory that `line` takes.
pub fn measure_line(line: &Line) -> u64 {
    (size_of::<Line>() + line.content.get_size_bytes()) as u64
}

pub fn get_trace_event(node: NodeIndex, line: &Line) -> TraceEvent {
    TraceEvent {
        time: line.key.time,
        node,
        stream: line.stream,
        position: line.position,
        steps: line.steps,
        resolution: line.resolution,
        is_unpaired: is_unpaired(line),
    }
}

/// Whether the trace of `line` is a request ID without a parent.
pub fn is_unpaired(line: &Line) -> bool {
    line.ids.as_ref().is_some_and(|ids| ids.is_unpaired)
}

#[derive(Clone, Debug, Default)]
pub struct TraceSize {
    /// W3C's spelling of the ID, or else the longest, and of those the least, whatever the order of the lines.
    pub trace_id: String,
    pub event_count: u64,
    /// By [`measure_line`].
    pub byte_count: u64,
    /// That of the latest line.
    pub last_time: Option<Micros>,
    /// By [`is_unpaired`], for any line.
    pub is_unpaired: bool,
    /// That of the earliest line.
    pub first_time: Option<Micros>,
}
tag_struct!(TraceSize {
    1: trace_id,
    2: event_count,
    3: byte_count,
    4: last_time,
    5: is_unpaired,
    6: first_time
});

impl TraceSize {
    pub fn add_line(&mut self, line: &Line) {
        self.last_time = self.last_time.max(Some(line.key.time));
        self.first_time = self.first_time.into_iter().chain([line.key.time]).min();
        self.is_unpaired |= is_unpaired(line);
        self.add(
            line.get_trace_name().unwrap_or_default(),
            1,
            measure_line(line),
        );
    }

    pub fn merge(&mut self, other: &TraceSize) {
        self.last_time = self.last_time.max(other.last_time);
        self.first_time = self.first_time.into_iter().chain(other.first_time).min();
        self.is_unpaired |= other.is_unpaired;
        self.add(&other.trace_id, other.event_count, other.byte_count);
    }

    fn add(&mut self, trace_id: &str, event_count: u64, byte_count: u64) {
        const W3C_ID_LENGTH: usize = 32;
        let get_rank = |id: &str| (id.len() != W3C_ID_LENGTH, Reverse(id.len()));
        if (get_rank(trace_id), trace_id) < (get_rank(&self.trace_id), &self.trace_id) {
            self.trace_id = trace_id.into();
        }
        self.event_count += event_count;
        self.byte_count += byte_count;
    }
}
