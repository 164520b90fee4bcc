//! Lists only the files that may have been written, for as long as nothing but their growth follows a full listing.
//!
//! Any other change, and any doubt, leads to a full listing. See journal/design/query-cost-per-file.md.

mod idle_files;
mod watches;

pub(crate) use watches::Watches;

use crate::catalog::Listing;
use crate::discovery::{Member, StreamFiles};
use crate::fingerprint::Fingerprint;
use crate::generation::Generation;
use crate::identity::{Identity, SourceRules};
use crate::observe::refresh_fingerprint;
use crate::reconcile::{CatalogState, ReaderContext, create_generation};
use crate::screening::{FileKind, screen_file};
use crate::stamp::Stamp;
use foldhash::HashMap;
use idle_files::IdleFiles;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Instant;

/// A full listing that has found nothing but growth, with the growth since.
#[derive(Clone)]
pub(crate) struct Baseline {
    /// Of the full listing.
    pub start: Instant,
    /// [`Watches::count_events`] before the full listing.
    event_count: u64,
    /// [`crate::cache::Cache::get_change_count`] when the lengths of all archives were last compared.
    change_count: u64,
    /// Of the last listing, in microseconds since the Unix epoch.
    time: Option<i64>,
    unwatched_files: Vec<UnwatchedFile>,
    idle_files: Arc<IdleFiles>,
    /// An earlier listing of this baseline. Once no query has it, it saves the copy of the next one.
    spare_listing: Arc<Mutex<Option<Arc<Listing>>>>,
}

/// What was counted before a full listing.
pub(crate) struct Counts {
    pub event_count: u64,
    pub change_count: u64,
}

#[derive(Clone)]
struct UnwatchedFile {
    stream: Arc<StreamFiles>,
    member_index: usize,
    content: FileContent,
}

#[derive(Clone)]
enum FileContent {
    /// An empty file, or one that is no log of its own.
    Unlisted(Stamp),
    /// The same for a binary log, whose stamp proves nothing.
    UnlistedBinary(Arc<Fingerprint>),
    /// With the indexes of its stream and its generation in the listing.
    Listed(Identity, (usize, usize)),
}

impl Baseline {
    /// `state` and `listing` are from a full listing without problems, in which all files have kept their identities.
    /// `None` if a file needs a full listing each time.
    pub fn new(
        (state, listing): (&CatalogState, &Listing),
        (start, counts): (Instant, Counts),
        watches: &Watches,
    ) -> Option<Baseline> {
        let mut positions = HashMap::default();
        for (stream_index, stream) in listing.streams.iter().enumerate() {
            for (index, file) in stream.generations.iter().enumerate() {
                positions.insert(file.real_path.as_os_str(), (stream_index, index));
            }
        }
        let empty_files = listing.empty_files.iter();
        let empty_files = HashMap::from_iter(empty_files.map(|it| (it.path.as_os_str(), it.stamp)));
        let get_generation = |(stream_index, index): (usize, usize)| {
            &listing.streams[stream_index].generations[index]
        };
        let rotations = (state.discovery.streams.iter())
            .flat_map(|stream| stream.members.iter().rev().skip(1))
            .filter_map(|member| positions.get(member.real_path.as_os_str()));
        let watched_paths = watches.watch_files(rotations.map(|&it| &**get_generation(it)))?;
        let (mut unwatched_files, mut idle_files) = (Vec::new(), IdleFiles::default());
        for stream in &state.discovery.streams {
            let stream_state = state.streams.get(stream.get_key())?;
            for (member_index, member) in stream.members.iter().enumerate() {
                let real_path = member.real_path.as_os_str();
                let content = if watched_paths.contains(real_path) {
                    continue;
                } else if let Some(&position) = positions.get(real_path) {
                    let generation = get_generation(position);
                    let is_rotation = member_index + 1 < stream.members.len();
                    if is_rotation && idle_files.add_file(generation) {
                        continue;
                    }
                    let file_id = generation.get_file_id();
                    FileContent::Listed(stream_state.identities.get(&file_id)?.clone(), position)
                } else if let Some(&stamp) = empty_files.get(member.path.as_os_str()) {
                    FileContent::Unlisted(stamp)
                } else {
                    let mut files = stream_state.fingerprints.values();
                    let file = files.find(|file| file.stamp.inode == member.inode)?;
                    screen_file(member, stream.get_name(), file).ok()?;
                    match file.binary_log {
                        Some(_) => FileContent::UnlistedBinary(file.clone()),
                        None => FileContent::Unlisted(file.is_settled.then_some(file.stamp)?),
                    }
                };
                unwatched_files.push(UnwatchedFile {
                    stream: stream.clone(),
                    member_index,
                    content,
                });
            }
        }
        Some(Baseline {
            start,
            event_count: counts.event_count,
            change_count: counts.change_count,
            time: state.listing_time,
            unwatched_files,
            idle_files: Arc::new(idle_files),
            spare_listing: Arc::default(),
        })
    }

