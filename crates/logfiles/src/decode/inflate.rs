//! A safe wrapper of zlib-rs's C-style interface.
//!
//! The safe interfaces of zlib-rs and flate2 neither report the bit position of a block boundary nor resume at
//! one. This is the crate's only unsafe code.
#![allow(unsafe_code)]

use libz_rs_sys as zlib;
use std::ffi::{CStr, c_int, c_uint};
use std::io;

/// How far back deflate data can refer.
pub(super) const WINDOW_LENGTH: usize = 1 << 15;
const GZIP_WINDOW_BITS: c_int = 16 + 15;
const RAW_WINDOW_BITS: c_int = -15;
/// The parts of a stream's `data_type`.
const UNUSED_BITS_MASK: c_int = 63;
const IN_LAST_BLOCK: c_int = 64;
const AT_BLOCK_BOUNDARY: c_int = 128;
const AFTER_BLOCK_HEADER: c_int = 256;

/// Deflate data from a bit on.
#[derive(Clone, Copy)]
pub(super) struct Bits<'a> {
    pub bytes: &'a [u8],
    /// From 0 to 7, in the first byte.
    pub bit_index: u32,
}

/// Invariant: the stream is initialised, and its buffer pointers are used only within [`Inflater::run`].
pub(super) struct Inflater(Box<zlib::z_stream>);

// SAFETY: the stream owns the state that it points to, and nothing in that state is bound to a thread.
unsafe impl Send for Inflater {}

pub(super) struct Progress {
    pub consumed: usize,
    pub produced: usize,
    pub stop: Stop,
}

pub(super) enum Stop {
    /// The input or the output is used up.
    Buffer,
    /// The next block starts with this many of the last consumed bits.
    Block {
        unused_bit_count: u64,
    },
    /// The end of the gzip member, or of its deflate data after [`Inflater::resume`].
    End,
    Invalid(String),
}

impl Inflater {
    /// An inflater at the start of a gzip member.
    pub fn new() -> io::Result<Inflater> {
        let mut stream = Box::<zlib::z_stream>::default();
        let size = size_of::<zlib::z_stream>() as c_int;
        // SAFETY: the stream is valid, has the default allocator, and keeps its address in the box.
        match unsafe {
            zlib::inflateInit2_(&mut *stream, GZIP_WINDOW_BITS, zlib::zlibVersion(), size)
        } {
            zlib::Z_OK => Ok(Inflater(stream)),
            _ => Err(rustix::io::Errno::NOMEM.into()),
        }
    }

    pub fn start_member(&mut self) {
        // SAFETY: the stream is initialised.
        unsafe { zlib::inflateReset2(&mut *self.0, GZIP_WINDOW_BITS) };
    }

    /// Continues after the content `window` at `position`, of which it takes the first byte. That is the start of a block,
    /// or else of a symbol in the block that starts with `block_header`.
    pub fn resume(
        &mut self,
        position: Bits<'_>,
        block_header: Option<Bits<'_>>,
        window: &[u8],
    ) -> io::Result<()> {
        // SAFETY: the stream is initialised, and `window` is valid for its length and is copied.
        unsafe {
            zlib::inflateReset2(&mut *self.0, RAW_WINDOW_BITS);
            zlib::inflateSetDictionary(&mut *self.0, window.as_ptr(), window.len() as c_uint);
        }
        if let Some(header) = block_header {
            self.replace_bits(header)?;
            self.run(&header.bytes[1..], &mut [0], zlib::Z_TREES);
            if self.0.data_type & AFTER_BLOCK_HEADER == 0 {
                return Err(io::ErrorKind::InvalidData.into());
            }
        }
        self.replace_bits(position)
    }

    /// Discards the bits that were read ahead, and supplies the rest of the first byte of `bits`.
    fn replace_bits(&mut self, Bits { bytes, bit_index }: Bits<'_>) -> io::Result<()> {
        let first_byte = bytes.first().ok_or(io::ErrorKind::UnexpectedEof)?;
        // SAFETY: the stream is initialised.
        unsafe {
            zlib::inflatePrime(&mut *self.0, -1, 0);
            zlib::inflatePrime(
                &mut *self.0,
                8 - bit_index as c_int,
                c_int::from(first_byte >> bit_index),
            );
        }
        Ok(())
    }

    /// After a call that filled its output and left some input: with how many of the last consumed bits the next symbol
    /// starts. `None` unless the output ended between two symbols of a compressed block.
    pub fn find_symbol_start(&self) -> Option<u64> {
        // SAFETY: the stream is initialised, and the call only compares its buffer pointers with null.
        let mark = u64::try_from(unsafe { zlib::inflateMark(&*self.0) }).ok()?;
        let (symbol_bit_count, written_length) = (mark >> 16, mark & 0xffff);
        (symbol_bit_count > 0 && written_length == 0)
            .then_some(symbol_bit_count + (self.0.data_type & UNUSED_BITS_MASK) as u64)
    }

    /// The content that the next block can refer to.
    pub fn get_window(&mut self) -> Vec<u8> {
        let mut window = vec![0; WINDOW_LENGTH];
        let mut length: c_uint = 0;
        // SAFETY: the stream is initialised, and `window` has room for the largest dictionary.
        unsafe { zlib::inflateGetDictionary(&*self.0, window.as_mut_ptr(), &mut length) };
        window.truncate(length as usize);
        window
    }

    pub fn inflate(&mut self, input: &[u8], output: &mut [u8], stops_at_blocks: bool) -> Progress {
        let flush = if stops_at_blocks {
            zlib::Z_BLOCK
        } else {
            zlib::Z_NO_FLUSH
        };
        self.run(input, output, flush)
    }

    fn run(&mut self, input: &[u8], output: &mut [u8], flush: c_int) -> Progress {
        let stream = &mut *self.0;
        let [input_length, output_length] =
            [input.len(), output.len()].map(|length| length.min(1 << 30));
        (stream.next_in, stream.avail_in) = (input.as_ptr(), input_length as c_uint);
        (stream.next_out, stream.avail_out) = (output.as_mut_ptr(), output_length as c_uint);
        // SAFETY: the stream is initialised, and both buffers are valid for the lengths that were just set.
        let stop = match unsafe { zlib::inflate(stream, flush) } {
            zlib::Z_STREAM_END => Stop::End,
            zlib::Z_OK
                if stream.data_type & (AT_BLOCK_BOUNDARY | IN_LAST_BLOCK) == AT_BLOCK_BOUNDARY =>
            {
                Stop::Block {
                    unused_bit_count: (stream.data_type & UNUSED_BITS_MASK) as u64,
                }
            }
            zlib::Z_OK | zlib::Z_BUF_ERROR => Stop::Buffer,
            code if stream.msg.is_null() => Stop::Invalid(format!("zlib error {code}")),
            // SAFETY: a message that is not null is a static C string.
            _ => Stop::Invalid(
                unsafe { CStr::from_ptr(stream.msg) }
                    .to_string_lossy()
                    .into_owned(),
            ),
        };
        let consumed = input_length - stream.avail_in as usize;
        Progress {
            consumed,
            produced: output_length - stream.avail_out as usize,
            stop,
        }
    }
}

impl Drop for Inflater {
    fn drop(&mut self) {
        // SAFETY: the stream is initialised, and is not used again.
        unsafe { zlib::inflateEnd(&mut *self.0) };
    }
}
