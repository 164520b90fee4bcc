//! Which node has which CPUs, logs and faults.

use anyhow::{Context, Result, ensure};
use insitu_generator::{Fleet, FleetConfig, Variant};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const MIN_CPU_COUNT: usize = 14;
/// A fleet has relays from 65 nodes on.
const MIN_NODE_COUNT: usize = 66;
pub const VARIANTS: &str = "realistic,proxy";

/// The users' coordinators, which are also relays.
pub const COORDINATOR_NODES: Range<usize> = 27..47;
const PAUSED_COORDINATOR: usize = 32;
pub const HUNG_NODE: usize = 60;
/// The first has full-size logs.
pub const UNINDEXED_NODES: [usize; 2] = [52, 53];
pub const FLOODED_NODE: usize = 56;
/// A relay and a leaf.
pub const LOSSY_NODES: [usize; 2] = [42, 62];
const THIN_SLOW_DISK_NODE: usize = 58;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Condition {
    /// Hosts with a CPU of their own are 60% busy, or have four busy loops
    Busy,
    /// One more user runs eight raw-regex scans
    Scans,
    /// A payment host and a coordinator are paused for 20 s of every 30 s
    Pauses,
    /// Two agents restart without their index
    Unindexed,
    /// One host logs 50 times as much
    Flood,
    /// A checkout host and a thin node have a cold cache, and 20 disk operations a second
    SlowDisks,
    /// One node's log directory hangs
    HungDisk,
    /// A relay and a leaf lose 10% of the packets to and from their ports
    PacketLoss,
    /// Older logs are in gzip files
    GzipHistory,
    /// Every log rotates during the load
    Rotation,
}

pub struct Roles {
    pub fleet: Fleet,
    pub conditions: BTreeSet<Condition>,
    pub all_cpus: Vec<usize>,
    /// The nodes with a CPU of their own. All but [`FLOODED_NODE`] have full-size logs.
    pub cpu_by_host: BTreeMap<usize, usize>,
    /// For all other nodes.
    pub shared_cpus: Vec<usize>,
    pub client_cpus: Vec<usize>,
    pub saturated_nodes: Vec<usize>,
    pub paused_nodes: [usize; 2],
    pub slow_disk_nodes: [usize; 2],
    /// In the short form, the hosts that have only a part of their full-size logs, to save disk space and time.
    pub reduced_nodes: Vec<usize>,
}

impl Roles {
    /// Each CPU over [`MIN_CPU_COUNT`] adds two nodes, and every second one goes to a coordinator or a gateway.
    pub fn new(cpus: Vec<usize>, conditions: BTreeSet<Condition>, is_short: bool) -> Result<Roles> {
        ensure!(
            (MIN_CPU_COUNT..=32).contains(&cpus.len()),
            "--cpus has {} CPUs, but needs {MIN_CPU_COUNT} to 32",
            cpus.len()
        );
        let extra_count = cpus.len() - MIN_CPU_COUNT;
        let fleet = Fleet::new(FleetConfig {
            node_count: MIN_NODE_COUNT + 2 * extra_count,
            variants: vec![Variant::Realistic, Variant::Proxy],
            ..FleetConfig::default()
        })?;
        let find_node = |name| {
            let index = fleet.nodes.iter().position(|node| node.name == name);
            index.with_context(|| format!("the fleet has no node {name}"))
        };
        let checkout_nodes = [find_node("checkout-1")?, find_node("checkout-2")?];
        let payment_nodes = [find_node("payment-1")?, find_node("payment-2")?];
        let saturated_nodes = [&checkout_nodes[..], &payment_nodes, &[FLOODED_NODE]].concat();
        let extra_hosts =
            (COORDINATOR_NODES.take(4).chain([1, 2])).chain(COORDINATOR_NODES.skip(6));
        let hosts = (saturated_nodes.iter().copied())
            .chain([0, UNINDEXED_NODES[0]])
            .chain(extra_hosts.take(extra_count / 2));
        let cpu_by_host = BTreeMap::from_iter(hosts.zip(cpus.iter().copied()));
        let first_client_index = cpus.len() - 2 - extra_count / 8;
        Ok(Roles {
            shared_cpus: cpus[cpu_by_host.len()..first_client_index].to_vec(),
            client_cpus: cpus[first_client_index..].to_vec(),
            paused_nodes: [payment_nodes[1], PAUSED_COORDINATOR],
            slow_disk_nodes: [checkout_nodes[1], THIN_SLOW_DISK_NODE],
            reduced_nodes: (cpu_by_host.keys().copied())
                .filter(|node| {
                    is_short
                        && ![checkout_nodes[0], payment_nodes[0], UNINDEXED_NODES[0]].contains(node)
                })
                .collect(),
            all_cpus: cpus,
            fleet,
            conditions,
            cpu_by_host,
            saturated_nodes,
        })
    }

