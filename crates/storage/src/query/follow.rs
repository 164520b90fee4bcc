//! Narrows a snapshot to the events that a follower's cursors have not passed. `journal/design/follow.md` has the design.

mod changed_formats;
mod fragments;
mod lost_files;
mod new_events;
mod unlisted_writes;

use crate::query::node_snapshot::NodeSnapshot;
use crate::snapshot::log_file::{LogFile, group_by_segment};
use crate::store::read_last_time;
use foldhash::HashSet;
use insitu_logfiles::ReadError;
use insitu_model::follow::{CursorSearch, Cursors, FileCursor};
use insitu_query::Micros;
use insitu_query::filter::{Filter, SourceFields, Target};
use insitu_query::time::{SECOND, Window};
use new_events::NewEvents;

/// A first poll that comes sooner after the follower's start counts as that start.
const MIN_UNFOLLOWED_DURATION: Micros = SECOND;
const REPLACEMENT_DETAIL: &str = "it has replaced a followed file, and may be an edit of it or a new log, so only its later events are printed; set `overwrites = true` on its source if each write is a new log";
const ROTATION_DETAIL: &str = "it appeared between two polls, and may be a rotation of the followed path or another writer's log; use a `path:` pattern that matches both names";

/// See [`FileCursor::name_verdicts`].
fn list_name_verdicts(filter: &Filter, fields: &SourceFields) -> Vec<bool> {
    let predicates = filter.get_predicates().into_iter();
    let verdicts = predicates.filter_map(|predicate| match predicate.target {
        Target::Path => Some(predicate.test.matches(fields.path.as_bytes())),
        Target::Service => Some(predicate.test.matches(fields.service.as_bytes())),
        ref target if target.is_pod_label() => {
            Some((target.get_source_value(fields)).is_some_and(|it| predicate.test.matches(it)))
        }
        _ => None,
    });
    verdicts.collect()
}

/// An event can name another service than its file's, but no other path.
fn is_excluded_path(filter: &Filter, path: &str) -> bool {
    let verdict = filter.evaluate(&mut |predicate| {
        (predicate.target == Target::Path).then(|| predicate.test.matches(path.as_bytes()))
    });
    verdict == Some(false)
}

/// What one poll knows while it narrows the files of a snapshot.
struct Poll<'a> {
    snapshot: &'a NodeSnapshot,
    search: &'a CursorSearch<'a>,
    /// The cursors of the files that the snapshot lacks.
    absent_cursors: Vec<&'a FileCursor>,
    /// The follower's start, if this is the node's first poll and it comes late.
    unfollowed_since: Option<Micros>,
}

impl NodeSnapshot {
    /// See [`insitu_model::store::Snapshot::apply_cursors`].
    pub(super) fn narrow_to_cursors(&self, search: &CursorSearch<'_>) -> (NodeSnapshot, Cursors) {
        self.shared.listing_history.record_poll(&self.listing);
        let listed_ids = HashSet::from_iter(self.files.iter().map(|it| it.content.generation.id));
        let known_cursors = search.cursors.iter().flat_map(|cursors| &cursors.files);
        let absent_cursors = known_cursors.filter(|(id, _)| !listed_ids.contains(id));
        let poll = Poll {
            snapshot: self,
            search,
            absent_cursors: absent_cursors.map(|(_, cursor)| cursor).collect(),
            unfollowed_since: (search.cursors.is_none()
                && search.unfollowed_duration >= MIN_UNFOLLOWED_DURATION)
                .then(|| self.time.saturating_sub(search.unfollowed_duration)),
        };
        let problems = self.listing.problems.iter();
        let mut cursors = Cursors {
            time: self.time,
            unread_paths: problems.filter_map(|it| it.get_visible_path()).collect(),
            ..Cursors::default()
        };
        let start_cursors = poll.unfollowed_since.map(|time| {
            poll.report_unfollowed_logs(time);
            Cursors {
                time,
                ..Cursors::default()
            }
        });
        if let Some(previous) = search.cursors.or(start_cursors.as_ref()) {
            cursors.files = poll.report_lost_files(previous, &listed_ids, &cursors.unread_paths);
            poll.report_lost_empty_files(previous);
            poll.report_outage(previous);
        }
        let mut snapshot = self.apply_current_index();
        for (index, file) in snapshot.files.iter_mut().enumerate() {
            let successor =
                (self.files.get(index + 1)).filter(|it| it.stream_index == file.stream_index);
            let id = file.content.generation.id;
            (cursors.files).extend(poll.narrow_file(file, successor).map(|cursor| (id, cursor)));
        }
        snapshot.segments = group_by_segment(&snapshot.files).into();
        (snapshot, cursors)
    }

