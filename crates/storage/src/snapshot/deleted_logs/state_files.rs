//! Stores the deleted logs and the last listing. Each file has sections, and a release ignores those that follow its own.
//! The last section is a checksum of the others.

use super::records::{DeletedLog, DeletionDetails, Evidence, Extent, ListedLog, LogFields};
use insitu_logfiles::{Access, ContentMark, GroupConfig, reserve_space, write_reserved};
use insitu_query::Micros;
use insitu_query::time::{SECOND, Window};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};
use xxhash_rust::xxh3::xxh3_64;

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
    /// That of the logs' access. `None` if an earlier release has written the file.
    #[serde(skip)]
    pub group_config: Option<GroupConfig>,
}

/// Reads the sections of one file in turn.
struct SectionReader<'a> {
    bytes: &'a [u8],
    rest: &'a [u8],
}

impl SectionReader<'_> {
    fn read_section<T: DeserializeOwned>(&mut self) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(self.rest).ok()?;
        self.rest = rest;
        Some(value)
    }

    /// For a section before which the file of an earlier release ends.
    fn read_later_section<T: DeserializeOwned + Default>(&mut self) -> Option<T> {
        match self.rest.is_empty() {
            true => Some(T::default()),
            false => self.read_section(),
        }
    }

    /// The section before the checksum. `None` if the file is damaged.
    fn read_last_section<T: DeserializeOwned>(mut self) -> Option<(Option<GroupConfig>, Vec<T>)> {
        if self.rest.is_empty() {
            return Some((None, Vec::new()));
        }
        let (group_config, values) = self.read_section()?;
        let checksum = xxh3_64(&self.bytes[..self.bytes.len() - self.rest.len()]);
        (self.rest.starts_with(&checksum.to_le_bytes())).then_some((Some(group_config), values))
    }
}

fn derive_evidence(fields: Option<&LogFields>) -> Evidence {
    Evidence {
        access: fields.map(|it| Access::from_required_groups(&it.groups)),
        ..Evidence::default()
    }
}

pub fn load_listing(directory: &Path) -> Option<SavedListing> {
    let bytes = &fs::read(directory.join(LISTING_FILE_NAME)).ok()?;
    let mut reader = SectionReader { bytes, rest: bytes };
    let mut listing: SavedListing = reader.read_section()?;
    let (fields, record_start): (Vec<Option<LogFields>>, _) = reader.read_later_section()?;
    let (group_config, evidence) =
        reader.read_last_section::<(Evidence, Option<ContentMark>, u64)>()?;
    (listing.record_start, listing.group_config) = (record_start, group_config);
    let mut evidence = evidence.into_iter();
    for ((_, log), fields) in listing.logs.iter_mut().zip(fields) {
        let flags;
        (log.evidence, log.end_mark, flags) =
            (evidence.next()).unwrap_or_else(|| (derive_evidence(fields.as_ref()), None, 0));
        (log.is_dated, log.has_undated_end) = (flags & 1 != 0, flags & 2 != 0);
        log.dated_duration = (flags >> 2) as Micros;
        log.fields = fields;
    }
    Some(listing)
}

pub fn save_listing(directory: &Path, listing: &SavedListing) -> io::Result<()> {
    let logs = listing.logs.iter().map(|(_, log)| log);
    let fields = Vec::from_iter(logs.clone().map(|log| &log.fields));
    let get_flags = |log: &ListedLog| {
        u64::from(log.is_dated)
            | u64::from(log.has_undated_end) << 1
            | (log.dated_duration as u64) << 2
    };
    let evidence = Vec::from_iter(logs.map(|log| (&log.evidence, log.end_mark, get_flags(log))));
    let group_config = listing.group_config.clone().unwrap_or_default();
    let sections = (
        listing,
        fields,
        listing.record_start,
        group_config,
        evidence,
    );
    write_state(directory, LISTING_FILE_NAME, &sections)?;
    // The first deletion may come when the disk is full.
    let deletions_path = directory.join(DELETIONS_FILE_NAME);
    if !deletions_path.exists() {
        reserve_space(&deletions_path, 0);
    }
    Ok(())
}

