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
    /// It logs a line just before its last one.
    pub logs_after_reply: bool,
    pub states_duration: bool,
    pub shares_id: bool,
    /// It logs an error, and succeeds in a retry.
    pub recovers: bool,
    /// Its last line is an error.
    pub fails: bool,
    /// Before that, it logs an error and begins a retry.
    pub has_failed_retry: bool,
}

impl TrueSpan {
    fn list_events(&self) -> impl Iterator<Item = (Micros, Level, &'static str)> {
        let middle = self.start.midpoint(self.end);
        let events = [
            (
                self.logs_start,
                (self.start, Level::Info, "request received"),
            ),
            (
                self.recovers || self.has_failed_retry,
                (middle, Level::Error, "timeout, retrying"),
            ),
            (
                self.has_failed_retry && self.logs_start,
                (middle + 50, Level::Info, "attempt 2"),
            ),
            (
                self.logs_after_reply,
                (self.end - 100, Level::Warn, "got a reply"),
            ),
            (!self.fails, (self.end, Level::Info, "served")),
            (self.fails, (self.end, Level::Error, "request failed")),
        ];
        (events.into_iter()).filter_map(|(is_logged, event)| is_logged.then_some(event))
    }

    /// The time of its first error.
    pub fn find_error_time(&self) -> Option<Micros> {
        Some(self.list_events().find(|event| event.1 == Level::Error)?.0)
    }

    /// The earliest time that its lines show.
    pub fn get_logged_start(&self) -> Micros {
        match self.states_duration {
            true => self.start,
            false => self.list_events().next().unwrap().0,
        }
    }
}

pub fn get_true_span(line: &Line) -> usize {
    line.key.id.generation as usize
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SpanIds {
    WithParents,
    WithoutParents,
    /// Without parents, and the root's ID is the trace's.
    WithRoot,
    Absent,
    /// With parents, but a span that [`TrueSpan::shares_id`] logs the two IDs of its parent, as with B3.
    Shared,
    /// With parents, but the leaves are calls of one service on one node, which logs only the parent's ID, and only last.
    OnlyParentAtEnd,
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
            SpanIds::Shared,
        ];
        let mut request = Request {
            spans,
            ids: *ids.choose(rng).unwrap(),
            offsets: std::array::from_fn(|_| rng.random_range(0..max_offset)),
            resolutions: std::array::from_fn(|_| *units.choose(rng).unwrap()),
            is_measured: rng.random_bool(0.5),
        };
        for index in 0..request.spans.len() {
            let may_retry = request.spans[index].fails && request.is_leaf(index);
            request.spans[index].has_failed_retry = may_retry && rng.random_bool(0.3);
        }
        request
    }

    pub fn is_precise(&self) -> bool {
        self.resolutions == [Resolution::Microsecond; NODE_COUNT]
    }

    /// Includes `span` itself.
    pub fn list_ancestors(&self, span: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(span), |span| self.spans[*span].parent)
    }

    pub fn get_clocks(&self) -> Clocks {
        let measure = |offset: &Micros| {
            ClockOffset::new(vec![OffsetPeriod {
                low: offset - 30,
                high: offset + 20,
                window: Window::ALL,
            }])
        };
        let offsets = self.offsets.iter();
        Clocks {
            skew: SKEW,
            offsets: (offsets.map(|it| self.is_measured.then(|| measure(it)))).collect(),
        }
    }

    /// The name of a line's node is that node's index.
    pub fn list_lines(&self) -> Vec<Line> {
        let mut lines = Vec::new();
        for (index, span) in self.spans.iter().enumerate() {
            for (time, level, text) in span.list_events() {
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

    /// The span whose IDs `span` logs.
    fn find_id_owner(&self, span: usize) -> usize {
        let has_own_id = |span: &usize| self.ids != SpanIds::Shared || !self.spans[*span].shares_id;
        self.list_ancestors(span).find(has_own_id).unwrap()
    }

    pub fn is_leaf(&self, span: usize) -> bool {
        self.spans.iter().all(|other| other.parent != Some(span))
    }

    /// Keeps one leaf of each parent, since two calls that name one parent are one span.
    pub fn merge_leaves(&mut self) -> Vec<Line> {
        self.ids = SpanIds::OnlyParentAtEnd;
        let mut lines = self.list_lines();
        let get_parent = |line: &Line| self.spans[get_true_span(line)].parent;
        let find_first_leaf = |parent| {
            (0..self.spans.len()).find(|it| self.spans[*it].parent == parent && self.is_leaf(*it))
        };
        lines.retain(|it| {
            !self.is_leaf(get_true_span(it))
                || find_first_leaf(get_parent(it)) == Some(get_true_span(it))
        });
        lines.sort_by_key(|line| line.key.time);
        (lines.iter_mut().zip(0..)).for_each(|(line, position)| line.position = position);
        lines
    }

    /// Like [`Self::merge_leaves`], but only the first leaf logs its last line, which names its parent (bug 2086). The
    /// leaves of that one's ancestors are left out, since only the timing can tell their lines from its own.
    pub fn crash_leaves(&mut self) -> Vec<Line> {
        self.offsets = [0; NODE_COUNT];
        self.spans
            .iter_mut()
            .for_each(|span| span.logs_start = true);
        let mut lines = self.merge_leaves();
        let first = (0..self.spans.len()).find(|it| self.is_leaf(*it)).unwrap();
        let is_beside = |span: usize| {
            self.list_ancestors(first)
                .all(|it| Some(it) != self.spans[span].parent)
        };
        lines.retain(|line| {
            let span = get_true_span(line);
            !self.is_leaf(span)
                || span == first
                || is_beside(span) && line.content.get_parent_span_id().is_none()
        });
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
        let is_merged = self.ids == SpanIds::OnlyParentAtEnd && self.is_leaf(index);
        let (node, service) = if is_merged {
            (0, self.spans.len())
        } else {
            (span.node, index)
        };
        let has_parent_id = match self.ids {
            SpanIds::WithParents | SpanIds::Shared => true,
            SpanIds::OnlyParentAtEnd => !is_merged || time == span.end,
            _ => false,
        };
        let resolution = self.resolutions[node];
        let time = time + self.offsets[node];
        let owner = self.find_id_owner(index);
        let parent = self.spans[owner].parent.filter(|_| has_parent_id);
        let parent_id = parent.and_then(|parent| self.format_span_id(self.find_id_owner(parent)));
        let span_id = self.format_span_id(owner).filter(|_| !is_merged);
        let content = ContentFields {
            span_id: span_id.as_deref(),
            parent_span_id: parent_id.as_deref(),
            trace_id: Some(TRACE_ID),
            service: &format!("service-{service}"),
            path: "",
            text: text.as_bytes(),
        };
        Line {
            key: LineKey {
                time: time - time % resolution.as_micros(),
                node: node.to_string().into(),
                id: EventId {
                    generation: index as u64,
                    offset: position,
                },
            },
            stream: service as u32,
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
            parse: Default::default(),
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
        logs_after_reply: !is_leaf && rng.random_bool(0.3),
        shares_id: false,
        states_duration: rng.random_bool(0.3),
        recovers: is_leaf && rng.random_bool(0.2),
        fails: false,
        has_failed_retry: false,
    });
    let child_count = if is_leaf { 0 } else { rng.random_range(1..=3) };
    // A span that passes its ID on makes no other call, which would name that ID too.
    let passes_id_on = child_count == 1 && rng.random_bool(0.7);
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
    if passes_id_on {
        spans[index + 1].shares_id = true;
    }
}
