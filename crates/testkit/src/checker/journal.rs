//! What one node's writer had on disk when, in two bytes per tick.
//!
//! The file has its full size from the start and every update is synced, so it survives a full disk and a
//! power loss.

use crate::time::{MILLISECOND, Micros};
use anyhow::{Context, Result};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const LAG_UNIT: Micros = 10 * MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TickState {
    /// The tick's events were never written: the writer was down or the disk was full.
    Skipped,
    /// Any of the tick's events may be on disk.
    Attempted,
    /// The events were on disk for good `lag` after the tick's end.
    Synced { lag: Micros },
}

impl TickState {
    fn encode(self) -> u16 {
        match self {
            TickState::Skipped => 0,
            TickState::Attempted => 1,
            TickState::Synced { lag } => u16::try_from(3 + lag.max(0) / LAG_UNIT).unwrap_or(1),
        }
    }

    fn decode(code: u16) -> TickState {
        match code {
            0 => TickState::Skipped,
            1 => TickState::Attempted,
            _ => TickState::Synced {
                lag: Micros::from(code - 2) * LAG_UNIT,
            },
        }
    }
}

pub struct Journal {
    file: File,
}

impl Journal {
    pub fn get_path(directory: &Path, node: u32) -> PathBuf {
        directory.join(format!("{node}.journal"))
    }

    pub(super) fn open(path: &Path, tick_count: usize) -> Result<Journal> {
        let file = File::options()
            .create(true)
            .write(true)
            .truncate(false)
            .open(path)?;
        if file.metadata()?.len() == 0 {
            file.write_all_at(&vec![0; 2 * tick_count], 0)?;
            file.sync_all()?;
        }
        Ok(Journal { file })
    }

    pub(super) fn set_state(&self, tick: usize, state: TickState) -> io::Result<()> {
        self.file
            .write_all_at(&state.encode().to_le_bytes(), 2 * tick as u64)?;
        self.file.sync_data()
    }

    pub(super) fn read_states(path: &Path) -> Result<Vec<TickState>> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(bytes
            .as_chunks()
            .0
            .iter()
            .map(|code| TickState::decode(u16::from_le_bytes(*code)))
            .collect())
    }
}