/// With the config of the logs' access. A file that cannot be read or decoded stands for a hole at any time up to its last write.
pub fn load_deleted_logs(directory: &Path) -> (Vec<DeletedLog>, Option<GroupConfig>) {
    let path = directory.join(DELETIONS_FILE_NAME);
    let Ok(metadata) = fs::metadata(&path) else {
        return (Vec::new(), None);
    };
    let logs = fs::read(&path)
        .ok()
        .and_then(|bytes| decode_deleted_logs(&bytes));
    logs.unwrap_or_else(|| {
        tracing::warn!(path = %path.display(), "cannot read the times of deleted logs, so all earlier times are a gap");
        let mut log = DeletedLog::from_window(Window {
            since: Micros::MIN,
            until: metadata.mtime().saturating_add(1).saturating_mul(SECOND),
        });
        (log.details.lost_window, log.evidence.is_hole) = (Some(log.window), true);
        (vec![log], None)
    })
}

fn decode_deleted_logs(bytes: &[u8]) -> Option<(Vec<DeletedLog>, Option<GroupConfig>)> {
    let mut reader = SectionReader { bytes, rest: bytes };
    let mut logs: Vec<DeletedLog> = reader.read_section()?;
    reader.read_later_section::<ObsoleteFields>()?;
    let mut details = (reader.read_later_section::<Vec<DeletionDetails>>()?).into_iter();
    let (group_config, evidence) = reader.read_last_section::<Evidence>()?;
    let mut evidence = evidence.into_iter();
    for log in &mut logs {
        log.details = details.next().unwrap_or(DeletionDetails {
            lost_window: Some(log.window),
            ..DeletionDetails::default()
        });
        log.evidence = evidence.next().unwrap_or_else(|| Evidence {
            extent: Some(Extent {
                undated_end_hash: None,
                generation_id: log.generation_id,
                first_time: log.window.since,
                length: None,
                end_mark: None,
                known_until: log.window.until,
                content_until: log.window.until,
                is_overwritten: false,
            }),
            ..derive_evidence(log.details.fields.as_ref())
        });
    }
    Some((logs, group_config))
}

pub fn save_deleted_logs(
    directory: &Path,
    logs: &[DeletedLog],
    group_config: &GroupConfig,
) -> io::Result<()> {
    let details = Vec::from_iter(logs.iter().map(|log| &log.details));
    let evidence = Vec::from_iter(logs.iter().map(|log| &log.evidence));
    let sections = (logs, ObsoleteFields::new(), details, group_config, evidence);
    write_state(directory, DELETIONS_FILE_NAME, &sections)
}

fn write_state(directory: &Path, name: &str, sections: &impl Serialize) -> io::Result<()> {
    let mut bytes = postcard::to_vec(sections).map_err(io::Error::other)?;
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    let path = directory.join(name);
    let temporary_path = path.with_extension("new");
    let replace_file = || {
        fs::create_dir_all(directory)?;
        fs::write(&temporary_path, &bytes)?;
        // The power loss that cuts a log short must not empty this file.
        fs::File::open(&temporary_path)?.sync_data()?;
        fs::rename(&temporary_path, &path)
    };
    (replace_file().inspect(|()| reserve_space(&path, bytes.len())))
        .or_else(|error| write_reserved(&path, &bytes, |_| []).map_err(|_| error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_of_release_0_3_0_are_gaps_of_any_stream() {
        // Generation 7 of stream 9 from 10 to 20 µs, with the path `a` and the service `b`.
        let bytes = [1, 7, 9, 20, 40, 1, 1, 1, b'a', 1, 1, 1, b'b'];
        let (logs, _) = decode_deleted_logs(&bytes).unwrap();
        let window = Window {
            since: 10,
            until: 20,
        };
        assert_eq!((logs.len(), logs[0].window), (1, window));
        assert_eq!(logs[0].details.lost_window, Some(window));
        assert!(logs[0].details.fields.is_none());
    }
}
