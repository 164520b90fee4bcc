//! Stores the deleted logs and the last listing. Each file has sections, and a release ignores those that follow its own.

use super::records::{DeletedLog, DeletionDetails, ListedLog, LogFields};
use insitu_query::Micros;
use insitu_query::time::{SECOND, Window};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

const DELETIONS_FILE_NAME: &str = "deleted-logs-v1";
/// Has the last listing, which shows the deletions while no agent runs.
const LISTING_FILE_NAME: &str = "listed-logs-v1";

/// The path and the services of each entry, as 0.3.0 stored them. They omit a live log's tail, so they are not used.
type ObsoleteFields = Vec<Option<(String, Option<Vec<Vec<u8>>>)>>;

#[derive(Default, Serialize, Deserialize)]
pub struct SavedListing {
    pub time: Micros,
    /// By source index.
    pub source_patterns: Vec<BTreeSet<String>>,
    /// With their generation IDs.
    pub logs: Vec<(u64, ListedLog)>,
    /// See [`super::DeletedLogs::get_record_start`].
    #[serde(skip)]
    pub record_start: Option<Micros>,
}

pub fn load_listing(directory: &Path) -> Option<SavedListing> {
    let bytes = fs::read(directory.join(LISTING_FILE_NAME)).ok()?;
    let (mut listing, rest) = postcard::take_from_bytes::<SavedListing>(&bytes).ok()?;
    let (fields, record_start): (Vec<Option<LogFields>>, _) =
        postcard::from_bytes(rest).unwrap_or_default();
    listing.record_start = record_start;
    for ((_, log), fields) in listing.logs.iter_mut().zip(fields) {
        log.fields = fields;
    }
    Some(listing)
}

pub fn save_listing(directory: &Path, listing: &SavedListing) -> io::Result<()> {
    let fields = Vec::from_iter(listing.logs.iter().map(|(_, log)| &log.fields));
    write_state(
        directory,
        LISTING_FILE_NAME,
        &(listing, fields, listing.record_start),
    )
}

/// A file that cannot be read or decoded stands for a deleted log of all times up to its last write.
pub fn load_deleted_logs(directory: &Path) -> Vec<DeletedLog> {
    let path = directory.join(DELETIONS_FILE_NAME);
    let Ok(metadata) = fs::metadata(&path) else {
        return Vec::new();
    };
    let logs = fs::read(&path)
        .ok()
        .and_then(|bytes| decode_deleted_logs(&bytes));
    logs.unwrap_or_else(|| {
        tracing::warn!(path = %path.display(), "cannot read the times of deleted logs, so no earlier absence is certain");
        vec![DeletedLog::from_window(Window {
            since: Micros::MIN,
            until: metadata.mtime().saturating_add(1).saturating_mul(SECOND),
        })]
    })
}

fn decode_deleted_logs(bytes: &[u8]) -> Option<Vec<DeletedLog>> {
    let (mut logs, rest) = postcard::take_from_bytes::<Vec<DeletedLog>>(bytes).ok()?;
    let sections = postcard::from_bytes::<(ObsoleteFields, Vec<DeletionDetails>)>(rest);
    let mut details = sections.unwrap_or_default().1.into_iter();
    for log in &mut logs {
        log.details = details.next().unwrap_or(DeletionDetails {
            lost_window: Some(log.window),
            ..DeletionDetails::default()
        });
    }
    Some(logs)
}

pub fn save_deleted_logs(directory: &Path, logs: &[DeletedLog]) -> io::Result<()> {
    let details = Vec::from_iter(logs.iter().map(|log| &log.details));
    let sections = (logs, ObsoleteFields::new(), details);
    write_state(directory, DELETIONS_FILE_NAME, &sections)
}

fn write_state(directory: &Path, name: &str, value: &impl Serialize) -> io::Result<()> {
    let path = directory.join(name);
    let temporary_path = path.with_extension("new");
    fs::create_dir_all(directory)?;
    fs::write(
        &temporary_path,
        postcard::to_vec(value).map_err(io::Error::other)?,
    )?;
    if name == DELETIONS_FILE_NAME {
        // A file that a power loss has emptied would cost all earlier absences their certainty.
        fs::File::open(&temporary_path)?.sync_data()?;
    }
    fs::rename(temporary_path, path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_of_release_0_3_0_are_gaps_of_any_stream() {
        // Generation 7 of stream 9 from 10 to 20 µs, with the path `a` and the service `b`.
        let bytes = [1, 7, 9, 20, 40, 1, 1, 1, b'a', 1, 1, 1, b'b'];
        let logs = decode_deleted_logs(&bytes).unwrap();
        let window = Window {
            since: 10,
            until: 20,
        };
        assert_eq!((logs.len(), logs[0].window), (1, window));
        assert_eq!(logs[0].details.lost_window, Some(window));
        assert!(logs[0].details.fields.is_none());
    }
}
