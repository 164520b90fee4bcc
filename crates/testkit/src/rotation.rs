//! A log file that is rotated and compressed in the ways that logrotate does it.

use anyhow::Result;
use flate2::{Compression, write::GzEncoder};
use rustix::fs::{FallocateFlags, fallocate};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scheme {
    /// `a.log.1`, then `a.log.2.gz`: a higher number is older, and compression is delayed by one rotation.
    Numbered,
    /// Like `Numbered`, but the live file is copied and then truncated.
    CopyTruncate,
    /// `a.log-<epoch>.gz`: a higher number is newer, and compression is immediate.
    Dated,
}

impl Scheme {
    pub const ALL: [Scheme; 3] = [Scheme::Numbered, Scheme::CopyTruncate, Scheme::Dated];
}

pub struct RotatingLog {
    path: PathBuf,
    scheme: Scheme,
    file: File,
}

impl RotatingLog {
    /// Creates the file, or continues it after removing what a crash left half written.
    pub fn open(path: PathBuf, scheme: Scheme) -> Result<RotatingLog> {
        let log = RotatingLog {
            file: open_for_append(&path)?,
            path,
            scheme,
        };
        let content = fs::read(&log.path)?;
        let length = content
            .iter()
            .rposition(|&byte| byte == b'\n')
            .map_or(0, |index| index + 1);
        if length < content.len() {
            log.file.set_len(length as u64)?;
        }
        let copy_path = log.get_sibling(".1");
        if fs::read(&copy_path).is_ok_and(|copy| content.starts_with(&copy)) {
            fs::remove_file(copy_path)?;
        }
        for compressed in glob::glob(&format!("{}*.gz", log.path.display()))?.flatten() {
            if compressed.with_extension("").exists() {
                fs::remove_file(compressed)?;
            }
        }
        Ok(log)
    }

    /// Allocates space for `length` more bytes, so that a full disk cannot cut the next append short.
    pub fn reserve(&self, length: usize) -> io::Result<()> {
        Ok(fallocate(
            &self.file,
            FallocateFlags::KEEP_SIZE,
            self.file.metadata()?.len(),
            length as u64 + 1,
        )?)
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// `epoch_seconds` must differ between calls. After an error, every line is still in exactly one file.
    pub fn rotate(&mut self, epoch_seconds: i64) -> io::Result<()> {
        if self.file.metadata()?.len() == 0 {
            return Ok(());
        }
        let rotated = match self.scheme {
            Scheme::Dated => self.get_sibling(&format!("-{epoch_seconds}")),
            Scheme::Numbered | Scheme::CopyTruncate => self.vacate_first_number()?,
        };
        if self.scheme == Scheme::CopyTruncate {
            write_copy(&self.path, &rotated, |source, mut copy| {
                io::copy(source, &mut copy).map(|_| copy)
            })?;
            self.file.set_len(0)?;
        } else {
            fs::rename(&self.path, &rotated)?;
            self.file = open_for_append(&self.path)
                .or_else(|error| fs::rename(&rotated, &self.path).and(Err(error)))?;
        }
        self.file.sync_all()?;
        compress(&if self.scheme == Scheme::Dated {
            rotated
        } else {
            self.get_sibling(".2")
        })
    }

    /// Renames each numbered file to the next number, and returns the path with number 1.
    fn vacate_first_number(&self) -> io::Result<PathBuf> {
        let get_paths = |number: u32| {
            ["", ".gz"].map(|extension| self.get_sibling(&format!(".{number}{extension}")))
        };
        let last_number = (1..)
            .take_while(|&number| get_paths(number).iter().any(|path| path.exists()))
            .last();
        for number in (1..=last_number.unwrap_or(0)).rev() {
            for (old, new) in get_paths(number)
                .iter()
                .zip(get_paths(number + 1))
                .filter(|(old, _)| old.exists())
            {
                fs::rename(old, new)?;
            }
        }
        Ok(self.get_sibling(".1"))
    }

    /// The path of the file that the rotation at `epoch_seconds` created, after `later_count` more rotations.
    pub fn get_rotated_path(&self, epoch_seconds: i64, later_count: usize) -> PathBuf {
        self.get_sibling(&match (self.scheme, later_count) {
            (Scheme::Dated, _) => format!("-{epoch_seconds}.gz"),
            (_, 0) => ".1".into(),
            _ => format!(".{}.gz", later_count + 1),
        })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    fn get_sibling(&self, suffix: &str) -> PathBuf {
        format!("{}{suffix}", self.path.display()).into()
    }
}

fn open_for_append(path: &Path) -> io::Result<File> {
    File::options().create(true).append(true).open(path)
}

/// Replaces the file at `path`, if there is one, with `path.gz`.
fn compress(path: &Path) -> io::Result<()> {
    if !path.exists() {
        return Ok(());
    }
    write_copy(path, &path.with_added_extension("gz"), |source, copy| {
        let mut encoder = GzEncoder::new(copy, Compression::fast());
        io::copy(source, &mut encoder)?;
        encoder.finish()
    })?;
    fs::remove_file(path)
}

/// Writes a durable copy with the source's modification time, or leaves no copy.
fn write_copy(
    source: &Path,
    copy: &Path,
    transfer: impl FnOnce(&mut File, File) -> io::Result<File>,
) -> io::Result<()> {
    let mut source = File::open(source)?;
    let result = transfer(&mut source, File::create_new(copy)?).and_then(|file| {
        file.set_modified(source.metadata()?.modified()?)?;
        file.sync_all()
    });
    result.or_else(|error| fs::remove_file(copy).and(Err(error)))
}
