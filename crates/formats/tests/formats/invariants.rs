//! What must hold for any input. The fuzz target includes this file too.

use insitu_formats::{
    Columns, Event, EventReader, Format, Level, ReadState, Reading, Resolution, Role, TimeSource,
};
use std::collections::HashSet;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq)]
pub struct OwnedField {
    pub name: String,
    pub value: String,
    pub role: Role,
    pub is_derived: bool,
    pub is_mention: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct OwnedEvent {
    pub frame: Range<usize>,
    pub parts: Vec<Range<usize>>,
    pub raw: Vec<u8>,
    pub time: i64,
    pub time_source: TimeSource,
    pub resolution: Resolution,
    pub level: Option<Level>,
    pub message: String,
    pub service: Option<String>,
    pub trace_id: Option<String>,
    /// All trace IDs, without the request ID.
    pub trace_ids: Vec<String>,
    pub request_id: Option<String>,
    pub span_id: Option<String>,
    pub parent_span_id: Option<String>,
    pub fields: Vec<OwnedField>,
    pub columns: Option<Arc<Columns>>,
    /// The setting that decides each other reading as a continuation or of the service.
    pub doubts: Vec<Option<&'static str>>,
    /// It may be a continuation because of the previous event. Like the time, this depends on the [`ReadState`].
    pub has_sequence_doubt: bool,
}

pub fn copy_event(event: &Event, offset: usize) -> OwnedEvent {
    let copy = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    let shift = |range: &Range<usize>| range.start + offset..range.end + offset;
    let fields = event.fields().map(|field| OwnedField {
        name: copy(field.name),
        value: copy(field.value),
        role: field.role,
        is_derived: field.is_derived,
        is_mention: field.is_mention,
    });
    OwnedEvent {
        frame: shift(&event.frame),
        parts: event.parts.iter().map(shift).collect(),
        raw: event.raw.to_vec(),
        time: event.time,
        time_source: event.time_source,
        resolution: event.resolution,
        level: event.level,
        message: copy(event.message),
        service: event.service.map(copy),
        trace_id: event.trace_id.map(copy),
        trace_ids: event.trace_ids().map(copy).collect(),
        request_id: event.request_id.map(copy),
        span_id: event.span_id.map(copy),
        parent_span_id: event.parent_span_id.map(copy),
        fields: fields.collect(),
        columns: event.columns.cloned(),
        doubts: (event.alternatives.iter())
            .filter(|other| matches!(other.reading, Reading::Continuation | Reading::Service(_)))
            .map(|other| other.setting)
            .filter(|&setting| setting != Some("event_start"))
            .collect(),
        has_sequence_doubt: (event.alternatives.iter())
            .any(|other| other.setting == Some("event_start")),
    }
}

/// Reads `bytes[range]` as a caller would that gets `chunk_size` more bytes at a time, with a new reader for
/// each chunk.
pub fn read_in_chunks(
    format: &Arc<Format>,
    modified: i64,
    bytes: &[u8],
    range: Range<usize>,
    chunk_size: usize,
) -> Vec<OwnedEvent> {
    let (mut events, mut state) = (Vec::new(), ReadState::default());
    let (mut start, mut end) = (range.start, range.start);
    while end < range.end {
        end = range.end.min(end.saturating_add(chunk_size));
        let mut reader = EventReader::new(format.clone(), modified, state);
        reader.prefer_skeletons();
        start += reader.read(&bytes[start..end], end == range.end, |event| {
            events.push(copy_event(event, start));
            ControlFlow::Continue(())
        });
        state = reader.get_state();
    }
    assert_eq!(start, range.end, "the last read consumes everything");
    events
}

/// Returns the events of `bytes`.
pub fn check_invariants(
    format: &Arc<Format>,
    modified: i64,
    bytes: &[u8],
    chunk_size: usize,
) -> Vec<OwnedEvent> {
    let read = |range, chunk_size| read_in_chunks(format, modified, bytes, range, chunk_size);
    let events = read(0..bytes.len(), usize::MAX);
    let chunk_size = chunk_size.max(bytes.len() / 32 + 1);
    assert!(
        events == read(0..bytes.len(), chunk_size),
        "chunks of {chunk_size} bytes change the events"
    );
    let is_ignorable = |gap: &[u8]| {
        gap.iter()
            .all(|&byte| byte == 0 || byte.is_ascii_whitespace())
    };
    let mut covered = 0;
    for frame_events in events.chunk_by(|a, b| a.frame == b.frame) {
        let frame = frame_events[0].frame.clone();
        assert!(
            is_ignorable(&bytes[covered..frame.start]),
            "bytes before {frame:?} are in no frame"
        );
        covered = frame.end;
        let mut alone = Vec::new();
        let mut reader = EventReader::new(format.clone(), modified, ReadState::default());
        reader.set_columns(frame_events[0].columns.as_ref());
        reader.read(&bytes[frame.clone()], true, |event| {
            alone.push(copy_event(event, frame.start));
            ControlFlow::Continue(())
        });
        assert_eq!(
            alone.len(),
            frame_events.len(),
            "frame {frame:?} has other events when it is read alone"
        );
        for (event, alone) in frame_events.iter().zip(alone) {
            let OwnedEvent {
                time,
                time_source,
                resolution,
                has_sequence_doubt,
                ..
            } = *event;
            assert_eq!(
                *event,
                OwnedEvent {
                    time,
                    time_source,
                    resolution,
                    has_sequence_doubt,
                    ..alone
                }
            );
            check_event(event, bytes);
        }
        assert!(frame_events.is_sorted_by(|a, b| a.parts[0].start < b.parts[0].start));
    }
    assert!(
        is_ignorable(&bytes[covered..]),
        "the last bytes are in no frame"
    );
    events
}

fn check_event(event: &OwnedEvent, bytes: &[u8]) {
    assert!(
        event
            .parts
            .iter()
            .all(|part| event.frame.start <= part.start && part.end <= event.frame.end)
    );
    assert!(
        event
            .parts
            .iter()
            .flat_map(|part| &bytes[part.clone()])
            .eq(&event.raw)
    );
    let mut roles = HashSet::new();
    assert!(
        event
            .fields
            .iter()
            .all(|field| field.role == Role::Other || roles.insert(field.role)),
        "{event:?}"
    );
    let message = event
        .fields
        .iter()
        .find(|field| field.role == Role::Message);
    assert_eq!(message.map_or("", |field| &field.value), event.message);
    let service = event
        .fields
        .iter()
        .find(|field| field.role == Role::Service);
    assert_eq!(service.map(|field| &field.value), event.service.as_ref());
    let collect_words = |is_derived: bool| -> HashSet<&str> {
        let fields = event
            .fields
            .iter()
            .filter(|field| field.is_derived == is_derived);
        fields
            .flat_map(|field| field.value.split(|c: char| !c.is_alphanumeric()))
            .filter(|word| !word.is_empty())
            .collect()
    };
    let (derived, own) = (collect_words(true), collect_words(false));
    assert!(
        derived.is_subset(&own),
        "derived fields add the words {:?}: {event:?}",
        &derived - &own
    );
}
