//! A node named "server" that listens on loopback, and credentials to reach it.

use insitu_transport::{Channel, Incoming, Listener, Network, TlsNetwork};
use insitu_trust::*;
use std::net::TcpListener;
use std::sync::Arc;
use tempfile::TempDir;
use tokio::sync::mpsc;

pub struct Server {
    pub authority: Authority,
    pub trust: Arc<TrustStore>,
    pub network: TlsNetwork,
    pub address: String,
    pub incoming: mpsc::Receiver<Incoming>,
    pub directory: TempDir,
}

pub fn open_trust_store(authority: &Authority, directory: &TempDir, name: &str) -> Arc<TrustStore> {
    let paths = TrustPaths {
        credential: directory.path().join(name),
        installed_inventory: directory.path().join("inventory"),
        adopted_inventory: directory.path().join(format!("{name}-inventory")),
    };
    std::fs::write(
        &paths.credential,
        authority
            .issue_node_credential(name, i64::MAX)
            .unwrap()
            .to_pem(),
    )
    .unwrap();
    let inventory = authority.sign_inventory(Inventory::default(), Revocations::new());
    std::fs::write(&paths.installed_inventory, inventory.as_bytes()).unwrap();
    Arc::new(TrustStore::open(paths).unwrap())
}

impl Server {
    pub fn start() -> Server {
        let (authority, directory) = (Authority::generate().unwrap(), TempDir::new().unwrap());
        let trust = open_trust_store(&authority, &directory, "server");
        let network = TlsNetwork::for_node(trust.clone()).unwrap();
        let socket = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap().to_string();
        let incoming = Listener::start(socket, &network, trust.clone()).unwrap();
        Server {
            authority,
            trust,
            network,
            address,
            incoming,
            directory,
        }
    }

    /// The network of another node, named "peer".
    pub fn create_peer(&self) -> TlsNetwork {
        TlsNetwork::for_node(open_trust_store(&self.authority, &self.directory, "peer")).unwrap()
    }

    /// Opens a channel from `network`, and returns its near and far end.
    pub async fn open_pair(&mut self, network: &TlsNetwork) -> (Channel, Channel) {
        let near = network.open("server", &self.address).await.unwrap();
        (near, self.incoming.recv().await.unwrap().channel)
    }
}
