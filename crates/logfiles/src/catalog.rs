//! Lists all streams consistently while their files are renamed, copied and truncated.

use crate::cache::Cache;
use crate::copies::remove_copies_between_streams;
use crate::discovery::{Discovery, StreamFiles};
use crate::error::{GlobError, Problem, ReadError};
use crate::generation::Generation;
use crate::identity::{RetiredIds, update_identities};
use crate::pattern::{Pattern, SourcePaths};
use crate::stream::{Observation, Stream, StreamState};
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How long a listing waits for a pause in the renaming of a stream's files.
const CONSISTENCY_TIMEOUT: Duration = Duration::from_secs(2);
/// Attempts before the first sleep. A stream that appears after them holds no line from before the listing.
const IMMEDIATE_ATTEMPT_COUNT: usize = 3;
const RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// Long-lived: caches what it has learned about unchanged files, so that a listing costs only system calls.
pub struct Catalog(Arc<SharedCatalog>);

#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// Ordered by source, then by path. A stream without content is left out.
    pub streams: Vec<Stream>,
    /// Files and directories that could not be listed or identified.
    pub problems: Vec<Problem>,
}

pub(crate) struct SharedCatalog {
    patterns: Vec<Pattern>,
    pub cache: Arc<Cache>,
    state: Mutex<State>,
    /// Orders the writes of the state file, which happen outside the lock on `state`.
    save_lock: Mutex<()>,
}

struct State {
    discovery: Option<Arc<Discovery>>,
    /// By the stream's real path.
    streams: HashMap<OsString, StreamState>,
    retired_ids: RetiredIds,
    listing: Listing,
    listing_start: Option<Instant>,
}

impl Catalog {
    /// `cache_directory` holds decompression checkpoints and other facts that can be computed again.
    pub fn new(
        sources: Vec<SourcePaths>,
        cache_directory: Option<PathBuf>,
    ) -> Result<Catalog, GlobError> {
        let patterns = Pattern::parse_sources(sources)?;
        let cache = Arc::new(Cache::open(cache_directory));
        let streams = cache.load_state().unwrap_or_default();
        let state = Mutex::new(State {
            discovery: None,
            streams,
            retired_ids: RetiredIds::new(),
            listing: Listing::default(),
            listing_start: None,
        });
        Ok(Catalog(Arc::new(SharedCatalog {
            patterns,
            cache,
            state,
            save_lock: Mutex::new(()),
        })))
    }

    /// A consistent view of all streams, with each piece of content once and each length fixed.
    pub fn list(&self) -> Listing {
        let call_start = Instant::now();
        let mut state = self.0.state.lock();
        self.0.refresh_listing(&mut state, call_start);
        state.listing.clone()
    }

    /// Lets the cache directory grow by at most `bytes` from now on. A gzip file whose checkpoints do not fit
    /// stays without them. There is no limit before the first call.
    pub fn set_cache_quota(&self, bytes: u64) {
        self.0.cache.quota.set(bytes);
    }

    /// Deletes all gzip checkpoints. A later pass over a file stores them again, if the quota allows it.
    pub fn delete_checkpoints(&self) {
        self.0.cache.retain_checkpoints(&HashSet::default());
    }

    /// Stores what was learned since the last call, which dropping the catalog does too. Deletes cache files
    /// of generations that neither `listing` nor the latest listing has, and returns the size of the others.
    pub fn prune_cache(&self, listing: &Listing) -> u64 {
        self.0.save_state();
        let state = self.0.state.lock();
        let listed = listing
            .streams
            .iter()
            .flat_map(|stream| &stream.generations)
            .map(|file| &*file.fingerprint);
        let fingerprints = state
            .streams
            .values()
            .flat_map(StreamState::list_fingerprints)
            .chain(listed);
        let kept_paths = fingerprints
            .filter_map(|file| Some(self.0.cache.get_checkpoint_file(file)?.path))
            .collect();
        drop(state);
        self.0.cache.retain_checkpoints(&kept_paths)
    }
}

impl Drop for Catalog {
    fn drop(&mut self) {
        self.0.save_state();
    }
}

impl SharedCatalog {
    /// Where the content of `lost` is, now that it is no longer where `tried` has it.
    pub fn relocate(
        self: &Arc<Self>,
        lost: &Generation,
        tried: &Arc<Generation>,
    ) -> Option<Arc<Generation>> {
        let call_start = Instant::now();
        let mut state = self.state.lock();
        // Another reader has usually listed since the rotation.
        if let Some(found) =
            find_successor(&state.listing, lost).filter(|found| !Arc::ptr_eq(found, tried))
        {
            return Some(found);
        }
        self.refresh_listing(&mut state, call_start);
        find_successor(&state.listing, lost)
    }

    fn save_state(&self) {
        let _guard = self.save_lock.lock();
        let body = self.cache.encode_dirty_state(&self.state.lock().streams);
        body.inspect(|body| self.cache.write_state(body));
    }

