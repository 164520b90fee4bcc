//! The last listing of each file, while the node has a follower. It shows what a deleted file had that no poll has read.

use super::write_watches::{WriteState, WriteWatches};
use foldhash::{HashMap, HashSet};
use insitu_logfiles::{Access, Listing, Stream};
use insitu_query::Micros;
use insitu_query::time::{HOUR, SECOND, get_current_time};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};

/// Listings are recorded for this long after a poll.
const RECORDING_DURATION: Micros = HOUR;
/// Past this, the half that vanished first is dropped.
const MAX_VANISHED_COUNT: usize = 4_096;
/// A shorter time between two listings is not recorded as a pause.
const MIN_PAUSE_DURATION: Micros = 2 * SECOND;

#[derive(Clone)]
pub struct ListedGeneration {
    /// Has only that generation.
    pub stream: Stream,
    first_listed_time: Micros,
    /// The end of the last listing that had it.
    pub listed_time: Micros,
    /// The start of the first listing that has lacked it since.
    pub vanished_time: Option<Micros>,
    /// A remote or compressed file is not watched.
    pub write_state: WriteState,
}

#[derive(Default)]
pub struct ListingHistory(Mutex<State>);

#[derive(Default)]
struct State {
    /// By generation ID.
    files: HashMap<u64, ListedGeneration>,
    poll_time: Option<Micros>,
    watches: Option<WriteWatches>,
    /// By path and inode.
    empty_files: HashMap<(PathBuf, u64), (WriteState, Access)>,
    /// The empty files that were written and then vanished, each with the time at which a listing showed that.
    lost_empty_files: VecDeque<(PathBuf, Access, Micros)>,
    listed_time: Option<Micros>,
    /// The start and the end of each time without a listing. The first has no start.
    pauses: Vec<(Micros, Micros)>,
}

impl ListingHistory {
    /// `listing` has the files of all access groups, and began at `start`.
    pub fn record_listing(&self, listing: &Listing, start: Micros) {
        let state = &mut *self.0.lock();
        match state.poll_time {
            Some(time) if start - time > RECORDING_DURATION => *state = State::default(),
            Some(_) => {
                state.add_files(listing);
                state.mark_vanished_files(start);
            }
            None => {}
        }
    }

    /// Starts or prolongs the recording. `listing` is that of a poll.
    pub fn record_poll(&self, listing: &Listing) {
        let state = &mut *self.0.lock();
        if state.poll_time.replace(get_current_time()).is_none() {
            state.add_files(listing);
        }
    }

    /// The empty files that were written and deleted after `since`.
    pub fn list_lost_empty_files(&self, since: Micros) -> Vec<(PathBuf, Access)> {
        let state = self.0.lock();
        let files = state.lost_empty_files.iter().filter(|it| it.2 > since);
        files.map(|it| (it.0.clone(), it.1.clone())).collect()
    }

    /// The first time from `since` on that is in a pause of the listings of over `max_duration`.
    pub fn find_outage_start(&self, since: Micros, max_duration: Micros) -> Option<Micros> {
        let state = self.0.lock();
        let pauses = state
            .pauses
            .iter()
            .map(|&(start, end)| (start, end.saturating_sub(start), end));
        let mut outages =
            pauses.filter(|&(_, duration, end)| duration > max_duration && end > since);
        outages.next().map(|(start, ..)| start.max(since))
    }

    /// Each with its ID.
    pub fn list_files(
        &self,
        is_needed: impl Fn(u64, &ListedGeneration) -> bool,
    ) -> HashMap<u64, ListedGeneration> {
        let state = self.0.lock();
        let files = state
            .files
            .iter()
            .filter(|(id, file)| is_needed(**id, file));
        files.map(|(id, file)| (*id, file.clone())).collect()
    }
}

