//! Writes streams to files, and rotates and compresses them as logrotate does.

use crate::{Fleet, GeneratorError, Manifest, Micros, SECOND, StreamCursor};
use flate2::{Compression, write::GzEncoder};
use jiff::Timestamp;
use rayon::prelude::*;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use std::fs::{self, File};
use std::io::{self, Write};
use std::num::NonZeroU32;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

const LIVE_WRITE_INTERVAL: Duration = Duration::from_millis(20);
/// 2200-01-01T00:00:00Z
const MAX_TIME: Micros = 7_258_118_400 * SECOND;

#[derive(Clone, Copy, Debug)]
pub struct Rotation {
    /// At each multiple of this many seconds since the epoch, `SERVICE.log` becomes `SERVICE.log-<epoch>`.
    pub interval_seconds: u32,
    /// Delays each rotation by this many seconds, modulo `interval_seconds`.
    pub phase_seconds: i64,
    /// How many rotated files stay uncompressed.
    pub plain_file_count: u32,
    pub gzip_level: u32,
}

impl Default for Rotation {
    fn default() -> Rotation {
        Rotation {
            interval_seconds: 3_600,
            phase_seconds: 0,
            plain_file_count: 1,
            gzip_level: 6,
        }
    }
}

/// Writes `directory/NODE/SERVICE.log` for some nodes of a fleet. It never overwrites a log.
pub struct LogWriter<'a> {
    pub fleet: &'a Fleet,
    pub directory: &'a Path,
    /// Indexes into [`Fleet::nodes`].
    pub nodes: Range<usize>,
    pub rotation: Rotation,
    /// See [`StreamCursor::with_thinning`].
    pub thinning_factor: NonZeroU32,
}

struct LiveStream<'a> {
    stream: usize,
    cursor: StreamCursor<'a>,
    file: File,
    /// The clock time up to which events are written.
    position: Micros,
    has_triggered_rotation: bool,
}

pub fn get_current_time() -> Micros {
    Timestamp::now().as_microsecond()
}

