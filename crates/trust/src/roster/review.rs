//! What a proposer checks before its ballot.
//!
//! Registrars of different releases must reach the same [`Batch::decide`]. So a rule that release 0.4.0 lacks either
//! keeps a proposal out of the batch, or applies only to a batch with [`Proposal::Level4Rules`], for which that release
//! cannot vote.

use super::operation::Draft;
use super::proposal::{Applicant, refuse};
use super::{Batch, Proposal, Roster};
use crate::signature::{Purpose, decode_prefix};
use crate::{Credential, MemberState, SignedInventory, TrustError};
use std::collections::BTreeSet;

impl Batch {
    /// Removes the proposals that must not be decided, and returns for each the cause of its removal. The others stay
    /// the last ones of the batch. `allows_level_4` is whether a majority can decode [`Proposal::Level4Rules`].
    pub fn review(
        &mut self,
        base: Option<&Roster>,
        allows_level_4: bool,
        credential: &Credential,
    ) -> Vec<Option<TrustError>> {
        let has_equal_rules = |proposal: &Proposal| {
            matches!(
                proposal,
                Proposal::Join { .. } | Proposal::Leave(_) | Proposal::Attested { .. }
            )
        };
        if self.proposals.iter().all(has_equal_rules) {
            return vec![None; self.proposals.len()];
        }
        let mut draft = Draft::new(base, self.time, credential);
        let mut needs_level_4 = false;
        let mut review = |proposal: &Proposal| {
            draft.has_level_4_rules = true;
            let operations = draft.judge_proposal(proposal)?;
            draft.check_proposal(proposal)?;
            draft.has_level_4_rules = false;
            if matches!(proposal, Proposal::Operator(_))
                && draft.judge_proposal(proposal)? != operations
            {
                if !allows_level_4 {
                    return refuse(
                        "registrars of release 0.4.0 cannot make this change; upgrade all registrars".into(),
                    );
                }
                needs_level_4 = true;
            }
            (operations.iter()).try_for_each(|operation| draft.apply_operation(operation))
        };
        let refusals = Vec::from_iter(self.proposals.iter().map(|it| review(it).err()));
        let mut is_kept = refusals.iter().map(Option::is_none);
        self.proposals.retain(|_| is_kept.next() == Some(true));
        if needs_level_4 {
            self.proposals.insert(0, Proposal::Level4Rules);
        }
        refusals
    }
}

impl Draft<'_> {
    /// The further refusals of a `proposal` that [`Draft::judge_proposal`] accepts.
    fn check_proposal(&self, proposal: &Proposal) -> Result<(), TrustError> {
        match proposal {
            Proposal::Charter(bytes) => self.check_registrar_change(bytes),
            Proposal::Update(signed) => self.check_return(signed),
            Proposal::Level4Rules => refuse("only a registrar may choose the rules".into()),
            Proposal::Join { .. }
            | Proposal::Leave(_)
            | Proposal::Operator(_)
            | Proposal::Attested { .. } => Ok(()),
        }
    }

    /// A snapshot is valid only with the votes of its charter's `registrars` or `former_registrars`.
    fn check_registrar_change(&self, bytes: &[u8]) -> Result<(), TrustError> {
        let charter = SignedInventory::parse(bytes, self.credential)?;
        let (Some(current), Some(registry)) = (&self.charter, &charter.inventory.registry) else {
            return Ok(());
        };
        let voters = self.inventory.list_registrars();
        let has_voters =
            |names: &[String]| BTreeSet::from_iter(names) == BTreeSet::from_iter(voters);
        if current.includes(&charter)
            || has_voters(&registry.registrars)
            || has_voters(&registry.former_registrars)
        {
            return Ok(());
        }
        refuse(format!(
            "inventory {} replaces the registrars {:?}, but the fleet has {voters:?}; run `insitu init` again while those \
             answer. If it cannot reach them, run it once with those registrars, and then with the new ones",
            charter.inventory.serial, registry.former_registrars
        ))
    }

    fn check_return(&self, signed: &[u8]) -> Result<(), TrustError> {
        let ((applicant, _), rest): ((Applicant, u64), _) = decode_prefix(Purpose::Update, signed)?;
        let name = &applicant.name;
        let MemberState::Terminated(record) =
            (self.inventory).get_member_state(name, Some(&applicant.key))
        else {
            return Ok(());
        };
        if (self.find_node(name)).is_some_and(|(_, node)| node.retired.is_some()) {
            return refuse(format!("node {name:?} is retired"));
        }
        let max_node_count = postcard::from_bytes(rest).unwrap_or_default();
        (record.node.enrolment.iter())
            .try_for_each(|it| self.check_token_limit(&it.pool, it.token_id, max_node_count))
    }
}
