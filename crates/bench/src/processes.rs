//! Child processes, and the namespaces that confine them and their faults.

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use std::ffi::OsStr;
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

/// Exists only in the benchmark's network namespace. Agents do not compress lines for a loopback address.
pub const AGENT_ADDRESS: &str = "10.20.0.1";
pub const FIRST_PORT: usize = 21_000;
const NAMESPACE_VARIABLE: &str = "INSITU_BENCH_HAS_NAMESPACES";

/// Dropping it kills the process.
pub struct Process(Child);

impl Process {
    pub fn spawn(command: &mut Command) -> Result<Process> {
        let child = command.stdin(Stdio::null()).spawn();
        Ok(Process(
            child.with_context(|| format!("cannot run {command:?}"))?,
        ))
    }

    pub fn get_pid(&self) -> Pid {
        Pid::from_child(&self.0)
    }

    /// Of its piped standard output, which is then closed. It is empty if the process has exited.
    pub fn read_first_line(&mut self) -> Result<String> {
        let mut line = String::new();
        let output = self.0.stdout.take().context("stdout is not a pipe")?;
        BufReader::new(output).read_line(&mut line)?;
        Ok(line)
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(self.get_pid(), signal)?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn create_pinned_command(program: impl AsRef<OsStr>, cpus: &[usize]) -> Command {
    let list = Vec::from_iter(cpus.iter().map(usize::to_string)).join(",");
    let mut command = Command::new("taskset");
    command.args(["--cpu-list", &list]).arg(program);
    command
}

/// Returns the standard output.
pub fn run_command(command: &mut Command) -> Result<String> {
    let output = (command.output()).with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} ended with {}: {}",
        output.status,
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(String::from_utf8(output.stdout)?)
}

/// Executes this program again in new network, mount and PID namespaces, unless it already runs there. When it ends
/// for any reason, the kernel removes its processes, mounts and packet filters.
pub fn enter_namespaces() -> Result<()> {
    if std::env::var_os(NAMESPACE_VARIABLE).is_none() || !rustix::process::getpid().is_init() {
        let error = Command::new("unshare")
            .args(["--net", "--pid", "--mount-proc", "--kill-child"])
            .args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"))
            .arg(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .env(NAMESPACE_VARIABLE, "1")
            .exec();
        return Err(error).context("cannot run unshare, which is in the package util-linux");
    }
    run_command(Command::new("ip").args(["link", "set", "lo", "up"]))?;
    let address = format!("{AGENT_ADDRESS}/32");
    run_command(Command::new("ip").args(["address", "add", &address, "dev", "lo"]))?;
    Ok(())
}
