//! What scans have learned about content that the index does not cover. It lets later scans skip chunks by
//! time and run in parallel. Only its `boundaries` outlast the process.

use crate::cache::boundary_keys::BoundaryKeys;
use crate::cache::time_checks::{Pass, WrongZone, YearCheck};
use crate::content::{Content, EventStream, parse_events};
use crate::snapshot::stream::split_line::{PossibleSplit, may_start_inside_line};
use foldhash::{HashMap, HashSet};
use insitu_formats::{CONTEXT_BYTES, Format, Micros, ReadState, TimeSource};
use insitu_index::SegmentSet;
use insitu_index::chunk::{Chunk, Head};
use insitu_index::events::{EventSource, LocatedEvent, Stage, TimeRange};
use insitu_logfiles::{Generation, ReadError};
use insitu_model::store::Work;
use insitu_streams::order::StartTimes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::{Arc, OnceLock};

const CHUNK_BYTES: u64 = 2 << 20;
/// A shorter tail of a plain file is parsed again, so that a slow log does not get a chunk per query.
const MIN_CHUNK_BYTES: u64 = 64 << 10;
/// The most bytes that a [`Head`] is derived from.
pub const HEAD_BYTES: usize = 256 << 10;

pub fn read_head(content: &Content, work: &Arc<Work>) -> Result<Head, ReadError> {
    let mut reader = content.open_reader(work);
    let mut bytes = Vec::new();
    for length in [HEAD_BYTES / 32, HEAD_BYTES] {
        bytes = reader.read_prefix(content.generation.start, length)?;
        let head = parse_head(content, &bytes, length, content.get_start().state);
        if head.first_time.is_some() {
            return Ok(head);
        }
        if bytes.len() < length {
            break;
        }
    }
    Ok(parse_head(
        content,
        &bytes,
        HEAD_BYTES,
        ReadState::assume_last_day(content.generation.modified),
    ))
}

/// `bytes` are the file's first `max_length` bytes, or all of it.
fn parse_head(content: &Content, bytes: &[u8], max_length: usize, state: ReadState) -> Head {
    let has_assumed_start = state.is_date_assumed();
    let (mut parser, mut times) = (content.create_parser(state), Vec::new());
    let mut event_count = 0;
    let mut has_ids = false;
    let mut service = [0; 32];
    let is_inside_first_line = bytes.len() == HEAD_BYTES && !bytes.contains(&b'\n');
    parse_events(
        &mut parser,
        bytes,
        0,
        // The first frame may end only after a long line.
        bytes.len() < max_length || bytes.len() == HEAD_BYTES,
        |LocatedEvent { event, .. }| {
            times.extend((event.time_source == TimeSource::Own).then_some(event.time));
            event_count += 1;
            has_ids |= event.trace_id.is_some();
            if let Some(name) = event.service.filter(|_| service[0] == 0) {
                service
                    .iter_mut()
                    .zip(name)
                    .for_each(|(target, byte)| *target = *byte);
            }
        },
    );
    // A few times of day among other lines do not date those lines.
    if has_assumed_start && 2 * times.len() < event_count {
        times.clear();
    }
    let first_time = times.first().copied();
    Head {
        first_time,
        start_times: StartTimes::new(times),
        is_date_assumed: has_assumed_start && first_time.is_some(),
        is_year_assumed: parser.get_state().is_year_assumed(),
        has_ids,
        service,
        could_continue: content.format.measure_continuation(None, bytes) > 0
            || is_inside_first_line
            || may_start_inside_line(bytes),
        is_final: bytes.len() == max_length,
    }
}

/// The latest timestamp of a generation's tail, or `None` if it has none. Set once the tail has been read.
pub type EndTime = Arc<OnceLock<Option<Micros>>>;

struct Entry {
    /// The file as it was when `chunks` was last checked against it, and `head` was read.
    generation: Arc<Generation>,
    head: Option<Head>,
    /// The format that `head` and `chunks` were parsed with.
    format: Option<Arc<Format>>,
    assumed_start: Option<Micros>,
    year_check: Option<YearCheck>,
    pass_choice: Option<Pass>,
    /// Set once the tail has been checked.
    zone_check: Option<Option<WrongZone>>,
    end_time: EndTime,
    /// The ID and length of a generation whose last frame does not continue in this one.
    unrelated_predecessor: Option<(u64, Option<u64>)>,
    /// Of that generation's last line.
    possible_split: Option<Arc<PossibleSplit>>,
    /// By start offset.
    chunks: BTreeMap<u64, Chunk>,
}

/// Reads what decides the format of `content`, as far as `previous`, its format when it was shorter, has not.
fn read_format(
    content: &Content,
    previous: Option<Arc<Format>>,
    work: &Arc<Work>,
) -> Option<Arc<Format>> {
    let (mut reader, start) = (content.open_reader(work), content.generation.start);
    let mut format = match previous.filter(|format| format.get_context().has_whole_head()) {
        Some(format) => format,
        None => (content.source.format).for_file(&reader.read_prefix(start, CONTEXT_BYTES).ok()?),
    };
    // The readable start of a damaged file keeps its format.
    while let Some(range) = format.get_context().get_next_sample_range()
        && let Ok(bytes) = reader.read_prefix(start + range.start as u64, range.len())
    {
        format = format.extend_sample(&bytes);
        if bytes.len() < range.len() {
            break;
        }
    }
    Some(format)
}