    pub fn has_condition(&self, condition: Condition) -> bool {
        self.conditions.contains(&condition)
    }

    pub fn list_nodes(&self) -> Range<usize> {
        0..self.fleet.nodes.len()
    }

    pub fn get_name(&self, node: usize) -> &str {
        &self.fleet.nodes[node].name
    }

    pub fn has_own_cpu(&self, node: usize) -> bool {
        self.cpu_by_host.contains_key(&node)
    }

    pub fn has_full_size_logs(&self, node: usize) -> bool {
        self.has_own_cpu(node) && node != FLOODED_NODE
    }

    pub fn get_cpus(&self, node: usize) -> &[usize] {
        (self.cpu_by_host.get(&node)).map_or(&self.shared_cpus, std::slice::from_ref)
    }

    /// The nodes that `condition` makes sick, or none if it is left out.
    pub fn list_sick_nodes(&self, condition: Condition) -> &[usize] {
        match condition {
            _ if !self.has_condition(condition) => &[],
            Condition::Pauses => &self.paused_nodes,
            Condition::Unindexed => &UNINDEXED_NODES,
            Condition::Flood => &[FLOODED_NODE],
            Condition::SlowDisks => &self.slow_disk_nodes,
            Condition::HungDisk => &[HUNG_NODE],
            Condition::PacketLoss => &LOSSY_NODES,
            Condition::Busy | Condition::Scans | Condition::GzipHistory | Condition::Rotation => {
                &[]
            }
        }
    }

    /// The label under which the CPU time of `node` is printed.
    pub fn describe_role(&self, node: usize) -> String {
        let is_cause = |condition: &&Condition| self.list_sick_nodes(**condition).contains(&node);
        match self.conditions.iter().find(is_cause) {
            Some(condition) => format!("{} ({condition:?})", self.get_name(node)),
            None if self.has_own_cpu(node) => self.get_name(node).to_owned(),
            None if COORDINATOR_NODES.contains(&node) => "thin coordinator or relay".to_owned(),
            None => "thin leaf".to_owned(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::ValueEnum;

    #[test]
    fn each_cpu_has_one_use_and_ten_nodes_are_sick() {
        for cpu_count in [14, 21, 32] {
            let cpus = Vec::from_iter(0..cpu_count);
            let conditions = Condition::value_variants();
            let roles =
                Roles::new(cpus.clone(), conditions.iter().copied().collect(), false).unwrap();
            let mut used_cpus = Vec::from_iter(roles.cpu_by_host.values().copied());
            used_cpus.extend(roles.shared_cpus.iter().chain(&roles.client_cpus));
            used_cpus.sort_unstable();
            assert_eq!(used_cpus, cpus);
            let sick_nodes =
                (conditions.iter()).flat_map(|&condition| roles.list_sick_nodes(condition));
            assert_eq!(BTreeSet::from_iter(sick_nodes).len(), 10);
        }
    }
}
