//! What an inventory has beyond its fixed nodes if the fleet has registrars.

use crate::signature::PublicKey;
use crate::{Identity, Inventory, MemberState, Node, Role, TrustError};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Ends the refusal of a certificate that only a new join with a token replaces.
pub const FORMER_ISSUER_CAUSE: &str = "its issuer is not a registrar";

/// The authority's delegation to the registrars.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Registry {
    /// The names of fixed nodes.
    pub registrars: Vec<String>,
    /// Those before the last change of `registrars`, whose signatures are on that change.
    pub former_registrars: Vec<String>,
    /// The nodes of the first inventory with registrars. Every roster starts with them.
    pub founder_count: u32,
    pub pools: BTreeMap<String, Pool>,
    /// The last [`Pool::settings`] of each removed pool that may have members. An inventory that 0.4.0 has signed has none.
    #[serde(skip)]
    pub removed_pool_settings: BTreeMap<String, String>,
}

impl Registry {
    /// Replaces the pools. The settings of one that was removed before are dropped if it is not `in_use`.
    pub fn set_pools(&mut self, pools: BTreeMap<String, Pool>, in_use: impl Fn(&str) -> bool) {
        let earlier_pools = std::mem::replace(&mut self.pools, pools);
        let removed = &mut self.removed_pool_settings;
        removed.retain(|name, _| in_use(name));
        removed.extend(earlier_pools.into_iter().map(|it| (it.0, it.1.settings)));
        removed.retain(|name, _| !self.pools.contains_key(name));
    }
}

/// Nodes that join with a token. Durations are microseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pool {
    pub labels: BTreeMap<String, String>,
    /// The text of its nodes' `agent.toml`, without their names, addresses and directories.
    pub settings: String,
    /// Whether a node that leaves is terminated, and not retired.
    pub is_ephemeral: bool,
    /// How long the record of a terminated node is kept.
    pub retention: i64,
    pub certificate_lifetime: i64,
    /// The users who may reconcile the pool.
    pub operators: Vec<String>,
    /// If set, a join token alone admits no node.
    pub kubernetes: Option<KubernetesPool>,
}

/// The Nodes of a Kubernetes cluster, whose agents join with their pods' service account tokens.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KubernetesPool {
    /// `NAMESPACE/NAME`
    pub service_account: String,
    /// The labels that each of its Nodes has.
    pub node_selector: BTreeMap<String, String>,
    /// From this age on, a Node whose agent has not joined is missing.
    pub join_timeout: i64,
}

/// How a node belongs to a pool.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Enrolment {
    pub pool: String,
    /// `None` for a machine that the autoscaler lists, and that has not joined.
    pub key: Option<PublicKey>,
    /// See [`crate::JoinToken`].
    pub token_id: u64,
    /// How far the node's lines have been dated ahead of its clock.
    pub max_lead: i64,
    /// In a Kubernetes pool.
    pub node_uid: Option<String>,
}

/// A node of an ephemeral pool that is gone with its logs, which ended at [`Node::retired`].
#[derive(Clone, Debug, PartialEq)]
pub struct Termination {
    pub node: Node,
    /// The node has reported it itself, so its running agent does not return.
    pub has_left: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Terminations {
    /// Oldest first. A name that was reused can have several.
    pub records: Vec<Arc<Termination>>,
    /// The latest end of an expired record.
    pub horizon: Option<i64>,
}

/// The size of a majority of `registrar_count` registrars.
pub fn count_majority(registrar_count: usize) -> usize {
    registrar_count / 2 + 1
}

impl Node {
    /// Whether this is a grid slot whose node was terminated. It counts as retired, and has no name.
    pub fn is_vacant(&self) -> bool {
        self.retired.is_some() && self.name.is_empty()
    }

    /// `None` for a fixed node, whose key only its certificate states.
    pub fn get_key(&self) -> Option<&PublicKey> {
        self.enrolment.as_ref()?.key.as_ref()
    }

