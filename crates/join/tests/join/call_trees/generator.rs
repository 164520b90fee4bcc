//! Generates a true tree of calls, and logs it with the losses of real logs.

use crate::SKEW;
use insitu_join::{ClockOffset, Clocks, OffsetPeriod};
use insitu_model::record::{ContentFields, EventId, Line, LineKey};
use insitu_model::timeline::LoggedDuration;
use insitu_query::time::{MILLISECOND, SECOND, Window};
use insitu_query::{Level, Micros, Resolution};
use rand::prelude::*;

const NODE_COUNT: usize = 4;
const TRACE_ID: &str = "4bf92f3577b34da6a3ce929d0e0e4736";

/// Each span has a service and a file of its own. Parents come first, and enclose their children.
#[derive(Debug)]
pub struct TrueSpan {
    pub parent: Option<usize>,
    pub node: usize,
    pub start: Micros,
    pub end: Micros,
    pub logs_start: bool,
    pub states_duration: bool,
    /// It logs an error, and succeeds in a retry.
    pub recovers: bool,
    /// Its last line is an error.
    pub fails: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SpanIds {
    WithParents,
    WithoutParents,
    /// Without parents, and the root's ID is the trace's.
    WithRoot,
    Absent,
}

#[derive(Debug)]
pub struct Request {
    pub spans: Vec<TrueSpan>,
    pub ids: SpanIds,
    /// By node.
    pub offsets: [Micros; NODE_COUNT],
    pub resolutions: [Resolution; NODE_COUNT],
    pub is_measured: bool,
}

impl Request {
    pub fn generate(seed: u64) -> Request {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut spans = Vec::new();
        let start = 1_000 * SECOND + rng.random_range(0..SECOND);
        let length = *[20, 300, 4_000].choose(rng).unwrap() * MILLISECOND;
        add_span(&mut spans, rng, None, (start, start + length));
        for _ in 0..rng.random_range(1..=2) {
            let mut failed = Some(rng.random_range(0..spans.len()));
            while let Some(span) = failed.map(|index| &mut spans[index]) {
                (span.fails, span.recovers) = (true, false);
                failed = span.parent;
            }
        }
        let max_offset = *[1, 1, 5 * MILLISECOND, SKEW].choose(rng).unwrap();
        let units = [
            Resolution::Microsecond,
            Resolution::Millisecond,
            Resolution::Second,
        ];
        let units = &units[..rng.random_range(1..=units.len())];
        let ids = [
            SpanIds::WithParents,
            SpanIds::WithoutParents,
            SpanIds::WithRoot,
            SpanIds::Absent,
        ];
        Request {
            spans,
            ids: *ids.choose(rng).unwrap(),
            offsets: std::array::from_fn(|_| rng.random_range(0..max_offset)),
            resolutions: std::array::from_fn(|_| *units.choose(rng).unwrap()),
            is_measured: rng.random_bool(0.5),
        }
    }

    pub fn is_precise(&self) -> bool {
        self.resolutions == [Resolution::Microsecond; NODE_COUNT]
    }

    /// Includes `span` itself.
    pub fn list_ancestors(&self, span: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(span), |span| self.spans[*span].parent)
    }

    pub fn get_clocks(&self) -> Clocks {
        let measure = |offset: &Micros| ClockOffset {
            periods: vec![OffsetPeriod {
                low: offset - 30,
                high: offset + 20,
                window: Window::ALL,
            }],
        };
        let offsets = self.offsets.iter();
        Clocks {
            skew: SKEW,
            offsets: (offsets.map(|it| self.is_measured.then(|| measure(it)))).collect(),
        }
    }

    /// A line's `stream` is the index of its span, and the name of its node is that node's index.
    pub fn list_lines(&self) -> Vec<Line> {
        let mut lines = Vec::new();
        for (index, span) in self.spans.iter().enumerate() {
            let middle = span.start.midpoint(span.end);
            let events = [
                (span.logs_start, span.start, Level::Info, "request received"),
                (span.recovers, middle, Level::Error, "timeout, retrying"),
                (!span.fails, span.end, Level::Info, "served"),
                (span.fails, span.end, Level::Error, "request failed"),
            ];
            for (_, time, level, text) in events.into_iter().filter(|event| event.0) {
                let duration = LoggedDuration {
                    length: span.end - span.start,
                    starts_at_event: false,
                    is_from_proxy: false,
                };
                lines.push(Line {
                    level: Some(level),
                    duration: Some(duration).filter(|_| span.states_duration && time == span.end),
                    ..self.create_line(index, (lines.len() as u64, time), text)
                });
            }
        }
        lines
    }

    fn format_span_id(&self, span: usize) -> Option<String> {
        match self.ids {
            SpanIds::Absent => None,
            SpanIds::WithRoot if span == 0 => Some(TRACE_ID[16..].into()),
            _ => Some(format!("{:016x}", 0xabc0 + span)),
        }
    }

    fn create_line(&self, index: usize, (position, time): (u64, Micros), text: &str) -> Line {
        let span = &self.spans[index];
        let resolution = self.resolutions[span.node];
        let time = time + self.offsets[span.node];
        let parent = span.parent.filter(|_| self.ids == SpanIds::WithParents);
        let parent_id = parent.and_then(|parent| self.format_span_id(parent));
        let span_id = self.format_span_id(index);
        let content = ContentFields {
            span_id: span_id.as_deref(),
            parent_span_id: parent_id.as_deref(),
            trace_id: Some(TRACE_ID),
            service: &format!("service-{index}"),
            path: "",
            text: text.as_bytes(),
        };
        Line {
            key: LineKey {
                time: time - time % resolution.as_micros(),
                node: span.node.to_string().into(),
                id: EventId {
                    generation: index as u64,
                    offset: position,
                },
            },
            stream: index as u32,
            position,
            resolution,
            level: None,
            content: content.into(),
            parts: Vec::new(),
            is_unterminated: false,
            steps: 0,
            is_matched: false,
            is_context: false,
            is_last_in_file: false,
            columns: Default::default(),
            duration: None,
            placement: Default::default(),
            ids: None,
        }
    }
}

/// Adds a span and its descendants, which run one after another or side by side.
fn add_span(
    spans: &mut Vec<TrueSpan>,
    rng: &mut StdRng,
    parent: Option<usize>,
    (start, end): (Micros, Micros),
) {
    let index = spans.len();
    let is_leaf = index > 0 && (index > 6 || end - start < 3 * MILLISECOND || rng.random_bool(0.5));
    spans.push(TrueSpan {
        parent,
        node: rng.random_range(0..NODE_COUNT),
        start,
        end,
        logs_start: rng.random_bool(0.7),
        states_duration: rng.random_bool(0.3),
        recovers: is_leaf && rng.random_bool(0.2),
        fails: false,
    });
    let child_count = if is_leaf { 0 } else { rng.random_range(1..=3) };
    let is_parallel = rng.random_bool(0.4);
    for child in 0..child_count {
        let (slot, slot_count) = if is_parallel {
            (0, 1)
        } else {
            (child, child_count)
        };
        let length = (end - start) / slot_count;
        let max_latency = *[300, length / 3].choose(rng).unwrap();
        let [before, after] = [(); 2].map(|()| rng.random_range(150..=max_latency));
        let child_start = start + slot * length;
        add_span(
            spans,
            rng,
            Some(index),
            (child_start + before, child_start + length - after),
        );
    }
}
