//! Lets a node answer only along its query's own tree. Every node has the signed query, so that alone proves nothing.
//!
//! | A call that | Needs |
//! | --- | --- |
//! | Is the query's first | A caller above this node in the usual tree, or else a permit of the query's key, or of the key of a gateway in this node's region |
//! | Has this node as a target | The token that the first call gave it, or for a pull the token derived from that |
//!
//! The coordinator derives each node's token from the query's secret. A token travels in its node's [`Target`], so a
//! relay learns only those of its own targets.

use super::{Refusal, Session};
use crate::fanout::Route;
use crate::resources::{Resources, find_node};
use bytes::Bytes;
use insitu_model::coverage::GapReason;
use insitu_protocol::{Call, Delegation, NodeIndex, Query, Target};
use insitu_trust::{
    PermitKey, QuerySecret, Token, derive_pull_token, verify_gateway_certificate, verify_permit,
};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::OnceLock;

/// What one node knows of a query's tokens.
#[derive(Default)]
pub(crate) struct Access {
    /// Present on the coordinator.
    secret: Option<QuerySecret>,
    permit_key: OnceLock<PermitKey>,
    /// Those that `permit_key` has signed. Each further substitute of a relay needs the same ones.
    permits: Mutex<BTreeMap<NodeIndex, Bytes>>,
    own_token: OnceLock<Token>,
    /// See [`Delegation::pull_tokens`].
    pull_tokens: OnceLock<Bytes>,
}

impl Access {
    pub fn new_coordinator(secret: QuerySecret, own_node: NodeIndex) -> Access {
        Access {
            own_token: secret.derive_token(own_node).into(),
            secret: Some(secret),
            ..Access::default()
        }
    }
}

/// Checks the first call of `query`, whose coordinator claims the index `coordinator`. `caller` is `None` if another
/// node has forwarded the call.
///
/// The usual tree is that of this node's own inventory, since the user has not signed the query's. If the two differ,
/// the refusal makes the root try another route, with a permit.
pub(crate) fn check_first_call(
    resources: &Resources,
    query: &Query,
    coordinator: NodeIndex,
    caller: Option<&str>,
    call: &Call,
) -> Result<(), Refusal> {
    let inventory = resources.verifier.get_inventory();
    let get_name = |node: NodeIndex| Some(inventory.nodes.get(node as usize)?.name.as_str());
    if get_name(coordinator) != Some(&query.coordinator) {
        let cause = "the coordinator differs from the signed one";
        return Err(Refusal::new(GapReason::Unauthorized, cause));
    }
    if caller == Some(&query.coordinator) {
        return Ok(());
    }
    let is_allowed = find_node(&inventory, &resources.config.node).is_some_and(|own_node| {
        let topology = resources.get_topology(&inventory, inventory.nodes.len());
        let is_flat = query.request.options.plan.flat_fan_out;
        let mut ancestors = topology
            .list_ancestors(coordinator, own_node, is_flat)
            .into_iter();
        let has_valid_permit = || {
            let delegation = call.delegation.as_ref()?;
            let (_, permit) = delegation
                .permits
                .iter()
                .find(|permit| permit.0 == own_node)?;
            if delegation.gateway_certificate.is_empty() {
                return Some(verify_permit(&query.permit_key, own_node, permit));
            }
            let (gateway, key) =
                verify_gateway_certificate(&query.permit_key, &delegation.gateway_certificate)?;
            get_name(gateway)?;
            Some(topology.share_region(gateway, own_node) && verify_permit(key, own_node, permit))
        };
        caller.is_some() && ancestors.any(|node| get_name(node) == caller)
            || has_valid_permit() == Some(true)
    });
    let cause = "the caller is not above this node in the query's tree, and has no permit";
    is_allowed
        .then_some(())
        .ok_or_else(|| Refusal::new(GapReason::Unreachable, cause))
}

impl Session {
    /// Checks the token of `call` if this node is a target. A first call must have passed [`check_first_call`].
    ///
    /// Other targets check their own tokens, so a later call needs none in order to be relayed.
    pub fn check_token(&self, call: &Call, is_pulled: bool) -> Result<(), GapReason> {
        let is_own = |target: &&Target| target.node == self.own_node;
        for target in call.targets.iter().filter(is_own) {
            if call.number == 0 {
                self.access.own_token.get_or_init(|| target.token);
            }
            // So far this node was only a relay, and has no snapshot.
            let token = *self.access.own_token.get().ok_or(GapReason::Unreachable)?;
            let derive_own_pull_token = || derive_pull_token(token, self.query.id, self.own_node);
            if are_equal(target.token, token) {
                let pull_tokens = call.delegation.as_ref().map(|it| &it.pull_tokens);
                if let Some(tokens) = pull_tokens.filter(|tokens| !tokens.is_empty()) {
                    self.access.pull_tokens.get_or_init(|| tokens.clone());
                }
            } else if !(is_pulled && are_equal(target.token, derive_own_pull_token())) {
                return Err(GapReason::Unauthorized);
            }
        }
        Ok(())
    }

