//! The encoding of a trace's lines in text frames, and their sizes.

use super::columns::{COLUMNS_TAG, ColumnWriter, read_columns};
use super::runs::{RUN_TAG, RunWriter, read_run};
use crate::codec::{append_value, take_value};
use crate::{Frame, FrameKind, MAX_TEXT_FRAME_BYTES, NodeIndex, Query, WireError, tag_struct};
use insitu_join::TraceEvent;
use insitu_model::record::Line;
use insitu_query::Micros;
use std::cmp::Reverse;
use std::mem::take;

/// A record of a text frame is these three values, or a run or the columns of many lines.
pub struct TraceLine {
    pub fingerprint: [u8; 8],
    pub node: NodeIndex,
    pub line: Line,
}

/// The records that a node writes. A client reads those of its own and of earlier releases.
#[derive(Clone, Copy, Debug)]
pub enum LineFormat {
    SingleLines,
    Runs,
    Columns,
}

/// Encodes the lines of one node.
pub struct LineWriter {
    node: NodeIndex,
    frames: Vec<Frame>,
    records: Records,
}

/// Those of the next frame.
enum Records {
    SingleLines(Vec<u8>),
    Run(RunWriter),
    Columns(Box<ColumnWriter>),
}

impl LineFormat {
    /// The best one that the client of `query` reads.
    pub fn choose_for(query: &Query) -> LineFormat {
        match (query.reads_line_columns, query.reads_line_runs) {
            (true, _) => LineFormat::Columns,
            (false, true) => LineFormat::Runs,
            (false, false) => LineFormat::SingleLines,
        }
    }
}

impl LineWriter {
    pub fn new(node: NodeIndex, format: LineFormat) -> LineWriter {
        LineWriter {
            node,
            frames: Vec::new(),
            records: match format {
                LineFormat::SingleLines => Records::SingleLines(Vec::new()),
                LineFormat::Runs => Records::Run(RunWriter::default()),
                LineFormat::Columns => Records::Columns(Box::default()),
            },
        }
    }

    pub fn add_line(&mut self, fingerprint: u64, line: Line) {
        match &mut self.records {
            Records::SingleLines(text) => {
                append_value(&fingerprint.to_le_bytes(), text);
                append_value(&self.node, text);
                append_value(&line, text);
            }
            Records::Run(run) => run.add_line(fingerprint, line),
            Records::Columns(columns) => columns.add_line(fingerprint, line),
        }
        if self.get_length() >= MAX_TEXT_FRAME_BYTES {
            self.finish_frame();
        }
    }

    pub fn into_frames(mut self) -> Vec<Frame> {
        if self.get_length() > 0 {
            self.finish_frame();
        }
        self.frames
    }

    fn get_length(&self) -> usize {
        match &self.records {
            Records::SingleLines(text) => text.len(),
            Records::Run(run) => run.get_length(),
            Records::Columns(columns) => columns.get_length(),
        }
    }

    fn finish_frame(&mut self) {
        let mut text = match &mut self.records {
            Records::SingleLines(text) => take(text),
            Records::Run(run) => take(run).into_record(self.node),
            Records::Columns(columns) => take(&mut **columns).into_record(self.node),
        };
        text.shrink_to_fit();
        self.frames
            .push(Frame::new(self.node, FrameKind::Text, text));
    }
}

