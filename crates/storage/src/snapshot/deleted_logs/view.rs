//! The deleted logs as one snapshot sees them: which of them a query's filters may have matched, and which are holes.

use super::records::{DeletedLog, LogFields, get_start_time};
use crate::cache::scans::ScanCache;
use crate::snapshot::log_file::{LogFile, hash_path};
use foldhash::{HashMap, HashSet};
use insitu_model::coverage::DeletedContent;
use insitu_model::store::SnapshotFile;
use insitu_query::Micros;
use insitu_query::filter::{Filter, Predicate, Target};
use insitu_query::time::Window;
use std::cell::LazyCell;
use std::sync::Arc;

#[derive(Clone, Default)]
pub struct DeletionView {
    pub logs: Arc<Vec<DeletedLog>>,
    /// Those of a limited user.
    pub groups: Option<Vec<String>>,
    /// The user lacks a group. A log's `services` are those of its index segment, which has files of all groups.
    pub hides_services: bool,
    /// The generations of a resumed query's first snapshot. If one is missing, that is a `gone` gap.
    pub resumed_ids: HashSet<u64>,
}

/// Which events of a deleted log a query may have matched.
#[derive(Clone, Copy, PartialEq, Eq)]
enum MatchScope {
    All,
    /// Those from this time on, whose services are unknown.
    Tail(Micros),
    None,
}

impl DeletionView {
    /// The times that may have had an event that matches one of `filters`, or any event if there is no filter.
    pub fn list_windows(&self, filters: &[&Filter], node: &str) -> Vec<Window> {
        let get_window = |log: &DeletedLog| match self.find_match_scope(log, filters, node) {
            MatchScope::All => Some(log.get_possible_window()),
            MatchScope::Tail(since) => Some(cut_window(log.window, since)),
            MatchScope::None => None,
        };
        let logs = self.logs.iter().filter(|log| self.is_of_groups(log));
        Vec::from_iter(logs.filter_map(get_window))
    }

    /// The listed content of `window` that `files`, which are all of the snapshot's, lack.
    pub fn list_content(
        &self,
        window: Window,
        filters: &[&Filter],
        node: &str,
        files: &[LogFile],
        scan_cache: &ScanCache,
    ) -> Vec<DeletedContent> {
        let logs = self.logs.iter().filter(|log| self.is_visible(log));
        let logs = logs.filter_map(|log| Some((log, log.get_lost_window()?)));
        let logs = Vec::from_iter(logs.filter(|(_, lost_window)| lost_window.overlaps(window)));
        if logs.is_empty() {
            return Vec::new();
        }
        // A concurrent listing may have recorded a deletion that followed this snapshot's.
        let listed_ids = HashSet::from_iter(files.iter().map(|file| file.content.generation.id));
        // A live file is newer than its rotations, whatever its timestamps say.
        let is_rotation = |file: &&LogFile| file.content.generation.path != file.get_stream().path;
        let mut rotation_starts = HashMap::<u64, Micros>::default();
        let (mut file_starts, mut stream_paths) = (HashSet::default(), HashMap::default());
        for files in files.chunk_by(|left, right| left.stream_index == right.stream_index) {
            let stream_hash = hash_path(&files[0].get_stream().path);
            stream_paths.insert(stream_hash, &files[0].get_stream().path);
            file_starts.extend(files.iter().map(|file| (stream_hash, file.head.first_time)));
            if let Some(file) = files.iter().find(is_rotation) {
                let start = rotation_starts.entry(stream_hash).or_insert(Micros::MAX);
                *start = get_start_time(file, scan_cache).min(*start);
            }
        }
        let mut contents = Vec::new();
        for (log, lost_window) in logs {
            if listed_ids.contains(&log.generation_id) {
                continue;
            }
            let fields = self.get_fields(log);
            let since = (log.details.lost_window).map_or(lost_window.since, |it| it.since);
            let extent = log.evidence.extent.as_ref();
            let is_older = |file: &LogFile| get_start_time(file, scan_cache) < lost_window.until;
            let has_older_content = (rotation_starts.get(&log.stream_hash))
                .is_some_and(|&start| start < since)
                || (log.details.is_start_kept
                    && (file_starts.contains(&(log.stream_hash, Some(log.window.since)))
                        || extent.is_some_and(|it| listed_ids.contains(&it.generation_id))))
                || (log.evidence.is_hole && files.iter().any(is_older));
            let scope = self.find_match_scope(log, filters, node);
            let listed_path = || Some(stream_paths.get(&log.stream_hash)?.to_string_lossy().into());
            let content = DeletedContent {
                window: lost_window.intersect(window),
                path: (fields.map(|fields| fields.stream_path.to_string()))
                    .or_else(|| listed_path().filter(|_| log.details.fields.is_none())),
                is_hole: has_older_content,
                may_match: scope == MatchScope::All,
            };
            if let MatchScope::Tail(since) = scope
                && fields.is_some_and(|fields| fields.has_listed_tail)
                && cut_window(lost_window, since).overlaps(window)
            {
                contents.push(DeletedContent {
                    window: cut_window(lost_window, since).intersect(window),
                    path: content.path.clone(),
                    is_hole: false,
                    may_match: true,
                });
            }
            contents.push(content);
        }
        contents
    }

