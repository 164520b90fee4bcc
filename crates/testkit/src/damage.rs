//! Does to files what a power loss or a bad disk may do.

use rand::prelude::*;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Deletes, truncates, zeroes a page of, flips a bit of, or keeps each file below `directory`, in place.
/// A file that its owner deletes meanwhile is skipped.
pub fn damage_files(directory: &Path, seed: u64) -> anyhow::Result<()> {
    let mut random = SmallRng::seed_from_u64(seed);
    for path in glob::glob(&format!("{}/**/*", directory.display()))?
        .flatten()
        .filter(|path| path.is_file())
    {
        match damage_file(&path, &mut random) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result?,
        }
    }
    Ok(())
}

fn damage_file(path: &Path, random: &mut SmallRng) -> io::Result<()> {
    let (bytes, file) = (fs::read(path)?, File::options().write(true).open(path)?);
    let Some(index) = (0..bytes.len()).choose(random) else {
        return Ok(());
    };
    match random.random_range(0..6) {
        0 => fs::remove_file(path),
        1 => file.set_len(index as u64),
        2 => file.write_all_at(&vec![0; (bytes.len() - index).min(4096)], index as u64),
        3 | 4 => file.write_all_at(
            &[bytes[index] ^ 1 << random.random_range(0..8)],
            index as u64,
        ),
        _ => Ok(()),
    }
}
