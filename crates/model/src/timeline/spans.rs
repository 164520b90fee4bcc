//! The tree of a trace's spans.

use crate::record::{Line, Span};
use foldhash::HashMap;
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, Window};

/// How far outside its inferred parent a span may lie: the default bound on clock skew.
const CLOCK_TOLERANCE: Micros = 500 * MILLISECOND;

/// Identifies a span within its trace. The events of one service and node that name no span share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SpanKey<'a> {
    Logged(&'a str),
    Unnamed { node: &'a str, service: &'a str },
}

impl<'a> SpanKey<'a> {
    pub fn from_line(line: &'a Line) -> SpanKey<'a> {
        let get_unnamed = || SpanKey::Unnamed {
            node: &line.key.node,
            service: line.content.get_service(),
        };
        line.content
            .get_span_id()
            .map_or_else(get_unnamed, SpanKey::Logged)
    }

    pub fn from_span(span: &'a Span) -> SpanKey<'a> {
        let unnamed = SpanKey::Unnamed {
            node: &span.node,
            service: &span.service,
        };
        span.span_id.as_deref().map_or(unnamed, SpanKey::Logged)
    }
}

pub(super) struct SpanTree<'a> {
    /// The span index of each line.
    pub line_spans: Vec<usize>,
    /// The parent of each span, if it has events. There are no cycles.
    pub parents: Vec<Option<usize>>,
    logged_parents: Vec<Option<&'a str>>,
}

impl<'a> SpanTree<'a> {
    pub fn build(lines: &'a [Line]) -> SpanTree<'a> {
        let mut indexes: HashMap<SpanKey<'a>, usize> = HashMap::default();
        let mut logged_parents: Vec<Option<&str>> = Vec::new();
        let mut line_spans = Vec::with_capacity(lines.len());
        for line in lines {
            let index = *indexes.entry(SpanKey::from_line(line)).or_insert_with(|| {
                logged_parents.push(None);
                logged_parents.len() - 1
            });
            logged_parents[index] =
                logged_parents[index].or_else(|| line.content.get_parent_span_id());
            line_spans.push(index);
        }
        let find_parent = |id: &Option<&'a str>| indexes.get(&SpanKey::Logged((*id)?)).copied();
        let mut parents: Vec<_> = logged_parents.iter().map(find_parent).collect();
        break_cycles(&mut parents);
        SpanTree {
            line_spans,
            parents,
            logged_parents,
        }
    }

    /// The spans in pre-order, with siblings in the order of their first events and the largest tree first.
    /// `order` is the timeline as indexes into `lines`.
    pub fn list_spans(&self, lines: &[Line], order: &[usize]) -> Vec<Span> {
        let mut spans: Vec<Option<Span>> = vec![None; self.parents.len()];
        let mut children = vec![Vec::new(); self.parents.len()];
        let mut roots = Vec::new();
        for (line, index) in order
            .iter()
            .map(|line| (&lines[*line], self.line_spans[*line]))
        {
            let span = spans[index].get_or_insert_with(|| {
                self.parents[index]
                    .map_or(&mut roots, |parent| &mut children[parent])
                    .push(index);
                Span {
                    span_id: line.content.get_span_id().map(Into::into),
                    parent_span_id: self.logged_parents[index].map(Into::into),
                    service: line.content.get_service().into(),
                    node: line.key.node.clone(),
                    depth: 0,
                    start: line.key.time,
                    end: line.key.time,
                    is_inferred: false,
                }
            });
            span.start = span.start.min(line.key.time);
            span.end = span.end.max(line.key.time);
        }
        let mut listed = Vec::with_capacity(spans.len());
        let mut stack: Vec<(usize, u32)> = roots.into_iter().rev().map(|root| (root, 0)).collect();
        while let Some((index, depth)) = stack.pop() {
            listed.extend(spans[index].take().map(|span| Span { depth, ..span }));
            stack.extend(
                children[index]
                    .iter()
                    .rev()
                    .map(|child| (*child, depth + 1)),
            );
        }
        if listed.len() > 1 && self.logged_parents.iter().all(Option::is_none) {
            infer_depths(&mut listed);
            return listed;
        }
        nest_orphan_roots(&listed)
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

/// Moves the largest tree to the front. A root that logs no parent, and whose time lies within that tree's root,
/// is taken to come from a service that does not log parents, and is nested under it.
fn nest_orphan_roots(spans: &[Span]) -> Vec<Span> {
    let mut trees: Vec<&[Span]> = spans.chunk_by(|_, next| next.depth > 0).collect();
    let largest = (0..trees.len())
        .rev()
        .max_by_key(|index| trees[*index].len());
    let Some(main) = largest
        .map(|index| trees.remove(index))
        .filter(|main| main.len() > 1)
    else {
        return spans.to_vec();
    };
    let extent = Window {
        since: main[0].start,
        until: main[0].end,
    }
    .widen(CLOCK_TOLERANCE, CLOCK_TOLERANCE);
    let is_orphan = |root: &Span| {
        root.parent_span_id.is_none() && extent.contains(root.start) && extent.contains(root.end)
    };
    let (orphans, others): (Vec<&[Span]>, _) =
        trees.into_iter().partition(|tree| is_orphan(&tree[0]));
    let nest_span = |span: Span| Span {
        depth: span.depth + 1,
        is_inferred: span.depth == 0,
        ..span
    };
    main.iter()
        .cloned()
        .chain(orphans.concat().into_iter().map(nest_span))
        .chain(others.concat())
        .collect()
}

/// Nests each span under the latest earlier span whose time range contains its own.
fn infer_depths(spans: &mut [Span]) {
    let mut ancestors = Vec::new();
    for span in spans {
        while ancestors
            .pop_if(|(start, end)| span.start < *start || *end <= span.end)
            .is_some()
        {}
        span.depth = ancestors.len() as u32;
        span.is_inferred = true;
        ancestors.push((span.start, span.end));
    }
}
