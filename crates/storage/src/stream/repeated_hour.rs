//! Dates a file that starts in the hour that daylight saving repeats.
//!
//! The parser takes the first pass, and learns of the second from a step back. A file that a rotation starts in the
//! second pass has no such step, so the modification time of the previous file decides.

use crate::content::Content;
use crate::index::SegmentSet;
use crate::scan_cache::Head;
use insitu_formats::Micros;
use insitu_logfiles::Stream;
use insitu_model::store::Work;
use insitu_query::time::SECOND;
use std::sync::Arc;

/// Sets `starts_in_second_pass` of `content`, a file of `stream`, and reads `head` again if it does.
pub fn choose_pass(
    content: &mut Content,
    head: &mut Head,
    stream: &Stream,
    segments: &SegmentSet,
    work: &Arc<Work>,
) {
    let Some(first) = head.first_time.filter(|_| !head.is_date_assumed) else {
        return;
    };
    let Some(second) = content.format.find_second_pass(first) else {
        return;
    };
    let generation = &content.generation;
    // A compressor may set the modification time a little after the rotation.
    let is_rotation = |modified: Micros| {
        modified <= generation.modified && modified.abs_diff(second) < (second - first) as u64 / 2
    };
    let follows_rotation = generation.write_history.get_write_time(0) >= second - SECOND
        && (stream.generations.iter())
            .any(|other| other.id != generation.id && is_rotation(other.modified));
    // The index remembers the choice after the previous file is deleted.
    let mut extents = segments.get_extents(generation.id).iter();
    if !follows_rotation && !extents.any(|extent| extent.chunk.start.state.starts_in_second_pass) {
        return;
    }
    content.starts_in_second_pass = true;
    // A timestamp that states its zone does not move. A read error becomes a gap when the file is scanned.
    match Head::read(content, work) {
        Ok(moved) if moved.first_time == Some(second) => *head = moved,
        _ => content.starts_in_second_pass = false,
    }
}
