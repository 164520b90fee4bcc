//! A listing put in order: each stream's generations from oldest to newest, and each split into the parts
//! that the index covers and the parts that must be scanned.

use crate::content::{Content, Continuation, Cursor, EventStream, Stage};
use crate::store::Shared;
use crate::survey::{HEAD_BYTES, Head};
use insitu_formats::Micros;
use insitu_logfiles::{Listing, ReadError, Stream};
use insitu_query::filter::SourceFields;
use insitu_query::store::Work;
use std::sync::atomic::AtomicI64;
use std::sync::{Arc, OnceLock};

/// A position in a stream is a generation's rank above an offset of this many bits.
const OFFSET_BITS: u32 = 44;

/// One generation within a snapshot.
pub struct LogFile {
    pub content: Content,
    pub stream_index: u32,
    stream: Arc<Stream>,
    /// The number of older generations in the stream.
    rank: u64,
    pub head: Head,
    /// Events before this offset are part of the previous generation's last frame.
    pub visible_start: u64,
    /// In file order.
    pub parts: Vec<Part>,
    /// The oldest time that this snapshot's scans have seen.
    pub oldest_scanned_time: AtomicI64,
    fields: OnceLock<SourceFields>,
}

pub enum Part {
    /// `end` is a frame boundary, or `None` for the end of the content.
    Unindexed { start: Cursor, end: Option<u64> },
}

impl LogFile {
    pub fn get_fields(&self) -> &SourceFields {
        self.fields
            .get_or_init(|| self.content.source.create_fields(&self.stream, &self.content.generation.path))
    }

    pub fn get_stream_path(&self) -> String {
        self.stream.path.to_string_lossy().into_owned()
    }

    /// The position of `offset` in the whole stream.
    pub fn get_position(&self, offset: u64) -> u64 {
        (self.rank << OFFSET_BITS) + offset
    }
}

/// The files of all streams, by stream and then oldest first.
pub fn create_layout(shared: &Shared, listing: &mut Listing, now: Micros, work: &Work) -> Vec<LogFile> {
    let generations = listing.streams.iter().flat_map(|stream| &stream.generations);
    shared.surveys.retain(generations.map(|generation| generation.id));
    let mut layout = Vec::new();
    for (stream_index, stream) in listing.streams.drain(..).map(Arc::new).enumerate() {
        let source = &shared.sources[stream.source_index];
        let create_file = |generation: &Arc<_>| {
            let content = Content::new(Arc::clone(generation), source.clone(), now);
            // A file whose head cannot be read becomes a gap when it is scanned.
            let head = shared.surveys.get_head(&content, work).unwrap_or_default();
            LogFile {
                visible_start: content.generation.start,
                parts: vec![Part::Unindexed { start: content.get_start(), end: None }],
                content,
                stream_index: stream_index as u32,
                stream: stream.clone(),
                rank: 0,
                head,
                oldest_scanned_time: AtomicI64::new(Micros::MAX),
                fields: OnceLock::new(),
            }
        };
        let mut files: Vec<LogFile> = stream.generations.iter().map(create_file).collect();
        // The sort is stable, so names decide between equal times.
        files.sort_by_key(|LogFile { content: Content { generation, .. }, head, .. }| {
            (generation.path == stream.path, head.first_time.unwrap_or(generation.modified))
        });
        for (rank, file) in files.iter_mut().enumerate() {
            file.rank = rank as u64;
        }
        join_continuations(shared, &mut files, work);
        layout.append(&mut files);
    }
    layout
}

/// Gives each frame that a rotation has split to the generation in which it starts.
fn join_continuations(shared: &Shared, files: &mut [LogFile], work: &Work) {
    let mut owner_index = 0;
    for index in 1..files.len() {
        let (older, newer) = files.split_at_mut(index);
        let (owner, file) = (&mut older[owner_index], &mut newer[0]);
        // A read error becomes a gap when the file is scanned.
        if file.head.could_continue {
            let _ = join_continuation(shared, owner, file, work);
        }
        if Some(file.visible_start) != file.content.generation.length {
            owner_index = index;
        }
    }
}

fn join_continuation(
    shared: &Shared,
    owner: &mut LogFile,
    file: &mut LogFile,
    work: &Work,
) -> Result<(), ReadError> {
    let (frame_offset, frame) = read_last_frame(shared, owner, work)?;
    let generation = &file.content.generation;
    let head = file.content.open_reader(work).read_prefix(generation.start, HEAD_BYTES)?;
    let length = owner.content.source.format.measure_continuation(Some(&frame), &head);
    if length > 0 && !frame.is_empty() {
        let offset = frame_offset + frame.len() as u64;
        let empty = Continuation { offset, bytes: Vec::new(), origins: Vec::new() };
        let continuation = owner.content.continuation.get_or_insert(empty);
        continuation.bytes.extend_from_slice(&head[..length]);
        continuation.origins.push((generation.clone(), length as u64));
        file.visible_start += length as u64;
    }
    Ok(())
}

/// The offset and bytes of the last frame of `file`, with the continuation that it has so far.
fn read_last_frame(shared: &Shared, file: &LogFile, work: &Work) -> Result<(u64, Vec<u8>), ReadError> {
    let content = &file.content;
    let mut start = content.get_start();
    let chunks = shared.surveys.get_chunks(content, start.offset, None);
    if let Some(chunk) = chunks.into_iter().rfind(|chunk| !chunk.is_last_frame) {
        start = chunk.end;
    }
    let mut stream = EventStream::new(content, work, start, None);
    while stream.advance(|_| {})? == Stage::Reading {}
    let offset = stream.get_cursor().offset;
    let mut frame = Vec::new();
    stream.advance(|located| located.buffer.clone_into(&mut frame))?;
    Ok((offset, frame))
}
