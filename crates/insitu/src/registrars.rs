//! The share of the registrars in the operator's commands.

use crate::deployment::Deployment;
use crate::fleet::list_outdated_nodes;
use crate::registry_client::{REGISTRAR_TIMEOUT, RegistryClient, list_registrars};
use anyhow::{Context, bail, ensure};
use insitu_protocol::registry::ROSTER_LEVEL;
use insitu_trust::{OperatorAction, Pool, Proposal, Registry, Roster};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// For a roster that a command can do without.
const OPTIONAL_ROSTER_TIMEOUT: Duration = Duration::from_secs(2);
/// Covers the first vote of registrars that have only just got their role.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(8);

/// Gives the inventory of `deployment` the `registrars` and `pools` of the inventory file.
pub fn set_registry(
    deployment: &mut Deployment,
    registrars: Vec<String>,
    pools: BTreeMap<String, Pool>,
) -> anyhow::Result<()> {
    let inventory = &mut deployment.inventory;
    if registrars.is_empty() && pools.is_empty() && inventory.registry.is_none() {
        return Ok(());
    }
    ensure!(
        [1, 3, 5].contains(&registrars.len()),
        "{} nodes have `registrar = true`, but a fleet that has pools or has had registrars needs 1, 3 or 5",
        registrars.len()
    );
    let mut registry = inventory.registry.as_deref().cloned().unwrap_or(Registry {
        founder_count: inventory.nodes.len() as u32,
        ..Registry::default()
    });
    let is_unchanged = registry.registrars.len() == registrars.len()
        && registrars
            .iter()
            .all(|name| registry.registrars.contains(name));
    if !is_unchanged {
        registry.former_registrars = std::mem::replace(&mut registry.registrars, registrars);
    }
    registry.pools = pools;
    inventory.registry = Some(Arc::new(registry));
    Ok(())
}

/// Fails if the fleet is about to get its first registrars while an agent runs that cannot read a roster.
pub async fn check_releases(deployment: &Deployment) -> anyhow::Result<()> {
    let published = &deployment.get_published_inventory().inventory;
    if published.registry.is_some()
        || deployment.inventory.registry.is_none()
        || deployment.agent_inventories.is_empty()
    {
        return Ok(());
    }
    let names = list_outdated_nodes(deployment, ROSTER_LEVEL).await?;
    ensure!(
        names.is_empty(),
        "{} nodes, such as {:?}, run a release without registrars, and would be missing from every result; upgrade them first",
        names.len(),
        names[0]
    );
    Ok(())
}

/// It also asks the former registrars, which decide until they have adopted the directory's inventory.
fn create_client(deployment: &Deployment) -> anyhow::Result<RegistryClient> {
    let inventory = &deployment.inventory;
    let mut registrars = list_registrars(inventory);
    let former = (inventory.registry.iter()).flat_map(|registry| &registry.former_registrars);
    let former = former.filter(|name| !inventory.is_registrar(name));
    let former = former.flat_map(|name| inventory.find_node(name));
    registrars.extend(former.map(|node| (node.name.clone(), node.address.clone())));
    RegistryClient::new(&deployment.operator, registrars)
}

/// Fails if a node that the directory is about to add has the name of a pool's node.
pub async fn check_new_names(deployment: &Deployment) -> anyhow::Result<()> {
    let published = &deployment.get_published_inventory().inventory;
    let new_nodes = &deployment.inventory.nodes[published.nodes.len()..];
    if published.registry.is_none()
        || new_nodes.is_empty()
        || deployment.agent_inventories.is_empty()
    {
        return Ok(());
    }
    let client = create_client(deployment)?;
    let Ok(roster) = client.fetch_roster(false, OPTIONAL_ROSTER_TIMEOUT).await else {
        return Ok(());
    };
    for node in new_nodes {
        if let Some(enrolment) =
            (roster.inventory.find_node(&node.name)).and_then(|it| it.enrolment.as_ref())
        {
            bail!("node {:?} exists in pool {:?}", node.name, enrolment.pool);
        }
    }
    Ok(())
}

/// Retires the nodes `names`, which the directory lacks, in their pools.
pub async fn retire_pool_nodes(deployment: &Deployment, names: Vec<String>) -> anyhow::Result<()> {
    let client = create_client(deployment)?;
    let roster = client.fetch_roster(true, REGISTRAR_TIMEOUT).await?;
    for name in &names {
        let node = roster
            .inventory
            .find_node(name)
            .filter(|it| it.enrolment.is_some());
        node.with_context(|| format!("the inventory has no node {name:?}"))?;
    }
    client
        .submit_action(&OperatorAction::Retire(names), &roster)
        .await
}

/// What the registrars have made of the directory's inventory.
pub struct Publication {
    pub client: RegistryClient,
    /// For the pools' nodes. `None` if no registrar answers.
    pub roster: Option<Roster>,
    pub result: anyhow::Result<()>,
}

/// Has the registrars adopt the published inventory. `None` in a fleet without registrars.
pub async fn publish_to_registrars(deployment: &Deployment) -> anyhow::Result<Option<Publication>> {
    if deployment.inventory.registry.is_none() {
        return Ok(None);
    }
    let client = create_client(deployment)?;
    let proposal = Proposal::Charter(deployment.get_published_inventory().as_bytes().to_vec());
    let result = client.submit_proposal(proposal, PUBLICATION_TIMEOUT).await;
    let roster = client
        .fetch_roster(result.is_ok(), OPTIONAL_ROSTER_TIMEOUT)
        .await;
    Ok(Some(Publication {
        client,
        result: result.and(
            roster
                .as_ref()
                .map(drop)
                .map_err(|error| anyhow::anyhow!("{error}")),
        ),
        roster: roster.ok(),
    }))
}
