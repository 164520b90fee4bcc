//! Decodes the outlines of a page, one trace at a time.

use super::codec::*;
use crate::{DecodeError, TraceEvent};
use insitu_model::timeline::{EventTexts, OutlineEvent, RecoveryEvidence, SpanKey, hash_service};
use insitu_query::{Dating, JournalQueue, RequestTiming, Resolution};
use std::cell::Cell;
use std::ops::Range;

const MALFORMED: DecodeError = DecodeError("outline");

pub(super) struct Source<'a> {
    pub packed: PackedSource<'a>,
    pub node: u32,
    /// See [`OutlineEvent::node`].
    node_rank: u32,
    pub service: u64,
    /// See [`SourceQueues`].
    queue: u16,
}

/// The encoded events of one trace in one frame.
pub(super) struct Part<'a> {
    /// Those of the frame, in [`PageReader::sources`].
    sources: Range<usize>,
    pub bytes: &'a [u8],
}

pub(super) struct PageReader<'a> {
    pub sources: Vec<Source<'a>>,
    /// By trace.
    pub traces: Vec<Vec<Part<'a>>>,
}

/// The columns are by [`OutlineEvent::index`].
#[derive(Default)]
pub(super) struct DecodedTrace<'a> {
    pub events: Vec<OutlineEvent>,
    pub step_events: Vec<TraceEvent>,
    pub texts: Vec<EventText<'a>>,
    /// Set once the evidence of an event that has none was asked for.
    pub lacks_evidence: Cell<bool>,
}

pub(super) struct EventText<'a> {
    /// An index into [`PageReader::sources`].
    pub source: usize,
    pub flags: u8,
    pub details: EventDetails<'a>,
}

impl<'a> PageReader<'a> {
    /// Finds the events of the `traces` of the page in `frames`, each of which has the index of its node in `node_ranks`.
    pub fn parse(
        frames: &[(u32, &'a [u8])],
        node_ranks: &[u32],
        traces: Range<usize>,
    ) -> Result<PageReader<'a>, DecodeError> {
        let mut reader = PageReader {
            sources: Vec::new(),
            traces: traces.clone().map(|_| Vec::new()).collect(),
        };
        for &(node, bytes) in frames {
            let (frame, rest): (PackedFrame<'_>, _) =
                postcard::take_from_bytes(bytes).map_err(|_| MALFORMED)?;
            let queues: SourceQueues = match rest {
                [] => Vec::new(),
                _ => postcard::from_bytes(rest).map_err(|_| MALFORMED)?,
            };
            let mut queues = queues.into_iter();
            let node_rank = *node_ranks.get(node as usize).ok_or(MALFORMED)?;
            let sources = reader.sources.len()..reader.sources.len() + frame.sources.len();
            (reader.sources).extend(frame.sources.into_iter().map(|packed| Source {
                packed,
                node,
                node_rank,
                service: hash_service(packed.service.as_bytes()),
                queue: queues.next().unwrap_or(0),
            }));
            for trace in (frame.traces.iter()).filter(|it| traces.contains(&(it.index as usize))) {
                reader.traces[trace.index as usize - traces.start].push(Part {
                    sources: sources.clone(),
                    bytes: trace.events,
                });
            }
        }
        Ok(reader)
    }

    /// Replaces the events of `trace` with those of `parts`.
    pub fn decode_trace(
        &self,
        parts: &[Part<'a>],
        trace: &mut DecodedTrace<'a>,
    ) -> Result<(), DecodeError> {
        trace.events.clear();
        trace.step_events.clear();
        trace.texts.clear();
        trace.lacks_evidence.set(false);
        for part in parts {
            let (mut previous, mut rest) = (Previous::default(), part.bytes);
            while !rest.is_empty() {
                let packed: PackedEvent<'a>;
                (packed, rest) = postcard::take_from_bytes(rest).map_err(|_| MALFORMED)?;
                let source = (part.sources.clone().nth(packed.source as usize)).ok_or(MALFORMED)?;
                let decode_key = |key: Option<_>| SpanKey::new(u64::from_le_bytes(key?));
                previous = Previous {
                    time: previous.time.wrapping_add(packed.time_difference),
                    position: (previous.position).wrapping_add_signed(packed.position_difference),
                    spans: (packed.spans).map_or(previous.spans, |keys| keys.map(decode_key)),
                };
                trace.add_event((source, &self.sources[source]), packed, previous);
            }
        }
        Ok(())
    }
}

impl<'a> DecodedTrace<'a> {
    /// `absolute` has the fields that are relative in `packed`.
    fn add_event(
        &mut self,
        (source_index, source): (usize, &Source<'a>),
        packed: PackedEvent<'a>,
        absolute: Previous,
    ) {
        let has_flag = |flag: u8| packed.flags & flag != 0;
        // A node of 0.4.0 sends no dating.
        let start = packed
            .duration
            .filter(|it| it.starts_at_event && packed.resolution == packed.resolution.get_unit());
        let dating =
            Dating::from_bits(source.queue >> DATING_SHIFT).or(start.map(|_| Dating::Start));
        let resolution = match dating.zip(packed.duration) {
            Some((dating, duration)) => Resolution::Request(RequestTiming::new(
                dating,
                packed.resolution.is_whole_second(),
                duration.length,
            )),
            None => {
                JournalQueue::from_bits(source.queue).map_or(packed.resolution, Resolution::Queued)
            }
        };
        self.events.push(OutlineEvent {
            index: self.texts.len() as u32,
            node: source.node_rank,
            stream: source.packed.stream,
            position: absolute.position,
            generation: source.packed.generation,
            time: absolute.time,
            resolution,
            span: absolute.spans[0],
            parent: absolute.spans[1],
            service: source.service,
            duration: packed.duration,
            is_error: has_flag(IS_ERROR),
            is_linked: has_flag(IS_LINKED),
            is_from_proxy: has_flag(IS_FROM_PROXY),
            is_root: has_flag(IS_ROOT),
        });
        self.step_events.push(TraceEvent {
            time: absolute.time,
            node: source.node,
            stream: source.packed.stream,
            position: absolute.position,
            steps: packed.steps,
            resolution,
            is_unpaired: has_flag(IS_UNPAIRED),
        });
        self.texts.push(EventText {
            source: source_index,
            flags: packed.flags,
            details: packed.details.unwrap_or_default(),
        });
    }
}

impl EventTexts for DecodedTrace<'_> {
    fn shows_progress(&self, index: u32) -> bool {
        self.read_evidence(index);
        self.texts[index as usize].flags & SHOWS_PROGRESS != 0
    }

    fn read_evidence(&self, index: u32) -> RecoveryEvidence {
        let evidence = self.texts[index as usize].details.evidence;
        self.lacks_evidence.update(|it| it || evidence.is_none());
        evidence.unwrap_or_default()
    }

    fn list_named_spans(&self, index: u32) -> Vec<SpanKey> {
        self.texts[index as usize].details.named_spans.clone()
    }
}
