//! Reads the lines of the traces that qualified.

use super::{Leaf, narrow_window};
use bytes::Bytes;
use insitu_join::links::{Member, VisitParsedLine, visit_parsed_trace_lines, visit_trace_events};
use insitu_memory::Purpose;
use insitu_model::record::Line;
use insitu_model::request::Operation;
use insitu_model::store::ParsedEvent;
use insitu_protocol::tag_struct;
use insitu_protocol::timelines::LineWriter;
use insitu_query::Micros;
use insitu_query::ids::{IdFields, KEY_RANK, LoggedId};
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::borrow::Cow;
use std::ops::ControlFlow;
use std::sync::Arc;

/// The members of a [`TraceSet`] that one node may have events of. Many nodes share one list.
pub(crate) type MemberList = Arc<Vec<Member>>;

/// The tables with which a scan looks up the IDs of one trace, or one member.
const BYTES_PER_TRACE: usize = 512;
const BYTES_PER_MEMBER: usize = 256;
const MAX_UNRESERVED_BYTES: u64 = 1 << 20;

/// The traces of one fetch.
#[derive(Clone)]
pub(crate) struct TraceSet {
    /// Each in 8 bytes, little-endian.
    fingerprints: Bytes,
    /// The start of the window of the join, which decides each line's steps.
    since: Micros,
}
tag_struct!(TraceSet {
    1: fingerprints,
    2: since
});

impl TraceSet {
    pub fn new(fingerprints: impl IntoIterator<Item = u64>, since: Micros) -> TraceSet {
        let fingerprints = fingerprints
            .into_iter()
            .flat_map(u64::to_le_bytes)
            .collect();
        TraceSet {
            fingerprints,
            since,
        }
    }

    pub fn count_traces(&self) -> usize {
        self.fingerprints.len() / size_of::<u64>()
    }

    pub fn list_fingerprints(&self) -> Vec<u64> {
        let (arrays, _) = self.fingerprints.as_chunks();
        arrays.iter().copied().map(u64::from_le_bytes).collect()
    }

    /// Whether `operation` looks up an ID that can only be a trace's name, and this set or `members` name another trace.
    /// The traces of any other ID follow from the pairs of other nodes, so no node can check them.
    pub fn exceeds_lookup(
        &self,
        members: &[Member],
        operation: &Operation,
        fields: &IdFields,
        seed: u64,
    ) -> bool {
        let Operation::Trace { trace_id } = operation else {
            return false;
        };
        let parse_id = |rank| fields.parse_id(seed, rank, trace_id.as_bytes());
        if (fields.list_ranks().filter_map(parse_id)).any(|id| id.rank != KEY_RANK) {
            return false;
        }
        let own_id = parse_id(KEY_RANK);
        let low_half = own_id.and_then(|id| {
            let text = trace_id.as_bytes();
            fields.find_low_half(
                seed,
                &LoggedId {
                    id,
                    text,
                    is_primary: true,
                },
            )
        });
        let is_other = |fingerprint| own_id.is_none_or(|id| id.fingerprint != fingerprint);
        let is_other_member = |member: &Member| {
            (member.id.rank == KEY_RANK || fields.is_low_half(member.id.rank, KEY_RANK))
                && is_other(member.id.fingerprint)
                && Some(member.id) != low_half
        };
        self.list_fingerprints().into_iter().any(is_other) || members.iter().any(is_other_member)
    }

    pub fn is_allowed(operation: &Operation) -> bool {
        matches!(
            operation,
            Operation::Traces { .. } | Operation::Trace { .. }
        )
    }
}

impl Leaf {
    pub fn create_line_writer(&self) -> LineWriter {
        LineWriter::new(self.node, self.line_format)
    }