/// No lock is held during a read.
#[derive(Default)]
pub struct ScanCache {
    entries: Mutex<HashMap<u64, Box<Entry>>>,
    pub boundaries: BoundaryKeys,
}

impl ScanCache {
    pub fn open(index_directory: Option<&Path>) -> ScanCache {
        ScanCache {
            entries: Mutex::default(),
            boundaries: index_directory.map(BoundaryKeys::open).unwrap_or_default(),
        }
    }

    /// True from the start of the first [`Self::get_format`] for `generation` on.
    pub fn has_entry(&self, generation: &Generation) -> bool {
        self.entries.lock().contains_key(&generation.id)
    }

    pub fn remove_entry(&self, generation: &Generation) {
        self.entries.lock().remove(&generation.id);
    }

    /// Evicts the generations that are not in `listed_ids`.
    pub fn retain(&self, listed_ids: impl Iterator<Item = u64>) {
        let mut entries = self.entries.lock();
        if !entries.is_empty() {
            let listed_ids: HashSet<u64> = listed_ids.collect();
            entries.retain(|id, _| listed_ids.contains(id));
        }
    }

    /// Applies `access` to the entry of `generation`, after discarding chunks of content that has changed.
    fn access<T>(&self, generation: &Arc<Generation>, access: impl FnOnce(&mut Entry) -> T) -> T {
        let is_listed = |chunk: &&Chunk| {
            generation
                .length
                .is_none_or(|length| chunk.end.offset <= length)
        };
        let unchecked_mark = (self.entries.lock().get(&generation.id))
            .filter(|entry| !Arc::ptr_eq(&entry.generation, generation))
            .and_then(|entry| Some(entry.chunks.values().rev().find(is_listed)?.mark));
        let has_changed = unchecked_mark.is_some_and(|mark| !generation.has_mark(&mark));
        let create_entry = || Entry {
            generation: generation.clone(),
            head: None,
            format: None,
            assumed_start: None,
            year_check: None,
            pass_choice: None,
            zone_check: None,
            end_time: EndTime::default(),
            unrelated_predecessor: None,
            possible_split: None,
            chunks: BTreeMap::new(),
        };
        let mut entries = self.entries.lock();
        let entry = entries
            .entry(generation.id)
            .or_insert_with(|| Box::new(create_entry()));
        if has_changed || entry.generation.source_index != generation.source_index {
            **entry = create_entry();
        } else if !Arc::ptr_eq(&entry.generation, generation) {
            if entry
                .generation
                .length
                .is_some_and(|length| length < HEAD_BYTES as u64)
            {
                entry.unrelated_predecessor = None;
            }
            if entry.generation.path != generation.path {
                entry.format = (entry.format.take()).map(|it| it.with_path(&generation.path));
            }
            entry.generation = generation.clone();
            entry.end_time = EndTime::default();
            entry.zone_check = None;
            entry.head = entry.head.filter(|head| head.is_final);
            entry.chunks.retain(|_, chunk| is_listed(&&*chunk));
        }
        access(entry)
    }

    /// The source's format with the context of the file, which is read only if neither this cache nor `segments`
    /// has it. A read error becomes a gap when the file is scanned.
    pub fn get_format(
        &self,
        content: &Content,
        segments: &SegmentSet,
        work: &Arc<Work>,
    ) -> Arc<Format> {
        let generation = &content.generation;
        let length = generation
            .length
            .map_or(0, |length| length.saturating_sub(generation.start));
        let is_current = |format: &Arc<Format>| format.get_context().is_current(length);
        let cached = self.access(generation, |entry| entry.format.clone());
        if let Some(format) = cached.clone().filter(is_current) {
            return format;
        }
        let report_progress = || work.report_progress();
        let indexed_format = segments
            .get_extents(generation.id)
            .last()
            .and_then(|extent| {
                let format = content.source.format.with_context(extent.context.clone());
                let is_valid = format.get_digest() == extent.format_digest
                    && is_current(&format)
                    && generation.has_mark_with_progress(&extent.chunk.mark, &report_progress);
                is_valid.then_some(format)
            });
        let Some(format) = indexed_format.or_else(|| read_format(content, cached, work)) else {
            return content.source.format.for_file(b"");
        };
        let format = format.with_path(&generation.path);
        self.access(generation, |entry| {
            let previous = entry.format.replace(format.clone());
            if previous.is_none_or(|previous| previous.get_digest() != format.get_digest()) {
                entry.head = None;
                entry.chunks.clear();
            }
        });
        format
    }

    pub fn get_head(&self, content: &Content, work: &Arc<Work>) -> Result<Head, ReadError> {
        if let Some(head) = self.access(&content.generation, |entry| entry.head) {
            return Ok(head);
        }
        let head = read_head(content, work)?;
        self.access(&content.generation, |entry| entry.head = Some(head));
        Ok(head)
    }

