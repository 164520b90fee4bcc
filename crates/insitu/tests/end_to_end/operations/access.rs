//! Each kind of unauthorized or malformed input is refused and logged, and the agent keeps serving.

use super::installation::*;
use insitu_model::record::{Record, Status};
use insitu_model::request::{Operation, Options, Request};
use insitu_query::time::Window;
use insitu_testkit::wait_until;
use insitu_transport::{MAX_USER_MESSAGE_BYTES, Network, PROTOCOL_VERSION, TlsNetwork};
use insitu_trust::{Authority, Credential, NODE_DNS_NAME, Role, Signer, UserSigner};
use rustls::pki_types::PrivateKeyDer;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// One agent, named "a".
struct Target {
    installation: Installation,
    address: String,
    user: Credential,
    node: Credential,
}

impl Target {
    fn start() -> Target {
        let installation = Installation::start(&["a"]);
        let load = |path, role| Credential::load(&installation.get_path(path), role).unwrap();
        let (user, node) = (
            load("cluster/users/admin/credential.pem", Role::User),
            load("a/credential.pem", Role::Node),
        );
        Target {
            address: installation.read_setting("a", "address"),
            user,
            node,
            installation,
        }
    }

    #[track_caller]
    fn expect_refusal(&self, reason: &str) {
        self.installation.expect_audit_line("a", "refusals", reason);
        let answer = self.installation.admin.run_ndjson(&SEARCH_ALL).unwrap();
        assert_eq!((answer.exit_code, answer.lines.len()), (0, LINES_PER_NODE));
    }

    /// Sends `bytes` over TLS and reads until the agent closes the connection.
    fn send_over_tls(&self, credential: Option<&Credential>, protocol_version: u32, bytes: &[u8]) {
        let mut roots = rustls::RootCertStore::empty();
        roots
            .add(self.user.authority_certificate.clone().into())
            .unwrap();
        #[expect(
            deprecated,
            reason = "the default provider is the one that the transport uses"
        )]
        let builder = rustls::ClientConfig::builder().with_root_certificates(roots);
        let mut config = match credential.cloned() {
            Some(Credential {
                certificate,
                private_key,
                ..
            }) => builder
                .with_client_auth_cert(
                    vec![certificate.into()],
                    PrivateKeyDer::Pkcs8(private_key.into()),
                )
                .unwrap(),
            None => builder.with_no_client_auth(),
        };
        config.alpn_protocols = vec![format!("insitu/{protocol_version}").into_bytes()];
        let connection =
            rustls::ClientConnection::new(Arc::new(config), NODE_DNS_NAME.try_into().unwrap())
                .unwrap();
        let mut stream =
            rustls::StreamOwned::new(connection, TcpStream::connect(&self.address).unwrap());
        stream.sock.set_read_timeout(Some(TIMEOUT)).unwrap();
        let error = stream
            .write_all(bytes)
            .and_then(|()| stream.read_to_end(&mut Vec::new()))
            .unwrap_err();
        assert_ne!(
            error.kind(),
            std::io::ErrorKind::WouldBlock,
            "the agent kept the connection open"
        );
    }

    /// Searches with a client that skips the CLI's own checks, and asserts that it gets no data.
    async fn assert_search_fails(&self, credential: &Credential, signer: impl Signer + 'static) {
        let network = Arc::new(TlsNetwork::for_user(credential.clone()).unwrap());
        let client = insitu_client::Client::new(
            network,
            Arc::new(signer),
            vec![("a".into(), self.address.clone())],
        );
        let operation = Operation::Search {
            filter: "*".into(),
            context: 0,
        };
        let mut response = client.run(Request {
            operation,
            window: Window::ALL,
            options: Options::default(),
        });
        while let Ok(Some(record)) = response.next_record().await {
            assert!(
                matches!(&record, Record::Summary(summary) if summary.status == Status::Refused),
                "{record:?}"
            );
        }
    }

    async fn send_message(&self, credential: &Credential, message: Vec<u8>) {
        let network = TlsNetwork::for_user(credential.clone()).unwrap();
        let mut channel = network.open("a", &self.address).await.unwrap();
        channel.sender.send(message.into()).await.unwrap();
        while let Ok(Some(_)) = channel.receiver.receive().await {}
    }
}

