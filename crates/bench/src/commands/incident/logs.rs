//! The fleet's history, its live writers, and the reset that gives each run the same logs.

use super::roles::{Condition, Roles, UNINDEXED_NODES};
use crate::system;
use anyhow::Result;
use insitu_generator::{LogWriter, Rotation, get_current_time};
use insitu_query::Micros;
use insitu_query::time::{HOUR, MINUTE, SECOND};
use rayon::prelude::*;
use std::collections::HashMap;
use std::fs::File;
use std::num::NonZeroU32;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicI64};

const THINNING_FACTOR: NonZeroU32 = NonZeroU32::new(200).unwrap();
const SHORT_THINNING_FACTOR: NonZeroU32 = NonZeroU32::new(5).unwrap();
/// Every node has this much: a query's window and its lookback.
const COMMON_HISTORY: Micros = HOUR + 3 * MINUTE;
/// Makes most of that node's window compressed.
const UNINDEXED_ROTATION_SECONDS: u32 = 600;

pub struct Logs<'a> {
    roles: &'a Roles,
    pub directory: PathBuf,
    history_end: Micros,
    /// The path and the length of each file of the history, by inode number.
    files: HashMap<u64, (PathBuf, u64)>,
}

impl<'a> Logs<'a> {
    /// Each current file holds one hour. The unindexed nodes and the thin ones also get `gzip_history` before it.
    pub fn write_history(
        roles: &'a Roles,
        directory: PathBuf,
        gzip_history: Micros,
    ) -> Result<Logs<'a>> {
        let mut logs = Logs {
            roles,
            directory,
            history_end: get_current_time() / SECOND * SECOND,
            files: HashMap::new(),
        };
        let has_gzip = roles.has_condition(Condition::GzipHistory);
        (roles.list_nodes().into_par_iter().with_max_len(1)).try_for_each(|node| {
            let is_unindexed = has_gzip && node == UNINDEXED_NODES[0];
            let mut rotation = Rotation {
                phase_seconds: logs.history_end / SECOND,
                plain_file_count: if has_gzip { 0 } else { u32::MAX },
                gzip_level: 1,
                ..Rotation::default()
            };
            if is_unindexed {
                rotation.interval_seconds = UNINDEXED_ROTATION_SECONDS;
            }
            let mut since = logs.get_since();
            if is_unindexed || has_gzip && !roles.has_full_size_logs(node) {
                since = since.min(logs.history_end - HOUR - gzip_history);
            }
            let writer = logs.create_writer(node, rotation);
            writer.write_history(since..logs.history_end).map(drop)
        })?;
        for path in system::list_files(&logs.directory)? {
            let metadata = path.metadata()?;
            logs.files.insert(metadata.ino(), (path, metadata.len()));
        }
        Ok(logs)
    }

    /// The time from which every node has logs.
    pub fn get_since(&self) -> Micros {
        self.history_end - COMMON_HISTORY
    }

    pub fn get_node_directory(&self, node: usize) -> PathBuf {
        self.directory.join(self.roles.get_name(node))
    }

    fn create_writer(&self, node: usize, rotation: Rotation) -> LogWriter<'_> {
        LogWriter {
            fleet: &self.roles.fleet,
            directory: &self.directory,
            nodes: node..node + 1,
            rotation,
            thinning_factor: match self.roles.has_full_size_logs(node) {
                true if self.roles.reduced_nodes.contains(&node) => SHORT_THINNING_FACTOR,
                true => NonZeroU32::MIN,
                false => THINNING_FACTOR,
            },
        }
    }

    /// Appends to the logs of `node` on its CPUs until `is_stopped`. They rotate only at `rotation_time`.
    pub fn write_live(
        &self,
        node: usize,
        is_stopped: &AtomicBool,
        rotation_time: &AtomicI64,
    ) -> Result<()> {
        system::set_affinity(self.roles.get_cpus(node))?;
        let rotation = Rotation {
            interval_seconds: u32::MAX,
            ..Rotation::default()
        };
        let writer = self.create_writer(node, rotation);
        Ok(writer.write_live_with_trigger(self.history_end, is_stopped, rotation_time)?)
    }

    /// Undoes what the live writers did.
    pub fn reset(&self) -> Result<()> {
        let mut history_files = Vec::new();
        for path in system::list_files(&self.directory)? {
            match self.files.get(&path.metadata()?.ino()) {
                Some(original) => history_files.push((path, original)),
                None => std::fs::remove_file(path)?,
            }
        }
        for (path, (original_path, length)) in history_files {
            if path.metadata()?.len() != *length {
                File::options().write(true).open(&path)?.set_len(*length)?;
            }
            std::fs::rename(path, original_path)?;
        }
        Ok(())
    }
}
