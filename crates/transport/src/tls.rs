//! Mutual TLS 1.3 under the cluster's authority, with the protocol and its version agreed through ALPN.

use crate::certificates::CertificateVerifier;
use crate::socket::{Socket, TrafficCounters};
use crate::{PROTOCOL_VERSION, TransportError};
use insitu_trust::{Credential, Identity, Inventory, NODE_DNS_NAME, TrustError};
use parking_lot::Mutex;
use rustls::client::Resumption;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::NoServerSessionStorage;
use rustls::{AlertDescription, CipherSuite, ClientConfig, ServerConfig};
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// Short, because a new attempt reaches a host that has come back sooner than TCP's backoff does.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// Short for the same reason: after a partition, a new connection beats the old one's retransmission timer.
const OUTGOING_PEER_TIMEOUT: Duration = Duration::from_secs(10);
/// Long, because a client that writes to a pager may stop reading its socket.
const INCOMING_PEER_TIMEOUT: Duration = Duration::from_secs(120);
/// One gateway in each of this many other regions.
const MAX_CONNECTIONS_WITH_LANES: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Protocol {
    Channels,
    Inventory,
    /// A [`crate::lanes::ConnectionToken`] and a lane ID, and then frames of that connection.
    Lane,
}

impl Protocol {
    const ALL: [Protocol; 3] = [Protocol::Channels, Protocol::Inventory, Protocol::Lane];

    fn get_alpn_name(self) -> Vec<u8> {
        match self {
            Protocol::Channels => format!("insitu/{PROTOCOL_VERSION}").into_bytes(),
            Protocol::Lane => format!("insitu-lane/{PROTOCOL_VERSION}").into_bytes(),
            Protocol::Inventory => b"insitu-inventory/2".to_vec(),
        }
    }
}

/// A connection after its handshake.
pub(crate) struct Session {
    pub stream: TlsStream<Socket>,
    pub peer: Identity,
    pub protocol: Protocol,
}

impl Session {
    fn new(stream: TlsStream<Socket>) -> Result<Session, TransportError> {
        let (_, state) = stream.get_ref();
        let certificate = state.peer_certificates().and_then(<[_]>::first);
        let certificate =
            certificate.ok_or_else(|| TransportError::Unauthorized("no certificate".into()))?;
        let peer = Identity::from_certificate(certificate)?;
        let is_agreed =
            |protocol: &Protocol| state.alpn_protocol() == Some(&protocol.get_alpn_name());
        let protocol = Protocol::ALL
            .into_iter()
            .find(is_agreed)
            .ok_or(TransportError::Version)?;
        Ok(Session {
            stream,
            peer,
            protocol,
        })
    }
}

/// One process's end of all its connections.
pub(crate) struct Endpoint {
    pub get_credential: Box<dyn Fn() -> Arc<Credential> + Send + Sync>,
    pub get_inventory: OnceLock<Box<dyn Fn() -> Arc<Inventory> + Send + Sync>>,
    pub counters: Arc<TrafficCounters>,
    /// One for each outgoing connection that has further lanes.
    pub lane_permits: Semaphore,
    configs: Mutex<Arc<Configs>>,
}

struct Configs {
    credential: Arc<Credential>,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Configs {
    fn new(credential: Arc<Credential>) -> Result<Arc<Configs>, rustls::Error> {
        #[expect(
            deprecated,
            reason = "aws-lc-rs takes 50 ms to start in each process; see journal/design/transport.md"
        )]
        let mut provider = rustls::crypto::ring::default_provider();
        provider
            .cipher_suites
            .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
        // The provider's first choice is P-384, which makes a handshake several times slower.
        provider.kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
        let provider = Arc::new(provider);
        let verifier = Arc::new(CertificateVerifier::new(credential.clone(), &provider)?);
        let chain = [&credential.certificate].into_iter();
        let chain = chain.chain(&credential.issuer_certificate).cloned();
        let chain = Vec::from_iter(chain.map(CertificateDer::from));
        let key = PrivateKeyDer::Pkcs8(credential.private_key.clone().into());

        // Sessions are not resumed, so that each connection checks the certificates anew.
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key)?;
        server.alpn_protocols = Protocol::ALL.map(Protocol::get_alpn_name).to_vec();
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        Ok(Arc::new(Configs {
            credential,
            client: Arc::new(client),
            server: Arc::new(server),
        }))
    }
}

