//! One stream's files on disk, and the events that they must hold.

use crate::support::{append, compress_gzip, mark_idle};
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, SECOND};
use rand::prelude::*;
use std::fs::{self, File};
use std::path::PathBuf;

/// 2027-01-07T00:00:00Z.
const START_TIME: Micros = 1_799_280_000 * SECOND;

#[derive(Clone, Debug)]
pub struct ModelEvent {
    /// Unique across streams, and increasing with time.
    pub number: u64,
    pub text: String,
}

impl ModelEvent {
    fn new(number: u64, random: &mut SmallRng) -> ModelEvent {
        let milliseconds = number * 7;
        let (minute, second) = (milliseconds / 60_000, milliseconds / 1000 % 60);
        let time = format!(
            "2027-01-07T{:02}:{:02}:{second:02}.{:03}Z",
            minute / 60,
            minute % 60,
            milliseconds % 1000
        );
        let message = if random.random_ratio(1, 40) {
            "WARN retrying charge"
        } else {
            "INFO request done"
        };
        let (trace_id, duration) = (format_trace_id(number), random.random_range(1..900));
        ModelEvent {
            number,
            text: format!("{time} {message} trace_id={trace_id} duration_ms={duration}"),
        }
    }

    pub fn get_time(&self) -> Micros {
        get_event_time(self.number)
    }
}

pub fn get_event_time(number: u64) -> Micros {
    START_TIME + number as Micros * 7 * MILLISECOND
}

/// Five consecutive events share a trace.
pub fn format_trace_id(number: u64) -> String {
    format!(
        "{:032x}",
        u128::from(number / 5 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)
    )
}

#[derive(Default)]
struct ModelFile {
    /// The compression extension, with its dot.
    extension: &'static str,
    events: Vec<ModelEvent>,
}

/// A copy that is partly written, and what happens when it is complete.
enum Unfinished {
    CopyTruncate {
        leaves_hole: bool,
    },
    Compression {
        index: usize,
        extension: &'static str,
        archive: Vec<u8>,
    },
}

pub struct ModelLog {
    pub path: PathBuf,
    /// Some file other than the oldest has been deleted or emptied.
    pub has_hole: bool,
    /// The live file first. A file's index is its number on disk.
    files: Vec<ModelFile>,
    unfinished: Option<Unfinished>,
    /// The live file's last line lacks its end.
    has_fragment: bool,
}

impl ModelLog {
    pub fn new(path: PathBuf) -> ModelLog {
        append(&path, b"");
        ModelLog {
            path,
            has_hole: false,
            files: vec![ModelFile::default()],
            unfinished: None,
            has_fragment: false,
        }
    }

    pub fn list_events(&self) -> impl Iterator<Item = &ModelEvent> {
        self.files.iter().rev().flat_map(|file| &file.events)
    }

    pub fn write_events(&mut self, numbers: std::ops::Range<u64>, random: &mut SmallRng) {
        self.complete_fragment();
        self.append_events(0, numbers, random);
    }

    /// Appends to the renamed file, as a writer does until it reopens its log.
    pub fn write_late_events(&mut self, numbers: std::ops::Range<u64>, random: &mut SmallRng) {
        self.rename();
        self.append_events(1, numbers, random);
    }

    /// Adds a stack frame to the last event.
    pub fn continue_event(&mut self) {
        self.complete_fragment();
        if let Some(event) = self.files[0].events.last_mut() {
            let frame = "\tat com.freight.Gateway.consume_rate_limit(Gateway.java:41)";
            event.text += &format!("\n{frame}");
            append(&self.path, format!("{frame}\n").as_bytes());
        }
    }

    /// Writes an event, and the start of the next one.
    pub fn write_fragment(&mut self, first_number: u64, random: &mut SmallRng) {
        self.write_events(first_number..first_number + 1, random);
        let event = ModelEvent::new(first_number + 1, random);
        append(&self.path, event.text.as_bytes());
        mark_idle(&self.path);
        self.files[0].events.push(event);
        self.has_fragment = true;
    }

    pub fn rename(&mut self) {
        self.vacate_first_number();
        fs::rename(&self.path, self.get_numbered_path(1, "")).unwrap();
        append(&self.path, b"");
        self.files.insert(0, ModelFile::default());
    }

    pub fn start_copytruncate(&mut self, random: &mut SmallRng) {
        self.vacate_first_number();
        let content = fs::read(&self.path).unwrap();
        append(
            &self.get_numbered_path(1, ""),
            &content[..random.random_range(0..=content.len())],
        );
        self.unfinished = Some(Unfinished::CopyTruncate {
            leaves_hole: random.random_ratio(1, 4),
        });
    }

