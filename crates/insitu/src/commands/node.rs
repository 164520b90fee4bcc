//! `insitu node`: adds and retires nodes, and renews their credentials.

use super::departures::{leave_pool, reconcile_pool};
use super::operator::Arguments;
use crate::ExitStatus;
use crate::config::Name;
use crate::deployment::{DEFAULT_NODE_LIFETIME, Deployment};
use crate::fleet::{check_directory, deliver_inventory, fetch_log_times, pull_inventory};
use crate::registrars::{check_new_names, check_retirements, retire_pool_nodes};
use anyhow::{Context, ensure};
use insitu_query::Micros;
use insitu_query::time::{HOUR, Window, parse_duration};
use insitu_trust::{format_time, get_current_time};
use rayon::prelude::*;
use std::path::PathBuf;

const MAX_ZONE_DIFFERENCE: Micros = 26 * HOUR;

#[derive(clap::Subcommand)]
pub enum Action {
    #[command(flatten)]
    Directory(DirectoryAction),
    /// Tell the fleet that this machine of a pool is going away with its logs, as from a shutdown hook
    Leave {
        /// That of the machine's agent
        #[arg(long, value_name = "DIR")]
        state_directory: PathBuf,
    },
    /// Compare a pool with the autoscaler's machines: terminate its other nodes, and expect those that have not joined
    Reconcile {
        pool: String,
        /// A file with the name of each machine of the pool, one per line
        #[arg(long, value_name = "FILE")]
        machines: PathBuf,
        /// The client config of one of the pool's `operators`
        #[arg(long, value_name = "FILE")]
        config: Option<PathBuf>,
    },
}