impl Endpoint {
    pub(crate) fn new(
        get_credential: impl Fn() -> Arc<Credential> + Send + Sync + 'static,
    ) -> Result<Endpoint, TransportError> {
        let configs = Mutex::new(Configs::new(get_credential())?);
        Ok(Endpoint {
            get_credential: Box::new(get_credential),
            get_inventory: OnceLock::new(),
            counters: Arc::default(),
            lane_permits: Semaphore::new(MAX_CONNECTIONS_WITH_LANES),
            configs,
        })
    }

    /// The configs for the current credential, built again after a renewal.
    fn get_configs(&self) -> Result<Arc<Configs>, TransportError> {
        let credential = (self.get_credential)();
        let mut configs = self.configs.lock();
        if !Arc::ptr_eq(&configs.credential, &credential) {
            *configs = Configs::new(credential)?;
        }
        Ok(configs.clone())
    }

    /// Connects to `address` and checks that `node` answers there.
    pub(crate) async fn connect(
        &self,
        node: &str,
        address: &str,
        protocol: Protocol,
    ) -> Result<Session, TransportError> {
        let stream =
            run_with_timeout("TCP connect", CONNECT_TIMEOUT, TcpStream::connect(address)).await?;
        let socket = Socket::new(stream, OUTGOING_PEER_TIMEOUT, self.counters.clone())?;
        let server_name =
            ServerName::try_from(NODE_DNS_NAME).expect("NODE_DNS_NAME is a valid DNS name");
        let connector = TlsConnector::from(self.get_configs()?.client.clone());
        let handshake = connector
            .with_alpn(vec![protocol.get_alpn_name()])
            .connect(server_name, socket);
        let session = Session::new(
            run_with_timeout("TLS handshake", HANDSHAKE_TIMEOUT, handshake)
                .await?
                .into(),
        )?;
        if session.peer.issuer.is_some() {
            let inventory = self.get_inventory.get().map(|get| get());
            inventory
                .unwrap_or_default()
                .check_issued_identity(&session.peer)?;
        }
        if session.peer.name != node {
            return Err(TransportError::Unreachable(format!(
                "{address} is {}, not {node:?}",
                session.peer
            )));
        }
        Ok(session)
    }

    /// Any node can have issued the peer's certificate. The caller must check that with the inventory, and can then
    /// tell the peer why it is refused.
    pub(crate) async fn accept(&self, stream: TcpStream) -> Result<Session, TransportError> {
        let socket = Socket::new(stream, INCOMING_PEER_TIMEOUT, self.counters.clone())?;
        let handshake = TlsAcceptor::from(self.get_configs()?.server.clone()).accept(socket);
        Session::new(
            run_with_timeout("TLS handshake", HANDSHAKE_TIMEOUT, handshake)
                .await?
                .into(),
        )
    }
}

/// Fails with an error that names `operation` if `future` takes longer than `limit`.
pub(crate) async fn run_with_timeout<T, E: Into<TransportError>>(
    operation: &str,
    limit: Duration,
    future: impl Future<Output = Result<T, E>>,
) -> Result<T, TransportError> {
    match timeout(limit, future).await {
        Ok(result) => result.map_err(Into::into),
        Err(_) => Err(TransportError::TimedOut(format!(
            "{operation} timed out after {limit:?}"
        ))),
    }
}

impl From<rustls::Error> for TransportError {
    fn from(error: rustls::Error) -> TransportError {
        use rustls::Error::*;
        match error {
            NoApplicationProtocol | AlertReceived(AlertDescription::NoApplicationProtocol) => {
                TransportError::Version
            }
            InvalidCertificate(
                rustls::CertificateError::BadSignature | rustls::CertificateError::UnknownIssuer,
            ) => TransportError::Unauthorized(
                "the peer's certificate is from another cluster's authority".into(),
            ),
            InvalidCertificate(_) | NoCertificatesPresented | InconsistentKeys(_) => {
                TransportError::Unauthorized(error.to_string())
            }
            AlertReceived(alert) => {
                TransportError::Unauthorized(format!("the peer refused TLS with alert {alert:?}"))
            }
            _ => TransportError::Protocol(error.to_string()),
        }
    }
}

impl From<io::Error> for TransportError {
    fn from(error: io::Error) -> TransportError {
        match error.downcast::<rustls::Error>() {
            Ok(tls_error) => tls_error.into(),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                TransportError::Unreachable("the peer closed the connection".into())
            }
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                TransportError::TimedOut(error.to_string())
            }
            Err(error) => TransportError::Unreachable(error.to_string()),
        }
    }
}

impl From<TrustError> for TransportError {
    fn from(error: TrustError) -> TransportError {
        TransportError::Unauthorized(error.0)
    }
}
