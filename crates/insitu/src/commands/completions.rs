//! `insitu completions`: prints a shell's completion script.

use crate::output::finish_output;
use crate::{CommandLine, ExitStatus};
use clap::CommandFactory;
use std::io::Write;

#[derive(clap::Args)]
pub struct Arguments {
    shell: clap_complete::Shell,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitStatus> {
    // The generator panics on a write error, such as a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(
        arguments.shell,
        &mut CommandLine::command(),
        "insitu",
        &mut script,
    );
    finish_output(std::io::stdout().write_all(&script), None)
}
