//! Encodes one node's lines as outlines.

use super::OutlineSpec;
use super::codec::*;
use foldhash::HashMap;
use insitu_model::aggregate::pack_elements;
use insitu_model::record::{EventId, Line};
use insitu_model::store::ParsedEvent;
use insitu_model::timeline::{
    OutlineEvent, RecoveryEvidence, SpanKey, find_duration_readings, has_server_error_status,
    list_named_spans, shows_progress,
};
use insitu_query::Level;
use insitu_query::Micros;
use insitu_query::Resolution;
use insitu_query::filter::Target;
use std::sync::Arc;

/// The few events that a trace usually has on one node fit.
const INITIAL_TRACE_BYTES: usize = 128;

/// The stream, the generation, the service and the journal queue.
type SourceKey = (u32, u64, u64, u16);

/// Builds one frame.
pub struct OutlineWriter<'a> {
    spec: &'a OutlineSpec,
    /// Of [`OutlineSpec::field`].
    target: Option<&'a Target>,
    reads_all_evidence: bool,
    /// Indexes into `source_names`.
    sources: HashMap<SourceKey, u32>,
    /// Each with its stream, generation, service and path.
    source_names: Vec<(u32, u64, String, String)>,
    source_queues: SourceQueues,
    /// The last key that was looked up in `sources`, and its value.
    last_source: Option<(SourceKey, u32)>,
    /// By the trace's index in the page.
    traces: HashMap<u32, (Previous, Vec<u8>)>,
    /// With the stream, the position and the ID of the last line, which may be in thousands of traces.
    last_facts: Option<((u32, u64, EventId), TextFacts)>,
}

/// What takes a pass over a line's text, and is the same in each of its traces.
struct TextFacts {
    value: Option<Arc<[u8]>>,
    evidence: Option<RecoveryEvidence>,
    named_spans: Vec<SpanKey>,
    other_duration: Option<Micros>,
    shows_progress: bool,
    has_server_error_status: bool,
}

