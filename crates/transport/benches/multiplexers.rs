//! Compares this crate's multiplexer with h2 and yamux over the same TLS: `cargo bench -p insitu-transport`.
//!
//! Both ends run on one thread, so each figure is the CPU time of both together.

#[path = "../tests/transport/fixture.rs"]
#[expect(
    dead_code,
    reason = "the benchmark needs only part of the tests' fixture"
)]
mod fixture;

use bytes::Bytes;
use fixture::Server;
use futures::{AsyncReadExt, AsyncWriteExt};
use insitu_transport::Network;
use insitu_trust::NODE_DNS_NAME;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::io::{BufReader, BufWriter};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsStream;
use tokio_util::compat::TokioAsyncReadCompatExt;

const EXCHANGE_COUNT: usize = 20_000;
const REQUEST: &[u8] = &[1; 400];
const SMALL_REPLY_BYTES: usize = 100;
const BULK_REPLY_BYTES: usize = 1 << 30;
const MESSAGE_BYTES: usize = 256 << 10;
static MESSAGE: [u8; MESSAGE_BYTES] = [2; MESSAGE_BYTES];

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn get_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime)
        .try_into()
        .unwrap()
}

/// A request holds the length of its reply.
fn build_request(reply_bytes: usize) -> Bytes {
    [&reply_bytes.to_le_bytes(), &REQUEST[8..]].concat().into()
}

fn list_reply_messages(request: &[u8]) -> impl Iterator<Item = Bytes> + use<> {
    let reply_bytes = usize::from_le_bytes(request[..8].try_into().unwrap());
    let message = Bytes::from_static(&MESSAGE[..reply_bytes.min(MESSAGE_BYTES)]);
    std::iter::repeat_n(message, reply_bytes.div_ceil(MESSAGE_BYTES))
}

/// `exchange` opens a channel, sends the request and returns the length of the reply.
async fn measure_exchanges(name: &str, mut exchange: impl AsyncFnMut(Bytes) -> usize) {
    let start = get_cpu_time();
    for _ in 0..EXCHANGE_COUNT {
        assert_eq!(
            exchange(build_request(SMALL_REPLY_BYTES)).await,
            SMALL_REPLY_BYTES
        );
    }
    let exchange_micros = (get_cpu_time() - start).as_secs_f64() * 1e6 / EXCHANGE_COUNT as f64;
    let start = get_cpu_time();
    assert_eq!(
        exchange(build_request(BULK_REPLY_BYTES)).await,
        BULK_REPLY_BYTES
    );
    let gigabytes_per_second =
        BULK_REPLY_BYTES as f64 / 1e9 / (get_cpu_time() - start).as_secs_f64();
    println!(
        "{name:7} {exchange_micros:5.1} µs per exchange, {gigabytes_per_second:.2} GB/s in bulk"
    );
}

async fn measure_insitu() {
    let server = Server::start();
    let (peer, address, mut incoming) = (
        server.create_peer(),
        server.address.clone(),
        server.incoming,
    );
    tokio::spawn(async move {
        while let Some(incoming) = incoming.recv().await {
            let mut channel = incoming.channel;
            for message in list_reply_messages(&channel.receiver.receive().await.unwrap().unwrap())
            {
                channel.sender.send(message).await.unwrap();
            }
        }
    });
    let exchange = async |request| {
        let mut channel = peer.open("server", &address).await.unwrap();
        channel.sender.send(request).await.unwrap();
        let mut reply_bytes = 0;
        while let Some(message) = channel.receiver.receive().await.unwrap() {
            reply_bytes += message.len();
        }
        reply_bytes
    };
    let counters = peer.get_counters();
    let count_bytes = || {
        counters.sent_bytes.load(Ordering::Relaxed)
            + counters.received_bytes.load(Ordering::Relaxed)
    };
    let start = get_cpu_time();
    exchange(build_request(SMALL_REPLY_BYTES)).await;
    let (first_duration, first_bytes) = (get_cpu_time() - start, count_bytes());
    exchange(build_request(SMALL_REPLY_BYTES)).await;
    let overhead = count_bytes() - first_bytes - (REQUEST.len() + SMALL_REPLY_BYTES) as u64;
    println!(
        "insitu  first exchange {first_duration:.1?} and {first_bytes} bytes; then {overhead} bytes of overhead"
    );
    measure_exchanges("insitu", exchange).await;
}

