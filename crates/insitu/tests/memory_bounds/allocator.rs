//! The agent's allocator with a count of the live bytes, whose peak another process can read.

#![expect(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]

use insitu::WatchedAllocator;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

/// A thread adds its changes to the total once they are this large.
const BATCH_BYTES: isize = 4 << 10;

static LIVE_BYTES: AtomicIsize = AtomicIsize::new(0);
static PEAK_MEBIBYTES: AtomicIsize = AtomicIsize::new(0);
/// Its length is the peak in MiB.
static PEAK_FILE: OnceLock<File> = OnceLock::new();

thread_local! {
    static UNCOUNTED_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

// SAFETY: each method passes its arguments on, and `count_change` neither allocates nor panics.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_change(layout.size() as isize);
        // SAFETY: the caller's guarantees are the same.
        unsafe { WatchedAllocator.alloc(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count_change(new_size as isize - layout.size() as isize);
        // SAFETY: the caller's guarantees are the same.
        unsafe { WatchedAllocator.realloc(block, layout, new_size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count_change(-(layout.size() as isize));
        // SAFETY: the caller's guarantees are the same.
        unsafe { WatchedAllocator.dealloc(block, layout) }
    }
}

fn count_change(byte_count: isize) {
    let change = UNCOUNTED_BYTES.take() + byte_count;
    if change.abs() < BATCH_BYTES {
        return UNCOUNTED_BYTES.set(change);
    }
    let mebibytes = (LIVE_BYTES.fetch_add(change, Relaxed) + change) >> 20;
    if mebibytes > PEAK_MEBIBYTES.fetch_max(mebibytes, Relaxed)
        && let Some(file) = PEAK_FILE.get()
    {
        file.write_at(&[0], mebibytes as u64 - 1).ok();
    }
}

/// Keeps the peak of this process in `directory`, for [`read_peak_mebibytes`].
pub fn record_peak(directory: &Path) {
    let file = File::create(directory.join(std::process::id().to_string())).unwrap();
    PEAK_FILE.set(file).unwrap();
}

pub fn read_peak_mebibytes(directory: &Path, pid: i32) -> u64 {
    std::fs::metadata(directory.join(pid.to_string()))
        .unwrap()
        .len()
}
