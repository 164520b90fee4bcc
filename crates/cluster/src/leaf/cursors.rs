//! Answers a follower's poll from the cursors of the last one that it has received. `journal/design/follow.md` has the design.

use super::Leaf;
use super::snapshot_bounds::write_bounds;
use crate::resources::followers::{FollowerState, PollCursors};
use crate::state_file::{decode_state_file, encode_state_file};
use insitu_model::coverage::{Gap, GapReason};
use insitu_model::follow::{CursorSearch, Cursors, FollowPoll};
use insitu_model::record::{EventId, LineKey};
use insitu_model::store::{LineSearch, Snapshot, SnapshotReport};
use insitu_query::Micros;
use insitu_query::time::{SECOND, Window};
use parking_lot::Mutex;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use xxhash_rust::xxh3::xxh3_64;

const DIRECTORY_NAME: &str = "follow-cursors";
/// Older cursors only repeat lines, which the follower drops.
const SAVE_INTERVAL: Micros = 10 * SECOND;
/// A node that has lost its cursors returns the lines from this long before the last received poll.
const RESUMPTION_MARGIN: Micros = 10 * SECOND;

/// What a leaf knows of its poll once the snapshot is open.
pub(super) struct OpenPoll {
    state: Arc<Mutex<FollowerState>>,
    pub start: Option<Arc<Cursors>>,
    /// Of this leaf's snapshot.
    pub end: Arc<Cursors>,
    /// Set if the node has lost the follower's cursors.
    resumption_time: Option<Micros>,
    /// The result of [`Leaf::find_min_key`].
    min_key: OnceLock<Option<LineKey>>,
}

fn create_min_key(time: Micros) -> LineKey {
    let id = EventId {
        generation: 0,
        offset: 0,
    };
    LineKey {
        time,
        node: "".into(),
        id,
    }
}

fn hash_file_set(cursors: &Cursors) -> u64 {
    let files = cursors.files.iter();
    let files =
        Vec::from_iter(files.map(|(id, it)| (id, it.absent_since, &it.path, &it.name_verdicts)));
    xxh3_64(&encode_state_file(&(files, &cursors.unread_paths)))
}

impl Leaf {
    /// The snapshot of `open_snapshot`, narrowed to the events that the follower lacks, if the request is a poll.
    pub(super) fn open_poll(
        &self,
        open_snapshot: impl Fn() -> Arc<dyn Snapshot>,
    ) -> Arc<dyn Snapshot> {
        let Some((poll, filter)) = self
            .request
            .options
            .follow
            .as_deref()
            .zip(self.statement.get_filter())
        else {
            return open_snapshot();
        };
        let received = poll.get_received_poll(&self.resources.config.node);
        let state = self.resources.followers.get_state(self.get_follower_key());
        let start = self.begin_poll(&mut state.lock(), poll);
        let search = CursorSearch {
            filter,
            window: self.request.window,
            cursors: start.as_deref(),
            // A node that has lost its cursors has a gap for that.
            unfollowed_duration: received
                .map_or(poll.elapsed.saturating_add(self.measure_query_age()), |_| 0),
            groups: self.statement.groups.as_deref(),
            has_missed_poll: received.is_some_and(|it| it.number.saturating_add(1) < poll.number),
            is_last: poll.is_last,
        };
        loop {
            let was_pending = state.lock().has_pending(poll);
            let snapshot = open_snapshot();
            let Some((snapshot, end)) = snapshot.apply_cursors(&search) else {
                return snapshot;
            };
            let end = Arc::new(end);
            // The follower may receive any attempt at a poll, so none may end before the pending cursors.
            if was_pending || self.set_pending(&mut state.lock(), poll, &end) {
                let lost_poll = received.filter(|_| start.is_none());
                self.poll.get_or_init(|| OpenPoll {
                    state,
                    start: start.clone(),
                    end,
                    resumption_time: lost_poll.map(|it| it.time.saturating_sub(RESUMPTION_MARGIN)),
                    min_key: OnceLock::new(),
                });
                return snapshot;
            }
        }
    }

    /// Returns the cursors from which `poll` starts.
    fn begin_poll(&self, state: &mut FollowerState, poll: &FollowPoll) -> Option<Arc<Cursors>> {
        if state.latest_number.is_none() {
            state.pending = self.load_cursors();
            state.latest_number = state.pending.as_ref().map(|it| it.number);
        }
        if state.latest_number < Some(poll.number) {
            state.latest_number = Some(poll.number);
            let received = poll.get_received_poll(&self.resources.config.node);
            // After a restart, the follower may have received another attempt at this poll, or a later poll.
            state.is_frozen = received.is_some() && !state.has_begun_poll;
            state.has_begun_poll = true;
            match received {
                None => (state.received, state.saved) = (None, None),
                Some(received) => {
                    if let Some(pending) = state.pending.take_if(|it| it.number <= received.number)
                    {
                        self.save_received_cursors(state, &pending);
                        state.received = Some(pending);
                    }
                }
            }
            state.pending = None;
        }
        state.received.as_ref().map(|it| it.cursors.clone())
    }