    /// Passes each event of `traces` in `range` to `visit` with its trace's fingerprint, from several threads.
    pub fn visit_trace_events(
        &self,
        (traces, members): (&TraceSet, &[Member]),
        range: Window,
        visit: &(dyn Fn(u64, &ParsedEvent<'_>) + Sync),
    ) {
        visit_trace_events(
            &*self.get_snapshot(),
            &self.statement.fields.ids,
            (&traces.list_fingerprints(), members),
            narrow_window(self.get_timeline_window(), range),
            &|trace, parsed| {
                visit(trace, parsed);
                self.report_progress()
            },
        );
    }

    /// Passes each line of `traces` in `range` to `add_line` with its trace's fingerprint, in any order, until that
    /// breaks.
    pub fn fold_trace_lines<State: Send>(
        &self,
        traces: (&TraceSet, &[Member]),
        range: Window,
        initial: State,
        add_line: impl Fn(&mut State, u64, Cow<'_, Line>) -> ControlFlow<()> + Sync,
    ) -> State {
        let state = Mutex::new(initial);
        self.visit_trace_lines(traces, range, &|fingerprint, line| {
            add_line(&mut state.lock(), fingerprint, line)
        });
        state.into_inner()
    }

    /// Like [`Self::fold_trace_lines`], but calls `visit` from several threads at once.
    pub fn visit_trace_lines(
        &self,
        (traces, members): (&TraceSet, &[Member]),
        range: Window,
        visit: &(dyn Fn(u64, Cow<'_, Line>) -> ControlFlow<()> + Sync),
    ) {
        let visit: VisitParsedLine<'_> = &|fingerprint, line, _| visit(fingerprint, line);
        self.visit_parsed_trace_lines((traces, members), range, true, visit);
    }

    /// Like [`Self::visit_trace_lines`], with each line's fields. Without `needs_steps`, no line has a step.
    pub fn visit_parsed_trace_lines(
        &self,
        (traces, members): (&TraceSet, &[Member]),
        range: Window,
        needs_steps: bool,
        visit: VisitParsedLine<'_>,
    ) {
        let mut scans = Vec::new();
        if needs_steps {
            scans = self.get_step_scans(traces.since, range);
            self.add_candidate_scan(&mut scans, range);
        }
        let trace_count = traces.count_traces();
        let byte_count = (trace_count * BYTES_PER_TRACE + members.len() * BYTES_PER_MEMBER) as u64;
        let budget = self.resources.get_budget(Purpose::ScanAggregate);
        let reservation = (byte_count > MAX_UNRESERVED_BYTES)
            .then(|| budget.reserve_short_first(byte_count, &self.work));
        // The query has been cancelled.
        if let Some(None) = reservation {
            return;
        }
        let window = narrow_window(self.get_timeline_window(), range);
        visit_parsed_trace_lines(
            &*self.get_snapshot(),
            &self.statement.fields.ids,
            (&traces.list_fingerprints(), members),
            (window, &scans),
            &|trace, line, parsed| {
                visit(trace, line, parsed)?;
                self.report_progress()
            },
        );
    }

    /// Yields and checks for a cancellation between two traces of one event, which may have thousands.
    fn report_progress(&self) -> ControlFlow<()> {
        self.work.report_progress();
        (self.check_cancellation()).map_or(ControlFlow::Break(()), ControlFlow::Continue)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN_ID: &str = "4bf92f3577b34da6a3ce929d0e0e4736";
    const OTHER_ID: &str = "0af7651916cd43dd8448eb211c80319c";

    /// Whether a lookup of `OWN_ID` refuses a fetch of `trace_id` with the member `member_id`.
    fn is_refused(links_requests: bool, trace_id: &str, member_id: &str) -> bool {
        let fields = IdFields::new(None, &[], links_requests, &Default::default()).unwrap();
        let parse_id = |text: &str| fields.parse_id(7, KEY_RANK, text.as_bytes()).unwrap();
        let trace = parse_id(trace_id).fingerprint;
        let member = Member {
            id: fields
                .parse_id(7, u8::from(member_id.len() == 16), member_id.as_bytes())
                .unwrap(),
            trace,
            times: vec![Window::ALL],
        };
        let lookup = Operation::Trace {
            trace_id: OWN_ID.into(),
        };
        TraceSet::new([trace], 0).exceeds_lookup(&[member], &lookup, &fields, 7)
    }

    #[test]
    fn lookup_without_links_allows_only_its_own_trace() {
        assert!(!is_refused(false, OWN_ID, OWN_ID));
        assert!(is_refused(false, OTHER_ID, OWN_ID));
        assert!(is_refused(false, OWN_ID, OTHER_ID));
        assert!(!is_refused(false, OWN_ID, &OWN_ID[16..]));
        assert!(is_refused(false, OWN_ID, &OTHER_ID[16..]));
        assert!(!TraceSet::is_allowed(&Operation::Status));
    }

    #[test]
    #[should_panic(expected = "a lookup allows the fetch of another trace")]
    fn known_issue_417_lookup_allows_another_trace() {
        assert!(
            is_refused(true, OTHER_ID, OTHER_ID),
            "a lookup allows the fetch of another trace"
        );
    }
}
