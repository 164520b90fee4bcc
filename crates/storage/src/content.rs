//! Reads one generation's bytes and events.

pub mod boundary;
pub mod located;
pub mod long_frames;

use crate::snapshot::stream::ambiguous_times::AmbiguousTimes;
use crate::snapshot::stream::next_timestamp::Pending;
use crate::snapshot::stream::split_line::PossibleSplit;
use crate::snapshot::stream::undated::EventDater;
use crate::source::Source;
use insitu_formats::limits::MAX_FRAME_BYTES;
use insitu_formats::{EventReader, Format, Micros, ReadState, TimeSource, YearStart};
use insitu_index::events::{EventSource, FrameCursor, LocatedEvent, Locator, Stage};
use insitu_logfiles::{ContentMark, ContentReader, Generation, ReadError};
use insitu_model::store::Work;
use insitu_model::timeline::get_event_resolution;
use insitu_query::time::SECOND;
use insitu_scheduler::get_thread_disk_wait;
use long_frames::{LongFramePermit, MAX_SHORT_BUFFER_BYTES};
use std::ops::{ControlFlow, Range};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// Fits the L2 cache, so that the parser reads what the kernel has just copied.
pub const READ_BYTES: usize = 256 << 10;
const CACHE_LINE_BYTES: usize = 64;
/// How long a file must be idle before its unterminated last line counts as an event.
const SETTLE_TIME: Micros = SECOND;

static READ_ERROR_COUNT: AtomicU64 = AtomicU64::new(0);

/// Increases after any [`Content::read_error`] is set, which saves looking at that of each shared layout.
pub fn count_read_errors() -> u64 {
    READ_ERROR_COUNT.load(Ordering::SeqCst)
}

/// Parses `buffer`, which starts at `buffer_offset`, and returns the length of the frames that it read.
pub fn parse_events(
    parser: &mut EventReader,
    buffer: &[u8],
    buffer_offset: u64,
    is_end: bool,
    mut visit: impl FnMut(LocatedEvent<'_, '_>),
) -> usize {
    let mut min_offset = 0;
    parser.read(buffer, is_end, |event| {
        let start = event
            .parts
            .first()
            .map_or(event.frame.start, |part| part.start);
        // The records of one line share their first byte, but need distinct identities.
        let offset = min_offset.max(buffer_offset + start as u64);
        min_offset = offset + 1;
        let frames =
            buffer_offset + event.frame.start as u64..buffer_offset + event.frame.end as u64;
        let locator = Locator {
            offset,
            frames,
            excess_length: event.frame.len().saturating_sub(event.raw.len() + 1) as u32,
            time: event.time,
            resolution: get_event_resolution(event),
            columns: event.columns.cloned(),
        };
        visit(LocatedEvent {
            event,
            locator,
            buffer,
            buffer_offset,
        });
        ControlFlow::Continue(())
    })
}

/// One generation as one listing saw it.
#[derive(Clone)]
pub struct Content {
    pub generation: Arc<Generation>,
    pub source: Arc<Source>,
    /// The source's format with the context of this file, once [`crate::cache::scans::ScanCache::get_format`] has set it.
    pub format: Arc<Format>,
    /// No writer is in the middle of a line, so an unterminated last line is an event.
    pub is_settled: bool,
    /// Set if the last frame continues in later generations. These bytes read as if they followed the end.
    pub continuation: Option<Arc<Continuation>>,
    /// The time of the first event, if the file has only times of day. See [`crate::snapshot::stream::assumed_dates`].
    pub assumed_start: Option<Micros>,
    /// The time of the first event, if the file has no years and is long. See [`crate::snapshot::stream::assumed_years`].
    pub year_start: Option<YearStart>,
    /// See [`crate::snapshot::stream::repeated_hour`].
    pub starts_in_second_pass: bool,
    /// Set if the assumed dates, years or pass have a second reading.
    pub ambiguous_times: Option<AmbiguousTimes>,
    /// Set if the last line is not joined with the next generation's first, but may belong to it.
    pub possible_split: Option<Arc<PossibleSplit>>,
    /// The first timestamp, which the events before it cannot be later than.
    pub first_time: Option<Micros>,
    /// Why a read has failed. The format, the dates or the order of the file may then be wrong, also if later reads succeed.
    pub read_error: Arc<OnceLock<ReadError>>,
}

#[derive(Clone)]
pub struct Continuation {
    /// The generation's own length.
    pub offset: u64,
    pub bytes: Vec<u8>,
    /// The generations whose first bytes make up `bytes`, each with the number of those bytes.
    pub origins: Vec<(Arc<Generation>, u64)>,
}

