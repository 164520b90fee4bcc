//! jemalloc, set up to return a query's memory to the host within seconds, even if the agent is then idle.
//! With 32 arenas, a network thread seldom shares a lock with a thread of low priority.
//! journal/allocator.md compares it with glibc's allocator and mimalloc.

#![expect(unsafe_code, reason = "jemalloc is configured through an exported symbol and a C function")]

use std::ptr::null_mut;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

// SAFETY: jemalloc declares this symbol as a pointer to a NUL-terminated string, and defines it only weakly.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 =
    &c"background_thread:true,max_background_threads:1,dirty_decay_ms:1000,muzzy_decay_ms:0,narenas:32"
        .to_bytes_with_nul()[0];

/// Returns all freed pages to the host now, instead of within the decay time.
pub fn purge_freed_pages() {
    // SAFETY: the name is NUL-terminated, and this control reads and writes no value. Arena 4096 means all.
    unsafe {
        tikv_jemalloc_sys::mallctl(c"arena.4096.purge".as_ptr(), null_mut(), null_mut(), null_mut(), 0)
    };
}