impl<'a> LogWriter<'a> {
    /// A writer for all nodes, with hourly rotation.
    pub fn new(fleet: &'a Fleet, directory: &'a Path) -> LogWriter<'a> {
        LogWriter {
            fleet,
            directory,
            nodes: 0..fleet.nodes.len(),
            rotation: Rotation::default(),
            thinning_factor: NonZeroU32::MIN,
        }
    }

    /// Writes the events with a clock time in `window`, and a [`Manifest`]. Returns the uncompressed size.
    pub fn write_history(&self, window: Range<Micros>) -> Result<u64, GeneratorError> {
        self.validate(&window)?;
        for node in &self.fleet.nodes[self.nodes.clone()] {
            let node_directory = self.directory.join(&node.name);
            fs::create_dir_all(&node_directory)
                .map_err(GeneratorError::with_path(&node_directory))?;
        }
        let periods = self.get_period(window.start)..=self.get_period(window.end - 1);
        let files: Vec<(usize, i64)> = self
            .list_streams()
            .flat_map(|stream| periods.clone().map(move |period| (stream, period)))
            .collect();
        let byte_count = files
            .into_par_iter()
            .with_max_len(1)
            .map(|(stream, period)| self.write_history_file(stream, period, &window))
            .sum::<Result<u64, GeneratorError>>()?;
        Manifest {
            config: self.fleet.config.clone(),
            since: window.start,
            until: window.end,
            byte_count,
        }
        .save(self.directory)?;
        Ok(byte_count)
    }

    /// Continues a history that ends at `since`: appends each event when its node's clock reaches it, until
    /// `is_stopped` is set.
    pub fn write_live(&self, since: Micros, is_stopped: &AtomicBool) -> Result<(), GeneratorError> {
        self.write_live_with_trigger(since, is_stopped, &AtomicI64::new(Micros::MAX))
    }

    /// Like [`LogWriter::write_live`], but also rotates each log once when its node's clock reaches `trigger_time`,
    /// which the caller may set during the call. That rotated file is never compressed.
    pub fn write_live_with_trigger(
        &self,
        since: Micros,
        is_stopped: &AtomicBool,
        trigger_time: &AtomicI64,
    ) -> Result<(), GeneratorError> {
        self.validate(&(since - 1..since))?;
        let open_stream = |stream| {
            let path = self.get_path(stream, None, false);
            let file = File::options()
                .append(true)
                .open(&path)
                .map_err(GeneratorError::with_path(&path))?;
            Ok(LiveStream {
                stream,
                cursor: self.create_cursor(stream, since),
                file,
                position: since,
                has_triggered_rotation: false,
            })
        };
        let mut streams = self
            .list_streams()
            .map(open_stream)
            .collect::<Result<Vec<_>, GeneratorError>>()?;
        let (rotation_sender, rotations) = std::sync::mpsc::channel();
        std::thread::scope(|scope| {
            let compressor = scope.spawn(|| {
                rotations
                    .into_iter()
                    .try_for_each(|(stream, period)| self.compress(stream, period))
            });
            let rotation_sender = rotation_sender;
            let mut buffer = Vec::new();
            while !is_stopped.load(Ordering::Relaxed) && !compressor.is_finished() {
                let mut has_backlog = false;
                for live in &mut streams {
                    let clock_time = get_current_time()
                        + self.fleet.nodes[self.fleet.streams[live.stream].node].clock_offset;
                    let trigger_time = trigger_time.load(Ordering::Relaxed);
                    if live.position >= trigger_time && !live.has_triggered_rotation {
                        live.has_triggered_rotation = true;
                        let path = self.get_path(live.stream, None, false);
                        self.rotate(
                            live,
                            path.with_extension(format!("log-{}", trigger_time / SECOND)),
                        )?;
                    }
                    if let Some(period) = self.advance(live, clock_time, &mut buffer)? {
                        // A failed send means that the compressor has ended, and `join` returns its error.
                        let _ = rotation_sender.send((
                            live.stream,
                            period - i64::from(self.rotation.plain_file_count),
                        ));
                    }
                    has_backlog |= live.position < clock_time;
                }
                if !has_backlog {
                    std::thread::sleep(LIVE_WRITE_INTERVAL);
                }
            }
            drop(rotation_sender);
            compressor.join().expect("the compressor does not panic")
        })
    }

    fn validate(&self, window: &Range<Micros>) -> Result<(), GeneratorError> {
        let node_count = self.fleet.nodes.len();
        let message = if self.nodes.is_empty() || self.nodes.end > node_count {
            format!(
                "the node indexes {:?} are not a non-empty part of 0..{node_count}",
                self.nodes
            )
        } else if window.is_empty() || window.start < 0 || window.end > MAX_TIME {
            "the history must start before it ends, and lie in the years 1970 to 2199".to_owned()
        } else if self.rotation.interval_seconds == 0 {
            "the rotation interval must be at least 1 s".to_owned()
        } else if self.rotation.gzip_level > 9 {
            format!(
                "the gzip level is {}, but must be at most 9",
                self.rotation.gzip_level
            )
        } else {
            return Ok(());
        };
        Err(GeneratorError::InvalidConfig(message))
    }

    fn create_cursor(&self, stream: usize, since: Micros) -> StreamCursor<'a> {
        StreamCursor::new(self.fleet, stream, since).with_thinning(self.thinning_factor)
    }

    fn list_streams(&self) -> impl Iterator<Item = usize> {
        self.fleet.nodes[self.nodes.clone()]
            .iter()
            .flat_map(|node| node.streams.iter().copied())
    }

    /// The number of the rotation interval that holds `time`.
    fn get_period(&self, time: Micros) -> i64 {
        (time - self.get_period_start(0))
            .div_euclid(i64::from(self.rotation.interval_seconds) * SECOND)
    }

    fn get_period_start(&self, period: i64) -> Micros {
        (period * i64::from(self.rotation.interval_seconds) + self.rotation.phase_seconds) * SECOND
    }

    /// The path of the rotated file of `period`, or else of the current file.
    fn get_path(&self, stream: usize, period: Option<i64>, is_compressed: bool) -> PathBuf {
        let stream = &self.fleet.streams[stream];
        let suffix = period.map_or(String::new(), |period| {
            format!("-{}", self.get_period_start(period + 1) / SECOND)
        });
        let extension = if is_compressed { ".gz" } else { "" };
        self.directory
            .join(&self.fleet.nodes[stream.node].name)
            .join(format!("{}.log{suffix}{extension}", stream.service))
    }

    fn write_history_file(
        &self,
        stream: usize,
        period: i64,
        window: &Range<Micros>,
    ) -> Result<u64, GeneratorError> {
        let age = self.get_period(window.end - 1) - period;
        let is_compressed = age > i64::from(self.rotation.plain_file_count);
        let path = self.get_path(stream, (age > 0).then_some(period), is_compressed);
        let since = window.start.max(self.get_period_start(period));
        let until = window.end.min(self.get_period_start(period + 1));
        let mut byte_count = 0;
        let write_events = |output: &mut dyn Write| {
            let mut cursor = self.create_cursor(stream, since);
            let mut buffer = Vec::new();
            for position in (since..until).step_by(SECOND as usize) {
                buffer.clear();
                cursor.append_until(until.min(position + SECOND), &mut buffer);
                output.write_all(&buffer)?;
                byte_count += buffer.len() as u64;
            }
            Ok(())
        };
        self.create_file(&path, is_compressed, until, write_events)
            .map_err(GeneratorError::with_path(&path))?;
        Ok(byte_count)
    }

    fn create_file(
        &self,
        path: &Path,
        is_compressed: bool,
        modified: Micros,
        write_content: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut file = File::create_new(path)?;
        if is_compressed {
            let mut encoder = GzEncoder::new(&file, Compression::new(self.rotation.gzip_level));
            write_content(&mut encoder)?;
            encoder.finish()?;
        } else {
            write_content(&mut file)?;
        }
        file.set_modified(UNIX_EPOCH + Duration::from_micros(modified as u64))
    }

    /// Writes up to one second of events before `clock_time`. Returns the period that it rotated, if any.
    fn advance(
        &self,
        live: &mut LiveStream,
        clock_time: Micros,
        buffer: &mut Vec<u8>,
    ) -> Result<Option<i64>, GeneratorError> {
        if clock_time <= live.position {
            return Ok(None);
        }
        let period = self.get_period(live.position);
        let rotated_period = (live.position == self.get_period_start(period)).then_some(period - 1);
        if rotated_period.is_some() {
            self.rotate(live, self.get_path(live.stream, rotated_period, false))?;
        }
        live.position = clock_time
            .min(live.position + SECOND)
            .min(self.get_period_start(period + 1));
        buffer.clear();
        live.cursor.append_until(live.position, buffer);
        live.file
            .write_all(buffer)
            .map_err(|cause| GeneratorError::Io {
                path: self.get_path(live.stream, None, false),
                cause,
            })?;
        Ok(rotated_period)
    }

    fn rotate(&self, live: &mut LiveStream, rotated_path: PathBuf) -> Result<(), GeneratorError> {
        let path = self.get_path(live.stream, None, false);
        renameat_with(CWD, &path, CWD, &rotated_path, RenameFlags::NOREPLACE)
            .map_err(|cause| GeneratorError::with_path(&rotated_path)(cause.into()))?;
        live.file = File::create_new(&path).map_err(GeneratorError::with_path(&path))?;
        Ok(())
    }

    /// Replaces the rotated file of `period` by its compressed copy, unless the history starts after it.
    fn compress(&self, stream: usize, period: i64) -> Result<(), GeneratorError> {
        let plain_path = self.get_path(stream, Some(period), false);
        let mut plain_file = match File::open(&plain_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result.map_err(GeneratorError::with_path(&plain_path))?,
        };
        let path = self.get_path(stream, Some(period), true);
        self.create_file(&path, true, self.get_period_start(period + 1), |output| {
            io::copy(&mut plain_file, output).map(drop)
        })
        .map_err(GeneratorError::with_path(&path))?;
        fs::remove_file(&plain_path).map_err(GeneratorError::with_path(&plain_path))
    }
}