impl Content {
    pub fn new(generation: Arc<Generation>, source: Arc<Source>, now: Micros) -> Content {
        // A modification time in the future is not that of a write in progress either.
        let is_settled =
            generation.is_compressed || now.abs_diff(generation.modified) >= SETTLE_TIME as u64;
        Content {
            generation,
            format: source.format.clone(),
            source,
            is_settled,
            continuation: None,
            assumed_start: None,
            year_start: None,
            starts_in_second_pass: false,
            ambiguous_times: None,
            possible_split: None,
            first_time: None,
            read_error: Arc::default(),
        }
    }

    pub fn get_start(&self) -> FrameCursor {
        let mut state = ReadState::new(self.assumed_start).with_year_start(self.year_start);
        state.starts_in_second_pass = self.starts_in_second_pass;
        FrameCursor {
            offset: self.generation.start,
            state,
        }
    }

    /// Whether a parse from `cursor` gives events the dates that they have now.
    pub fn has_dates_of(&self, cursor: &FrameCursor) -> bool {
        cursor.state.get_assumed_start() == self.assumed_start
            && cursor.state.get_year_start() == self.year_start
            && cursor.state.starts_in_second_pass == self.starts_in_second_pass
    }

    /// Whether a last frame that ended at `offset` when it was read is still the same, and still the last.
    pub fn is_final_at(&self, offset: u64) -> bool {
        self.continuation.is_none() && self.generation.length == Some(offset)
    }

    /// The length of the range from `start` to `end`, or to the end of the content. An archive that was never read to
    /// its end is taken to be compressed tenfold, and to have at least its file's size left.
    pub fn estimate_length(&self, start: u64, end: Option<u64>) -> u64 {
        let file_size = self.generation.file_size;
        match end.or(self.generation.length) {
            Some(end) => end.saturating_sub(start),
            None => (10 * file_size).saturating_sub(start).max(file_size),
        }
    }

    pub fn create_parser(&self, state: ReadState) -> EventReader {
        EventReader::new(self.format.clone(), self.generation.modified, state)
    }

    pub fn open_reader(&self, work: &Arc<Work>) -> Reader {
        Reader {
            content: self.clone(),
            work: work.clone(),
            inner: self.generation.open_reader(),
            permit: None,
        }
    }
}

/// Reads bytes on behalf of `work`.
pub struct Reader {
    pub content: Content,
    work: Arc<Work>,
    inner: ContentReader,
    /// Held while the caller's buffer is long.
    permit: Option<LongFramePermit>,
}

fn create_cancellation_error() -> ReadError {
    ReadError::Unreadable("the query was cancelled".to_owned())
}

impl Reader {
    /// Gives `buffer` at least `length` bytes. A short buffer only grows, so that it is zeroed only once.
    fn grow_buffer(&mut self, buffer: &mut Vec<u8>, length: usize) -> Result<(), ReadError> {
        if length > MAX_SHORT_BUFFER_BYTES {
            if self.permit.is_none() {
                let permit = LongFramePermit::acquire(&self.work);
                self.permit = Some(permit.ok_or_else(create_cancellation_error)?);
            }
            buffer.reserve_exact(length.saturating_sub(buffer.len()));
        }
        buffer.resize(buffer.len().max(length), 0);
        Ok(())
    }

    /// Frees all but the first `length` bytes of a long `buffer`, and returns its permit.
    fn shrink_buffer(&mut self, buffer: &mut Vec<u8>, length: usize) {
        if self.permit.is_some() {
            buffer.truncate(length);
            buffer.shrink_to_fit();
            self.permit = None;
        }
    }

