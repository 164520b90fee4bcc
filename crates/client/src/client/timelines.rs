//! Turns the lines of a page's winners into their records, on the client.

use super::received_lines::PageLines;
use compact_str::CompactString;
use foldhash::HashMap;
use insitu_join::{
    Match, TraceEvent, UNPAIRED_REASON, Winner, find_match_with_spans, measure_duration,
};
use insitu_model::facts::encode_stated_duration;
use insitu_model::record::{
    Certainty, ContentFields, Line, PageClocks, ResultClocks, SavedClock, Trace,
};
use insitu_model::request::{Operation, Request};
use insitu_model::shares::split_into_shares;
use insitu_model::timeline::{NodeClock, list_trace_spans, stitch_timeline};
use insitu_protocol::runtime::{JobKind, Runtime, run_blocking};
use insitu_protocol::statement::Statement;
use insitu_protocol::timelines::{TimelinePage, TraceSize, get_trace_event};
use insitu_protocol::{NodeIndex, ResumeCursor, WireError};
use insitu_query::Micros;
use insitu_query::ids::IdFields;
use insitu_query::pattern::Pattern;
use insitu_query::time::Window;
use std::collections::BTreeMap;
use std::iter::repeat;
use std::sync::Arc;

/// Fewer lines are stitched in less time than it takes to move them to another core's cache and back.
const MIN_LINES_PER_THREAD: usize = 600;

/// The lines are in one part for each frame.
type WinnerLines = (Winner, Vec<Vec<Line>>);

struct TimelineBuilder {
    page: TimelinePage,
    statement: Arc<Statement>,
    /// The normalized ID of a lookup.
    trace_id: Option<Vec<u8>>,
    max_events: usize,
    /// Of the nodes that have lines.
    node_indexes: HashMap<CompactString, NodeIndex>,
    clocks: PageClocks,
}

/// The records of `page`, one of the result of `request`, in the result's order and with their fingerprints.
pub(super) async fn build_traces(
    runtime: &dyn Runtime,
    (request, coordinator): (&Request, &str),
    statement: Arc<Statement>,
    page: TimelinePage,
    lines: impl Future<Output = Result<PageLines, WireError>>,
) -> Result<Vec<(u64, Trace)>, WireError> {
    let mut lines = lines.await?;
    if !lines.repeated_frames.is_empty() {
        let (request, coordinator) = (request.clone(), coordinator.to_owned());
        let build_page = move || {
            lines.decode_repeated_frames()?;
            let winners = take_winner_lines(&page, &mut lines);
            let builder = create_builder(
                (&request, &coordinator),
                statement,
                page,
                lines.node_indexes,
            );
            Ok(builder.order_traces(&request, builder.build_share(winners)))
        };
        let job = run_blocking(runtime, JobKind::Completion, build_page);
        return job.await.map_err(|_| WireError::Malformed)?;
    }
    let winners = take_winner_lines(&page, &mut lines);
    let shares = split_into_shares(winners, MIN_LINES_PER_THREAD, |(_, parts)| {
        count_lines(parts)
    });
    let builder = Arc::new(create_builder(
        (request, coordinator),
        statement,
        page,
        lines.node_indexes,
    ));
    let share_builder = builder.clone();
    let traces = run_shares(runtime, shares, move |share| {
        share_builder.build_share(share)
    })
    .await?;
    Ok(builder.order_traces(request, traces.into_iter().flatten().collect()))
}

fn create_builder(
    (request, coordinator): (&Request, &str),
    statement: Arc<Statement>,
    page: TimelinePage,
    node_indexes: HashMap<CompactString, NodeIndex>,
) -> TimelineBuilder {
    let trace_id = match &request.operation {
        Operation::Trace { trace_id } => statement.fields.ids.normalize_key(trace_id.as_bytes()),
        _ => None,
    };
    let list_periods = |(name, &index): (&CompactString, &NodeIndex)| {
        let offset = page.matcher.clocks.offsets.get(index as usize)?.as_ref()?;
        Some((name.to_string(), SavedClock::from(offset)))
    };
    let clocks = (request.options.clock_skew.is_none()).then(|| ResultClocks {
        skew: page.matcher.clocks.skew,
        reference: coordinator.to_owned(),
        offsets: node_indexes.iter().filter_map(list_periods).collect(),
    });
    TimelineBuilder {
        clocks: PageClocks(clocks.map(Arc::new)),
        page,
        statement,
        trace_id,
        max_events: request.options.max_timeline_events as usize,
        node_indexes,
    }
}

