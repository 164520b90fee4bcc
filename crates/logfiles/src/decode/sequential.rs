//! The decoders that can only start at the beginning of a file: xz and bzip2.

use super::memory::{DECODER_MEMORY, OVERHEAD_BYTES, Reservation, UNRESERVED_BYTES};
use super::{Compression, INPUT_BUFFER_LENGTH};
use crate::file::FileRange;
use std::io::{self, BufReader, Read};
use std::ops::RangeInclusive;

/// The binary logarithms of the window sizes. The largest is enough for `xz -9`.
const WINDOW_LOGS: RangeInclusive<u32> = 21..=27;

pub(super) struct SequentialDecoder {
    decoder: Box<dyn Read + Send>,
    compression: Compression,
    input: FileRange,
    decoded_bytes: u64,
    reservation: Option<Reservation>,
}

impl SequentialDecoder {
    pub fn new(compression: Compression, input: FileRange) -> io::Result<SequentialDecoder> {
        Ok(SequentialDecoder {
            decoder: create_decoder(compression, input.clone(), *WINDOW_LOGS.end())?,
            compression,
            input,
            decoded_bytes: 0,
            reservation: None,
        })
    }

    /// The memory for the smallest window with which the library starts to decode the file.
    fn measure_memory(&self) -> u64 {
        let is_enough = |window_log: &u32| {
            let decoder = create_decoder(self.compression, self.input.clone(), *window_log);
            decoder.is_ok_and(|mut decoder| decoder.read(&mut [0]).is_ok())
        };
        let window_log = WINDOW_LOGS.into_iter().find(is_enough);
        (1 << window_log.unwrap_or(*WINDOW_LOGS.end())) + OVERHEAD_BYTES
    }
}

impl Read for SequentialDecoder {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.reservation.is_none() && self.decoded_bytes >= UNRESERVED_BYTES {
            self.reservation = Some(DECODER_MEMORY.reserve_bytes(self.measure_memory())?);
        }
        self.reservation.iter().for_each(Reservation::mark_used);
        let count = self.decoder.read(buffer)?;
        self.decoded_bytes += count as u64;
        Ok(count)
    }
}

/// The decoder fails on a file whose window is larger than `1 << max_window_log`.
fn create_decoder(
    compression: Compression,
    input: FileRange,
    max_window_log: u32,
) -> io::Result<Box<dyn Read + Send>> {
    let input = BufReader::with_capacity(INPUT_BUFFER_LENGTH, input);
    Ok(match compression {
        Compression::Xz => {
            use liblzma::stream::{CONCATENATED, Stream};
            let max_bytes = (1 << max_window_log) + OVERHEAD_BYTES;
            let stream = Stream::new_stream_decoder(max_bytes, CONCATENATED)?;
            Box::new(liblzma::bufread::XzDecoder::new_stream(input, stream))
        }
        Compression::Bzip2 => Box::new(bzip2::bufread::MultiBzDecoder::new(input)),
        Compression::Gzip | Compression::Zstd => {
            unreachable!("gzip and zstd have decoders with checkpoints")
        }
    })
}
