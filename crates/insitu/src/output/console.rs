//! Writes to stdout and stderr.

use super::style::escape_lines;
use crate::ExitStatus;
use anyhow::Context;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use std::io::{self, Write};
use std::os::fd::AsFd;

/// Returns the cursor to the start of the line and erases the line.
const ERASE_LINE: &[u8] = b"\r\x1b[K";

/// Rendered output, in the order in which it is written.
#[derive(Default)]
pub struct Chunk {
    /// What precedes `stdout`, in the buffers that it was rendered to.
    pub earlier_stdout: Vec<Vec<u8>>,
    pub stdout: Vec<u8>,
    pub stderr: String,
    /// A line on stderr that the next chunk erases.
    pub progress: Option<String>,
}

impl Chunk {
    /// Appends `bytes` without a copy.
    pub fn append_stdout(&mut self, bytes: Vec<u8>) {
        let earlier = std::mem::replace(&mut self.stdout, bytes);
        self.earlier_stdout.push(earlier);
    }
}

#[derive(Default)]
pub struct Console {
    is_progress_visible: bool,
}

impl Console {
    pub fn write_chunk(&mut self, chunk: &Chunk) -> io::Result<()> {
        let (mut stdout, mut stderr) = (io::stdout(), io::stderr());
        if std::mem::replace(&mut self.is_progress_visible, chunk.progress.is_some()) {
            stderr.write_all(ERASE_LINE)?;
        }
        if chunk.stdout.is_empty() && chunk.stderr.is_empty() && has_lost_reader(&stdout)? {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        for bytes in chunk.earlier_stdout.iter().chain([&chunk.stdout]) {
            stdout.write_all(bytes)?;
        }
        stdout.flush()?;
        stderr.write_all(chunk.stderr.as_bytes())?;
        stderr.write_all(chunk.progress.as_deref().unwrap_or_default().as_bytes())
    }
}

/// Whether a write to `output` would fail with `EPIPE`. A query that has nothing to write must notice that too.
fn has_lost_reader(output: &impl AsFd) -> io::Result<bool> {
    let mut descriptors = [PollFd::new(output, PollFlags::empty())];
    retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))?;
    Ok(descriptors[0]
        .revents()
        .intersects(PollFlags::ERR | PollFlags::HUP))
}

pub fn print_error(error: &impl std::fmt::Display) {
    // `eprintln!` would panic if the error is that stderr cannot be written.
    writeln!(
        io::stderr(),
        "error: {}",
        escape_lines(error.to_string().as_bytes())
    )
    .ok();
}

/// The exit status after `written`, where `status` is that of the result if it had ended. A reader that has seen
/// enough, such as `head`, is no failure.
pub fn finish_output(
    written: io::Result<()>,
    status: Option<ExitStatus>,
) -> anyhow::Result<ExitStatus> {
    match written {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
            Err(error).context("cannot write the output")
        }
        _ => Ok(status.unwrap_or(ExitStatus::Complete)),
    }
}
