//! `insitu node leave` and `insitu node reconcile`: the evidence that a pool's machine is gone.

use crate::config::{ClientSetup, Name};
use crate::deployment::CREDENTIAL_FILE_NAME;
use crate::registry_client::{REGISTRAR_TIMEOUT, RegistryClient, list_registrars};
use crate::{ExitStatus, host};
use anyhow::{Context, ensure};
use futures::StreamExt;
use insitu_client::ClientInventory;
use insitu_protocol::registry::{RegistryRequest, RegistryResponse, send_registry_request};
use insitu_query::Micros;
use insitu_query::time::MINUTE;
use insitu_trust::{
    Applicant, Credential, Inventory, LogRange, Node, OperatorAction, Proposal, ROSTER_FILE_NAME,
    Role, Roster, get_current_time,
};
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;
use tokio::time::timeout;

/// How long a node may take to show that it runs.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_CONCURRENT_CONNECTIONS: usize = 256;
/// How long an autoscaler may still list a machine that has left.
const SHUTDOWN_DURATION: Micros = 15 * MINUTE;

pub async fn leave_pool(state_directory: &Path) -> anyhow::Result<ExitStatus> {
    let context = "--state-directory must be that of an agent that has joined with a token";
    let credential = Credential::load(&state_directory.join(CREDENTIAL_FILE_NAME), Role::Node);
    let credential = credential.context(context)?;
    let stored =
        Roster::load(&state_directory.join(ROSTER_FILE_NAME), &credential).context(context)?;
    let client = RegistryClient::new(&credential, list_registrars(&stored.inventory))?;
    let inventory = client
        .fetch_roster(true, REGISTRAR_TIMEOUT)
        .await?
        .inventory;
    let (name, key) = (&credential.identity.name, credential.identity.key);
    let Some(node) = inventory
        .find_node(name)
        .filter(|node| node.get_key() == Some(&key))
    else {
        println!("node {name:?} is not a member");
        return Ok(ExitStatus::Complete);
    };
    let request = RegistryRequest::GetLogRange;
    let ask_agent = send_registry_request(&client.network, (name, &node.address), &request);
    let known_range = LogRange::from_node(node);
    if let Ok(Ok(RegistryResponse::LogRange(log_range))) = timeout(ANSWER_TIMEOUT, ask_agent).await
        && known_range.unite(log_range) != known_range
    {
        let applicant = Applicant {
            name: name.clone(),
            address: node.address.clone(),
            key,
            log_range,
        };
        let update = Proposal::build_update(&applicant, node, &credential)?;
        client.submit_proposal(update, REGISTRAR_TIMEOUT).await?;
    }
    let proposal = Proposal::build_leave(node, get_current_time(), &credential)?;
    client.submit_proposal(proposal, REGISTRAR_TIMEOUT).await?;
    let pool = node.enrolment.as_ref().map_or("", |it| &it.pool);
    println!("node {name:?} is {}", describe_removal(&inventory, pool));
    Ok(ExitStatus::Complete)
}

fn describe_removal(inventory: &Inventory, pool: &str) -> &'static str {
    match inventory.find_pool(pool).is_some_and(|it| it.is_ephemeral) {
        true => "terminated",
        false => "retired",
    }
}

/// Tabs separate names too, as in the text output of a cloud's command line.
fn read_machine_names(path: &Path) -> anyhow::Result<BTreeSet<String>> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut names = BTreeSet::new();
    for (line_number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
        let line = Some(line).filter(|line| !line.trim_start().starts_with('#'));
        for name in line.iter().flat_map(|line| line.split('\t')).map(str::trim) {
            ensure!(
                name.is_empty()
                    || name.parse::<Name>().is_ok() && !name.contains(['"', ',', '[', '{', ' ']),
                "{}: line {line_number} is not one name: {name:?}",
                path.display()
            );
            names.extend((!name.is_empty()).then(|| name.to_owned()));
        }
    }
    ensure!(
        !names.is_empty(),
        "{} lists no machine, which is what a failed call to the autoscaler leaves, so nothing is changed",
        path.display()
    );
    Ok(names)
}

pub async fn reconcile_pool(
    pool: String,
    machines: &Path,
    config: Option<&Path>,
) -> anyhow::Result<ExitStatus> {
    let mut names = read_machine_names(machines)?;
    host::raise_descriptor_limit()?;
    let setup = ClientSetup::load(config)?;
    let registrars = list_registrars(&setup.get_inventory());
    ensure!(
        !registrars.is_empty(),
        "the client's inventory has no registrars; if the fleet has, any query updates it"
    );
    let client = &RegistryClient::new(&setup.credential, registrars)?;
    let roster = client.fetch_roster(true, REGISTRAR_TIMEOUT).await?;
    let inventory = &roster.inventory;
    let is_unlisted = |node: &&Node| {
        node.enrolment.as_ref().is_some_and(|it| it.pool == pool) && !names.contains(&node.name)
    };
    let check_node = async |node: &Node| {
        let exchange = client
            .network
            .exchange_inventory(&node.name, &node.address, None);
        let is_running = matches!(timeout(ANSWER_TIMEOUT, exchange).await, Ok(Ok(_)));
        (node.name.clone(), is_running)
    };
    let checks = futures::stream::iter(inventory.list_active_nodes().filter(is_unlisted));
    let checks: Vec<_> = checks
        .map(check_node)
        .buffered(MAX_CONCURRENT_CONNECTIONS)
        .collect()
        .await;
    let select_names = |is_running| {
        Vec::from_iter(
            checks
                .iter()
                .filter(|it| it.1 == is_running)
                .map(|it| it.0.clone()),
        )
    };
    let (spared, absent) = (select_names(true), select_names(false));
    let earliest_shutdown = Some(get_current_time() - SHUTDOWN_DURATION);
    let records = inventory.terminations.records.iter();
    let stopping = records.filter(|it| it.has_left && it.node.retired > earliest_shutdown);
    for node in inventory.nodes.iter().chain(stopping.map(|it| &it.node)) {
        names.remove(&node.name);
    }
    let action = OperatorAction::Reconcile {
        pool: pool.clone(),
        absent: absent.clone(),
        unknown: names.iter().cloned().collect(),
    };
    client.submit_action(&action, &roster).await?;
    let removal = describe_removal(inventory, &pool);
    absent.iter().for_each(|name| println!("{removal} {name}"));
    (names.iter()).for_each(|name| println!("missing {name}: it has not joined"));
    (spared.iter()).for_each(|name| println!("spared {name}: it is not listed, but answers"));
    println!(
        "pool {pool:?}: {} {removal}, {} newly missing, {} spared",
        absent.len(),
        names.len(),
        spared.len()
    );
    Ok(ExitStatus::Complete)
}