    /// False if another attempt at `poll` has set its cursors first.
    fn set_pending(
        &self,
        state: &mut FollowerState,
        poll: &FollowPoll,
        cursors: &Arc<Cursors>,
    ) -> bool {
        if state.has_pending(poll) {
            return false;
        }
        let pending = state.pending.insert(PollCursors {
            number: poll.number,
            cursors: cursors.clone(),
        });
        if state.received.is_none() {
            self.save_cursors(pending);
        }
        (self.resources.followers)
            .set_cursor_count(self.get_follower_key(), 2 * cursors.files.len());
        true
    }

    /// Adds the gap of lost cursors to `report`, and makes the next poll read the files again that this attempt could not read or list.
    pub(super) fn amend_poll_report(&self, report: &mut SnapshotReport) {
        let Some((open, poll)) = self.poll.get().zip(self.request.options.follow.as_deref()) else {
            return;
        };
        report.gaps.extend(open.resumption_time.map(|_| Gap {
            window: self.request.window,
            reason: GapReason::Gone,
            path: None,
            round: None,
            detail: Some("the node has lost the follower's cursors and continues by time, so late lines may be missing".into()),
        }));
        let mut generations = self.get_snapshot().list_unread_generations();
        let state = &mut *open.state.lock();
        let Some(pending) = (state.pending.as_mut()).filter(|it| it.number == poll.number) else {
            return;
        };
        if !Arc::ptr_eq(&pending.cursors, &open.end) {
            let find_position =
                |cursors: &Cursors, id| cursors.files.get(id).map(|it| (it.length, it.end));
            generations.extend(pending.cursors.files.keys().filter(|&id| {
                let start = open
                    .start
                    .as_ref()
                    .and_then(|start| find_position(start, id));
                find_position(&open.end, id) == start
                    && find_position(&pending.cursors, id) != start
            }));
        }
        if generations.is_empty() {
            return;
        }
        let files = &mut Arc::make_mut(&mut pending.cursors).files;
        for id in generations {
            files.remove(&id);
            let start = open.start.as_ref().and_then(|start| start.files.get(&id));
            files.extend(start.map(|cursor| (id, cursor.clone())));
        }
        if state.received.is_none() {
            self.save_cursors(pending);
        }
    }

    /// The window in which a search counts lines. Only a store call may use it.
    pub fn get_line_window(&self) -> Window {
        let resumption_time = self.poll.get().and_then(|poll| poll.resumption_time);
        let since = self.request.window.since;
        Window {
            since: since.max(resumption_time.unwrap_or(since)),
            ..self.request.window
        }
    }

    /// The least key that a poll returns, if the follower's limit applies to this node. Only a store call may use it.
    pub fn find_min_key(&self) -> Option<&LineKey> {
        let (open, poll) = self
            .poll
            .get()
            .zip(self.request.options.follow.as_deref())?;
        let find_key = || {
            let is_first = poll
                .get_received_poll(&self.resources.config.node)
                .is_none();
            let start = poll.start_limit.filter(|_| is_first)?;
            let limit = usize::try_from(start.limit).unwrap_or(usize::MAX);
            let mut keys = (self.get_snapshot().find_lines(&LineSearch {
                is_reversed: false,
                filter: self.statement.get_filter()?,
                window: start.window.intersect(self.request.window),
                limit,
                before: None,
                needs_count: false,
            }))
            .keys;
            Some(match keys.len() < limit {
                true => create_min_key(start.window.since),
                false => keys.pop().unwrap_or(create_min_key(start.window.until)),
            })
        };
        open.min_key.get_or_init(find_key).as_ref()
    }

    pub(super) fn get_follower_key(&self) -> u64 {
        let follower_id = self.request.options.follower_id;
        xxh3_64(&encode_state_file(&(follower_id, &self.statement.groups)))
    }

    fn get_cursors_path(&self) -> Option<PathBuf> {
        let directory = self
            .resources
            .config
            .state_directory
            .as_ref()?
            .join(DIRECTORY_NAME);
        Some(directory.join(format!("{:016x}", self.get_follower_key())))
    }

    fn load_cursors(&self) -> Option<PollCursors> {
        let (number, cursors): (u64, Cursors) =
            decode_state_file(&std::fs::read(self.get_cursors_path()?).ok()?)?;
        let cursors = Arc::new(cursors);
        Some(PollCursors { number, cursors })
    }

    /// Cursors without a file that has come or gone since would repeat its gaps after a restart.
    fn save_received_cursors(&self, state: &mut FollowerState, received: &PollCursors) {
        let (now, hash) = (
            self.resources.runtime.get_time(),
            hash_file_set(&received.cursors),
        );
        if (state.saved)
            .is_none_or(|saved| saved.1 != hash || now.abs_diff(saved.0) >= SAVE_INTERVAL as u64)
        {
            self.save_cursors(received);
            state.saved = Some((now, hash));
        }
    }

    fn save_cursors(&self, poll: &PollCursors) {
        let bytes = encode_state_file(&(poll.number, &*poll.cursors));
        if let Some(Err(error)) = self
            .get_cursors_path()
            .map(|path| write_bounds(&path, &bytes))
        {
            tracing::debug!(%error, "cannot save the cursors of a follower");
        }
    }
}

impl FollowerState {
    /// Also true for an outdated attempt, whose reply the follower no longer waits for.
    fn has_pending(&self, poll: &FollowPoll) -> bool {
        self.pending.is_some() || self.is_frozen || self.latest_number != Some(poll.number)
    }
}