    /// The times of the listed content that is lost between `older` and `newer`, which are adjacent files of a stream.
    pub fn find_hole(
        &self,
        [older, newer]: [&LogFile; 2],
        scan_cache: &ScanCache,
    ) -> Option<Window> {
        self.logs.first()?;
        let stream_hash = hash_path(&newer.get_stream().path);
        let generations = [older, newer].map(|file| &file.content.generation);
        let starts = LazyCell::new(|| {
            [older, newer].map(|file| match file.head.first_time {
                Some(time) => time,
                None => get_start_time(file, scan_cache).min(file.content.generation.modified),
            })
        });
        // A concurrent listing may have recorded a deletion that followed this snapshot's.
        let logs = self.logs.iter().filter(|log| {
            log.stream_hash == stream_hash
                && generations.iter().all(|it| it.id != log.generation_id)
                && self.is_of_groups(log)
        });
        let get_hole = |log: &DeletedLog| {
            let (lost, [older_start, newer_start]) = (log.details.lost_window?, *starts);
            let is_older_by_write = older.content.generation.modified <= lost.until;
            // The lost end of a file lies after that file, unless the file has got later events since.
            let is_between = match log.details.is_start_kept {
                true if log.window.since == older_start => match older.get_outline() {
                    Some(_) => older.get_known_window(scan_cache).until <= lost.until,
                    None => is_older_by_write,
                },
                true if log.window.since == newer_start => false,
                // A late first line can date `older` before a file that precedes it, but not its last write.
                _ => {
                    older_start < lost.since
                        && is_older_by_write
                        && (lost.since < newer_start || lost.until <= newer_start.saturating_add(1))
                }
            };
            is_between.then_some(lost)
        };
        logs.filter_map(get_hole).reduce(Window::unite)
    }

    /// The logs that `files`, which are all of the snapshot's, lack.
    pub fn list_files(&self, files: &[LogFile]) -> Vec<SnapshotFile> {
        let listed_ids = HashSet::from_iter(files.iter().map(|file| file.content.generation.id));
        let logs = (self.logs.iter())
            .filter(|log| self.is_visible(log) && !listed_ids.contains(&log.generation_id));
        Vec::from_iter(logs.filter_map(|log| {
            Some(SnapshotFile {
                generation: log.generation_id,
                path: String::new(),
                stream_index: 0,
                // An entry without an extent stands for several logs, so no file replaces it.
                length: (log.evidence.extent.as_ref()).map_or(Some(u64::MAX), |it| it.length),
                end_hash: None,
                is_settled: true,
                window: log.get_lost_window()?,
                first_time: None,
                has_matches: false,
            })
        }))
    }

    /// The stream's path, if it is known, of each log that may have had a match of `filter` from `since` on.
    pub fn list_written_logs(
        &self,
        since: Micros,
        filter: &Filter,
        node: &str,
    ) -> Vec<Option<String>> {
        let logs = self.logs.iter().filter(|log| {
            log.window.until > since
                && self.is_visible(log)
                && self.find_match_scope(log, &[filter], node) != MatchScope::None
        });
        Vec::from_iter(logs.map(|log| Some(self.get_fields(log)?.stream_path.to_string())))
    }

    fn is_visible(&self, log: &DeletedLog) -> bool {
        self.is_of_groups(log) && !self.resumed_ids.contains(&log.generation_id)
    }

    /// Whether the log may have had lines of the user's groups.
    fn is_of_groups(&self, log: &DeletedLog) -> bool {
        (self.groups.as_ref().zip(log.evidence.access.as_ref()))
            .is_none_or(|(groups, it)| it.is_granted_to(groups) || it.affects_user(groups))
    }

    /// `None` also if the user may not see them.
    fn get_fields<'a>(&self, log: &'a DeletedLog) -> Option<&'a LogFields> {
        let is_granted = (self.groups.as_ref().zip(log.evidence.access.as_ref()))
            .is_none_or(|(groups, access)| access.is_granted_to(groups));
        log.details.fields.as_ref().filter(|_| is_granted)
    }

    fn find_match_scope(&self, log: &DeletedLog, filters: &[&Filter], node: &str) -> MatchScope {
        let fields = self.get_fields(log);
        let may_match = |tests_services| {
            let mut filters = filters.iter();
            filters.any(|filter| may_match_filter(fields, filter, node, tests_services))
        };
        if filters.is_empty() || may_match(!self.hides_services) {
            return MatchScope::All;
        }
        match fields.and_then(|fields| fields.tail_since) {
            Some(since) if may_match(false) => MatchScope::Tail(since),
            _ => MatchScope::None,
        }
    }
}

/// The part of `window` from `since` on, and at least its last moment.
fn cut_window(window: Window, since: Micros) -> Window {
    Window {
        since: since.min(window.until.saturating_sub(1)).max(window.since),
        ..window
    }
}

fn may_match_filter(
    fields: Option<&LogFields>,
    filter: &Filter,
    node: &str,
    tests_services: bool,
) -> bool {
    let mut decide = |Predicate { target, test }: &Predicate| match target {
        Target::Node => Some(test.matches(node.as_bytes())),
        Target::Path => Some(test.matches(fields?.path.as_ref()?.as_bytes())),
        Target::Service if tests_services => {
            let mut services = fields?.services.as_ref()?.iter();
            services.all(|name| !test.matches(name)).then_some(false)
        }
        _ => None,
    };
    filter.evaluate(&mut decide) != Some(false)
}
