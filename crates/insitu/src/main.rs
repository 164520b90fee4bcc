//! The `insitu` binary.

fn main() -> std::process::ExitCode {
    insitu::run_command_line().into()
}
