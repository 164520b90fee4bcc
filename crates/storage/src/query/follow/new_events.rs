//! Finds the first event of a file that a follower's cursor has not passed.

use super::Poll;
use crate::content::boundary::find_cursor;
use crate::content::{Content, EventStream};
use crate::snapshot::log_file::{LogFile, Part};
use insitu_index::events::{EventSource, FrameCursor, LocatedEvent, Stage};
use insitu_logfiles::ReadError;
use insitu_model::follow::FileCursor;
use insitu_query::Micros;
use std::sync::Arc;

/// A boundary within this distance before an offset is not worth improving, and an extent's rest up to this length is
/// scanned instead of searched in the index.
const MAX_SCANNED_BYTES: u64 = 2 << 20;

/// The offset of the first new event, and a frame boundary at or before it. `None` if no event is new.
#[derive(Default)]
pub(super) struct NewEvents(Option<(u64, FrameCursor)>);

impl NewEvents {
    pub fn unite(self, other: Option<NewEvents>) -> NewEvents {
        let starts = self.0.into_iter().chain(other.and_then(|it| it.0));
        NewEvents(starts.min_by_key(|(offset, _)| *offset))
    }

    /// Hides the other events of `file`.
    pub fn apply_to(self, file: &mut LogFile) {
        let Some((offset, boundary)) = self.0 else {
            return file.parts.clear();
        };
        file.visible_start = file.visible_start.max(offset);
        (file.parts).retain(|part| {
            get_part_range(part)
                .1
                .is_none_or(|end| end > boundary.offset)
        });
        if let Some(part) = file.parts.first_mut()
            && let (start, end) = get_part_range(part)
            && start.offset < boundary.offset
            && (matches!(part, Part::Unindexed { .. })
                || end <= Some(boundary.offset + MAX_SCANNED_BYTES))
        {
            *part = Part::Unindexed {
                start: boundary,
                end,
            };
        }
    }
}

pub(super) fn get_part_range(part: &Part) -> (&FrameCursor, Option<u64>) {
    match part {
        Part::Indexed(extent) => (&extent.chunk.start, Some(extent.chunk.end.offset)),
        Part::Unindexed { start, end } => (start, *end),
    }
}

fn encode_boundary(content: &Content, boundary: &FrameCursor) -> Vec<u8> {
    postcard::to_vec(&(content.format.get_digest(), boundary)).unwrap_or_default()
}

/// `None` if the format or the dates of `content` have changed since.
fn decode_boundary(content: &Content, bytes: &[u8]) -> Option<FrameCursor> {
    let (digest, boundary): (u64, FrameCursor) = postcard::from_bytes_exact(bytes).ok()?;
    (digest == content.format.get_digest() && content.has_dates_of(&boundary)).then_some(boundary)
}

/// Changes if the event gains a line.
fn measure_event(located: &LocatedEvent<'_, '_>) -> (u64, usize) {
    (located.locator.offset, located.event.raw.len())
}

