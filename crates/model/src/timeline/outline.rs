//! A trace's span tree and corrected times, which need no text. Timelines and the tests of calls both start from it.

use super::access_lines::choose_datings;
use super::clocks::Schedule;
use super::first_error::list_first_error_lines;
use super::named_spans::list_undecided_lines;
use super::recovery::Timeline;
use super::span_durations::{SpanDuration, bound_durations};
use super::spans::SpanTree;
use super::{EventTexts, NodeClock, OutlineEvent, merge, nesting, permute};
use crate::store::get_log_id;
use insitu_query::Micros;

/// Takes an [`OutlineEvent::node`] and the time of one of its events.
pub type GetClock<'a> = &'a dyn Fn(u32, Micros) -> NodeClock;

pub struct Outline<'a> {
    /// By node, log and file order.
    pub(super) events: Vec<OutlineEvent>,
    pub(super) tree: SpanTree,
    pub(super) schedule: Schedule,
    get_clock: GetClock<'a>,
}

/// The spans of a trace as its timeline shows them.
#[derive(Clone, Debug, Default)]
pub struct TraceSpans {
    /// In pre-order.
    pub spans: Vec<OutlineSpan>,
    /// By [`OutlineEvent::index`], an index into `spans`.
    pub event_spans: Vec<u32>,
}

#[derive(Clone, Copy, Debug)]
pub struct OutlineSpan {
    pub parent: Option<u32>,
    /// See [`crate::record::Span::is_inferred`].
    pub is_inferred: bool,
    /// The index after that of its last descendant.
    pub subtree_end: u32,
    /// Its highest ancestor by logged parent IDs, or itself.
    pub logged_root: u32,
    /// The same, also through two spans with one ID of which either may be the caller.
    pub proven_root: u32,
    /// Equal for the spans with one ID.
    pub id_group: u32,
    /// See [`OutlineEvent::service`].
    pub service: u64,
    pub has_error: bool,
    /// See [`crate::record::Span::duration`].
    pub duration: Option<Micros>,
    pub bounds: SpanDuration,
    /// An inferred descendant starts before the span's own events and logged descendants.
    pub has_inferred_start: bool,
}

impl TraceSpans {
    /// The spans without a logged parent, apart from one, which is the trace's root.
    pub fn count_unknown_parents(&self) -> u64 {
        let is_unknown = |span: &&OutlineSpan| span.is_inferred || span.parent.is_none();
        (self.spans.iter().filter(is_unknown).count() as u64).saturating_sub(1)
    }
}

/// What only the order of a timeline's events shows. Each event is an [`OutlineEvent::index`].
#[derive(Default)]
pub struct Findings {
    /// The errors at which the failure may have begun. The last is the first error.
    pub first_errors: Vec<u32>,
    /// See [`crate::record::Placement::has_undecided_parent`].
    pub undecided_parents: Vec<u32>,
}