impl State {
    fn add_files(&mut self, listing: &Listing) {
        let now = get_current_time();
        let last_time = self.listed_time.replace(now).unwrap_or(Micros::MIN);
        if now.saturating_sub(last_time) > MIN_PAUSE_DURATION {
            self.pauses
                .retain(|(_, end)| now - end < RECORDING_DURATION);
            self.pauses.push((last_time, now));
        }
        let watches = self.watches.get_or_insert_with(WriteWatches::open);
        let fired = watches.take_fired_watches();
        let present_files = self
            .files
            .values_mut()
            .filter(|it| it.vanished_time.is_none());
        let states = present_files.map(|file| &mut file.write_state);
        (states.chain(self.empty_files.values_mut().map(|it| &mut it.0)))
            .for_each(|state| fired.update_state(state));
        let mut archived_paths = HashSet::default();
        for stream in &listing.streams {
            for generation in &stream.generations {
                let file = (self.files.entry(generation.id)).or_insert_with(|| ListedGeneration {
                    stream: stream.clone(),
                    first_listed_time: now,
                    listed_time: now,
                    vanished_time: None,
                    write_state: WriteState::Unknown,
                });
                let is_moved =
                    (file.stream.generations.iter()).all(|it| it.path != generation.path);
                archived_paths.extend(
                    (is_moved && generation.is_compressed)
                        .then(|| generation.path.with_extension("")),
                );
                let is_stale = file.write_state == WriteState::Unknown
                    || is_moved
                    || file.vanished_time.is_some();
                if is_stale && !generation.is_compressed && !generation.is_remote() {
                    file.write_state = watches.watch_file(&generation.path, generation.file_size);
                }
                file.stream.generations = vec![generation.clone()];
                (file.listed_time, file.vanished_time) = (now, None);
            }
        }
        self.add_empty_files(listing, &archived_paths, now);
    }

    /// `archived_paths` are those of the files that this listing has found compressed.
    fn add_empty_files(
        &mut self,
        listing: &Listing,
        archived_paths: &HashSet<PathBuf>,
        now: Micros,
    ) {
        let mut earlier_files = std::mem::take(&mut self.empty_files);
        let watches = self.watches.get_or_insert_with(WriteWatches::open);
        for file in &listing.empty_files {
            let key = (file.path.clone(), file.stamp.inode);
            let state = (earlier_files.remove(&key).map(|it| it.0))
                .filter(|it| *it != WriteState::Unknown)
                .unwrap_or_else(|| watches.watch_file(&file.path, 0));
            self.empty_files.insert(key, (state, file.access.clone()));
        }
        earlier_files.retain(|_, (state, _)| *state == WriteState::Unknown);
        if earlier_files.is_empty() {
            return;
        }
        // The lines of a written file are in a generation that is new in this listing, under its name or in its stream.
        let new_files = self
            .files
            .values()
            .filter(|file| file.first_listed_time == now);
        let paths = HashSet::from_iter(
            new_files.flat_map(|it| [&it.stream.path, &it.stream.generations[0].path]),
        );
        // A copy or an archive has the content of a known generation, and is listed only once it has replaced its source.
        let has_content = |path: &PathBuf, inode| {
            archived_paths.contains(path)
                || std::fs::metadata(path).is_ok_and(|it| it.ino() == inode && it.len() > 0)
                || is_renamed_archive(path, inode)
        };
        let lost_files = (earlier_files.into_iter())
            .filter(|((path, inode), _)| !paths.contains(path) && !has_content(path, *inode))
            .map(|((path, _), (_, access))| (path, access, now));
        self.lost_empty_files.extend(lost_files);
        let excess = self
            .lost_empty_files
            .len()
            .saturating_sub(MAX_VANISHED_COUNT);
        self.lost_empty_files.drain(..excess);
    }

    fn mark_vanished_files(&mut self, start: Micros) {
        let absent_files = self.files.values_mut().filter(|it| it.listed_time < start);
        let mut times =
            Vec::from_iter(absent_files.map(|it| *it.vanished_time.get_or_insert(start)));
        if times.len() > MAX_VANISHED_COUNT {
            let median = *times.select_nth_unstable(MAX_VANISHED_COUNT / 2).1;
            (self.files).retain(|_, file| file.vanished_time.is_none_or(|time| time >= median));
        }
    }
}

/// Whether the file `inode`, which a compressor created at `path`, is now an archive with another name in that directory.
fn is_renamed_archive(path: &Path, inode: u64) -> bool {
    let is_archive = insitu_logfiles::has_compression_extension;
    (is_archive(path.as_os_str()) || path.extension().is_some_and(|it| it == "tmp"))
        && (path.parent().into_iter().flat_map(std::fs::read_dir))
            .flatten()
            .flatten()
            .any(|entry| entry.ino() == inode && is_archive(&entry.file_name()))
}