    /// See [`insitu_model::store::Snapshot::list_unread_generations`].
    pub(super) fn list_failed_generations(&self) -> Vec<u64> {
        let contents = self.files.iter().map(|file| &file.content);
        let failed = contents.filter(|content| content.read_error.get().is_some());
        failed.map(|content| content.generation.id).collect()
    }
}

impl Poll<'_> {
    /// Leaves only the new events of `file`, and returns its next cursor. After a read error, that is the previous one.
    fn narrow_file(&self, file: &mut LogFile, successor: Option<&LogFile>) -> Option<FileCursor> {
        let id = file.content.generation.id;
        let previous = (self.search.cursors).and_then(|cursors| cursors.files.get(&id));
        let error = match self.try_narrow_file(file, previous, successor) {
            Ok(cursor) => return Some(cursor),
            Err(error) => error,
        };
        file.parts.clear();
        (self.snapshot.findings.lock()).add_error(file, Window::ALL, &error);
        match error {
            // No later poll would read more.
            ReadError::Damaged(_) => Some(self.describe_file(file, successor)),
            _ => previous.cloned(),
        }
    }

    fn try_narrow_file(
        &self,
        file: &mut LogFile,
        previous: Option<&FileCursor>,
        successor: Option<&LogFile>,
    ) -> Result<FileCursor, ReadError> {
        let mut cursor = self.describe_file(file, successor);
        let is_unfollowed = (self.unfollowed_since).is_some_and(|since| cursor.modified >= since);
        if previous.is_none() && (self.search.cursors.is_some() || is_unfollowed) {
            self.report_unseen_rotation(file)?;
        }
        if cursor.is_excluded {
            file.parts.clear();
            return Ok(cursor);
        }
        // A new name can make the earlier events match.
        let previous = previous.filter(|it| it.name_verdicts == cursor.name_verdicts);
        let whole_content = file.content.clone();
        let has_fragment = self.hold_back_fragment(file, previous, successor)?;
        cursor.length = file.content.generation.length;
        cursor.continued_length =
            (file.content.continuation.as_ref()).map_or(0, |it| it.bytes.len() as u64);
        let is_unchanged = |previous: &&FileCursor| {
            previous.end == cursor.end
                && previous.continued_length == cursor.continued_length
                && (cursor.is_compressed || previous.length == cursor.length)
        };
        let new_events = match previous.filter(is_unchanged) {
            Some(previous) => {
                cursor.length = cursor.length.or(previous.length);
                cursor.times = cursor.times.unite(previous.times);
                cursor.boundary.clone_from(&previous.boundary);
                cursor.has_fragment_notice = previous.has_fragment_notice;
                if !has_fragment {
                    self.report_undone_write(file, previous, &mut cursor);
                }
                Some(NewEvents::default())
            }
            None => {
                if let Some(time) = read_last_time(file) {
                    cursor.times = cursor.times.unite(Window::at(time));
                }
                self.find_new_events(file, previous, &mut cursor)?
            }
        };
        if has_fragment && previous.is_some() && !cursor.has_fragment_notice {
            cursor.has_fragment_notice = self.report_fragment(file, &whole_content, &cursor)?;
        }
        if let Some(new_events) = new_events {
            let retested = previous
                .map(|it| self.retest_passed_events(file, it, &cursor))
                .transpose()?;
            new_events.unite(retested.flatten()).apply_to(file);
        }
        Ok(cursor)
    }

    /// `None` if all events of `file` are new.
    fn find_new_events(
        &self,
        file: &LogFile,
        previous: Option<&FileCursor>,
        cursor: &mut FileCursor,
    ) -> Result<Option<NewEvents>, ReadError> {
        let generation = &file.content.generation;
        let report_progress = || self.snapshot.work.report_progress();
        if let Some(previous) = previous
            && let Some(length) = previous.length
            && (previous.is_compressed
                || generation.has_content_end(previous.end, &report_progress))
        {
            let new_events = self.find_appended_events(file, previous, length, cursor)?;
            cursor.times = cursor.times.unite(previous.times);
            cursor.length = cursor.length.or(generation.refresh_length().length);
            return Ok(Some(new_events));
        }
        let is_replaced = |absent: &&FileCursor| {
            let has_same_start = absent.stream_path == cursor.stream_path
                && absent.times.since == cursor.times.since;
            !absent.is_excluded && (absent.path == cursor.path || has_same_start)
        };
        let replaced = self
            .absent_cursors
            .iter()
            .copied()
            .filter(is_replaced)
            .chain(previous);
        let Some(until) = replaced.map(|it| it.times.until).max() else {
            return Ok(None);
        };
        if previous.is_none()
            && (file.content.source.overwrites || file.head.first_time >= Some(until))
        {
            return Ok(None);
        }
        let window = Window {
            since: Micros::MIN,
            // The events of an undated file all take the time of the replacement.
            until: file.head.first_time.map_or(self.snapshot.time, |_| until),
        };
        self.add_gap(
            &cursor.path,
            window,
            &ReadError::Ambiguous(REPLACEMENT_DETAIL.to_owned()),
        );
        self.find_later_events(file, until).map(Some)
    }

    /// Adds a gap if the new `file` has an event that would match only at its stream's live path.
    fn report_unseen_rotation(&self, file: &LogFile) -> Result<(), ReadError> {
        let (filter, fields) = (self.search.filter, file.get_fields());
        let live_fields = SourceFields {
            path: file.get_stream_path(),
            ..fields.clone()
        };
        if list_name_verdicts(filter, &live_fields) == list_name_verdicts(filter, fields)
            || is_excluded_path(filter, &live_fields.path)
        {
            return Ok(());
        }
        let mut window: Option<Window> = None;
        self.visit_events(&file.content, file.content.get_start(), |located| {
            let time = located.locator.time;
            if self.search.window.contains(time)
                && filter.matches(located.event, &live_fields)
                && !filter.matches(located.event, fields)
            {
                window = Some(window.unwrap_or(Window::at(time)).unite(Window::at(time)));
            }
            false
        })?;
        if let Some(window) = window {
            self.add_gap(
                &file.get_path(),
                window,
                &ReadError::Ambiguous(ROTATION_DETAIL.to_owned()),
            );
        }
        Ok(())
    }

    /// The cursor at the end of `file`, as far as that takes no read.
    fn describe_file(&self, file: &LogFile, successor: Option<&LogFile>) -> FileCursor {
        let (generation, fields) = (&file.content.generation, file.get_fields());
        FileCursor {
            length: generation.length,
            continued_length: 0,
            end: generation.get_end(),
            is_compressed: generation.is_compressed,
            boundary: Vec::new(),
            format_context: changed_formats::encode_format_context(&file.content),
            modified: generation.modified,
            identity: generation.compute_file_identity(),
            first_line_identity: generation.compute_first_line_identity(),
            path: file.get_path().into_owned(),
            stream_path: file.get_stream_path(),
            times: file.get_known_window(&self.snapshot.shared.scan_cache),
            name_verdicts: list_name_verdicts(self.search.filter, fields),
            is_excluded: is_excluded_path(self.search.filter, &fields.path),
            is_live: !generation.is_compressed
                && successor.is_none_or(|successor| !successor.position.has_predecessor()),
            has_fragment_notice: false,
            absent_since: None,
        }
    }

    fn add_gap(&self, path: &str, window: Window, error: &ReadError) {
        let mut findings = self.snapshot.findings.lock();
        findings.add_gap(Some(path.to_owned()), window, error);
    }
}
