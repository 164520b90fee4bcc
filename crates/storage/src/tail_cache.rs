//! An index in memory of the newest events of live files, which the indexer has not reached yet. The first query that
//! parses them adds them, so that later rounds and queries parse only their candidates.

use crate::content::{Content, Cursor, LocatedEvent, Locator, TimeRange};
use crate::index::build::has_only_simple_escapes;
use insitu_formats::{Level, fingerprint_trace_id};
use insitu_logfiles::{ContentMark, Generation};
use insitu_query::ids::IdKinds;
use lru::LruCache;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

/// The rows of all files together, at 64 bytes each.
const MAX_ROW_COUNT: usize = 1 << 17;
/// A piece is parsed again after this time, which bounds how long an edit in place stays unseen.
const MAX_PIECE_AGE: Duration = Duration::from_secs(10);
/// Events with further classes end a piece's recording.
const MAX_CLASS_COUNT: usize = 64;

/// What many events have in common.
pub struct RowClass {
    pub level: Option<Level>,
    pub service: Option<Box<[u8]>>,
}

pub struct TailRow {
    pub locator: Locator,
    /// Of the first trace ID and of the request ID. 0 stands for none.
    pub fingerprints: [u64; 2],
    /// An index into its piece's `classes`.
    pub class: u8,
    pub kinds: IdKinds,
    /// The raw bytes are ASCII, and spell letters, digits and simple punctuation as the values do.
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
    pub end: Cursor,
    pub mark: ContentMark,
    pub created: Instant,
}

struct Tail {
    /// The listing in which the last piece's mark was last found.
    checked: Weak<Generation>,
    format_digest: u64,
    /// Each starts where the previous one ends.
    pieces: Vec<Arc<TailPiece>>,
}

struct Tails {
    by_generation: LruCache<u64, Tail>,
    row_count: usize,
}

/// No lock is held during a read.
pub struct TailCache(Mutex<Tails>);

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
        let get_fingerprint = |id: Option<&[u8]>| {
            id.and_then(|id| fingerprint_trace_id(fingerprint_seed, id))
                .unwrap_or(0)
        };
        if class >= MAX_CLASS_COUNT {
            return false;
        }
        self.times.add_event(event);
        self.rows.push(TailRow {
            locator: located.locator.clone(),
            fingerprints: [event.trace_id, event.request_id].map(get_fingerprint),
            class: class as u8,
            kinds: IdKinds::from_event(event),
            is_verbatim: event.parts.len() == 1
                && event.raw.is_ascii()
                && has_only_simple_escapes(event.raw),
        });
        true
    }
}

impl Tail {
    fn count_rows(&self) -> usize {
        self.pieces
            .iter()
            .map(|piece| piece.events.rows.len())
            .sum()
    }
}

impl Tails {
    fn remove(&mut self, generation_id: u64) -> Option<Tail> {
        let tail = self.by_generation.pop(&generation_id)?;
        self.row_count -= tail.count_rows();
        Some(tail)
    }
}

impl Default for TailCache {
    fn default() -> TailCache {
        TailCache(Mutex::new(Tails {
            by_generation: LruCache::unbounded(),
            row_count: 0,
        }))
    }
}

impl TailCache {
    /// Consecutive pieces, of which the first contains the frame boundary `start`, and all end inside `content`.
    pub fn get_pieces(&self, content: &Content, start: u64) -> Vec<Arc<TailPiece>> {
        let generation = &content.generation;
        let listing = Arc::downgrade(generation);
        let mut tails = self.0.lock();
        let tail = tails.by_generation.get(&generation.id);
        let Some(tail) = tail.filter(|tail| tail.format_digest == content.format.get_digest())
        else {
            return Vec::new();
        };
        let is_checked = tail.checked.ptr_eq(&listing);
        let pieces = tail
            .pieces
            .iter()
            .skip_while(|piece| piece.end.offset <= start);
        let is_usable = |piece: &&Arc<TailPiece>| {
            Some(piece.end.offset) < generation.length && piece.created.elapsed() < MAX_PIECE_AGE
        };
        let pieces = Vec::from_iter(pieces.take_while(is_usable).cloned());
        drop(tails);
        let Some(last) = pieces.last().filter(|_| pieces[0].start_offset <= start) else {
            return Vec::new();
        };
        if !is_checked && !generation.has_mark(&last.mark) {
            self.0.lock().remove(generation.id);
            return Vec::new();
        }
        pieces
    }

    /// Makes `pieces`, which are consecutive and were found in or parsed from `content`, the tail of its generation.
    pub fn set_pieces(&self, content: &Content, pieces: Vec<Arc<TailPiece>>) {
        let tail = Tail {
            checked: Arc::downgrade(&content.generation),
            format_digest: content.format.get_digest(),
            pieces,
        };
        let mut tails = self.0.lock();
        tails.remove(content.generation.id);
        tails.row_count += tail.count_rows();
        tails.by_generation.put(content.generation.id, tail);
        while let Some((&id, oldest)) = tails.by_generation.peek_lru()
            && (tails.row_count > MAX_ROW_COUNT
                || (oldest.pieces.last())
                    .is_none_or(|piece| piece.created.elapsed() >= MAX_PIECE_AGE))
        {
            tails.remove(id);
        }
    }
}
