//! jemalloc, set up to return a query's memory to the host within seconds, even if the agent is then idle.
//! With 32 arenas, a network thread seldom shares a lock with a thread of low priority.
//! journal/design/allocator.md compares it with glibc's allocator and mimalloc.

#![expect(
    unsafe_code,
    reason = "jemalloc is configured through an exported symbol and a C function, and `GlobalAlloc` is an unsafe trait"
)]

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::CString;
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::Thread;
use tikv_jemallocator::Jemalloc;

/// Smaller blocks are not counted, so that they cost only a comparison. Whatever holds many of them has a large table too.
const MIN_COUNTED_BYTES: usize = 32 << 10;
const WAKEUP_INTERVAL_BYTES: usize = 4 << 20;

static COUNTED_BYTES: AtomicUsize = AtomicUsize::new(0);
static WATCHING_THREAD: OnceLock<Thread> = OnceLock::new();

/// jemalloc, which also wakes the thread that purges it. An agent needs it as the global allocator.
pub struct WatchedAllocator;

// SAFETY: each method passes its arguments on to jemalloc, and `count_allocation` neither allocates nor panics.
unsafe impl GlobalAlloc for WatchedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_allocation(layout.size());
        // SAFETY: the caller's guarantees are the same.
        unsafe { Jemalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count_allocation(layout.size());
        // SAFETY: the caller's guarantees are the same.
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count_allocation(new_size.saturating_sub(layout.size()));
        // SAFETY: the caller's guarantees are the same.
        unsafe { Jemalloc.realloc(block, layout, new_size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's guarantees are the same.
        unsafe { Jemalloc.dealloc(block, layout) }
    }
}

#[inline]
fn count_allocation(byte_count: usize) {
    if byte_count >= MIN_COUNTED_BYTES
        && COUNTED_BYTES.fetch_add(byte_count, Relaxed) % WAKEUP_INTERVAL_BYTES + byte_count
            >= WAKEUP_INTERVAL_BYTES
        && let Some(thread) = WATCHING_THREAD.get()
    {
        thread.unpark();
    }
}

/// Unparks `thread` whenever the process has allocated another 4 MiB in large blocks. Only the first call has an effect.
pub fn watch_allocations(thread: Thread) {
    WATCHING_THREAD.get_or_init(|| thread);
}

// SAFETY: jemalloc declares this symbol as a pointer to a NUL-terminated string, and defines it only weakly.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 =
    &c"background_thread:true,max_background_threads:1,dirty_decay_ms:5000,muzzy_decay_ms:0,narenas:32"
        .to_bytes_with_nul()[0];

/// The values in [`OPTIONS`].
const ARENA_COUNT: usize = 32;
const DECAY_MS: isize = 5_000;
/// The smallest dictionary of an xz preset.
#[cfg(target_env = "gnu")]
const MMAP_THRESHOLD_BYTES: i32 = 256 << 10;

/// Makes glibc return each large block to the host when it is freed. The C decoders allocate their windows there, and
/// by default each thread's arena would keep the largest that it has had. Call it before any other thread starts.
#[cfg(target_env = "gnu")]
pub fn set_mmap_threshold() {
    // SAFETY: `mallopt` takes two integers, and no other thread is in `malloc`.
    unsafe { libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES) };
}

/// Sets whether freed pages return to the host at once, instead of within the decay time.
pub fn set_immediate_purge(is_enabled: bool) {
    let mut decay_ms = if is_enabled { 0 } else { DECAY_MS };
    // The extra arena holds huge allocations. One that does not exist yet fails, and later takes the default.
    let arenas = (0..=ARENA_COUNT).map(|index| format!("arena.{index}"));
    for prefix in std::iter::once("arenas".into()).chain(arenas) {
        let name = CString::new(prefix + ".dirty_decay_ms").expect("the name has no NUL");
        let value = (&raw mut decay_ms).cast();
        // SAFETY: the name is NUL-terminated, and this control takes an `ssize_t`.
        unsafe {
            tikv_jemalloc_sys::mallctl(
                name.as_ptr(),
                null_mut(),
                null_mut(),
                value,
                size_of::<isize>(),
            )
        };
    }
}
