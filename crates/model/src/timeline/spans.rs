//! The tree of a trace's spans.

use super::clocks::Schedule;
use super::unnamed_lines::{
    guess_calls, list_services_with_guessed_lines, list_spans_with_stray_lines,
};
use super::{OutlineEvent, SpanKey};
use crate::record::{Line, Span};
use foldhash::{HashMap, HashMapExt};
use insitu_query::{Micros, Resolution};
use std::cmp::Reverse;
use std::ops::Range;

/// The parents that the logs name. All lines with one span ID are one span here, whichever service wrote them.
pub(super) struct LoggedTree {
    /// The span index of each line.
    pub line_spans: Vec<usize>,
    /// The parent of each span, if it has events. There are no cycles.
    pub parents: Vec<Option<usize>>,
}

/// The events of one service on one node that have the same span ID, or none and the same parent.
pub(super) struct TreeSpan {
    /// An index into [`SpanTree::node_lines`].
    pub node: usize,
    pub parent: Option<usize>,
    pub proof: ParentProof,
    /// Its service may have several calls, and has lines that name none. Any of those may belong to it.
    pub has_guessed_lines: bool,
    pub has_id: bool,
    /// It has no ID, and a line that states a duration is in the trace only by its request ID.
    pub is_request_handler: bool,
    /// It is a request handler, and its service or its line is a proxy's.
    pub is_proxy: bool,
    /// The index of a line that names the parent's ID. That parent may have no events.
    pub parent_id_line: Option<usize>,
    /// The earliest and the latest time by the node's clock, logged durations included.
    pub extent: (Micros, Micros),
    /// The span has several events or a logged duration.
    pub has_duration: bool,
    /// The coarsest resolution of its timestamps.
    pub resolution: Resolution,
    pub first_line: usize,
}

/// What the logs prove of a span's parent, from the most to the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ParentProof {
    /// They name it, or the span has none.
    Logged,
    /// Two spans have one ID, and either may be the caller. That changes no ancestor with another ID.
    SharedId,
    Inferred,
}

impl TreeSpan {
    pub fn is_inferred(&self) -> bool {
        self.parent.is_some() && self.proof != ParentProof::Logged
    }

    /// The parent, if it and its ancestors are proven ancestors of this span, apart from one with this span's ID.
    pub fn get_proven_ancestor(&self) -> Option<usize> {
        self.parent.filter(|_| self.proof != ParentProof::Inferred)
    }

    pub fn get_logged_parent(&self) -> Option<usize> {
        self.parent.filter(|_| self.proof == ParentProof::Logged)
    }

    pub fn is_coarse(&self) -> bool {
        self.resolution.is_whole_second()
    }
}

pub(super) struct SpanTree {
    pub logged: LoggedTree,
    /// The index into `spans` of each line.
    pub line_spans: Vec<usize>,
    /// There are no cycles of parents.
    pub spans: Vec<TreeSpan>,
    /// The lines of each node.
    pub node_lines: Vec<Range<usize>>,
}

impl SpanTree {
    /// `lines` are sorted by node.
    pub fn build(lines: &[OutlineEvent]) -> SpanTree {
        let mut tree = SpanTree {
            logged: LoggedTree {
                line_spans: Vec::with_capacity(lines.len()),
                parents: Vec::new(),
            },
            line_spans: Vec::with_capacity(lines.len()),
            spans: Vec::new(),
            node_lines: Vec::new(),
        };
        let mut indexes = HashMap::default();
        for chunk in lines.chunk_by(|left, right| left.node == right.node) {
            let (start, first_span) = (tree.line_spans.len(), tree.spans.len());
            let calls = guess_calls(chunk);
            indexes.clear();
            for (index, line) in chunk.iter().enumerate() {
                let key = (line.span, calls.get(index).copied().flatten(), line.service);
                let span = *indexes.entry(key).or_insert(tree.spans.len());
                tree.add_line(line, span);
            }
            if !calls.is_empty() {
                let services = list_services_with_guessed_lines(chunk);
                for span in &mut tree.spans[first_span..] {
                    let service = lines[span.first_line].service;
                    span.has_guessed_lines = !span.has_id && services.contains(&service);
                }
            }
            tree.node_lines.push(start..tree.line_spans.len());
        }
        tree.link_parents(lines);
        for index in list_spans_with_stray_lines(lines, &tree) {
            let span = &mut tree.spans[index];
            (span.has_guessed_lines, span.proof) = (true, ParentProof::Inferred);
        }
        tree
    }

