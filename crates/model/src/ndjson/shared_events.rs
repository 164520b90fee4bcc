//! The JSON form of a trace's events whose text an earlier trace of the result has.

use super::JsonTime;
use super::events::{JsonLineId, JsonMillis, build_step_mask, list_steps};
use crate::record::{ContentFields, Line, LineIds, LineKey, Placement, Record};
use compact_str::CompactString;
use insitu_query::ids::{Id, Rank};
use insitu_query::{Level, Resolution};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;

#[derive(Serialize, Deserialize)]
pub(super) struct JsonSharedEvent {
    id: JsonLineId,
    matched: bool,
    steps: Vec<usize>,
    offset_ms: JsonMillis,
    first_error: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    possible_first_error: bool,
    /// The `trace_id` of the record that has the text.
    shared_with: String,
    /// The event's position among all events of the trace.
    index: usize,
    span: u32,
    time: JsonTime,
    service: CompactString,
    level: Option<Level>,
}

impl JsonSharedEvent {
    /// Those of a trace's `events` that are shared with an earlier trace.
    pub fn list_from_lines(events: &[Line]) -> Vec<JsonSharedEvent> {
        let convert_line = |(index, line): (usize, &Line)| {
            Some(JsonSharedEvent {
                shared_with: line.get_shared_with()?.to_owned(),
                id: JsonLineId(line.key.node.to_string(), line.key.id),
                matched: line.is_matched,
                steps: list_steps(line.steps),
                offset_ms: JsonMillis(line.placement.offset),
                first_error: line.placement.is_first_error,
                possible_first_error: line.placement.may_be_first_error,
                index,
                span: line.placement.span,
                time: JsonTime(line.key.time),
                service: line.content.get_service().into(),
                level: line.level,
            })
        };
        events.iter().enumerate().filter_map(convert_line).collect()
    }

    /// The line has no text.
    fn into_line(self) -> Line {
        let content = ContentFields {
            service: &self.service,
            ..ContentFields::default()
        };
        Line {
            key: LineKey {
                time: self.time.0,
                node: self.id.0.into(),
                id: self.id.1,
            },
            stream: 0,
            position: 0,
            resolution: Resolution::default(),
            level: self.level,
            content: content.into(),
            parts: Vec::new(),
            is_unterminated: false,
            steps: build_step_mask(&self.steps),
            is_matched: self.matched,
            is_context: false,
            is_last_in_file: false,
            columns: Default::default(),
            parse: Default::default(),
            duration: None,
            placement: Placement {
                span: self.span,
                offset: self.offset_ms.0,
                is_first_error: self.first_error,
                may_be_first_error: self.possible_first_error,
                has_undecided_parent: false,
            },
            ids: Some(Box::new(LineIds {
                may_be_shared: true,
                shared_with: Some(self.shared_with),
                ..LineIds::default()
            })),
        }
    }
}

/// Gives the shared events of `records` the content that their first trace has.
pub(super) fn restore_shared_text(records: &mut [Record]) {
    let mut shared_lines: HashMap<LineKey, Vec<&mut Line>> = HashMap::new();
    for record in records.iter_mut().rev() {
        let Record::Trace(trace) = record else {
            continue;
        };
        for line in &mut trace.events {
            if line.get_shared_with().is_some() {
                shared_lines.entry(line.key.clone()).or_default().push(line);
            } else {
                for shared in shared_lines.remove(&line.key).into_iter().flatten() {
                    (shared.content, shared.parse) = (line.content.clone(), line.parse.clone());
                    (shared.resolution, shared.duration) = (line.resolution, line.duration);
                }
            }
        }
    }
}

/// Inserts `shared_events` into a trace's `events`, and makes [`crate::record::Trace::list_ids`] return `ids`.
pub(super) fn restore_links(
    events: &mut Vec<Line>,
    shared_events: Vec<JsonSharedEvent>,
    ids: Vec<String>,
) {
    let mut own_events = std::mem::take(events).into_iter();
    for event in shared_events {
        events.extend(
            own_events
                .by_ref()
                .take(event.index.saturating_sub(events.len())),
        );
        events.push(event.into_line());
    }
    events.extend(own_events);
    if let Some(first) = events.first_mut().filter(|_| ids.len() > 1) {
        let convert_id = |(text, index): (String, u64)| {
            let id = Id {
                rank: Rank::try_from(index).unwrap_or(Rank::MAX),
                fingerprint: index,
            };
            (id, text.into())
        };
        first.ids.get_or_insert_default().others =
            ids.into_iter().zip(0..).map(convert_id).collect();
    }
}
