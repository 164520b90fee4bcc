//! `insitu check`: how an agent would find and parse each source, without starting one.

mod report;
mod sample;

use crate::ExitStatus;
use crate::config::{AgentFile, NODE_SETTINGS_FILE_NAME, read_node_sources};
use crate::output::finish_output;
use insitu_formats::FormatConfig;
use insitu_logfiles::{Catalog, CatalogConfig, Listing, SourcePaths, Stream};
use insitu_storage::{Source, SourceConfig, StoreConfig};
use report::SourceReport;
use sample::StreamSample;
use std::collections::HashMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::rc::Rc;

/// The files to which Debian's and Red Hat's rsyslog copy the journal's messages.
const RSYSLOG_FILE_NAMES: [&str; 9] = [
    "syslog",
    "messages",
    "auth.log",
    "secure",
    "kern.log",
    "daemon.log",
    "user.log",
    "cron.log",
    "cron",
];

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("sources").required(true))]
pub struct Arguments {
    /// Log files, globs or directories
    #[arg(value_name = "PATH", group = "sources")]
    paths: Vec<PathBuf>,

    /// Check the sources of an agent's config file, or of a node's insitu.toml
    #[arg(long, value_name = "FILE", group = "sources")]
    config: Option<PathBuf>,

    /// Try this zone for timestamps that state none, such as Europe/Amsterdam
    #[arg(long, value_name = "ZONE")]
    timezone: Option<String>,

    /// Try this pattern with format = "regex"
    #[arg(long, value_name = "REGEX")]
    pattern: Option<String>,

    /// Try this regex in the source's `extract`. May be repeated
    #[arg(long, value_name = "REGEX")]
    extract: Vec<String>,

