//! Installs and runs the peers.

use crate::statistics::to_milliseconds;
use crate::testbed::get_sibling_path;
use anyhow::{Context, Result, ensure};
use insitu_query::Micros;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Instant;

pub const TIDY_WORKER: &str = include_str!("../../../peers/worker.py");
pub const REALISTIC_WORKER: &str = include_str!("../../../peers/realistic_worker.py");
const PYTHON_REQUIREMENTS: &str = include_str!("../../../peers/requirements.txt");
const RIPGREP_PACKAGE: &str = "ripgrep@15.2.0";

/// One timed query of one peer.
#[derive(Deserialize)]
pub struct PeerResult {
    pub peer: String,
    pub elapsed_ms: f64,
    /// Matching traces for a pattern, and matching lines for ripgrep and for a filter.
    pub count: u64,
    /// The node and timestamp of each returned line, or the group and count of each row. Ripgrep only counts.
    pub lines: Option<Vec<(String, Micros)>>,
}

fn run_installer(command: &mut Command) -> Result<()> {
    let status = command
        .status()
        .with_context(|| format!("cannot run {command:?}"))?;
    ensure!(status.success(), "{command:?} ended with {status}");
    Ok(())
}

/// Creates a virtual environment with the SQL engines beside this program, and returns its interpreter.
pub fn install_sql_engines() -> Result<PathBuf> {
    let directory = get_sibling_path("peer-engines");
    let python = directory.join("bin/python");
    if !python.try_exists()? {
        run_installer(Command::new("python3").args(["-m", "venv"]).arg(&directory))?;
    }
    let arguments = [
        "-m",
        "pip",
        "install",
        "--quiet",
        "--disable-pip-version-check",
    ];
    run_installer(
        Command::new(&python)
            .args(arguments)
            .args(PYTHON_REQUIREMENTS.lines()),
    )?;
    Ok(python)
}

/// A Python process that runs a database, with the logs loaded.
pub struct Worker {
    process: Child,
    replies: BufReader<ChildStdout>,
}

impl Worker {
    /// Whether an earlier worker has finished loading the database `name`.
    pub fn is_loaded(parent_directory: &Path, name: &str) -> bool {
        parent_directory.join(name).join("load.json").exists()
    }

    /// Runs the script `source`, whose last arguments are `inputs`.
    pub fn load(
        python: &Path,
        source: &str,
        name: &str,
        parent_directory: &Path,
        thread_count: usize,
        inputs: &[&Path],
    ) -> Result<Worker> {
        #[derive(Deserialize)]
        struct LoadTime {
            seconds: f64,
            cpu_seconds: f64,
        }
        let database_directory = parent_directory.join(name);
        std::fs::create_dir_all(&database_directory)?;
        let mut command = Command::new(python);
        command
            .args(["-c", source, name])
            .arg(database_directory)
            .arg(thread_count.to_string());
        for input in inputs {
            command.arg(std::path::absolute(input)?);
        }
        let mut process = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let replies = process.stdout.take().context("the worker has no stdout")?;
        let mut engine = Worker {
            process,
            replies: BufReader::new(replies),
        };
        let LoadTime {
            seconds,
            cpu_seconds,
        } = engine.read_reply()?;
        println!("{name} loaded the logs in {seconds:.0} s, with {cpu_seconds:.0} s of CPU");
        Ok(engine)
    }

    /// Runs the worker's query `name` once.
    pub fn run_query(&mut self, name: &str, argument: &str) -> Result<PeerResult> {
        writeln!(
            self.process
                .stdin
                .as_mut()
                .context("the worker has no stdin")?,
            "{}",
            serde_json::json!({ "name": name, "argument": argument })
        )?;
        self.read_reply()
    }

    fn read_reply<Reply: DeserializeOwned>(&mut self) -> Result<Reply> {
        let mut line = String::new();
        ensure!(
            self.replies.read_line(&mut line)? > 0,
            "a peer's worker has ended"
        );
        Ok(serde_json::from_str(&line)?)
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        // `wait` closes the worker's stdin, upon which it stops its server and exits.
        let _ = self.process.wait();
    }
}

pub struct Ripgrep {
    pub binary: PathBuf,
}

impl Ripgrep {
    pub const NAME: &str = "ripgrep";

    /// Builds ripgrep from crates.io, beside this program.
    pub fn install() -> Result<Ripgrep> {
        let directory = get_sibling_path("peer-ripgrep");
        let binary = directory.join("bin/rg");
        if !binary.try_exists()? {
            run_installer(
                Command::new("cargo")
                    .args(["install", "--quiet", "--locked", RIPGREP_PACKAGE, "--root"])
                    .arg(&directory),
            )?;
        }
        Ok(Ripgrep { binary })
    }

    /// Counts matching lines, which is ripgrep's fastest mode. Memory maps would make it slower. It uses all cores of
    /// this process, and does not run without `arguments`.
    pub fn count_lines(
        &self,
        arguments: &[String],
        log_directory: &Path,
    ) -> Result<Option<PeerResult>> {
        if arguments.is_empty() {
            return Ok(None);
        }
        let thread_count = std::thread::available_parallelism()?;
        let mut command = Command::new(&self.binary);
        command.args([
            "--no-config",
            "--no-ignore",
            "--no-mmap",
            "--no-unicode",
            "--no-filename",
            "--count",
            "--search-zip",
        ]);
        command
            .args(["--glob=*.log*", &format!("--threads={thread_count}")])
            .args(arguments)
            .arg(log_directory);
        let start = Instant::now();
        let output = command
            .output()
            .with_context(|| format!("cannot run {}", self.binary.display()))?;
        let elapsed_ms = to_milliseconds(start.elapsed());
        ensure!(
            output.stderr.is_empty(),
            "ripgrep failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        let count = str::from_utf8(&output.stdout)?
            .lines()
            .map(str::parse::<u64>)
            .sum::<Result<u64, _>>()?;
        Ok(Some(PeerResult {
            peer: Ripgrep::NAME.to_owned(),
            elapsed_ms,
            count,
            lines: None,
        }))
    }
}