impl Poll<'_> {
    /// The events that `file` has gained since `previous`, which has `length`, and those that have gained lines. Sets the
    /// boundary of `cursor`.
    pub(super) fn find_appended_events(
        &self,
        file: &LogFile,
        previous: &FileCursor,
        length: u64,
        cursor: &mut FileCursor,
    ) -> Result<NewEvents, ReadError> {
        let mut earlier = Content {
            generation: file.content.generation.limit_length(Some(length)),
            is_settled: true,
            ..file.content.clone()
        };
        earlier
            .continuation
            .take_if(|_| previous.continued_length == 0);
        if let Some(continuation) = &mut earlier.continuation {
            (Arc::make_mut(continuation).bytes).truncate(previous.continued_length as usize);
        }
        let start = self.find_boundary(file, length, previous);
        let mut stream = EventStream::new(&earlier, &self.snapshot.work, start, None);
        while stream.advance(|_| {})? == Stage::Reading {}
        let boundary = stream.get_cursor();
        let mut last_events = Vec::new();
        stream.advance(|located| last_events.push(measure_event(&located)))?;
        drop(stream);
        cursor.boundary = encode_boundary(&file.content, &boundary);
        let is_new = |located: &LocatedEvent<'_, '_>| {
            last_events.binary_search(&measure_event(located)).is_err()
        };
        self.visit_events(&file.content, boundary, is_new)
    }

    /// The events of `file` from the first one that is dated `since` or later.
    pub(super) fn find_later_events(
        &self,
        file: &LogFile,
        since: Micros,
    ) -> Result<NewEvents, ReadError> {
        let may_be_later = |part: &&Part| match part {
            Part::Indexed(extent) => extent.chunk.times.max >= since,
            Part::Unindexed { .. } => true,
        };
        match file.parts.iter().find(may_be_later) {
            Some(part) => self.visit_events(&file.content, get_part_range(part).0.clone(), |it| {
                it.locator.time >= since
            }),
            None => Ok(NewEvents::default()),
        }
    }

    /// Parses `content` from `start` up to the first event for which `is_new` holds.
    pub(super) fn visit_events(
        &self,
        content: &Content,
        start: FrameCursor,
        mut is_new: impl FnMut(&LocatedEvent<'_, '_>) -> bool,
    ) -> Result<NewEvents, ReadError> {
        let mut stream = EventStream::new(content, &self.snapshot.work, start, None);
        while stream.get_stage() != Stage::Finished {
            if self.snapshot.report_progress().is_break() {
                return Err(ReadError::Unreadable("the query was cancelled".to_owned()));
            }
            let (boundary, mut new_offset) = (stream.get_cursor(), None);
            let result = stream.advance(|located| {
                if new_offset.is_none() && is_new(&located) {
                    new_offset = Some(located.locator.offset);
                }
            });
            if let Some(offset) = new_offset {
                return Ok(NewEvents(Some((offset, boundary))));
            }
            result?;
        }
        Ok(NewEvents::default())
    }

    /// A frame boundary of `file` at or shortly before `offset`. `cursor` may have one.
    pub(super) fn find_boundary(
        &self,
        file: &LogFile,
        offset: u64,
        cursor: &FileCursor,
    ) -> FrameCursor {
        let (shared, work) = (&self.snapshot.shared, &self.snapshot.work);
        let is_near = |boundary: &FrameCursor| {
            (boundary.offset..=boundary.offset + MAX_SCANNED_BYTES).contains(&offset)
        };
        let mut boundaries = Vec::from_iter(decode_boundary(&file.content, &cursor.boundary));
        if !boundaries.iter().any(is_near) {
            match file
                .parts
                .iter()
                .rfind(|part| get_part_range(part).0.offset < offset)
            {
                Some(Part::Indexed(extent)) => {
                    boundaries.push(extent.chunk.start.clone());
                    if let Ok(table) = shared.index.load_block_table(&extent.segment, work) {
                        boundaries.extend(
                            extent
                                .blocks
                                .clone()
                                .map(|index| table[index as usize].start.clone()),
                        );
                    }
                }
                Some(Part::Unindexed { start, end }) => {
                    let chunks = shared
                        .scan_cache
                        .get_chunks(&file.content, start.offset, *end);
                    boundaries.push(start.clone());
                    boundaries.extend(
                        chunks
                            .into_iter()
                            .filter(|it| !it.is_last_frame)
                            .map(|it| it.end),
                    );
                }
                None => {}
            }
        }
        if !boundaries.iter().any(is_near) && !file.content.generation.is_compressed {
            boundaries.extend(find_cursor(&file.content, offset, work));
        }
        // The last frame before `offset` may have grown.
        let earlier = boundaries.into_iter().filter(|it| it.offset < offset);
        (earlier.max_by_key(|it| it.offset)).unwrap_or_else(|| file.content.get_start())
    }
}
