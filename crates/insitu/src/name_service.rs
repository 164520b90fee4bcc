//! Keeps a statically linked binary from loading the host's name service modules.
//!
//! A static glibc opens each module that /etc/nsswitch.conf names with `dlopen`, and the host's libc with it,
//! which crashes unless both are the same release. The modules `files` and `dns` are built in since glibc 2.34.
//! journal/design/static-binary.md has the alternatives.

#![expect(unsafe_code, reason = "glibc is configured through a C function")]

use std::ffi::{c_char, c_int};

unsafe extern "C" {
    /// Declared in nss.h. Replaces the line of `database` in /etc/nsswitch.conf for this process.
    fn __nss_configure_lookup(database: *const c_char, modules: *const c_char) -> c_int;
}

/// Resolves host names from /etc/hosts and DNS, and the home directory from /etc/passwd. Call it before any
/// other thread starts.
pub fn select_built_in_modules() {
    for (database, modules) in [(c"hosts", c"files dns"), (c"passwd", c"files")] {
        // SAFETY: both arguments are NUL-terminated, and no other thread can be in a lookup.
        let result = unsafe { __nss_configure_lookup(database.as_ptr(), modules.as_ptr()) };
        assert_eq!(result, 0, "glibc rejects {modules:?} for {database:?}");
    }
}
