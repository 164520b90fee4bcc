//! Finds and reads the log files of a directory in the layout of `insitu local`.
//!
//! The files must be at rest: no copy or compression is under way, and no event spans two files.

use crate::time::Micros;
use anyhow::{Context, Result};
use insitu_formats::{Event, EventReader, Format, FormatConfig, ReadState, SAMPLE_BYTES};
use regex::Regex;
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Read;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

const CHUNK_BYTES: u64 = 1 << 20;

/// Files that `insitu local` does not take for logs.
static NOT_A_LOG: LazyLock<Regex> =
    LazyLock::new(|| compile(r"^(\..*|LICENSE|README.*|.*\.(toml|md|csv))$"));
/// `a.log.1`, `a.log-20270107.gz` and `a.3.log.zst`. Groups 1 and 2 form the live file's name.
static ROTATED_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile(r"^(.+?)(?:(?:\.\d[\d-]*)?(\.log))?(?:[.-]\d[\d_T.-]*)?(?:\.gz|\.zst)?$")
});
/// A Kubernetes pod suffix and an extension.
static NAME_SUFFIX: LazyLock<Regex> =
    LazyLock::new(|| compile(r"(-[bcdfghj-np-tv-xz2-9]{6,10}-[bcdfghj-np-tv-xz2-9]{5})?(\.\w+)?$"));

