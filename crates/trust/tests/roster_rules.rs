//! Each request in each state of a machine, with this release's rules and with those that release 0.4.0 shares.

use insitu_trust::*;
use std::sync::Arc;

const NAME: &str = "web-1";
const NOW: i64 = 1_800_000_000_000_000;
const DAY: i64 = 86_400_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Unknown,
    Expected,
    Active,
    Terminated,
    Retired,
    Superseded,
}

#[derive(Clone, Copy, Debug)]
enum Request {
    Join,
    Update,
    Leave,
    ReconcileAbsent,
    ReconcileListed,
    Retire,
}

#[derive(Clone)]
struct Machine {
    applicant: Applicant,
    credential: Credential,
}

struct Fleet {
    authority: Authority,
    registrar: Credential,
    token: JoinToken,
    roster: Option<Roster>,
}

impl Fleet {
    fn new(is_ephemeral: bool) -> Fleet {
        let authority = Authority::generate().unwrap();
        let mut fleet = Fleet {
            registrar: authority.issue_node_credential("a", NOW + DAY).unwrap(),
            token: (authority.issue_join_token("web", NOW + DAY, Some(1), Vec::new())).unwrap(),
            authority,
            roster: None,
        };
        let charter = fleet.build_charter(1, is_ephemeral, &["a"], &[]);
        fleet.submit_proposal(charter, Some(true)).unwrap();
        fleet
    }

    fn build_charter(
        &self,
        serial: u64,
        is_ephemeral: bool,
        registrars: &[&str],
        former: &[&str],
    ) -> Proposal {
        let pool = Pool {
            is_ephemeral,
            retention: DAY,
            operators: vec![OPERATOR_USER.into()],
            ..Pool::default()
        };
        let build_node = |name: &str| Node {
            name: name.into(),
            ..Node::default()
        };
        let convert_names = |names: &[&str]| names.iter().map(|it| it.to_string()).collect();
        let inventory = Inventory {
            serial,
            nodes: ["a", "b", "c"].map(build_node).into(),
            registry: Some(Arc::new(Registry {
                registrars: convert_names(registrars),
                former_registrars: convert_names(former),
                founder_count: 3,
                pools: [("web".into(), pool)].into(),
                ..Registry::default()
            })),
            ..Inventory::default()
        };
        let charter = self.authority.sign_inventory(inventory, Revocations::new());
        Proposal::Charter(charter.as_bytes().to_vec())
    }

    fn get_inventory(&self) -> &Inventory {
        &self.roster.as_ref().unwrap().inventory
    }

    /// `allows_level_4` is `None` for a proposer of release 0.4.0, which has no review.
    fn submit_proposal(
        &mut self,
        proposal: Proposal,
        allows_level_4: Option<bool>,
    ) -> Result<(), TrustError> {
        let (base, credential) = (self.roster.as_ref(), &self.registrar);
        let mut batch = Batch {
            time: NOW,
            proposals: vec![proposal],
        };
        if let Some(allows_level_4) = allows_level_4
            && let Some(refusal) = batch.review(base, allows_level_4, credential).remove(0)
        {
            assert_eq!(batch.proposals, []);
            return Err(refusal);
        }
        let mut decision = batch.decide(base, credential);
        decision.results.pop().unwrap()?;
        let vote = decision.sign_vote(Ballot::default(), credential).unwrap();
        let commit = decision.into_commit(Ballot::default(), vec![vote]);
        let snapshot = commit
            .apply(base, None, credential)
            .unwrap()
            .encode_snapshot();
        self.roster = Some(Roster::parse_snapshot(&snapshot, credential).unwrap());
        Ok(())
    }

    fn create_machine(&self, name: &str) -> Machine {
        let key = NodeKey::generate().unwrap();
        let applicant = Applicant {
            name: name.into(),
            address: "host:1".into(),
            key: key.get_public_key().unwrap(),
            log_range: LogRange::default(),
        };
        let chain = (self.registrar).issue_certificate(name, &applicant.key, NOW + DAY);
        let credential = key
            .build_credential(chain.unwrap(), &self.registrar)
            .unwrap();
        Machine {
            applicant,
            credential,
        }
    }

