//! Combines observations of single streams, which are made while files are renamed, so that no file is lost.
//!
//! Three rules give that, and none depends on what an observation is:
//!
//! - A stream's observation counts only if the discoveries before and after it agree on the stream's files.
//! - A file can move to a stream of the same name that has no live file, as with logrotate's `olddir`. So such a
//!   stream is observed again whenever one of its name is.
//! - A file of a stream whose observation does not count is followed into any other stream, by its inode or by the name
//!   of its archive. Log4j moves `app.log` to the stream `app-1.log`, and then back as `app-1.log.gz`.

use crate::discovery::{Discovery, Member, StreamFiles};
use crate::names::strip_compression;
use foldhash::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::sync::Arc;

/// A stream with a new name that appears after this many attempts holds no line from before the listing.
pub(crate) const IMMEDIATE_ATTEMPT_COUNT: usize = 3;

/// The I/O of a listing.
pub(crate) trait Observer {
    type Observation;

    fn discover_files(&mut self) -> Arc<Discovery>;

    /// `None` if one of `files` was moved or truncated meanwhile.
    fn observe_stream(&mut self, files: &Arc<StreamFiles>) -> Option<Self::Observation>;

    /// Called after the failed `attempt`, which counts from 1. Returns false to give up.
    fn prepare_retry(&mut self, attempt: usize) -> bool;
}

pub(crate) struct Outcome<T> {
    /// By source, and then by path.
    pub observations: Vec<T>,
    /// The streams that changed during every attempt.
    pub unstable_streams: Vec<Arc<StreamFiles>>,
    pub last_discovery: Arc<Discovery>,
}

/// Every file that exists throughout the call is in an observation, or in one of the unstable streams.
pub(crate) fn observe_streams<O: Observer>(observer: &mut O) -> Outcome<O::Observation> {
    let mut discovery = observer.discover_files();
    let mut pending = discovery.streams.clone();
    let mut accepted: Vec<(Arc<StreamFiles>, O::Observation)> = Vec::new();
    let mut known_names: HashSet<OsString> = HashSet::default();
    let mut unobserved_files = UnobservedFiles::default();
    for attempt in 1.. {
        // A live file that is found truncated then implies a copy that is found complete.
        pending.sort_by_key(|files| (!files.has_live_file(), files.get_name().len()));
        let observed: Vec<_> = pending
            .drain(..)
            .map(|files| (observer.observe_stream(&files), files))
            .collect();
        let earlier = std::mem::replace(&mut discovery, observer.discover_files());
        let is_unchanged = Arc::ptr_eq(&earlier, &discovery);
        let later_streams = match is_unchanged {
            true => HashMap::default(),
            false => discovery.index_streams(),
        };
        let mut failed = Vec::new();
        for (observation, files) in observed {
            let is_stable = is_unchanged || later_streams.get(files.get_key()) == Some(&&files);
            match observation.filter(|_| is_stable) {
                Some(observation) => accepted.push((files, observation)),
                None => failed.push(files),
            }
        }
        if is_unchanged && failed.is_empty() {
            break;
        }
        if attempt <= IMMEDIATE_ATTEMPT_COUNT {
            let names = earlier.streams.iter().map(|files| files.get_name());
            known_names.extend(names.map(OsString::from));
        }
        let failed_keys: HashSet<_> = failed.iter().map(|files| files.get_key()).collect();
        failed
            .iter()
            .for_each(|files| unobserved_files.add_members(files));
        let receiver_keys = unobserved_files.find_receivers(&discovery, &mut accepted);
        let may_hold_old_lines = |files: &StreamFiles| {
            attempt < IMMEDIATE_ATTEMPT_COUNT
                || receiver_keys.contains(files.get_key())
                || failed_keys.contains(files.get_key())
                || (!files.has_live_file() && known_names.contains(files.get_name()))
        };
        pending = list_pending(&discovery, &accepted, may_hold_old_lines);
        let unstable_names: HashSet<_> = failed
            .iter()
            .chain(&pending)
            .map(|files| files.get_name().to_owned())
            .collect();
        accepted.retain(|(files, _)| {
            files.has_live_file() || !unstable_names.contains(files.get_name())
        });
        pending = list_pending(&discovery, &accepted, may_hold_old_lines);
        // Where the files of a vanished stream went can show only in the next discovery.
        if unstable_names.is_empty() || !observer.prepare_retry(attempt) {
            break;
        }
    }
    accepted.sort_by(|(a, _), (b, _)| {
        (a.source_index, a.get_key()).cmp(&(b.source_index, b.get_key()))
    });
    Outcome {
        observations: accepted.into_iter().map(|entry| entry.1).collect(),
        unstable_streams: pending,
        last_discovery: discovery,
    }
}

