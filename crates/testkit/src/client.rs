//! Runs the `insitu` binary as a user would.

use crate::{Answer, Query};
use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use std::ffi::OsStr;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

/// Far above the CLI's own default deadline, so that only a hang reaches it.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Debug)]
pub struct Client {
    pub binary: PathBuf,
    /// The client config.
    pub config: PathBuf,
    /// Replaces the cluster's default for every query.
    pub stall_timeout: Option<&'static str>,
}

#[derive(Clone, Debug)]
pub struct Output {
    pub exit_code: i32,
    pub stdout: Vec<u8>,
    pub stderr: String,
    pub elapsed: Duration,
}

impl Output {
    pub fn parse_answer(&self) -> Result<Answer> {
        Answer::parse(str::from_utf8(&self.stdout)?, self.exit_code).with_context(|| {
            format!(
                "exit code {}, stderr: {:.1000}",
                self.exit_code, self.stderr
            )
        })
    }
}

impl Client {
    pub fn new(binary: impl Into<PathBuf>, config: PathBuf) -> Client {
        Client {
            binary: binary.into(),
            config,
            stall_timeout: None,
        }
    }

    /// The same user with a second config, which allows only `nodes` as coordinators.
    pub fn with_coordinators(&self, nodes: &[String]) -> Result<Client> {
        let mut settings: toml::Table = std::fs::read_to_string(&self.config)?.parse()?;
        settings.insert("coordinators".into(), nodes.to_vec().into());
        let config = self
            .config
            .with_file_name(format!("client-{}.toml", nodes.join("-")));
        std::fs::write(&config, settings.to_string())?;
        Ok(Client {
            config,
            ..self.clone()
        })
    }

    /// The binary with this client's config, for callers that need the process itself.
    pub fn build_command(&self, arguments: &[impl AsRef<OsStr>]) -> Command {
        let mut command = Command::new(&self.binary);
        command
            .args(arguments)
            .env("INSITU_CONFIG", &self.config)
            .stdin(Stdio::null());
        command.envs(
            self.stall_timeout
                .map(|timeout| ("INSITU_STALL_TIMEOUT", timeout)),
        );
        command
    }

    /// Runs any command to its end. An exit code other than 0 is no error, but a signal or a hang is.
    pub fn run(&self, arguments: &[impl AsRef<OsStr>]) -> Result<Output> {
        let start = Instant::now();
        let child = self
            .build_command(arguments)
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn();
        let child = child.with_context(|| format!("cannot run {}", self.binary.display()))?;
        let pid = Pid::from_child(&child);
        let (exit_sender, exit_receiver) = mpsc::channel::<()>();
        std::thread::spawn(move || {
            if exit_receiver.recv_timeout(COMMAND_TIMEOUT) == Err(RecvTimeoutError::Timeout) {
                let _ = kill_process(pid, Signal::KILL);
            }
        });
        let output = child.wait_with_output()?;
        drop(exit_sender);
        let elapsed = start.elapsed();
        let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
        let exit_code = output.status.code();
        let exit_code =
            exit_code.with_context(|| format!("{} after {elapsed:?}: {stderr}", output.status))?;
        Ok(Output {
            exit_code,
            stdout: output.stdout,
            stderr,
            elapsed,
        })
    }

    /// Runs a query command with `--output ndjson`.
    pub fn run_ndjson(&self, arguments: &[impl AsRef<OsStr>]) -> Result<Answer> {
        let mut arguments: Vec<&OsStr> = arguments.iter().map(AsRef::as_ref).collect();
        arguments.push(OsStr::new("--output=ndjson"));
        self.run(&arguments)?.parse_answer()
    }

    pub fn run_query(&self, query: &Query) -> Result<Answer> {
        self.run_ndjson(&query.to_arguments())
            .with_context(|| query.to_string())
    }

    pub fn wait_until_indexed(&self) -> Result<()> {
        let output = self.run(&["status", "--wait-indexed"])?;
        ensure!(
            output.exit_code == 0,
            "status --wait-indexed exited with {}: {}",
            output.exit_code,
            output.stderr
        );
        Ok(())
    }
}
