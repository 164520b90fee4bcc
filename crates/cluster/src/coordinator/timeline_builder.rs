//! Turns the fetched lines of winners into timelines. No I/O, so it can run on a blocking thread.

use crate::agent::session::Session;
use crate::leaf::get_trace_event;
use crate::owner::Matcher;
use crate::protocol::{NodeIndex, TraceLines, TraceSize};
use foldhash::HashMap;
use insitu_join::{Match, TraceEvent, Winner, find_match};
use insitu_model::record::{Certainty, ContentFields, Line, Trace};
use insitu_model::timeline::{NodeClock, stitch_timeline};
use insitu_query::{Micros, normalize_trace_id};
use std::collections::BTreeMap;
use std::sync::Arc;

/// What selects a trace's lines.
#[derive(Clone)]
pub(super) enum Subject {
    Pattern(Arc<Matcher>),
    /// A normalized trace ID.
    Id(Vec<u8>),
}

/// For a trace that is too large to fetch whole: all its step events, and their match.
pub(super) type SampledMatch = (Vec<TraceEvent>, Option<Match>);

/// Consecutive winners with their lines. No two chunks share a match time, so each can be ordered alone.
#[derive(Default)]
pub(super) struct Chunk {
    winners: Vec<(Winner, Vec<Line>)>,
    pub line_count: usize,
}

pub(super) struct TimelineBuilder {
    session: Arc<Session>,
    subject: Subject,
    is_covered: bool,
    sampled_match: Option<SampledMatch>,
    node_indexes: HashMap<String, NodeIndex>,
}

/// Splits `page` into chunks of about `line_count` lines.
pub(super) fn split_page(page: &[Winner], mut lines: TraceLines, line_count: usize) -> Vec<Chunk> {
    let (mut chunks, mut chunk) = (Vec::new(), Chunk::default());
    for ties in page.chunk_by(|left, right| left.match_time == right.match_time) {
        if chunk.line_count >= line_count {
            chunks.push(std::mem::take(&mut chunk));
        }
        for winner in ties {
            let lines = lines.remove_trace(winner.fingerprint);
            chunk.line_count += lines.len();
            chunk.winners.push((*winner, lines));
        }
    }
    chunks.push(chunk);
    chunks
}

impl TimelineBuilder {
    pub fn new(
        session: &Arc<Session>,
        subject: Subject,
        is_covered: bool,
        sampled_match: Option<SampledMatch>,
    ) -> TimelineBuilder {
        let node_indexes = session
            .get_nodes()
            .iter()
            .map(|node| node.name.clone())
            .zip(0..)
            .collect();
        TimelineBuilder {
            session: session.clone(),
            subject,
            is_covered,
            sampled_match,
            node_indexes,
        }
    }

    /// In the order of the result.
    pub fn build_chunk(&self, chunk: Chunk) -> Vec<Trace> {
        let mut traces = Vec::new();
        for (winner, lines) in chunk.winners {
            self.build_traces(&winner, lines, &mut traces);
        }
        traces.sort_by(|left, right| {
            (right.match_time, &right.trace_id).cmp(&(left.match_time, &left.trace_id))
        });
        traces
    }

    /// Appends one trace, unless different IDs share the winner's fingerprint.
    fn build_traces(&self, winner: &Winner, lines: Vec<Line>, traces: &mut Vec<Trace>) {
        let mut by_id = group_by_trace_id(lines);
        let (matcher, pattern) = match (&self.subject, self.session.leaf.statement.get_pattern()) {
            (Subject::Pattern(matcher), Some(pattern)) => (matcher, pattern),
            (Subject::Id(key), _) => {
                return traces.extend(by_id.remove(key).map(|lines| {
                    let match_time = lines
                        .iter()
                        .map(|line| line.key.time)
                        .max()
                        .unwrap_or_default();
                    self.build_trace(
                        &Winner {
                            match_time,
                            ..*winner
                        },
                        lines,
                        None,
                    )
                }));
            }
            _ => return,
        };
        if by_id.is_empty() {
            return traces.push(self.build_trace(winner, Vec::new(), None));
        }
        let has_collision = by_id.len() > 1;
        for mut lines in by_id.into_values() {
            let get_event = |line: &Line| {
                get_trace_event(
                    self.node_indexes
                        .get(line.key.node.as_str())
                        .map_or(0, |&index| index),
                    line,
                )
            };
            let events: Vec<TraceEvent> = lines.iter().map(get_event).collect();
            let found = match &self.sampled_match {
                None => find_match(matcher.get_context(pattern), &events),
                Some((all_events, found)) => found.clone().map(|found| {
                    let indexes: BTreeMap<&TraceEvent, usize> = events.iter().zip(0..).collect();
                    let find_index = |&index: &usize| indexes.get(&all_events[index]).copied();
                    Match {
                        events: found.events.iter().filter_map(find_index).collect(),
                        ..found
                    }
                }),
            };
            let winner = match &found {
                Some(found) if has_collision => Winner {
                    match_time: found.match_time,
                    verdict: found.verdict,
                    ..*winner
                },
                None if has_collision => continue,
                _ => *winner,
            };
            found
                .iter()
                .flat_map(|found| &found.events)
                .for_each(|&index| lines[index].is_matched = true);
            traces.push(self.build_trace(&winner, lines, found.and_then(|found| found.reason)));
        }
    }

