//! The entry table of a finished journal file in the cache directory. A file that fails its checksum is absent.

use crate::cache::{Cache, create_temporary_file};
use crate::stamp::Stamp;
use insitu_journal::{EntryTable, Header};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The seed of the checksum. It changes with the fields of [`EntryTable`].
const TABLE_VERSION: u64 = 3;

fn get_path(cache: &Cache, header: &Header, stamp: &Stamp) -> Option<PathBuf> {
    let key = postcard::to_vec(&(header, stamp.inode, stamp.size, stamp.modified)).ok()?;
    cache.get_checkpoint_path(xxh3_64(&key))
}

/// The table of the file with `header` and `stamp`.
pub(super) fn load_table(cache: &Cache, header: &Header, stamp: &Stamp) -> Option<EntryTable> {
    let bytes = std::fs::read(get_path(cache, header, stamp)?).ok()?;
    let (checksum, body) = bytes.split_first_chunk()?;
    let is_intact = u64::from_le_bytes(*checksum) == xxh3_64_with_seed(body, TABLE_VERSION);
    is_intact.then(|| postcard::from_bytes(body).ok())?
}

/// Lets [`save_table`] replace a table that is corrupt or stale.
pub(super) fn remove_table(cache: &Cache, header: &Header, stamp: &Stamp) {
    // Usually there is none.
    let _ = get_path(cache, header, stamp).map(std::fs::remove_file);
}

/// Stores `table` unless it is stored already or exceeds the quota, and returns its path.
pub(super) fn save_table(cache: &Cache, table: &EntryTable, stamp: &Stamp) -> Option<PathBuf> {
    let path = get_path(cache, table.get_header(), stamp)?;
    if !path.exists()
        && let Err(error) = write_table(cache, table, &path)
    {
        tracing::debug!(%error, "cannot store the entry table of a journal");
    }
    Some(path)
}

fn write_table(cache: &Cache, table: &EntryTable, path: &Path) -> io::Result<()> {
    let body = postcard::to_vec(table).map_err(io::Error::other)?;
    cache.quota.take(size_of::<u64>() + body.len())?;
    let mut file = create_temporary_file(path)?;
    file.write_all(&xxh3_64_with_seed(&body, TABLE_VERSION).to_le_bytes())?;
    file.write_all(&body)?;
    file.persist(path).map(drop).map_err(io::Error::from)
}
