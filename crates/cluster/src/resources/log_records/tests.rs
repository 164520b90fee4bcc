use super::*;
use insitu_query::time::{HOUR, SECOND};
use rand::prelude::*;

/// A node and its peers, whose state files are all that survives a restart.
struct Fleet {
    nodes: Vec<LogRecords>,
    state_files: Vec<Vec<u8>>,
    secondary_files: Vec<Vec<u8>>,
    /// Peers that get no ping.
    stopped_nodes: Vec<usize>,
    /// Of the records in the pings to peers that are no keepers.
    secondary_byte_count: usize,
    files: Vec<SnapshotFile>,
    /// The store's record of its deletions, which is lost with the state.
    deleted_files: Vec<SnapshotFile>,
    now: Micros,
}

impl Fleet {
    fn new(node_count: usize) -> Fleet {
        let create_node = |index: usize| LogRecords::new(&index.to_string(), &[], HOUR);
        Fleet {
            nodes: (0..node_count).map(create_node).collect(),
            state_files: vec![Vec::new(); node_count],
            secondary_files: vec![Vec::new(); node_count],
            stopped_nodes: Vec::new(),
            secondary_byte_count: 0,
            files: Vec::new(),
            deleted_files: Vec::new(),
            now: HOUR,
        }
    }

    fn add_file(&mut self, stream_index: u32) {
        self.now += SECOND;
        self.files.push(SnapshotFile {
            generation: self.now as u64,
            path: String::new(),
            stream_index,
            length: Some(100),
            end_hash: Some(7),
            is_settled: true,
            window: Window::at(self.now),
            first_time: Some(self.now),
            has_matches: false,
        });
        self.files.sort_by_key(|file| file.stream_index);
    }

    /// A file has each end with its own `end_hash`.
    fn list_files(&mut self) {
        let mut ends = self.nodes[0].list_expected_ends(&self.files);
        ends.retain(|&(generation, (_, hash))| {
            (self.files.iter()).any(|it| it.generation == generation && it.end_hash != Some(hash))
        });
        self.nodes[0].set_files(
            &self.files,
            &self.deleted_files,
            &ends,
            Bytes::new(),
            self.now,
        );
    }

    /// Node 0 lists its files and pings each peer, and all save their state.
    fn run_round(&mut self) {
        self.now += 15 * SECOND;
        self.list_files();
        for peer in (1..self.nodes.len()).filter(|it| !self.stopped_nodes.contains(it)) {
            let update = self.nodes[0].build_update(&peer.to_string(), self.now);
            if update.is_secondary && update.record.is_some() {
                self.secondary_byte_count += self.nodes[0].own_record_bytes;
            }
            let reply = self.nodes[peer].answer_update(("0", None), update);
            self.nodes[0].accept_reply(&peer.to_string(), reply, self.now);
        }
        self.list_files();
        for (node, file) in self.nodes.iter_mut().zip(&mut self.state_files) {
            if let Some((bytes, state)) = node.encode_changes() {
                *file = bytes;
                node.mark_saved(state);
            }
        }
        for (node, file) in self.nodes.iter_mut().zip(&mut self.secondary_files) {
            if let Some(bytes) = node.encode_secondary_records() {
                *file = bytes;
            }
        }
    }

    fn get_lost_window(&self) -> Option<Window> {
        let windows = self.nodes[0].list_lost_windows();
        windows.into_iter().reduce(Window::unite)
    }

    fn restart(&mut self, node: usize, has_state: bool) {
        self.now += SECOND;
        if !has_state {
            self.state_files[node].clear();
            self.secondary_files[node].clear();
            self.deleted_files.retain(|_| node != 0);
        }
        self.nodes[node] = LogRecords::new(&node.to_string(), &self.state_files[node], self.now);
        self.nodes[node].load_secondary_records(&self.secondary_files[node]);
    }
}

