//! jemalloc, set up to return a query's memory to the host within seconds, even if the agent is then idle.
//! With 32 arenas, a network thread seldom shares a lock with a thread of low priority.
//! journal/allocator.md compares it with glibc's allocator and mimalloc.

#![expect(
    unsafe_code,
    reason = "jemalloc is configured through an exported symbol and a C function"
)]

use std::ffi::CString;
use std::ptr::null_mut;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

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
