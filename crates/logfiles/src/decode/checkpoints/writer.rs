//! Writes a file of checkpoints: takes a dictionary from the first ones, and omits those that exceed the size budget.

use super::{
    Checkpoint, CheckpointFile, Checkpoints, RECORD_LENGTH_BIT_COUNT, SLOT_LENGTH, SPACING,
    compute_footer_checksum, compute_record_checksum, encode_integers,
};
use crate::cache::create_temporary_file;
use crate::decode::input::get_table_length;
use parking_lot::Mutex;
use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use tempfile::NamedTempFile;
use zstd::bulk::Compressor;

/// The content bytes that pay for one byte of the file, which so stays just under 0.5% of the content.
const BUDGET_DIVISOR: u64 = 210;
/// At this distance, in units of [`SPACING`], a checkpoint is stored whatever the budget.
const MAX_BUDGETED_DISTANCE: u64 = 4;
/// A file with a longer distance between checkpoints, in units of [`SPACING`], is not worth reading in parallel.
const MAX_DENSE_DISTANCE: usize = 16;
/// The dictionary is taken from this many checkpoints.
const SAMPLE_COUNT: usize = 8;
/// Each fetch reads the dictionary.
const MAX_DICTIONARY_LENGTH: u64 = 16 << 10;
/// The archive's bytes that pay for one byte of the dictionary.
const DICTIONARY_DIVISOR: u64 = 256;
const DICTIONARY_COMPRESSION_LEVEL: i32 = 5;

/// Writes checkpoints to a temporary file, which only [`CheckpointWriter::finish`] makes visible.
pub(in crate::decode) struct CheckpointWriter {
    target: CheckpointFile,
    /// The first checkpoints, which wait for the dictionary.
    samples: Vec<Checkpoint>,
    /// Created after the samples, since most readers stop before.
    output: Option<Output>,
    /// A failed write must not fail the read that records the checkpoints, so it is kept for `finish`.
    result: io::Result<()>,
    /// The slot after that of the last appended checkpoint.
    next_slot_index: u64,
    file_size: u64,
    /// The decoder's input appends to it.
    pub checksums: Arc<Mutex<Vec<u8>>>,
}

struct Output {
    file: BufWriter<NamedTempFile>,
    dictionary: Vec<u8>,
    compressor: Compressor<'static>,
    slots: Vec<[u64; 2]>,
    records_length: u64,
    /// The size that the file would have after one more record like the last. Of the dictionary, it has the share that
    /// the position has of the archive.
    projected_size: u64,
}

impl CheckpointWriter {
    pub fn new(target: CheckpointFile, file_size: u64) -> CheckpointWriter {
        CheckpointWriter {
            target,
            samples: Vec::new(),
            output: None,
            result: Ok(()),
            next_slot_index: 1,
            file_size,
            checksums: Arc::default(),
        }
    }

    pub fn is_due(&self, content_offset: u64) -> bool {
        self.result.is_ok()
            && content_offset / SPACING >= self.next_slot_index
            && (self.output.as_ref()).is_none_or(|output| output.is_affordable(content_offset))
    }

    pub fn append(&mut self, checkpoint: Checkpoint) {
        self.next_slot_index = checkpoint.content_offset / SPACING + 1;
        if let Some(output) = &mut self.output {
            self.result = output.write_record(&checkpoint, &self.target, self.file_size);
            return;
        }
        // Only packed windows resemble each other enough for a dictionary.
        let is_sample = checkpoint.packing.is_some();
        self.samples.push(checkpoint);
        if !is_sample || self.samples.len() == SAMPLE_COUNT {
            self.result = (self.create_output()).map(|output| self.output = Some(output));
        }
    }

