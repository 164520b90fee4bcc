//! Reads what places the events of some traces in their timelines, without their text, for `--by first_error`.
//! [`super::read_spans`] does that at a fraction of the cost, but needs feature level 3, and reads no part of a huge trace.

use crate::leaf::{Leaf, MemberList, NodeCall, Operator, OutputSize, Reply, TraceSet};
use bytes::Bytes;
use insitu_join::links::Member;
use insitu_model::aggregate::pack_elements;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::record::{ContentFields, Line};
use insitu_model::request::Operation;
use insitu_model::timeline::{
    RecoveryEvidence, has_root_span_id, list_traceparents, shows_progress,
};
use insitu_protocol::{Block, NodeIndex, tag_struct};
use insitu_query::Level;
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::ControlFlow;

#[derive(Clone)]
pub(crate) struct ReadOutlines {
    pub traces: TraceSet,
    /// Lowers the request's `max_timeline_events`, which holds for each trace on each node.
    pub max_event_count: Option<u64>,
}
tag_struct!(ReadOutlines {
    1: traces,
    2: max_event_count
});

/// One event of a trace.
pub(crate) struct OutlineEvent {
    pub node: NodeIndex,
    /// See [`remove_text`].
    pub line: Line,
    /// For an error, that of the field of `--by`.
    pub value: Option<Bytes>,
    /// A node of 0.3.0 sends none.
    pub evidence: Option<RecoveryEvidence>,
}
tag_struct!(OutlineEvent {
    1: node,
    2: line,
    3: value,
    4: evidence,
});

/// By the fingerprint of their trace.
pub(crate) type Outlines = BTreeMap<u64, Vec<OutlineEvent>>;

impl Operator for ReadOutlines {
    const TAG: u32 = 53;
    const ROUND: Round = Round::Fetch;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    /// Those of the traces that the node may have events of.
    type Argument = MemberList;
    type Output = Outlines;

    fn is_allowed(&self, _: &MemberList, operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. })
    }

    async fn run(self, call: NodeCall, members: MemberList) -> Result<Block, GapReason> {
        let read = move |operator: &Self, leaf: &Leaf, range| {
            Ok(read_outlines(operator, &members, leaf, range)?.into())
        };
        call.read_store(self, read).await
    }

    fn merge(&self, reply: &mut Reply<Outlines>, other: Outlines, _: &[Node]) {
        for (trace, events) in other {
            reply.output.entry(trace).or_default().extend(events);
        }
    }

    fn get_window(&self, leaf: &Leaf) -> Window {
        leaf.get_timeline_window()
    }
}

fn is_error(line: &Line) -> bool {
    line.level >= Some(Level::Error)
}

/// Keeps `max_count` of `events`: the errors first, and then the oldest.
fn limit_events(events: &mut Vec<OutlineEvent>, max_count: usize) {
    if events.len() > max_count {
        events.select_nth_unstable_by_key(max_count, |OutlineEvent { line, .. }| {
            (!is_error(line), line.key.time, line.key.id)
        });
        events.truncate(max_count);
    }
}

/// Leaves only the `traceparent` values of the text, with their trace ID and that of a root span, and the path of a line that a gap may name.
fn remove_text(line: &mut Line) {
    let text = Vec::from_iter(list_traceparents(line)).join(&b' ');
    let fields = line.content.get_fields();
    let needs_path = is_error(line) || !text.is_empty();
    let content = ContentFields {
        trace_id: fields
            .trace_id
            .filter(|_| !text.is_empty() || has_root_span_id(line)),
        path: if needs_path { fields.path } else { "" },
        text: &text,
        ..fields
    };
    line.content = content.into();
    line.parts = Vec::new();
    if let Some(ids) = &mut line.ids {
        ids.others = Vec::new();
    }
}

fn read_outlines(
    operator: &ReadOutlines,
    members: &[Member],
    leaf: &Leaf,
    range: Window,
) -> Result<Outlines, GapReason> {
    let fields = &leaf.statement.fields;
    let name = (leaf.statement.outlines.field.as_ref()).ok_or(GapReason::Unauthorized)?;
    let target = fields.extracts.find_target(name);
    let max_count = u64::from(leaf.request.options.max_timeline_events)
        .min(operator.max_event_count.unwrap_or(u64::MAX)) as usize;
    let outlines = Mutex::new(Outlines::new());
    leaf.visit_parsed_trace_lines(
        (&operator.traces, members),
        range,
        false,
        &|trace, line, parsed| {
            let mut line = line.into_owned();
            let value = (parsed.filter(|_| is_error(&line))).and_then(|parsed| {
                pack_elements(target.list_elements(parsed.event, parsed.source))
            });
            // The first error depends on the text only through these.
            let evidence = Some(RecoveryEvidence::read(&line));
            if !shows_progress(&line) {
                line.level = line.level.max(Some(Level::Warn));
            }
            remove_text(&mut line);
            let mut outlines = outlines.lock();
            let events = outlines.entry(trace).or_default();
            events.push(OutlineEvent {
                node: leaf.node,
                line,
                value: value.map(Bytes::from_owner),
                evidence,
            });
            if events.len() > 2 * max_count {
                limit_events(events, max_count);
            }
            ControlFlow::Continue(())
        },
    );
    let mut outlines = outlines.into_inner();
    (outlines.values_mut()).for_each(|events| limit_events(events, max_count));
    Ok(outlines)
}
