//! A log writer's own record of what it wrote.
//!
//! Event boundaries, file order, times, levels and IDs come from this record. The engine's line parser supplies
//! only the message and the other fields.

use super::sources::LogFile;
use super::{Reference, ReferenceFile};
use crate::time::{MILLISECOND, Micros, SECOND};
use anyhow::{Result, ensure};
use insitu_formats::{Event, Level, Resolution};
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::PathBuf;

pub struct WrittenNode {
    pub name: String,
    pub labels: BTreeMap<String, String>,
    /// Each stream's files, oldest first.
    pub streams: Vec<Vec<WrittenFile>>,
}

pub struct WrittenFile {
    /// After the latest rotation.
    pub path: PathBuf,
    /// For events that log none.
    pub service: String,
    /// In file order.
    pub events: Vec<WrittenEvent>,
}

#[derive(Clone, Debug, Default)]
pub struct WrittenEvent {
    /// With the final newline.
    pub bytes: Vec<u8>,
    /// In the uncompressed content.
    pub offset: u64,
    /// As logged: a multiple of `resolution`.
    pub time: Micros,
    /// One microsecond, millisecond or second.
    pub resolution: Micros,
    pub level: Option<Level>,
    /// With hex digits in lower case.
    pub trace_ids: Vec<String>,
    pub request_id: Option<String>,
    pub span_id: Option<String>,
    pub parent_span_id: Option<String>,
    /// The `id` of its line record, or empty if the writer cannot tell.
    pub line_id: String,
    /// See [`crate::oracle::KnownEvent::is_concurrent`].
    pub is_concurrent: bool,
}

impl Reference {
    /// The logs that `nodes` describe. No file is read.
    pub fn from_written(nodes: Vec<WrittenNode>) -> Result<Reference> {
        let convert_node = |node: WrittenNode| {
            let convert_file = |written: WrittenFile| {
                let mut fields = node.labels.clone();
                fields.insert("node".into(), node.name.clone());
                fields.insert("path".into(), written.path.to_string_lossy().into());
                fields.insert("service".into(), written.service);
                Ok(ReferenceFile::new(
                    LogFile::new(written.path, fields)?,
                    Some(written.events),
                ))
            };
            let streams = node.streams.into_iter();
            let streams =
                streams.map(|files| files.into_iter().map(convert_file).collect::<Result<_>>());
            let mut streams: Vec<Vec<ReferenceFile>> = streams.collect::<Result<_>>()?;
            streams.sort_by_key(|files| files.last().map(|newest| newest.file.path.clone()));
            Ok((node.name.clone(), streams))
        };
        Reference::new(nodes.into_iter().map(convert_node).collect::<Result<_>>()?)
    }
}

/// Visits `events` of `file`, each with the writer's values in place of the parser's.
pub(super) fn visit_written_events(
    file: &LogFile,
    events: &[WrittenEvent],
    mut visit: impl FnMut(&Event<'_>, &WrittenEvent),
) -> Result<()> {
    let mut reader = file.create_reader(events.first().map_or(&[], |event| &event.bytes));
    for written in events {
        let trace_ids: Vec<_> = written.trace_ids.iter().map(String::as_bytes).collect();
        let request_id = written.request_id.as_deref().map(str::as_bytes);
        let mut event_count = 0;
        reader.read(&written.bytes, true, |parsed| {
            let event = Event {
                frame: parsed.frame.clone(),
                raw: written.bytes.strip_suffix(b"\n").unwrap_or(&written.bytes),
                time: written.time,
                resolution: match written.resolution {
                    SECOND => Resolution::Second,
                    MILLISECOND => Resolution::Millisecond,
                    _ => Resolution::Microsecond,
                },
                level: written.level,
                trace_id: trace_ids.first().copied().or(request_id),
                has_trace_id: !trace_ids.is_empty(),
                more_trace_ids: trace_ids.get(1..).unwrap_or_default(),
                request_id,
                span_id: written.span_id.as_deref().map(str::as_bytes),
                parent_span_id: written.parent_span_id.as_deref().map(str::as_bytes),
                ..*parsed
            };
            visit(&event, written);
            event_count += 1;
            ControlFlow::Continue(())
        });
        ensure!(
            event_count == 1,
            "the parser finds {event_count} events in {written:?}"
        );
    }
    Ok(())
}
