//! What an agent has read from the disk, and how long a slow disk would take for it.

use crate::statistics::format_bytes;
use crate::system;
use anyhow::Result;
use rustix::process::Pid;
use std::fmt;
use std::path::Path;

/// A cloud's default volume.
const SLOW_DISK_OPERATIONS_PER_SECOND: f64 = 3_000.0;
const SLOW_DISK_BYTES_PER_SECOND: f64 = 125e6;

#[derive(Clone, Copy, Default)]
pub struct DiskReads {
    /// Of the whole block device, so other processes that read it add to the count.
    request_count: u64,
    /// The agent's read system calls, also those that the page cache served.
    call_count: u64,
    byte_count: u64,
}

impl DiskReads {
    /// The counters of the device of `directory`, and those of the process `pid` unless it is yet to start.
    pub fn sample(directory: &Path, pid: Option<Pid>) -> Result<DiskReads> {
        let [call_count, byte_count] = pid.map_or(Ok([0, 0]), system::count_reads)?;
        Ok(DiskReads {
            request_count: system::count_disk_reads(directory)?,
            call_count,
            byte_count,
        })
    }

    pub fn subtract(self, earlier: DiskReads) -> DiskReads {
        DiskReads {
            request_count: self.request_count - earlier.request_count,
            call_count: self.call_count - earlier.call_count,
            byte_count: self.byte_count - earlier.byte_count,
        }
    }

    /// A lower bound, which assumes that enough requests overlap to hide the disk's latency.
    pub fn compute_slow_disk_seconds(&self) -> f64 {
        (self.request_count as f64 / SLOW_DISK_OPERATIONS_PER_SECOND)
            .max(self.byte_count as f64 / SLOW_DISK_BYTES_PER_SECOND)
    }
}

impl fmt::Display for DiskReads {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} requests, {} read calls, {}, {:.3} s of the slow disk",
            self.request_count,
            self.call_count,
            format_bytes(self.byte_count as f64),
            self.compute_slow_disk_seconds()
        )
    }
}
