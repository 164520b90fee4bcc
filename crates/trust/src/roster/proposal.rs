//! The signed evidence for each change of a roster, and the rules by which a registrar judges it.

use super::commit::{Change, hash_state};
use super::operation::{Draft, Operation};
use super::{Attestation, Ballot, Commit, NodeClaim, NodeFact, Roster, Vote};
use crate::signature::{
    PublicKey, Purpose, decode_value, parse_private_key, sign_value, verify_signature,
};
use crate::token::TokenGrant;
use crate::{
    Credential, Enrolment, JoinToken, MemberState, Node, OPERATOR_USER, SignedInventory, Signer,
    Termination, TrustError, request,
};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;

/// Starts the payload of an operator's signed request. No query starts with it.
const OPERATOR_PREFIX: &[u8] = b"\xffroster\0";
const MAX_NODE_COUNT: usize = 30_000;
/// Of a name or an address.
const MAX_TEXT_BYTES: usize = 300;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Proposal {
    /// A [`SignedInventory`].
    Charter(Vec<u8>),
    /// An [`Applicant`] that is signed with the key of the token's grant.
    Join { grant: Vec<u8>, applicant: Vec<u8> },
    /// An [`Applicant`] and the [`Node::admission_serial`] of its entry or its termination, signed with its own key.
    Update(Vec<u8>),
    /// A node's name, key, [`Node::admission_serial`] and time, signed with that key.
    Leave(Vec<u8>),
    /// A user's signed request with an [`OperatorAction`].
    Operator(Vec<u8>),
    /// A fact about a Node of a Kubernetes pool.
    Attested {
        claim: NodeClaim,
        attestations: Vec<Attestation>,
    },
    /// As the first of a batch: a terminated node can be retired, and a machine that has not joined never is by its absence.
    Level4Rules,
}

/// What a pool's node states about itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Applicant {
    pub name: String,
    pub address: String,
    pub key: PublicKey,
    pub log_range: LogRange,
}

/// What the gap of a node must span once it is gone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogRange {
    /// `None` if it is unknown.
    pub oldest: Option<i64>,
    /// See [`Enrolment::max_lead`].
    pub max_lead: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OperatorAction {
    /// Removes the `absent` nodes of `pool`, and expects the `unknown` machines.
    Reconcile {
        pool: String,
        absent: Vec<String>,
        unknown: Vec<String>,
    },
    /// Retires nodes of pools.
    Retire(Vec<String>),
}

/// The value that the registrars agree on for one serial number.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    /// The median of the registrars' clocks, as measured by the one that has first proposed it.
    pub time: i64,
    pub proposals: Vec<Proposal>,
}

/// What follows from a [`Batch`].
pub struct Decision {
    /// For each proposal, whether it holds afterwards.
    pub results: Vec<Result<(), TrustError>>,
    pub changes_registrars: bool,
    pub(super) change: Change,
    pub(super) state_hash: [u8; 32],
}

impl LogRange {
    pub fn from_node(node: &Node) -> LogRange {
        LogRange {
            oldest: node.oldest_log,
            max_lead: node.enrolment.as_ref().map_or(0, |it| it.max_lead),
        }
    }

    #[must_use]
    pub fn unite(self, other: LogRange) -> LogRange {
        LogRange {
            oldest: self.oldest.min(other.oldest),
            max_lead: self.max_lead.max(other.max_lead),
        }
    }
}

impl Proposal {
    pub fn build_join(applicant: &Applicant, token: &JoinToken) -> Result<Proposal, TrustError> {
        let key = parse_private_key(&token.credential.private_key)?;
        Ok(Proposal::Join {
            grant: token.get_signed_grant().to_vec(),
            applicant: sign_value(Purpose::Join, applicant, &key),
        })
    }

    /// `node` is the applicant's entry, or that of its termination. `max_node_count` is that of the token that it has joined with.
    pub fn build_update(
        applicant: &Applicant,
        node: &Node,
        max_node_count: Option<u32>,
        credential: &Credential,
    ) -> Result<Proposal, TrustError> {
        let key = parse_private_key(&credential.private_key)?;
        let value = (applicant, node.admission_serial, max_node_count);
        Ok(Proposal::Update(sign_value(Purpose::Update, &value, &key)))
    }