    fn build_proposal(&self, machine: &Machine, request: Request) -> Proposal {
        let Machine {
            applicant,
            credential,
        } = machine;
        let inventory = self.get_inventory();
        let node = match inventory.get_member_state(&applicant.name, Some(&applicant.key)) {
            MemberState::Active(_, node) | MemberState::Terminated(Termination { node, .. }) => {
                node.clone()
            }
            _ => Node {
                name: applicant.name.clone(),
                ..Node::default()
            },
        };
        let names = vec![applicant.name.clone()];
        let reconcile = |absent, unknown| OperatorAction::Reconcile {
            pool: "web".into(),
            absent,
            unknown,
        };
        let action = match request {
            Request::Join => return Proposal::build_join(applicant, &self.token).unwrap(),
            Request::Update => {
                return Proposal::build_update(applicant, &node, Some(1), credential).unwrap();
            }
            Request::Leave => return Proposal::build_leave(&node, NOW, credential).unwrap(),
            Request::ReconcileAbsent => reconcile(names, Vec::new()),
            Request::ReconcileListed => reconcile(Vec::new(), names),
            Request::Retire => OperatorAction::Retire(names),
        };
        let operator = self
            .authority
            .issue_user_credential(OPERATOR_USER, NOW + DAY, 0);
        let signer = UserSigner::new(&operator.unwrap()).unwrap();
        Proposal::build_operator_request(&action, inventory.serial, NOW, &signer)
    }

    fn submit_request(&mut self, machine: &Machine, request: Request) -> Result<(), TrustError> {
        self.submit_proposal(self.build_proposal(machine, request), Some(true))
    }

    fn get_state(&self, machine: &Machine) -> State {
        let Applicant { name, key, .. } = &machine.applicant;
        match self.get_inventory().get_member_state(name, Some(key)) {
            MemberState::Unknown => State::Unknown,
            MemberState::Expected => State::Expected,
            MemberState::Active(..) => State::Active,
            MemberState::Terminated(_) => State::Terminated,
            MemberState::Retired => State::Retired,
            MemberState::Superseded => State::Superseded,
        }
    }
}

fn create_fleet_in_state(state: State, is_ephemeral: bool) -> (Fleet, Machine) {
    let mut fleet = Fleet::new(true);
    let (machine, other) = (fleet.create_machine(NAME), fleet.create_machine(NAME));
    let steps: &[(&Machine, Request)] = match state {
        State::Unknown => &[],
        State::Expected => &[(&machine, Request::ReconcileListed)],
        State::Active => &[(&machine, Request::Join)],
        State::Terminated => &[(&machine, Request::Join), (&machine, Request::Leave)],
        State::Retired => &[(&machine, Request::Join), (&machine, Request::Retire)],
        State::Superseded => &[
            (&machine, Request::Join),
            (&machine, Request::Leave),
            (&other, Request::Join),
        ],
    };
    for &(sender, request) in steps {
        fleet.submit_request(sender, request).unwrap();
    }
    let charter = fleet.build_charter(2, is_ephemeral, &["a"], &[]);
    fleet.submit_proposal(charter, Some(true)).unwrap();
    assert_eq!(fleet.get_state(&machine), state);
    (fleet, machine)
}

/// The machine's state afterwards, or `None` for a refusal.
fn get_expected_state(
    state: State,
    request: Request,
    is_ephemeral: bool,
    has_level_4: bool,
) -> Option<State> {
    use {Request::*, State::*};
    let removed = if is_ephemeral { Terminated } else { Retired };
    match (state, request) {
        (Unknown | Expected | Active, Join) | (Active | Terminated, Update) => Some(Active),
        (_, Join | Update) => None,
        (Active, Leave | ReconcileAbsent) | (Superseded, ReconcileAbsent) => Some(removed),
        (Expected, ReconcileAbsent) if is_ephemeral || has_level_4 => Some(Unknown),
        (Expected, ReconcileAbsent) => Some(Retired),
        (Unknown, ReconcileListed) => Some(Expected),
        (Expected | Active | Superseded, Retire) => Some(Retired),
        (Terminated, Retire) if has_level_4 => Some(Retired),
        (_, Leave | ReconcileAbsent | ReconcileListed | Retire) => Some(state),
    }
}

