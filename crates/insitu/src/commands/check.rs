//! `insitu check`: how an agent would find and parse each source, without starting one.

mod report;
mod sample;

use crate::ExitStatus;
use crate::config::{AgentFile, NODE_SETTINGS_FILE_NAME, read_node_sources};
use crate::output::finish_output;
use insitu_formats::FormatConfig;
use insitu_logfiles::{Catalog, Listing, SourcePaths};
use insitu_storage::{Source, SourceConfig, StoreConfig};
use report::SourceReport;
use sample::StreamSample;
use std::io::Write;
use std::path::{Path, PathBuf};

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

    /// How many parsed events to show for each stream
    #[arg(long, value_name = "N", default_value_t = 2)]
    events: usize,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitStatus> {
    let mut status = ExitStatus::Complete;
    for mut source in collect_sources(&arguments)? {
        source.format.timezone = arguments.timezone.clone().or(source.format.timezone);
        if arguments.pattern.is_some() {
            (source.format.format, source.format.pattern) = (None, arguments.pattern.clone());
        }
        let report = examine_source(source, arguments.events)?;
        if !report.find_errors().is_empty() {
            status = ExitStatus::Failure;
        }
        finish_output(writeln!(std::io::stdout(), "{report}"), None)?;
    }
    Ok(status)
}

fn collect_sources(arguments: &Arguments) -> anyhow::Result<Vec<SourceConfig>> {
    let Some(config) = &arguments.config else {
        let sources = arguments.paths.iter().map(|path| create_path_sources(path));
        return Ok(sources.collect::<anyhow::Result<Vec<_>>>()?.concat());
    };
    if config.ends_with(NODE_SETTINGS_FILE_NAME) && config.try_exists()? {
        return read_node_sources(&std::path::absolute(config)?.with_file_name(""));
    }
    let file = AgentFile::load(config)?;
    file.resolve_sources(file.log_directory.as_deref().unwrap_or(Path::new("/")))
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
        group: None,
        paths,
        service: None,
        path_pattern: None,
        format: FormatConfig::default(),
    }])
}

fn examine_source(config: SourceConfig, example_count: usize) -> anyhow::Result<SourceReport> {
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
    let catalog = Catalog::new(vec![config.paths.clone()], None)?;
    let Listing {
        streams,
        problems,
        skipped,
    } = catalog.list();
    let samples = streams
        .into_iter()
        .map(|stream| StreamSample::read(stream, &source.format, example_count));
    Ok(SourceReport {
        samples: samples.collect(),
        problems,
        skipped,
        config,
        source,
    })
}