fn take_winner_lines(page: &TimelinePage, lines: &mut PageLines) -> Vec<WinnerLines> {
    let take_lines = |winner: &Winner| {
        let own_lines = lines.by_trace.remove(&winner.fingerprint);
        (*winner, own_lines.unwrap_or_default())
    };
    page.winners.iter().map(take_lines).collect()
}

fn count_lines(parts: &[Vec<Line>]) -> usize {
    parts.iter().map(Vec::len).sum()
}

/// Runs the last share on this thread, and each other on one of its own. The results are in the same order.
async fn run_shares<T: Send + 'static, R: Send + 'static>(
    runtime: &dyn Runtime,
    mut shares: Vec<T>,
    run_share: impl Fn(T) -> R + Clone + Send + 'static,
) -> Result<Vec<R>, WireError> {
    let own_share = shares.pop();
    let start_job = |share| {
        let run_share = run_share.clone();
        run_blocking(runtime, JobKind::Compute, move || run_share(share))
    };
    let jobs = futures::future::try_join_all(shares.into_iter().map(start_job));
    let own_result = own_share.map(run_share);
    let mut results = jobs.await.map_err(|_| WireError::Malformed)?;
    results.extend(own_result);
    Ok(results)
}

impl TimelineBuilder {
    fn build_share(&self, winners: Vec<WinnerLines>) -> Vec<(Winner, Trace)> {
        let traces = winners.into_iter().flat_map(|(winner, parts)| {
            let mut lines = Vec::with_capacity(count_lines(&parts));
            parts.into_iter().for_each(|part| lines.extend(part));
            repeat(winner).zip(self.build_winner(winner, lines))
        });
        traces.collect()
    }

    /// Those of `traces` that the page returns, in the order of `request` and with their fingerprints.
    fn order_traces(
        &self,
        request: &Request,
        mut traces: Vec<(Winner, Trace)>,
    ) -> Vec<(u64, Trace)> {
        let get_rank = |winner: &Winner, trace: &Trace| winner.sort_key.unwrap_or(trace.match_time);
        traces.sort_by(|(left_winner, left), (right_winner, right)| {
            let left = (get_rank(left_winner, left), &*left.trace_id);
            (request.options).compare_traces(left, (get_rank(right_winner, right), &right.trace_id))
        });
        // The ties of the cursor that the user has are dropped by their fingerprints, since a loss can change an ID.
        if let Some(ResumeCursor::Trace { match_time, .. }) = self.page.cursor {
            traces.retain(|(winner, trace)| get_rank(winner, trace) <= match_time);
        }
        let traces = traces.into_iter().take(self.page.max_count as usize);
        Vec::from_iter(traces.map(|(winner, trace)| (winner.fingerprint, trace)))
    }

