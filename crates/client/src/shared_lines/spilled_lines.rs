//! A map from lines to trace IDs in unnamed temporary files, as sorted runs that are merged when they are about equal.

use foldhash::HashMap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;

/// The number of a file, and an offset in it.
pub type LinePosition = [u64; 2];
/// A position, and the offset and the length of its trace's ID in the file of IDs.
type Entry = [u64; 4];

const ENTRY_BYTES: usize = size_of::<Entry>();
/// A lookup reads one block of a run.
const BLOCK_ENTRY_COUNT: usize = 128;

pub struct SpilledLines {
    trace_ids: File,
    /// Each is over twice as long as the next.
    runs: Vec<Run>,
    /// By file. An export moves towards lower offsets, so these save most reads.
    offset_ranges: HashMap<u64, RangeInclusive<u64>>,
}

struct Run {
    file: File,
    entry_count: usize,
    block_starts: Vec<LinePosition>,
}

fn decode_entry(bytes: &[u8; ENTRY_BYTES]) -> Entry {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

impl SpilledLines {
    pub fn new() -> io::Result<SpilledLines> {
        Ok(SpilledLines {
            trace_ids: tempfile::tempfile()?,
            runs: Vec::new(),
            offset_ranges: HashMap::default(),
        })
    }

    /// `lines` has indexes into `trace_ids`. An error leaves the map as it was.
    pub fn insert_lines(
        &mut self,
        lines: &HashMap<LinePosition, usize>,
        trace_ids: &[Box<str>],
    ) -> io::Result<()> {
        let mut end = self.trace_ids.metadata()?.len();
        self.trace_ids
            .write_all_at(trace_ids.concat().as_bytes(), end)?;
        let id_ranges = Vec::from_iter(trace_ids.iter().map(|id| {
            let length = id.len() as u64;
            end += length;
            (end - length, length)
        }));
        let mut entries = Vec::from_iter(lines.iter().map(|(&[file, offset], &index)| {
            [file, offset, id_ranges[index].0, id_ranges[index].1]
        }));
        entries.sort_unstable();
        let mut run = Run::write_entries(entries.into_iter().map(Ok))?;
        let mut kept_runs = &self.runs[..];
        while let Some((last, others)) = kept_runs.split_last()
            && last.entry_count <= 2 * run.entry_count
        {
            (run, kept_runs) = (run.merge_with(last)?, others);
        }
        self.runs.truncate(kept_runs.len());
        self.runs.push(run);
        for &[file, offset] in lines.keys() {
            let range = self.offset_ranges.entry(file).or_insert(offset..=offset);
            *range = offset.min(*range.start())..=offset.max(*range.end());
        }
        Ok(())
    }

    pub fn find_trace_id(&self, position: LinePosition) -> io::Result<Option<String>> {
        let is_in_range = (self.offset_ranges.get(&position[0]))
            .is_some_and(|range| range.contains(&position[1]));
        for run in self.runs.iter().rev().take_while(|_| is_in_range) {
            if let Some([.., start, length]) = run.find_entry(position)? {
                let mut bytes = vec![0; length as usize];
                self.trace_ids.read_exact_at(&mut bytes, start)?;
                return String::from_utf8(bytes).map(Some).map_err(io::Error::other);
            }
        }
        Ok(None)
    }
}

impl Run {
    /// `entries` ascend.
    fn write_entries(entries: impl Iterator<Item = io::Result<Entry>>) -> io::Result<Run> {
        let mut writer = BufWriter::new(tempfile::tempfile()?);
        let (mut entry_count, mut block_starts) = (0, Vec::new());
        for entry in entries {
            let entry = entry?;
            block_starts
                .extend((entry_count % BLOCK_ENTRY_COUNT == 0).then_some([entry[0], entry[1]]));
            writer.write_all(entry.map(u64::to_le_bytes).as_flattened())?;
            entry_count += 1;
        }
        Ok(Run {
            file: writer.into_inner()?,
            entry_count,
            block_starts,
        })
    }

    fn read_entries(&self) -> io::Result<impl Iterator<Item = io::Result<Entry>>> {
        let mut reader = BufReader::new(&self.file);
        reader.rewind()?;
        Ok((0..self.entry_count).map(move |_| {
            let mut bytes = [0; ENTRY_BYTES];
            reader.read_exact(&mut bytes).map(|()| decode_entry(&bytes))
        }))
    }

    fn merge_with(&self, other: &Run) -> io::Result<Run> {
        let (mut left, mut right) = (
            self.read_entries()?.peekable(),
            other.read_entries()?.peekable(),
        );
        Run::write_entries(std::iter::from_fn(|| match (left.peek(), right.peek()) {
            (Some(Ok(left_entry)), Some(Ok(right_entry))) if right_entry < left_entry => {
                right.next()
            }
            _ => left.next().or_else(|| right.next()),
        }))
    }

    fn find_entry(&self, position: LinePosition) -> io::Result<Option<Entry>> {
        let block_index = self
            .block_starts
            .partition_point(|start| *start <= position)
            .saturating_sub(1);
        let first_index = block_index * BLOCK_ENTRY_COUNT;
        let mut block = [[0; ENTRY_BYTES]; BLOCK_ENTRY_COUNT];
        let block = &mut block[..BLOCK_ENTRY_COUNT.min(self.entry_count - first_index)];
        self.file
            .read_exact_at(block.as_flattened_mut(), (first_index * ENTRY_BYTES) as u64)?;
        let index = block.binary_search_by(|bytes| decode_entry(bytes)[..2].cmp(&position));
        Ok(index.ok().map(|index| decode_entry(&block[index])))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl SpilledLines {
        pub fn measure_memory(&self) -> usize {
            let SpilledLines {
                trace_ids: _,
                runs,
                offset_ranges,
            } = self;
            let block_count: usize = runs.iter().map(|run| run.block_starts.capacity()).sum();
            block_count * size_of::<LinePosition>()
                + runs.capacity() * size_of::<Run>()
                + offset_ranges.capacity() * size_of::<(u64, RangeInclusive<u64>)>()
        }
    }

    #[test]
    fn each_line_keeps_its_trace_across_merges() {
        const BATCH_COUNT: u64 = 11;
        let format_id = |offset: u64| format!("trace-{offset}");
        let mut spilled = SpilledLines::new().unwrap();
        for batch in 0..BATCH_COUNT {
            let offsets = (0..300).map(|index| index * BATCH_COUNT + batch);
            let trace_ids = Vec::from_iter(offsets.clone().map(|offset| format_id(offset).into()));
            let lines = offsets
                .map(|offset| [offset % 2, offset])
                .zip(0..)
                .collect();
            spilled.insert_lines(&lines, &trace_ids).unwrap();
        }
        assert!((2..=4).contains(&spilled.runs.len()));
        for offset in 0..300 * BATCH_COUNT {
            let found = [offset % 2, 1 - offset % 2]
                .map(|file| spilled.find_trace_id([file, offset]).unwrap());
            assert_eq!(found, [Some(format_id(offset)), None]);
        }
    }
}
