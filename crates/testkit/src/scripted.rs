//! Logs that a test writes line by line, with the writer's record for the oracle.

use crate::Reference;
use crate::reference::{WrittenEvent, WrittenFile, WrittenNode};
use crate::time::{Micros, format_time};
use anyhow::Result;
use insitu_formats::Level;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

const SERVICE: &str = "app";

/// A temporary directory in the layout of `insitu local --logs`, with one logfmt file for each node.
pub struct ScriptedLogs {
    directory: TempDir,
    nodes: BTreeMap<String, Vec<WrittenEvent>>,
}

impl ScriptedLogs {
    pub fn new(nodes: &[impl AsRef<str>]) -> Result<ScriptedLogs> {
        let directory = tempfile::tempdir()?;
        for node in nodes {
            fs::create_dir(directory.path().join(node.as_ref()))?;
        }
        let nodes = nodes.iter().map(|node| (node.as_ref().into(), Vec::new()));
        Ok(ScriptedLogs {
            directory,
            nodes: nodes.collect(),
        })
    }

    /// Trace IDs are not in the order of their numbers.
    pub fn format_trace_id(trace: usize) -> String {
        format!(
            "{:032x}",
            (trace as u128 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)
        )
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_log_path(&self, node: &str) -> PathBuf {
        self.get_directory()
            .join(node)
            .join(format!("{SERVICE}.log"))
    }

    /// Adds an event to the record. [`ScriptedLogs::write_files`] puts it on disk.
    pub fn add_event(&mut self, node: &str, time: Micros, trace: usize, message: &str) {
        let events = self.nodes.entry(node.into()).or_default();
        let trace_id = ScriptedLogs::format_trace_id(trace);
        let text = format!(
            "ts={} level=info trace_id={trace_id} msg={message:?}\n",
            format_time(time)
        );
        events.push(WrittenEvent {
            bytes: text.into(),
            offset: events
                .last()
                .map_or(0, |last| last.offset + last.bytes.len() as u64),
            time,
            resolution: 1,
            level: Some(Level::Info),
            trace_ids: vec![trace_id],
            ..WrittenEvent::default()
        });
    }

    /// Writes the node's `insitu.toml`.
    pub fn write_settings(&self, node: &str, settings: &str) -> Result<()> {
        Ok(fs::write(
            self.get_directory().join(node).join("insitu.toml"),
            settings,
        )?)
    }

    /// Writes each node's file, and returns the reference for them.
    pub fn write_files(&self) -> Result<Reference> {
        let write_node = |(node, events): (&String, &Vec<WrittenEvent>)| {
            let path = self.get_log_path(node);
            fs::write(
                &path,
                Vec::from_iter(events.iter().flat_map(|event| event.bytes.iter().copied())),
            )?;
            let file = WrittenFile {
                path,
                service: SERVICE.into(),
                events: events.clone(),
            };
            Ok(WrittenNode {
                name: node.clone(),
                labels: BTreeMap::new(),
                streams: vec![vec![file]],
            })
        };
        Reference::from_written(self.nodes.iter().map(write_node).collect::<Result<_>>()?)
    }
}
