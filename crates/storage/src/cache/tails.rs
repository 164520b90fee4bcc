//! An index in memory of the newest events of live files, which the indexer has not reached yet. The first query that
//! parses them adds them, so that later rounds and queries parse only their candidates.

use crate::content::{Content, READ_BYTES};
use fixedbitset::FixedBitSet;
use insitu_formats::{Event, Level, fingerprint_trace_id};
use insitu_index::build::has_only_simple_escapes;
use insitu_index::events::{FrameCursor, LocatedEvent, Locator, TimeRange};
use insitu_logfiles::Generation;
use insitu_memory::{Cache, MemoryPool};
use insitu_model::store::Work;
use insitu_query::ids::IdKinds;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

/// For the rows of all files together, at 64 bytes each. It holds the tail at which queries wait for the indexer, with
/// lines of 128 bytes.
const MAX_BYTES: u64 = 17 << 20;
/// A piece is not used after this time.
const MAX_PIECE_AGE: Duration = Duration::from_secs(60);
/// A piece that the index covers serves the later rounds of queries with older snapshots until it has this age.
const MAX_INDEXED_PIECE_AGE: Duration = Duration::from_secs(3);
/// The searches whose hits a piece keeps.
const MAX_SEARCH_COUNT: usize = 16;
/// Events with further classes end a piece's recording.
const MAX_CLASS_COUNT: usize = 64;

/// What many events have in common.
pub struct RowClass {
    pub level: Option<Level>,
    pub service: Option<Box<[u8]>>,
}

/// Packed, so that a [`TailRow`] has no padding for it.
#[repr(Rust, packed)]
pub struct RowIds {
    /// Of the first trace ID and of the request ID. 0 stands for none.
    pub fingerprints: [u64; 2],
    pub kinds: IdKinds,
}

pub struct TailRow {
    pub locator: Locator,
    pub ids: RowIds,
    /// An index into its piece's `classes`.
    pub class: u8,
    /// See [`is_verbatim`].
    pub is_verbatim: bool,
}

/// The events of some consecutive frames.
#[derive(Default)]
pub struct TailRows {
    pub classes: Vec<RowClass>,
    /// In file order.
    pub rows: Vec<TailRow>,
    pub times: TimeRange,
}

pub struct TailPiece {
    pub events: TailRows,
    pub start_offset: u64,
    pub end: FrameCursor,
    /// The CRC-32 of its bytes.
    checksum: u32,
    /// The last read in which the bytes had `checksum`.
    last_read: Mutex<TailRead>,
    created: Instant,
    searches: Mutex<Vec<Search>>,
}

/// A read of a tail's bytes.
#[derive(Clone)]
pub struct TailRead {
    generation: Weak<Generation>,
    start: Instant,
}

impl TailRead {
    /// Call it before the first byte is read.
    pub fn start(generation: &Arc<Generation>) -> TailRead {
        TailRead {
            generation: Arc::downgrade(generation),
            start: Instant::now(),
        }
    }

    /// Whether it has seen every write that precedes the listing of `generation`, which had ended at `listing_end`.
    fn is_current(&self, generation: &Arc<Generation>, listing_end: Instant) -> bool {
        self.start > listing_end || self.generation.as_ptr() == Arc::as_ptr(generation)
    }
}

/// The rows of a piece in which a search has a hit.
struct Search {
    is_regex: bool,
    pattern: Box<[u8]>,
    hits: Arc<FixedBitSet>,
}

struct Tail {
    format_digest: u64,
    /// By ascending end. Those of concurrent queries may overlap.
    pieces: Vec<Arc<TailPiece>>,
}

/// By generation ID. No lock is held during a read.
pub struct TailCache(Cache<u64, Arc<Tail>>);

/// Whether the raw bytes of `event` are ASCII, and spell letters, digits and simple punctuation as the values do.
pub fn is_verbatim(event: &Event<'_>) -> bool {
    event.parts.len() == 1 && event.raw.is_ascii() && has_only_simple_escapes(event.raw)
}

impl RowIds {
    pub fn new(event: &Event<'_>, fingerprint_seed: u64) -> RowIds {
        let get_fingerprint = |id: Option<&[u8]>| {
            id.and_then(|id| fingerprint_trace_id(fingerprint_seed, id))
                .unwrap_or(0)
        };
        RowIds {
            fingerprints: [event.trace_id, event.request_id].map(get_fingerprint),
            kinds: IdKinds::from_event(event),
        }
    }
}

impl TailRows {
    /// False if `located` has one class too many, and was not added.
    pub fn add_event(&mut self, located: &LocatedEvent<'_, '_>, fingerprint_seed: u64) -> bool {
        let event = located.event;
        let is_same = |class: &RowClass| {
            class.level == event.level && class.service.as_deref() == event.service
        };
        let class = self.classes.iter().position(is_same).unwrap_or_else(|| {
            self.classes.push(RowClass {
                level: event.level,
                service: event.service.map(Into::into),
            });
            self.classes.len() - 1
        });
        if class >= MAX_CLASS_COUNT {
            return false;
        }
        self.times.add_event(event);
        self.rows.push(TailRow {
            locator: located.locator.clone(),
            ids: RowIds::new(event, fingerprint_seed),
            class: class as u8,
            is_verbatim: is_verbatim(event),
        });
        true
    }
}

