//! `insitu init`: creates or updates the files of a cluster from an inventory file.

use crate::ExitStatus;
use crate::config::read_inventory_file;
use crate::deployment::{DEFAULT_NODE_LIFETIME, Deployment};
use crate::fleet::check_directory;
use crate::inventory_sample::sample_inventories;
use crate::registrars::{check_new_names, check_releases, check_restored_registry, set_registry};
use anyhow::ensure;
use insitu_query::Micros;
use insitu_query::time::parse_duration;
use std::collections::HashSet;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    /// The TOML file with a [[node]] table for each server
    #[arg(long, value_name = "FILE")]
    inventory: PathBuf,

    /// Where to write the authority, the credentials and the configs. Existing keys are kept
    #[arg(long, value_name = "DIR", env = "INSITU_DIR")]
    dir: PathBuf,

    /// How long new credentials are valid
    #[arg(long, value_name = "D", default_value = DEFAULT_NODE_LIFETIME, value_parser = parse_duration)]
    lifetime: Micros,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<ExitStatus> {
    let (shared_settings, mut nodes, pools) = read_inventory_file(&arguments.inventory)?;
    let mut deployment = Deployment::open_or_create(&arguments.dir)?;
    let is_fleet_running = check_directory(&mut deployment).await?;
    let listed_names: HashSet<String> = nodes
        .iter()
        .map(|settings| settings.node.name.clone())
        .collect();
    for known in &deployment.inventory.nodes {
        let name = &known.name;
        match (listed_names.contains(name), known.retired) {
            (true, Some(_)) => {
                eprintln!(
                    "warning: node {name:?} is retired and stays so; remove it from the inventory file"
                );
                nodes.retain(|settings| settings.node.name != *name);
            }
            (false, None) => {
                eprintln!(
                    "warning: node {name:?} is not in the file, but stays until `insitu node retire`"
                )
            }
            _ => {}
        }
    }
    for settings in &nodes {
        deployment.register_node(&settings.node)?;
        if let Some(directory) = &settings.unused_log_directory {
            eprintln!(
                "warning: no source of node {:?} uses log_directory {}; an empty [[node.source]] reads all logs below it",
                settings.node.name,
                directory.display()
            );
        }
    }
    let registrars = nodes.iter().filter(|settings| settings.is_registrar);
    let registrars = registrars.map(|settings| settings.node.name.clone());
    set_registry(&mut deployment, registrars.collect(), pools).await?;
    check_restored_registry(&deployment)?;
    check_releases(&deployment).await?;
    check_new_names(&deployment).await?;
    check_moves(&deployment, is_fleet_running).await?;
    let is_changed = deployment.publish_inventory()?;
    deployment.write_node_files(&nodes, arguments.lifetime)?;
    deployment.write_shared_settings(&shared_settings)?;
    let client_config = deployment.write_first_user(arguments.lifetime)?;

    let (serial, node_count) = (
        deployment.inventory.serial,
        deployment.inventory.list_active_nodes().count(),
    );
    println!(
        "inventory {serial} has {node_count} nodes{}",
        if is_changed { "" } else { " and is unchanged" }
    );
    println!(
        "copy {} to /etc/insitu on each server",
        deployment.get_node_directory("NAME").display()
    );
    if is_changed && is_fleet_running && deployment.inventory.registry.is_some() {
        println!("`insitu node publish` gives the running fleet its registrars and pools");
    }
    println!("query with --config {}", client_config.display());
    Ok(ExitStatus::Complete)
}

/// Old agents and clients learn of new addresses only through a running node that keeps its own.
async fn check_moves(deployment: &Deployment, is_fleet_running: bool) -> anyhow::Result<()> {
    let old_nodes = &deployment.get_published_inventory().inventory.nodes;
    let (kept, moved): (Vec<_>, Vec<_>) = (old_nodes.iter().zip(&deployment.inventory.nodes))
        .filter(|(old, _)| old.retired.is_none())
        .partition(|(old, new)| old.address == new.address);
    if !moved.is_empty() && is_fleet_running {
        let kept_nodes = kept.iter().map(|(old, _)| *old).collect();
        let sample = sample_inventories(&deployment.operator, kept_nodes).await?;
        ensure!(
            !sample.inventories.is_empty(),
            "the address of every node that answers changes, so those agents would go on answering from the old inventory; \
             keep one node's address, with its agent running, until the others have moved, or stop all agents first"
        );
    } else if !moved.is_empty() && kept.is_empty() {
        eprintln!(
            "warning: every node's address changes; stop all old agents, and give each user the new inventory.signed"
        );
    }
    Ok(())
}
