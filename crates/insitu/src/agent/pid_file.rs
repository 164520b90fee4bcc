//! The file `pid` in the state directory. Its lock keeps a second agent out, and shows whether the PID is live.

use anyhow::bail;
use rustix::io::Errno;
use rustix::process::Pid;
use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

const FILE_NAME: &str = "pid";
/// A killed agent keeps its lock until the kernel has released its memory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Writes this process's ID. The lock lasts as long as the returned file. If the PID cannot be written, it only
/// locks the directory, for [`is_unclaimed`]: that holds nothing that an agent needs in order to answer.
pub fn claim_state_directory(state_directory: &Path) -> anyhow::Result<Option<File>> {
    match write_pid_file(state_directory) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            bail!(
                "another agent is running with state_directory {}",
                state_directory.display()
            )
        }
        Err(_) => Ok((File::open(state_directory).ok()).filter(|it| it.try_lock_shared().is_ok())),
        Ok(file) => Ok(Some(file)),
    }
}

fn write_pid_file(state_directory: &Path) -> io::Result<File> {
    let path = state_directory.join(FILE_NAME);
    std::fs::create_dir_all(state_directory)?;
    let mut writer = File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .open(&path)?;
    // A descriptor that is open for writing blocks a read-only remount, but NFS locks no other.
    let locked_file = match lock_file(File::open(&path)?) {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::BADF) => {
            lock_file(writer.try_clone()?)
        }
        result => result,
    }?;
    // Overwriting in place needs no new block, so an agent can restart on a full disk.
    let line = format!("{}\n", std::process::id());
    writer.write_all(line.as_bytes())?;
    writer.set_len(line.len() as u64)?;
    Ok(locked_file)
}

fn lock_file(file: File) -> io::Result<File> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(LOCK_POLL_INTERVAL)
            }
            result => return Ok(result.map(|()| file)?),
        }
    }
}

/// The ID of the agent that holds `state_directory` now.
pub fn find_running_agent(state_directory: &Path) -> Option<Pid> {
    let file = File::open(state_directory.join(FILE_NAME)).ok()?;
    let Err(TryLockError::WouldBlock) = file.try_lock_shared() else {
        return None;
    };
    Pid::from_raw(std::io::read_to_string(file).ok()?.trim().parse().ok()?)
}

/// Whether it is certain that no agent runs with `state_directory`.
pub fn is_unclaimed(state_directory: &Path) -> bool {
    let path = state_directory.join(FILE_NAME);
    let file = File::options().read(true).write(true).open(path);
    let is_directory_locked = File::open(state_directory)
        .is_ok_and(|it| matches!(it.try_lock(), Err(TryLockError::WouldBlock)));
    !is_directory_locked
        && file.is_ok_and(|file| {
            file.try_lock_shared().is_ok() && file.metadata().is_ok_and(|it| it.len() > 0)
        })
}