/// The members of the streams whose observations do not count, until a discovery shows where they are.
#[derive(Default)]
struct UnobservedFiles {
    inodes: HashSet<u64>,
    /// Without the suffixes of compression.
    names: HashSet<Vec<u8>>,
}

impl UnobservedFiles {
    fn add_members(&mut self, files: &StreamFiles) {
        for member in &files.members {
            self.inodes.insert(member.inode);
            self.names
                .insert(strip_compression(member.get_name()).to_vec());
        }
    }

    fn may_be_held_by(&self, member: &Member) -> bool {
        let base_name = strip_compression(member.get_name());
        self.inodes.contains(&member.inode)
            || (base_name.len() < member.get_name().len() && self.names.contains(base_name))
    }

    /// The keys of the streams of `discovery` that must be observed for these files. Removes them from `accepted`,
    /// whereupon their earlier members are unobserved too.
    fn find_receivers<'a, T>(
        &mut self,
        discovery: &'a Discovery,
        accepted: &mut Vec<(Arc<StreamFiles>, T)>,
    ) -> HashSet<&'a OsStr> {
        let mut receiver_keys = HashSet::default();
        while !self.inodes.is_empty() || !self.names.is_empty() {
            let observed: HashMap<_, _> =
                (accepted.iter().map(|(files, _)| (files.get_key(), files))).collect();
            let is_receiver = |files: &&Arc<StreamFiles>| {
                let known = observed.get(files.get_key());
                let is_new = |member: &Member| known.is_none_or(|it| !it.members.contains(member));
                known != Some(files)
                    && (files.members.iter()).any(|it| self.may_be_held_by(it) && is_new(it))
            };
            let receivers = discovery.streams.iter().filter(is_receiver);
            receiver_keys.extend(receivers.map(|files| files.get_key()));
            let accepted_count = accepted.len();
            accepted
                .extract_if(.., |(files, _)| receiver_keys.contains(files.get_key()))
                .for_each(|(files, _)| self.add_members(&files));
            if accepted.len() == accepted_count {
                break;
            }
        }
        let receivers = discovery
            .streams
            .iter()
            .filter(|files| receiver_keys.contains(files.get_key()));
        for member in receivers.flat_map(|files| &files.members) {
            self.inodes.remove(&member.inode);
            self.names.remove(strip_compression(member.get_name()));
        }
        receiver_keys
    }
}

/// The streams of `discovery` that are not in `accepted`, and for which `is_needed` holds.
fn list_pending<T>(
    discovery: &Discovery,
    accepted: &[(Arc<StreamFiles>, T)],
    is_needed: impl Fn(&StreamFiles) -> bool,
) -> Vec<Arc<StreamFiles>> {
    let accepted_keys: HashSet<_> = accepted.iter().map(|(files, _)| files.get_key()).collect();
    let streams = discovery.streams.iter();
    streams
        .filter(|files| !accepted_keys.contains(files.get_key()) && is_needed(files))
        .cloned()
        .collect()
}

#[cfg(test)]
mod tests;
