//! One node's state for one query, which all of the node's roles in that query share.

pub(crate) mod access;
mod bundle_pulls;
mod bundle_state;
pub(crate) mod table;

use crate::fanout::{Topology, Tree};
use crate::leaf::Leaf;
use crate::resources::{Resources, find_node};
use access::Access;
use bundle_state::BundlePulls;
use insitu_memory::{Purpose, Rank, Reservation};
use insitu_model::coverage::GapReason;
use insitu_model::request::Request;
use insitu_protocol::runtime::{JobKind, to_duration};
use insitu_protocol::statement::Statement;
use insitu_protocol::timeouts::MIN_STALL_TIMEOUT;
use insitu_protocol::{End, NodeIndex, Query, Start, decode, describe_outdated_agent};
use insitu_query::Micros;
use insitu_trust::{Delegated, Inventory, Node};
use parking_lot::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use table::{Attachment, Sessions};
use tokio_util::sync::CancellationToken;

pub(crate) struct Session {
    pub resources: Arc<Resources>,
    pub sessions: Arc<Sessions>,
    pub user: String,
    delegated: Option<Delegated>,
    pub query: Query,
    /// Of the user's signature.
    pub expiry: Micros,
    /// What this node sends to its callees, so `clock_offset` is this node's.
    pub start: Start,
    pub inventory: Arc<Inventory>,
    pub own_node: NodeIndex,
    pub stall_timeout: Duration,
    pub leaf: Arc<Leaf>,
    /// Present on the coordinator. Cancelling it ends the query with what is covered so far.
    pub interrupt: Option<CancellationToken>,
    pub(super) access: Access,
    pub ended: CancellationToken,
    /// Set when the query ends.
    pub end: OnceLock<End>,
    /// The links that this node has opened as a relay. Only its callers' links keep them, so that two relays cannot keep
    /// each other's sessions.
    relay_tree: Mutex<Weak<Tree>>,
    pub bundle_pulls: BundlePulls,
    /// Of the replies that count towards the send rate.
    pub sent_bytes: AtomicU64,
    /// Set on a coordinator that has offered its relays to the client.
    pub delivery_key: OnceLock<u64>,
    /// See [`Session::wait_until_recorded`].
    record_number: OnceLock<u64>,
}

/// Why a node does not take part in a query.
pub(crate) struct Refusal {
    pub reason: GapReason,
    pub cause: String,
}

impl Refusal {
    pub fn new(reason: GapReason, cause: impl ToString) -> Refusal {
        Refusal {
            reason,
            cause: cause.to_string(),
        }
    }
}

pub(crate) struct VerifiedQuery {
    pub user: String,
    pub delegated: Option<Delegated>,
    pub query: Query,
    pub expiry: Micros,
    pub statement: Statement,
}

impl VerifiedQuery {
    pub fn verify(resources: &Resources, signed_query: &[u8]) -> Result<VerifiedQuery, Refusal> {
        let verified = resources
            .verifier
            .verify_request(signed_query, resources.runtime.get_time());
        let verified = verified.map_err(|error| Refusal::new(GapReason::Unauthorized, error))?;
        let query: Query =
            decode(&verified.payload).map_err(|error| Refusal::new(GapReason::Version, error))?;
        let level = resources.config.feature_level;
        if query.required_level > level {
            let cause = describe_outdated_agent(level, query.required_level);
            return Err(Refusal::new(GapReason::Version, cause));
        }
        if !query.checks_lines {
            let cause = "this client is older than 0.3.0; upgrade it";
            return Err(Refusal::new(GapReason::Version, cause));
        }
        let mut statement = Statement::parse(&query.request)
            .map_err(|error| Refusal::new(GapReason::Version, error))?;
        statement.groups = verified.groups;
        Ok(VerifiedQuery {
            user: verified.user,
            delegated: verified.delegated,
            query,
            expiry: verified.expiry,
            statement,
        })
    }
}

impl Session {
    pub fn open(
        resources: &Arc<Resources>,
        sessions: &Arc<Sessions>,
        VerifiedQuery {
            user,
            delegated,
            query,
            expiry,
            statement,
        }: VerifiedQuery,
        start: Start,
        interrupt: Option<CancellationToken>,
        access: Access,
    ) -> Result<Attachment, Refusal> {
        let parameters = start.parameters;
        let pin_own_node = |inventory: Arc<Inventory>| {
            let own_node = find_node(&inventory, &resources.config.node)?;
            let node_count = parameters.node_count;
            (own_node < node_count && node_count as usize <= inventory.nodes.len())
                .then_some((inventory, own_node))
        };
        let inventory = resources.membership.pin_inventory(parameters.inventory);
        let (inventory, own_node) = inventory.and_then(pin_own_node).ok_or_else(|| {
            Refusal::new(
                GapReason::Inventory,
                "this node lacks the query's inventory, or is not in it",
            )
        })?;
        let session = Arc::new(Session {
            resources: resources.clone(),
            sessions: sessions.clone(),
            leaf: Arc::new(Leaf::new(
                resources,
                own_node,
                &query,
                statement,
                start.clone(),
                &user,
            )),
            stall_timeout: to_duration(parameters.stall_timeout).max(MIN_STALL_TIMEOUT),
            ended: CancellationToken::new(),
            end: OnceLock::new(),
            sent_bytes: AtomicU64::new(0),
            delivery_key: OnceLock::new(),
            record_number: OnceLock::new(),
            relay_tree: Mutex::default(),
            bundle_pulls: BundlePulls::default(),
            user,
            delegated,
            query,
            expiry,
            start,
            inventory,
            own_node,
            interrupt,
            access,
        });
        let attachment = sessions.insert(&session);
        let attachment = attachment.map_err(|reason| {
            Refusal::new(reason, match reason {
                GapReason::Overloaded => "overloaded: too many queries or exports are open; `insitu queries` lists them",
                _ => "this query has already ended",
            })
        })?;
        if Arc::ptr_eq(&attachment.session, &session) {
            // It wakes the log's thread, which can wait until the first call is under way.
            resources.spawn(async move { session.write_audit_event() });
        }
        Ok(attachment)
    }

