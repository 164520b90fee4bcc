//! The two signed forms of a roster: a [`Commit`] is one change, and a snapshot is the whole state after one.
//!
//! A registrar's vote covers both the change and the hash of the state after it. So an agent applies a change without
//! hashing its state, and can give others a snapshot without a registrar's help.

use super::operation::{Draft, Operation};
use super::{Decision, FIRST_ROSTER_SERIAL, Roster};
use crate::files::parse_file;
use crate::signature::{Purpose, parse_private_key, sign_value, verify_signature};
use crate::{
    Credential, Enrolment, Identity, Inventory, NameIndex, Node, SignedInventory, Termination,
    Terminations, TrustError, count_majority,
};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

/// The first byte of a snapshot and of a list of commits. That of a charter is 1.
const SNAPSHOT_FORMAT: u8 = 2;
const COMMITS_FORMAT: u8 = 3;
const MAX_KNOWN_VOTERS: usize = 16;

/// The certificates of earlier votes, whose signatures were checked. That halves the cost of a change.
#[derive(Clone, Default)]
pub(super) struct KnownVoters(BTreeMap<Vec<u8>, Identity>);

/// Orders the attempts to agree on one change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub number: u64,
    /// Random, so that no two attempts are equal.
    pub nonce: u64,
}

/// One registrar's signature on a [`Header`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote {
    certificate: Vec<u8>,
    signature: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Change {
    pub serial: u64,
    pub time: i64,
    pub operations: Vec<Operation>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Header {
    serial: u64,
    ballot: Ballot,
    change_hash: [u8; 32],
    state_hash: [u8; 32],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Endorsement {
    header: Header,
    votes: Vec<Vote>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    change: Change,
    endorsement: Endorsement,
}

/// What an agent sends to one with an older inventory.
pub enum Update<'a> {
    Charter(&'a [u8]),
    Snapshot(&'a [u8]),
    Commits(Vec<Commit>),
}

/// A [`Node`] with the fields that its own encoding skips.
#[derive(Serialize, Deserialize)]
struct NodeRecord<'a>(Cow<'a, Node>, Option<i64>, u64, Option<Cow<'a, Enrolment>>);

#[derive(Serialize, Deserialize)]
struct State<'a> {
    charter: &'a [u8],
    nodes: Vec<NodeRecord<'a>>,
    terminations: Vec<(NodeRecord<'a>, bool)>,
    horizon: Option<i64>,
}

impl<'a> NodeRecord<'a> {
    fn new(node: &'a Node) -> NodeRecord<'a> {
        let enrolment = node.enrolment.as_deref().map(Cow::Borrowed);
        let serial = node.admission_serial;
        NodeRecord(Cow::Borrowed(node), node.enrolled, serial, enrolment)
    }

    fn into_node(self) -> Node {
        Node {
            enrolled: self.1,
            admission_serial: self.2,
            enrolment: self.3.map(|enrolment| Arc::new(enrolment.into_owned())),
            ..self.0.into_owned()
        }
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("a Vec has a known length")
}

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, TrustError> {
    postcard::from_bytes(bytes).map_err(|error| TrustError::with_cause("invalid roster", error))
}

fn hash_bytes(bytes: &[u8]) -> [u8; 32] {
    let hash = ring::digest::digest(&ring::digest::SHA256, bytes);
    hash.as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn encode_state(inventory: &Inventory, charter: Option<&SignedInventory>) -> Vec<u8> {
    let records = inventory.terminations.records.iter();
    encode(&State {
        charter: charter.map_or(&[], SignedInventory::as_bytes),
        nodes: inventory.nodes.iter().map(NodeRecord::new).collect(),
        terminations: Vec::from_iter(records.map(|it| (NodeRecord::new(&it.node), it.has_left))),
        horizon: inventory.terminations.horizon,
    })
}

pub(super) fn hash_state(inventory: &Inventory, charter: Option<&SignedInventory>) -> [u8; 32] {
    hash_bytes(&encode_state(inventory, charter))
}

impl Header {
    fn new(decision: &Decision, ballot: Ballot) -> Header {
        Header {
            serial: decision.change.serial,
            ballot,
            change_hash: hash_bytes(&encode(&decision.change)),
            state_hash: decision.state_hash,
        }
    }
}

impl Vote {
    pub(super) fn sign(
        decision: &Decision,
        ballot: Ballot,
        credential: &Credential,
    ) -> Result<Vote, TrustError> {
        let key = parse_private_key(&credential.private_key)?;
        Ok(Vote {
            certificate: credential.certificate.clone(),
            signature: sign_value(Purpose::Vote, &Header::new(decision, ballot), &key)
                .last_chunk::<64>()
                .expect("a signed value ends with its signature")
                .to_vec(),
        })
    }

    /// Whether the node `name` has given this vote for `decision` in `ballot`.
    pub fn is_valid(
        &self,
        name: &str,
        decision: &Decision,
        ballot: Ballot,
        credential: &Credential,
    ) -> bool {
        let header = Header::new(decision, ballot);
        let voter = self.find_voter(&header, &mut KnownVoters::default(), credential);
        voter.is_some_and(|voter| voter == name)
    }

    /// The node that has signed `header`. An expired certificate counts, since a roster outlives it.
    fn find_voter(
        &self,
        header: &Header,
        known: &mut KnownVoters,
        credential: &Credential,
    ) -> Option<String> {
        if !known.0.contains_key(&self.certificate) {
            let identity = credential.verify_fixed_node(&self.certificate).ok()?;
            if known.0.len() == MAX_KNOWN_VOTERS {
                known.0.clear();
            }
            known.0.insert(self.certificate.clone(), identity);
        }
        let voter = &known.0[&self.certificate];
        let signed = crate::signature::attach_signature(header, &self.signature);
        verify_signature(Purpose::Vote, &signed, &voter.key).ok()?;
        Some(voter.name.clone())
    }
}

impl Endorsement {
    /// Checks that the votes are from a majority of one of `electorates`.
    fn verify(
        &self,
        electorates: &[&[String]],
        known: &mut KnownVoters,
        credential: &Credential,
    ) -> Result<(), TrustError> {
        let max_vote_count = electorates.iter().map(|it| it.len()).max().unwrap_or(0);
        let votes = self.votes.iter().take(max_vote_count);
        let voters = BTreeSet::from_iter(
            votes.flat_map(|it| it.find_voter(&self.header, known, credential)),
        );
        let has_majority = |names: &&[String]| {
            let vote_count = names.iter().filter(|name| voters.contains(*name)).count();
            vote_count >= count_majority(names.len())
        };
        match electorates.iter().any(has_majority) {
            true => Ok(()),
            false => Err(TrustError(format!(
                "roster {} is not signed by a majority of the registrars",
                self.header.serial
            ))),
        }
    }
}

impl Commit {
    pub(super) fn new(decision: Decision, ballot: Ballot, votes: Vec<Vote>) -> Commit {
        let header = Header::new(&decision, ballot);
        Commit {
            change: decision.change,
            endorsement: Endorsement { header, votes },
        }
    }

    pub fn get_serial(&self) -> u64 {
        self.change.serial
    }

    /// The roster that follows `base`. Only the first commit needs no `base`.
    ///
    /// `spare` is the roster before `base`, with the commit between the two. If nothing else uses it, it is brought up to
    /// date in place, which saves a copy of every node.
    pub fn apply(
        &self,
        base: Option<&Roster>,
        spare: Option<(Roster, &Commit)>,
        credential: &Credential,
    ) -> Result<Roster, TrustError> {
        let (change, header) = (&self.change, &self.endorsement.header);
        let expected_serial = base.map_or(FIRST_ROSTER_SERIAL, |base| base.inventory.serial + 1);
        if change.serial != expected_serial
            || header.serial != expected_serial
            || header.change_hash != hash_bytes(&encode(change))
        {
            let cause = format!(
                "change {} does not lead to roster {expected_serial}",
                change.serial
            );
            return Err(TrustError(cause));
        }
        let mut voters = base.map(|base| base.voters.clone()).unwrap_or_default();
        if let Some(base) = base {
            (self.endorsement).verify(
                &[base.inventory.list_registrars()],
                &mut voters,
                credential,
            )?;
        }
        let spare = spare.filter(|(roster, commit)| {
            roster.inventory.serial + 2 == expected_serial
                && commit.get_serial() + 1 == expected_serial
        });
        let (start, missed) = spare
            .map(|(roster, commit)| (roster, &commit.change))
            .unzip();
        let mut draft = Draft::from_roster(start.or_else(|| base.cloned()), credential);
        for change in missed.into_iter().chain([change]) {
            draft.start_change(change.time);
            for operation in &change.operations {
                draft.apply_operation(operation)?;
            }
        }
        if base.is_none() {
            (self.endorsement).verify(
                &[draft.inventory.list_registrars()],
                &mut voters,
                credential,
            )?;
        }
        draft.inventory.roster_hash = header.state_hash.first_chunk().copied();
        Ok(Roster {
            inventory: Arc::new(draft.inventory),
            charter: draft.charter.expect("the registrars are from a charter"),
            endorsement: self.endorsement.clone(),
            voters,
        })
    }

    /// Encodes consecutive `commits` as an [`Update`].
    pub fn encode_list(commits: &[&Commit]) -> Vec<u8> {
        encode(&(COMMITS_FORMAT, commits))
    }
}

impl<'a> Update<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Update<'a>, TrustError> {
        Ok(match bytes {
            [SNAPSHOT_FORMAT, ..] => Update::Snapshot(bytes),
            [COMMITS_FORMAT, commits @ ..] => Update::Commits(decode(commits)?),
            _ => Update::Charter(bytes),
        })
    }
}

fn decode_snapshot(bytes: &[u8]) -> Result<(Endorsement, State<'_>), TrustError> {
    let ((format, endorsement), body): ((u8, Endorsement), _) = postcard::take_from_bytes(bytes)
        .map_err(|error| TrustError::with_cause("invalid roster", error))?;
    if format != SNAPSHOT_FORMAT || endorsement.header.state_hash != hash_bytes(body) {
        return Err(TrustError("invalid roster: its hash is wrong".into()));
    }
    Ok((endorsement, decode(body)?))
}

impl Roster {
    /// Whether `bytes` are an undamaged snapshot of another authority than the one that issued `credential`.
    pub(crate) fn is_foreign_snapshot(bytes: &[u8], credential: &Credential) -> bool {
        decode_snapshot(bytes)
            .is_ok_and(|(_, state)| SignedInventory::parse(state.charter, credential).is_err())
    }

    pub fn encode_snapshot(&self) -> Vec<u8> {
        let mut bytes = encode(&(SNAPSHOT_FORMAT, &self.endorsement));
        bytes.extend(encode_state(&self.inventory, Some(&self.charter)));
        bytes
    }

    /// Accepts `bytes` if a majority of the registrars of the authority that issued `credential` has signed them.
    pub fn parse_snapshot(bytes: &[u8], credential: &Credential) -> Result<Roster, TrustError> {
        let (endorsement, state) = decode_snapshot(bytes)?;
        let charter = SignedInventory::parse(state.charter, credential)?;
        let registry = charter.inventory.registry.clone().unwrap_or_default();
        let mut voters = KnownVoters::default();
        endorsement.verify(
            &[&registry.registrars, &registry.former_registrars],
            &mut voters,
            credential,
        )?;
        let build_termination = |(record, has_left): (NodeRecord<'_>, bool)| {
            let node = record.into_node();
            Arc::new(Termination { node, has_left })
        };
        let nodes = Vec::from_iter(state.nodes.into_iter().map(NodeRecord::into_node));
        let inventory = Inventory {
            serial: endorsement.header.serial,
            fingerprint_seed: charter.inventory.fingerprint_seed,
            name_index: NameIndex::new(&nodes),
            nodes,
            registry: Some(registry),
            terminations: Arc::new(Terminations {
                records: Vec::from_iter(state.terminations.into_iter().map(build_termination)),
                horizon: state.horizon,
            }),
            roster_hash: endorsement.header.state_hash.first_chunk().copied(),
        };
        Ok(Roster {
            inventory: Arc::new(inventory),
            charter: Arc::new(charter),
            voters,
            endorsement,
        })
    }

    pub fn load(path: &Path, credential: &Credential) -> Result<Roster, TrustError> {
        parse_file(path, |bytes| Roster::parse_snapshot(bytes, credential))
    }
}

impl SignedInventory {
    /// Like [`SignedInventory::parse`], but also accepts the snapshot of a roster, as a client needs.
    pub fn parse_any(bytes: &[u8], credential: &Credential) -> Result<SignedInventory, TrustError> {
        let Update::Snapshot(bytes) = Update::decode(bytes)? else {
            return SignedInventory::parse(bytes, credential);
        };
        let roster = Roster::parse_snapshot(bytes, credential)?;
        Ok(SignedInventory {
            inventory: roster.inventory,
            revocations: roster.charter.revocations.clone(),
            bytes: bytes.to_vec(),
        })
    }

    pub fn load_any(path: &Path, credential: &Credential) -> Result<SignedInventory, TrustError> {
        parse_file(path, |bytes| SignedInventory::parse_any(bytes, credential))
    }
}