pub fn visit_lines(frame: Frame, mut visit: impl FnMut(TraceLine)) -> Result<(), WireError> {
    let text = frame.into_decompressed()?;
    let mut rest = &text[..];
    let mut visit = |fingerprint, node, line| {
        visit(TraceLine {
            fingerprint,
            node,
            line,
        })
    };
    while let [tag, after_tag @ ..] = rest {
        if *tag == RUN_TAG {
            rest = after_tag;
            read_run(&mut rest, &mut visit).ok_or(WireError::Malformed)?;
        } else if *tag == COLUMNS_TAG {
            rest = after_tag;
            read_columns(&mut rest, &mut visit).ok_or(WireError::Malformed)?;
        } else {
            visit(
                take_value(&mut rest)?,
                take_value(&mut rest)?,
                take_value(&mut rest)?,
            );
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_model::record::{ContentFields, EventId, LineIds, LineKey};
    use insitu_model::timeline::LoggedDuration;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    fn draw_line(rng: &mut StdRng) -> (u64, Line) {
        let extremes = [0, 1, 1 << 41, u64::MAX, 1 << 63, rng.random()];
        let [time, offset, position, fingerprint] =
            [(); 4].map(|()| extremes[rng.random_range(0..6)]);
        let text = format!(
            "span={:08x} 00:00.000 {:016x} {}",
            rng.random::<u32>(),
            rng.random_range(0..500u64),
            "x".repeat(rng.random_range(0..300))
        );
        let path = "/logs".repeat([1, 200][rng.random_range(0..2)]);
        let content = ContentFields {
            span_id: rng.random_bool(0.8).then(|| &text[5..13]),
            service: "api",
            path: &path,
            text: text.as_bytes(),
            ..ContentFields::default()
        };
        let line = Line {
            key: LineKey {
                time: time as Micros,
                node: "node-1".into(),
                id: EventId {
                    generation: rng.random_range(0..2),
                    offset,
                },
            },
            position,
            steps: rng.random_range(0..2),
            content: content.into(),
            duration: rng.random_bool(0.3).then(|| LoggedDuration {
                length: rng.random_range(0..3),
                starts_at_event: rng.random(),
                is_from_proxy: false,
            }),
            ids: rng.random_bool(0.1).then(Box::<LineIds>::default),
            stream: 3,
            resolution: Default::default(),
            level: None,
            parts: Vec::new(),
            is_unterminated: false,
            is_last_in_file: false,
            is_matched: false,
            is_context: false,
            placement: Default::default(),
            columns: Default::default(),
            parse: Default::default(),
        };
        (fingerprint, line)
    }

    fn write_lines(lines: &[(u64, Line)], format: LineFormat) -> Vec<Frame> {
        let mut writer = LineWriter::new(7, format);
        (lines.iter().cloned()).for_each(|(fingerprint, line)| writer.add_line(fingerprint, line));
        writer.into_frames()
    }

    #[test]
    fn all_formats_round_trip_in_concatenated_frames() {
        use LineFormat::{Columns, Runs, SingleLines};
        check_round_trip([Runs, SingleLines, Runs]);
        check_round_trip([Columns, Runs, Columns]);
        check_round_trip([Columns; 3]);
    }

    fn check_round_trip(formats: [LineFormat; 3]) {
        let mut rng = StdRng::seed_from_u64(1);
        let expected = Vec::from_iter((0..3_000).map(|_| draw_line(&mut rng)));
        let chunks = [
            &expected[..2_900],
            &expected[2_900..2_950],
            &expected[2_950..],
        ];
        let frames = (chunks.into_iter().zip(formats))
            .flat_map(|(lines, format)| write_lines(lines, format));
        let mut lines = Vec::new();
        for frame in Frame::pack(frames.collect(), false) {
            let add_line = |it: TraceLine| {
                assert_eq!(it.node, 7);
                lines.push((u64::from_le_bytes(it.fingerprint), it.line));
            };
            visit_lines(frame, add_line).unwrap();
        }
        assert_eq!(lines, expected);
    }

    #[test]
    fn cut_record_is_malformed_and_altered_record_does_not_panic() {
        check_damaged_record(LineFormat::Runs);
        check_damaged_record(LineFormat::Columns);
    }

    fn check_damaged_record(format: LineFormat) {
        let mut rng = StdRng::seed_from_u64(2);
        let bytes = write_lines(&[(); 8].map(|()| draw_line(&mut rng)), format)
            .remove(0)
            .bytes;
        let read = |bytes: Vec<u8>| {
            visit_lines(Frame::new(7, FrameKind::Text, bytes), |it| {
                _ = it.line.content.get_fields()
            })
        };
        for index in 1..bytes.len() {
            assert!(read(bytes[..index].to_vec()).is_err());
            let mut altered = bytes.to_vec();
            altered[index] = rng.random();
            let _ = read(altered);
        }
    }
}
