//! The checksums of the pieces of one plain file, which concurrent queries read once for all of them.
//!
//! A query accepts a checksum only if its read began after the query's arrival. Each query reads the piece with the
//! oldest checksum next, so all of them take part in one circular scan, and none waits for another.

use foldhash::HashMap;
use parking_lot::Mutex;
use std::ops::Range;
use std::time::{Duration, Instant};

/// Pieces end at multiples of this, and at the ends of extents.
pub const PIECE_BYTES: u64 = 1 << 20;
/// An entry that was not read for this long is dropped, since merges replace the ends of extents.
const MAX_PIECE_AGE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct PieceChecksums(Mutex<HashMap<Range<u64>, Piece>>);

struct Piece {
    /// The start of the latest read, which may still run.
    claim_time: Instant,
    /// The start of the latest finished read, and its CRC-32.
    result: Option<(Instant, u32)>,
}

/// One query's progress over its pieces.
pub struct PieceScan<'a> {
    shared: &'a PieceChecksums,
    arrival_time: Instant,
    pieces: Mutex<Vec<ScannedPiece>>,
}

struct ScannedPiece {
    range: Range<u64>,
    checksum: Option<u32>,
    /// A thread of this query reads it.
    is_claimed: bool,
}

fn split_range(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let indexes = range.start / PIECE_BYTES..range.end.div_ceil(PIECE_BYTES);
    indexes.map(move |index| {
        range.start.max(index * PIECE_BYTES)..range.end.min((index + 1) * PIECE_BYTES)
    })
}

impl PieceChecksums {
    /// `ranges` ascend.
    pub fn start_scan(
        &self,
        ranges: impl Iterator<Item = Range<u64>>,
        arrival_time: Instant,
    ) -> PieceScan<'_> {
        let is_recent = |piece: &Piece| arrival_time - piece.claim_time < MAX_PIECE_AGE;
        self.0.lock().retain(|_, piece| is_recent(piece));
        let create_piece = |range| ScannedPiece {
            range,
            checksum: None,
            is_claimed: false,
        };
        PieceScan {
            shared: self,
            arrival_time,
            pieces: Mutex::new(ranges.flat_map(split_range).map(create_piece).collect()),
        }
    }
}

impl PieceScan<'_> {
    /// Passes the next piece to `compute_checksum`. Returns false if no piece is left. No lock is held during that call.
    pub fn read_next_piece<E>(
        &self,
        compute_checksum: impl FnOnce(Range<u64>) -> Result<u32, E>,
    ) -> Result<bool, E> {
        let Some((index, range, start_time)) = self.claim_piece() else {
            return Ok(false);
        };
        let checksum = compute_checksum(range.clone())?;
        self.pieces.lock()[index].checksum = Some(checksum);
        if let Some(piece) = self.shared.0.lock().get_mut(&range) {
            piece.result = piece.result.max(Some((start_time, checksum)));
        }
        Ok(true)
    }

    fn claim_piece(&self) -> Option<(usize, Range<u64>, Instant)> {
        let (mut pieces, mut shared) = (self.pieces.lock(), self.shared.0.lock());
        let mut candidates = Vec::new();
        for (index, piece) in pieces.iter_mut().enumerate() {
            if piece.checksum.is_some() || piece.is_claimed {
                continue;
            }
            let entry = shared.get(&piece.range);
            match entry.and_then(|entry| entry.result) {
                Some((time, checksum)) if time > self.arrival_time => {
                    piece.checksum = Some(checksum);
                }
                _ => candidates.push((entry.map(|entry| entry.claim_time), index)),
            }
        }
        let (_, index) = candidates.into_iter().min()?;
        let (piece, claim_time) = (&mut pieces[index], Instant::now());
        piece.is_claimed = true;
        let entry = shared.entry(piece.range.clone()).or_insert(Piece {
            claim_time,
            result: None,
        });
        entry.claim_time = claim_time;
        Some((index, piece.range.clone(), claim_time))
    }

    /// The CRC-32 of one of the scan's ranges, if all its pieces were read.
    pub fn get_checksum(&self, range: Range<u64>) -> Option<u32> {
        let mut hasher = crc32fast::Hasher::new();
        let pieces = self.pieces.lock();
        for piece in pieces.iter().filter(|it| range.contains(&it.range.start)) {
            let length = piece.range.end - piece.range.start;
            hasher.combine(&crc32fast::Hasher::new_with_initial_len(
                piece.checksum?,
                length,
            ));
        }
        Some(hasher.finalize())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    const RANGE: Range<u64> = 100..8 * PIECE_BYTES - 100;

    fn start_scan(checksums: &PieceChecksums) -> PieceScan<'_> {
        let arrival_time = Instant::now();
        while Instant::now() == arrival_time {}
        checksums.start_scan([RANGE].into_iter(), arrival_time)
    }

    fn read_piece(scan: &PieceScan<'_>, content: &[u8], read_count: &Cell<usize>) -> bool {
        let compute_checksum = |range: Range<u64>| {
            read_count.set(read_count.get() + 1);
            Ok::<_, ()>(crc32fast::hash(
                &content[range.start as usize..range.end as usize],
            ))
        };
        scan.read_next_piece(compute_checksum).unwrap()
    }

    #[test]
    fn later_query_shares_only_the_reads_after_its_arrival() {
        let (checksums, read_count) = (PieceChecksums::default(), Cell::new(0));
        let mut content = vec![b'x'; RANGE.end as usize];
        let first = start_scan(&checksums);
        for _ in 0..3 {
            read_piece(&first, &content, &read_count);
        }
        content[200] = b'y';
        let second = start_scan(&checksums);
        while read_piece(&first, &content, &read_count) | read_piece(&second, &content, &read_count)
        {
        }
        assert_eq!(read_count.get(), 3 + 8);
        let expected = crc32fast::hash(&content[RANGE.start as usize..]);
        assert_eq!(second.get_checksum(RANGE), Some(expected));
    }

    #[test]
    fn query_does_not_wait_for_the_unfinished_read_of_another() {
        let (checksums, read_count) = (PieceChecksums::default(), Cell::new(0));
        let content = vec![b'x'; RANGE.end as usize];
        let [first, second] = [(); 2].map(|()| start_scan(&checksums));
        assert_eq!(first.read_next_piece(|_| Err(())), Err(()));
        while read_piece(&second, &content, &read_count) {}
        assert_eq!(read_count.get(), 8);
        assert!(first.get_checksum(RANGE).is_none() && second.get_checksum(RANGE).is_some());
    }
}