impl<'a> Outline<'a> {
    /// Only the `events` at one position of a stream have to be in order.
    pub fn new(mut events: Vec<OutlineEvent>, get_clock: GetClock<'a>) -> Outline<'a> {
        let get_file_position = |it: &OutlineEvent| {
            (
                it.node,
                get_log_id(it.stream),
                it.stream,
                it.position,
                it.index,
            )
        };
        events.sort_unstable_by_key(get_file_position);
        let order = merge::interleave_overlapping_streams(&events);
        permute(&mut events, order);
        choose_datings(&mut events);
        let mut tree = SpanTree::build(&events);
        let mut schedule = Schedule::new(&events, &tree, get_clock);
        if nesting::infer_parents(&events, &mut tree, &schedule) {
            schedule.fit_children(&events, &tree);
        }
        Outline {
            events,
            tree,
            schedule,
            get_clock,
        }
    }

    /// The timeline, as indexes into `events`.
    pub(super) fn order_events(&self) -> Vec<usize> {
        // A span that was shifted to its parent's start follows that parent.
        let depths = self.tree.list_depths();
        let line_times = self.schedule.times.iter().zip(&self.tree.line_spans);
        let ranks = Vec::from_iter(line_times.map(|(time, span)| (*time, depths[*span])));
        merge::merge_streams(&self.events, &ranks, &self.tree.logged)
    }

    /// Without `needs_first_error`, it reads only [`EventTexts::list_named_spans`].
    pub fn examine_texts(&self, texts: &dyn EventTexts, needs_first_error: bool) -> Findings {
        self.examine_order(&self.order_events(), texts, needs_first_error)
    }

    /// `order` is from [`Self::order_events`].
    pub(super) fn examine_order(
        &self,
        order: &[usize],
        texts: &dyn EventTexts,
        needs_first_error: bool,
    ) -> Findings {
        let timeline = Timeline {
            lines: &self.events,
            order,
            tree: &self.tree,
            schedule: &self.schedule,
            texts,
            get_clock: self.get_clock,
        };
        let list_indexes =
            |lines: Vec<usize>| Vec::from_iter(lines.into_iter().map(|it| self.events[it].index));
        Findings {
            first_errors: match needs_first_error {
                true => list_indexes(list_first_error_lines(timeline)),
                false => Vec::new(),
            },
            undecided_parents: list_indexes(list_undecided_lines(timeline)),
        }
    }

    /// Equals [`crate::record::Trace::get_duration`] of the timeline.
    pub fn get_duration(&self) -> Option<Micros> {
        let is_known = self.events.len() > 1 || self.events.first()?.duration.is_some();
        let end = self.schedule.extents.iter().map(|extent| extent.1).max()?;
        is_known.then(|| end - self.schedule.get_start())
    }

    pub fn list_spans(&self) -> TraceSpans {
        let (tree, extents) = (&self.tree, &self.schedule.extents);
        let top_down = tree.list_top_down();
        let starts = tree.list_starts(top_down.iter().copied(), &self.schedule);
        let logged_children = top_down.iter().filter(|it| !tree.spans[**it].is_inferred());
        let logged_starts = tree.list_starts(logged_children.copied(), &self.schedule);
        let bounds = bound_durations(&self.events, tree, &top_down, self.get_clock);
        let mut listed_indexes = vec![0; top_down.len()];
        let mut spans: Vec<OutlineSpan> = Vec::with_capacity(top_down.len());
        for (index, listed_index) in top_down.into_iter().zip(0..) {
            let span = &tree.spans[index];
            let parent = span.parent.map(|parent| listed_indexes[parent]);
            let logged_parent = parent.filter(|_| !span.is_inferred());
            listed_indexes[index] = listed_index;
            spans.push(OutlineSpan {
                parent,
                is_inferred: span.is_inferred(),
                proven_root: (span.get_proven_ancestor()).map_or(listed_index, |it| {
                    spans[listed_indexes[it] as usize].proven_root
                }),
                id_group: tree.logged.line_spans[span.first_line] as u32,
                subtree_end: listed_index + 1,
                logged_root: logged_parent
                    .map_or(listed_index, |it| spans[it as usize].logged_root),
                service: self.events[span.first_line].service,
                has_error: false,
                duration: (span.has_duration).then(|| extents[index].1 - starts[index]),
                bounds: bounds[index],
                has_inferred_start: starts[index] < logged_starts[index],
            });
        }
        for index in (0..spans.len()).rev() {
            if let Some(parent) = spans[index].parent {
                let end = spans[index].subtree_end;
                let parent_end = &mut spans[parent as usize].subtree_end;
                *parent_end = end.max(*parent_end);
            }
        }
        let mut event_spans = vec![0; self.events.len()];
        for (event, span) in self.events.iter().zip(&tree.line_spans) {
            event_spans[event.index as usize] = listed_indexes[*span];
            spans[listed_indexes[*span] as usize].has_error |= event.is_error;
        }
        TraceSpans { spans, event_spans }
    }
}
