//! The decoders that can only start at the beginning of a file: xz and bzip2.

use super::input::FileRange;
use super::memory::{OVERHEAD_BYTES, UNRESERVED_BYTES, reserve_decoder_memory};
use super::{Compression, INPUT_BUFFER_LENGTH};
use bzip2::bufread::BzDecoder;
use insitu_memory::Reservation;
use liblzma::bufread::XzDecoder;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::RangeInclusive;

/// The binary logarithms of the window sizes. The largest is enough for `xz -9`.
const WINDOW_LOGS: RangeInclusive<u32> = 21..=27;

pub(super) struct SequentialDecoder {
    decoder: Decoder,
    /// The error that follows the bytes of the last read.
    pending_error: Option<io::Error>,
    compression: Compression,
    input: FileRange,
    decoded_bytes: u64,
    reservation: Option<Reservation>,
}

impl SequentialDecoder {
    pub fn new(compression: Compression, input: FileRange) -> io::Result<SequentialDecoder> {
        Ok(SequentialDecoder {
            decoder: create_decoder(compression, input.clone(), *WINDOW_LOGS.end())?,
            pending_error: None,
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
            self.reservation = Some(reserve_decoder_memory(self.measure_memory())?);
        }
        self.reservation
            .iter()
            .for_each(Reservation::report_progress);
        if let Some(error) = self.pending_error.take() {
            return Err(error);
        }
        let count = match self.decoder.read(buffer) {
            Ok(count) => count,
            // The libraries report damage in the call that has decoded the bytes before it.
            Err(error) => match self.decoder.count_output_bytes() - self.decoded_bytes {
                0 => return Err(error),
                count => {
                    self.pending_error = Some(error);
                    count as usize
                }
            },
        };
        self.decoded_bytes += count as u64;
        Ok(count)
    }
}

enum Decoder {
    Xz(XzDecoder<BufReader<FileRange>>),
    /// The library's decoder for several streams does not count its output.
    Bzip2 {
        /// `None` after the last stream.
        stream: Option<BzDecoder<BufReader<FileRange>>>,
        earlier_bytes: u64,
    },
}

impl Decoder {
    fn count_output_bytes(&self) -> u64 {
        match self {
            Decoder::Xz(decoder) => decoder.total_out(),
            Decoder::Bzip2 {
                stream,
                earlier_bytes,
            } => earlier_bytes + stream.as_ref().map_or(0, BzDecoder::total_out),
        }
    }

    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (stream, earlier_bytes) = match self {
            Decoder::Xz(decoder) => return decoder.read(buffer),
            Decoder::Bzip2 {
                stream,
                earlier_bytes,
            } => (stream, earlier_bytes),
        };
        while let Some(decoder) = stream.as_mut().filter(|_| !buffer.is_empty()) {
            if let count @ 1.. = decoder.read(buffer)? {
                return Ok(count);
            }
            let has_next_stream = !decoder.get_mut().fill_buf()?.is_empty();
            *earlier_bytes += decoder.total_out();
            let finished = stream.take().filter(|_| has_next_stream);
            *stream = finished.map(|decoder| BzDecoder::new(decoder.into_inner()));
        }
        Ok(0)
    }
}

/// The decoder fails on a file whose window is larger than `1 << max_window_log`.
fn create_decoder(
    compression: Compression,
    input: FileRange,
    max_window_log: u32,
) -> io::Result<Decoder> {
    let input = BufReader::with_capacity(INPUT_BUFFER_LENGTH, input);
    Ok(match compression {
        Compression::Xz => {
            use liblzma::stream::{CONCATENATED, Stream};
            let max_bytes = (1 << max_window_log) + OVERHEAD_BYTES;
            let stream = Stream::new_stream_decoder(max_bytes, CONCATENATED)?;
            Decoder::Xz(XzDecoder::new_stream(input, stream))
        }
        Compression::Bzip2 => Decoder::Bzip2 {
            stream: Some(BzDecoder::new(input)),
            earlier_bytes: 0,
        },
        Compression::Gzip | Compression::Zstd => {
            unreachable!("gzip and zstd have decoders with checkpoints")
        }
    })
}
