//! The `insitu` binary.

#[global_allocator]
static ALLOCATOR: insitu::WatchedAllocator = insitu::WatchedAllocator;

fn main() -> std::process::ExitCode {
    insitu::run_command_line().into()
}