    /// How many parsed events to show for each stream
    #[arg(long, value_name = "N", default_value_t = 2)]
    events: usize,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitStatus> {
    let mut status = ExitStatus::Complete;
    for (mut source, listing) in list_sources(&arguments)? {
        source.format.timezone = arguments.timezone.clone().or(source.format.timezone);
        source.format.extract.extend_from_slice(&arguments.extract);
        if arguments.pattern.is_some() {
            (source.format.format, source.format.pattern) = (None, arguments.pattern.clone());
        }
        let report = examine_source(source, listing, arguments.events)?;
        if !report.find_errors().is_empty() {
            status = ExitStatus::Failure;
        }
        finish_output(writeln!(std::io::stdout(), "{report}"), None)?;
    }
    Ok(status)
}

/// What one source finds.
struct SourceListing {
    /// Its streams are those that the agent reads with this source.
    listing: Listing,
    /// Each stream that another source reads instead, with that source's number.
    shadowed_streams: Vec<(PathBuf, usize)>,
    /// The streams that have rsyslog's copy of the journal that this one reads.
    journal_copies: Vec<PathBuf>,
    /// Lets the readers of `listing` follow a rotation.
    _catalog: Rc<Catalog>,
}

/// Each `PATH` stands alone, and the sources of a config compete for files as they do in an agent.
fn list_sources(arguments: &Arguments) -> anyhow::Result<Vec<(SourceConfig, SourceListing)>> {
    let Some(config) = &arguments.config else {
        let mut listings = Vec::new();
        for path in &arguments.paths {
            listings.extend(list_competing_sources(create_path_sources(path)?, None)?);
        }
        return Ok(listings);
    };
    if config.ends_with(NODE_SETTINGS_FILE_NAME) && config.try_exists()? {
        let sources = read_node_sources(&std::path::absolute(config)?.with_file_name(""))?;
        return list_competing_sources(sources, None);
    }
    let file = AgentFile::load(config)?;
    let sources = file.resolve_sources(file.log_directory.as_deref().unwrap_or(Path::new("/")))?;
    list_competing_sources(sources, Some(file.get_audit_directory()))
}

fn list_competing_sources(
    sources: Vec<SourceConfig>,
    audit_directory: Option<PathBuf>,
) -> anyhow::Result<Vec<(SourceConfig, SourceListing)>> {
    let open_catalog = |sources: &[SourceConfig]| {
        let sources = sources.iter().map(SourceConfig::to_catalog_source);
        Catalog::open(CatalogConfig {
            sources: sources.collect(),
            cache_directory: None,
            state_directory: None,
            private_directory: audit_directory.clone(),
        })
    };
    let catalog = Rc::new(open_catalog(&sources)?);
    let streams = catalog.list().streams;
    let source_indexes: HashMap<_, _> = (streams.iter())
        .flat_map(|stream| {
            stream
                .generations
                .iter()
                .map(|file| (file.get_file_id(), file.source_index))
        })
        .collect();
    let mut listings = Vec::new();
    for (index, source) in sources.into_iter().enumerate() {
        let mut listing = open_catalog(std::slice::from_ref(&source))?.list();
        let find_other_source = |stream: &Stream| {
            let mut indexes = (stream.generations.iter())
                .filter_map(|file| source_indexes.get(&file.get_file_id()));
            let other_index = indexes.find(|other_index| **other_index != index)?;
            Some((stream.path.clone(), other_index + 1))
        };
        let shadowed_streams = listing
            .streams
            .iter()
            .filter_map(find_other_source)
            .collect();
        listing.streams = streams.clone();
        listing.streams.retain_mut(|stream| {
            stream.generations.retain(|it| it.source_index == index);
            !stream.generations.is_empty()
        });
        let mut files = listing.streams.iter().flat_map(|it| &it.generations);
        let has_journal = files.any(|file| file.is_binary);
        let is_copy = |stream: &&Stream| {
            has_journal
                && RSYSLOG_FILE_NAMES
                    .iter()
                    .any(|it| stream.path.ends_with(it))
        };
        let journal_copies = streams
            .iter()
            .filter(is_copy)
            .map(|it| it.path.clone())
            .collect();
        listings.push((
            source,
            SourceListing {
                listing,
                shadowed_streams,
                journal_copies,
                _catalog: catalog.clone(),
            },
        ));
    }
    Ok(listings)
}

/// A directory is read as `insitu local` reads a node's. A path that does not exist is a glob.
fn create_path_sources(path: &Path) -> anyhow::Result<Vec<SourceConfig>> {
    if path.is_dir() {
        return read_node_sources(path);
    }
    let text = std::path::absolute(path)?.to_string_lossy().into_owned();
    let paths = SourcePaths::Globs(vec![if path.exists() {
        globset::escape(&text)
    } else {
        text
    }]);
    Ok(vec![SourceConfig {
        has_copies: true,
        group: None,
        identity: Default::default(),
        paths,
        service: None,
        path_pattern: None,
        format: FormatConfig::default(),
    }])
}

fn examine_source(
    config: SourceConfig,
    listing: SourceListing,
    example_count: usize,
) -> anyhow::Result<SourceReport> {
    // The node's name and labels do not affect parsing.
    let store = StoreConfig {
        node: String::new(),
        labels: Default::default(),
        sources: Vec::new(),
        fingerprint_seed: 0,
        index: None,
        scheduler: insitu_storage::Scheduler::new(1, 0)?,
    };
    let source = Source::new(&store, &config)?;
    let files_in_doubt = listing.listing.list_files_in_doubt();
    let Listing {
        streams,
        problems,
        skipped,
        losses,
        ..
    } = listing.listing;
    let samples = streams
        .into_iter()
        .map(|stream| StreamSample::read(stream, &source.format, example_count));
    Ok(SourceReport {
        samples: samples.collect(),
        problems,
        skipped,
        losses: losses.into_iter().filter(|loss| loss.is_due()).collect(),
        files_in_doubt,
        journal_copies: listing.journal_copies,
        shadowed_streams: listing.shadowed_streams,
        config,
        source,
    })
}