    /// What an owner needs in order to pull from every node.
    pub fn build_owner_delegation(&self) -> Option<Delegation> {
        let secret = self.access.secret.as_ref()?;
        let derive_token = |node| derive_pull_token(secret.derive_token(node), self.query.id, node);
        let nodes = 0..self.start.parameters.node_count;
        let derive_tokens = || nodes.flat_map(derive_token).collect();
        Some(Delegation {
            pull_tokens: self.access.pull_tokens.get_or_init(derive_tokens).clone(),
            ..Delegation::default()
        })
    }

    /// Gives `call` what the callee at the end of `route` and its targets will check, and nothing more. Only the root of
    /// a tree adds tokens: a relay passes on those of its caller.
    pub fn add_credentials(&self, route: Route, call: &mut Call, is_root: bool) {
        let secret = self.access.secret.as_ref().filter(|_| is_root);
        if is_root {
            let pull_tokens = self.access.pull_tokens.get();
            let pull_tokens = pull_tokens.map_or(&[][..], |bytes| bytes.as_chunks().0);
            for target in &mut call.targets {
                target.token = match secret {
                    Some(secret) => secret.derive_token(target.node),
                    None => (pull_tokens.get(target.node as usize).copied()).unwrap_or_default(),
                };
            }
        }
        if call.number == 0 && (secret.is_some() || call.delegation.is_some()) {
            let received = call.delegation.take().unwrap_or_default();
            let delegation = self.delegate_first_call(route, call, secret, received);
            call.delegation =
                Some(delegation).filter(|it| !it.permits.is_empty() || !it.permit_key.is_empty());
        }
    }

    /// The permits for the nodes that `call` reaches on another path than the usual one.
    fn delegate_first_call(
        &self,
        route: Route,
        call: &Call,
        secret: Option<&QuerySecret>,
        received: Delegation,
    ) -> Delegation {
        let topology = self.get_topology();
        let is_flat = self.get_request().options.plan.flat_fan_out;
        let is_ancestor = |caller, node| {
            let root = self.start.parameters.coordinator;
            caller == root
                || topology
                    .list_ancestors(root, node, is_flat)
                    .contains(&caller)
        };
        let find_key = || match secret {
            Some(secret) => Some(
                self.access
                    .permit_key
                    .get_or_init(|| secret.derive_permit_key()),
            ),
            None => (received.permit_key.as_array()).map(|bytes| {
                self.access
                    .permit_key
                    .get_or_init(|| PermitKey::from_bytes(bytes))
            }),
        };
        let mut delegation = Delegation {
            gateway_certificate: received.gateway_certificate.clone(),
            ..Delegation::default()
        };
        let mut nodes = Vec::from_iter(call.targets.iter().map(|target| target.node));
        nodes.retain(|&node| node != route.node);
        let mut gateway_key = None;
        if call.is_regional && topology.has_relays(route.node, is_flat) {
            // The gateway chooses and hedges its relays itself.
            if let Some((key, certificate)) =
                find_key().map(|key| key.derive_gateway_key(route.node))
            {
                delegation.permit_key = Bytes::copy_from_slice(&key.to_bytes());
                delegation.gateway_certificate = certificate.into();
                gateway_key = Some(key);
            }
            nodes.clear();
        }
        // The targets of one call share a subtree, and so their ancestors.
        if nodes
            .first()
            .is_some_and(|&node| is_ancestor(route.node, node))
        {
            nodes.clear();
        }
        if route.forwarder.is_some() || !is_ancestor(self.own_node, route.node) {
            nodes.push(route.node);
        }
        let sign_permit = |key: &PermitKey, node| Bytes::copy_from_slice(&key.sign_permit(node));
        let find_permit = |node| match (&gateway_key, find_key()) {
            (Some(key), _) => Some((node, sign_permit(key, node))),
            (None, Some(key)) => {
                let mut permits = self.access.permits.lock();
                let permit = permits
                    .entry(node)
                    .or_insert_with(|| sign_permit(key, node));
                Some((node, permit.clone()))
            }
            (None, None) => received
                .permits
                .iter()
                .find(|permit| permit.0 == node)
                .cloned(),
        };
        delegation.permits = nodes.into_iter().filter_map(find_permit).collect();
        delegation
    }
}

/// Takes the same time wherever the tokens differ.
fn are_equal(first: Token, second: Token) -> bool {
    u64::from_ne_bytes(first) == u64::from_ne_bytes(second)
}
