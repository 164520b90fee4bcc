//! Gives each node a loopback port and its settings.

use crate::agent::find_running_agent;
use crate::config::{AgentFile, ConfigText, NODE_SETTINGS_FILE_NAME, merge_tables};
use crate::deployment::{Deployment, NodeSettings};
use crate::host;
use anyhow::{Context, bail, ensure};
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::path::{Path, PathBuf};

/// Below the kernel's ephemeral ports, so that no outgoing connection takes the port of an agent that is down.
const PORTS: Range<u16> = 10_000..32_768;
const MAX_PORT_ATTEMPTS: usize = 1000;

pub struct BoundPort {
    pub listener: TcpListener,
    /// The UDP port of the same number. It outlives the agent, so that no other local cluster takes the port of one that is down.
    pub reservation: UdpSocket,
}

fn bind_port(address: SocketAddr) -> std::io::Result<BoundPort> {
    Ok(BoundPort {
        reservation: UdpSocket::bind(address)?,
        listener: TcpListener::bind(address)?,
    })
}

/// Binds each node's previous port if it is free, or else a random one.
pub fn bind_sockets(
    deployment: &Deployment,
    nodes: &BTreeMap<String, PathBuf>,
) -> anyhow::Result<BTreeMap<String, BoundPort>> {
    let mut sockets = BTreeMap::new();
    for node in &deployment.inventory.nodes {
        if let Some(pid) = find_running_agent(&deployment.get_node_directory(&node.name)) {
            bail!(
                "the agent of node {:?} is still running as process {}",
                node.name,
                pid.as_raw_nonzero()
            );
        }
        let address = node
            .address
            .parse::<SocketAddr>()
            .ok()
            .filter(|address| address.ip().is_loopback());
        if nodes.contains_key(&node.name)
            && let Some(socket) = address.and_then(|address| bind_port(address).ok())
        {
            sockets.insert(node.name.clone(), socket);
        }
    }
    for name in nodes.keys() {
        if !sockets.contains_key(name) {
            sockets.insert(name.clone(), bind_random_port()?);
        }
    }
    Ok(sockets)
}

fn bind_random_port() -> anyhow::Result<BoundPort> {
    for _ in 0..MAX_PORT_ATTEMPTS {
        match bind_port((Ipv4Addr::LOCALHOST, rand::random_range(PORTS)).into()) {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {}
            result => return result.context("cannot listen on a loopback port"),
        }
    }
    bail!("found no free loopback port in {PORTS:?}")
}

fn read_settings(log_directory: &Path) -> anyhow::Result<Option<ConfigText>> {
    let path = log_directory.join(NODE_SETTINGS_FILE_NAME);
    path.try_exists()?
        .then(|| ConfigText::read(&path))
        .transpose()
}

/// Whether any of `nodes` sets `simulated_clock_offset`, which declares that the agents' clocks are the writers'.
pub fn has_simulated_clocks(nodes: &BTreeMap<String, PathBuf>) -> anyhow::Result<bool> {
    for log_directory in nodes.values() {
        if let Some(text) = read_settings(log_directory)?
            && text.parse::<AgentFile>()?.simulated_clock_offset.is_some()
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The node's `insitu.toml` applies on top of defaults that suit agents which share one machine.
pub fn build_node_settings(
    name: &str,
    log_directory: &Path,
    socket: &TcpListener,
    (node_index, node_count): (usize, usize),
    has_simulated_clocks: bool,
) -> anyhow::Result<NodeSettings> {
    // More than a node's share of the cores, since a query's work is often on one or two nodes.
    let core_count = host::get_core_count();
    let double_share = (2 * core_count).div_ceil(node_count);
    let scan_threads = (4 * double_share).min(8).max(double_share).min(core_count) as i64;
    let network_threads = (core_count / node_count).clamp(1, 4) as i64;
    // Linux often wakes the agents of one query on the same few cores, where they wait for each other.
    let cores = host::list_cores()?;
    let share = cores.len() / node_count;
    let network_cores: Vec<i64> = cores[node_index * share..][..share]
        .iter()
        .map(|&core| core as i64)
        .collect();
    let mut table = toml::toml! {
        log_directory_has_journals = true

        [index]
        backfill_per_second = 0
        min_free_space = "128 MiB"

        [limits]
        scan_threads = scan_threads
        network_threads = network_threads
        network_cores = network_cores
    };
    if has_simulated_clocks {
        table.insert("simulated_clock_offset".into(), "0s".into());
    }
    if let Some(text) = read_settings(log_directory)? {
        let file: AgentFile = text.parse()?;
        ensure!(
            file.index.directory.is_none(),
            "{}: index.directory cannot be set, as the index lies below --state",
            log_directory.join(NODE_SETTINGS_FILE_NAME).display()
        );
        merge_tables(&mut table, text.parse()?);
    }
    let address = socket.local_addr()?.to_string();
    let log_directory = log_directory
        .to_str()
        .with_context(|| format!("{log_directory:?} is not UTF-8"))?;
    let fixed_settings = toml::toml! {
        name = name
        address = (address.as_str())
        listen = (address.as_str())
        state_directory = "."
        log_directory = log_directory
    };
    merge_tables(&mut table, fixed_settings);
    NodeSettings::new(table).with_context(|| format!("node {name:?}"))
}