    fn add_line(&mut self, line: &OutlineEvent, span_index: usize) {
        let line_index = self.line_spans.len();
        let (start, end) = line.get_range(line.time);
        if span_index == self.spans.len() {
            self.spans.push(TreeSpan {
                node: self.node_lines.len(),
                parent: None,
                proof: ParentProof::Logged,
                has_guessed_lines: false,
                has_id: line.span.is_some(),
                is_request_handler: false,
                is_proxy: false,
                parent_id_line: None,
                extent: (start, end),
                has_duration: false,
                resolution: line.resolution,
                first_line: line_index,
            });
        }
        let span = &mut self.spans[span_index];
        span.extent = (span.extent.0.min(start), span.extent.1.max(end));
        span.resolution = span.resolution.max(line.resolution);
        span.has_duration |= line.duration.is_some()
            || span.extent.0 < span.extent.1
            || (span.first_line != line_index && !span.is_coarse());
        if line.duration.is_some() && !span.has_id && line.is_linked {
            span.is_request_handler = true;
            span.is_proxy |= line.is_from_proxy;
        }
        if span.parent_id_line.is_none() && line.parent.is_some() {
            span.parent_id_line = Some(line_index);
        }
        self.line_spans.push(span_index);
    }

    /// Sets the logged parents. With B3, a caller and its callee log one span ID. Then the callee's span is a child
    /// of the caller's, and the parent of the calls that name this ID. The caller is proven only if its own
    /// service logs that ID's parent. Otherwise it is taken to be the longer span.
    fn link_parents(&mut self, lines: &[OutlineEvent]) {
        let mut ids: HashMap<SpanKey, usize> = HashMap::with_capacity(self.spans.len());
        let mut groups: Vec<usize> = Vec::with_capacity(self.spans.len());
        for (index, span) in self.spans.iter().enumerate() {
            let id = lines[span.first_line].span;
            groups.push(id.map_or(index, |id| *ids.entry(id).or_insert(index)));
        }
        // A group is named by its first span, and `parents` has an unused entry for each other span.
        let mut parent_id_lines = vec![None; groups.len()];
        for (span, group) in self.spans.iter().zip(&groups) {
            parent_id_lines[*group] = parent_id_lines[*group].or(span.parent_id_line);
        }
        let mut parents = Vec::from_iter(parent_id_lines.iter().map(|line: &Option<usize>| {
            let id = lines[(*line)?].parent?;
            ids.get(&id).copied()
        }));
        break_cycles(&mut parents);

        let get_source = |span: &TreeSpan| (span.node, lines[span.first_line].service);
        let members: HashMap<_, usize> = (self.spans.iter().enumerate())
            .map(|(index, span)| ((groups[index], get_source(span)), index))
            .collect();
        let find_local_parent = |index: usize| {
            let key = (parents[groups[index]]?, get_source(&self.spans[index]));
            members.get(&key).copied()
        };
        let get_caller_rank = |index: usize| {
            let (start, end) = self.spans[index].extent;
            (
                find_local_parent(index).is_some(),
                end - start,
                Reverse(start),
            )
        };
        let mut callers = Vec::from_iter(0..groups.len());
        let mut callees = callers.clone();
        for (index, group) in groups
            .iter()
            .copied()
            .enumerate()
            .filter(|(index, group)| index != group)
        {
            if get_caller_rank(index) > get_caller_rank(callers[group]) {
                callers[group] = index;
            }
            if get_caller_rank(index) <= get_caller_rank(callees[group]) {
                callees[group] = index;
            }
        }
        // By group: the number of its spans, and of those whose own service logs their parent.
        let mut counts = vec![(0, 0); groups.len()];
        for (index, group) in groups.iter().enumerate() {
            counts[*group].0 += 1;
            counts[*group].1 += usize::from(find_local_parent(index).is_some());
        }
        let get_proof = |group: usize| match counts[group] {
            (1, _) | (2, 1) => ParentProof::Logged,
            (2, _) => ParentProof::SharedId,
            _ => ParentProof::Inferred,
        };
        let links = Vec::from_iter(groups.iter().enumerate().map(|(index, &group)| {
            if callers[group] != index {
                return (Some(callers[group]), get_proof(group));
            }
            if let Some(parent) = find_local_parent(index) {
                return (Some(parent), ParentProof::Logged);
            }
            let parent_proof = parents[group].map_or(ParentProof::Logged, get_proof);
            (
                parents[group].map(|it| callees[it]),
                get_proof(group).max(parent_proof),
            )
        }));
        for (index, span) in self.spans.iter_mut().enumerate() {
            (span.parent, span.proof) = links[index];
            if span.has_guessed_lines {
                span.proof = ParentProof::Inferred;
            }
            span.parent_id_line = parent_id_lines[groups[index]];
        }
        self.logged.line_spans = self.line_spans.iter().map(|span| groups[*span]).collect();
        self.logged.parents = parents;
    }