struct FaultySigner(UserSigner, fn(&UserSigner, &[u8], i64) -> Vec<u8>);

impl Signer for FaultySigner {
    fn sign_request(&self, payload: &[u8], expiry: i64) -> Vec<u8> {
        self.1(&self.0, payload, expiry)
    }
}

#[test]
fn connection_without_a_valid_certificate_or_version_is_refused() {
    let target = Target::start();
    target.send_over_tls(None, PROTOCOL_VERSION, b"hello");
    target.expect_refusal("no certificates");

    let foreign_user = Authority::generate()
        .unwrap()
        .issue_user_credential("admin", i64::MAX, 1)
        .unwrap();
    target.send_over_tls(Some(&foreign_user), PROTOCOL_VERSION, b"hello");
    target.expect_refusal("another cluster's authority");

    target.send_over_tls(Some(&target.user), PROTOCOL_VERSION + 1, b"hello");
    target.expect_refusal("another protocol version");

    let mut plain_stream = TcpStream::connect(&target.address).unwrap();
    plain_stream.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    target.expect_refusal("protocol violation");
}

#[tokio::test]
async fn expired_or_revoked_user_is_refused() {
    let target = Target::start();
    let authority =
        Authority::load(&target.installation.get_path("cluster/authority.pem")).unwrap();
    let expired_user = authority
        .issue_user_credential("bob", 1_700_000_000_000_000, 1)
        .unwrap();
    target
        .assert_search_fails(&expired_user, UserSigner::new(&expired_user).unwrap())
        .await;
    target.expect_refusal("certificate expired");
    target
        .assert_search_fails(&target.user, UserSigner::new(&expired_user).unwrap())
        .await;
    target.expect_refusal(r#"user \"bob\" expired"#);

    let alice = target.installation.add_user("alice", "1d");
    assert_output(&alice.run(&SEARCH_ALL).unwrap(), 0, "line 0 of a");
    target
        .installation
        .expect_audit_line("a", "queries", r#""user":"alice""#);
    assert_output(
        &target
            .installation
            .run_operator_command(&["user", "revoke", "alice"]),
        0,
        "1 of 1 nodes enforce",
    );
    let output = alice.run(&SEARCH_ALL).unwrap();
    assert!(
        output.exit_code != 0 && output.stdout.is_empty() && output.stderr.contains("revoked"),
        "{output:?}"
    );
    target.expect_refusal(r#"user \"alice\" is revoked"#);
}

#[tokio::test]
async fn altered_or_expired_request_is_refused() {
    let target = Target::start();
    let create_signer = |fault| FaultySigner(UserSigner::new(&target.user).unwrap(), fault);
    let altering_signer = create_signer(|signer, payload, expiry| {
        let mut request = signer.sign_request(payload, expiry);
        let position = request
            .windows(payload.len())
            .position(|window| window == payload)
            .unwrap();
        request[position + payload.len() / 2] ^= 1;
        request
    });
    target
        .assert_search_fails(&target.user, altering_signer)
        .await;
    target.expect_refusal("the signature is wrong");

    target
        .assert_search_fails(
            &target.user,
            create_signer(|signer, payload, _| signer.sign_request(payload, 0)),
        )
        .await;
    target.expect_refusal(r#"the request of user \"admin\" expired"#);
}

#[tokio::test]
async fn node_credential_cannot_start_a_query() {
    let target = Target::start();
    // Not even with a user's valid signature, which a node sees whenever that user queries.
    target
        .assert_search_fails(&target.node, UserSigner::new(&target.user).unwrap())
        .await;
    target.expect_refusal("a node's credential cannot start a query");

    let installation = &target.installation;
    std::fs::copy(
        installation.get_path("a/credential.pem"),
        installation.get_path("cluster/users/admin/credential.pem"),
    )
    .unwrap();
    assert_output(
        &installation.admin.run(&SEARCH_ALL).unwrap(),
        1,
        r#"expected a user's credential, found that of node "a""#,
    );
}

fn open_node_network(
    installation: &Installation,
    name: &str,
) -> (TlsNetwork, Arc<insitu_trust::TrustStore>) {
    let trust = insitu_trust::TrustStore::open(insitu_trust::TrustPaths {
        credential: installation.get_path(&format!("{name}/credential.pem")),
        installed_inventory: installation.get_path(&format!("{name}/inventory.signed")),
        adopted_inventory: installation.get_path(&format!("{name}/unused")),
    });
    let trust = Arc::new(trust.unwrap());
    (TlsNetwork::for_node(trust.clone()).unwrap(), trust)
}

/// A search that "a" coordinates. It runs until this is dropped, because the test plays node "b" and never answers.
struct RunningSearch {
    /// The call that "a" has sent to "b".
    message: Vec<u8>,
    _channel: insitu_transport::Channel,
    client: tokio::task::JoinHandle<()>,
}

impl Drop for RunningSearch {
    fn drop(&mut self) {
        self.client.abort();
    }
}

impl RunningSearch {
    async fn start(installation: &mut Installation, nodes: &str) -> RunningSearch {
        installation.stop_agent("b");
        RunningSearch::start_without_agent(installation, nodes).await
    }

    /// The agent of "b" must not run.
    async fn start_without_agent(installation: &Installation, nodes: &str) -> RunningSearch {
        let (network, trust) = open_node_network(installation, "b");
        let socket = TcpListener::bind(installation.read_setting("b", "address")).unwrap();
        let mut incoming = insitu_transport::Listener::start(socket, &network, trust).unwrap();
        let user = Credential::load(
            &installation.get_path("cluster/users/admin/credential.pem"),
            Role::User,
        )
        .unwrap();
        let client = insitu_client::Client::new(
            Arc::new(TlsNetwork::for_user(user.clone()).unwrap()),
            Arc::new(UserSigner::new(&user).unwrap()),
            vec![("a".into(), installation.read_setting("a", "address"))],
        );
        let request = Request {
            operation: Operation::Search {
                filter: "*".into(),
                context: 0,
            },
            window: Window::ALL,
            options: Options {
                nodes: Some(nodes.into()),
                stall_timeout: Some(60_000_000),
                timeout: 60_000_000,
                ..Options::default()
            },
        };
        let client = tokio::spawn(async move {
            let mut response = client.run(request);
            while let Ok(Some(_)) = response.next_record().await {}
        });
        loop {
            let mut channel = incoming.recv().await.unwrap().channel;
            let message = channel.receiver.receive().await.unwrap().unwrap();
            // The other channels are for pings, and have no signed query.
            if message.windows(5).any(|window| window == b"admin") {
                tokio::spawn(async move { while incoming.recv().await.is_some() {} });
                return RunningSearch {
                    message: message.into(),
                    _channel: channel,
                    client,
                };
            }
        }
    }

    /// The call to "b" with "c" as its target. `number` counts the query's calls from 0.
    fn redirect_call(&self, number: u8) -> Vec<u8> {
        let find_last = |message: &[u8], bytes: &[u8]| {
            message
                .windows(bytes.len())
                .rposition(|window| window == bytes)
                .unwrap()
        };
        let mut message = self.message.clone();
        // In CBOR, the targets are tag 4 and an array of one map, whose tag 1 is the node. The call ends with them.
        let targets = message
            .windows(5)
            .rposition(|window| matches!(window, [4, 0x81, 0xa0..=0xaf, 1, 1]))
            .unwrap();
        message[targets + 4] = 2;
        if number > 0 {
            // The call is tag 4 of the message, and a map that starts with the mode, since its number is 0.
            let call = find_last(&message[..targets], &[4, 0xa3, 2]) + 1;
            message.splice(call..=call, [0xa4, 1, number]);
        }
        message
    }
}

/// Sends `message` from node `caller` to node `callee`, and returns the first reply.
async fn send_as_node(
    installation: &Installation,
    caller: &str,
    callee: &str,
    message: Vec<u8>,
) -> Vec<u8> {
    let (network, _) = open_node_network(installation, caller);
    let address = installation.read_setting(callee, "address");
    let mut channel = network.open(callee, &address).await.unwrap();
    channel.sender.send(message.into()).await.unwrap();
    channel.receiver.receive().await.unwrap().unwrap().into()
}

/// A refusal has only a tag and a reason.
const MAX_REFUSAL_BYTES: usize = 8;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_cannot_use_a_running_query_to_ask_another() {
    let mut installation = Installation::start(&["a", "b", "c"]);
    let search = RunningSearch::start(&mut installation, "*").await;
    installation.expect_audit_line("c", "queries", "search *");
    for (number, cause) in [(0, "not above this node"), (1, "lacks this node's token")] {
        let reply = send_as_node(&installation, "b", "c", search.redirect_call(number)).await;
        assert!(reply.len() <= MAX_REFUSAL_BYTES, "{reply:?}");
        installation.expect_audit_line("c", "refusals", cause);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_cannot_bring_a_query_to_a_node_that_lacks_it() {
    let mut installation = Installation::start(&["a", "b", "c"]);
    let search = RunningSearch::start(&mut installation, "node:b").await;
    for number in [0, 1] {
        let reply = send_as_node(&installation, "b", "c", search.redirect_call(number)).await;
        assert!(reply.len() <= MAX_REFUSAL_BYTES, "{reply:?}");
    }
    installation.expect_audit_line("c", "refusals", "not above this node");
    // The same message is valid from the coordinator.
    let reply = send_as_node(&installation, "a", "c", search.redirect_call(0)).await;
    assert!(reply.len() > MAX_REFUSAL_BYTES, "{reply:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restarted_node_does_not_serve_an_ended_query_again() {
    let mut installation = Installation::start(&["a", "b", "c"]);
    let search = RunningSearch::start(&mut installation, "*").await;
    installation.expect_audit_line("c", "queries", "search *");
    let message = search.redirect_call(0);
    drop(search);
    let path = installation.get_path("c/state/used-queries");
    let is_stored =
        || Ok(std::fs::read(&path).is_ok_and(|it| it.windows(5).any(|name| name == b"admin")));
    insitu_testkit::wait_until("the query is stored", TIMEOUT, is_stored).unwrap();
    installation.stop_agent("c");
    installation.start_agent("c");
    let reply = send_as_node(&installation, "a", "c", message).await;
    assert!(reply.len() <= MAX_REFUSAL_BYTES, "{reply:?}");
    installation.expect_audit_line("c", "refusals", "already ended");
}

/// Restarts a node during a query, calls `during_outage` while it is down, and sends it that query again.
async fn assert_restart_serves_no_query_again(during_outage: fn(&Installation)) {
    let mut installation = Installation::start(&["a", "b", "c"]);
    let search = RunningSearch::start(&mut installation, "node:b").await;
    let message = search.redirect_call(0);
    // The open channel keeps the query running on "c".
    let (network, _) = open_node_network(&installation, "a");
    let address = installation.read_setting("c", "address");
    let mut channel = network.open("c", &address).await.unwrap();
    channel.sender.send(message.clone().into()).await.unwrap();
    while channel.receiver.receive().await.unwrap().unwrap().len() <= MAX_REFUSAL_BYTES {}
    installation.stop_agent("c");
    drop(search);
    during_outage(&installation);
    installation.start_agent("c");
    let reply = send_as_node(&installation, "a", "c", message).await;
    assert!(
        reply.len() <= MAX_REFUSAL_BYTES,
        "a restarted node serves a query again"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn query_that_ran_at_a_restart_is_not_served_again() {
    assert_restart_serves_no_query_again(|_| {}).await;
}

/// The record of served queries is not synced, so a power loss can discard it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a restarted node serves a query again")]
async fn known_issue_418_query_is_not_served_again_after_a_power_loss() {
    assert_restart_serves_no_query_again(|installation| {
        std::fs::remove_file(installation.get_path("c/state/used-queries")).unwrap();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_of_a_large_region_can_permit_calls_only_within_it() {
    let fillers = Vec::from_iter((4..69).map(|index| format!("n{index}")));
    let names = Vec::from_iter(
        ["a", "b", "c", "d"]
            .into_iter()
            .chain(fillers.iter().map(String::as_str)),
    );
    let mut installation = Installation::create(&names);
    // The other region has 65 nodes, with the gateway "b".
    let path = installation.get_path("inventory.toml");
    let mut inventory = std::fs::read_to_string(&path).unwrap();
    for name in ["a", "c", "n4", "n5"] {
        let line = format!("name = '{name}'\n");
        inventory = inventory.replace(&line, &format!("{line}labels.region = 'near'\n"));
    }
    std::fs::write(path, inventory).unwrap();
    assert_output(&installation.run_init(), 0, "inventory 2");
    // No agent of that region runs yet, so no slow pong or hedge can give its role to another node.
    installation.deploy_node("a");
    installation.deploy_node("c");
    installation.copy_directory("cluster/nodes/b", "b");
    let search = RunningSearch::start_without_agent(&installation, "node:b").await;
    installation.deploy_node("d");
    let message = &search.message;
    // In CBOR, the call ends with its target under tag 4, a flag under tag 5, and its delegation under tag 6. That is a map whose tag 2
    // is the key.
    let targets = message
        .windows(5)
        .rposition(|window| matches!(window, [4, 0x81, 0xa0..=0xaf, 1, 1]))
        .unwrap();
    let delegation = (message.windows(5))
        .rposition(|window| matches!(window, [6, 0xa1..=0xa2, 2, 0x58, 32]))
        .unwrap();
    let (key, other_entries) = message[delegation + 5..].split_first_chunk().unwrap();
    let build_call = |node: u8| {
        let target = [4, 0x81, 0xa2, 1, node, 4, 0x48, 1, 1, 1, 1, 1, 1, 1, 1];
        let permits = [
            5,
            0xf4,
            6,
            message[delegation + 1],
            1,
            0x81,
            0x82,
            node,
            0x58,
            64,
        ];
        let permit = insitu_trust::PermitKey::from_bytes(key).sign_permit(node.into());
        [
            &message[..targets],
            &target,
            &permits,
            &permit,
            other_entries,
        ]
        .concat()
    };
    let reply = send_as_node(&installation, "c", "d", build_call(3)).await;
    assert!(reply.len() > MAX_REFUSAL_BYTES, "{reply:?}");
    let reply = send_as_node(&installation, "b", "c", build_call(2)).await;
    assert!(
        reply.len() <= MAX_REFUSAL_BYTES,
        "the gateway has asked another region"
    );
    installation.expect_audit_line("c", "refusals", "not above this node");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_node_can_replay_a_query_that_has_ended() {
    const LATER_QUERY_COUNT: usize = 300;
    let mut installation = Installation::start(&["a", "b", "c"]);
    let search = RunningSearch::start(&mut installation, "*").await;
    installation.expect_audit_line("c", "queries", "search *");
    let message = search.redirect_call(0);
    let original_message = search.message.clone();
    drop(search);
    for _ in 0..LATER_QUERY_COUNT {
        installation
            .admin
            .run(&["search", "node:c", "--coordinator=a"])
            .unwrap();
    }
    for (caller, callee, message, cause) in [
        ("b", "a", original_message, "not above this node"),
        ("b", "c", message.clone(), "not above this node"),
        ("a", "c", message, "already ended"),
    ] {
        let reply = send_as_node(&installation, caller, callee, message).await;
        assert!(
            reply.len() <= MAX_REFUSAL_BYTES,
            "{caller} to {callee}: {reply:?}"
        );
        installation.expect_audit_line(callee, "refusals", cause);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn user_credential_cannot_act_as_a_node() {
    let mut installation = Installation::start(&["a", "b"]);
    let message = RunningSearch::start(&mut installation, "*")
        .await
        .message
        .clone();
    let user = Credential::load(
        &installation.get_path("cluster/users/admin/credential.pem"),
        Role::User,
    )
    .unwrap();
    let user_network = TlsNetwork::for_user(user).unwrap();
    let mut channel = user_network
        .open("a", &installation.read_setting("a", "address"))
        .await
        .unwrap();
    channel.sender.send(message.into()).await.unwrap();
    installation.expect_audit_line("a", "refusals", "a user's credential cannot act as a node");

    std::fs::copy(
        installation.get_path("cluster/users/admin/credential.pem"),
        installation.get_path("b/credential.pem"),
    )
    .unwrap();
    let output = installation.admin.run(&[
        "agent",
        "--config",
        installation.get_path("b/agent.toml").to_str().unwrap(),
    ]);
    assert_output(&output.unwrap(), 1, "expected a node's credential");
}

/// Serves TLS at `address` with `credential` until the process ends. Counts the connections that sent data.
fn start_tls_server(
    address: &str,
    credential: Credential,
    protocol_version: u32,
) -> Arc<AtomicUsize> {
    #[expect(
        deprecated,
        reason = "the default provider is the one that the transport uses"
    )]
    let builder = rustls::ServerConfig::builder().with_no_client_auth();
    let key = PrivateKeyDer::Pkcs8(credential.private_key.into());
    let mut config = builder
        .with_single_cert(vec![credential.certificate.into()], key)
        .unwrap();
    config.alpn_protocols = vec![format!("insitu/{protocol_version}").into_bytes()];
    let config = Arc::new(config);
    let listener = TcpListener::bind(address).unwrap();
    let sender_count = Arc::new(AtomicUsize::new(0));
    let counter = sender_count.clone();
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            socket
                .set_read_timeout(Some(Duration::from_secs(2)))
                .unwrap();
            let connection = rustls::ServerConnection::new(config.clone()).unwrap();
            let mut stream = rustls::StreamOwned::new(connection, socket);
            counter.fetch_add(usize::from(stream.read_exact(&mut [0]).is_ok()), Relaxed);
        }
    });
    sender_count
}

#[test]
fn user_credential_cannot_serve_as_the_node_of_the_same_name() {
    for (role, is_trusted) in [(Role::Node, true), (Role::User, false)] {
        let mut installation = Installation::start(&["a"]);
        installation.add_user("a", "1d");
        installation.stop_agent("a");
        let path = if is_trusted {
            "a/credential.pem"
        } else {
            "cluster/users/a/credential.pem"
        };
        let credential = Credential::load(&installation.get_path(path), role).unwrap();
        let sender_count = start_tls_server(
            &installation.read_setting("a", "address"),
            credential,
            PROTOCOL_VERSION,
        );
        assert_eq!(installation.admin.run(&SEARCH_ALL).unwrap().exit_code, 1);
        assert_eq!(sender_count.load(Relaxed) > 0, is_trusted, "{role:?}");
    }
}

#[test]
fn node_of_another_protocol_version_is_named() {
    let mut installation = Installation::start(&["a", "b"]);
    installation.stop_agent("b");
    let credential =
        Credential::load(&installation.get_path("b/credential.pem"), Role::Node).unwrap();
    start_tls_server(
        &installation.read_setting("b", "address"),
        credential,
        PROTOCOL_VERSION + 100,
    );
    let arguments = [&SEARCH_ALL[..], &["--coordinator=a"]].concat();
    wait_until("node b is named for its version", TIMEOUT, || {
        let answer = installation.admin.run_ndjson(&arguments)?;
        check_answer(&answer);
        Ok(answer.summary.coverage.nodes[1].reason.as_deref() == Some("version"))
    })
    .unwrap();
}

#[test]
fn client_that_finds_only_other_versions_names_them_and_the_remedy() {
    let installation = Installation::create(&["a", "b"]);
    for node in ["a", "b"] {
        let directory = format!("cluster/nodes/{node}");
        installation.copy_directory(&directory, node);
        let path = installation.get_path(&format!("{directory}/credential.pem"));
        let credential = Credential::load(&path, Role::Node).unwrap();
        start_tls_server(
            &installation.read_setting(node, "address"),
            credential,
            PROTOCOL_VERSION - 1,
        );
    }
    let output = installation.admin.run(&SEARCH_ALL).unwrap();
    assert_output(
        &output,
        1,
        "The agents on a, b lack this client's protocol version",
    );
    assert_output(&output, 1, "Upgrade them");
}

#[tokio::test]
async fn oversized_or_malformed_message_is_refused() {
    let target = Target::start();
    const OPEN: [u8; 8] = [0; 8];
    let frame_cases: [(&[u8], &str); 3] = [
        (&[0, 0, 0, 0, 99, 0, 0, 0], "unknown frame kind 99"),
        (
            &[0, 0, 0, 0, 1, 255, 255, 255],
            "16777215 bytes exceeds the limit",
        ),
        (&OPEN, "channel 0 is already open"),
    ];
    for (frame, reason) in frame_cases {
        target.send_over_tls(
            Some(&target.user),
            PROTOCOL_VERSION,
            &[&OPEN, frame].concat(),
        );
        target.expect_refusal(reason);
    }
    target
        .send_message(&target.user, vec![0; MAX_USER_MESSAGE_BYTES + 1])
        .await;
    target.expect_refusal("exceeds the limit of 1048576 bytes");
    for credential in [&target.user, &target.node] {
        target.send_message(credential, vec![0xff; 100]).await;
        target.expect_refusal("malformed");
    }
}

#[test]
fn query_cannot_reach_a_file_outside_the_sources() {
    let target = Target::start();
    write_log(&target.installation.get_path("a/private"), "private");
    let path_filter = format!(
        "path:\"{}\"",
        target.installation.get_path("a/private/app.log").display()
    );
    for filter in [&path_filter, "path:*/../private/app.log", "private"] {
        let answer = target
            .installation
            .admin
            .run_ndjson(&["search", filter, SEARCH_ALL[2]])
            .unwrap();
        assert_eq!(
            (answer.exit_code, answer.summary.count.total),
            (0, 0),
            "{filter}"
        );
    }
}

#[test]
fn query_beyond_the_depth_or_regex_limit_is_a_usage_error() {
    let target = Target::start();
    let deep_filter = format!("{}a{}", "(".repeat(5000), ")".repeat(5000));
    for filter in [&deep_filter, r#"~"((\w{100}){100}){100}""#] {
        assert_output(
            &target.installation.admin.run(&["search", filter]).unwrap(),
            2,
            "error",
        );
    }
}

#[test]
fn a_renewal_asks_for_the_groups_that_the_directory_has_lost() {
    let installation = Installation::start(&["a"]);
    let add_user = |arguments: &[&str]| {
        installation.run_operator_command(&[&["user", "add"], arguments].concat())
    };
    assert_output(&add_user(&["bob", "--groups=web"]), 0, "");
    std::fs::remove_file(installation.get_path("cluster/users/bob/credential.pem")).unwrap();
    assert_output(&add_user(&["bob"]), 1, "--groups or --all-groups");
    assert_output(&add_user(&["new"]), 0, "");

    std::fs::remove_dir_all(installation.get_path("cluster/users")).unwrap();
    assert_output(&installation.run_init(), 0, "");
    assert_output(&add_user(&["bob"]), 1, "--groups or --all-groups");
    assert_output(&add_user(&["bob", "--groups=web"]), 0, "");
    assert_output(&add_user(&["bob"]), 0, "in the groups web");
}