#[test]
fn the_lost_window_has_exactly_the_histories_that_lost_a_file_with_the_state() {
    for (seed, has_regrowth) in (0..300).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut fleet = Fleet::new(rng.random_range(2..8));
        let mut lost_times = Vec::new();
        for _ in 0..12 {
            fleet.add_file(rng.random_range(0..3));
            if rng.random_bool(0.3) {
                fleet.restart(rng.random_range(1..fleet.nodes.len()), rng.random());
            }
            (0..3).for_each(|_| fleet.run_round());
            let index = rng.random_range(0..fleet.files.len());
            match rng.random_range(0..12) {
                // The store records this deletion itself.
                0 | 1 => drop(fleet.files.remove(index)),
                2..5 => fleet.restart(0, true),
                5 | 6 => fleet.restart(0, false),
                7 => {
                    fleet.files[index].generation += 1;
                    fleet.restart(0, false);
                }
                8 => {
                    lost_times.push(fleet.files.remove(index).window.since);
                    fleet.restart(0, false);
                }
                9 => {
                    lost_times.push(fleet.files[index].window.since);
                    fleet.files[index].length = Some(10);
                    fleet.restart(0, false);
                    fleet.run_round();
                    fleet.files[index].length = Some(200);
                }
                // It has grown past its listed length with other lines.
                10 if has_regrowth => {
                    let file = &mut fleet.files[index];
                    lost_times.push(file.window.since);
                    file.generation += rng.random_range(0..2);
                    file.length = file.length.map(|length| length + 1);
                    file.end_hash = Some(rng.random());
                    fleet.restart(0, false);
                }
                _ => {}
            }
            fleet.run_round();
            let window = fleet.get_lost_window();
            assert_eq!(window.is_some(), !lost_times.is_empty(), "seed {seed}");
            let is_covered = |time: &Micros| window.is_some_and(|window| window.contains(*time));
            assert!(lost_times.iter().all(is_covered), "seed {seed}");
        }
    }
}

#[test]
fn a_file_that_returns_is_no_loss() {
    let mut fleet = Fleet::new(2);
    fleet.add_file(0);
    (0..2).for_each(|_| fleet.run_round());
    let files = std::mem::take(&mut fleet.files);
    fleet.restart(0, false);
    let window = Window {
        until: fleet.now,
        ..files[0].window
    };
    fleet.run_round();
    assert_eq!(fleet.get_lost_window(), Some(window));
    fleet.files = files;
    fleet.run_round();
    assert_eq!(fleet.get_lost_window(), None);
}

#[test]
fn a_file_with_the_same_first_time_hides_no_loss() {
    let mut fleet = Fleet::new(2);
    (0..2).for_each(|stream_index| fleet.add_file(stream_index));
    fleet.files[1].window = fleet.files[0].window;
    (0..2).for_each(|_| fleet.run_round());
    fleet.files.pop();
    fleet.restart(0, false);
    (0..2).for_each(|_| fleet.run_round());
    assert!(fleet.get_lost_window().is_some());
}

#[test]
fn only_a_few_peers_keep_a_record_of_limited_size() {
    let mut fleet = Fleet::new(20);
    (0..2 * MAX_FILE_COUNT).for_each(|_| fleet.add_file(0));
    (0..3).for_each(|_| fleet.run_round());
    let records = fleet
        .nodes
        .iter()
        .flat_map(|node| node.records.kept_records.values());
    let file_counts = Vec::from_iter(records.map(|(_, record)| record.files.len()));
    assert_eq!(file_counts, [MAX_FILE_COUNT; KEEPER_COUNT]);
    let oldest_time = std::mem::take(&mut fleet.files)[0].window.since;
    fleet.restart(0, false);
    fleet.run_round();
    assert!(fleet.get_lost_window().unwrap().contains(oldest_time));
}

#[test]
fn a_deletion_survives_each_loss_of_the_state_until_its_file_returns() {
    let mut fleet = Fleet::new(2);
    (0..3).for_each(|_| fleet.add_file(0));
    let files = fleet.files.clone();
    fleet.deleted_files = vec![fleet.files.remove(2), fleet.files.remove(0)];
    for _ in 0..2 {
        (0..3).for_each(|_| fleet.run_round());
        fleet.restart(0, false);
        fleet.run_round();
        assert_eq!(
            fleet.nodes[0].list_lost_windows(),
            [files[2].window, files[0].window]
        );
    }
    fleet.files = files;
    fleet.run_round();
    assert_eq!(fleet.get_lost_window(), None);
}

