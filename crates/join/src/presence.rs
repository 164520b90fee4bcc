//! Sends the tuples of steps that only have to exist as sorted sets of fingerprints, which a relay can unite.
//!
//! ```text
//! set = header  fingerprints
//! ```
//!
//! The header is a [`Header`] in postcard's encoding, and the fingerprints are a [sorted list](crate::sorted_list).
//!
//! Such a tuple's time matters only for its trace's match time, and a count depends only on that time's *cell*: the
//! range between the start of the window, the end of the settled time and the bounds of an aggregate's buckets. So a
//! set has the tuples of one cell, without their times. The newest matches and the first one need exact times, so each
//! node's newest and oldest tuples stay in batches. [`has_exact_times`] tells whether those were enough.

pub mod prefixes;
mod writer;

pub use writer::{PresenceSpec, PresenceWriter};

use crate::sorted_list::{read_sorted_list, write_sorted_list};
use crate::{BatchWriter, DecodeError, JoinResult, scale_hash};
use insitu_model::links::TupleOrigin;
use insitu_model::store::{MAX_RUN_TUPLES, Tuple, TupleRun};
use insitu_query::ids::Rank;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use insitu_query::{Micros, Resolution};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const MALFORMED: DecodeError = DecodeError("presence set");

/// What the tuples of one set have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Class {
    steps: StepMask,
    rank: Rank,
    /// The start of their cell. `None` if their times cannot be a match time.
    cell_start: Option<Micros>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Header {
    class: Class,
    /// Contains the times of the tuples.
    times: Window,
}

/// The distinct fingerprints of one class, once it is sorted.
struct Set {
    times: Window,
    fingerprints: Vec<u64>,
}

/// `fingerprints` ascend.
fn encode_set(class: Class, times: Window, fingerprints: &[u64]) -> Vec<u8> {
    let mut bytes = postcard::to_vec(&Header { class, times }).expect("a vector can grow");
    write_sorted_list(&mut bytes, fingerprints);
    bytes
}

/// The union of those of `sets` that have one class, for each class.
fn decode_sets<'a>(
    sets: impl Iterator<Item = &'a [u8]>,
) -> Result<BTreeMap<Class, Set>, DecodeError> {
    let mut by_class = BTreeMap::new();
    for bytes in sets {
        let (Header { class, times }, mut rest) =
            postcard::take_from_bytes(bytes).map_err(|_| MALFORMED)?;
        let set = by_class.entry(class).or_insert(Set {
            times,
            fingerprints: Vec::new(),
        });
        set.times = set.times.unite(times);
        (set.fingerprints).extend(read_sorted_list(&mut rest).ok_or(MALFORMED)?);
    }
    for set in by_class.values_mut() {
        // The stable sort merges the ascending runs.
        set.fingerprints.sort();
        set.fingerprints.dedup();
    }
    Ok(by_class)
}

/// Replaces `sets`, which are of one partition, with one for each class.
pub fn unite_sets<'a>(sets: impl Iterator<Item = &'a [u8]>) -> Result<Vec<Vec<u8>>, DecodeError> {
    let united = decode_sets(sets)?.into_iter();
    Ok(Vec::from_iter(united.map(|(class, set)| {
        encode_set(class, set.times, &set.fingerprints)
    })))
}

/// What an owner joins in place of some sets.
pub struct ExpandedSets {
    /// One tuple for each trace and class, with a time in its cell.
    pub batches: Vec<Vec<u8>>,
    /// Contains the true and the given time of each tuple that can decide a match time.
    pub inexact_times: Option<Window>,
}

/// `sets` are of partition `index` of `partition_count`.
pub fn expand_sets<'a>(
    sets: impl Iterator<Item = &'a [u8]>,
    index: usize,
    partition_count: usize,
) -> Result<ExpandedSets, DecodeError> {
    let batches = Mutex::new(Vec::new());
    let add_batch = |_, batch| batches.lock().push(batch);
    let writer = BatchWriter::new(partition_count, index..index + 1, 0, &add_batch);
    let mut inexact_times = None::<Window>;
    let mut position = 0;
    for (
        class,
        Set {
            times,
            fingerprints,
        },
    ) in decode_sets(sets)?
    {
        let is_in_partition =
            |&fingerprint: &u64| scale_hash(fingerprint, partition_count) == index;
        if !fingerprints.iter().all(is_in_partition) {
            return Err(MALFORMED);
        }
        if class.cell_start.is_some() {
            inexact_times = Some(inexact_times.map_or(times, |known| known.unite(times)));
        }
        let build_tuple = |&fingerprint: &u64| Tuple {
            fingerprint,
            time: times.since,
            steps: class.steps,
            resolution: Resolution::Microsecond,
            origin: TupleOrigin {
                rank: class.rank,
                is_same_event: false,
            },
        };
        for fingerprints in fingerprints.chunks(MAX_RUN_TUPLES / 2) {
            writer.push_run(&TupleRun {
                stream: writer::UNORDERED_STREAM,
                position,
                tuples: fingerprints.iter().map(build_tuple).collect(),
                groups: Vec::new(),
            });
            position += fingerprints.len() as u64;
        }
    }
    writer.finish();
    Ok(ExpandedSets {
        batches: batches.into_inner(),
        inexact_times,
    })
}

/// Whether the first match time and the newest `limit` winners of `result`, that of all partitions, are those of a join
/// with every tuple's time. Its counts always are.
pub fn has_exact_times(result: &JoinResult, limit: usize) -> bool {
    result.inexact_times.is_none_or(|times| {
        let winners = result.winners.iter().take(limit);
        let mut match_times =
            (winners.map(|winner| winner.match_time)).chain(result.first_match_time);
        match_times.all(|time| !times.contains(time))
    })
}
