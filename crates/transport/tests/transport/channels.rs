//! Ordering, flow control and closing of channels.

use crate::fixture::Server;
use bytes::Bytes;
use futures::FutureExt;
use insitu_transport::{Channel, MAX_MESSAGE_BYTES, TransportError};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

fn generate_messages(seed: u64) -> Vec<Bytes> {
    let mut random = StdRng::seed_from_u64(seed);
    let edge_lengths = [0, 65_527, 65_528, 65_529, 2 * 65_528];
    let generate_message = |_| {
        let length = match random.random_range(0..10) {
            0 => random.random_range(0..1 << 20),
            1 | 2 => edge_lengths[random.random_range(0..edge_lengths.len())],
            _ => random.random_range(0..200),
        };
        let mut message = vec![0; length];
        random.fill(&mut message[..]);
        Bytes::from(message)
    };
    (0..30).map(generate_message).collect()
}

/// Sends one seed's messages while it expects another's. Each `receive` is first cancelled once.
async fn exchange_messages(
    Channel {
        mut sender,
        mut receiver,
    }: Channel,
    send_seed: u64,
    receive_seed: u64,
) {
    let sending = async move {
        for message in generate_messages(send_seed) {
            sender.send(message).await.unwrap();
        }
    };
    let receiving = async move {
        for expected in generate_messages(receive_seed)
            .into_iter()
            .map(Some)
            .chain([None])
        {
            let result = match receiver.receive().now_or_never() {
                Some(result) => result,
                None => receiver.receive().await,
            };
            assert!(
                result.unwrap() == expected,
                "a message of seed {receive_seed} differs"
            );
        }
    };
    tokio::join!(sending, receiving);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_channels_deliver_their_messages_in_order() {
    let mut server = Server::start();
    let peer = server.create_peer();
    let mut tasks = tokio::task::JoinSet::new();
    for seed in 0..20 {
        let (near, far) = server.open_pair(&peer).await;
        tasks.spawn(exchange_messages(near, seed, seed + 100));
        tasks.spawn(exchange_messages(far, seed + 100, seed));
    }
    tasks.join_all().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn messages_keep_their_order_while_lanes_are_added_and_all_lanes_close() {
    let mut server = Server::start();
    let peer = server.create_peer();
    let counters = [peer.get_counters(), server.network.get_counters()];
    let count_connections = || {
        counters
            .each_ref()
            .map(|it| it.open_connections.load(Relaxed))
    };
    let mut rounds_with_all_lanes = 0;
    for seed in 0.. {
        rounds_with_all_lanes += u32::from(count_connections() == [48, 48]);
        let (near, far) = server.open_pair(&peer).await;
        near.sender.request_lanes();
        tokio::join!(
            exchange_messages(near, seed, seed + 100),
            exchange_messages(far, seed + 100, seed)
        );
        if rounds_with_all_lanes == 3 {
            break;
        }
        assert!(seed < 1_000, "{:?} lanes", count_connections());
    }
    drop(peer);
    let wait_until_closed = async {
        while count_connections() != [0, 0] {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(30), wait_until_closed).await;
    assert!(result.is_ok(), "{:?} lanes stay open", count_connections());
}

#[tokio::test]
async fn unread_channel_stops_its_sender_and_no_other() {
    let mut server = Server::start();
    let peer = server.create_peer();
    let (mut blocked, mut unread) = server.open_pair(&peer).await;
    let mut sent_count = 0;
    while tokio::time::timeout(
        Duration::from_millis(200),
        blocked.sender.send(vec![7; 1024].into()),
    )
    .await
    .is_ok()
    {
        sent_count += 1;
        assert!(
            sent_count < 256,
            "the window does not bound an unread channel"
        );
    }
    let (near, far) = server.open_pair(&peer).await;
    tokio::join!(exchange_messages(near, 1, 2), exchange_messages(far, 2, 1));

    drop(blocked);
    for _ in 0..sent_count {
        assert_eq!(
            unread.receiver.receive().await.unwrap().unwrap().len(),
            1024
        );
    }
    assert_eq!(unread.receiver.receive().await.unwrap(), None);
}

#[tokio::test]
async fn sent_messages_outlive_the_channel_and_the_network() {
    let mut server = Server::start();
    let peer = server.create_peer();
    let (mut near, mut far) = server.open_pair(&peer).await;
    near.sender.send(vec![1; 3 << 20].into()).await.unwrap();
    drop((near, peer));
    assert_eq!(
        far.receiver.receive().await.unwrap().unwrap().len(),
        3 << 20
    );
    assert_eq!(far.receiver.receive().await.unwrap(), None);
    assert!(far.sender.send(Bytes::new()).await.is_err());
}

#[tokio::test]
async fn dropping_the_receiver_fails_a_waiting_send() {
    let mut server = Server::start();
    let peer = server.create_peer();
    let (mut near, far) = server.open_pair(&peer).await;
    near.sender.send(vec![1; 3 << 20].into()).await.unwrap();
    let (result, ()) = tokio::join!(near.sender.send(Bytes::new()), async { drop(far.receiver) });
    assert!(result.is_err());
}

#[tokio::test]
async fn ended_channels_do_not_count_toward_the_limit() {
    let mut server = Server::start();
    let peer = server.create_peer();
    for index in 0..10_000 {
        let (mut near, mut far) = server.open_pair(&peer).await;
        far.sender.send(Bytes::from_static(b"reply")).await.unwrap();
        if index % 2 == 0 {
            drop(far);
        }
        assert_eq!(near.receiver.receive().await.unwrap().unwrap(), "reply");
    }
}

#[tokio::test]
async fn oversized_message_is_not_sent() {
    let mut server = Server::start();
    let peer = server.create_peer();
    let (mut near, _far) = server.open_pair(&peer).await;
    let result = near
        .sender
        .send(vec![0; MAX_MESSAGE_BYTES + 1].into())
        .await;
    assert!(matches!(result, Err(TransportError::Protocol(_))));
}