    /// The cell for the current length of `generation`.
    pub fn get_end_time(&self, generation: &Arc<Generation>) -> EndTime {
        self.access(generation, |entry| entry.end_time.clone())
    }

    pub fn get_assumed_start(&self, generation: &Arc<Generation>) -> Option<Micros> {
        self.access(generation, |entry| entry.assumed_start)
    }

    pub fn set_assumed_start(&self, generation: &Arc<Generation>, time: Micros) {
        self.access(generation, |entry| entry.assumed_start = Some(time));
    }

    pub fn get_pass_choice(&self, generation: &Arc<Generation>) -> Option<Pass> {
        self.access(generation, |entry| entry.pass_choice)
    }

    pub fn set_pass_choice(&self, generation: &Arc<Generation>, pass: Pass) {
        self.access(generation, |entry| entry.pass_choice = Some(pass));
    }

    pub fn get_zone_check(&self, generation: &Arc<Generation>) -> Option<Option<WrongZone>> {
        self.access(generation, |entry| entry.zone_check.clone())
    }

    pub fn set_zone_check(&self, generation: &Arc<Generation>, result: Option<WrongZone>) {
        self.access(generation, |entry| entry.zone_check = Some(result));
    }

    pub fn get_year_check(&self, generation: &Arc<Generation>) -> Option<YearCheck> {
        self.access(generation, |entry| entry.year_check)
    }

    pub fn set_year_check(&self, generation: &Arc<Generation>, check: YearCheck) {
        self.access(generation, |entry| entry.year_check = Some(check));
    }

    /// `Some` if `generation` is known not to continue the last frame of `previous`, with the line that it may complete.
    pub fn find_unrelated(
        &self,
        previous: &Generation,
        generation: &Arc<Generation>,
    ) -> Option<Option<Arc<PossibleSplit>>> {
        self.access(generation, |entry| {
            (entry.unrelated_predecessor == Some((previous.id, previous.length)))
                .then(|| entry.possible_split.clone())
        })
    }

    pub fn set_unrelated(
        &self,
        previous: &Generation,
        generation: &Arc<Generation>,
        possible_split: Option<Arc<PossibleSplit>>,
    ) {
        self.access(generation, |entry| {
            entry.unrelated_predecessor = Some((previous.id, previous.length));
            entry.possible_split = possible_split;
        });
    }

    /// The consecutive chunks from `start` that end no later than `end`.
    pub fn get_chunks(&self, content: &Content, start: u64, end: Option<u64>) -> Vec<Chunk> {
        self.access(&content.generation, |entry| {
            let chunks = std::iter::successors(entry.chunks.get(&start), |chunk| {
                entry
                    .chunks
                    .get(&chunk.end.offset)
                    .filter(|_| !chunk.is_last_frame)
            });
            let is_valid = |chunk: &&Chunk| match chunk.is_last_frame {
                true => end.is_none() && content.is_final_at(chunk.end.offset),
                false => end.is_none_or(|end| chunk.end.offset <= end),
            };
            chunks
                .take_while(|chunk| is_valid(chunk) && content.has_dates_of(&chunk.start))
                .cloned()
                .collect()
        })
    }

    /// Parses `stream` to its end and records its chunks. `visit` gets `None` after each read.
    pub fn record_chunks(
        &self,
        stream: &mut EventStream,
        is_bounded: bool,
        mut visit: impl FnMut(Option<LocatedEvent<'_, '_>>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, ReadError> {
        let content = stream.reader.content.clone();
        let min_bytes = if content.generation.is_compressed {
            1
        } else {
            MIN_CHUNK_BYTES
        };
        let (mut start, mut times) = (stream.get_cursor(), TimeRange::default());
        let mut last_frame_offset = None;
        loop {
            let stage = stream.advance(|event| {
                times.add_event(event.event);
                let _ = visit(Some(event));
            });
            if visit(None).is_break() {
                return Ok(ControlFlow::Break(()));
            }
            let (stage, end) = (stage?, stream.get_cursor());
            let length = end.offset - start.offset;
            let is_complete = match stage {
                Stage::Reading => length >= CHUNK_BYTES,
                Stage::LastFrame => !is_bounded && content.is_settled && length >= min_bytes,
                Stage::Finished if is_bounded => length > 0,
                Stage::Finished => {
                    content.is_settled
                        && content.is_final_at(end.offset)
                        && last_frame_offset == Some(start.offset)
                }
            };
            if stage == Stage::LastFrame {
                last_frame_offset = Some(end.offset);
            }
            if is_complete && let Ok(mark) = stream.reader.create_mark(end.offset) {
                let is_last_frame = stage == Stage::Finished && !is_bounded;
                let start = std::mem::replace(&mut start, end.clone());
                let chunk = Chunk {
                    start,
                    end,
                    times: std::mem::take(&mut times),
                    is_last_frame,
                    mark,
                };
                self.access(&content.generation, |entry| {
                    entry.chunks.insert(chunk.start.offset, chunk)
                });
            }
            if stage == Stage::Finished {
                return Ok(ControlFlow::Continue(()));
            }
        }
    }
}
