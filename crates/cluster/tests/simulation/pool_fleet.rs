//! A simulated fleet with registrars and a pool. Its trust stores and signatures are the real ones, and each machine's
//! disk is a directory.

use crate::fleet::{Answer, CLOCK_SKEW, build_search_request, read_answer};
use crate::network::{CLIENT, Endpoint, Switch};
use crate::runtime::{Process, START_TIME};
use crate::store::{FINGERPRINT_SEED, Logs, Store};
use insitu_client::{Client, ClientError};
use insitu_cluster::{AgentConfig, AgentStatus, Limits, run_agent_on};
use insitu_protocol::FEATURE_LEVEL;
use insitu_protocol::registry::{
    Backoff, RegistryRequest, RegistryResponse, ask_registrars, send_registry_request,
};
use insitu_protocol::runtime::Runtime;
use insitu_query::Micros;
use insitu_query::time::{DAY, Window};
use insitu_transport::Peer;
use insitu_trust::*;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

pub const POOL: &str = "web";
const EXPIRY: Micros = START_TIME + 365 * DAY;

pub struct PoolFleet {
    pub switch: Arc<Switch>,
    pub authority: Authority,
    pub token: JoinToken,
    pub charter: Mutex<SignedInventory>,
    /// The fixed nodes have the first addresses.
    pub fixed_count: usize,
    machines: Mutex<BTreeMap<usize, Arc<Machine>>>,
    /// The hash of each roster that any agent has had.
    roster_hashes: Arc<Mutex<BTreeMap<u64, Vec<[u8; 8]>>>>,
    root: TempDir,
    epoch: Instant,
    rng: Mutex<StdRng>,
}

/// One run of an agent.
pub struct Machine {
    pub process: Arc<Process>,
    pub store: Arc<TrustStore>,
    pub status: Arc<AgentStatus>,
}

/// The files of a state directory.
pub type Disk = Vec<(PathBuf, Vec<u8>)>;

pub fn get_name(address: usize) -> String {
    format!("node-{address}")
}

impl PoolFleet {
    /// The first `registrar_count` of the `fixed_count` nodes are registrars. No agent runs yet.
    pub fn new(seed: u64, registrar_count: usize, fixed_count: usize) -> Arc<PoolFleet> {
        let authority = Authority::generate().unwrap();
        let pool = Pool {
            is_ephemeral: true,
            retention: 7 * DAY,
            certificate_lifetime: 30 * DAY,
            operators: vec!["admin".into()],
            ..Pool::default()
        };
        let build_node = |address| Node {
            name: get_name(address),
            address: address.to_string(),
            ..Node::default()
        };
        let inventory = Inventory {
            serial: 1,
            fingerprint_seed: FINGERPRINT_SEED,
            nodes: (0..fixed_count).map(build_node).collect(),
            registry: Some(Arc::new(Registry {
                registrars: (0..registrar_count).map(get_name).collect(),
                founder_count: fixed_count as u32,
                pools: [(POOL.into(), pool)].into(),
                ..Registry::default()
            })),
            ..Inventory::default()
        };
        let fleet = PoolFleet {
            switch: Switch::new(seed),
            token: (authority.issue_join_token(POOL, EXPIRY, None, Vec::new())).unwrap(),
            charter: Mutex::new(authority.sign_inventory(inventory, Revocations::new())),
            authority,
            fixed_count,
            machines: Mutex::default(),
            roster_hashes: Arc::default(),
            root: TempDir::new().unwrap(),
            epoch: Instant::now(),
            rng: Mutex::new(StdRng::seed_from_u64(seed)),
        };
        for address in 0..fixed_count {
            let credential = (fleet.authority).issue_node_credential(&get_name(address), EXPIRY);
            fleet.install_files(address, &credential.unwrap());
        }
        Arc::new(fleet)
    }

    pub async fn start(seed: u64, registrar_count: usize, fixed_count: usize) -> Arc<PoolFleet> {
        let fleet = PoolFleet::new(seed, registrar_count, fixed_count);
        (0..fixed_count).for_each(|address| fleet.start_agent(address));
        for address in 0..fixed_count {
            fleet.wait_until_ready(address).await.unwrap();
        }
        fleet
    }

    fn get_path(&self, address: usize, file: &str) -> PathBuf {
        self.root.path().join(format!("{address}/{file}"))
    }

