//! Divides a stream's files into runs, within which file position orders events. docs/reference/files.md has the rule.

use super::ReferenceFile;
use crate::time::Micros;
use anyhow::Result;
use rayon::prelude::*;
use std::collections::VecDeque;

const HEAD_BYTES: u64 = 8 << 10;
const TAIL_BYTES: u64 = 256 << 10;

/// Sets `starts_run` on each of `files`, oldest first, whose first times overlap the last times of the one before.
pub(super) fn mark_runs(files: &mut [ReferenceFile]) -> Result<()> {
    if files.len() < 2 {
        return Ok(());
    }
    let edges: Vec<_> = files
        .par_iter()
        .map(read_edge_times)
        .collect::<Result<_>>()?;
    for (file, [(_, older_end), (newer_start, _)]) in
        files[1..].iter_mut().zip(edges.array_windows())
    {
        file.starts_run = newer_start.is_some() && older_end > newer_start;
    }
    Ok(())
}

/// The earliest time in the file's head, and the latest in its tail.
fn read_edge_times(file: &ReferenceFile) -> Result<(Option<Micros>, Option<Micros>)> {
    let mut head_times = Vec::new();
    let mut tail = VecDeque::new();
    file.visit_events(|event, offset, _| {
        head_times.extend((offset < HEAD_BYTES).then_some(event.time));
        tail.push_back((offset, event.time));
        while tail
            .pop_front_if(|(start, _)| *start + TAIL_BYTES < offset)
            .is_some()
        {}
    })?;
    Ok((
        head_times.into_iter().min(),
        tail.iter().map(|(_, time)| *time).max(),
    ))
}
