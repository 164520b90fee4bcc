//! The exit codes that scripts rely on.

use std::process::ExitCode;

/// How a command ended. The discriminant is the process's exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExitStatus {
    /// With or without matches.
    Complete = 0,
    Failure = 1,
    /// Invalid arguments or query syntax.
    Usage = 2,
    /// Partial or truncated.
    Partial = 3,
    Refused = 4,
}

impl From<ExitStatus> for ExitCode {
    fn from(status: ExitStatus) -> ExitCode {
        ExitCode::from(status as u8)
    }
}