    /// One trace, unless different IDs share the winner's fingerprint.
    fn build_winner(&self, winner: Winner, lines: Vec<Line>) -> Vec<Trace> {
        let mut by_id = group_by_trace_id(&self.statement.fields.ids, lines);
        // The only winner of a lookup has no time, and exists only if it has lines.
        if by_id.is_empty() && winner.match_time != Micros::MIN {
            return vec![self.build_trace(winner, Vec::new(), None)];
        }
        let Some(pattern) = self.statement.get_pattern() else {
            if let Some(trace_id) = self.trace_id.as_ref().filter(|id| by_id.contains_key(*id)) {
                by_id.retain(|id, _| id == trace_id);
            }
            let build_trace = |lines: Vec<Line>| {
                let match_time = lines
                    .iter()
                    .map(|line| line.key.time)
                    .max()
                    .unwrap_or_default();
                self.build_trace(
                    Winner {
                        match_time: match_time.max(winner.match_time),
                        ..winner
                    },
                    lines,
                    Some(UNPAIRED_REASON.into()),
                )
            };
            return by_id.into_values().map(build_trace).collect();
        };
        let has_collision = by_id.len() > 1;
        let build_matching_trace = |mut lines: Vec<Line>| {
            let found = self.find_match(pattern, &lines);
            let winner = match &found {
                Some(found) if has_collision => Winner {
                    match_time: found.match_time,
                    verdict: found.verdict,
                    ..winner
                },
                None if has_collision => return None,
                _ => winner,
            };
            for &index in found.iter().flat_map(|found| &found.events) {
                lines[index].is_matched = true;
            }
            (lines.iter_mut()).for_each(|line| line.steps &= !pattern.get_undecided_mask());
            Some(self.build_trace(winner, lines, found.and_then(|found| found.reason)))
        };
        by_id
            .into_values()
            .filter_map(build_matching_trace)
            .collect()
    }

    fn find_match(&self, pattern: &Pattern, lines: &[Line]) -> Option<Match> {
        let get_event = |line: &Line| {
            let node = self.node_indexes.get(&line.key.node);
            get_trace_event(node.copied().unwrap_or(0), line)
        };
        let events: Vec<TraceEvent> = lines.iter().map(get_event).collect();
        let Some(sample) = &self.page.sample else {
            let get_duration = |(event, line): (&TraceEvent, &Line)| {
                let is_counted = line.ids.as_ref().is_none_or(|ids| !ids.is_from_link_field);
                let stated = line.duration.map(|duration| duration.length);
                is_counted.then(|| (*event, encode_stated_duration(stated)))
            };
            let timed_events =
                (events.iter().zip(lines)).filter(|_| self.statement.facts.needs_durations);
            let duration = measure_duration(
                &mut Vec::from_iter(timed_events.filter_map(get_duration)),
                &self.page.matcher.clocks,
            );
            let spans = (self.statement.outlines.tests_spans)
                .then(|| list_trace_spans(lines, &|node, time| self.get_clock(node, time)));
            let context = self.page.matcher.get_context(pattern);
            return find_match_with_spans(context, &events, duration, spans);
        };
        let found = sample.found.clone()?;
        let indexes: BTreeMap<&TraceEvent, usize> = events.iter().zip(0..).collect();
        let find_index = |&index: &usize| indexes.get(sample.events.get(index)?).copied();
        Some(Match {
            events: found.events.iter().filter_map(find_index).collect(),
            ..found
        })
    }

    fn get_clock(&self, node: &str, time: Micros) -> NodeClock {
        self.page
            .matcher
            .clocks
            .get_node_clock(self.node_indexes.get(node).copied(), time)
    }

    fn build_trace(&self, winner: Winner, mut lines: Vec<Line>, reason: Option<String>) -> Trace {
        let trace_id = lines.iter().find_map(Line::get_trace_name);
        let trace_id = trace_id.or(self.page.names.get(&winner.fingerprint).map(String::as_str));
        let trace_id = trace_id.map_or_else(
            || format!("unknown-{:016x}", winner.fingerprint),
            Into::into,
        );
        let is_truncated = self.page.sample.is_some() || lines.len() > self.max_events;
        if lines.len() > self.max_events {
            lines.sort_by(|left, right| {
                (right.is_matched, &left.key).cmp(&(left.is_matched, &right.key))
            });
            lines.truncate(
                self.max_events
                    .max(lines.partition_point(|line| line.is_matched)),
            );
        }
        let certainty = winner.verdict.get_certainty(!self.page.matcher.has_gaps);
        let reason = (certainty == Certainty::Possible).then(|| {
            reason.unwrap_or_else(|| {
                "the events that decide the match could not all be fetched".into()
            })
        });
        let has_late_line = (self.page.late_window)
            .is_some_and(|window| lines.iter().any(|line| window.contains(line.key.time)));
        let extent = (lines.iter().map(|line| Window::at(line.key.time))).reduce(Window::unite);
        let is_outside = |window: &Window| extent.is_some_and(|extent| !window.overlaps(extent));
        let has_all_logs = match self.page.deleted_times.as_slice() {
            [] => self.page.is_whole,
            deleted_times => deleted_times.iter().all(is_outside),
        };
        let (events, spans) = stitch_timeline(lines, &|node, time| self.get_clock(node, time));
        Trace {
            is_whole: has_all_logs && !is_truncated && !has_late_line,
            trace_id,
            certainty,
            reason,
            match_time: winner.match_time,
            is_truncated,
            spans,
            events,
            clocks: self.clocks.clone(),
        }
    }
}

