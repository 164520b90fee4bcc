//! Compares the operator's directory with the running agents, and delivers its inventory to them.

use crate::deployment::Deployment;
use crate::inventory_sample::{InventorySample, sample_inventories};
use crate::registrars::publish_to_registrars;
use crate::{ExitStatus, host};
use anyhow::{bail, ensure};
use futures::StreamExt;
use insitu_client::Client;
use insitu_model::coverage::GapReason;
use insitu_model::record::{Record, Status};
use insitu_model::request::{Operation, Options, Request};
use insitu_protocol::FeatureLevel;
use insitu_query::Micros;
use insitu_query::time::{SECOND, Window};
use insitu_transport::TlsNetwork;
use insitu_trust::{Node, SignedInventory, UserSigner};
use std::collections::BTreeMap;
use std::sync::Arc;

const MAX_CONCURRENT_DELIVERIES: usize = 256;
const MAX_CONCURRENT_SEARCHES: usize = 8;
const STATUS_TIMEOUT: Micros = 5 * SECOND;
const PULL_REMEDY: &str =
    "--dir is an outdated copy, such as a backup: run `insitu node pull` first";

/// Fails if a running agent has an inventory that the directory's does not include. Call it before any change.
/// Returns whether any agent has answered.
pub async fn check_directory(deployment: &mut Deployment) -> anyhow::Result<bool> {
    let own = deployment.get_published_inventory();
    let sample = sample_inventories(
        &deployment.operator,
        own.inventory.list_active_nodes().collect(),
    )
    .await?;
    if let Some(description) = describe_incompatible_nodes(&sample) {
        eprintln!("warning: {description}, so --dir is not compared with it");
    } else if sample.inventories.is_empty() && !own.inventory.nodes.is_empty() {
        eprintln!("warning: no agent answers, so --dir cannot be compared with the fleet");
    }
    let sample = sample.inventories;
    let has_majority = 2 * count_included(own, &sample) > sample.len();
    for (name, other) in sample.iter().filter(|(_, other)| !own.includes(other)) {
        // The fleet has refused that inventory, and only this directory can bring its node back.
        if has_majority && !other.includes(own) && other.inventory.serial < own.inventory.serial {
            eprintln!("warning: {}", describe_conflict(name));
            continue;
        }
        let loss = own.find_loss(other).unwrap_or_else(|| "a change".into());
        let serial = other.inventory.serial;
        bail!(
            "inventory {serial} on node {name:?} has {loss} that the directory lacks; {PULL_REMEDY}"
        );
    }
    let has_answer = !sample.is_empty();
    deployment.agent_inventories = sample;
    deployment.check_for_copy(has_answer)?;
    Ok(has_answer)
}

fn describe_incompatible_nodes(sample: &InventorySample) -> Option<String> {
    let name = sample.incompatible_nodes.first()?;
    let subject = match sample.incompatible_nodes.len() - 1 {
        0 => format!("node {name:?} runs"),
        other_count => format!("node {name:?} and at least {other_count} more run"),
    };
    Some(format!(
        "{subject} release 0.2.0 or earlier, whose inventory this release can neither read nor update"
    ))
}

fn count_included(inventory: &SignedInventory, sample: &[(String, SignedInventory)]) -> usize {
    let others = sample.iter().map(|(_, other)| other);
    others.filter(|other| inventory.includes(other)).count()
}

fn describe_conflict(name: &str) -> String {
    format!(
        "node {name:?} has a conflicting inventory: delete adopted-inventory.signed in its state directory, \
         install its files again, and restart its agent"
    )
}

/// Replaces the directory's inventory with the one that includes those of the most agents.
pub async fn pull_inventory(deployment: &mut Deployment) -> anyhow::Result<ExitStatus> {
    let own = deployment.get_published_inventory().clone();
    let first_sample = sample_inventories(
        &deployment.operator,
        own.inventory.list_active_nodes().collect(),
    )
    .await?;
    if first_sample.inventories.is_empty()
        && let Some(description) = describe_incompatible_nodes(&first_sample)
    {
        bail!("{description}; upgrade one agent first");
    }
    let first_sample = first_sample.inventories;
    // The nodes that the directory lacks count too.
    let inventories = first_sample.iter().map(|(_, other)| other).chain([&own]);
    let nodes: BTreeMap<_, _> = inventories
        .flat_map(|signed| signed.inventory.list_active_nodes())
        .map(|node| ((&node.name, &node.address), node))
        .collect();
    let mut sample = sample_inventories(&deployment.operator, nodes.into_values().collect())
        .await?
        .inventories;
    if sample.is_empty() {
        sample = first_sample;
    }
    ensure!(
        !sample.is_empty(),
        "no agent of the directory's inventory answers; if all were replaced, copy adopted-inventory.signed \
         from an agent's state directory to inventory.signed in --dir"
    );
    let candidates = || sample.iter().map(|(_, other)| other).chain([&own]);
    let newest = candidates()
        .max_by_key(|candidate| {
            (
                count_included(candidate, &sample),
                candidate.inventory.serial,
            )
        })
        .unwrap_or(&own);
    if !newest.includes(&own) {
        let loss = newest.find_loss(&own).unwrap_or_else(|| "a change".into());
        eprintln!(
            "warning: the fleet has refused {loss} in --dir: repeat it, and any later change"
        );
    }
    for (name, _) in sample.iter().filter(|(_, other)| !newest.includes(other)) {
        eprintln!("warning: {}", describe_conflict(name));
    }
    let discarded = candidates().filter(|other| !newest.includes(other));
    let discarded_serial = discarded.map(|other| other.inventory.serial).max();
    deployment.replace_inventory(newest.clone(), discarded_serial)?;
    println!(
        "inventory {} has {} nodes{}",
        deployment.inventory.serial,
        deployment.inventory.list_active_nodes().count(),
        if deployment.get_published_inventory() == &own {
            " and is unchanged"
        } else {
            ""
        }
    );
    Ok(ExitStatus::Complete)
}

