//! What places an event in its timeline, without its text.

use super::proxies::is_proxy_service;
use super::{LoggedDuration, RecoveryEvidence, is_proxy};
use crate::record::{Line, LineIds, trim_span_id};
use insitu_query::{Level, Micros, Resolution};
use std::num::NonZeroU64;
use xxhash_rust::xxh3::xxh3_64;

pub(super) const SPAN_ID_DIGITS: usize = 16;

/// The hash of a span ID without its leading zeros.
pub type SpanKey = NonZeroU64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OutlineEvent {
    /// The caller's number for the event. Those of one trace are 0 and up, without a gap.
    pub index: u32,
    /// Increases with the node's name.
    pub node: u32,
    pub stream: u32,
    pub position: u64,
    pub generation: u64,
    pub time: Micros,
    pub resolution: Resolution,
    pub span: Option<SpanKey>,
    pub parent: Option<SpanKey>,
    /// By [`hash_service`].
    pub service: u64,
    pub duration: Option<LoggedDuration>,
    pub is_error: bool,
    /// It is in the trace only by its request ID.
    pub is_linked: bool,
    /// It is linked or an error, has no span ID, and states a proxy's duration. Or it is a linked error without a
    /// span ID or a duration, in a service with a proxy's name.
    pub is_from_proxy: bool,
    /// Its span ID is the low half of its trace ID, as that of a root span is with Jaeger's clients and B3.
    pub is_root: bool,
}

/// What a timeline reads from the text of an event. Each method takes an [`OutlineEvent::index`].
pub trait EventTexts {
    /// See [`super::shows_progress`].
    fn shows_progress(&self, index: u32) -> bool;

    fn read_evidence(&self, index: u32) -> RecoveryEvidence;

    /// See [`super::list_named_spans`].
    fn list_named_spans(&self, index: u32) -> Vec<SpanKey>;
}

pub fn hash_service(name: &[u8]) -> u64 {
    xxh3_64(name)
}

pub(super) fn hash_span_id(trimmed_id: &[u8]) -> SpanKey {
    NonZeroU64::new(xxh3_64(trimmed_id)).unwrap_or(NonZeroU64::MIN)
}

/// See [`OutlineEvent::is_root`].
pub fn has_root_span_id(line: &Line) -> bool {
    let strings = line.content.get_span_bytes();
    let ids = strings.span_id.zip(strings.trace_id);
    ids.is_some_and(|(span_id, trace_id)| {
        span_id == trim_span_id(&trace_id[trace_id.len().saturating_sub(SPAN_ID_DIGITS)..])
    })
}

impl OutlineEvent {
    /// `index` and `node` are 0.
    pub fn from_line(line: &Line) -> OutlineEvent {
        let strings = line.content.get_span_bytes();
        let is_linked = |ids: &LineIds| ids.trace.is_none() && !ids.is_from_link_field;
        let is_linked = line.ids.as_deref().is_some_and(is_linked);
        let is_error = line.level >= Some(Level::Error);
        OutlineEvent {
            index: 0,
            node: 0,
            stream: line.stream,
            position: line.position,
            generation: line.key.id.generation,
            time: line.key.time,
            resolution: line.resolution,
            span: strings.span_id.map(hash_span_id),
            parent: strings.parent_span_id.map(hash_span_id),
            service: hash_service(strings.service.unwrap_or_default()),
            duration: line.duration,
            is_error,
            is_linked,
            is_from_proxy: (is_linked || is_error)
                && strings.span_id.is_none()
                && match line.duration {
                    Some(duration) => is_proxy(duration, line.content.get_service()),
                    None => is_linked && is_error && is_proxy_service(line.content.get_service()),
                },
            is_root: has_root_span_id(line),
        }
    }

    /// The start and the end of what the event reports, if it happened at `time`.
    pub(super) fn get_range(&self, time: Micros) -> (Micros, Micros) {
        self.duration
            .map_or((time, time), |duration| duration.get_range(time))
    }
}