    pub fn build_leave(
        node: &Node,
        now: i64,
        credential: &Credential,
    ) -> Result<Proposal, TrustError> {
        let key = parse_private_key(&credential.private_key)?;
        let own_key = credential.identity.key;
        let value = (&node.name, own_key, node.admission_serial, now);
        Ok(Proposal::Leave(sign_value(Purpose::Leave, &value, &key)))
    }

    /// `action` applies only to what the roster with `serial` had, so a replay cannot remove a later node.
    pub fn build_operator_request(
        action: &OperatorAction,
        serial: u64,
        expiry: i64,
        signer: &dyn Signer,
    ) -> Proposal {
        let value = postcard::to_vec(&(action, serial)).expect("a Vec has a known length");
        Proposal::Operator(signer.sign_request(&[OPERATOR_PREFIX, &value].concat(), expiry))
    }

    /// The applicant of a join and its pool, if `roster` would admit it at `now`.
    pub fn check_join(
        &self,
        roster: &Roster,
        now: i64,
        credential: &Credential,
    ) -> Result<(Applicant, String), TrustError> {
        let create_draft = || Draft::new(Some(roster), now, credential);
        match self {
            Proposal::Join { grant, applicant } => {
                let (grant, applicant) = parse_join(grant, applicant, credential)?;
                create_draft().judge_join(&grant, &applicant)?;
                Ok((applicant, grant.pool))
            }
            Proposal::Attested {
                claim,
                attestations,
            } if let NodeFact::HasAgent(application) = &claim.fact => {
                let draft = create_draft();
                draft.verify_claim(claim, attestations)?;
                let (applicant, _) = draft.check_application(claim, application)?;
                Ok((applicant, claim.pool.clone()))
            }
            _ => Err(TrustError("a join token can only add a node".into())),
        }
    }
}

impl Batch {
    /// Judges the proposals as the change after `base`. The result depends on nothing else, so all registrars agree.
    pub fn decide(&self, base: Option<&Roster>, credential: &Credential) -> Decision {
        let mut draft = Draft::new(base, self.time, credential);
        draft.has_level_4_rules = self.proposals.first() == Some(&Proposal::Level4Rules);
        let mut operations = Vec::new();
        let mut judge = |proposal| {
            for operation in draft.judge_proposal(proposal)? {
                draft.apply_operation(&operation)?;
                operations.push(operation);
            }
            Ok(())
        };
        let results = Vec::from_iter(self.proposals.iter().map(&mut judge));
        Decision {
            results,
            changes_registrars: base.is_some_and(|base| {
                base.inventory.list_registrars() != draft.inventory.list_registrars()
            }),
            state_hash: hash_state(&draft.inventory, draft.charter.as_deref()),
            change: Change {
                serial: draft.inventory.serial,
                time: self.time,
                operations,
            },
        }
    }
}

impl Decision {
    pub fn is_empty(&self) -> bool {
        self.change.operations.is_empty()
    }

    pub fn sign_vote(&self, ballot: Ballot, credential: &Credential) -> Result<Vote, TrustError> {
        Vote::sign(self, ballot, credential)
    }

    pub fn into_commit(self, ballot: Ballot, votes: Vec<Vote>) -> Commit {
        Commit::new(self, ballot, votes)
    }
}

fn parse_join(
    grant: &[u8],
    applicant: &[u8],
    credential: &Credential,
) -> Result<(TokenGrant, Applicant), TrustError> {
    let grant = TokenGrant::parse(grant, &credential.authority_key)?;
    verify_signature(Purpose::Join, applicant, &grant.key)?;
    Ok((grant, decode_value(Purpose::Join, applicant)?))
}

pub(super) fn refuse<T>(cause: String) -> Result<T, TrustError> {
    Err(TrustError(cause))
}

/// A name appears in filters, results and terminals, and an address in messages.
pub(super) fn check_text(kind: &str, text: &str) -> Result<(), TrustError> {
    let is_valid = (1..=MAX_TEXT_BYTES).contains(&text.len()) && !text.contains(char::is_control);
    match is_valid {
        true => Ok(()),
        false => refuse(format!(
            "a node's {kind} has 1 to {MAX_TEXT_BYTES} bytes, and no control character"
        )),
    }
}

