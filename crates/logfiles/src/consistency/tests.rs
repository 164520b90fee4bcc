//! Runs seeded writers of several streams between any two steps of a listing, on a file system in memory.

use super::*;
use crate::discovery::Member;
use crate::names::NameRank;
use rand::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

const STREAM_COUNT: usize = 3;
const DIRECTORIES: [&str; 3] = ["/attic", "/logs", "/past"];

/// The index of the directory, the stream's name, and the file's number, which is also its inode.
type FileKey = (usize, usize, u64);

fn create_member(path: PathBuf, rank: NameRank, inode: u64) -> Member {
    Member {
        source_index: 0,
        real_path: path.clone(),
        path,
        rank,
        is_archived: false,
        is_tentative: false,
        binary_format: None,
        inode,
        groups: Default::default(),
        parent_stream: None,
        checked_id: None,
    }
}

fn create_stream(path: PathBuf, members: Vec<Member>) -> Arc<StreamFiles> {
    Arc::new(StreamFiles {
        source_index: 0,
        real_path: path.clone(),
        path,
        members,
    })
}

struct Simulation {
    random: SmallRng,
    /// Whether each file is live.
    files: BTreeMap<FileKey, bool>,
    next_number: u64,
    /// The probability of a write between two steps of the listing.
    write_probability: f64,
}

impl Simulation {
    /// Each stream's writer either moves its live file to its `olddir`, or creates a new one.
    fn run_writers(&mut self) {
        while self.random.random_bool(self.write_probability) {
            let stream = self.random.random_range(0..STREAM_COUNT);
            let is_live_file = |key: &FileKey, is_live: &mut bool| key.1 == stream && *is_live;
            let live_file = self.files.extract_if(.., is_live_file).next();
            match live_file {
                Some(((.., number), _)) => self.files.insert((stream, stream, number), false),
                None => self.files.insert((1, stream, self.next_number), true),
            };
            self.next_number += 1;
        }
    }

    fn read_directory(&self, directory: usize) -> Vec<Arc<StreamFiles>> {
        let read_stream = |stream: usize| {
            let path = PathBuf::from(format!("{}/{stream}.log", DIRECTORIES[directory]));
            let files = self
                .files
                .range((directory, stream, 0)..(directory, stream + 1, 0));
            let members = Vec::from_iter(files.map(|(key, is_live)| match is_live {
                true => create_member(path.clone(), NameRank::Live, key.2),
                false => create_member(path.clone(), NameRank::Renamed, key.2),
            }));
            (!members.is_empty()).then(|| create_stream(path, members))
        };
        (0..STREAM_COUNT).filter_map(read_stream).collect()
    }
}

impl Observer for Simulation {
    type Observation = Vec<u64>;

    fn discover_files(&mut self) -> Arc<Discovery> {
        let mut discovery = Discovery::default();
        for directory in 0..DIRECTORIES.len() {
            self.run_writers();
            discovery.streams.extend(self.read_directory(directory));
        }
        Arc::new(discovery)
    }

    fn observe_stream(&mut self, files: &Arc<StreamFiles>) -> Option<Vec<u64>> {
        self.run_writers();
        Some(files.members.iter().map(|member| member.inode).collect())
    }

    fn prepare_retry(&mut self, attempt: usize) -> bool {
        attempt < 10_000
    }
}

#[test]
fn every_file_that_existed_before_a_listing_is_observed() {
    for seed in 0..5000 {
        let mut simulation = Simulation {
            random: SmallRng::seed_from_u64(seed),
            files: (0..STREAM_COUNT)
                .map(|stream| ((1, stream, stream as u64), true))
                .collect(),
            next_number: STREAM_COUNT as u64,
            write_probability: [0.05, 0.2, 0.4][seed as usize % 3],
        };
        for _ in 0..3 {
            let expected: BTreeSet<u64> = simulation.files.keys().map(|key| key.2).collect();
            let outcome = observe_streams(&mut simulation);
            let observed: BTreeSet<u64> = outcome.observations.into_iter().flatten().collect();
            assert!(outcome.unstable_streams.is_empty(), "seed {seed}");
            assert!(observed.is_superset(&expected), "seed {seed}");
        }
    }
}

/// Log4j's `app-%i.log.gz` under the source `*.log`.
struct Log4jSimulation {
    random: SmallRng,
    /// The inode and the generation of each name.
    files: BTreeMap<String, (u64, u64)>,
    step_count: u64,
}

impl Log4jSimulation {
    fn run_writer(&mut self) {
        while self.random.random_bool(0.35) {
            let (generation, inode) = (self.step_count / 4, self.step_count + 1);
            let rotated_name = format!("app-{generation}.log");
            match self.step_count % 4 {
                0 => _ = self.files.insert("app.log".into(), (inode, generation)),
                1 => {
                    let file = self.files.remove("app.log").unwrap();
                    self.files.insert(rotated_name, file);
                }
                2 => _ = self.files.insert(rotated_name + ".gz", (inode, generation)),
                _ => _ = self.files.remove(&rotated_name),
            }
            self.step_count += 1;
        }
    }
}

impl Observer for Log4jSimulation {
    type Observation = Vec<u64>;

    fn discover_files(&mut self) -> Arc<Discovery> {
        self.run_writer();
        let mut streams: BTreeMap<&str, Vec<Member>> = BTreeMap::new();
        for (name, &(inode, _)) in &self.files {
            let plain_name = Some(name.trim_end_matches(".gz"));
            let stream_name = plain_name.filter(|name| self.files.contains_key(*name));
            let stream_name = stream_name.unwrap_or("app.log");
            let rank = NameRank::new(name.as_ref(), stream_name.as_ref());
            let members = streams.entry(stream_name).or_default();
            members.push(create_member(name.into(), rank, inode));
            members.sort_by(|a, b| a.rank.cmp(&b.rank));
        }
        let mut discovery = Discovery::default();
        let streams = streams.into_iter();
        discovery.streams = Vec::from_iter(streams.map(|it| create_stream(it.0.into(), it.1)));
        Arc::new(discovery)
    }

    fn observe_stream(&mut self, files: &Arc<StreamFiles>) -> Option<Vec<u64>> {
        self.run_writer();
        let get_generation = |member: &Member| Some(self.files.get(member.path.to_str()?)?.1);
        files.members.iter().map(get_generation).collect()
    }

    fn prepare_retry(&mut self, attempt: usize) -> bool {
        attempt < 10_000
    }
}

#[test]
fn file_that_log4j_renames_and_compresses_is_observed() {
    for seed in 0..5000 {
        let mut simulation = Log4jSimulation {
            random: SmallRng::seed_from_u64(seed),
            files: BTreeMap::new(),
            step_count: 0,
        };
        for _ in 0..5 {
            let expected = BTreeSet::from_iter(simulation.files.values().map(|file| file.1));
            let outcome = observe_streams(&mut simulation);
            let observed = BTreeSet::from_iter(outcome.observations.into_iter().flatten());
            assert!(outcome.unstable_streams.is_empty(), "seed {seed}");
            assert!(observed.is_superset(&expected), "seed {seed}");
        }
    }
}