impl<'a> OutlineWriter<'a> {
    /// Without `reads_all_evidence`, events below `warn` lack their [`RecoveryEvidence`], which would double the work.
    pub fn new(
        spec: &'a OutlineSpec,
        target: Option<&'a Target>,
        reads_all_evidence: bool,
    ) -> OutlineWriter<'a> {
        OutlineWriter {
            spec,
            target,
            reads_all_evidence,
            sources: HashMap::default(),
            source_names: Vec::new(),
            source_queues: Vec::new(),
            last_source: None,
            traces: HashMap::default(),
            last_facts: None,
        }
    }

    /// Adds `line` to the trace with the index `trace`. Returns the bytes that it takes.
    pub fn add_line(&mut self, trace: u32, line: &Line, parsed: Option<&ParsedEvent<'_>>) -> usize {
        let event = OutlineEvent::from_line(line);
        let source = self.find_source(line, &event);
        let key = (line.stream, line.position, line.key.id);
        let facts = match self.last_facts.take() {
            Some((last_key, facts)) if last_key == key => facts,
            _ => self.read_text_facts(line, &event, parsed),
        };
        let facts = &self.last_facts.insert((key, facts)).1;
        let details = EventDetails {
            value: facts.value.as_deref(),
            evidence: facts.evidence,
            named_spans: facts.named_spans.clone(),
            other_duration: facts.other_duration,
        };
        let ids = line.ids.as_deref();
        let flags = [
            (IS_ERROR, event.is_error),
            (IS_LINKED, event.is_linked),
            (IS_FROM_PROXY, event.is_from_proxy),
            (IS_ROOT, event.is_root),
            (IS_UNPAIRED, ids.is_some_and(|ids| ids.is_unpaired)),
            (
                IS_FROM_LINK_FIELD,
                ids.is_some_and(|ids| ids.is_from_link_field),
            ),
            (SHOWS_PROGRESS, facts.shows_progress),
            (HAS_SERVER_ERROR_STATUS, facts.has_server_error_status),
        ];
        let (previous, bytes) = (self.traces.entry(trace))
            .or_insert_with(|| (Previous::default(), Vec::with_capacity(INITIAL_TRACE_BYTES)));
        let spans = [event.span, event.parent];
        let packed = PackedEvent {
            source,
            time_difference: event.time.wrapping_sub(previous.time),
            position_difference: event.position.wrapping_sub(previous.position).cast_signed(),
            resolution: match event.resolution {
                Resolution::Queued(_) | Resolution::Request(_) => event.resolution.get_unit(),
                other => other,
            },
            spans: (spans != previous.spans)
                .then(|| spans.map(|key| key.map(|key| key.get().to_le_bytes()))),
            duration: event.duration,
            flags: flags
                .map(|(flag, is_set)| flag * u8::from(is_set))
                .iter()
                .sum(),
            steps: line.steps,
            details: Some(details).filter(|details| *details != EventDetails::default()),
        };
        *previous = Previous {
            time: event.time,
            position: event.position,
            spans,
        };
        let start = bytes.len();
        postcard::to_extend(&packed, bytes).expect("a vector can grow");
        bytes.len() - start
    }

    fn read_text_facts(
        &self,
        line: &Line,
        event: &OutlineEvent,
        parsed: Option<&ParsedEvent<'_>>,
    ) -> TextFacts {
        let needs_first_error = self.spec.needs_first_error;
        let has_evidence = self.spec.reads_first_error()
            && (self.reads_all_evidence || line.level >= Some(Level::Warn));
        let read_value = |target: &Target, is_of_first_error: bool| {
            let parsed = parsed.filter(|_| event.is_error || !is_of_first_error)?;
            pack_elements(target.list_elements(parsed.event, parsed.source))
        };
        let mut value = (self.target).and_then(|target| read_value(target, needs_first_error));
        if !self.spec.group_filters.is_empty() {
            let filter_values = (self.spec.group_filters.iter())
                .map(|(filter, target)| read_value(target, filter.is_of_first_error));
            let values = Vec::from_iter([value].into_iter().chain(filter_values));
            let values = GroupValues::from_iter(values.iter().map(Option::as_deref));
            let bytes = postcard::to_vec(&values).expect("a vector can grow");
            value = Some(bytes.into());
        }
        TextFacts {
            value,
            evidence: has_evidence.then(|| RecoveryEvidence::read(line)),
            named_spans: match (event.span, event.parent) {
                (Some(_), None) => list_named_spans(line).collect(),
                _ => Vec::new(),
            },
            other_duration: (parsed.filter(|_| line.duration.is_some()))
                .and_then(|parsed| Some(find_duration_readings(parsed.event)?[0])),
            shows_progress: has_evidence && shows_progress(line),
            has_server_error_status: self.spec.needs_edges
                && parsed.is_some_and(|parsed| has_server_error_status(parsed.event)),
        }
    }

    fn find_source(&mut self, line: &Line, event: &OutlineEvent) -> u32 {
        let dating = (event.resolution.get_request_timing()).map_or(0, |it| it.get_dating() as u16);
        let queue = event.resolution.get_queue_bits() | dating << DATING_SHIFT;
        let key = (event.stream, event.generation, event.service, queue);
        if let Some((_, index)) = self.last_source.filter(|last| last.0 == key) {
            return index;
        }
        let index = *self.sources.entry(key).or_insert_with(|| {
            let (service, path) = (line.content.get_service(), line.content.get_path());
            (self.source_names).push((event.stream, event.generation, service.into(), path.into()));
            self.source_queues.push(queue);
            self.source_names.len() as u32 - 1
        });
        self.last_source = Some((key, index));
        index
    }

    pub fn finish(self) -> Vec<u8> {
        let sources =
            (self.source_names.iter()).map(|(stream, generation, service, path)| PackedSource {
                stream: *stream,
                generation: *generation,
                service,
                path,
            });
        let traces =
            (self.traces.iter()).map(|(&index, (_, events))| PackedTrace { index, events });
        let mut traces = Vec::from_iter(traces);
        traces.sort_unstable_by_key(|trace| trace.index);
        let frame = PackedFrame {
            sources: sources.collect(),
            traces,
        };
        let mut bytes = postcard::to_vec(&frame).expect("a vector can grow");
        if self.source_queues.iter().any(|&queue| queue != 0) {
            postcard::to_extend(&self.source_queues, &mut bytes).expect("a vector can grow");
        }
        bytes
    }
}
