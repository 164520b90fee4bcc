//! zstd with one context for each thread and direction. A new context runs `cpuid`, which traps in a virtual machine
//! and takes longer than compressing a node's lines.

use crate::WireError;
use std::cell::RefCell;
use zstd::bulk::{Compressor, Decompressor};

const LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn compress(bytes: &[u8]) -> Vec<u8> {
    let result = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(bytes));
    result.expect("the output has the size of zstd's bound")
}

/// Fails if the content is longer than `max_length`.
pub fn decompress(bytes: &[u8], max_length: usize) -> Result<Vec<u8>, WireError> {
    let result =
        DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(bytes, max_length));
    result.map_err(|_| WireError::Malformed)
}
