//! The `insitu` binary.

mod allocator;

fn main() -> std::process::ExitCode {
    insitu::run_command_line().into()
}