    pub fn finish(mut self, content_length: u64) -> io::Result<Checkpoints> {
        std::mem::replace(&mut self.result, Ok(()))?;
        let mut output = (self.output.take()).map_or_else(|| self.create_output(), Ok)?;
        output.repeat_last_slot(content_length / SPACING + 1);
        let mut checksums = std::mem::take(&mut *self.checksums.lock());
        checksums.resize(get_table_length(self.file_size) as usize, 0);
        let dictionary_length = output.dictionary.len() as u64;
        let dictionary_end = output.records_length + dictionary_length;
        let checksum = compute_footer_checksum(self.target.key, dictionary_length, dictionary_end);
        let slots = output.slots.iter().copied().flat_map(encode_integers);
        let footer = encode_integers([checksum, dictionary_length]);
        let tail = [output.dictionary, checksums, slots.collect(), footer].concat();
        self.target.quota.take(tail.len())?;
        output.file.write_all(&tail)?;
        output.file.into_inner()?.persist(&self.target.path)?;
        let mut runs = output.slots.chunk_by(PartialEq::eq);
        Ok(match runs.all(|run| run.len() <= MAX_DENSE_DISTANCE) {
            true => Checkpoints::Dense,
            false => Checkpoints::Sparse,
        })
    }

    fn create_output(&mut self) -> io::Result<Output> {
        let samples = std::mem::take(&mut self.samples);
        let dictionary = create_dictionary(&samples, self.file_size);
        let level = match dictionary.is_empty() {
            true => zstd::DEFAULT_COMPRESSION_LEVEL,
            false => DICTIONARY_COMPRESSION_LEVEL,
        };
        let mut output = Output {
            file: BufWriter::new(create_temporary_file(&self.target.path)?),
            compressor: Compressor::with_dictionary(level, &dictionary)?,
            dictionary,
            slots: vec![[0; 2]],
            records_length: 0,
            projected_size: 0,
        };
        for checkpoint in &samples {
            if output.is_affordable(checkpoint.content_offset) {
                output.write_record(checkpoint, &self.target, self.file_size)?;
            }
        }
        Ok(output)
    }
}

/// The start of the packed windows of `samples`. A trained dictionary gains too little for its time.
fn create_dictionary(samples: &[Checkpoint], file_size: u64) -> Vec<u8> {
    let packed = samples.iter().filter(|sample| sample.packing.is_some());
    // After a NUL, zstd cannot take the content for the magic number of a trained dictionary.
    let bytes = packed.flat_map(|sample| [0].iter().chain(&sample.window));
    let length = MAX_DICTIONARY_LENGTH.min(file_size / DICTIONARY_DIVISOR);
    bytes.take(length as usize).copied().collect()
}

impl Output {
    fn is_affordable(&self, content_offset: u64) -> bool {
        let slot_index = content_offset / SPACING;
        slot_index + 1 >= self.slots.len() as u64 + MAX_BUDGETED_DISTANCE
            || self.projected_size <= slot_index * SPACING / BUDGET_DIVISOR
    }

    fn write_record(
        &mut self,
        checkpoint: &Checkpoint,
        target: &CheckpointFile,
        file_size: u64,
    ) -> io::Result<()> {
        let header = postcard::to_vec(checkpoint).map_err(io::Error::other)?;
        let checksum = compute_record_checksum(target.key, &header, &checkpoint.window);
        let frame = self.compressor.compress(&checkpoint.window)?;
        let record = [&checksum.to_le_bytes()[..], &header, &frame].concat();
        target.quota.take(record.len())?;
        self.file.write_all(&record)?;
        self.repeat_last_slot(checkpoint.content_offset / SPACING);
        let location = self.records_length << RECORD_LENGTH_BIT_COUNT | record.len() as u64;
        self.slots.push([checkpoint.content_offset, location]);
        self.records_length += record.len() as u64;
        let position = checkpoint.bit_offset / 8;
        self.projected_size = self.records_length
            + (record.len() + self.slots.len() * SLOT_LENGTH) as u64
            + get_table_length(position)
            + self.dictionary.len() as u64 * position / file_size;
        Ok(())
    }

    /// Fills the slots without a checkpoint of their own, up to `slot_count`.
    fn repeat_last_slot(&mut self, slot_count: u64) {
        let last = self.slots.last().copied().unwrap_or_default();
        self.slots.resize(slot_count as usize, last);
    }
}