    /// Lists, unless another thread has made a listing that started after `call_start`.
    fn refresh_listing(self: &Arc<Self>, state: &mut State, call_start: Instant) {
        if state.listing_start.is_some_and(|start| start > call_start) {
            return;
        }
        state.listing_start = Some(Instant::now());
        let (discovery, mut observations, mut problems) = self.observe_streams(state);
        problems.extend(discovery.problems.iter().cloned());
        update_identities(
            &mut state.streams,
            &mut state.retired_ids,
            &discovery,
            &observations,
            &self.cache,
        );
        let mut listed_inodes = HashSet::default();
        let (mut streams, mut copy_holders) =
            (Vec::with_capacity(discovery.streams.len()), Vec::new());
        for files in &discovery.streams {
            let key = files.real_path.as_os_str();
            let (Some(observation), Some(stream_state)) =
                (observations.remove(key), state.streams.get_mut(key))
            else {
                continue;
            };
            let mut stream = stream_state.commit(&observation, self);
            problems.extend(observation.problems);
            // A hard link, or a file that moved between two streams, is listed under its first name.
            stream.generations.retain(|file| {
                listed_inodes.insert((file.fingerprint.stamp.device, file.fingerprint.stamp.inode))
            });
            copy_holders.extend(files.may_hold_copies.then_some(streams.len()));
            streams.push(stream);
        }
        remove_copies_between_streams(&mut streams, &copy_holders);
        streams.retain(|stream| !stream.generations.is_empty());
        state.listing = Listing { streams, problems };
    }

    /// Examines each stream between two discoveries that agree on its files.
    fn observe_streams(
        &self,
        state: &mut State,
    ) -> (Arc<Discovery>, HashMap<OsString, Observation>, Vec<Problem>) {
        let deadline = Instant::now() + CONSISTENCY_TIMEOUT;
        let mut observations = HashMap::default();
        let mut discovery = self.discover_files(state);
        let mut pending = discovery.streams.clone();
        for attempt in 1.. {
            // A source that is found truncated then implies a copy that is found complete.
            pending.sort_by_key(|files| files.may_hold_copies);
            let observe = |files: &Arc<StreamFiles>| {
                state
                    .streams
                    .entry(files.real_path.clone().into())
                    .or_default()
                    .observe_files(files, &self.cache)
            };
            let observed: Vec<_> = pending.iter().filter_map(observe).collect();
            let later = self.discover_files(state);
            let later_streams = (!Arc::ptr_eq(&later, &discovery)).then(|| later.index_streams());
            for observation in observed {
                let key = observation.files.real_path.as_os_str();
                if later_streams
                    .as_ref()
                    .is_none_or(|streams| streams.get(key) == Some(&&observation.files))
                {
                    observations.insert(key.to_owned(), observation);
                }
            }
            pending = list_pending(&later, &pending, attempt, &mut observations);
            discovery = later;
            if pending.is_empty()
                || (attempt > IMMEDIATE_ATTEMPT_COUNT && Instant::now() > deadline)
            {
                break;
            }
            if attempt >= IMMEDIATE_ATTEMPT_COUNT && attempt % 2 == 1 {
                std::thread::sleep(RETRY_INTERVAL);
            }
        }
        let cause = format!(
            "its files were renamed or truncated without a pause for {CONSISTENCY_TIMEOUT:?}"
        );
        let describe = |files: &Arc<StreamFiles>| Problem {
            path: files.path.clone(),
            modified: None,
            error: ReadError::Unreadable(cause.clone()),
        };
        (
            discovery,
            observations,
            pending.iter().map(describe).collect(),
        )
    }

    fn discover_files(&self, state: &mut State) -> Arc<Discovery> {
        let current = state
            .discovery
            .take()
            .filter(|discovery| discovery.is_current());
        state
            .discovery
            .insert(current.unwrap_or_else(|| Arc::new(Discovery::new(&self.patterns))))
            .clone()
    }
}

/// The streams of `discovery` to examine after `attempt`, which has examined `examined`. Discards the observations
/// of possible copies while a stream that could be their source is pending.
fn list_pending(
    discovery: &Discovery,
    examined: &[Arc<StreamFiles>],
    attempt: usize,
    observations: &mut HashMap<OsString, Observation>,
) -> Vec<Arc<StreamFiles>> {
    let examined_paths: HashSet<_> = examined
        .iter()
        .map(|files| files.real_path.as_os_str())
        .collect();
    let is_pending = |files: &StreamFiles, observations: &HashMap<OsString, Observation>| {
        let key = files.real_path.as_os_str();
        !observations.contains_key(key)
            && (attempt < IMMEDIATE_ATTEMPT_COUNT
                || files.may_hold_copies
                || examined_paths.contains(key))
    };
    let list = |observations: &HashMap<_, _>| -> Vec<_> {
        discovery
            .streams
            .iter()
            .filter(|files| is_pending(files, observations))
            .cloned()
            .collect()
    };
    let pending = list(observations);
    if pending.iter().all(|files| files.may_hold_copies) {
        return pending;
    }
    observations.retain(|_, observation| !observation.files.may_hold_copies);
    list(observations)
}

/// The generation with the ID of `lost`, or else one of another stream that starts with the same events.
fn find_successor(listing: &Listing, lost: &Generation) -> Option<Arc<Generation>> {
    let generations = listing
        .streams
        .iter()
        .flat_map(|stream| &stream.generations);
    let similar = generations.filter(|found| found.fingerprint.starts_like(&lost.fingerprint));
    let rank_match = |found: &Generation| {
        let has_same_inode = found.fingerprint.stamp.inode == lost.fingerprint.stamp.inode;
        let has_same_events = found.fingerprint.is_short_copy_of(&lost.fingerprint)
            && lost.fingerprint.get_end_mark().is_some();
        [found.id == lost.id, has_same_inode, has_same_events]
    };
    similar
        .max_by_key(|found| rank_match(found))
        .filter(|found| rank_match(found).contains(&true))
        .cloned()
}
