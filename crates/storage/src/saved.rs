//! A store of one node's events in a saved result, for `--from`. It has no index: each call parses the events of its window.

mod events;
mod snapshot;

use insitu_model::coverage::{DeletedContent, Gap};
use insitu_model::record::{Line, SavedClock};
use insitu_model::store::{LogStore, Snapshot, StoreStatus, Work};
use insitu_query::Micros;
use insitu_query::filter::SourceFields;
use insitu_query::time::Window;
use snapshot::SavedSnapshot;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

/// What saved results have of one node.
#[derive(Default)]
pub struct SavedNode {
    /// In any order, and with repetitions.
    pub lines: Vec<Line>,
    pub gaps: Vec<Gap>,
    pub deleted: Vec<DeletedContent>,
    /// See [`LogStore::list_unsaved_gaps`].
    pub unsaved_gaps: Vec<Gap>,
    /// That of a query without `--since` and `--until`. It reaches to the saved events outside of the saved windows.
    pub default_window: Option<Window>,
    pub clock: Option<SavedClock>,
}

#[derive(Clone)]
pub struct SavedStore(Arc<SavedLogs>);

struct SavedLogs {
    /// Its lines are distinct, and in the order of their IDs.
    node: SavedNode,
    /// By [`Line::stream`]. Each generation is a stream, since a result does not say which are rotations of one log.
    sources: Vec<SourceFields>,
    status: StoreStatus,
    fingerprint_seed: u64,
    /// The first query finds them.
    undecided_lines: OnceLock<Vec<Line>>,
}

impl SavedStore {
    pub fn new(mut node: SavedNode, fingerprint_seed: u64) -> SavedStore {
        node.lines.sort_unstable_by_key(|line| line.key.id);
        node.lines.dedup_by_key(|line| line.key.id);
        let is_same_file =
            |left: &Line, right: &Line| left.key.id.generation == right.key.id.generation;
        let mut sources = Vec::new();
        for (stream, lines) in (0..).zip(node.lines.chunk_by_mut(is_same_file)) {
            let path = lines[0].content.get_path();
            let labels = insitu_formats::find_path_fields(path).into_iter();
            sources.push(SourceFields {
                node: lines[0].key.node.to_string(),
                path: path.to_owned(),
                service: lines[0].content.get_service().to_owned(),
                has_unknown_pod_labels: labels.len() > 0,
                labels: labels
                    .map(|(name, value)| (name.to_owned(), value))
                    .collect(),
            });
            let mut position = 0;
            for line in lines {
                (line.stream, line.position) = (stream, position);
                position += line.content.get_size_bytes() as u64;
            }
        }
        SavedStore(Arc::new(SavedLogs {
            status: build_status(&node.lines, &sources),
            node,
            sources,
            fingerprint_seed,
            undecided_lines: OnceLock::new(),
        }))
    }
}

impl LogStore for SavedStore {
    fn open_snapshot(&self, work: Arc<Work>) -> Arc<dyn Snapshot> {
        Arc::new(SavedSnapshot::new(self.0.clone(), work))
    }

    fn get_status(&self) -> StoreStatus {
        self.0.status.clone()
    }

    /// Whoever has the file can read all of it.
    fn limit_to_groups(&self, _groups: &[String]) -> Arc<dyn LogStore> {
        Arc::new(self.clone())
    }

    fn get_saved_clock(&self) -> Option<&SavedClock> {
        self.0.node.clock.as_ref()
    }

    fn list_unsaved_gaps(&self, window: Window) -> Vec<Gap> {
        let (node, default) = (&self.0.node, self.0.node.default_window);
        // A default bound stands for the first or the last saved time, unless `window` has none of the saved times.
        let is_before_default = |gap: Window| {
            gap.since == Micros::MIN
                && default.is_some_and(|it| it.since == window.since && gap.until < window.until)
        };
        let is_after_default = |gap: Window| {
            gap.until == Micros::MAX
                && default.is_some_and(|it| it.until == window.until && window.since < gap.since)
        };
        let mut gaps = node.unsaved_gaps.clone();
        gaps.retain(|gap| !is_before_default(gap.window) && !is_after_default(gap.window));
        clip_gaps(&gaps, window)
    }

    fn list_services(&self) -> BTreeSet<String> {
        self.0.status.services.iter().cloned().collect()
    }
}

/// The parts of `gaps` in `window`.
fn clip_gaps(gaps: &[Gap], window: Window) -> Vec<Gap> {
    let gaps = gaps.iter().filter(|gap| gap.window.overlaps(window));
    Vec::from_iter(gaps.map(|gap| Gap {
        window: gap.window.intersect(window),
        ..gap.clone()
    }))
}

fn build_status(lines: &[Line], sources: &[SourceFields]) -> StoreStatus {
    let list_times = || lines.iter().map(|line| line.key.time);
    let services = BTreeSet::from_iter(sources.iter().map(|source| source.service.clone()));
    StoreStatus {
        // A node without files would be reported as misconfigured.
        file_count: sources.len().max(1) as u64,
        log_bytes: (lines.iter())
            .map(|line| line.content.get_size_bytes() as u64)
            .sum(),
        oldest_time: list_times().min(),
        newest_time: list_times().max(),
        services: services.into_iter().collect(),
        ..StoreStatus::default()
    }
}