/// Buffered on both sides of TLS, which is the fastest setup for h2 and yamux.
#[expect(
    deprecated,
    reason = "the default provider is the one that the transport uses"
)]
async fn connect_tls() -> [BufWriter<TlsStream<BufReader<TcpStream>>>; 2] {
    let credential = Server::start().trust.get_credential();
    let mut roots = rustls::RootCertStore::empty();
    roots
        .add(CertificateDer::from(
            credential.authority_certificate.clone(),
        ))
        .unwrap();
    let client = rustls::ClientConfig::builder()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let key = PrivateKeyDer::Pkcs8(credential.private_key.clone().into());
    let server = rustls::ServerConfig::builder().with_no_client_auth();
    let server = server
        .with_single_cert(vec![credential.certificate.clone().into()], key)
        .unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap())
        .await
        .unwrap();
    let [near, far] = [near, listener.accept().await.unwrap().0].map(|stream| {
        stream.set_nodelay(true).unwrap();
        BufReader::with_capacity(64 << 10, stream)
    });
    let (near, far) = tokio::join!(
        tokio_rustls::TlsConnector::from(Arc::new(client))
            .connect(NODE_DNS_NAME.try_into().unwrap(), near),
        tokio_rustls::TlsAcceptor::from(Arc::new(server)).accept(far),
    );
    [near.unwrap().into(), far.unwrap().into()].map(BufWriter::new)
}

async fn measure_h2() {
    let [near, far] = connect_tls().await;
    tokio::spawn(async move {
        let mut connection = h2::server::handshake(far).await.unwrap();
        while let Some(Ok((request, mut respond))) = connection.accept().await {
            tokio::spawn(async move {
                let request = request.into_body().data().await.unwrap().unwrap();
                let mut stream = respond
                    .send_response(http::Response::new(()), false)
                    .unwrap();
                list_reply_messages(&request)
                    .for_each(|message| stream.send_data(message, false).unwrap());
                stream.send_data(Bytes::new(), true).unwrap();
            });
        }
    });
    let mut builder = h2::client::Builder::new();
    builder
        .initial_window_size(4 << 20)
        .initial_connection_window_size(1 << 30)
        .max_frame_size(64 << 10);
    let (mut client, connection) = builder.handshake(near).await.unwrap();
    tokio::spawn(connection);
    let exchange = async |request| {
        poll_fn(|context| client.poll_ready(context)).await.unwrap();
        let (response, mut stream) = client
            .send_request(http::Request::post("https://a/").body(()).unwrap(), false)
            .unwrap();
        stream.send_data(request, true).unwrap();
        let (mut body, mut reply_bytes) = (response.await.unwrap().into_body(), 0);
        while let Some(Ok(data)) = body.data().await {
            reply_bytes += data.len();
            body.flow_control().release_capacity(data.len()).unwrap();
        }
        reply_bytes
    };
    measure_exchanges("h2", exchange).await;
}

async fn measure_yamux() {
    let [near, far] = connect_tls().await;
    let mut config = yamux::Config::default();
    config.set_split_send_size(64 << 10);
    let mut server = yamux::Connection::new(far.compat(), config.clone(), yamux::Mode::Server);
    tokio::spawn(async move {
        while let Some(Ok(mut stream)) = poll_fn(|context| server.poll_next_inbound(context)).await
        {
            tokio::spawn(async move {
                let mut request = [0; REQUEST.len()];
                stream.read_exact(&mut request).await.unwrap();
                for message in list_reply_messages(&request) {
                    stream.write_all(&message).await.unwrap();
                }
                stream.close().await.unwrap();
            });
        }
    });
    let client = Arc::new(parking_lot::Mutex::new(yamux::Connection::new(
        near.compat(),
        config,
        yamux::Mode::Client,
    )));
    let driver = client.clone();
    tokio::spawn(poll_fn(move |context| {
        driver.lock().poll_next_inbound(context)
    }));
    let mut buffer = vec![0; MESSAGE_BYTES];
    let exchange = async |request: Bytes| {
        let mut stream = poll_fn(|context| client.lock().poll_new_outbound(context))
            .await
            .unwrap();
        stream.write_all(&request).await.unwrap();
        stream.close().await.unwrap();
        let mut reply_bytes = 0;
        while let length @ 1.. = stream.read(&mut buffer).await.unwrap() {
            reply_bytes += length;
        }
        reply_bytes
    };
    measure_exchanges("yamux", exchange).await;
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    for _ in 0..3 {
        measure_insitu().await;
        measure_h2().await;
        measure_yamux().await;
    }
}