    fn write_audit_event(&self) {
        let window = self.get_request().window;
        let delegated = self.delegated.as_ref();
        let groups = self.leaf.statement.groups.as_ref();
        let groups = delegated.map(|_| groups.map_or("*".into(), |groups| groups.join(",")));
        // The target of an event must be a constant.
        macro_rules! write_event {
            ($target:literal) => {
                tracing::info!(
                    target: $target,
                    user = self.user,
                    name = delegated.map(|delegated| &delegated.display_name),
                    groups,
                    via = delegated.map(|delegated| &delegated.via),
                    query_id = format_args!("{:016x}", self.query.id),
                    text = insitu_protocol::statement::describe_request(self.get_request()),
                    options = Some(insitu_protocol::statement::describe_options(self.get_request())).filter(|text| !text.is_empty()),
                    since = window.since,
                    until = window.until,
                    is_coordinator = self.interrupt.is_some(),
                    "query"
                )
            };
        }
        match self.get_request().options.is_scheduled {
            true => write_event!("audit::rules"),
            false => write_event!("audit"),
        }
    }

    /// Records the query as served, which must precede this node's first reply.
    pub async fn wait_until_recorded(&self) {
        let served = &self.resources.served_queries;
        let enqueue = || served.enqueue_query(&self.user, (self.expiry, self.query.id));
        served
            .wait_until_written(*self.record_number.get_or_init(enqueue))
            .await;
    }

    /// The user whose credential the client has.
    pub fn get_signer(&self) -> &str {
        (self.delegated.as_ref()).map_or(&self.user, |delegated| &delegated.via)
    }

    pub fn get_request(&self) -> &Request {
        &self.query.request
    }

    /// The nodes of the inventory that the coordinator pinned.
    pub fn get_nodes(&self) -> &[Node] {
        &self.inventory.nodes[..self.start.parameters.node_count as usize]
    }

    pub fn get_topology(&self) -> Arc<Topology> {
        self.resources
            .get_topology(&self.inventory, self.get_nodes().len())
    }

    /// Whether this node is in another region than the coordinator.
    pub fn is_far_from_coordinator(&self) -> bool {
        let parameters = self.start.parameters;
        parameters.coordinator < parameters.node_count
            && !self
                .get_topology()
                .share_region(self.own_node, parameters.coordinator)
    }

    pub fn get_rank(&self) -> Rank {
        let parameters = self.start.parameters;
        Rank {
            user_share: parameters.user_share,
            started: parameters.started,
            query_id: self.query.id,
        }
    }

    pub async fn reserve_memory(&self, byte_count: u64) -> Result<Reservation, GapReason> {
        let budget = self.resources.get_budget(Purpose::Join);
        Ok(budget.reserve(self.get_rank(), byte_count).await?)
    }

    pub fn get_relay_tree(self: &Arc<Self>) -> Arc<Tree> {
        let mut relay_tree = self.relay_tree.lock();
        let is_flat = self.get_request().options.plan.flat_fan_out;
        let tree = relay_tree
            .upgrade()
            .unwrap_or_else(|| Tree::new_relay(self.clone(), is_flat));
        *relay_tree = Arc::downgrade(&tree);
        tree
    }

    /// Stops this node's work. Each link of the session passes `end` on when it is dropped.
    pub fn finish(&self, mut end: End) {
        if self.interrupt.is_some() {
            self.resources
                .peers
                .separate_announced_nodes(&mut end, self.stall_timeout);
        }
        let mut is_first = false;
        let end = self.end.get_or_init(|| {
            is_first = true;
            end
        });
        if is_first {
            self.resources.peers.record_end(end, self.stall_timeout);
            self.leaf.work.is_cancelled.store(true, Relaxed);
            self.sessions.mark_used(self);
            self.sessions.remove(self.query.id, true);
            self.ended.cancel();
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.leaf.work.is_cancelled.store(true, Relaxed);
        self.sessions.remove(self.query.id, false);
        // Closing the snapshot's files can block like any other access to the disk.
        let leaf = self.leaf.clone();
        self.resources.runtime.spawn_blocking(
            JobKind::Store(leaf.work.clone()),
            Box::new(move || leaf.close_snapshot()),
        );
    }
}