    /// See [`Enrolment::node_uid`].
    pub fn get_node_uid(&self) -> Option<&String> {
        self.enrolment.as_ref()?.node_uid.as_ref()
    }

    /// Whether the autoscaler lists this machine, and it has not joined.
    pub fn is_expected(&self) -> bool {
        self.enrolment.is_some() && self.get_key().is_none()
    }
}

impl Inventory {
    /// Empty in a fleet without registrars.
    pub fn list_registrars(&self) -> &[String] {
        (self.registry.as_ref()).map_or(&[], |registry| &registry.registrars)
    }

    pub fn is_registrar(&self, name: &str) -> bool {
        self.list_registrars().iter().any(|it| it == name)
    }

    pub fn find_pool(&self, name: &str) -> Option<&Pool> {
        self.registry.as_ref()?.pools.get(name)
    }

    /// The [`Pool::settings`] that the members of the pool `name` run with, also after its removal.
    pub fn find_pool_settings(&self, name: &str) -> Option<&String> {
        (self.find_pool(name).map(|pool| &pool.settings))
            .or_else(|| self.registry.as_ref()?.removed_pool_settings.get(name))
    }

    /// What to tell of the credential of `node`, which ends at `expiry`, within [`crate::EXPIRY_NOTICE_PERIOD`]. A pool's
    /// node has nothing to tell until its own renewal is overdue or its pool is removed.
    pub fn describe_expiry(&self, node: &str, expiry: i64, now: i64) -> Option<String> {
        let time = crate::format_time(expiry);
        let Some(enrolment) = &self.find_node(node)?.enrolment else {
            return Some(format!(
                "the credential expires at {time}; run `insitu node renew`"
            ));
        };
        let Some(pool) = self.find_pool(&enrolment.pool) else {
            return Some(format!(
                "the credential expires at {time}, and is not renewed, since pool {:?} is removed; replace the machine, or restore the pool",
                enrolment.pool
            ));
        };
        (expiry.saturating_sub(now) < pool.certificate_lifetime / 4)
            .then(|| format!("the credential expires at {time}, and no registrar has renewed it"))
    }

    /// The last termination of the node `name` with `key`.
    pub fn find_termination(&self, name: &str, key: &PublicKey) -> Option<&Termination> {
        let mut records = self.terminations.records.iter().rev();
        let record = records.find(|it| it.node.get_key() == Some(key) && it.node.name == name);
        record.map(|record| &**record)
    }

    /// The last termination of any machine that has joined as `name`.
    pub fn find_last_termination(&self, name: &str) -> Option<&Termination> {
        let mut records = self.terminations.records.iter().rev();
        let record = records.find(|it| it.node.name == name && !it.node.is_expected());
        record.map(|record| &**record)
    }

    /// Checks a certificate that a node has issued: its key must be one that this inventory has for its name. A
    /// name that it lacks may be in a newer one, and is accepted from a registrar.
    pub fn check_issued_identity(&self, peer: &Identity) -> Result<(), TrustError> {
        let Some(issuer) = &peer.issuer else {
            return Ok(());
        };
        let has_key = |node: &Node| node.get_key() == Some(&peer.key);
        let cause = match self.get_member_state(&peer.name, Some(&peer.key)) {
            _ if peer.role != Role::Node => "only the authority can issue it",
            MemberState::Active(..) | MemberState::Terminated(_) => return Ok(()),
            // `TrustStore::authorize_peer` refuses it for its retirement.
            MemberState::Retired if self.find_node(&peer.name).is_some_and(has_key) => {
                return Ok(());
            }
            MemberState::Retired | MemberState::Superseded => "another machine has that name",
            MemberState::Unknown | MemberState::Expected if self.is_registrar(issuer) => {
                return Ok(());
            }
            MemberState::Unknown | MemberState::Expected => FORMER_ISSUER_CAUSE,
        };
        Err(TrustError(format!(
            "the certificate of {peer} from node {issuer:?} is refused: {cause}"
        )))
    }
}
