//! Reads one node's lines of given traces.

use super::Member;
use super::members::list_own_ids;
use foldhash::{HashMap, HashSet};
use insitu_model::links::{FoundEvent, LinkSnapshot};
use insitu_model::record::{Line, LineIds};
use insitu_model::store::{ParsedEvent, StepScan};
use insitu_query::ids::{Id, IdFields, KEY_RANK, LoggedId, is_unpaired_request};
use insitu_query::time::Window;
use std::borrow::Cow;
use std::ops::ControlFlow;

/// Visits each line in `window` once for each of `traces` that it is in, with that trace's fingerprint and its fields.
/// `members` is the result of a [`super::MemberSearch`] for them. [`Line::steps`] is set from the steps of `scans`.
pub fn visit_parsed_trace_lines(
    snapshot: &dyn LinkSnapshot,
    fields: &IdFields,
    traces: (&[u64], &[Member]),
    scans: (Window, &[StepScan]),
    visit: VisitParsedLine<'_>,
) {
    visit_paths(snapshot, fields, traces, scans, &|event, paths| {
        let mut line = (event.create_line)();
        let mut traces = split_by_trace(paths).peekable();
        while let Some(paths) = traces.next() {
            line.ids = list_line_ids(fields, event, paths, &line);
            if traces.peek().is_none() {
                return visit(paths[0].0, Cow::Owned(line), event.parsed.as_ref());
            }
            visit(paths[0].0, Cow::Borrowed(&line), event.parsed.as_ref())?;
        }
        ControlFlow::Continue(())
    });
}

/// Takes a trace's fingerprint, one of its lines, and that line's fields. One thread visits all traces of a line in a row.
pub type VisitParsedLine<'a> =
    &'a (dyn Fn(u64, Cow<'_, Line>, Option<&ParsedEvent<'_>>) -> ControlFlow<()> + Sync);

/// A trace's fingerprint, and a primary ID of an event that leads to it.
type Path<'a> = (u64, &'a LoggedId<'a>);

fn split_by_trace<'p, 'a>(paths: &'p [Path<'a>]) -> impl Iterator<Item = &'p [Path<'a>]> {
    paths.chunk_by(|left, right| left.0 == right.0)
}

/// Like [`visit_parsed_trace_lines`], without the lines.
pub fn visit_trace_events(
    snapshot: &dyn LinkSnapshot,
    fields: &IdFields,
    traces: (&[u64], &[Member]),
    window: Window,
    visit: &(dyn Fn(u64, &ParsedEvent<'_>) -> ControlFlow<()> + Sync),
) {
    visit_paths(snapshot, fields, traces, (window, &[]), &|event, paths| {
        (event.parsed.iter()).try_for_each(|parsed| {
            split_by_trace(paths).try_for_each(|paths| visit(paths[0].0, parsed))
        })
    });
}

/// Takes an event with its paths, which are at least one, and ordered by trace.
type VisitPaths<'a> = &'a (dyn Fn(&FoundEvent<'_>, &[Path<'_>]) -> ControlFlow<()> + Sync);

fn visit_paths(
    snapshot: &dyn LinkSnapshot,
    fields: &IdFields,
    (traces, members): (&[u64], &[Member]),
    (window, steps): (Window, &[StepScan]),
    visit: VisitPaths<'_>,
) {
    const ALL_TIMES: &[Window] = &[Window::ALL];
    let mut traces_by_id: HashMap<Id, Vec<(u64, &[Window])>> = HashMap::default();
    for member in members {
        (traces_by_id.entry(member.id).or_default()).push((member.trace, &member.times));
    }
    let trace_set = HashSet::from_iter(traces.iter().copied());
    let is_own = |id: &Id| fields.is_root(id.rank) && trace_set.contains(&id.fingerprint);
    let other_ids = traces_by_id.keys().copied().filter(|id| !is_own(id));
    let ids = Vec::from_iter(other_ids.chain(list_own_ids(fields, traces)));
    snapshot.visit_events(&ids, window, steps, &|event| {
        let mut paths: Vec<Path<'_>> = Vec::new();
        for logged in event.ids.iter().filter(|logged| logged.is_primary) {
            let entries = traces_by_id.get(&logged.id).into_iter().flatten();
            let own_trace = logged.id.fingerprint;
            let is_implied = is_own(&logged.id) && entries.clone().all(|it| it.0 != own_trace);
            let entries = (entries
                .copied()
                .chain(is_implied.then_some((own_trace, ALL_TIMES))))
            .filter(|(_, times)| times.iter().any(|times| times.contains(event.time)));
            paths.extend(entries.map(|(trace, _)| (trace, logged)));
        }
        paths.sort_by_key(|(trace, _)| *trace);
        match paths.is_empty() {
            true => ControlFlow::Continue(()),
            false => visit(event, &paths),
        }
    });
}

/// `paths` are those of `event` to one trace.
fn list_line_ids(
    fields: &IdFields,
    event: &FoundEvent<'_>,
    paths: &[Path<'_>],
    line: &Line,
) -> Option<Box<LineIds>> {
    let is_own = |(trace, logged): &&Path<'_>| logged.id.fingerprint == *trace;
    let own_id = paths.iter().find(is_own).map(|(_, logged)| *logged);
    let primary_count = event.ids.partition_point(|logged| logged.is_primary);
    // An ID below the key can name one trace and have another as its parent.
    let is_exclusive =
        primary_count == 1 && own_id.is_some_and(|logged| logged.id.rank == KEY_RANK);
    let content_id = line.content.get_trace_id().map(str::as_bytes);
    if is_exclusive && event.ids.len() == 1 && content_id == own_id.map(|logged| logged.text) {
        return None;
    }
    let linked_ids = paths
        .iter()
        .filter(|path| !is_own(path))
        .map(|(_, logged)| *logged);
    let later_ids = &event.ids[primary_count..];
    let get_text = |logged: &LoggedId<'_>| String::from_utf8_lossy(logged.text).into();
    Some(Box::new(LineIds {
        trace: own_id.map(get_text),
        others: Vec::from_iter(
            (linked_ids.chain(later_ids)).map(|logged| (logged.id, get_text(logged))),
        ),
        is_unpaired: own_id.is_some_and(|logged| is_unpaired_request(logged.id.rank)),
        is_from_link_field: fields.get_request_ranks() >> event.ids[0].id.rank & 1 == 0,
        may_be_shared: !is_exclusive,
        shared_with: None,
    }))
}
