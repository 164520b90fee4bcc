//! The start of a registrar. An old disk looks like a current one, so every start learns from the others what this
//! registrar may have promised, accepted or required.

use super::state::WARNING_DELAY;
use super::{Context, PHASE_TIMEOUT};
use futures::StreamExt;
use insitu_protocol::registry::{BallotState, RegistryRequest, RegistryResponse};
use insitu_protocol::runtime::run_until;
use insitu_trust::count_majority;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const RETRY_PERIOD: Duration = Duration::from_millis(50);
/// If no other registrar can have a roster, this one waits so long after its start for the pings of nodes that have one.
const PING_TIMEOUT: Duration = Duration::from_millis(1_500);

#[derive(Default)]
struct Evidence {
    /// The registrars that have answered, and whose rosters this node has.
    answered: BTreeSet<String>,
    /// Those of them that were active, after every vote of this node's last process had ended.
    active: BTreeSet<String>,
    state: BallotState,
}

impl Evidence {
    /// Any majority that had this node has a member among the answers. With the answers of all, that holds unless
    /// the whole majority has lost its disks.
    fn is_sufficient(&self, others: &[&String]) -> bool {
        let registrar_count = others.len() + 1;
        let active_count = others
            .iter()
            .filter(|it| self.active.contains(**it))
            .count();
        others.iter().all(|name| self.answered.contains(*name))
            || active_count > registrar_count - count_majority(registrar_count)
    }
}

fn merge_states(state: &mut BallotState, other: BallotState) {
    if other.serial > state.serial {
        *state = other;
    } else if other.serial == state.serial {
        state.promised = state.promised.max(other.promised);
        let get_ballot = |state: &BallotState| state.accepted.as_ref().map(|it| it.0);
        if get_ballot(&other) > get_ballot(state) {
            state.accepted = other.accepted;
        }
    }
}

impl Context {
    /// Returns once this node is an active registrar, or no registrar.
    pub(super) async fn recover(&self, agent_start: Instant) {
        let acceptor = &self.get_state().acceptor;
        acceptor.is_active.store(false, SeqCst);
        let started = Instant::now();
        let (mut evidence, mut has_warned) = (Evidence::default(), false);
        while self.is_registrar() {
            let inventory = self.get_inventory();
            let names = inventory.list_registrars().iter();
            let others = Vec::from_iter(names.filter(|name| *name != self.get_name()));
            let gather = self.gather_evidence(&others, started, &mut evidence);
            run_until(gather, sleep(PHASE_TIMEOUT)).await;
            let gather = self.ask_former_registrars(&mut evidence);
            run_until(gather, sleep(PHASE_TIMEOUT)).await;
            let awaited_former = self.list_awaited_former_registrars(&evidence);
            let may_miss_roster = others.is_empty() || self.get_store().get_roster().is_none();
            if evidence.is_sufficient(&others)
                && awaited_former.is_empty()
                && inventory.list_registrars() == self.get_inventory().list_registrars()
                && (!may_miss_roster || agent_start.elapsed() >= PING_TIMEOUT)
                && self.activate(evidence.state.clone()).await
            {
                return;
            }
            if started.elapsed() >= WARNING_DELAY && !std::mem::replace(&mut has_warned, true) {
                let awaited = others.iter().filter(|it| !evidence.answered.contains(**it));
                tracing::warn!(
                    registrars = ?Vec::from_iter(awaited),
                    former_registrars = ?awaited_former,
                    "this registrar cannot vote until it has heard from others, since its disk may be outdated"
                );
            }
            sleep(RETRY_PERIOD).await;
        }
    }

    async fn gather_evidence(&self, others: &[&String], started: Instant, evidence: &mut Evidence) {
        let are_votes_ended = started.elapsed() >= PHASE_TIMEOUT;
        let request = RegistryRequest::GetBallotState;
        let mut responses = self.call_nodes(others.iter().copied(), &request);
        while !evidence.is_sufficient(others)
            && let Some((name, response)) = responses.next().await
        {
            if let Some(RegistryResponse::BallotState {
                state,
                serial,
                is_active,
            }) = response
                && self.pull_update(&name, serial).await
            {
                merge_states(&mut evidence.state, state);
                (evidence.active).extend((is_active && are_votes_ended).then(|| name.clone()));
                evidence.answered.insert(name);
            }
        }
    }

    /// New registrars must not start a second roster. So one without a roster needs the answers of a majority of the
    /// former ones, or of all that are not retired. Returns those that have not answered, unless it has that.
    fn list_awaited_former_registrars(&self, evidence: &Evidence) -> Vec<String> {
        let inventory = self.get_inventory();
        let registry = (inventory.registry.as_ref()).filter(|_| inventory.roster_hash.is_none());
        let names = registry.map_or(&[][..], |it| &it.former_registrars);
        let (answered, mut awaited): (Vec<_>, Vec<_>) = (names.iter().cloned())
            .partition(|name| name == self.get_name() || evidence.answered.contains(name));
        awaited.retain(|name| {
            answered.len() < count_majority(names.len())
                && (inventory.find_node(name)).is_some_and(|node| node.retired.is_none())
        });
        awaited
    }

    async fn ask_former_registrars(&self, evidence: &mut Evidence) {
        let inventory = self.get_inventory();
        let mut names = self.list_awaited_former_registrars(evidence);
        // An answer of a current registrar must come with its votes.
        names.retain(|name| !inventory.is_registrar(name));
        let mut responses = self.call_nodes(&names, &RegistryRequest::GetBallotState);
        while !self.list_awaited_former_registrars(evidence).is_empty()
            && let Some((name, response)) = responses.next().await
        {
            if let Some(RegistryResponse::BallotState { serial, .. }) = response
                && self.pull_update(&name, serial).await
            {
                evidence.answered.insert(name);
            }
        }
    }

    async fn activate(&self, mut state: BallotState) -> bool {
        let acceptor = &self.get_state().acceptor;
        let Ok(guard) = timeout(PHASE_TIMEOUT, acceptor.state.clone().lock_owned()).await else {
            return false;
        };
        merge_states(&mut state, guard.clone());
        let base = self.get_store().get_roster();
        if let Some((_, batch)) =
            (state.accepted.clone()).filter(|_| state.serial == self.get_next_serial())
        {
            match self.decide_batch(base.clone(), batch).await {
                Some(decision) => self.require_new_registrars(&decision, state.serial),
                None => return false,
            }
        }
        if self.store_ballot_state(guard, state).await.is_err() {
            return false;
        }
        let serial = base.map_or(0, |roster| roster.inventory.serial);
        acceptor.required_serial.fetch_max(serial, SeqCst);
        acceptor.is_active.store(true, SeqCst);
        tracing::info!("this registrar votes");
        true
    }
}