/// The actions that need the operator's directory.
#[derive(clap::Subcommand)]
pub enum DirectoryAction {
    /// Write the files of a new node. It joins when its agent starts
    Add(NewNode),
    /// Take nodes out of the cluster for good, and refuse their credentials
    Retire {
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// Write new credentials. An agent loads its new file without a restart
    Renew {
        /// [default: every node]
        names: Vec<String>,
        /// How long the new credentials are valid
        #[arg(long, value_name = "D", default_value = DEFAULT_NODE_LIFETIME, value_parser = parse_duration)]
        lifetime: Micros,
    },
    /// Send the newest inventory to every agent, and name those that do not confirm it
    Publish,
    /// Replace the directory's inventory with the fleet's newest, as after restoring a backup
    Pull,
}

#[derive(clap::Args)]
pub struct NewNode {
    name: Name,
    /// Where other nodes and clients reach it
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// A role of the inventory file. May be repeated
    #[arg(long = "role", value_name = "NAME")]
    roles: Vec<String>,
    /// A field of all its events, beside the labels in the inventory file's [defaults]. May be repeated
    #[arg(long = "label", value_name = "NAME=VALUE", value_parser = parse_label)]
    labels: Vec<(String, String)>,
    /// Logs to read, beside the sources in the inventory file's [defaults]. May be repeated
    #[arg(long = "source", value_name = "GLOB")]
    sources: Vec<String>,
    /// How long its credential is valid
    #[arg(long, value_name = "D", default_value = DEFAULT_NODE_LIFETIME, value_parser = parse_duration)]
    lifetime: Micros,
}

fn parse_label(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text
        .split_once('=')
        .filter(|(name, _)| !name.is_empty())
        .ok_or("expected NAME=VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}

pub async fn run(arguments: Arguments<Action>) -> anyhow::Result<ExitStatus> {
    let action = match arguments.action {
        Action::Directory(action) => action,
        Action::Leave { state_directory } => return leave_pool(&state_directory).await,
        Action::Reconcile {
            pool,
            machines,
            config,
        } => return reconcile_pool(pool, &machines, config.as_deref()).await,
    };
    let mut deployment = Deployment::open(&arguments.dir)?;
    if !matches!(action, DirectoryAction::Pull) {
        check_directory(&mut deployment).await?;
    }
    match action {
        DirectoryAction::Pull => {
            deployment.mark_restored()?;
            deployment.mark_defaults_outdated()?;
            pull_inventory(&mut deployment).await
        }
        DirectoryAction::Add(node) => add_node(&mut deployment, node).await,
        DirectoryAction::Retire { names } => retire_nodes(&mut deployment, &names).await,
        DirectoryAction::Renew { names, lifetime } => {
            renew_credentials(&deployment, names, lifetime)
        }
        DirectoryAction::Publish => deliver_inventory(&mut deployment, &[]).await,
    }
}

/// Does not deliver the inventory: every query would then be partial until the new agent runs.
async fn add_node(deployment: &mut Deployment, node: NewNode) -> anyhow::Result<ExitStatus> {
    let NewNode {
        name: Name(name),
        address,
        roles,
        labels,
        sources,
        lifetime,
    } = node;
    ensure!(
        deployment
            .inventory
            .list_active_nodes()
            .all(|node| node.name != name),
        "node {name:?} exists; to change it, edit the inventory file and run `insitu init`"
    );
    let labels =
        toml::Table::from_iter(labels.into_iter().map(|(name, value)| (name, value.into())));
    let mut overrides =
        toml::toml! { name = (name.as_str()) address = address roles = roles labels = labels };
    let shared_settings = deployment.read_shared_settings()?;
    let build_settings = |overrides: &toml::Table| {
        let settings = shared_settings.build_node_settings(overrides.clone());
        settings.with_context(|| format!("node {name:?}"))
    };
    if !sources.is_empty() {
        overrides.extend(toml::toml! { source = [{ paths = (sources.clone()) }] });
    }
    let mut settings = build_settings(&overrides)?;
    // Without `--source`, the node would have no source, and so would read all of `log_directory`.
    if !sources.is_empty()
        && settings.source_count == 1
        && let Some(directory) = &settings.unused_log_directory
    {
        println!(
            "the node also reads log_directory {}: in the inventory file, give it an empty [[node.source]] for that",
            directory.display()
        );
        overrides.extend(toml::toml! { source = [{}, { paths = sources }] });
        settings = build_settings(&overrides)?;
    }
    ensure!(
        !settings.is_registrar,
        "a new registrar needs the inventory file and `insitu init`"
    );
    deployment.register_node(&settings.node)?;
    check_new_names(deployment).await?;
    deployment.publish_inventory()?;
    deployment.write_node_files(&[settings], lifetime)?;
    println!(
        "copy {} to /etc/insitu on the server and start its agent",
        deployment.get_node_directory(&name).display()
    );
    Ok(ExitStatus::Complete)
}

async fn retire_nodes(deployment: &mut Deployment, names: &[String]) -> anyhow::Result<ExitStatus> {
    check_retirements(deployment, names).await?;
    let inventory = &deployment.inventory;
    let is_fixed =
        |name: &String| inventory.registry.is_none() || inventory.find_node(name).is_some();
    let (names, pool_names): (Vec<_>, Vec<_>) = names.iter().cloned().partition(is_fixed);
    if !pool_names.is_empty() {
        retire_pool_nodes(deployment, pool_names.clone()).await?;
        println!("retired {}", pool_names.join(", "));
        if names.is_empty() {
            return Ok(ExitStatus::Complete);
        }
    }
    let names = &names[..];
    let since = get_current_time();
    let until = since + MAX_ZONE_DIFFERENCE;
    let log_times = fetch_log_times(deployment, names, Window { since, until }).await?;
    for name in names {
        let node = deployment
            .inventory
            .nodes
            .iter_mut()
            .find(|node| node.name == *name);
        let node = node.with_context(|| format!("the inventory has no node {name:?}"))?;
        if node.retired.is_none() {
            let (times, now) = (
                log_times.get(name).copied().unwrap_or_default(),
                get_current_time(),
            );
            // The node's gap ends there, so it must include the lines that a wrong zone dates ahead.
            let end = times.newest.map_or(now, |newest| newest.saturating_add(1));
            node.retired = Some(end.clamp(now, now + MAX_ZONE_DIFFERENCE));
            node.oldest_log = times.oldest;
        }
    }
    ensure!(
        deployment.inventory.list_active_nodes().next().is_some(),
        "the last node cannot be retired"
    );
    deliver_inventory(deployment, names).await
}

fn renew_credentials(
    deployment: &Deployment,
    mut names: Vec<String>,
    lifetime: Micros,
) -> anyhow::Result<ExitStatus> {
    let active_names = Vec::from_iter(
        deployment
            .inventory
            .list_active_nodes()
            .map(|node| node.name.clone()),
    );
    for name in &names {
        ensure!(
            active_names.contains(name),
            "the inventory has no active node {name:?}"
        );
    }
    if names.is_empty() {
        names = active_names;
    }
    let expiry = get_current_time().saturating_add(lifetime);
    (names.par_iter()).try_for_each(|name| deployment.issue_node_credential(name, expiry))?;
    println!(
        "renewed {} credentials until {}",
        names.len(),
        format_time(expiry)
    );
    println!(
        "copy {}/credential.pem to each server",
        deployment.get_node_directory("NAME").display()
    );
    Ok(ExitStatus::Complete)
}
