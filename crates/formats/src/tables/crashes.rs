//! The first lines that runtimes, the C library and shells print when a process or a thread ends abnormally.

use super::layouts::{Row, create_level_row};
use crate::Level::{Error, Fatal};

/// From the start of a line, or of a message without a level. `Fatal` means that the process ends.
pub const CRASH_ROWS: &[Row] = &[
    // Go.
    create_level_row(Fatal, "panic:"),
    create_level_row(Fatal, "fatal error:"),
    create_level_row(Fatal, "SIGABRT: abort {:end}"),
    create_level_row(Fatal, "SIGSEGV: segmentation violation {:end}"),
    create_level_row(Fatal, "SIGBUS: bus error {:end}"),
    create_level_row(Fatal, "SIGILL: illegal instruction {:end}"),
    create_level_row(Fatal, "SIGFPE: floating-point exception {:end}"),
    create_level_row(Fatal, "SIGTRAP: trace trap {:end}"),
    create_level_row(Fatal, "SIGQUIT: quit {:end}"),
    create_level_row(Fatal, "unexpected fault address"),
    create_level_row(Fatal, "runtime: goroutine stack exceeds"),
    create_level_row(Fatal, "runtime: out of memory:"),
    create_level_row(Error, "http: panic serving"),
    // The JVM, and Python's threads.
    create_level_row(Error, "Exception in thread"),
    create_level_row(Fatal, "# A fatal error has been detected"),
    create_level_row(Fatal, "# There is insufficient memory"),
    create_level_row(Fatal, "Terminating due to java.lang.{}"),
    create_level_row(Fatal, "Fatal Python error:"),
    // Rust.
    create_level_row(Error, "thread '{:span}' ({:number})? panicked"),
    create_level_row(Fatal, "thread '{:span}' ({:number})? has overflowed"),
    create_level_row(Fatal, "fatal runtime error:"),
    create_level_row(Fatal, "memory allocation of {:number} bytes failed"),
    // .NET and Mono.
    create_level_row(Fatal, "Unhandled exception."),
    create_level_row(Fatal, "Unhandled Exception:"),
    create_level_row(Fatal, "Stack overflow. {:end}"),
    // Node.
    create_level_row(Fatal, "<--- Last few GCs"),
    create_level_row(Fatal, "FATAL ERROR:"),
    // PHP.
    create_level_row(Fatal, "PHP Fatal error:"),
    create_level_row(Fatal, "PHP Parse error:"),
    create_level_row(Fatal, "PHP {} fatal error:"),
    create_level_row(Fatal, "Fatal error:"),
    create_level_row(Fatal, "Parse error: syntax error,"),
    // Erlang.
    create_level_row(Fatal, "Kernel pid terminated"),
    // C++ and glibc.
    create_level_row(Fatal, "terminate called"),
    create_level_row(Fatal, "libc++abi: terminating"),
    create_level_row(Fatal, "double free or corruption"),
    create_level_row(Fatal, "corrupted size vs."),
    create_level_row(Fatal, "corrupted double-linked list"),
    create_level_row(Fatal, "free():"),
    create_level_row(Fatal, "malloc():"),
    create_level_row(Fatal, "realloc():"),
    create_level_row(Fatal, "munmap_chunk():"),
    create_level_row(Fatal, "*{} stack smashing"),
    create_level_row(Fatal, "*{} buffer overflow detected"),
    // The shells.
    create_level_row(Fatal, "Segmentation fault"),
    create_level_row(Fatal, "Bus error (core dumped)"),
    create_level_row(Fatal, "Illegal instruction (core dumped)"),
    create_level_row(Fatal, "Floating point exception (core dumped)"),
    create_level_row(Fatal, "Aborted (core dumped)"),
    create_level_row(Fatal, "Aborted {:end}"),
    create_level_row(Fatal, "Killed {:end}"),
    create_level_row(Fatal, "{}: line {:number}: {:number} Killed"),
    create_level_row(Fatal, "{}: line {:number}: {:number} Aborted"),
    create_level_row(Fatal, "{}: line {:number}: {:number} Segmentation fault"),
];

/// Node starts the report of an uncaught exception with its location: a script with one of these extensions, or a
/// built-in module.
pub const SCRIPT_EXTENSIONS: [&str; 4] = [".js", ".mjs", ".cjs", ".ts"];
pub const MODULE_PREFIX: &str = "node:";

/// What surrounds the condition in the message of the C library's `assert`.
pub const ASSERTION_MARKERS: [&str; 2] = [": Assertion `", "' failed."];
