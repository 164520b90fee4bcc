//! The changes of a roster, which every agent applies in the same way.

use super::{FIRST_ROSTER_SERIAL, LogRange, Roster};
use crate::{
    Credential, Enrolment, Inventory, Node, SignedInventory, Termination, Terminations, TrustError,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// How long a slot stays vacant, in microseconds, so that the queries that know its last node have ended.
const SLOT_QUARANTINE: i64 = 60_000_000;
/// Beyond this many, the oldest records expire early.
const MAX_TERMINATION_COUNT: usize = 30_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Operation {
    AdoptCharter(Vec<u8>),
    /// Adds a node of a pool, or an expected machine. It takes the place of an expected machine with its name.
    Admit {
        name: String,
        address: String,
        enrolment: Enrolment,
        oldest_log: Option<i64>,
    },
    SetLogRange {
        index: u32,
        range: LogRange,
    },
    Terminate {
        index: u32,
        end: i64,
        has_left: bool,
    },
    Retire {
        index: u32,
        end: i64,
    },
}

/// A roster while one change is applied to it.
#[derive(Clone)]
pub(super) struct Draft<'a> {
    pub inventory: Inventory,
    /// `None` before the first change.
    pub charter: Option<Arc<SignedInventory>>,
    pub time: i64,
    pub credential: &'a Credential,
    /// See [`super::Proposal::Level4Rules`].
    pub has_level_4_rules: bool,
    /// The slots that were free at the start of this change, once an admission has needed them.
    free_slots: Option<Vec<usize>>,
}

