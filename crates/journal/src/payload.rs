//! The `NAME=value` bytes of a data object: decompressed, and checked against their hash.

use crate::MAX_LINE_BYTES;
use crate::error::{JournalError, Result};
use crate::header::Header;
use crate::input::{Input, OBJECT_HEADER_BYTES, ObjectType, ReadAt, get_u64};
use crate::jenkins::compute_jenkins_hash;
use siphasher::sip::SipHasher24;
use std::io::Read;

const XZ_FLAG: u8 = 1;
const LZ4_FLAG: u8 = 2;
const ZSTD_FLAG: u8 = 4;
/// journald's dictionary has 1 MiB, and had 8 MiB in its first releases.
const MAX_XZ_MEMORY_BYTES: u64 = 10 << 20;
const INVALID_COMPRESSION: JournalError = JournalError::Damaged("a value cannot be decompressed");

#[derive(Default)]
pub(crate) struct PayloadReader {
    zstd: Option<zstd::bulk::Decompressor<'static>>,
    decompressed: Vec<u8>,
}

fn check_length(length: u64) -> Result<usize> {
    match length <= MAX_LINE_BYTES as u64 {
        true => Ok(length as usize),
        false => Err(JournalError::TooLarge),
    }
}

impl PayloadReader {
    /// Of the data object at `offset`.
    #[inline]
    pub fn read_payload<'a>(
        &'a mut self,
        (file, input): (&dyn ReadAt, &'a mut Input),
        header: &Header,
        offset: u64,
    ) -> Result<&'a [u8]> {
        let payload_start = if header.is_compact { 72 } else { 64 };
        let expected = (ObjectType::Data, payload_start);
        let size = input.read_object_size(file, offset, expected, header.get_arena())?;
        let object = input.read_bytes(file, offset, check_length(size)?)?;
        let payload = match object[1] {
            0 => &object[payload_start..],
            flags => self.decompress(flags, &object[payload_start..])?,
        };
        let hash = match header.has_keyed_hashes {
            true => SipHasher24::new_with_key(&header.file_id).hash(payload),
            false => compute_jenkins_hash(payload),
        };
        match hash == get_u64(object, OBJECT_HEADER_BYTES) {
            true => Ok(payload),
            false => Err(JournalError::Damaged("a value does not match its hash")),
        }
    }

    #[inline(never)]
    fn decompress(&mut self, flags: u8, bytes: &[u8]) -> Result<&[u8]> {
        let output = &mut self.decompressed;
        output.clear();
        match flags {
            XZ_FLAG => {
                let stream = liblzma::stream::Stream::new_stream_decoder(MAX_XZ_MEMORY_BYTES, 0);
                let stream = stream.map_err(std::io::Error::from)?;
                let decoder = liblzma::bufread::XzDecoder::new_stream(bytes, stream);
                let result = decoder.take(MAX_LINE_BYTES as u64 + 1).read_to_end(output);
                check_length(result.or(Err(INVALID_COMPRESSION))? as u64)?;
            }
            LZ4_FLAG => {
                let (length, block) = bytes.split_first_chunk().ok_or(INVALID_COMPRESSION)?;
                output.resize(check_length(u64::from_le_bytes(*length))?, 0);
                lz4_flex::block::decompress_into(block, output).or(Err(INVALID_COMPRESSION))?;
            }
            ZSTD_FLAG => {
                let length = zstd::zstd_safe::get_frame_content_size(bytes)
                    .ok()
                    .flatten();
                output.reserve(check_length(length.ok_or(INVALID_COMPRESSION)?)?);
                let decoder = match &mut self.zstd {
                    Some(decoder) => decoder,
                    None => self.zstd.insert(zstd::bulk::Decompressor::new()?),
                };
                (decoder.decompress_to_buffer(bytes, output)).or(Err(INVALID_COMPRESSION))?;
            }
            _ => return Err(JournalError::Damaged("a value has unknown flags")),
        }
        Ok(output)
    }
}