    /// Returns 0 only at the end of the generation's own content.
    fn read_at(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, ReadError> {
        let record_error = |error: &ReadError| {
            // A cancellation ends the wait for a decoder's memory with an error, and other queries share `content`.
            if let ReadError::Unreadable(_) = error
                && !self.work.is_cancelled.load(Ordering::Relaxed)
            {
                self.content.read_error.get_or_init(|| error.clone());
                READ_ERROR_COUNT.fetch_add(1, Ordering::SeqCst);
            }
        };
        while self.inner.step_toward(offset).inspect_err(record_error)? {
            self.work.report_progress();
            if self.work.is_cancelled.load(Ordering::Relaxed) {
                return Err(create_cancellation_error());
            }
        }
        let length = self
            .inner
            .read_at(offset, buffer)
            .inspect_err(record_error)?;
        self.work
            .log_bytes_read
            .fetch_add(length as u64, Ordering::Relaxed);
        self.work.report_progress();
        Ok(length)
    }

    /// Reads all of `range` into the start of `buffer`, which must be the same in each call.
    pub fn read_range<'b>(
        &mut self,
        range: Range<u64>,
        buffer: &'b mut Vec<u8>,
    ) -> Result<&'b [u8], ReadError> {
        let length = (range.end - range.start) as usize;
        self.shrink_buffer(buffer, 0);
        self.grow_buffer(buffer, length + CACHE_LINE_BYTES)?;
        // The kernel copies fastest between equally aligned addresses.
        let padding =
            (range.start as usize).wrapping_sub(buffer.as_ptr().addr()) % CACHE_LINE_BYTES;
        let buffer = &mut buffer[padding..];
        let mut own_length = length;
        if let Some(continuation) = &self.content.continuation
            && range.end > continuation.offset
        {
            own_length = continuation.offset.saturating_sub(range.start) as usize;
            let start = range.start.saturating_sub(continuation.offset) as usize;
            let bytes = continuation
                .bytes
                .get(start..start + length - own_length)
                .ok_or(ReadError::Gone)?;
            buffer[own_length..length].copy_from_slice(bytes);
        }
        let mut filled = 0;
        while filled < own_length {
            match self.read_at(range.start + filled as u64, &mut buffer[filled..own_length])? {
                0 => return Err(ReadError::Gone),
                count => filled += count,
            }
        }
        Ok(&buffer[..length])
    }

    /// Like [`Self::read_range`] for each of `ranges`, which ascend. Several need [`Self::can_batch_reads`].
    pub fn read_ranges<'b>(
        &mut self,
        ranges: &[Range<u64>],
        buffer: &'b mut Vec<u8>,
    ) -> Result<&'b [u8], ReadError> {
        if let [range] = ranges {
            return self.read_range(range.clone(), buffer);
        }
        let length = ranges
            .iter()
            .map(|range| range.end - range.start)
            .sum::<u64>() as usize;
        self.shrink_buffer(buffer, 0);
        self.grow_buffer(buffer, length)?;
        let report_progress = || self.work.report_progress();
        self.inner
            .read_ranges(ranges, &mut buffer[..length], &report_progress)?;
        self.work
            .log_bytes_read
            .fetch_add(length as u64, Ordering::Relaxed);
        Ok(&buffer[..length])
    }

    /// See [`ContentReader::skip_verification`].
    pub fn skip_verification(&mut self) {
        self.inner.skip_verification();
    }

    pub fn decode_to_end(&mut self) -> Result<(), ReadError> {
        self.inner.decode_to_end(&|| self.work.report_progress())
    }

    /// See [`ContentReader::keep_pages`].
    pub fn keep_pages(&mut self) {
        self.inner.keep_pages();
    }

    pub fn can_batch_reads(&self) -> bool {
        !self.content.generation.is_compressed && self.content.continuation.is_none()
    }

    /// The first `max_length` bytes from `offset`, or all up to the end.
    pub fn read_prefix(&mut self, offset: u64, max_length: usize) -> Result<Vec<u8>, ReadError> {
        let mut bytes = vec![0; max_length];
        let length = self.read_at(offset, &mut bytes)?;
        bytes.truncate(length);
        Ok(bytes)
    }

    pub fn create_mark(&mut self, offset: u64) -> Result<ContentMark, ReadError> {
        self.inner.create_mark(offset)
    }
}

/// Parses a range of a generation in order, one read at a time.
pub struct EventStream {
    pub reader: Reader,
    parser: EventReader,
    dater: EventDater,
    /// An event had no timestamp, so its time depends on the write history, which loses precision with age.
    pub has_undated_event: bool,
    /// Once [`get_thread_disk_wait`] has reached it, the next read fails.
    pub max_disk_wait: Option<Duration>,
    /// A frame boundary, or `None` for the end of the content.
    end: Option<u64>,
    /// The first `pending_length` bytes start at `offset` and are not parsed yet.
    buffer: Vec<u8>,
    pending_length: usize,
    offset: u64,
    stage: Stage,
    /// Has the parsed bytes since [`Self::start_checksum`].
    hasher: Option<crc32fast::Hasher>,
}

impl EventStream {
    pub fn new(
        content: &Content,
        work: &Arc<Work>,
        start: FrameCursor,
        end: Option<u64>,
    ) -> EventStream {
        EventStream {
            reader: content.open_reader(work),
            parser: content.create_parser(start.state),
            dater: EventDater::new(content, work),
            has_undated_event: false,
            max_disk_wait: None,
            end,
            buffer: Vec::new(),
            pending_length: 0,
            offset: start.offset,
            stage: Stage::Reading,
            hasher: None,
        }
    }

