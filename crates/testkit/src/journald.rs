//! A real systemd-journald in mount and network namespaces of its own, with a temporary `/run` and `/var/log`.

use crate::{skip_test, wait_until};
use anyhow::{Result, ensure};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, UCred, sendmsg};
use rustix::process::{Uid, getgid, getpid};
use serde_json::{Map, Value};
use std::fs;
use std::io::{IoSlice, Write};
use std::mem::MaybeUninit;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;
use tempfile::TempDir;

const DEFAULT_PROGRAM: &str = "/lib/systemd/systemd-journald";
/// The path of another release's journald.
const PROGRAM_VARIABLE: &str = "INSITU_JOURNALD";
const START_TIMEOUT: Duration = Duration::from_secs(60);
const MACHINE_ID: &str = "0123456789abcdef0123456789abcdef";
const BASE_SETTINGS: &str = "[Journal]\nStorage=persistent\nReadKMsg=no\nAudit=\nRateLimitBurst=0\nForwardToSyslog=no\n\
    ForwardToWall=no\nSystemKeepFree=0\nSystemMaxUse=4G\nSystemMaxFiles=10000\n";
/// `$1` is the temporary directory, `$2` replaces `/var/log`, and `$3` is the test's process, whose unit journald takes from its cgroup.
/// journald deletes its runtime files only on a tmpfs.
const START_SCRIPT: &str = r#"mount --bind "$1/run" /run && mount --bind "$2" /var/log &&
    mkdir /run/log && mount -t tmpfs none /run/log &&
    mount --bind "$1/machine-id" /etc/machine-id && mount --bind "$1/cgroup" "/proc/$3/cgroup" && exec "$4""#;
/// What later releases of journalctl add to each entry.
const OPTIONAL_FIELDS: [&str; 3] = ["__SEQNUM", "__SEQNUM_ID", "__BOOTTIME_TIMESTAMP"];

pub type JournalEntry = Map<String, Value>;

/// Dropping it kills journald, which leaves its active file as a crash does.
pub struct Journald {
    process: Child,
    directory: TempDir,
    log_directory: PathBuf,
}

fn run_command(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output()?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed: {stderr}");
    Ok(output.stdout)
}

/// The entries of one file or of all files in a directory, as `journalctl --all -o json` prints them.
pub fn run_journalctl(path: &Path) -> Result<Vec<JournalEntry>> {
    let mut command = Command::new("journalctl");
    let option = if path.is_dir() {
        "--directory"
    } else {
        "--file"
    };
    command.args(["--all", "--quiet", "--output=json", option]);
    let mut entries = parse_journal_entries(str::from_utf8(&run_command(command.arg(path))?)?)?;
    for entry in &mut entries {
        entry.retain(|name, _| !OPTIONAL_FIELDS.contains(&name.as_str()));
    }
    Ok(entries)
}

/// `text` has one line of JSON for each entry.
pub fn parse_journal_entries(text: &str) -> Result<Vec<JournalEntry>> {
    Ok(text
        .lines()
        .map(serde_json::from_str)
        .collect::<Result<_, _>>()?)
}

impl Journald {
    /// The `_SYSTEMD_UNIT` of what this process logs.
    pub const UNIT: &str = "shop.service";

    /// Starts a journald that writes below `log_directory/journal`, with further `settings` of journald.conf and environment
    /// `variables`. `None`, with a message, if this machine cannot run one.
    pub fn start(
        log_directory: &Path,
        settings: &str,
        variables: &[(&str, &str)],
    ) -> Result<Option<Journald>> {
        let program = std::env::var_os(PROGRAM_VARIABLE).unwrap_or(DEFAULT_PROGRAM.into());
        let probe = run_command(Command::new("unshare").args(["--mount", "--net", "true"]));
        if !Path::new(&program).exists() || !Path::new("/etc/machine-id").exists() || probe.is_err()
        {
            skip_test("journald", "it needs systemd, and root for its namespaces");
            return Ok(None);
        }
        let directory = tempfile::tempdir()?;
        let settings_directory = directory.path().join("run/systemd/journald.conf.d");
        fs::create_dir_all(&settings_directory)?;
        fs::create_dir_all(log_directory.join("journal"))?;
        fs::write(
            settings_directory.join("zz-test.conf"),
            [BASE_SETTINGS, settings].concat(),
        )?;
        fs::write(
            directory.path().join("machine-id"),
            format!("{MACHINE_ID}\n"),
        )?;
        let cgroup = format!("/system.slice/{}", Journald::UNIT);
        fs::write(
            directory.path().join("cgroup"),
            format!("1:name=systemd:{cgroup}\n0::{cgroup}\n"),
        )?;
        let process = Command::new("unshare")
            .args(["--mount", "--net", "sh", "-c", START_SCRIPT, "sh"])
            .args([directory.path(), log_directory])
            .arg(std::process::id().to_string())
            .arg(program)
            .env("SYSTEMD_LOG_TARGET", "null")
            .envs(variables.iter().copied())
            .spawn()?;
        let log_directory = log_directory.to_owned();
        let mut journald = Journald {
            process,
            directory,
            log_directory,
        };
        wait_until("journald listens", START_TIMEOUT, || {
            let status = journald.process.try_wait()?;
            ensure!(status.is_none(), "journald has ended with {status:?}");
            Ok(UnixStream::connect(journald.get_socket_path("io.systemd.journal")).is_ok())
        })?;
        journald.run_action("--flush")?;
        Ok(Some(journald))
    }

