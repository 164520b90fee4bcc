//! `insitu-bench inventory`: the inventory file of a generated fleet.

use anyhow::Result;
use insitu_generator::{Fleet, FleetConfig};
use serde::Serialize;

#[derive(clap::Args)]
#[command(
    after_help = "In a template, {index} is the node's index for `insitu generate --only`, {name} is its \
                        name, and {port} is --first-port plus its index."
)]
pub struct Arguments {
    #[command(flatten)]
    fleet: FleetConfig,
    /// Such as host{index}:7400
    #[arg(long, value_name = "TEMPLATE")]
    address: String,
    /// Such as /data/logs/{name}
    #[arg(long, value_name = "TEMPLATE")]
    log_directory: String,
    /// Such as /data/state
    #[arg(long, value_name = "TEMPLATE")]
    state_directory: String,
    #[arg(long, value_name = "PORT", default_value_t = 7400)]
    first_port: u16,
    /// Give each agent the clock offset that its generated logs have
    #[arg(long)]
    simulate_clock_offsets: bool,
}

#[derive(Serialize)]
struct InventoryFile {
    node: Vec<NodeTable>,
}

#[derive(Serialize)]
struct NodeTable {
    name: String,
    address: String,
    log_directory: String,
    state_directory: String,
    simulated_clock_offset: Option<String>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let fleet = Fleet::new(arguments.fleet)?;
    let tables = fleet.nodes.iter().enumerate().map(|(index, node)| {
        let port = (usize::from(arguments.first_port) + index).to_string();
        let expand = |template: &str| {
            template
                .replace("{index}", &index.to_string())
                .replace("{name}", &node.name)
                .replace("{port}", &port)
        };
        NodeTable {
            name: node.name.clone(),
            address: expand(&arguments.address),
            log_directory: expand(&arguments.log_directory),
            state_directory: expand(&arguments.state_directory),
            simulated_clock_offset: arguments
                .simulate_clock_offsets
                .then(|| format!("{}us", node.clock_offset)),
        }
    });
    print!(
        "{}",
        toml::to_string(&InventoryFile {
            node: tables.collect()
        })?
    );
    Ok(())
}