    fn fill_buffer(&mut self) -> Result<(), ReadError> {
        if (self.max_disk_wait).is_some_and(|limit| get_thread_disk_wait() >= limit) {
            return Err(ReadError::Unreadable("the disk is too slow".to_owned()));
        }
        let read_offset = self.offset + self.pending_length as u64;
        let known_end = self.end.or(self.reader.content.generation.length);
        let remaining = known_end.map_or(u64::MAX, |end| end.saturating_sub(read_offset));
        // Doubling keeps the repeated parsing of one long frame linear.
        let doubling_length = self
            .pending_length
            .min((MAX_FRAME_BYTES + READ_BYTES).saturating_sub(self.pending_length));
        let length = remaining.min(READ_BYTES.max(doubling_length) as u64) as usize;
        let range = self.pending_length..self.pending_length + length;
        self.reader.grow_buffer(&mut self.buffer, range.end)?;
        let count = if length == 0 {
            0
        } else {
            self.reader.read_at(read_offset, &mut self.buffer[range])?
        };
        if count == 0 && length > 0 && known_end.is_some() {
            return Err(ReadError::Gone);
        }
        self.pending_length += count;
        if count == 0 || count as u64 == remaining {
            self.stage = Stage::LastFrame;
        }
        Ok(())
    }

    fn complete_last_frame(&mut self) {
        let content = &self.reader.content;
        if self.end.is_some() {
            return;
        }
        if let Some(continuation) = &content.continuation {
            self.buffer.truncate(self.pending_length);
            self.buffer.extend_from_slice(&continuation.bytes);
            self.pending_length = self.buffer.len();
        } else if !content.is_settled {
            self.drop_unterminated_line();
        }
    }

    fn drop_unterminated_line(&mut self) {
        let last_newline = memchr::memrchr(b'\n', &self.buffer[..self.pending_length]);
        self.pending_length = last_newline.map_or(0, |index| index + 1);
    }

    fn parse_pending(&mut self, is_end: bool, mut visit: impl FnMut(LocatedEvent<'_, '_>)) {
        let pending = Pending {
            bytes: &self.buffer[..self.pending_length],
            offset: self.offset,
            is_extended_later: !is_end && self.stage == Stage::Reading,
        };
        let parsed_length =
            (self.dater).parse_events(&mut self.parser, pending, is_end, |located| {
                self.has_undated_event |= located.event.time_source != TimeSource::Own;
                visit(located);
            });
        let length = if is_end {
            self.pending_length
        } else {
            parsed_length
        };
        if let Some(hasher) = &mut self.hasher {
            hasher.update(&self.buffer[..length]);
        }
        self.buffer.copy_within(length..self.pending_length, 0);
        self.pending_length -= length;
        self.offset += length as u64;
        if length > 0 {
            self.release_long_buffer();
        }
    }

    /// Returns the permit if the bytes that are not parsed yet need none, or if they can be read again cheaply
    /// and another thread waits.
    fn release_long_buffer(&mut self) {
        let Some(permit) = &self.reader.permit else {
            return;
        };
        if self.pending_length > MAX_SHORT_BUFFER_BYTES {
            let can_read_again =
                self.stage == Stage::Reading && !self.reader.content.generation.is_compressed;
            if !(can_read_again && permit.is_contended()) {
                return;
            }
            self.pending_length = 0;
        }
        self.reader
            .shrink_buffer(&mut self.buffer, self.pending_length);
    }

    /// Returns the permit of a stream that will not advance for a while.
    pub fn pause(&mut self) {
        self.reader
            .shrink_buffer(&mut self.buffer, self.pending_length);
    }
}

impl EventSource for EventStream {
    fn get_generation_id(&self) -> u64 {
        self.reader.content.generation.id
    }

    fn get_format(&self) -> &Format {
        &self.reader.content.format
    }

    fn create_mark(&mut self, offset: u64) -> Result<ContentMark, ReadError> {
        self.reader.create_mark(offset)
    }

    fn prefer_skeletons(&mut self) {
        self.parser.prefer_skeletons();
    }

    fn start_checksum(&mut self) {
        self.hasher = Some(crc32fast::Hasher::new());
    }

    fn get_checksum(&self) -> u32 {
        self.hasher.clone().unwrap_or_default().finalize()
    }

    fn get_stage(&self) -> Stage {
        self.stage
    }

    fn get_offset(&self) -> u64 {
        self.offset
    }

    fn get_cursor(&self) -> FrameCursor {
        FrameCursor {
            offset: self.offset,
            state: self.parser.get_state(),
        }
    }

    fn advance(&mut self, visit: impl FnMut(LocatedEvent<'_, '_>)) -> Result<Stage, ReadError> {
        if self.stage != Stage::Reading {
            self.complete_last_frame();
            self.parse_pending(true, visit);
            self.stage = Stage::Finished;
            return Ok(self.stage);
        }
        if let Err(error) = self.fill_buffer() {
            self.drop_unterminated_line();
            self.parse_pending(true, visit);
            return Err(error);
        }
        self.parse_pending(false, visit);
        Ok(self.stage)
    }
}
