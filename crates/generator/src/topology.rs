//! Places the services' replicas on nodes.

use crate::catalog::{CORE_SERVICE_COUNT, INVENTORY, SERVICES};
use crate::flow::{Flow, Schedule, has_all_services};
use crate::pool::PoolId;
use crate::random::{mix_hash, scale_to_signed_unit};
use crate::realistic::SIDECARS;
use crate::{FleetConfig, Micros, SECOND, Variant};

#[derive(Clone, Debug)]
pub struct Node {
    /// Its first service and an ordinal, such as `payment-3`.
    pub name: String,
    /// The node's clock minus the true time.
    pub clock_offset: Micros,
    /// Indexes into [`crate::Fleet::streams`].
    pub streams: Vec<usize>,
}

/// One replica of a service, and the log `NODE/SERVICE.log` that it writes.
#[derive(Clone, Debug)]
pub struct Stream {
    pub node: usize,
    pub service: &'static str,
    pub format: LogFormat,
    /// The replica runs a newer release than the others.
    pub is_canary: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogFormat {
    Json,
    /// JSON with numeric levels and epoch milliseconds.
    Pino,
    /// JSON in the Elastic Common Schema.
    Ecs,
    Logfmt,
    /// Logfmt without service, host and span IDs.
    ShortLogfmt,
    /// A Java logger's layout, with a stack trace after each error.
    Text,
    /// Logfmt in the envelope of Docker's json-file driver.
    Docker,
    /// The combined format of nginx and Apache.
    Access,
    /// The statement log of PostgreSQL.
    Postgres,
}

impl LogFormat {
    pub fn has_parent_span_ids(self) -> bool {
        !matches!(self, LogFormat::ShortLogfmt | LogFormat::Docker)
    }

    /// The unit that timestamps are truncated to.
    pub fn get_resolution(self) -> Micros {
        match self {
            LogFormat::Pino | LogFormat::Ecs | LogFormat::Text | LogFormat::Postgres => 1_000,
            LogFormat::Access => SECOND,
            LogFormat::Json | LogFormat::Logfmt | LogFormat::ShortLogfmt | LogFormat::Docker => 1,
        }
    }
}

/// Gives each node about the same load. From about 500 nodes on, each runs one service.
pub fn assign_replicas(config: &FleetConfig, flows: &[Flow]) -> (Vec<Node>, Vec<Stream>) {
    let loads = compute_service_loads(config, flows);
    let replica_counts = count_replicas(config, &loads);
    let get_replica_load = |service: usize| loads[service] / replica_counts[service] as f64;
    let mut services: Vec<usize> = (0..loads.len()).collect();
    // The core services stay in front, so that nodes are named after them.
    services[CORE_SERVICE_COUNT..]
        .sort_by(|&left, &right| get_replica_load(right).total_cmp(&get_replica_load(left)));

    let mut nodes: Vec<Node> = (0..config.node_count)
        .map(|index| create_node(config, index))
        .collect();
    let mut node_loads = vec![0.0_f64; nodes.len()];
    let mut streams = Vec::new();
    for service in services {
        let name = SERVICES[service].name;
        let mut candidates: Vec<usize> = (0..nodes.len()).collect();
        candidates.sort_by(|&left, &right| node_loads[left].total_cmp(&node_loads[right]));
        for (replica, &node) in candidates[..replica_counts[service]].iter().enumerate() {
            if nodes[node].streams.is_empty() {
                nodes[node].name = format!("{name}-{}", replica + 1);
            }
            nodes[node].streams.push(streams.len());
            node_loads[node] += get_replica_load(service);
            let is_canary = service == INVENTORY && replica % 3 == 0;
            streams.push(Stream {
                node,
                service: name,
                format: choose_format(config, service),
                is_canary,
            });
        }
    }
    if config.has_variant(Variant::Realistic) {
        add_sidecar_streams(&mut nodes, &mut streams);
    }
    (nodes, streams)
}

fn add_sidecar_streams(nodes: &mut [Node], streams: &mut Vec<Stream>) {
    for sidecar in SIDECARS {
        for host in 0..streams.len() {
            if streams[host].service == SERVICES[sidecar.host_service].name {
                let node = streams[host].node;
                nodes[node].streams.push(streams.len());
                streams.push(Stream {
                    node,
                    service: sidecar.name,
                    format: sidecar.format,
                    is_canary: false,
                });
            }
        }
    }
}

/// Most clocks are close to the true time, and a few are near the bound.
fn create_node(config: &FleetConfig, index: usize) -> Node {
    let deviation = scale_to_signed_unit(mix_hash(mix_hash(config.seed, u64::MAX), index as u64));
    let clock_offset =
        (deviation * deviation * deviation * f64::from(config.clock_skew_ms) * 500.0) as Micros;
    Node {
        name: String::new(),
        clock_offset,
        streams: Vec::new(),
    }
}

fn choose_format(config: &FleetConfig, service: usize) -> LogFormat {
    if config.has_variant(Variant::ShortLines) {
        LogFormat::ShortLogfmt
    } else if config.has_variant(Variant::JsonOnly) {
        LogFormat::Json
    } else if config.has_variant(Variant::ManyTemplates) {
        LogFormat::Text
    } else {
        SERVICES[service].format
    }
}

/// The steady traffic of each service that the fleet runs, in nodes.
fn compute_service_loads(config: &FleetConfig, flows: &[Flow]) -> Vec<f64> {
    if !has_all_services(config) {
        return vec![config.node_count as f64 / CORE_SERVICE_COUNT as f64; CORE_SERVICE_COUNT];
    }
    let mut line_rates = vec![f64::MIN_POSITIVE; SERVICES.len()];
    for flow in flows {
        let Schedule::Steady { per_second } = flow.schedule else {
            continue;
        };
        for span in &flow.spans {
            let service = match span.pool {
                PoolId::Service(service) => service,
                PoolId::Sidecar(sidecar) => SIDECARS[sidecar].host_service,
                PoolId::Canary | PoolId::NodeGroup(_) => continue,
            };
            line_rates[service] += per_second * flow.get_span_size(span);
        }
    }
    let total_rate: f64 = line_rates.iter().sum();
    line_rates
        .iter()
        .map(|rate| rate / total_rate * config.node_count as f64)
        .collect()
}

fn count_replicas(config: &FleetConfig, loads: &[f64]) -> Vec<usize> {
    let get_minimum = |service: usize| match service {
        INVENTORY if has_all_services(config) => 6,
        ..CORE_SERVICE_COUNT => 2,
        _ => 1,
    };
    let mut counts: Vec<usize> = (0..loads.len())
        .map(|service| {
            (loads[service] as usize)
                .max(get_minimum(service))
                .min(config.node_count)
        })
        .collect();
    for _ in counts.iter().sum::<usize>()..config.node_count {
        let get_replica_load = |service: usize| loads[service] / counts[service] as f64;
        let busiest = (0..loads.len())
            .max_by(|&left, &right| get_replica_load(left).total_cmp(&get_replica_load(right)));
        counts[busiest.expect("a fleet has services")] += 1;
    }
    counts
}
