//! The agent's own logs, all as JSON lines: diagnostics on stderr, and the audit log in the state directory.
//!
//! One thread writes them from a bounded queue, so a slow disk or a full pipe never blocks a query. Refusals and
//! the queries of alert rules have their own audit files, so that many of them cannot rotate people's queries away.

use insitu_storage::{SourceConfig, SourcePaths};
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;
use tracing::level_filters::LevelFilter;
use tracing::{Level, Metadata};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::fmt::format::FmtSpan;
use tracing_subscriber::prelude::*;

const AUDIT_TARGET: &str = "audit";
const RULES_TARGET: &str = "audit::rules";
const QUERIES_FILE: &str = "audit/queries.ndjson";
const REFUSALS_FILE: &str = "audit/refusals.ndjson";
const RULES_FILE: &str = "audit/rules.ndjson";
const QUEUE_LENGTH: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

/// Lines since the agent started.
#[derive(Default)]
pub struct LogCounters {
    pub refusals: AtomicU64,
    /// Lost to a full queue or a failed write.
    pub dropped_lines: AtomicU64,
}

#[derive(Clone, Copy)]
enum Destination {
    Stderr,
    Queries,
    Refusals,
    Rules,
}

enum Entry {
    Line(Destination, Vec<u8>),
    /// Dropped once all earlier lines are written.
    Flush(SyncSender<()>),
}

#[derive(Clone)]
pub struct Logger {
    queue: SyncSender<Entry>,
    pub counters: Arc<LogCounters>,
    /// Of all audit files together.
    pub max_audit_bytes: Arc<AtomicU64>,
}

impl Logger {
    /// Becomes the process's `tracing` subscriber. The audit files take at most `max_audit_bytes` together.
    pub fn install(
        state_directory: &Path,
        max_audit_bytes: u64,
        level: LevelFilter,
    ) -> anyhow::Result<Logger> {
        let max_audit_bytes = Arc::new(AtomicU64::new(max_audit_bytes));
        let open_file = |name, size_divisor| RotatingFile {
            size_divisor,
            path: state_directory.join(name),
            max_audit_bytes: max_audit_bytes.clone(),
        };
        // Each file also has a predecessor.
        let queries = open_file(QUERIES_FILE, 4);
        let refusals = open_file(REFUSALS_FILE, 8);
        let rules = open_file(RULES_FILE, 8);
        let write_result = queries.append_line(&[]);
        let (queue, entries) = sync_channel(QUEUE_LENGTH);
        let logger = Logger {
            queue,
            counters: Arc::default(),
            max_audit_bytes,
        };
        let counters = logger.counters.clone();
        std::thread::Builder::new()
            .name("log".into())
            .spawn(move || write_entries(entries, [queries, refusals, rules], &counters))?;
        let filter = Targets::new()
            .with_default(level)
            .with_target(AUDIT_TARGET, Level::INFO);
        let format = tracing_subscriber::fmt::layer()
            .json()
            .flatten_event(true)
            .with_span_events(FmtSpan::CLOSE)
            .with_writer(logger.clone());
        tracing_subscriber::registry()
            .with(filter)
            .with(format)
            .try_init()?;
        if let Err(error) = write_result {
            tracing::warn!(
                state_directory = %state_directory.display(),
                %error,
                "cannot write to state_directory: the audit log goes to stderr, and queries scan what is not indexed. \
                 Under systemd, a directory outside /var/lib/insitu needs ReadWritePaths= in the unit"
            );
        }
        Ok(logger)
    }

    /// Waits a short time for the queued lines to be written.
    pub fn flush(&self) {
        let (sender, receiver) = sync_channel(0);
        if self.queue.try_send(Entry::Flush(sender)).is_ok() {
            let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
        }
    }
}

/// Takes one whole line in each `write`, as the formatter passes it.
pub struct LineWriter<'a> {
    logger: &'a Logger,
    destination: Destination,
}

impl<'a> MakeWriter<'a> for Logger {
    type Writer = LineWriter<'a>;

    fn make_writer(&'a self) -> LineWriter<'a> {
        LineWriter {
            logger: self,
            destination: Destination::Stderr,
        }
    }

    fn make_writer_for(&'a self, metadata: &Metadata<'_>) -> LineWriter<'a> {
        let destination = match (metadata.target(), *metadata.level()) {
            (AUDIT_TARGET, Level::INFO) => Destination::Queries,
            (RULES_TARGET, _) => Destination::Rules,
            (AUDIT_TARGET, _) => {
                self.counters.refusals.fetch_add(1, Ordering::Relaxed);
                Destination::Refusals
            }
            _ => Destination::Stderr,
        };
        LineWriter {
            logger: self,
            destination,
        }
    }
}