impl TailPiece {
    pub fn new(
        events: TailRows,
        start_offset: u64,
        end: FrameCursor,
        checksum: u32,
        read: TailRead,
    ) -> TailPiece {
        TailPiece {
            events,
            start_offset,
            end,
            checksum,
            last_read: Mutex::new(read),
            created: Instant::now(),
            searches: Mutex::default(),
        }
    }

    /// The rows with a hit of `pattern`, from an earlier query or else from `find_hits`.
    pub fn get_hits(
        &self,
        (is_regex, pattern): (bool, &[u8]),
        find_hits: impl FnOnce() -> Option<FixedBitSet>,
    ) -> Option<Arc<FixedBitSet>> {
        let is_same = |search: &&Search| search.is_regex == is_regex && *search.pattern == *pattern;
        if let Some(search) = self.searches.lock().iter().find(is_same) {
            return Some(search.hits.clone());
        }
        let hits = Arc::new(find_hits()?);
        let mut searches = self.searches.lock();
        searches.truncate(MAX_SEARCH_COUNT - 1);
        let search = Search {
            is_regex,
            pattern: pattern.into(),
            hits: hits.clone(),
        };
        searches.insert(0, search);
        Some(hits)
    }
}

/// Whether `generation` has the bytes from which `pieces` were parsed. An edit in place looks like an append if the
/// file also grows.
fn are_unchanged(
    mut pieces: &[&Arc<TailPiece>],
    generation: &Arc<Generation>,
    work: &Work,
) -> bool {
    let (mut reader, mut buffer) = (generation.open_reader(), Vec::new());
    while let [first, ..] = pieces {
        let is_near =
            |piece: &&&Arc<TailPiece>| piece.end.offset - first.start_offset <= READ_BYTES as u64;
        let batch;
        (batch, pieces) = pieces.split_at(pieces.iter().take_while(is_near).count().max(1));
        let start = (batch.iter()).fold(u64::MAX, |start, piece| start.min(piece.start_offset));
        let length = (batch[batch.len() - 1].end.offset - start) as usize;
        buffer.resize(buffer.len().max(length), 0);
        let read = TailRead::start(generation);
        if reader.read_at(start, &mut buffer[..length]) != Ok(length) {
            return false;
        }
        for piece in batch {
            let range = (piece.start_offset - start) as usize..(piece.end.offset - start) as usize;
            if crc32fast::hash(&buffer[range]) != piece.checksum {
                return false;
            }
            *piece.last_read.lock() = read.clone();
        }
        work.report_progress();
    }
    true
}

impl Default for TailCache {
    fn default() -> TailCache {
        TailCache(Cache::new(
            MemoryPool::get_process_pool(),
            MAX_BYTES,
            MAX_PIECE_AGE,
        ))
    }
}

impl TailCache {
    pub fn has_tail(&self, content: &Content) -> bool {
        self.0.contains_key(&content.generation.id)
    }

    /// Pieces that end inside `content`. The first contains the frame boundary `start`, and each other the end of the
    /// previous one. The listing of `content` had ended at `listing_end`.
    pub fn get_pieces(
        &self,
        (content, listing_end): (&Content, Instant),
        start: u64,
        work: &Work,
    ) -> Vec<Arc<TailPiece>> {
        let generation = &content.generation;
        let tail = self.0.get(&generation.id);
        let Some(tail) = tail.filter(|tail| tail.format_digest == content.format.get_digest())
        else {
            return Vec::new();
        };
        let is_inside = |piece: &&Arc<TailPiece>| Some(piece.end.offset) < generation.length;
        let mut pieces = Vec::from_iter(tail.pieces.iter().take_while(is_inside).cloned());
        let now = Instant::now();
        let mut position = start;
        pieces.retain(|piece| {
            let is_next = (piece.start_offset..piece.end.offset).contains(&position)
                && now - piece.created < MAX_PIECE_AGE;
            position = if is_next { piece.end.offset } else { position };
            is_next
        });
        let is_unchecked =
            |piece: &&Arc<TailPiece>| !piece.last_read.lock().is_current(generation, listing_end);
        if !are_unchanged(
            &Vec::from_iter(pieces.iter().filter(is_unchecked)),
            generation,
            work,
        ) {
            self.0.remove(&generation.id);
            return Vec::new();
        }
        pieces
    }

    /// Adds `piece`, which was parsed from `content` after [`Self::get_pieces`]. The index covers the content before
    /// `indexed_end`.
    pub fn add_piece(&self, content: &Content, piece: Arc<TailPiece>, indexed_end: u64) {
        let format_digest = content.format.get_digest();
        let now = piece.created;
        self.0.update(content.generation.id, |previous| {
            let previous = previous.filter(|tail| tail.format_digest == format_digest);
            let mut pieces = previous.map_or(Vec::new(), |tail| tail.pieces.clone());
            pieces.retain(|other| match other.end.offset <= indexed_end {
                true => now - other.created < MAX_INDEXED_PIECE_AGE,
                false => now - other.created < MAX_PIECE_AGE,
            });
            let index = pieces.partition_point(|other| other.end.offset < piece.end.offset);
            pieces.insert(index, piece);
            let sizes = pieces.iter().map(|piece| size_of_val(&*piece.events.rows));
            let size_bytes = sizes.sum();
            let tail = Tail {
                format_digest,
                pieces,
            };
            (Arc::new(tail), size_bytes)
        });
    }
}