/// Bugs 1585 and 1601.
#[test]
fn each_request_leads_from_each_state_to_the_expected_one() {
    use {Request::*, State::*};
    for state in [Unknown, Expected, Active, Terminated, Retired, Superseded] {
        for is_ephemeral in [true, false] {
            let (mut fleet, machine) = create_fleet_in_state(state, is_ephemeral);
            let base = fleet.roster.clone();
            for request in [
                Join,
                Update,
                Leave,
                ReconcileAbsent,
                ReconcileListed,
                Retire,
            ] {
                let [old, new] =
                    [false, true].map(|it| get_expected_state(state, request, is_ephemeral, it));
                // While a majority runs release 0.4.0, a request with another result there is refused.
                let agreed = new.filter(|_| new == old);
                for (allows_level_4, expected) in
                    [(None, old), (Some(false), agreed), (Some(true), new)]
                {
                    fleet.roster = base.clone();
                    let result = fleet
                        .submit_proposal(fleet.build_proposal(&machine, request), allows_level_4);
                    assert_eq!(
                        result.ok().map(|()| fleet.get_state(&machine)),
                        expected,
                        "{state:?}, {request:?}, is_ephemeral {is_ephemeral}, allows_level_4 {allows_level_4:?}"
                    );
                }
            }
        }
    }
}

/// Bug 1585.
#[test]
fn machine_that_is_listed_again_after_its_termination_does_not_return_once_it_is_retired() {
    let (mut fleet, machine) = create_fleet_in_state(State::Terminated, true);
    for request in [Request::ReconcileListed, Request::Retire] {
        fleet.submit_request(&machine, request).unwrap();
    }
    let error = fleet.submit_request(&machine, Request::Update).unwrap_err();
    assert!(error.0.contains("is retired"), "{error}");
}

/// Bug 1604.
#[test]
fn return_counts_against_the_limit_of_the_token() {
    let (mut fleet, machine) = create_fleet_in_state(State::Terminated, true);
    let other = fleet.create_machine("web-2");
    fleet.submit_request(&other, Request::Join).unwrap();
    let error = fleet.submit_request(&machine, Request::Update).unwrap_err();
    assert!(error.0.contains("limit of 1 nodes"), "{error}");
    fleet.submit_request(&other, Request::Leave).unwrap();
    fleet.submit_request(&machine, Request::Update).unwrap();
}

/// Bug 1587. `submit_proposal` also loads the snapshot of each change.
#[test]
fn change_of_the_registrars_must_name_those_that_vote_for_it() {
    let mut fleet = Fleet::new(true);
    let charter = fleet.build_charter(2, true, &["c"], &["b"]);
    let error = fleet.submit_proposal(charter, Some(true)).unwrap_err();
    assert!(error.0.contains("run `insitu init` again"), "{error}");
    for (serial, registrars, former) in [(3, "a", "b"), (4, "c", "a")] {
        let charter = fleet.build_charter(serial, true, &[registrars], &[former]);
        fleet.submit_proposal(charter, Some(true)).unwrap();
    }
}

/// Bug 1590.
#[test]
fn certificate_of_a_former_registrar_is_valid_only_for_a_key_that_the_roster_has() {
    use State::*;
    for state in [Unknown, Expected, Active, Terminated, Superseded] {
        let (mut fleet, machine) = create_fleet_in_state(state, true);
        let charter = fleet.build_charter(3, true, &["b"], &["a"]);
        fleet.submit_proposal(charter, Some(true)).unwrap();
        let result = (fleet.get_inventory()).check_issued_identity(&machine.credential.identity);
        assert_eq!(
            result.is_ok(),
            matches!(state, Active | Terminated),
            "{state:?}"
        );
    }
}

#[test]
fn only_a_proposer_chooses_the_rules() {
    assert!((Fleet::new(true).submit_proposal(Proposal::Level4Rules, Some(true))).is_err());
}
