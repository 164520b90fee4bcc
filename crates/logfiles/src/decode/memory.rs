//! Reserves the memory of the zstd and xz decoders, each of which keeps a window of up to 128 MiB.

use insitu_memory::{MemoryPool, Purpose, Reservation};
use insitu_scheduler::get_current_work;
use rustix::io::Errno;
use std::io;

/// What a decoder needs beside its window.
pub(super) const OVERHEAD_BYTES: u64 = 1 << 20;
/// A window's pages become resident only as it fills, so a decoder needs no reservation for this much content.
pub(super) const UNRESERVED_BYTES: u64 = 1 << 20;

/// Waits for `byte_count`. Fails with `ECANCELED` if the thread's work is cancelled.
pub(super) fn reserve_decoder_memory(byte_count: u64) -> io::Result<Reservation> {
    let budget = MemoryPool::get_process_pool().get_budget(Purpose::Decoder);
    let reservation = budget.reserve_blocking(byte_count, &get_current_work().unwrap_or_default());
    reservation.ok_or_else(|| Errno::CANCELED.into())
}
