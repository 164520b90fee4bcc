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
            let create_member = |(key, &is_live): (&FileKey, &bool)| Member {
                real_path: path.clone(),
                path: path.clone(),
                rank: if is_live {
                    NameRank::Live
                } else {
                    NameRank::Renamed
                },
                is_archived: false,
                is_tentative: false,
                inode: key.2,
                groups: Default::default(),
                parent_stream: None,
            };
            let members: Vec<_> = files.map(create_member).collect();
            (!members.is_empty()).then(|| {
                Arc::new(StreamFiles {
                    source_index: 0,
                    real_path: path.clone(),
                    path,
                    members,
                })
            })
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