    /// All spans, each after its parent.
    pub fn list_top_down(&self) -> Vec<usize> {
        let spans = self.list_pre_order(0..self.spans.len());
        spans.into_iter().map(|(span, _)| span).collect()
    }

    /// By span.
    pub fn list_depths(&self) -> Vec<u32> {
        let mut depths = vec![0; self.spans.len()];
        for (span, depth) in self.list_pre_order(0..self.spans.len()) {
            depths[span] = depth;
        }
        depths
    }

    /// Each span with its depth. Siblings keep their order in `spans`, which has every span once.
    fn list_pre_order(&self, spans: impl DoubleEndedIterator<Item = usize>) -> Vec<(usize, u32)> {
        let mut first_children = vec![None; self.spans.len()];
        let mut next_siblings = vec![None; self.spans.len()];
        let mut first_root = None;
        for span in spans.rev() {
            let parent = self.spans[span].parent;
            let first = parent.map_or(&mut first_root, |parent| &mut first_children[parent]);
            next_siblings[span] = first.replace(span);
        }
        let mut listed = Vec::with_capacity(self.spans.len());
        let mut stack = Vec::from_iter(first_root.map(|root| (root, 0)));
        while let Some((span, depth)) = stack.pop() {
            listed.push((span, depth));
            stack.extend(next_siblings[span].map(|sibling| (sibling, depth)));
            stack.extend(first_children[span].map(|child| (child, depth + 1)));
        }
        listed
    }

    /// By span. It has begun when its first child does, even if it logs nothing until later.
    pub fn list_starts(
        &self,
        top_down: impl DoubleEndedIterator<Item = usize>,
        schedule: &Schedule,
    ) -> Vec<Micros> {
        let mut starts = Vec::from_iter(schedule.extents.iter().map(|extent| extent.0));
        for span in top_down.rev() {
            if let Some(parent) = self.spans[span].parent {
                starts[parent] = starts[parent].min(starts[span]);
            }
        }
        starts
    }

    /// The spans in pre-order, with siblings in the order of their first events, and the index in that list of each
    /// span of the tree. `order` is the timeline as indexes into `events`, which were made from `lines`.
    pub fn list_spans(
        &self,
        (lines, events): (&[Line], &[OutlineEvent]),
        order: &[usize],
        schedule: &Schedule,
    ) -> (Vec<Span>, Vec<u32>) {
        let mut logged_ranges: Vec<Option<(Micros, Micros)>> = vec![None; self.spans.len()];
        let mut by_first_event = Vec::with_capacity(self.spans.len());
        for line in order {
            let span = self.line_spans[*line];
            let time = events[*line].time;
            let range = logged_ranges[span].get_or_insert_with(|| {
                by_first_event.push(span);
                (time, time)
            });
            *range = (range.0.min(time), range.1.max(time));
        }
        let pre_order = self.list_pre_order(by_first_event.into_iter());
        let starts = self.list_starts(pre_order.iter().map(|(span, _)| *span), schedule);
        let get_line = |index: usize| &lines[events[index].index as usize];
        let trace_start = schedule.get_start();
        let mut listed_indexes = vec![0; self.spans.len()];
        let mut listed = Vec::with_capacity(self.spans.len());
        for (index, depth) in pre_order {
            let span = &self.spans[index];
            let line = get_line(span.first_line);
            let parent_span_id =
                (span.parent_id_line).and_then(|line| get_line(line).content.get_parent_span_id());
            let (start, end) = logged_ranges[index].unwrap_or_default();
            listed_indexes[index] = listed.len() as u32;
            listed.push(Span {
                span_id: line.content.get_span_id().map(Into::into),
                parent_span_id: parent_span_id.map(Into::into),
                service: line.content.get_service().into(),
                node: line.key.node.clone(),
                depth,
                start,
                end,
                is_inferred: span.is_inferred(),
                offset: starts[index] - trace_start,
                duration: (span.has_duration).then(|| schedule.extents[index].1 - starts[index]),
                correction: schedule.get_correction(span.node),
            });
        }
        (listed, listed_indexes)
    }
}

/// Makes one span of each cycle a root.
fn break_cycles(parents: &mut [Option<usize>]) {
    let mut visiting_walk = vec![None; parents.len()];
    for walk in 0..parents.len() {
        let mut current = Some(walk);
        while let Some(span) = current {
            if let Some(previous_walk) = visiting_walk[span] {
                parents[span] = parents[span].filter(|_| previous_walk != walk);
                break;
            }
            visiting_walk[span] = Some(walk);
            current = parents[span];
        }
    }
}
