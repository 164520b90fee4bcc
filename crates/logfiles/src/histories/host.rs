//! The files of a simulated host with their ground truth, and the check of each listing.

use super::clock::{CLOCK, Clock, FileTimes};
use crate::stamp::{FileId, Stamp};
use crate::{Catalog, CatalogConfig, CatalogSource, Generation, Listing, Original, SourcePaths};
use flate2::write::GzEncoder;
use rand::prelude::*;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs;
use std::io::Write;
use std::path::PathBuf;
use tempfile::TempDir;

pub const HOUR: i64 = 3_600_000;
/// 2024-03-05 00:00:00 UTC.
const START_TIME: i64 = 1_709_596_800_000;
/// The directory of the log with a named access group.
const PROTECTED_DIRECTORY: &str = "eu";
const DIRECTORIES: [&str; 4] = [PROTECTED_DIRECTORY, "us", "store", "kept"];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Schedule {
    Running,
    Outages,
    /// The agent first starts after the third rotation.
    Installed,
}

impl Schedule {
    pub const ALL: [Schedule; 3] = [Schedule::Running, Schedule::Outages, Schedule::Installed];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Flagged,
    WrongCount,
    /// An ID that changes or is reused gives an undated line a wrong time, and makes a follower repeat or skip a line.
    WrongId,
    Leak,
}

/// A greater one is newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Suffix {
    Date(i64),
    /// The negated number.
    Number(i64),
    Temporary,
    Live,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub directory: &'static str,
    pub log: String,
    pub suffix: Suffix,
    pub is_compressed: bool,
}

impl Name {
    pub fn for_live_file(directory: &'static str, log: &str) -> Name {
        Name {
            directory,
            log: log.to_owned(),
            suffix: Suffix::Live,
            is_compressed: false,
        }
    }

    pub fn with_suffix(&self, suffix: Suffix) -> Name {
        Name {
            suffix,
            ..self.clone()
        }
    }

    fn format_path(&self) -> String {
        let suffix = match self.suffix {
            Suffix::Date(hours) => format!("-{}", START_TIME / 1000 + hours * 3600),
            Suffix::Number(number) => format!(".{}", -number),
            Suffix::Temporary => ".tmp".to_owned(),
            Suffix::Live => String::new(),
        };
        let extension = if self.is_compressed { ".gz" } else { "" };
        format!("{}/{}.log{suffix}{extension}", self.directory, self.log)
    }
}

#[derive(Clone)]
pub struct Line {
    text: String,
    event: usize,
    is_protected: bool,
}

pub struct SimulatedFile {
    file_id: FileId,
    times: FileTimes,
    pub lines: Vec<Line>,
}

pub struct Host {
    pub random: SmallRng,
    /// Milliseconds since the Unix epoch.
    pub time: i64,
    pub tick: i64,
    pub files: BTreeMap<Name, SimulatedFile>,
    pub is_running: bool,
    pub outcomes: BTreeSet<Outcome>,
    /// Dropped before `root`, into which it writes its state.
    catalog: Option<Catalog>,
    root: TempDir,
    is_traced: bool,
    event_count: usize,
    /// By event, its generation and line index in the previous listing.
    ids: HashMap<usize, (u64, usize)>,
    events: HashMap<(u64, usize), usize>,
    flagged_events: HashSet<usize>,
    /// Those that the previous listing had in the protected directory.
    protected_events: HashSet<usize>,
}

impl Host {
    pub fn new(seed: u64, schedule: Schedule, is_traced: bool) -> Host {
        let mut random = SmallRng::seed_from_u64(seed);
        Host {
            tick: [1, 4][random.random_range(0..2)],
            random,
            time: START_TIME,
            files: BTreeMap::new(),
            is_running: schedule != Schedule::Installed,
            outcomes: BTreeSet::new(),
            catalog: None,
            root: tempfile::tempdir().unwrap(),
            is_traced,
            event_count: 0,
            ids: HashMap::new(),
            events: HashMap::new(),
            flagged_events: HashSet::new(),
            protected_events: HashSet::new(),
        }
    }

    fn get_path(&self, name: &Name) -> PathBuf {
        self.root.path().join(name.format_path())
    }

    fn get_file_time(&self) -> i64 {
        self.time - self.time % self.tick
    }

    fn trace_step(&self, describe: impl FnOnce() -> String) {
        if self.is_traced {
            println!("{:>9} {}", self.time - START_TIME, describe());
        }
    }