    pub fn start_compression(&mut self, random: &mut SmallRng) {
        self.finish_copy();
        let Some(index) = (1..self.files.len())
            .filter(|&index| self.files[index].extension.is_empty())
            .choose(random)
        else {
            return;
        };
        let content = fs::read(self.get_path(index)).unwrap();
        let (extension, archive) = match random.random_ratio(1, 4) {
            true => (".zst", zstd::encode_all(&content[..], 1).unwrap()),
            false => (".gz", compress_gzip(&content)),
        };
        // An empty source hides nothing, so a cut archive of it is plain damage.
        let length = if self.files[index].events.is_empty() {
            0
        } else {
            random.random_range(0..=archive.len())
        };
        append(
            &self.get_numbered_path(index, extension),
            &archive[..length],
        );
        self.unfinished = Some(Unfinished::Compression {
            index,
            extension,
            archive: archive[length..].to_vec(),
        });
    }

    pub fn finish_copy(&mut self) {
        match self.unfinished.take() {
            None => {}
            Some(Unfinished::CopyTruncate { leaves_hole }) => {
                self.complete_fragment();
                let (content, copy_path) =
                    (fs::read(&self.path).unwrap(), self.get_numbered_path(1, ""));
                append(
                    &copy_path,
                    &content[fs::metadata(&copy_path).unwrap().len() as usize..],
                );
                let file = File::create(&self.path).unwrap();
                file.set_len(if leaves_hole { content.len() as u64 } else { 0 })
                    .unwrap();
                self.files.insert(0, ModelFile::default());
            }
            Some(Unfinished::Compression {
                index,
                extension,
                archive,
            }) => {
                append(&self.get_numbered_path(index, extension), &archive);
                fs::remove_file(self.get_path(index)).unwrap();
                self.files[index].extension = extension;
            }
        }
    }

    /// Empties the live file, or replaces it with a new one.
    pub fn discard_live_file(&mut self, keeps_inode: bool) {
        self.finish_copy();
        if !keeps_inode {
            fs::remove_file(&self.path).unwrap();
        }
        File::create(&self.path).unwrap();
        (self.files[0], self.has_fragment) = (ModelFile::default(), false);
        self.has_hole = true;
    }

    /// Deletes any rotation's content. An empty file keeps its number.
    pub fn delete_rotation(&mut self, random: &mut SmallRng) {
        self.finish_copy();
        if let Some(index) = (1..self.files.len()).choose(random) {
            fs::remove_file(self.get_path(index)).unwrap();
            (self.files[index], self.has_hole) = (ModelFile::default(), true);
            append(&self.get_path(index), b"");
        }
    }

    pub fn delete_oldest_file(&mut self) {
        self.finish_copy();
        if self.files.len() > 1 {
            fs::remove_file(self.get_path(self.files.len() - 1)).unwrap();
            self.files.pop();
        }
    }

    /// Replaces a rotated file with a copy of itself, as a restore from a backup does.
    pub fn restore_file(&mut self, random: &mut SmallRng) {
        self.finish_copy();
        if let Some(index) = (1..self.files.len()).choose(random) {
            let hidden_path = self.path.with_file_name(".restored");
            fs::copy(self.get_path(index), &hidden_path).unwrap();
            fs::rename(hidden_path, self.get_path(index)).unwrap();
        }
    }

    fn append_events(
        &mut self,
        index: usize,
        numbers: std::ops::Range<u64>,
        random: &mut SmallRng,
    ) {
        let events: Vec<_> = numbers
            .map(|number| ModelEvent::new(number, random))
            .collect();
        let text: String = events
            .iter()
            .flat_map(|event| [&event.text, "\n"])
            .collect();
        append(&self.get_path(index), text.as_bytes());
        self.files[index].events.extend(events);
    }

    fn complete_fragment(&mut self) {
        if std::mem::take(&mut self.has_fragment) {
            let rest = "7 outcome=completed";
            self.files[0].events.last_mut().unwrap().text += rest;
            append(&self.path, format!("{rest}\n").as_bytes());
        }
    }

    fn vacate_first_number(&mut self) {
        self.finish_copy();
        self.complete_fragment();
        for index in (1..self.files.len()).rev() {
            fs::rename(
                self.get_path(index),
                self.get_numbered_path(index + 1, self.files[index].extension),
            )
            .unwrap();
        }
    }

    fn get_path(&self, index: usize) -> PathBuf {
        if index == 0 {
            self.path.clone()
        } else {
            self.get_numbered_path(index, self.files[index].extension)
        }
    }

    fn get_numbered_path(&self, number: usize, extension: &str) -> PathBuf {
        format!("{}.{number}{extension}", self.path.display()).into()
    }
}