#[test]
fn deletions_past_the_limit_remain_lost() {
    let mut fleet = Fleet::new(2);
    (0..2 * MAX_DELETED_FILE_COUNT).for_each(|_| fleet.add_file(0));
    let files = std::mem::take(&mut fleet.files);
    fleet.deleted_files = files.clone();
    (0..2).for_each(|_| fleet.run_round());
    fleet.restart(0, false);
    fleet.run_round();
    let windows = fleet.nodes[0].list_lost_windows();
    assert_eq!(windows.len(), MAX_DELETED_FILE_COUNT + 1);
    for file in files {
        assert!(windows.iter().any(|it| it.contains(file.window.since)));
    }
}

#[test]
fn a_restored_snapshot_loses_only_the_files_since_then() {
    for has_old_logs in [false, true] {
        let mut fleet = Fleet::new(2);
        fleet.add_file(0);
        (0..2).for_each(|_| fleet.run_round());
        let state_file = fleet.state_files[0].clone();
        fleet.add_file(1);
        (0..2).for_each(|_| fleet.run_round());
        fleet.state_files[0] = state_file;
        let lost_file = fleet.files.pop_if(|_| has_old_logs);
        fleet.restart(0, true);
        let until = fleet.now;
        (0..3).for_each(|_| fleet.run_round());
        let window = lost_file.map(|file| Window {
            until,
            ..file.window
        });
        assert_eq!(fleet.get_lost_window(), window);
    }
}

#[test]
fn a_file_with_the_same_banner_and_another_first_time_hides_no_loss() {
    let mut fleet = Fleet::new(2);
    fleet.add_file(0);
    (0..2).for_each(|_| fleet.run_round());
    fleet.restart(0, false);
    fleet.files[0].first_time = Some(fleet.now);
    fleet.run_round();
    assert!(fleet.get_lost_window().is_some());
}

#[test]
fn terminated_machine_that_returns_loses_only_the_files_since_its_snapshot() {
    for is_restored in [false, true] {
        let mut fleet = Fleet::new(6);
        fleet.add_file(0);
        (0..3).for_each(|_| fleet.run_round());
        let snapshot = (fleet.state_files[0].clone(), fleet.files.clone());
        fleet.add_file(1);
        (0..3).for_each(|_| fleet.run_round());
        (fleet.nodes.iter_mut()).for_each(|node| node.retain_nodes(|_| false));
        if is_restored {
            (fleet.state_files[0], fleet.files) = snapshot;
        }
        fleet.restart(0, true);
        fleet.run_round();
        assert_eq!(fleet.get_lost_window().is_some(), is_restored);
    }
}

#[test]
fn departures_without_groups_do_not_evict_the_groups_of_an_earlier_one() {
    let build_entry = |time: Micros| {
        let record = LogRecord {
            time,
            group_backup: Bytes::from_static(if time == 0 { b"groups" } else { b"" }),
            ..LogRecord::default()
        };
        (time.to_string(), (None, record))
    };
    let mut records = KeptRecords::from_iter((0..100).map(build_entry));
    assert!(remove_unlisted_nodes(&mut records, |_| false));
    assert_eq!(records.len(), MAX_UNLISTED_NODE_COUNT + 1);
    assert!(records.contains_key("0") && records.contains_key("99"));
}

#[test]
fn later_occupant_of_a_name_gets_only_the_groups() {
    for (is_unlisted, key_hash) in [(false, Some(2)), (true, Some(2)), (true, None)] {
        let mut fleet = Fleet::new(2);
        fleet.add_file(0);
        let (groups, now) = (Bytes::from_static(b"groups"), fleet.now);
        fleet.nodes[0].set_files(&fleet.files, &[], &[], groups.clone(), now);
        let update = LogRecordUpdate {
            record: fleet.nodes[0].own_record.clone(),
            ..fleet.nodes[0].build_update("1", now)
        };
        let keeper = &mut fleet.nodes[1];
        keeper.answer_update(("0", Some(1)), update);
        keeper.retain_nodes(|_| !is_unlisted);
        let mut occupant = LogRecords::new("0", &[], now + HOUR);
        let reply = keeper.answer_update(("0", key_hash), occupant.build_update("1", now + HOUR));
        assert_eq!(occupant.accept_reply("1", reply, now + HOUR), Some(groups));
        assert_eq!(occupant.list_lost_windows(), []);
    }
}

