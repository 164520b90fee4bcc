//! The agents of a fleet with registrars and one pool. A *slot* is one node's generated logs, which pass from each
//! machine to its replacement.

use crate::processes::{AGENT_ADDRESS, FIRST_PORT, Process, run_command};
use crate::system::list_files;
use anyhow::{Context, Result, ensure};
use std::fmt::Write;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// The first slots are the registrars, and the next is the measured coordinator. These are not in the pool.
pub const REGISTRAR_COUNT: usize = 5;
pub const COORDINATOR_SLOT: usize = REGISTRAR_COUNT;
pub const FIXED_COUNT: usize = REGISTRAR_COUNT + 1;
/// `node leave` gives up after 15 s without a majority of the registrars.
const MAX_LEAVE_ATTEMPTS: usize = 8;

pub struct Installation {
    binary: PathBuf,
    pub directory: PathBuf,
    /// By slot.
    pub log_names: Vec<String>,
}

pub struct Machine {
    pub name: String,
    pub process: Process,
}

/// The files of a state directory, without the marker that would show them to be a copy.
pub type Snapshot = Vec<(PathBuf, Vec<u8>)>;

impl Installation {
    /// Generates the logs of `node_count` nodes, the credentials and the pool's token in the empty `directory`.
    pub fn create(binary: &Path, directory: &Path, node_count: usize) -> Result<Installation> {
        let mut installation = Installation {
            binary: binary.to_owned(),
            directory: directory.to_owned(),
            log_names: Vec::new(),
        };
        installation.run_insitu(&[
            "generate",
            "--logs=logs",
            &format!("--nodes={node_count}"),
            "--gigabytes-per-day=0.01",
            "--failure-scale=200",
        ])?;
        for entry in directory.join("logs").read_dir()? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                (installation.log_names).push(entry.file_name().to_string_lossy().into_owned());
            }
        }
        installation.log_names.sort();
        fs::write(
            directory.join("inventory.toml"),
            installation.build_inventory()?,
        )?;
        installation.run_insitu(&["init", "--inventory=inventory.toml", "--dir=cluster"])?;
        let token = installation.run_insitu(&["pool", "token", "web", "--dir=cluster"])?;
        fs::write(directory.join("token"), token)?;
        let config = fs::read_to_string(installation.get_client_config(false))?;
        let coordinator = &installation.log_names[COORDINATOR_SLOT];
        let config = format!("coordinators = [{coordinator:?}]\n{config}");
        fs::write(installation.get_client_config(true), config)?;
        Ok(installation)
    }

    fn build_inventory(&self) -> Result<String> {
        let mut text = "[defaults.limits]\nscan_threads = 1\nnetwork_threads = 1\n\
            [defaults.index]\nmin_free_space = 0\n[pool.web]\nephemeral = true\n"
            .to_owned();
        for (slot, name) in self.log_names[..FIXED_COUNT].iter().enumerate() {
            writeln!(
                text,
                "[[node]]\nname = {name:?}\naddress = \"{AGENT_ADDRESS}:{}\"\nregistrar = {}\n\
                 log_directory = {:?}\nstate_directory = {:?}",
                FIRST_PORT + slot,
                slot < REGISTRAR_COUNT,
                self.directory.join("logs").join(name),
                self.get_state_directory(name),
            )?;
        }
        Ok(text)
    }

    /// Without `is_measured`, any node coordinates.
    pub fn get_client_config(&self, is_measured: bool) -> PathBuf {
        let name = if is_measured { "measured" } else { "client" };
        self.directory.join(format!("cluster/{name}.toml"))
    }

    fn get_state_directory(&self, name: &str) -> PathBuf {
        self.directory.join("state").join(name)
    }

    fn run_insitu(&self, arguments: &[&str]) -> Result<String> {
        run_command(
            Command::new(&self.binary)
                .args(arguments)
                .current_dir(&self.directory),
        )
    }

    /// Tells the registrars of the pool's first machines, so that the grid does not change while they join.
    pub fn announce_machines(&self) -> Result<()> {
        fs::write(
            self.directory.join("machines"),
            self.log_names[FIXED_COUNT..].join("\n"),
        )?;
        let config = "--config=cluster/client.toml";
        self.run_insitu(&["node", "reconcile", "web", "--machines=machines", config])
            .map(drop)
    }

    /// Starts the agent of `slot`. `number` is unique among all machines, and equals `slot` for a slot's first one.
    pub fn start_machine(&self, slot: usize, number: usize) -> Result<Machine> {
        let log_name = &self.log_names[slot];
        let name = match slot == number {
            true => log_name.clone(),
            false => format!("{log_name}-r{number}"),
        };
        let mut command = Command::new(&self.binary);
        command.arg("agent").current_dir(&self.directory);
        if slot < FIXED_COUNT {
            command.arg(format!("--config=cluster/nodes/{name}/agent.toml"));
        } else {
            command
                .args(["--join-token-file=token", "--name", &name])
                .arg(format!("--address={AGENT_ADDRESS}:{}", FIRST_PORT + number))
                .arg(format!("--log-directory=logs/{log_name}"))
                .arg("--state-directory")
                .arg(self.get_state_directory(&name));
        }
        let log =
            (File::options().create(true).append(true)).open(self.directory.join("stderr"))?;
        let process = Process::spawn(command.stdout(Stdio::piped()).stderr(log))?;
        Ok(Machine { name, process })
    }

    /// What a shutdown hook does, and then the end of the machine and its disk.
    pub fn terminate_machine(&self, machine: Machine) -> Result<()> {
        let directory = self.get_state_directory(&machine.name);
        let option = format!("--state-directory={}", directory.display());
        let leave = || self.run_insitu(&["node", "leave", &option]);
        (1..MAX_LEAVE_ATTEMPTS).fold(leave(), |result, _| result.or_else(|_| leave()))?;
        drop(machine);
        Ok(fs::remove_dir_all(directory)?)
    }

    pub fn take_snapshot(&self, name: &str) -> Result<Snapshot> {
        let paths = list_files(&self.get_state_directory(name))?.into_iter();
        let paths = paths.filter(|path| !path.ends_with("copy-marker"));
        paths
            .map(|path| Ok((path.clone(), fs::read(path)?)))
            .collect()
    }

    pub fn restore_snapshot(&self, name: &str, snapshot: &Snapshot) -> Result<()> {
        fs::remove_dir_all(self.get_state_directory(name))?;
        for (path, content) in snapshot {
            fs::create_dir_all(path.parent().context("a file has no directory")?)?;
            fs::write(path, content)?;
        }
        Ok(())
    }
}

impl Machine {
    pub fn wait_until_ready(&mut self) -> Result<()> {
        let line = self.process.read_first_line()?;
        ensure!(line == "ready\n", "the agent of {} has exited", self.name);
        Ok(())
    }
}