fn compile(pattern: &str) -> Regex {
    Regex::new(pattern).expect("a constant regex is valid")
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct NodeConfig {
    labels: BTreeMap<String, String>,
    source: Vec<SourceConfig>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct SourceConfig {
    paths: Vec<String>,
    service: Option<String>,
    path_pattern: Option<String>,
    format: Option<String>,
    pattern: Option<String>,
    extract: Vec<String>,
    fields: BTreeMap<String, String>,
    timezone: Option<String>,
    date_order: Option<String>,
    event_start: Option<String>,
}

#[derive(Clone)]
pub struct LogFile {
    pub path: PathBuf,
    /// `node`, `path`, `service`, the labels and the groups of `path_pattern`.
    pub fields: BTreeMap<String, String>,
    format: Arc<Format>,
    modified: Micros,
}

/// A log file and its rotated predecessors, oldest first.
pub type Stream = Vec<LogFile>;

pub fn find_streams(node: &str, directory: &Path) -> Result<Vec<Stream>> {
    let config_path = directory.join("insitu.toml");
    let mut config = NodeConfig::default();
    if config_path.exists() {
        config = toml::from_str(&fs::read_to_string(&config_path)?)
            .with_context(|| format!("cannot parse {}", config_path.display()))?;
    }
    if config.source.is_empty() {
        config.source.push(SourceConfig {
            paths: vec!["**/*".into()],
            ..SourceConfig::default()
        });
    }
    let mut streams = BTreeMap::new();
    for (source_index, source) in config.source.iter().enumerate() {
        let mut format = Format::new(&FormatConfig {
            format: source.format.clone(),
            pattern: source.pattern.clone(),
            extract: source.extract.clone(),
            fields: source.fields.clone(),
            timezone: source.timezone.clone(),
            date_order: source.date_order.clone(),
            event_start: source.event_start.clone(),
        })?;
        if source.service.is_some() {
            format = format.with_configured_service();
        }
        for (live_path, paths) in group_files(directory, &source.paths)? {
            let mut stream = Vec::new();
            for path in paths {
                let mut fields = config.labels.clone();
                fields.insert("node".into(), node.into());
                fields.extend(get_source_fields(source, &live_path, &path)?);
                let modified =
                    jiff::Timestamp::try_from(fs::metadata(&path)?.modified()?)?.as_microsecond();
                let file = LogFile {
                    format: format.with_path(&path),
                    path,
                    fields,
                    modified,
                };
                stream.push((
                    (file.path == live_path, file.read_first_time()?, modified),
                    file,
                ));
            }
            stream.sort_by_key(|(age, _)| *age);
            let files = Stream::from_iter(stream.into_iter().map(|(_, file)| file));
            streams.entry(live_path).or_insert((source_index, files));
        }
    }
    let mut streams = Vec::from_iter(streams.into_values());
    streams.sort_by_key(|(source_index, _)| *source_index);
    Ok(streams.into_iter().map(|(_, files)| files).collect())
}

/// The files that `globs` match and their rotated siblings, by the path of the live file.
fn group_files(directory: &Path, globs: &[String]) -> Result<BTreeMap<PathBuf, BTreeSet<PathBuf>>> {
    let get_live_path =
        |path: &Path| path.with_file_name(&*ROTATED_NAME.replace(&get_file_name(path), "$1$2"));
    let mut groups = BTreeMap::new();
    for pattern in globs {
        for path in glob::glob(&directory.join(pattern).to_string_lossy())? {
            let path = path?;
            let live_path = get_live_path(&path);
            if !path.is_file()
                || NOT_A_LOG.is_match(&get_file_name(&path))
                || groups.contains_key(&live_path)
            {
                continue;
            }
            let siblings = fs::read_dir(path.parent().unwrap_or(directory))?
                .flatten()
                .map(|entry| entry.path());
            let members = siblings
                .filter(|sibling| get_live_path(sibling) == live_path)
                .collect();
            groups.insert(live_path, members);
        }
    }
    Ok(groups)
}

fn get_file_name(path: &Path) -> String {
    path.file_name()
        .unwrap_or_default()
        .to_string_lossy()
        .into_owned()
}

fn get_source_fields(
    source: &SourceConfig,
    live_path: &Path,
    path: &Path,
) -> Result<Vec<(String, String)>> {
    let path = path.to_string_lossy();
    let default_service = NAME_SUFFIX
        .replace(&get_file_name(live_path), "")
        .into_owned();
    let mut fields = vec![
        ("path".into(), path.to_string()),
        ("service".into(), default_service),
    ];
    if let Some(pattern) = &source.path_pattern {
        let regex = Regex::new(pattern)?;
        let captures = regex.captures(&path);
        let get_group = |name: &str| {
            Some((
                name.to_string(),
                captures.as_ref()?.name(name)?.as_str().to_string(),
            ))
        };
        fields.extend(regex.capture_names().flatten().filter_map(get_group));
    }
    fields.extend(
        source
            .service
            .clone()
            .map(|service| ("service".into(), service)),
    );
    Ok(fields)
}

impl LogFile {
    /// A file in a detected format, whose content the caller holds.
    pub fn new(path: PathBuf, fields: BTreeMap<String, String>) -> Result<LogFile> {
        Ok(LogFile {
            path,
            fields,
            format: Arc::new(Format::new(&FormatConfig::default())?),
            modified: 0,
        })
    }

    /// `head` is the start of the file's content.
    pub fn create_reader(&self, head: &[u8]) -> EventReader {
        EventReader::new(
            self.format.for_file(head),
            self.modified,
            ReadState::default(),
        )
    }

    fn read_first_time(&self) -> Result<Option<Micros>> {
        let mut first_time = None;
        self.visit_events(|event, _| {
            first_time.get_or_insert(event.time);
            ControlFlow::Break(())
        })?;
        Ok(first_time)
    }

    /// Visits each event with its offset in the uncompressed content.
    pub fn visit_events(
        &self,
        mut visit: impl FnMut(&Event<'_>, u64) -> ControlFlow<()>,
    ) -> Result<()> {
        let describe_error = || format!("cannot read {}", self.path.display());
        let mut content = self.open_content().with_context(describe_error)?;
        let mut buffer = Vec::new();
        (&mut content)
            .take(SAMPLE_BYTES as u64)
            .read_to_end(&mut buffer)
            .with_context(describe_error)?;
        let mut reader = self.create_reader(&buffer);
        let mut buffer_offset = 0;
        let mut flow = ControlFlow::Continue(());
        loop {
            let is_end = (&mut content)
                .take(CHUNK_BYTES)
                .read_to_end(&mut buffer)
                .with_context(describe_error)?
                == 0;
            let length = reader.read(&buffer, is_end, |event| {
                flow = visit(event, buffer_offset + event.parts[0].start as u64);
                flow
            });
            if is_end || flow.is_break() {
                return Ok(());
            }
            buffer.drain(..length);
            buffer_offset += length as u64;
        }
    }

    fn open_content(&self) -> Result<Box<dyn Read>> {
        let file = File::open(&self.path)?;
        Ok(
            match self
                .path
                .extension()
                .and_then(|extension| extension.to_str())
            {
                Some("gz") => Box::new(flate2::read::MultiGzDecoder::new(file)),
                Some("zst") => Box::new(zstd::Decoder::new(file)?),
                _ => Box::new(file),
            },
        )
    }
}