#[test]
fn store_without_a_state_gets_only_the_groups_of_a_known_record() {
    let mut fleet = Fleet::new(2);
    fleet.add_file(0);
    (0..3).for_each(|_| fleet.run_round());
    let groups = Bytes::from_static(b"groups");
    let (_, record) = fleet.nodes[1].records.kept_records.get_mut("0").unwrap();
    record.group_backup = groups.clone();
    for needs_groups in [false, true] {
        fleet.restart(0, true);
        fleet.nodes[0].needs_groups = needs_groups;
        let update = fleet.nodes[0].build_update("1", fleet.now);
        let reply = fleet.nodes[1].answer_update(("0", None), update);
        let returned = fleet.nodes[0].accept_reply("1", reply, fleet.now);
        assert_eq!(returned, needs_groups.then(|| groups.clone()));
        assert_eq!(fleet.get_lost_window(), None);
    }
}

#[test]
fn any_peer_that_answers_returns_the_record() {
    for seed in 0..100 {
        let mut rng = StdRng::seed_from_u64(seed);
        let node_count = rng.random_range(2..12);
        let mut fleet = Fleet::new(node_count);
        for _ in 0..rng.random_range(1..20) {
            fleet.add_file(rng.random_range(0..3));
            (0..3).for_each(|_| fleet.run_round());
        }
        let running_node = rng.random_range(1..node_count);
        fleet.restart(running_node, true);
        fleet.stopped_nodes = (1..node_count).filter(|it| *it != running_node).collect();
        let index = rng.random_range(0..fleet.files.len());
        let lost_file = rng.random_bool(0.5).then(|| fleet.files.remove(index));
        fleet.restart(0, false);
        for _ in 0..2 {
            fleet.run_round();
            let since = fleet.get_lost_window().map(|it| it.since);
            assert_eq!(
                since,
                lost_file.as_ref().map(|it| it.window.since),
                "seed {seed}"
            );
            fleet.stopped_nodes.clear();
        }
    }
}

/// Bug 2772.
#[test]
fn node_awaits_a_keeper_until_one_has_its_last_record() {
    for node_count in [1, 2, 6] {
        let mut fleet = Fleet::new(node_count);
        (0..3).for_each(|_| fleet.run_round());
        fleet.add_file(0);
        fleet.list_files();
        assert_eq!(fleet.nodes[0].awaits_keeper(fleet.now), node_count > 1);
        (0..2).for_each(|_| fleet.run_round());
        assert!(!fleet.nodes[0].awaits_keeper(fleet.now));
    }
}

#[test]
fn secondary_records_stay_within_their_rate_and_follow_the_files() {
    let mut fleet = Fleet::new(90);
    (0..MAX_FILE_COUNT).for_each(|_| fleet.add_file(0));
    (0..3).for_each(|_| fleet.run_round());
    let start = fleet.now;
    fleet.secondary_byte_count = 0;
    for _ in 0..40 {
        fleet.add_file(0);
        (0..2).for_each(|_| fleet.run_round());
    }
    assert!(get_secondary_period(fleet.secondary_byte_count) <= fleet.now - start);
    let records = fleet
        .nodes
        .iter()
        .flat_map(|it| it.secondary_records.values());
    let recent_records = records.filter(|(_, record)| fleet.now - record.time < 5 * MINUTE);
    assert_eq!(recent_records.count(), 89 - KEEPER_COUNT);
}

#[test]
fn newer_record_replaces_the_files_of_an_outdated_one() {
    let mut fleet = Fleet::new(3);
    (0..2).for_each(|stream_index| fleet.add_file(stream_index));
    (0..3).for_each(|_| fleet.run_round());
    fleet.stopped_nodes = vec![1];
    // The config no longer selects it.
    fleet.files.pop();
    (0..3).for_each(|_| fleet.run_round());
    fleet.stopped_nodes.clear();
    fleet.restart(0, false);
    fleet.run_round();
    assert_eq!(fleet.get_lost_window(), None);
}
