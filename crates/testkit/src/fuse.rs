//! A file system that can hang.

use crate::wait_until;
use rustix::process::{Pid, Signal, kill_process};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

/// A FUSE mirror of a directory. While its process is stopped, every file operation below it hangs.
pub struct FuseMirror {
    process: Child,
    mount_point: PathBuf,
}

impl FuseMirror {
    /// Needs `bindfs`.
    pub fn mount(source: &Path, mount_point: &Path) -> anyhow::Result<FuseMirror> {
        let options = [
            "-f",
            "--no-allow-other",
            "-o",
            "attr_timeout=0,entry_timeout=0",
        ];
        let process = Command::new("bindfs")
            .args(options)
            .arg(source)
            .arg(mount_point)
            .spawn()?;
        let mut mirror = FuseMirror {
            process,
            mount_point: mount_point.into(),
        };
        wait_until("bindfs has mounted", Duration::from_secs(30), || {
            anyhow::ensure!(mirror.process.try_wait()?.is_none(), "bindfs has exited");
            Ok(mount_point.read_dir()?.next().is_some())
        })?;
        Ok(mirror)
    }

    /// Stops or continues the process.
    pub fn set_hung(&self, is_hung: bool) {
        kill_process(
            Pid::from_child(&self.process),
            if is_hung { Signal::STOP } else { Signal::CONT },
        )
        .unwrap();
    }
}

impl Drop for FuseMirror {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
        let _ = Command::new("fusermount")
            .arg("-uqz")
            .arg(&self.mount_point)
            .status();
    }
}