    /// A query can list the files after any system call.
    pub fn finish_step(&mut self, action: &str, name: &Name) {
        self.trace_step(|| {
            let lines = self
                .files
                .get(name)
                .into_iter()
                .flat_map(|file| &file.lines);
            let texts = Vec::from_iter(lines.map(|line| (line.event, &line.text)));
            format!("{action} {} {texts:?}", name.format_path())
        });
        self.time += [1, 5, 30][self.random.random_range(0..3)];
        if self.random.random_bool(0.3) || !self.is_running {
            self.check_listing();
        }
    }

    /// The indexer lists once a second, so only the first and the last listing of a pause are simulated.
    pub fn advance_time(&mut self, duration: i64) {
        let end_time = self.time + duration;
        for time in [self.time + 500, end_time - 500] {
            self.time = time;
            self.check_listing();
        }
        self.time = end_time;
    }

    /// Creates the file if it is absent. An archive that is not `is_complete` lacks its trailer.
    pub fn write_lines(&mut self, name: &Name, lines: Vec<Line>, is_complete: bool) {
        let mut bytes =
            String::from_iter(lines.iter().map(|line| format!("{}\n", line.text))).into_bytes();
        if name.is_compressed && !bytes.is_empty() {
            let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::none());
            encoder.write_all(&bytes).unwrap();
            encoder.flush().unwrap();
            bytes = match is_complete {
                true => encoder.finish().unwrap(),
                false => encoder.get_ref().clone(),
            };
        }
        let (path, time) = (self.get_path(name), self.get_file_time());
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        // A truncation would make ext4 flush the file.
        let mut file = (fs::File::options()
            .create(true)
            .write(true)
            .truncate(false)
            .open(&path))
        .unwrap();
        file.write_all(&bytes).unwrap();
        if file.metadata().unwrap().len() > bytes.len() as u64 {
            file.set_len(bytes.len() as u64).unwrap();
        }
        let file = SimulatedFile {
            file_id: Stamp::read(&path).unwrap().get_file_id(),
            times: FileTimes {
                born: self.files.get(name).map_or(time, |file| file.times.born),
                modified: time,
                changed: time,
            },
            lines,
        };
        self.files.insert(name.clone(), file);
    }

    pub fn append_texts(&mut self, name: &Name, texts: Vec<String>) {
        let mut lines = (self.files.get(name)).map_or(Vec::new(), |file| file.lines.clone());
        for text in texts {
            self.event_count += 1;
            lines.push(Line {
                text,
                event: self.event_count,
                is_protected: name.directory == PROTECTED_DIRECTORY,
            });
        }
        self.write_lines(name, lines, true);
        self.finish_step("append", name);
    }

    /// Ends no step.
    pub fn move_file(&mut self, source: &Name, target: &Name) {
        fs::create_dir_all(self.get_path(target).parent().unwrap()).unwrap();
        fs::rename(self.get_path(source), self.get_path(target)).unwrap();
        let mut file = self.files.remove(source).unwrap();
        file.times.changed = self.get_file_time();
        self.files.insert(target.clone(), file);
    }

    pub fn rename_file(&mut self, source: &Name, target: &Name) {
        self.move_file(source, target);
        self.finish_step(&format!("rename {} to", source.format_path()), target);
    }

    pub fn copy_file(&mut self, source: &Name, target: &Name, preserves_time: bool) {
        let lines = self.files[source].lines.clone();
        let action = format!("copy {} to", source.format_path());
        for length in [lines.len() / 2, lines.len()] {
            self.write_lines(target, lines[..length].to_vec(), length == lines.len());
            self.finish_step(&action, target);
        }
        self.time += self.tick;
        if preserves_time {
            let (modified, changed) = (self.files[source].times.modified, self.get_file_time());
            let times = &mut self.files.get_mut(target).unwrap().times;
            (times.modified, times.changed) = (modified, changed);
            self.finish_step("set the time of", target);
        }
    }

    pub fn compress_file(&mut self, source: &Name, target: &Name, preserves_time: bool) {
        let target = Name {
            is_compressed: true,
            ..target.clone()
        };
        self.copy_file(source, &target, preserves_time);
        self.remove_file(source);
    }

    /// Ends no step.
    pub fn unlink_file(&mut self, name: &Name) {
        if self.files.remove(name).is_some() {
            fs::remove_file(self.get_path(name)).unwrap();
        }
    }

    pub fn remove_file(&mut self, name: &Name) {
        self.unlink_file(name);
        self.finish_step("remove", name);
    }

    fn open_catalog(&self) -> Catalog {
        let create_source = |directory| {
            let glob = format!("{}/{directory}/*.log", self.root.path().display());
            let group = (directory == PROTECTED_DIRECTORY).then_some("partner");
            CatalogSource::new(SourcePaths::Globs(vec![glob]), group)
        };
        let config = CatalogConfig {
            sources: DIRECTORIES.map(create_source).into(),
            cache_directory: Some(self.root.path().join("cache")),
            ..CatalogConfig::default()
        };
        Catalog::open(config).unwrap()
    }

    /// The lines of each generation, by ID.
    fn read_generations(&self, listing: &Listing) -> BTreeMap<u64, Vec<Line>> {
        let by_file_id =
            HashMap::<_, _>::from_iter(self.files.values().map(|it| (it.file_id, &it.lines)));
        let generations = listing.streams.iter().flat_map(|it| &it.generations);
        let read_lines = |file: &Generation| (file.id, by_file_id[&file.get_file_id()].clone());
        generations.map(|file| read_lines(file)).collect()
    }

    /// Lists the files if the agent runs, and compares the result with the ground truth.
    pub fn check_listing(&mut self) {
        if !self.is_running {
            self.catalog = None;
            return;
        }
        let files = self
            .files
            .values()
            .map(|it| (it.file_id, it.times))
            .collect();
        CLOCK.set(Some(Clock {
            time: self.time,
            files,
        }));
        let catalog = self.catalog.take().unwrap_or_else(|| self.open_catalog());
        let mut listing = self.catalog.insert(catalog).list();
        CLOCK.set(None);
        assert!(listing.problems.is_empty(), "{:?}", listing.problems);
        let generations = self.read_generations(&listing);
        let flagged = list_flagged_events(&listing, &generations);
        self.flagged_events.extend(&flagged);
        let mut counts = HashMap::new();
        for line in generations.values().flatten() {
            *counts.entry(line.event).or_insert(0) += 1;
        }
        let is_miscounted =
            |line: &Line| !flagged.contains(&line.event) && counts.get(&line.event) != Some(&1);
        let has_wrong_count = self
            .files
            .values()
            .flat_map(|it| &it.lines)
            .any(is_miscounted);
        let mut has_wrong_id = false;
        let previous_ids = std::mem::take(&mut self.ids);
        for (&generation_id, lines) in &generations {
            for (index, Line { event, .. }) in lines.iter().enumerate() {
                let id = (generation_id, index);
                let has_changed = previous_ids.get(event).is_some_and(|it| *it != id);
                let is_reused = self
                    .events
                    .insert(id, *event)
                    .is_some_and(|it| it != *event);
                has_wrong_id |= (has_changed || is_reused)
                    && counts[event] == 1
                    && !self.flagged_events.contains(event);
                self.ids.insert(*event, id);
            }
        }
        let summary = self.is_traced.then(|| {
            let files = listing.streams.iter().flat_map(|it| &it.generations);
            let get_name =
                |file: &Generation| file.path.strip_prefix(self.root.path()).unwrap().to_owned();
            Vec::from_iter(
                files.map(|file| format!("{}={:x}", get_name(file).display(), file.id >> 52)),
            )
            .join(" ")
        });
        listing.limit_to_groups(&["default".to_owned()]);
        let has_leak = (self.read_generations(&listing).values().flatten())
            .any(|line| self.protected_events.contains(&line.event));
        let protected_files =
            (self.files.iter()).filter(|(name, _)| name.directory.starts_with(PROTECTED_DIRECTORY));
        self.protected_events = (protected_files.flat_map(|(_, file)| &file.lines))
            .filter_map(|line| line.is_protected.then_some(line.event))
            .collect();
        let outcomes = [
            (!flagged.is_empty()).then_some(Outcome::Flagged),
            has_wrong_count.then_some(Outcome::WrongCount),
            has_wrong_id.then_some(Outcome::WrongId),
            has_leak.then_some(Outcome::Leak),
        ];
        let outcomes = Vec::from_iter(outcomes.into_iter().flatten());
        self.trace_step(|| format!("    LIST {outcomes:?} {}", summary.unwrap_or_default()));
        self.outcomes.extend(outcomes);
    }
}

/// The events in the bytes that a repetition covers.
fn list_flagged_events(
    listing: &Listing,
    generations: &BTreeMap<u64, Vec<Line>>,
) -> HashSet<usize> {
    let mut events = HashSet::new();
    for repetition in &listing.repetitions {
        let other_id = match repetition.original {
            Original::Listed(id) => id,
            Original::Replaced(_) => repetition.id,
        };
        for id in [repetition.id, other_id] {
            let mut offset = 0;
            for line in &generations[&id] {
                events.extend((offset < repetition.end).then_some(line.event));
                offset += line.text.len() as u64 + 1;
            }
        }
    }
    events
}