impl<'a> Draft<'a> {
    /// The successor of `base`, at `time`.
    pub fn new(base: Option<&Roster>, time: i64, credential: &'a Credential) -> Draft<'a> {
        let mut draft = Draft::from_roster(base.cloned(), credential);
        draft.start_change(time);
        draft
    }

    /// Copies the nodes of `roster` only if it shares them.
    pub fn from_roster(roster: Option<Roster>, credential: &'a Credential) -> Draft<'a> {
        let (inventory, charter) = roster.map(|it| (it.inventory, it.charter)).unzip();
        Draft {
            inventory: inventory.map(Arc::unwrap_or_clone).unwrap_or_default(),
            charter,
            time: 0,
            has_level_4_rules: false,
            free_slots: None,
            credential,
        }
    }

    pub fn start_change(&mut self, time: i64) {
        (self.time, self.free_slots) = (time, None);
        self.inventory.serial = (self.inventory.serial + 1).max(FIRST_ROSTER_SERIAL);
        self.expire_terminations();
    }

    pub fn apply_operation(&mut self, operation: &Operation) -> Result<(), TrustError> {
        match *operation {
            Operation::AdoptCharter(ref bytes) => {
                self.adopt_charter(SignedInventory::parse(bytes, self.credential)?);
            }
            Operation::Admit {
                ref name,
                ref address,
                ref enrolment,
                oldest_log,
            } => {
                let pool = self.inventory.find_pool(&enrolment.pool);
                self.admit_node(Node {
                    name: name.clone(),
                    address: address.clone(),
                    labels: pool.map(|pool| pool.labels.clone()).unwrap_or_default(),
                    oldest_log,
                    enrolled: Some(self.time),
                    admission_serial: self.inventory.serial,
                    enrolment: Some(Arc::new(enrolment.clone())),
                    ..Node::default()
                });
            }
            Operation::SetLogRange { index, range } => {
                let node = self.get_node(index)?;
                node.oldest_log = range.oldest;
                if let Some(enrolment) = &mut node.enrolment {
                    Arc::make_mut(enrolment).max_lead = range.max_lead;
                }
            }
            Operation::Terminate {
                index,
                end,
                has_left,
            } => {
                self.get_node(index)?;
                self.terminate_node(index as usize, end, has_left);
            }
            Operation::Retire { index, end } => {
                let serial = self.inventory.serial;
                let node = self.get_node(index)?;
                (node.retired, node.admission_serial) = (Some(end), serial);
            }
        }
        Ok(())
    }

    fn get_node(&mut self, index: u32) -> Result<&mut Node, TrustError> {
        let node = self.inventory.nodes.get_mut(index as usize);
        node.ok_or_else(|| TrustError(format!("the roster has no node with index {index}")))
    }

    /// A slot keeps its region, so that no other node moves in that region's grid.
    fn admit_node(&mut self, node: Node) {
        let inventory = &mut self.inventory;
        if let Some(key) = node.get_key()
            && inventory.find_termination(&node.name, key).is_some()
        {
            let records = &mut Arc::make_mut(&mut inventory.terminations).records;
            records.retain(|it| it.node.name != node.name || it.node.get_key() != Some(key));
        }
        let is_free = |slot: &Node| {
            slot.is_vacant() && slot.retired <= Some(self.time.saturating_sub(SLOT_QUARANTINE))
        };
        let index = inventory.find_index(&node.name).or_else(|| {
            let slots = &inventory.nodes;
            let list_free = || {
                (0..slots.len())
                    .filter(|&index| is_free(&slots[index]))
                    .collect()
            };
            let free_slots = self.free_slots.get_or_insert_with(list_free);
            let has_region =
                |&index: &usize| slots[index].labels.get("region") == node.labels.get("region");
            Some(free_slots.remove(free_slots.iter().position(has_region)?))
        });
        inventory.put_node(index, node);
    }

    fn terminate_node(&mut self, index: usize, end: i64, has_left: bool) {
        let vacancy = Node {
            labels: self.inventory.nodes[index].labels.clone(),
            retired: Some(self.time),
            ..Node::default()
        };
        let node = Node {
            retired: Some(end),
            admission_serial: self.inventory.serial,
            ..self
                .inventory
                .put_node(Some(index), vacancy)
                .unwrap_or_default()
        };
        let records = &mut Arc::make_mut(&mut self.inventory.terminations).records;
        records.push(Arc::new(Termination { node, has_left }));
    }

    fn expire_terminations(&mut self) {
        let inventory = &self.inventory;
        let records = &inventory.terminations.records;
        let excess_count = records.len().saturating_sub(MAX_TERMINATION_COUNT);
        let is_expired = |&(index, record): &(usize, &Arc<Termination>)| {
            let enrolment = record.node.enrolment.as_ref();
            let pool = enrolment.and_then(|enrolment| inventory.find_pool(&enrolment.pool));
            let retention = pool.map_or(0, |pool| pool.retention);
            index < excess_count || record.node.retired < Some(self.time.saturating_sub(retention))
        };
        let pools = inventory.registry.iter().flat_map(|it| it.pools.values());
        let min_retention = pools.map(|pool| pool.retention).min().unwrap_or(0);
        // Records are in the order of their changes, so usually the first shows that none is due.
        let may_be_due = |record: &Arc<Termination>| {
            record.node.retired < Some(self.time.saturating_sub(min_retention))
        };
        if excess_count == 0 && !records.first().is_some_and(may_be_due) {
            return;
        }
        let (expired, kept): (Vec<_>, Vec<_>) = records.iter().enumerate().partition(is_expired);
        let ends = expired.iter().map(|(_, record)| record.node.retired);
        self.inventory.terminations = Arc::new(Terminations {
            horizon: ends.fold(inventory.terminations.horizon, Option::max),
            records: kept.into_iter().map(|(_, it)| it.clone()).collect(),
        });
    }

    fn adopt_charter(&mut self, charter: SignedInventory) {
        self.inventory.fingerprint_seed = charter.inventory.fingerprint_seed;
        self.inventory.registry = charter.inventory.registry.clone();
        for node in &charter.inventory.nodes {
            let mut node = Node {
                is_pending: false,
                admission_serial: self.inventory.serial,
                ..node.clone()
            };
            match self.inventory.find_index(&node.name) {
                Some(index) if self.inventory.nodes[index].enrolment.is_none() => {
                    node.admission_serial = self.inventory.nodes[index].admission_serial;
                    self.inventory.nodes[index] = node;
                }
                // The name was taken after the operator's command had checked it. The authority prevails.
                Some(index) => {
                    self.terminate_node(index, self.time, false);
                    self.inventory.put_node(None, node);
                }
                None => _ = self.inventory.put_node(None, node),
            }
        }
        for node in &mut self.inventory.nodes {
            let enrolment = node.enrolment.as_ref().filter(|_| node.retired.is_none());
            if let Some(pool) = enrolment.and_then(|it| charter.inventory.find_pool(&it.pool)) {
                node.labels.clone_from(&pool.labels);
            }
        }
        self.charter = Some(Arc::new(charter));
    }
}