    fn get_clock(&self, node: &str, time: Micros) -> NodeClock {
        let Subject::Pattern(matcher) = &self.subject else {
            let skew = self.session.get_request().options.clock_skew;
            return NodeClock::new(
                None,
                false,
                skew.unwrap_or(self.session.agent.config.clock_skew),
            );
        };
        let index = self.node_indexes.get(node);
        let offset = index.and_then(|index| matcher.clocks.offsets.get(*index as usize)?.as_ref());
        NodeClock::new(
            offset.map(|offset| (offset.low, offset.high)),
            offset.is_some_and(|offset| offset.covers(time)),
            matcher.clocks.skew,
        )
    }

    fn build_trace(&self, winner: &Winner, mut lines: Vec<Line>, reason: Option<String>) -> Trace {
        let trace_id = lines.first().and_then(|line| line.content.get_trace_id());
        let trace_id = trace_id.map_or_else(
            || format!("unknown-{:016x}", winner.fingerprint),
            Into::into,
        );
        let max_events = self.session.get_request().options.max_timeline_events as usize;
        let is_truncated = self.sampled_match.is_some() || lines.len() > max_events;
        if lines.len() > max_events {
            lines.sort_by(|left, right| {
                (right.is_matched, &left.key).cmp(&(left.is_matched, &right.key))
            });
            lines.truncate(max_events.max(lines.partition_point(|line| line.is_matched)));
        }
        let certainty = winner.verdict.get_certainty(self.is_covered);
        let reason = (certainty == Certainty::Possible).then(|| {
            reason.unwrap_or_else(|| {
                "the events that decide the match could not all be fetched".into()
            })
        });
        let (events, spans) = stitch_timeline(lines, &|node, time| self.get_clock(node, time));
        Trace {
            is_whole: true,
            trace_id,
            certainty,
            reason,
            match_time: winner.match_time,
            is_truncated,
            spans,
            events,
        }
    }
}

/// By normalized ID. The lines of a group get one spelling of it.
fn group_by_trace_id(lines: Vec<Line>) -> BTreeMap<Vec<u8>, Vec<Line>> {
    let normalize = |line: &Line| {
        line.content
            .get_trace_id()
            .and_then(|id| normalize_trace_id(id.as_bytes()))
            .unwrap_or_default()
    };
    if let [first, others @ ..] = &lines[..]
        && let first_id = first.content.get_trace_id()
        && others
            .iter()
            .all(|line| line.content.get_trace_id() == first_id)
    {
        return BTreeMap::from([(normalize(first), lines)]);
    }
    let mut groups: BTreeMap<Vec<u8>, Vec<Line>> = BTreeMap::new();
    for line in lines {
        groups.entry(normalize(&line)).or_default().push(line);
    }
    for lines in groups.values_mut() {
        let mut size = TraceSize::default();
        lines.iter().for_each(|line| size.add_line(line));
        let trace_id = Some(size.trace_id.as_str());
        for line in lines
            .iter_mut()
            .filter(|line| line.content.get_trace_id() != trace_id)
        {
            line.content = ContentFields {
                trace_id,
                ..line.content.get_fields()
            }
            .into();
        }
    }
    groups
}