    fn install_files(&self, address: usize, credential: &Credential) {
        fs::create_dir_all(self.get_path(address, "state")).unwrap();
        fs::write(self.get_path(address, "credential"), credential.to_pem()).unwrap();
        self.install_charter(address);
    }

    pub fn install_charter(&self, address: usize) {
        fs::write(
            self.get_path(address, "charter"),
            self.charter.lock().as_bytes(),
        )
        .unwrap();
    }

    pub fn get_machine(&self, address: usize) -> Arc<Machine> {
        self.machines.lock()[&address].clone()
    }

    /// What `insitu user revoke` confirms: each machine but those of `excluded` has stored the revocation.
    pub fn is_revocation_enforced(&self, user: &str, excluded: &BTreeSet<usize>) -> bool {
        self.machines.lock().iter().all(|(address, machine)| {
            excluded.contains(address)
                || (machine.store.has_revocation(user) && machine.store.is_inventory_confirmed())
        })
    }

    pub fn get_time(&self) -> Micros {
        Process::new(0, self.epoch, 0).get_time()
    }

    pub fn start_agent(&self, address: usize) {
        let mut store = TrustStore::open(TrustPaths {
            credential: self.get_path(address, "credential"),
            installed_inventory: self.get_path(address, "charter"),
            adopted_inventory: self.get_path(address, "state/charter"),
        })
        .unwrap();
        if address >= self.fixed_count {
            store = store.with_pool_setup(PoolSetup {
                address: address.to_string(),
                token: Ok(self.token.clone()),
                token_limits: BTreeMap::new(),
                service_account_token_path: None,
            });
        }
        let store = Arc::new(store);
        let (observed, hashes) = (Arc::downgrade(&store), self.roster_hashes.clone());
        store.add_inventory_listener(move || {
            let inventory = observed.upgrade().unwrap().get_inventory();
            let mut hashes = hashes.lock();
            let known = hashes.entry(inventory.serial).or_default();
            known.extend(inventory.roster_hash.filter(|hash| !known.contains(hash)));
        });
        let node = store.get_credential().identity.name.clone();
        let (process, status) = (
            Process::new(self.rng.lock().random(), self.epoch, 0),
            Arc::default(),
        );
        let config = AgentConfig {
            node: node.clone(),
            clock_skew: CLOCK_SKEW,
            simulated_clock_offset: 0,
            shares_writer_clock: true,
            feature_level: FEATURE_LEVEL,
            state_directory: None,
            limits: tokio::sync::watch::channel(Limits::default()).1,
            memory: insitu_memory::MemoryPool::new(0),
            metrics: Arc::default(),
            status: Arc::clone(&status),
            kubernetes: None,
        };
        let (listener, incoming) = mpsc::channel(1 << 20);
        self.switch.state.lock().listeners.insert(address, listener);
        let network = self.create_endpoint(address, Peer::Node(node.clone()));
        let logs = Arc::new(Store(Arc::new(Logs {
            node,
            ..Logs::default()
        })));
        let agent = run_agent_on(
            process.clone(),
            config,
            logs,
            store.clone(),
            network,
            incoming,
        );
        process.spawn(Box::pin(agent));
        let machine = Machine {
            process,
            store,
            status,
        };
        self.machines.lock().insert(address, Arc::new(machine));
    }

    pub fn kill_agent(&self, address: usize) {
        let machine = self.get_machine(address);
        machine.process.killed.cancel();
        // The daemon does this as soon as the inventory is confirmed.
        machine.store.store_inventory().unwrap();
    }

    /// Also waits through restarts of the agent. The error is the registrars' refusal.
    pub async fn wait_until_ready(&self, address: usize) -> Result<(), String> {
        loop {
            let status = self.get_machine(address).status.clone();
            if timeout(Duration::from_millis(100), status.admitted.cancelled())
                .await
                .is_ok()
            {
                return status.refusal.get().cloned().map_or(Ok(()), Err);
            }
        }
    }

    /// The copy has no marker, so like a snapshot it is not recognised as one.
    pub fn copy_disk(&self, address: usize) -> Disk {
        let paths = self.get_path(address, "state").read_dir().unwrap();
        let paths = paths.map(|entry| entry.unwrap().path());
        paths
            .filter(|path| *path != copy_marker::get_marker_path(&self.get_path(address, "state")))
            .map(|path| (path.clone(), fs::read(path).unwrap()))
            .collect()
    }

