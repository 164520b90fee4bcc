//! The evidence for the changes of a Kubernetes pool.
//!
//! A registrar must judge a batch without asking the API server, whose answers change. So each registrar asks it
//! beforehand, and signs a [`NodeClaim`]. A claim is valid with the signatures of a majority.

use super::operation::{Draft, Operation};
use super::proposal::{check_text, is_in_pool, refuse};
use super::{Applicant, LogRange};
use crate::signature::{
    Purpose, attach_signature, decode_value, parse_private_key, sign_value, verify_signature,
};
use crate::{Credential, Enrolment, Node, NodeKey, TrustError, count_majority};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What the API server has said of one Node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeClaim {
    pub pool: String,
    pub name: String,
    /// Kubernetes never reuses it, so a replayed claim cannot remove a later Node of that name.
    pub node_uid: String,
    pub fact: NodeFact,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum NodeFact {
    /// The application came with the token of an agent's pod on this Node, and has one of its addresses.
    HasAgent(Application),
    Exists,
    IsDeleted,
}

/// An [`Applicant`] and the [`Node::admission_serial`] of its entry or its termination, signed with its own key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Application(Vec<u8>);

/// One registrar's signature on a [`NodeClaim`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attestation {
    certificate: Vec<u8>,
    signature: Vec<u8>,
}

impl Application {
    /// `node` is the applicant's entry, or that of its termination, if it has either.
    pub fn sign(
        applicant: &Applicant,
        node: Option<&Node>,
        key: &NodeKey,
    ) -> Result<Application, TrustError> {
        let value = (applicant, node.map(|node| node.admission_serial));
        let key = parse_private_key(&key.0)?;
        Ok(Application(sign_value(Purpose::Application, &value, &key)))
    }

    pub fn verify_applicant(&self) -> Result<(Applicant, Option<u64>), TrustError> {
        let value: (Applicant, _) = decode_value(Purpose::Application, &self.0)?;
        verify_signature(Purpose::Application, &self.0, &value.0.key)?;
        Ok(value)
    }
}

impl Attestation {
    pub fn sign(claim: &NodeClaim, credential: &Credential) -> Result<Attestation, TrustError> {
        let key = parse_private_key(&credential.private_key)?;
        let signed = sign_value(Purpose::Attestation, claim, &key);
        let signature = signed.last_chunk::<64>();
        Ok(Attestation {
            certificate: credential.certificate.clone(),
            signature: (signature.expect("a signed value ends with its signature")).to_vec(),
        })
    }

    /// The name of the fixed node that has signed `claim`.
    pub fn find_signer(&self, claim: &NodeClaim, credential: &Credential) -> Option<String> {
        let signer = credential.verify_fixed_node(&self.certificate).ok()?;
        let signed = attach_signature(claim, &self.signature);
        verify_signature(Purpose::Attestation, &signed, &signer.key).ok()?;
        Some(signer.name)
    }
}

impl Draft<'_> {
    pub(super) fn verify_claim(
        &self,
        claim: &NodeClaim,
        attestations: &[Attestation],
    ) -> Result<(), TrustError> {
        let pool = self.inventory.find_pool(&claim.pool);
        if pool.is_none_or(|pool| pool.kubernetes.is_none()) {
            return refuse(format!("pool {:?} has no `service_account`", claim.pool));
        }
        let registrars = self.inventory.list_registrars();
        let signers = (attestations.iter().take(registrars.len()))
            .filter_map(|attestation| attestation.find_signer(claim, self.credential));
        let signers = BTreeSet::from_iter(signers.filter(|name| registrars.contains(name)));
        match signers.len() >= count_majority(registrars.len()) {
            true => Ok(()),
            false => refuse(format!(
                "no majority of the registrars has confirmed Node {:?} with the API server",
                claim.name
            )),
        }
    }

    /// The operations that make the roster agree with `claim`, which is verified.
    pub(super) fn judge_claim(&self, claim: &NodeClaim) -> Result<Vec<Operation>, TrustError> {
        let entry = self.find_node(&claim.name);
        match (&claim.fact, entry) {
            (NodeFact::HasAgent(application), _) => {
                let (applicant, serial) = self.check_application(claim, application)?;
                self.judge_application(claim, applicant, serial)
            }
            (NodeFact::Exists, None) => {
                check_text("name", &claim.name)?;
                self.check_capacity(1)?;
                Ok(vec![Operation::Admit {
                    name: claim.name.clone(),
                    address: String::new(),
                    enrolment: Enrolment {
                        pool: claim.pool.clone(),
                        node_uid: Some(claim.node_uid.clone()),
                        ..Enrolment::default()
                    },
                    oldest_log: None,
                }])
            }
            (NodeFact::IsDeleted, Some((index, node)))
                if node.retired.is_none() && node.get_node_uid() == Some(&claim.node_uid) =>
            {
                Ok(vec![self.build_removal(index, self.time, false)])
            }
            (NodeFact::Exists | NodeFact::IsDeleted, _) => Ok(Vec::new()),
        }
    }

    /// Refuses a name that another key has, so a stolen token cannot replace or remove a member.
    pub(super) fn check_application(
        &self,
        claim: &NodeClaim,
        application: &Application,
    ) -> Result<(Applicant, Option<u64>), TrustError> {
        let (applicant, serial) = application.verify_applicant()?;
        let name = &applicant.name;
        match self.find_node(name).map(|(_, node)| node) {
            _ if *name != claim.name => refuse(format!("the claim is not for node {name:?}")),
            Some(node) if node.retired.is_some() => refuse(format!(
                "node {name:?} is retired, and its name cannot be used again"
            )),
            Some(node)
                if !is_in_pool(node, &claim.pool)
                    || node.get_key().is_some_and(|key| *key != applicant.key) =>
            {
                refuse(format!(
                    "node {name:?} is a member with another key; if its state directory is lost, delete the Node and restart its kubelet"
                ))
            }
            _ => Ok((applicant, serial)),
        }
    }

    /// Admits a new or terminated node, or moves a member to another address or Node.
    fn judge_application(
        &self,
        claim: &NodeClaim,
        mut applicant: Applicant,
        serial: Option<u64>,
    ) -> Result<Vec<Operation>, TrustError> {
        let member = (self.find_node(&claim.name)).filter(|(_, node)| !node.is_expected());
        if member.is_some_and(|(_, node)| {
            node.address == applicant.address && node.get_node_uid() == Some(&claim.node_uid)
        }) {
            return Ok(Vec::new());
        }
        let termination = self.inventory.find_termination(&claim.name, &applicant.key);
        if let Some(node) = (member.map(|(_, node)| node)).or(termination.map(|it| &it.node)) {
            // A delayed or replayed application must not undo a termination or a move.
            if serial != Some(node.admission_serial) {
                let name = &claim.name;
                return refuse(format!("node {name:?} has changed since this request"));
            }
            applicant.log_range = LogRange::from_node(node).unite(applicant.log_range);
        }
        let enrolment = Enrolment {
            pool: claim.pool.clone(),
            node_uid: Some(claim.node_uid.clone()),
            ..Enrolment::default()
        };
        let removal = member.map(|(index, _)| self.build_removal(index, self.time, false));
        let admission = self.build_admission(&applicant, enrolment)?;
        Ok(removal.into_iter().chain([admission]).collect())
    }
}
