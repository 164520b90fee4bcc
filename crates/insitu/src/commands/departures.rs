//! `insitu node leave` and `insitu node reconcile`: the evidence that a pool's machine is gone.

use crate::agent::is_unclaimed;
use crate::config::{ClientSetup, Name};
use crate::deployment::CREDENTIAL_FILE_NAME;
use crate::registry_client::{REGISTRAR_TIMEOUT, RegistryClient, list_registrars};
use crate::{ExitStatus, host};
use anyhow::{Context, ensure};
use futures::StreamExt;
use insitu_client::ClientInventory;
use insitu_protocol::registry::{RegistryRequest, RegistryResponse, send_registry_request};
use insitu_trust::{
    Applicant, Credential, Inventory, LogRange, MemberState, Node, OperatorAction, Proposal,
    ROSTER_FILE_NAME, Role, Roster, SHUTDOWN_DURATION, format_reused_name, get_current_time,
};
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

/// How long a node may take to show that it runs.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_CONCURRENT_CONNECTIONS: usize = 256;
const RETRY_PERIOD: Duration = Duration::from_millis(250);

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
    let MemberState::Active(_, node) = inventory.get_member_state(name, Some(&key)) else {
        println!("node {name:?} is not a member");
        return Ok(ExitStatus::Complete);
    };
    ensure!(
        !is_disk_copy(&client, node, state_directory).await,
        "node {name:?} runs at {} with another state directory, so {} is a copy, and nothing is changed",
        node.address,
        state_directory.display()
    );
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
        let update = Proposal::build_update(&applicant, node, None, &credential)?;
        client.submit_proposal(update, REGISTRAR_TIMEOUT).await?;
    }
    let pool = node.enrolment.as_ref().map_or("", |it| &it.pool);
    // Unlike a termination, a retirement does not record that the machine still has to shut down.
    let end = get_current_time()
        + if is_ephemeral(&inventory, pool) {
            0
        } else {
            SHUTDOWN_DURATION
        };
    let proposal = Proposal::build_leave(node, end, &credential)?;
    client.submit_proposal(proposal, REGISTRAR_TIMEOUT).await?;
    println!("node {name:?} is {}", describe_removal(&inventory, pool));
    Ok(ExitStatus::Complete)
}

/// Whether the member's agent answers or is paused, while no agent has `state_directory`.
async fn is_disk_copy(client: &RegistryClient, node: &Node, state_directory: &Path) -> bool {
    if !is_unclaimed(state_directory) {
        return false;
    }
    let request = RegistryRequest::GetRequiredSerial;
    let call = send_registry_request(&client.network, (&node.name, &node.address), &request);
    let is_running = match timeout(ANSWER_TIMEOUT, call).await {
        Ok(result) => result.is_ok(),
        // The kernel accepts connections for a paused agent. A machine may have no route to its own public address.
        Err(_) => matches!(
            timeout(ANSWER_TIMEOUT, TcpStream::connect(&node.address)).await,
            Ok(Ok(_))
        ),
    };
    is_running && is_unclaimed(state_directory)
}

fn is_ephemeral(inventory: &Inventory, pool: &str) -> bool {
    inventory.find_pool(pool).is_some_and(|it| it.is_ephemeral)
}

fn describe_removal(inventory: &Inventory, pool: &str) -> &'static str {
    match is_ephemeral(inventory, pool) {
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
    let now = get_current_time();
    // A machine that has left is still listed while it shuts down. After that, one with a retired name is a new one,
    // unless the retired agent still answers. A new machine gets no certificate for that name.
    let is_retired =
        |node: &&Node| node.retired.is_some_and(|end| end <= now) && names.contains(&node.name);
    let find_reused_name = async |node: &Node| {
        let call = (client.network).exchange_inventory(&node.name, &node.address, None);
        let is_running = matches!(timeout(ANSWER_TIMEOUT, call).await, Ok(Ok(_)));
        (!is_running).then(|| node.name.clone())
    };
    let reused_names: Vec<_> = futures::stream::iter(inventory.nodes.iter().filter(is_retired))
        .map(find_reused_name)
        .buffered(MAX_CONCURRENT_CONNECTIONS)
        .collect()
        .await;
    for name in reused_names.iter().flatten() {
        names.remove(name);
        names.insert(format_reused_name(name));
    }
    let is_unlisted = |node: &&Node| {
        node.enrolment.as_ref().is_some_and(|it| it.pool == pool) && !names.contains(&node.name)
    };
    let check_node = async |node: &Node| {
        // An agent that restarts refuses connections for a moment.
        let wait_for_answer = async {
            let network = &client.network;
            while (network
                .exchange_inventory(&node.name, &node.address, None)
                .await)
                .is_err()
            {
                sleep(RETRY_PERIOD).await;
            }
        };
        let is_running =
            !node.is_expected() && timeout(ANSWER_TIMEOUT, wait_for_answer).await.is_ok();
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
    let records = inventory.terminations.records.iter();
    let stopping = records.filter(|it| it.has_left && it.get_gap_end() > Some(now));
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
    let has_joined = |name: &&String| {
        inventory
            .find_node(name)
            .is_some_and(|it| !it.is_expected())
    };
    let (removed, unexpected): (Vec<_>, Vec<_>) =
        (absent.iter()).partition(|name| is_ephemeral(inventory, &pool) || has_joined(name));
    removed.iter().for_each(|name| println!("{removal} {name}"));
    (unexpected.iter()).for_each(|name| println!("terminated {name}: it has never joined"));
    (names.iter()).for_each(|name| println!("missing {name}: it has not joined"));
    (spared.iter()).for_each(|name| println!("spared {name}: it is not listed, but answers"));
    println!(
        "pool {pool:?}: {} {removal}, {} newly missing, {} spared",
        removed.len(),
        names.len(),
        spared.len()
    );
    Ok(ExitStatus::Complete)
}