    /// The successors of this baseline and of its `listing`, or `None` if a full listing is needed.
    pub fn list_growth(
        &self,
        (state, listing): (&CatalogState, &Arc<Listing>),
        sources: &[SourceRules],
        watches: &Watches,
        context: &ReaderContext,
    ) -> Option<(Baseline, Arc<Listing>)> {
        let change_count = context.cache.get_change_count();
        let has_length = |file: &Arc<Generation>| file.length == file.fingerprint.get_length();
        let mut generations = listing.streams.iter().flat_map(|it| &it.generations);
        if !state.discovery.is_current(&context.guard)
            || watches.count_events() != self.event_count
            || (change_count != self.change_count && !generations.all(has_length))
            || !self.idle_files.are_unchanged()
        {
            return None;
        }
        let (mut next, mut listing) = (self.clone(), listing.clone());
        for file in &mut next.unwatched_files {
            let member = &file.stream.members[file.member_index];
            let stamp = Stamp::read(&member.real_path).ok()?;
            let (identity, (stream_index, index)) = match &mut file.content {
                FileContent::Unlisted(known) if *known == stamp => continue,
                FileContent::Unlisted(_) => return None,
                FileContent::UnlistedBinary(known) => {
                    let current =
                        refresh_fingerprint(member, stamp, Some(known), sources, &context.cache);
                    Arc::ptr_eq(&current.ok()?, known).then_some(())?;
                    continue;
                }
                FileContent::Listed(identity, position) => (identity, *position),
            };
            let known = &identity.fingerprint;
            if stamp.size == 0 || stamp.get_file_id() != known.stamp.get_file_id() {
                return None;
            }
            let current =
                refresh_fingerprint(member, stamp, Some(known), sources, &context.cache).ok()?;
            if Arc::ptr_eq(&current, known) {
                continue;
            }
            if !has_only_grown(identity, &current, (&file.stream, member), state) {
                return None;
            }
            identity.fingerprint = current;
            identity.record_growth(&context.cache);
            let listed =
                &mut self.make_unique(&mut listing).streams[stream_index].generations[index];
            *listed = create_generation(identity, member, listed.access.clone(), context);
            identity.generation = Some(listed.clone());
            if listed.is_binary {
                Arc::make_mut(&mut listing).update_losses();
            }
        }
        (next.change_count, next.time) = (change_count, Some(crate::observe::read_clock()));
        (state.discovery.is_current(&context.guard)).then_some((next, listing))
    }

    /// Like [`Arc::make_mut`]. A copy would count a reference of each file, and miss the processor's cache for each.
    fn make_unique<'a>(&self, listing: &'a mut Arc<Listing>) -> &'a mut Listing {
        if Arc::get_mut(listing).is_none() {
            let spare = self.spare_listing.lock().replace(listing.clone());
            if let Some(mut spare) = spare.and_then(Arc::into_inner) {
                for (stream, current) in spare.streams.iter_mut().zip(&listing.streams) {
                    let pairs = stream.generations.iter_mut().zip(&current.generations);
                    (pairs.filter(|(file, current)| !Arc::ptr_eq(file, current)))
                        .for_each(|(file, current)| *file = current.clone());
                }
                *listing = Arc::new(Listing {
                    streams: spare.streams,
                    problems: listing.problems.clone(),
                    skipped: listing.skipped.clone(),
                    losses: listing.losses.clone(),
                    repetitions: listing.repetitions.clone(),
                    empty_files: listing.empty_files.clone(),
                    file_set_id: listing.file_set_id,
                    appearance_times: listing.appearance_times.clone(),
                });
            }
        }
        Arc::make_mut(listing)
    }

    /// `state`, which is that of the full listing, with the growth since.
    pub fn apply_growth(&self, state: &CatalogState) -> CatalogState {
        let mut state = state.clone();
        state.listing_time = self.time;
        for file in &self.unwatched_files {
            if let FileContent::Listed(identity, _) = &file.content
                && let Some(stream) = state.streams.get_mut(file.stream.get_key())
                && let file_id = identity.fingerprint.stamp.get_file_id()
                && let Some(known) = stream.identities.get(&file_id)
                && !Arc::ptr_eq(&known.fingerprint, &identity.fingerprint)
            {
                let stream = Arc::make_mut(stream);
                (stream.fingerprints).insert(file_id, identity.fingerprint.clone());
                stream.identities.insert(file_id, identity.clone());
                (state.volumes).add_write(identity);
            }
        }
        state
    }
}

/// Whether a full listing would give `current` the `identity` of its file, without a comparison with any other.
fn has_only_grown(
    identity: &Identity,
    current: &Fingerprint,
    (stream, member): (&StreamFiles, &Member),
    state: &CatalogState,
) -> bool {
    let known = &identity.fingerprint;
    current.compression.is_none()
        && (current.stamp.get_file_id(), current.start) == (known.stamp.get_file_id(), known.start)
        && current.has_same_lineage(known)
        && identity.is_settled_at(current, state.group_history.has_named_group())
        && matches!(
            screen_file(member, stream.get_name(), current),
            Ok(FileKind::Log)
        )
}