impl Draft<'_> {
    /// The operations that make `proposal` hold. There are none if it holds already.
    pub(super) fn judge_proposal(&self, proposal: &Proposal) -> Result<Vec<Operation>, TrustError> {
        let operation = match proposal {
            Proposal::Charter(bytes) => self.judge_charter(bytes)?,
            Proposal::Level4Rules => None,
            _ if self.charter.is_none() => return refuse("the fleet has no roster yet".into()),
            Proposal::Join { grant, applicant } => {
                let (grant, applicant) = parse_join(grant, applicant, self.credential)?;
                // A delayed or replayed join must not bring a node back. Its return names its termination.
                if (self
                    .inventory
                    .find_termination(&applicant.name, &applicant.key))
                .is_some()
                {
                    return refuse(format!(
                        "node {:?} was terminated after this request",
                        applicant.name
                    ));
                }
                self.judge_join(&grant, &applicant)?
            }
            Proposal::Update(signed) => self.judge_update(signed)?,
            Proposal::Leave(signed) => self.judge_leave(signed)?,
            Proposal::Operator(signed) => return self.judge_operator_request(signed),
            Proposal::Attested {
                claim,
                attestations,
            } => {
                self.verify_claim(claim, attestations)?;
                return self.judge_claim(claim);
            }
        };
        Ok(Vec::from_iter(operation))
    }

    pub(super) fn find_node(&self, name: &str) -> Option<(u32, &Node)> {
        let index = self.inventory.find_index(name)?;
        Some((index as u32, &self.inventory.nodes[index])).filter(|it| !it.1.is_vacant())
    }

    fn judge_charter(&self, bytes: &[u8]) -> Result<Option<Operation>, TrustError> {
        let charter = SignedInventory::parse(bytes, self.credential)?;
        let serial = charter.inventory.serial;
        match &self.charter {
            Some(current) if current.includes(&charter) => Ok(None),
            Some(current) if !charter.includes(current) => refuse(format!(
                "inventory {serial} conflicts with the registrars' inventory {}; run `insitu node pull`",
                current.inventory.serial
            )),
            _ if charter.inventory.registry.is_none() => {
                refuse(format!("inventory {serial} has no registrars"))
            }
            _ => Ok(Some(Operation::AdoptCharter(bytes.to_vec()))),
        }
    }

    fn judge_join(
        &self,
        grant: &TokenGrant,
        applicant: &Applicant,
    ) -> Result<Option<Operation>, TrustError> {
        let (name, pool) = (&applicant.name, &grant.pool);
        grant.check_expiry(self.time)?;
        if self.inventory.find_pool(pool).is_none() {
            return refuse(format!(
                "the registrars know no pool {pool:?}; run `insitu node publish`"
            ));
        }
        self.refuse_kubernetes_pool(pool)?;
        match self.find_node(name) {
            Some((_, node)) if node.retired.is_some() => {
                return refuse(format!(
                    "node {name:?} is retired, and its name cannot be used again"
                ));
            }
            Some((_, node)) if node.get_key() == Some(&applicant.key) => return Ok(None),
            Some((_, node)) if !node.is_expected() || !is_in_pool(node, pool) => {
                return refuse(format!(
                    "node {name:?} exists, and is not terminated; choose another name or, if its earlier machine is gone, run `insitu node reconcile` once with a list that lacks the name"
                ));
            }
            _ => {}
        }
        let token_id = grant.get_id();
        self.check_token_limit(pool, token_id, grant.max_node_count)?;
        let enrolment = Enrolment {
            pool: pool.clone(),
            token_id,
            ..Enrolment::default()
        };
        self.build_admission(applicant, enrolment).map(Some)
    }

    /// Fails unless the token has room for another node.
    pub(super) fn check_token_limit(
        &self,
        pool: &str,
        token_id: u64,
        max_node_count: Option<u32>,
    ) -> Result<(), TrustError> {
        let enrolments = (self.inventory.list_active_nodes()).flat_map(|node| &node.enrolment);
        let node_count = enrolments.filter(|it| it.token_id == token_id).count();
        match max_node_count.is_some_and(|limit| node_count >= limit as usize) {
            true => refuse(format!(
                "the join token of pool {pool:?} is at its limit of {node_count} nodes"
            )),
            false => Ok(()),
        }
    }

    /// Only an attested claim admits a node to such a pool.
    fn refuse_kubernetes_pool(&self, pool: &str) -> Result<(), TrustError> {
        match (self.inventory.find_pool(pool)).is_some_and(|it| it.kubernetes.is_some()) {
            true => refuse(format!(
                "pool {pool:?} has a `service_account`, so its agents need --service-account-token-file"
            )),
            false => Ok(()),
        }
    }

    /// `enrolment` gets the key and the lead of `applicant`.
    pub(super) fn build_admission(
        &self,
        applicant: &Applicant,
        enrolment: Enrolment,
    ) -> Result<Operation, TrustError> {
        check_text("name", &applicant.name)?;
        check_text("address", &applicant.address)?;
        self.check_capacity(1)?;
        Ok(Operation::Admit {
            name: applicant.name.clone(),
            address: applicant.address.clone(),
            enrolment: Enrolment {
                key: Some(applicant.key),
                max_lead: applicant.log_range.max_lead,
                ..enrolment
            },
            oldest_log: applicant.log_range.oldest,
        })
    }

    pub(super) fn check_capacity(&self, added_count: usize) -> Result<(), TrustError> {
        let nodes = self.inventory.nodes.iter();
        match nodes.filter(|node| !node.is_vacant()).count() + added_count <= MAX_NODE_COUNT {
            true => Ok(()),
            false => refuse(format!("a fleet has at most {MAX_NODE_COUNT} nodes")),
        }
    }

    /// Widens the log range of a member, or lets a terminated node return.
    fn judge_update(&self, signed: &[u8]) -> Result<Option<Operation>, TrustError> {
        let (applicant, serial): (Applicant, u64) = decode_value(Purpose::Update, signed)?;
        verify_signature(Purpose::Update, signed, &applicant.key)?;
        let name = &applicant.name;
        match self.inventory.get_member_state(name, Some(&applicant.key)) {
            MemberState::Retired => refuse(format!("node {name:?} is retired")),
            MemberState::Superseded => {
                refuse(format!("another machine has taken the name {name:?}"))
            }
            // A copy of a machine's disk would otherwise take the original's place unnoticed.
            MemberState::Active(_, node) if node.address != applicant.address => refuse(format!(
                "node {name:?} is a member at {}; to move it, run `insitu node leave` first, and for a copy of its disk, empty the state directory",
                node.address
            )),
            MemberState::Active(index, node) => {
                let known = LogRange::from_node(node);
                let range = known.unite(applicant.log_range);
                Ok((range != known).then_some(Operation::SetLogRange { index, range }))
            }
            MemberState::Terminated(Termination { node, .. })
                if node.admission_serial == serial
                    && let Some(enrolment) = &node.enrolment =>
            {
                self.refuse_kubernetes_pool(&enrolment.pool)?;
                let applicant = Applicant {
                    log_range: LogRange::from_node(node).unite(applicant.log_range),
                    ..applicant
                };
                (self.build_admission(&applicant, Enrolment::clone(enrolment))).map(Some)
            }
            MemberState::Terminated(_) | MemberState::Unknown | MemberState::Expected => {
                refuse(format!("node {name:?} needs a join token"))
            }
        }
    }

    fn judge_leave(&self, signed: &[u8]) -> Result<Option<Operation>, TrustError> {
        let (name, key, serial, time): (String, PublicKey, u64, i64) =
            decode_value(Purpose::Leave, signed)?;
        verify_signature(Purpose::Leave, signed, &key)?;
        match self.inventory.get_member_state(&name, Some(&key)) {
            MemberState::Active(index, node) if node.admission_serial == serial => {
                Ok(Some(self.build_removal(index, time, true)))
            }
            MemberState::Active(..) => {
                refuse(format!("node {name:?} has joined again since it left"))
            }
            MemberState::Unknown
            | MemberState::Expected
            | MemberState::Terminated(_)
            | MemberState::Retired
            | MemberState::Superseded => Ok(None),
        }
    }

    /// The node's gap ends at `time` or now, whichever is later, and includes its lines that are dated ahead.
    pub(super) fn build_removal(&self, index: u32, time: i64, has_left: bool) -> Operation {
        let node = &self.inventory.nodes[index as usize];
        let end = self.compute_end(node, time);
        let pool = (node.enrolment.as_ref()).and_then(|it| self.inventory.find_pool(&it.pool));
        match pool.is_some_and(|pool| pool.is_ephemeral)
            || (self.has_level_4_rules && node.is_expected())
        {
            true => Operation::Terminate {
                index,
                end,
                has_left,
            },
            false => Operation::Retire { index, end },
        }
    }

    fn compute_end(&self, node: &Node, time: i64) -> i64 {
        (time.max(self.time)).saturating_add(LogRange::from_node(node).max_lead.max(0))
    }

    /// Gives each of `names` that was terminated up to roster `serial` its entry back, and retires that.
    fn retire_terminated_nodes(
        &self,
        names: &[String],
        serial: u64,
    ) -> Result<Vec<Operation>, TrustError> {
        let (mut draft, mut operations) = (self.clone(), Vec::new());
        for name in names {
            let record = self.inventory.find_last_termination(name);
            let Some(record @ Termination { node, .. }) = record
                .filter(|it| it.node.admission_serial <= serial && draft.find_node(name).is_none())
            else {
                continue;
            };
            let admission = Operation::Admit {
                name: name.clone(),
                address: node.address.clone(),
                enrolment: node.enrolment.as_deref().cloned().unwrap_or_default(),
                oldest_log: node.oldest_log,
            };
            draft.apply_operation(&admission)?;
            let (index, _) = draft.find_node(name).expect("it has just been admitted");
            let end = record.get_gap_end().unwrap_or(self.time);
            operations.extend([admission, Operation::Retire { index, end }]);
        }
        Ok(operations)
    }

    fn judge_operator_request(&self, signed: &[u8]) -> Result<Vec<Operation>, TrustError> {
        let charter = self.charter.as_ref().expect("the caller has checked it");
        let request =
            request::verify_request(signed, &charter.revocations, self.time, |purpose, grant| {
                verify_signature(purpose, grant, &self.credential.authority_key)
            })?;
        let payload = request.payload.strip_prefix(OPERATOR_PREFIX);
        let Some((action, serial)) = payload.and_then(|it| postcard::from_bytes(it).ok()) else {
            return refuse("the request is not for the registrars".into());
        };
        let user = &request.user;
        let select_nodes = |names: &[String]| {
            let names: HashSet<&String> = names.iter().collect();
            let nodes = (0..).zip(&self.inventory.nodes);
            Vec::from_iter(nodes.filter(|(_, node): &(u32, &Node)| {
                names.contains(&node.name)
                    && node.enrolment.is_some()
                    && node.retired.is_none()
                    && node.admission_serial <= serial
            }))
        };
        let (pool, absent, unknown) = match action {
            OperatorAction::Retire(names) if user == OPERATOR_USER => {
                let retire = |(index, node)| Operation::Retire {
                    index,
                    end: self.compute_end(node, self.time),
                };
                let mut operations = Vec::from_iter(select_nodes(&names).into_iter().map(retire));
                if self.has_level_4_rules {
                    operations.extend(self.retire_terminated_nodes(&names, serial)?);
                }
                return Ok(operations);
            }
            OperatorAction::Retire(_) => {
                return refuse("only the authority can retire a node".into());
            }
            OperatorAction::Reconcile {
                pool,
                absent,
                unknown,
            } => (pool, absent, unknown),
        };
        let Some(settings) = self.inventory.find_pool(&pool) else {
            return refuse(format!("the registrars know no pool {pool:?}"));
        };
        if request.groups.is_some() || !settings.operators.contains(user) {
            return refuse(format!(
                "user {user:?} is not an operator of pool {pool:?}: that needs a name in its `operators` {:?}, and no limit to groups",
                settings.operators
            ));
        }
        let absent = select_nodes(&absent).into_iter();
        let absent = absent.filter(|(_, node)| is_in_pool(node, &pool));
        let mut operations =
            Vec::from_iter(absent.map(|(index, _)| self.build_removal(index, self.time, false)));
        let records = self.inventory.terminations.records.iter();
        let recent_departures =
            (records.map(|it| &it.node)).filter(|it| it.admission_serial > serial);
        let known_nodes = self.inventory.nodes.iter().chain(recent_departures);
        let mut known_names: HashSet<&String> = known_nodes.map(|node| &node.name).collect();
        self.check_capacity(unknown.len())?;
        for name in unknown.iter().filter(|name| known_names.insert(name)) {
            check_text("name", name)?;
            operations.push(Operation::Admit {
                name: name.clone(),
                address: String::new(),
                enrolment: Enrolment {
                    pool: pool.clone(),
                    ..Enrolment::default()
                },
                oldest_log: None,
            });
        }
        Ok(operations)
    }
}

pub(super) fn is_in_pool(node: &Node, pool: &str) -> bool {
    (node.enrolment.as_ref()).is_some_and(|enrolment| enrolment.pool == pool)
}
