//! The file `pid` in the state directory. Its lock keeps a second agent out, and shows whether the PID is live.

use anyhow::{Context, bail};
use rustix::process::Pid;
use std::fs::{File, TryLockError};
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

const FILE_NAME: &str = "pid";
/// A killed agent keeps its lock until the kernel has released its memory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Writes this process's ID. The lock lasts as long as the returned file.
pub fn claim_state_directory(state_directory: &Path) -> anyhow::Result<File> {
    let path = state_directory.join(FILE_NAME);
    let mut file = std::fs::create_dir_all(state_directory)
        .and_then(|()| {
            File::options()
                .write(true)
                .create(true)
                .truncate(false)
                .open(&path)
        })
        .with_context(|| {
            format!(
                "cannot write to state_directory {}",
                state_directory.display()
            )
        })?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    while let Err(error) = file.try_lock() {
        match error {
            TryLockError::WouldBlock if Instant::now() < deadline => {
                std::thread::sleep(LOCK_POLL_INTERVAL)
            }
            TryLockError::WouldBlock => {
                bail!(
                    "another agent is running with state_directory {}",
                    state_directory.display()
                )
            }
            TryLockError::Error(error) => {
                return Err(error).context(format!("cannot lock {}", path.display()));
            }
        }
    }
    // Overwriting in place needs no new block, so an agent can restart on a full disk.
    let line = format!("{}\n", std::process::id());
    let result = file
        .write_all(line.as_bytes())
        .and_then(|()| file.set_len(line.len() as u64));
    result.with_context(|| format!("cannot write {}", path.display()))?;
    Ok(file)
}

/// The ID of the agent that holds `state_directory` now.
pub fn find_running_agent(state_directory: &Path) -> Option<Pid> {
    let file = File::open(state_directory.join(FILE_NAME)).ok()?;
    let Err(TryLockError::WouldBlock) = file.try_lock_shared() else {
        return None;
    };
    Pid::from_raw(std::io::read_to_string(file).ok()?.trim().parse().ok()?)
}