/// Coordinated by the nodes of the published inventory.
fn create_client(deployment: &Deployment) -> anyhow::Result<Client> {
    let nodes = (deployment.get_published_inventory().inventory).list_active_nodes();
    Ok(Client::new(
        Arc::new(TlsNetwork::for_user(deployment.operator.clone())?),
        Arc::new(UserSigner::new(&deployment.operator)?),
        nodes
            .map(|node| (node.name.clone(), node.address.clone()))
            .collect(),
    ))
}

/// The running nodes that lack `level`.
pub async fn list_outdated_nodes(
    deployment: &Deployment,
    level: FeatureLevel,
) -> anyhow::Result<Vec<String>> {
    let client = create_client(deployment)?;
    let list_answering_nodes = async |min_feature_level| {
        let mut response = client.run(Request {
            operation: Operation::Status,
            window: Window::ALL,
            options: Options {
                timeout: STATUS_TIMEOUT,
                min_feature_level,
                ..Options::default()
            },
        });
        let mut reports = BTreeMap::new();
        while let Ok(Some(record)) = response.next_record().await {
            if let Record::Node(report) = record {
                reports.insert(report.node, report.health.err());
            }
        }
        reports
    };
    // If all nodes lack `level`, none coordinates the second query.
    let (mut all, current) = (
        list_answering_nodes(0).await,
        list_answering_nodes(level).await,
    );
    all.retain(|name, failure| {
        failure.is_none()
            && current
                .get(name)
                .is_none_or(|it| *it == Some(GapReason::Version))
    });
    Ok(all.into_keys().collect())
}

/// The times of a node's oldest and newest log. The oldest is known only if the node can read all its logs.
#[derive(Clone, Copy, Default)]
pub struct LogTimes {
    pub oldest: Option<Micros>,
    pub newest: Option<Micros>,
}

/// The times of each of the nodes `names` that answers. The newest covers at least all lines in `future_window`.
pub async fn fetch_log_times(
    deployment: &Deployment,
    names: &[String],
    future_window: Window,
) -> anyhow::Result<BTreeMap<String, LogTimes>> {
    let client = create_client(deployment)?;
    let mut response = client.run(Request {
        operation: Operation::Status,
        window: Window::ALL,
        options: Options {
            timeout: STATUS_TIMEOUT,
            ..Options::default()
        },
    });
    let mut times = BTreeMap::new();
    while let Ok(Some(record)) = response.next_record().await {
        if let Record::Node(report) = record
            && names.contains(&report.node)
            && let Ok(health) = report.health
        {
            let store = health.store;
            let oldest = store.oldest_time.filter(|_| store.notices.is_empty());
            times.insert(
                report.node,
                LogTimes {
                    oldest,
                    newest: store.newest_time,
                },
            );
        }
    }
    let client = &client;
    // A status knows only the first and the last time of content that the node has not read yet.
    let verify_times = async |(name, times): (&String, &mut LogTimes)| {
        if let Some(until) = times.oldest {
            let window = Window {
                until,
                ..Window::ALL
            };
            let earlier = search_log_times(client, name, window, STATUS_TIMEOUT).await;
            // The node's gap replaces its record of deleted logs, so it must include their times.
            let oldest = earlier.oldest_deleted.map_or(until, |time| time.min(until));
            times.oldest =
                (earlier.is_complete && earlier.newest.is_none() && oldest > Micros::MIN)
                    .then_some(oldest);
        }
        let timeout = Options::default().timeout;
        let later = search_log_times(client, name, future_window, timeout).await;
        times.newest = times.newest.max(later.newest);
        if !later.is_complete {
            eprintln!(
                "warning: node {name:?} has not searched all its logs, so its gap may end before lines that are dated ahead"
            );
        }
    };
    futures::stream::iter(&mut times)
        .for_each_concurrent(MAX_CONCURRENT_SEARCHES, verify_times)
        .await;
    Ok(times)
}

