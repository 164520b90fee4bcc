//! Merges streams by their heads, holding a head back until its span's parent has had an event.

use super::OutlineEvent;
use super::spans::LoggedTree;
use crate::store::get_log_id;
use insitu_query::Micros;
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Range;

/// A line's corrected time and its span's depth.
type Rank = (Micros, u32);
/// A line's rank, and then its logged time, node, generation and position.
type HeadKey = (Rank, (Micros, u32, u64, u64));

#[derive(Clone, Default)]
struct SpanState {
    has_started: bool,
    /// The streams that have events of the span.
    streams: Vec<usize>,
    /// The streams whose head waits, or once waited, for the span's first event.
    waiting_streams: Vec<usize>,
}

struct Merger<'a> {
    lines: &'a [OutlineEvent],
    /// By line.
    ranks: &'a [Rank],
    tree: &'a LoggedTree,
    /// The lines of each stream that are not in the timeline yet.
    streams: Vec<Range<usize>>,
    spans: Vec<SpanState>,
    ready: BinaryHeap<Reverse<(HeadKey, usize)>>,
    blocked: BTreeSet<usize>,
}

/// The timeline as indexes into `lines`, in which the lines of each log are adjacent and in order.
pub(super) fn merge_streams(
    lines: &[OutlineEvent],
    ranks: &[Rank],
    tree: &LoggedTree,
) -> Vec<usize> {
    let mut merger = Merger::new(lines, ranks, tree);
    let mut order = Vec::with_capacity(lines.len());
    while let Some(stream) = merger
        .ready
        .pop()
        .map(|head| head.0.1)
        .or_else(|| merger.break_deadlock())
    {
        order.push(merger.take_head(stream));
    }
    order
}

fn is_same_log(left: &OutlineEvent, right: &OutlineEvent) -> bool {
    get_log_id(left.stream) == get_log_id(right.stream) && left.node == right.node
}

/// The order in which the overlapping rotations of each log would be in one file, as indexes into `lines`, which are
/// sorted by log, stream and position. Each stream keeps its order, and the earlier head comes first.
pub(super) fn interleave_overlapping_streams(lines: &[OutlineEvent]) -> Vec<usize> {
    let mut order = Vec::from_iter(0..lines.len());
    let mut start = 0;
    for log in lines.chunk_by(is_same_log) {
        if log[0].stream != log[log.len() - 1].stream {
            // Sorting by the latest time so far in a line's stream equals merging by heads.
            let mut keys = Vec::with_capacity(log.len());
            for stream in log.chunk_by(|left, right| left.stream == right.stream) {
                keys.extend(stream.iter().scan(Micros::MIN, |max_time, line| {
                    *max_time = line.time.max(*max_time);
                    Some((*max_time, line.position))
                }));
            }
            order[start..start + log.len()].sort_by_key(|index| keys[index - start]);
        }
        start += log.len();
    }
    order
}

impl<'a> Merger<'a> {
    fn new(lines: &'a [OutlineEvent], ranks: &'a [Rank], tree: &'a LoggedTree) -> Merger<'a> {
        let mut streams: Vec<Range<usize>> = Vec::new();
        let mut spans = vec![SpanState::default(); tree.parents.len()];
        for chunk in lines.chunk_by(is_same_log) {
            let start = streams.last().map_or(0, |previous| previous.end);
            for span in &tree.line_spans[start..start + chunk.len()] {
                if spans[*span].streams.last() != Some(&streams.len()) {
                    spans[*span].streams.push(streams.len());
                }
            }
            streams.push(start..start + chunk.len());
        }
        let mut merger = Merger {
            lines,
            ranks,
            tree,
            streams,
            spans,
            ready: BinaryHeap::new(),
            blocked: BTreeSet::new(),
        };
        (0..merger.streams.len()).for_each(|stream| merger.schedule_head(stream));
        merger
    }

    /// The span that the head of `stream` waits for, and another stream that can start it. A parent that
    /// comes only later in the same file is not awaited.
    fn find_blocker(&self, stream: usize) -> Option<(usize, usize)> {
        let span = self.tree.line_spans[self.streams[stream].start];
        let parent = self.tree.parents[span]?;
        if self.spans[span].has_started || self.spans[parent].has_started {
            return None;
        }
        self.spans[parent]
            .streams
            .iter()
            .find(|other| **other != stream)
            .map(|other| (parent, *other))
    }

    fn get_head_key(&self, stream: usize) -> HeadKey {
        let head = self.streams[stream].start;
        let line = &self.lines[head];
        (
            self.ranks[head],
            (line.time, line.node, line.generation, line.position),
        )
    }

    fn schedule_head(&mut self, stream: usize) {
        if self.streams[stream].is_empty() {
            return;
        }
        if let Some((parent, _)) = self.find_blocker(stream) {
            self.spans[parent].waiting_streams.push(stream);
            self.blocked.insert(stream);
        } else {
            self.ready
                .push(Reverse((self.get_head_key(stream), stream)));
        }
    }

    fn take_head(&mut self, stream: usize) -> usize {
        let line = self.streams[stream].start;
        self.streams[stream].start += 1;
        let span = &mut self.spans[self.tree.line_spans[line]];
        span.has_started = true;
        for waiting in std::mem::take(&mut span.waiting_streams) {
            if self.blocked.contains(&waiting) && self.find_blocker(waiting).is_none() {
                self.blocked.remove(&waiting);
                self.schedule_head(waiting);
            }
        }
        self.schedule_head(stream);
        line
    }

    /// With every head blocked, releases the earliest one on a cycle of waits: file order forbids one wait of
    /// such a cycle, whereas a stream that only waits for the cycle can still follow its parent.
    fn break_deadlock(&mut self) -> Option<usize> {
        let mut path = Vec::new();
        let mut visited = foldhash::HashSet::default();
        let mut stream = *self.blocked.first()?;
        while visited.insert(stream) {
            path.push(stream);
            stream = self.find_blocker(stream).map_or(stream, |(_, other)| other);
        }
        let cycle = path.into_iter().skip_while(|member| *member != stream);
        let released = cycle.min_by_key(|member| self.get_head_key(*member))?;
        self.blocked.take(&released)
    }
}