    fn get_socket_path(&self, name: &str) -> PathBuf {
        self.directory.path().join("run/systemd/journal").join(name)
    }

    /// Has the journal files.
    pub fn get_directory(&self) -> PathBuf {
        self.log_directory.join("journal").join(MACHINE_ID)
    }

    /// Has the journal files before a `--flush` and after a `--relinquish-var`.
    pub fn get_runtime_directory(&self) -> PathBuf {
        format!(
            "/proc/{}/root/run/log/journal/{MACHINE_ID}",
            self.process.id()
        )
        .into()
    }

    /// Waits for an `action` of journalctl, such as `--rotate`, or `--sync` for all that has been sent.
    pub fn run_action(&self, action: &str) -> Result<()> {
        let target = format!("--target={}", self.process.id());
        run_command(Command::new("nsenter").args(["--mount", &target, "journalctl", action]))
            .map(drop)
    }

    /// Creates a program that runs `binary` with the `/run` and `/var/log` of this journald.
    pub fn wrap_binary(&self, binary: &str) -> Result<PathBuf> {
        let path = self.directory.path().join("wrapper");
        let target = self.process.id();
        // A file that this process has written may still be open in a child of another thread, which makes `exec` fail.
        let script =
            format!("#!/bin/sh\nexec nsenter --mount --target={target} '{binary}' \"$@\"\n");
        run_command(
            Command::new("sh")
                .args(["-c", r#"printf %s "$1" > "$0""#])
                .arg(&path)
                .arg(script),
        )?;
        fs::set_permissions(&path, fs::Permissions::from_mode(0o755))?;
        Ok(path)
    }

    /// Sends one entry by the native protocol.
    pub fn send_entry(&self, fields: &[(&str, &[u8])]) -> Result<()> {
        let mut datagram = Vec::new();
        for (name, value) in fields {
            let length = (value.len() as u64).to_le_bytes();
            datagram.extend([name.as_bytes(), b"\n", &length, value, b"\n"].concat());
        }
        UnixDatagram::unbound()?.send_to(&datagram, self.get_socket_path("socket"))?;
        Ok(())
    }

    /// Writes `text` to `output` as a process of the user `user_id`, whose entries go to a file of their own from 1000 on.
    pub fn write_as_user(&self, output: &UnixStream, user_id: u32, text: &str) -> Result<()> {
        let credentials = UCred {
            pid: getpid(),
            uid: Uid::from_raw(user_id),
            gid: getgid(),
        };
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmCredentials(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmCredentials(credentials));
        let length = sendmsg(
            output,
            &[IoSlice::new(text.as_bytes())],
            &mut control,
            SendFlags::empty(),
        )?;
        ensure!(length == text.len(), "only {length} bytes were sent");
        Ok(())
    }

    /// What systemd gives a service named `identifier` as its stdout.
    pub fn open_output(&self, identifier: &str) -> Result<UnixStream> {
        let mut stream = UnixStream::connect(self.get_socket_path("stdout"))?;
        stream.write_all(format!("{identifier}\n\n6\n1\n0\n0\n0\n").as_bytes())?;
        // A write between journald's `accept` and its `SO_PASSCRED` has no sender, so it lacks the unit and ends a line.
        self.run_action("--sync")?;
        Ok(stream)
    }
}

impl Drop for Journald {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
