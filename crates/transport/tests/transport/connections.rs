//! Sharing, replacing and refusing connections.

use crate::fixture::{Server, open_trust_store};
use insitu_transport::{Listener, Network, Peer, TlsNetwork, TransportError};
use insitu_trust::{Inventory, Node, Revocations, Verifier};
use std::sync::atomic::Ordering;
use std::time::Duration;

#[tokio::test]
async fn concurrent_opens_share_one_connection_that_names_the_peer() {
    let mut server = Server::start();
    let user = TlsNetwork::for_user(
        server
            .authority
            .issue_user_credential("zoë o'x", i64::MAX, 0)
            .unwrap(),
    )
    .unwrap();
    let _channels =
        futures::future::try_join_all((0..20).map(|_| user.open("server", &server.address)))
            .await
            .unwrap();
    for _ in 0..20 {
        assert_eq!(
            server.incoming.recv().await.unwrap().peer,
            Peer::User("zoë o'x".into())
        );
    }
    let (user_counters, server_counters) = (user.get_counters(), server.network.get_counters());
    assert_eq!(server_counters.open_connections.load(Ordering::Relaxed), 1);
    assert!(server_counters.received_bytes.load(Ordering::Relaxed) > 500);
    assert!(
        user_counters.sent_bytes.load(Ordering::Relaxed)
            >= server_counters.received_bytes.load(Ordering::Relaxed)
    );
}

#[tokio::test]
async fn connection_with_an_open_channel_is_reused_after_hours() {
    let mut server = Server::start();
    let peer = server.create_peer();
    let _first_pair = server.open_pair(&peer).await;
    tokio::time::pause();
    tokio::time::sleep(Duration::from_secs(7_200)).await;
    tokio::time::resume();
    let _second_pair = server.open_pair(&peer).await;
    assert_eq!(
        peer.get_counters().open_connections.load(Ordering::Relaxed),
        1
    );
}

#[tokio::test]
async fn first_open_after_a_restart_connects_again() {
    let mut server = Server::start();
    let peer = server.create_peer();
    let (mut near, _far) = server.open_pair(&peer).await;
    server.incoming.close();
    assert!(matches!(
        near.receiver.receive().await,
        Err(TransportError::Unreachable(_))
    ));

    let socket = std::net::TcpListener::bind(&server.address).unwrap();
    server.incoming = Listener::start(socket, &server.network, server.trust.clone()).unwrap();
    server.open_pair(&peer).await;
}

#[tokio::test]
async fn another_node_at_the_address_is_not_accepted() {
    let server = Server::start();
    let error = server
        .create_peer()
        .open("other", &server.address)
        .await
        .err()
        .unwrap();
    assert!(
        error
            .to_string()
            .contains(r#"is node "server", not "other""#),
        "{error}"
    );
}

#[tokio::test]
async fn renewal_moves_new_channels_and_lets_old_ones_finish() {
    let mut server = Server::start();
    let trust = open_trust_store(&server.authority, &server.directory, "peer");
    let peer = TlsNetwork::for_node(trust.clone()).unwrap();
    let (mut old_near, mut old_far) = server.open_pair(&peer).await;
    open_trust_store(&server.authority, &server.directory, "peer");
    assert!(trust.reload_credential().unwrap());

    let _new_channel = server.open_pair(&peer).await;
    let counters = server.network.get_counters();
    assert_eq!(counters.open_connections.load(Ordering::Relaxed), 2);
    old_near.sender.send("late".into()).await.unwrap();
    assert_eq!(old_far.receiver.receive().await.unwrap().unwrap(), "late");
    drop((old_near, old_far));
    let closing = async {
        while counters.open_connections.load(Ordering::Relaxed) > 1 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), closing)
        .await
        .unwrap();
}

#[tokio::test]
async fn delivered_inventory_is_stored_and_retires_a_connected_peer() {
    let mut server = Server::start();
    let peer = server.create_peer();
    server.open_pair(&peer).await;
    let nodes = vec![Node {
        name: "peer".into(),
        retired: Some(0),
        ..Node::default()
    }];
    let signed = server.authority.sign_inventory(
        Inventory {
            serial: 5,
            fingerprint_seed: 0,
            nodes,
            ..Inventory::default()
        },
        Revocations::new(),
    );
    let exchange = async |network: &TlsNetwork, offered| {
        network
            .exchange_inventory("server", &server.address, offered)
            .await
    };
    assert!(exchange(&peer, Some(&signed)).await.is_err());
    let credential =
        server
            .authority
            .issue_user_credential(insitu_trust::OPERATOR_USER, i64::MAX, 0);
    let operator = TlsNetwork::for_user(credential.unwrap()).unwrap();
    assert!(exchange(&operator, None).await.unwrap().inventory.serial < 5);
    assert_eq!(exchange(&operator, Some(&signed)).await.unwrap(), signed);
    assert_eq!(exchange(&operator, None).await.unwrap(), signed);
    assert_eq!(
        std::fs::read(server.directory.path().join("server-inventory")).unwrap(),
        server.trust.export_inventory()
    );

    let mut channel = peer.open("server", &server.address).await.unwrap();
    let error = channel.receiver.receive().await.unwrap_err();
    assert_eq!(error.to_string(), r#"unauthorized: node "peer" is retired"#);
    assert!(server.incoming.is_empty());
}