/// By the normalized ID that names their trace. The lines of a group get one spelling of it. A linked line has no such
/// ID, and is in each group.
fn group_by_trace_id(fields: &IdFields, mut lines: Vec<Line>) -> BTreeMap<Vec<u8>, Vec<Line>> {
    let normalize = |name: &str| fields.normalize_key(name.as_bytes()).unwrap_or_default();
    let mut names = lines.iter().filter_map(Line::get_trace_name);
    let first_name = names.next().unwrap_or_default();
    if !lines.is_empty() && names.all(|name| name == first_name) {
        return BTreeMap::from([(normalize(first_name), lines)]);
    }
    let linked_lines = Vec::from_iter(lines.extract_if(.., |line| line.get_trace_name().is_none()));
    let mut groups: BTreeMap<Vec<u8>, Vec<Line>> = BTreeMap::new();
    for line in lines {
        let name = normalize(line.get_trace_name().unwrap_or_default());
        groups.entry(name).or_default().push(line);
    }
    for lines in groups.values_mut() {
        let mut size = TraceSize::default();
        lines.iter().for_each(|line| size.add_line(line));
        (lines.iter_mut()).for_each(|line| set_trace_name(line, &size.trace_id));
        lines.extend(linked_lines.iter().cloned());
    }
    groups
}

fn set_trace_name(line: &mut Line, name: &str) {
    let old_name = line.get_trace_name();
    if old_name == line.content.get_trace_id() && old_name != Some(name) {
        let fields = ContentFields {
            trace_id: Some(name),
            ..line.content.get_fields()
        };
        line.content = fields.into();
    }
    if let Some(ids) = &mut line.ids {
        ids.trace = Some(name.into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_join::{Clocks, Verdict};
    use insitu_protocol::runtime::SystemRuntime;
    use insitu_protocol::timelines::Matcher;
    use insitu_query::time::Window;

    #[tokio::test]
    async fn tie_of_the_cursor_is_returned_although_its_lines_are_lost() {
        let request = Request {
            operation: Operation::Traces {
                pattern: "{request}".into(),
                aggregate: None,
            },
            window: Window::ALL,
            options: Default::default(),
        };
        let page = TimelinePage {
            winners: vec![Winner {
                sort_key: None,
                match_time: 5,
                fingerprint: 7,
                verdict: Verdict::Certain,
            }],
            names: BTreeMap::new(),
            matcher: Matcher {
                window: Window::ALL,
                settled_until: 0,
                has_gaps: false,
                deleted_times: Vec::new(),
                clocks: Clocks {
                    skew: 0,
                    offsets: Default::default(),
                },
                copy_free_nodes: Vec::new(),
                logs_with_copies: Vec::new(),
                ambiguous_logs: Vec::new(),
            },
            is_whole: false,
            deleted_times: Vec::new(),
            sample: None,
            cursor: Some(ResumeCursor::Trace {
                match_time: 5,
                trace_id: "f".repeat(32),
            }),
            max_count: 1,
            line_groups: Vec::new(),
            kept_groups: Vec::new(),
            late_window: None,
        };
        let runtime = SystemRuntime {
            clock_offset: 0,
            scheduler: None,
            engine_threads: None,
        };
        let statement = Arc::new(Statement::parse(&request).unwrap());
        let lines = async { Ok(PageLines::default()) };
        let traces = build_traces(&runtime, (&request, "a"), statement, page, lines).await;
        assert_eq!(traces.unwrap().len(), 1);
    }
}