    pub fn replace_disk(&self, address: usize, disk: &Disk) {
        (self.copy_disk(address).iter()).for_each(|(path, _)| fs::remove_file(path).unwrap());
        (disk.iter()).for_each(|(path, content)| fs::write(path, content).unwrap());
    }

    pub fn create_endpoint(&self, address: usize, identity: Peer) -> Arc<Endpoint> {
        Arc::new(Endpoint {
            switch: self.switch.clone(),
            address,
            identity,
            connections: Mutex::default(),
        })
    }

    pub async fn send_request(
        &self,
        sender: &Endpoint,
        address: usize,
        request: &RegistryRequest,
    ) -> Option<RegistryResponse> {
        let (name, address) = (get_name(address), address.to_string());
        let send = send_registry_request(sender, (&name, &address), request);
        timeout(Duration::from_secs(8), send).await.ok()?.ok()
    }

    /// Tries random fixed nodes until one decides, so that registrars compete.
    pub async fn ask_registrars(
        &self,
        sender: &Endpoint,
        request: &RegistryRequest,
    ) -> RegistryResponse {
        loop {
            let address = self.rng.lock().random_range(0..self.fixed_count);
            match self.send_request(sender, address, request).await {
                Some(RegistryResponse::Unavailable { .. }) | None => {
                    sleep(Duration::from_millis(50)).await
                }
                Some(response) => return response,
            }
        }
    }

    /// The error is the registrars' refusal.
    pub async fn submit_proposal(
        &self,
        sender: &Endpoint,
        proposal: Proposal,
    ) -> Result<(), String> {
        match self
            .ask_registrars(sender, &RegistryRequest::Submit(proposal))
            .await
        {
            RegistryResponse::Committed { .. } => Ok(()),
            RegistryResponse::Refused(cause) => Err(cause),
            response => panic!("{response:?}"),
        }
    }

    pub async fn fetch_roster(&self, sender: &Endpoint) -> Roster {
        let request = RegistryRequest::GetRoster {
            signed_request: Vec::new(),
            is_confirmed: true,
        };
        match self.ask_registrars(sender, &request).await {
            RegistryResponse::Update(bytes) => {
                Roster::parse_snapshot(&bytes, &self.token.credential).unwrap()
            }
            response => panic!("{response:?}"),
        }
    }

    /// Gets the machine at `address` a certificate, and starts its agent.
    pub async fn enrol_machine(&self, address: usize) {
        let (key, sender, request) = self.build_enrolment(address);
        self.start_enrolled_agent(address, key, self.ask_registrars(&sender, &request).await);
    }

    /// Asks the registrars as `insitu agent` does. All fixed nodes must be registrars.
    pub async fn enrol_machine_in_order(&self, address: usize) {
        let (key, sender, request) = self.build_enrolment(address);
        let mut backoff = Backoff::default();
        loop {
            let (started, random) = (Instant::now(), self.rng.lock().random());
            let call = |index| self.send_request(&sender, index, &request);
            match ask_registrars(self.fixed_count, call).await {
                Some((_, response)) => return self.start_enrolled_agent(address, key, response),
                None => sleep(backoff.draw_delay(started.elapsed(), random)).await,
            }
        }
    }

    fn build_enrolment(&self, address: usize) -> (NodeKey, Arc<Endpoint>, RegistryRequest) {
        let key = NodeKey::generate().unwrap();
        let applicant = Applicant {
            name: get_name(address),
            address: address.to_string(),
            key: key.get_public_key().unwrap(),
            log_range: LogRange::default(),
        };
        let request =
            RegistryRequest::Enrol(Proposal::build_join(&applicant, &self.token).unwrap());
        let sender = self.create_endpoint(address, Peer::Token(POOL.into()));
        (key, sender, request)
    }

    fn start_enrolled_agent(&self, address: usize, key: NodeKey, response: RegistryResponse) {
        let RegistryResponse::Enrolled { chain, snapshot } = response else {
            panic!("the token is refused");
        };
        self.install_files(
            address,
            &key.build_credential(chain, &self.token.credential).unwrap(),
        );
        fs::write(
            self.get_path(address, &format!("state/{ROSTER_FILE_NAME}")),
            snapshot,
        )
        .unwrap();
        self.start_agent(address);
    }

    pub async fn join_pool(&self, address: usize) {
        self.enrol_machine(address).await;
        self.wait_until_ready(address).await.unwrap();
    }