/// What a search of one node finds in a window.
#[derive(Default)]
struct FoundTimes {
    /// That of a line.
    newest: Option<Micros>,
    /// The start of a `deleted` gap.
    oldest_deleted: Option<Micros>,
    is_complete: bool,
}

async fn search_log_times(
    client: &Client,
    node: &str,
    window: Window,
    timeout: Micros,
) -> FoundTimes {
    let mut response = client.run(Request {
        operation: Operation::Search {
            filter: "*".to_owned(),
            context: 0,
        },
        window,
        options: Options {
            limit: Some(1),
            nodes: Some(format!("node:{node}")),
            timeout,
            ..Options::default()
        },
    });
    let mut found = FoundTimes::default();
    while let Ok(Some(record)) = response.next_record().await {
        match record {
            Record::Line(line) => found.newest = found.newest.max(Some(line.key.time)),
            Record::Summary(summary) => {
                let deleted = summary.coverage.nodes.iter().flat_map(|node| &node.deleted);
                found.oldest_deleted = deleted.map(|content| content.window.since).min();
                found.is_complete = summary.status == Status::Complete;
                break;
            }
            _ => {}
        }
    }
    found
}

/// Raises the serial number on the agents that [`check_directory`] has reached, for a change that the inventory does not
/// hold. They then show that an earlier state of the directory is outdated, even one from a file system snapshot.
pub async fn announce_change(deployment: &mut Deployment) -> anyhow::Result<()> {
    if deployment.agent_inventories.is_empty() {
        return Ok(());
    }
    let previous = deployment.get_published_inventory().clone();
    deployment.publish_next_serial()?;
    let network = &TlsNetwork::for_user(deployment.operator.clone())?;
    let signed = deployment.get_published_inventory();
    if (deployment.agent_inventories.iter()).all(|(_, enforced)| *enforced != previous) {
        println!("this also publishes the directory's earlier changes");
    }
    let deliveries = (deployment.agent_inventories.iter())
        .filter_map(|(name, _)| signed.inventory.find_node(name))
        .map(|node| network.exchange_inventory(&node.name, &node.address, Some(signed)));
    // The user's client also carries the inventory, so a failure needs no report.
    futures::future::join_all(deliveries).await;
    Ok(())
}

/// Publishes the changes in `deployment`, and names the active nodes that did not confirm them. The nodes in
/// `retired_names` get the inventory too, so that they stop serving, but may be gone.
pub async fn deliver_inventory(
    deployment: &mut Deployment,
    retired_names: &[String],
) -> anyhow::Result<ExitStatus> {
    host::raise_descriptor_limit()?;
    deployment.publish_inventory()?;
    let network = &TlsNetwork::for_user(deployment.operator.clone())?;
    let (signed, serial) = (
        deployment.get_published_inventory(),
        deployment.inventory.serial,
    );
    let deliver = async |network: &TlsNetwork, node: &Node| {
        let cause = match network
            .exchange_inventory(&node.name, &node.address, Some(signed))
            .await
        {
            Ok(enforced) if enforced == *signed => return None,
            Ok(enforced) => {
                let serial = enforced.inventory.serial;
                format!("it keeps its own inventory {serial}; {PULL_REMEDY}")
            }
            Err(error) => error.to_string(),
        };
        node.retired.is_none().then(|| (node.name.clone(), cause))
    };
    let nodes = signed
        .inventory
        .nodes
        .iter()
        .filter(|node| node.retired.is_none() || retired_names.contains(&node.name));
    let deliveries = futures::stream::iter(nodes)
        .map(|node| deliver(network, node))
        .buffer_unordered(MAX_CONCURRENT_DELIVERIES);
    let mut failures: Vec<(String, String)> =
        deliveries.filter_map(std::future::ready).collect().await;
    let mut node_count = signed.inventory.list_active_nodes().count();
    let mut is_adopted = true;
    if let Some(publication) = publish_to_registrars(deployment).await? {
        let nodes = (publication.roster.iter()).flat_map(|it| it.inventory.list_active_nodes());
        let nodes = Vec::from_iter(nodes.filter(|node| node.get_key().is_some()));
        node_count += nodes.len();
        let deliveries = futures::stream::iter(nodes)
            .map(|node| deliver(&publication.client.network, node))
            .buffer_unordered(MAX_CONCURRENT_DELIVERIES);
        failures.extend(deliveries.collect::<Vec<_>>().await.into_iter().flatten());
        if let Err(error) = publication.result {
            is_adopted = false;
            println!(
                "the registrars have not confirmed inventory {serial}, so nodes of pools may lack it: {error}"
            );
        }
    }
    failures.sort();

    println!(
        "{} of {node_count} nodes enforce inventory {serial}",
        node_count - failures.len()
    );
    for (name, cause) in &failures {
        println!("not yet enforced on {name}: {cause}");
    }
    if failures.is_empty() && is_adopted {
        return Ok(ExitStatus::Complete);
    }
    println!(
        "these nodes get it from their peers when they return; `insitu node publish` checks again"
    );
    Ok(ExitStatus::Partial)
}