impl Write for LineWriter<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self
            .logger
            .queue
            .try_send(Entry::Line(self.destination, line.to_vec()))
            .is_err()
        {
            self.logger
                .counters
                .dropped_lines
                .fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_entries(
    entries: Receiver<Entry>,
    [queries, refusals, rules]: [RotatingFile; 3],
    counters: &LogCounters,
) {
    let write_stderr = |line: &[u8]| io::stderr().write_all(line);
    let write_audit =
        |file: &RotatingFile, line: &[u8]| file.append_line(line).or_else(|_| write_stderr(line));
    for entry in entries {
        let result = match entry {
            Entry::Line(Destination::Stderr, line) => write_stderr(&line),
            Entry::Line(Destination::Queries, line) => write_audit(&queries, &line),
            Entry::Line(Destination::Refusals, line) => write_audit(&refusals, &line),
            Entry::Line(Destination::Rules, line) => write_audit(&rules, &line),
            Entry::Flush(sender) => {
                drop(sender);
                Ok(())
            }
        };
        if result.is_err() {
            counters.dropped_lines.fetch_add(1, Ordering::Relaxed);
        }
    }
}

/// A file that is renamed to `PATH.1` when it is full.
struct RotatingFile {
    path: PathBuf,
    /// Of all audit files together.
    max_audit_bytes: Arc<AtomicU64>,
    /// The file is full at `max_audit_bytes` divided by this.
    size_divisor: u64,
}

impl RotatingFile {
    /// Opens the file for each line, so that an operator can move or delete it at any time.
    fn append_line(&self, line: &[u8]) -> io::Result<()> {
        let max_bytes = self.max_audit_bytes.load(Ordering::Relaxed) / self.size_divisor;
        match self.path.metadata() {
            Ok(metadata) if metadata.len() + line.len() as u64 > max_bytes => {
                std::fs::rename(&self.path, self.path.with_added_extension("1"))?;
            }
            Ok(_) => {}
            Err(_) => std::fs::create_dir_all(self.path.parent().unwrap_or(&self.path))?,
        }
        File::options()
            .append(true)
            .create(true)
            .mode(0o640)
            .open(&self.path)?
            .write_all(line)
    }
}

/// Refuses a source that reaches the audit log from outside `state_directory`. Each query is recorded there with
/// its text, so it would match its own record.
pub fn check_audit_exclusion(
    sources: &[SourceConfig],
    state_directory: &Path,
) -> anyhow::Result<()> {
    let audit_path = state_directory.join(QUERIES_FILE);
    let matches_audit_path = |glob: &String| {
        let matcher = globset::GlobBuilder::new(glob)
            .literal_separator(true)
            .build();
        !Path::new(glob).starts_with(state_directory)
            && matcher.is_ok_and(|matcher| matcher.compile_matcher().is_match(&audit_path))
    };
    for (index, source) in sources.iter().enumerate() {
        let has_audit_log = match &source.paths {
            SourcePaths::Directory(directory) => state_directory.starts_with(directory),
            SourcePaths::Globs(globs) => globs.iter().any(matches_audit_path),
        };
        let (number, path) = (index + 1, audit_path.display());
        anyhow::ensure!(
            !has_audit_log,
            "source number {number} would read the agent's own {path}: move state_directory"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rotation_bounds_the_size_and_keeps_the_newest_whole_lines() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(QUERIES_FILE);
        let file = RotatingFile {
            path: path.clone(),
            max_audit_bytes: Arc::new(40.into()),
            size_divisor: 4,
        };
        for number in 100..105 {
            file.append_line(format!("{number}\n").as_bytes()).unwrap();
        }
        assert_eq!(
            std::fs::read_to_string(path.with_added_extension("1")).unwrap(),
            "102\n103\n"
        );
        assert_eq!(std::fs::read_to_string(&path).unwrap(), "104\n");
    }

    #[test]
    fn only_a_source_that_names_the_state_directory_may_read_the_audit_log() {
        let is_allowed = |paths| {
            let source = SourceConfig {
                has_copies: true,
                group: None,
                identity: Default::default(),
                paths,
                service: None,
                path_pattern: None,
                format: Default::default(),
            };
            check_audit_exclusion(&[source], Path::new("/var/lib/insitu")).is_ok()
        };
        let build_globs = |glob: &str| SourcePaths::Globs(vec![glob.to_owned()]);
        assert!(is_allowed(build_globs("/var/**/*.log")));
        assert!(is_allowed(build_globs("/var/lib/insitu/audit/*")));
        assert!(is_allowed(SourcePaths::Directory("/var/log".into())));
        assert!(!is_allowed(build_globs("/var/**/*")));
        assert!(!is_allowed(SourcePaths::Directory("/var".into())));
    }
}