    /// What `insitu node leave` does.
    pub async fn leave_pool(&self, address: usize) {
        let (name, credential) = (
            get_name(address),
            self.get_machine(address).store.get_credential(),
        );
        let sender = self.create_endpoint(address, Peer::Node(name.clone()));
        let inventory = self.fetch_roster(&sender).await.inventory;
        let request = RegistryRequest::GetLogRange;
        timeout(
            Duration::from_secs(3),
            self.send_request(&sender, address, &request),
        )
        .await
        .ok();
        let proposal = Proposal::build_leave(
            inventory.find_node(&name).unwrap(),
            self.get_time(),
            &credential,
        );
        self.submit_proposal(&sender, proposal.unwrap())
            .await
            .unwrap();
    }

    /// What `insitu node reconcile` does if the machine at `address` is silent and not in its file.
    pub async fn reconcile_absent_node(&self, address: usize) {
        let action = OperatorAction::Reconcile {
            pool: POOL.into(),
            absent: vec![get_name(address)],
            unknown: Vec::new(),
        };
        let sender = self.create_endpoint(CLIENT, Peer::Node(get_name(0)));
        let serial = self.fetch_roster(&sender).await.inventory.serial;
        let signer = self.create_signer("admin");
        let proposal = Proposal::build_operator_request(&action, serial, i64::MAX, &signer);
        self.submit_proposal(&sender, proposal).await.unwrap();
    }

    /// Signs the next charter.
    pub fn sign_charter(&self, change: impl FnOnce(&mut Inventory, &mut Revocations)) -> Proposal {
        let old = self.charter.lock().clone();
        let (mut inventory, mut revocations) = ((*old.inventory).clone(), old.revocations);
        inventory.serial += 1;
        change(&mut inventory, &mut revocations);
        let charter = self.authority.sign_inventory(inventory, revocations);
        let proposal = Proposal::Charter(charter.as_bytes().to_vec());
        *self.charter.lock() = charter;
        proposal
    }

    /// Signs the next charter, and returns once the registrars have confirmed it.
    pub async fn change_charter(&self, change: impl FnOnce(&mut Inventory, &mut Revocations)) {
        let proposal = self.sign_charter(change);
        let sender = self.create_endpoint(CLIENT, Peer::User(OPERATOR_USER.into()));
        self.submit_proposal(&sender, proposal).await.unwrap();
    }

    pub fn create_signer(&self, user: &str) -> UserSigner {
        UserSigner::new(
            &self
                .authority
                .issue_user_credential(user, EXPIRY, 0)
                .unwrap(),
        )
        .unwrap()
    }

    /// Searches all time, on `coordinator` alone.
    pub async fn run_query(&self, user: &str, coordinator: usize) -> Result<Answer, ClientError> {
        self.run_query_with_failover(user, &[coordinator]).await
    }

    /// The client starts with the first of `coordinators`.
    pub async fn run_query_with_failover(
        &self,
        user: &str,
        coordinators: &[usize],
    ) -> Result<Answer, ClientError> {
        let seed = self.rng.lock().random();
        let first_index = Process::new(seed, self.epoch, 0).get_random() as usize;
        let mut coordinators = Vec::from_iter(
            coordinators
                .iter()
                .map(|it| (get_name(*it), it.to_string())),
        );
        let first_index = first_index % coordinators.len();
        coordinators.rotate_right(first_index);
        let client = Client::with_runtime(
            Process::new(seed, self.epoch, 0),
            self.create_endpoint(CLIENT, Peer::User(user.into())),
            Arc::new(self.create_signer(user)),
            coordinators,
        );
        let mut request = build_search_request("error", Some(1));
        request.window = Window::ALL;
        read_answer(client.run(request)).await
    }

    /// Also checks that each agent's roster has the hash that its registrars have signed.
    pub fn assert_no_fork(&self) {
        for roster in self
            .machines
            .lock()
            .values()
            .flat_map(|it| it.store.get_roster())
        {
            let parsed = Roster::parse_snapshot(&roster.encode_snapshot(), &self.token.credential);
            assert_eq!(parsed.unwrap().inventory, roster.inventory);
        }
        for (serial, hashes) in self.roster_hashes.lock().iter() {
            assert!(
                hashes.len() <= 1,
                "roster {serial} has {} versions",
                hashes.len()
            );
        }
    }
}
