//! Limits the connections of an HTTP listener, so that idle ones use up no descriptors.
//!
//! A connection is idle unless the response to an authenticated request is under way.

use axum::Router;
use axum::http::Request;
use axum_server::accept::Accept;
use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture, Ready, ready};
use parking_lot::Mutex;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;
use tower_service::Service;

/// Until the head of the first request has arrived.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// After a request or a write. It outlasts the 90 s for which Go's clients keep a connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// Each request has its own in its extensions, in an [`Arc`].
pub(crate) struct Connection {
    state: Mutex<ConnectionState>,
    eviction: CancellationToken,
}

struct ConnectionState {
    /// It is closed then, unless it has an activity.
    deadline: Instant,
    has_request: bool,
    activity_count: usize,
}

/// Keeps a connection open.
pub(crate) struct Activity(Arc<Connection>);

impl Connection {
    pub fn start_activity(self: &Arc<Self>) -> Activity {
        self.state.lock().activity_count += 1;
        Activity(self.clone())
    }

    fn extend_deadline(&self) {
        let mut state = self.state.lock();
        if state.has_request {
            state.deadline = Instant::now() + IDLE_TIMEOUT;
        }
    }

    /// `None` while it has an activity.
    fn get_deadline(&self) -> Option<Instant> {
        let state = self.state.lock();
        (state.activity_count == 0).then_some(state.deadline)
    }

    async fn wait_until_closed(self: Arc<Self>) {
        loop {
            let deadline = (self.get_deadline()).unwrap_or(Instant::now() + IDLE_TIMEOUT);
            if deadline <= Instant::now()
                || timeout_at(deadline, self.eviction.cancelled())
                    .await
                    .is_ok()
            {
                return;
            }
        }
    }
}

impl Drop for Activity {
    fn drop(&mut self) {
        self.0.extend_deadline();
        self.0.state.lock().activity_count -= 1;
    }
}

/// At its limit, it closes the idle connection that is nearest to its timeout.
#[derive(Clone)]
pub(crate) struct LimitedAcceptor {
    max_count: usize,
    connections: Arc<Mutex<Vec<Weak<Connection>>>>,
}

impl LimitedAcceptor {
    pub fn new(max_count: usize) -> LimitedAcceptor {
        LimitedAcceptor {
            max_count,
            connections: Arc::default(),
        }
    }

    fn add_connection(&self) -> io::Result<Arc<Connection>> {
        let mut connections = self.connections.lock();
        connections.retain(|connection| connection.strong_count() > 0);
        if connections.len() >= self.max_count {
            let get_deadline =
                |index: usize| Some((connections[index].upgrade()?.get_deadline()?, index));
            let oldest = (0..connections.len()).filter_map(get_deadline).min();
            let (_, index) = oldest.ok_or(io::ErrorKind::QuotaExceeded)?;
            if let Some(connection) = connections.swap_remove(index).upgrade() {
                connection.eviction.cancel();
            }
        }
        let connection = Arc::new(Connection {
            state: Mutex::new(ConnectionState {
                deadline: Instant::now() + FIRST_REQUEST_TIMEOUT,
                has_request: false,
                activity_count: 0,
            }),
            eviction: CancellationToken::new(),
        });
        connections.push(Arc::downgrade(&connection));
        Ok(connection)
    }
}

impl<S> Accept<TcpStream, S> for LimitedAcceptor {
    type Stream = LimitedStream;
    type Service = ConnectionService<S>;
    type Future = Ready<io::Result<(LimitedStream, ConnectionService<S>)>>;

    fn accept(&self, socket: TcpStream, inner: S) -> Self::Future {
        let connection = socket
            .set_nodelay(true)
            .and_then(|()| self.add_connection());
        ready(connection.map(|connection| {
            let stream = LimitedStream {
                socket,
                closure: connection.clone().wait_until_closed().boxed().fuse(),
                connection: connection.clone(),
            };
            (stream, ConnectionService { inner, connection })
        }))
    }
}

/// Gives each request its [`Connection`].
#[derive(Clone)]
pub(crate) struct ConnectionService<S> {
    inner: S,
    connection: Arc<Connection>,
}

impl<Body, S: Service<Request<Body>>> Service<Request<Body>> for ConnectionService<S> {
    type Response = S::Response;
    type Error = S::Error;
    type Future = S::Future;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), S::Error>> {
        self.inner.poll_ready(context)
    }

    fn call(&mut self, mut request: Request<Body>) -> S::Future {
        self.connection.state.lock().has_request = true;
        self.connection.extend_deadline();
        request.extensions_mut().insert(self.connection.clone());
        self.inner.call(request)
    }
}

/// A socket whose reads and writes fail once its [`Connection`] is closed.
pub(crate) struct LimitedStream {
    socket: TcpStream,
    connection: Arc<Connection>,
    closure: Fuse<BoxFuture<'static, ()>>,
}

impl LimitedStream {
    fn get_open_socket(&mut self, context: &mut Context<'_>) -> io::Result<Pin<&mut TcpStream>> {
        match self.closure.is_terminated() || self.closure.poll_unpin(context).is_ready() {
            true => Err(io::ErrorKind::TimedOut.into()),
            false => Ok(Pin::new(&mut self.socket)),
        }
    }
}

impl AsyncRead for LimitedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_open_socket(context)?.poll_read(context, buffer)
    }
}

impl AsyncWrite for LimitedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = self
            .get_open_socket(context)?
            .poll_write_vectored(context, slices);
        if result.is_ready() {
            self.connection.extend_deadline();
        }
        result
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// Serves `router`, whose requests need no credential, on at most `max_connection_count` connections.
pub async fn serve_public_routes(
    listener: std::net::TcpListener,
    router: Router,
    max_connection_count: usize,
) -> io::Result<()> {
    let server = axum_server::from_tcp(listener)?;
    let server = server.acceptor(LimitedAcceptor::new(max_connection_count));
    server.serve(router.into_make_service()).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_idle_connections_time_out_or_are_evicted() {
        let acceptor = LimitedAcceptor::new(3);
        let [active, used, silent] = [(); 3].map(|()| acceptor.add_connection().unwrap());
        let _activity = active.start_activity();
        used.state.lock().has_request = true;
        used.extend_deadline();
        let newest = acceptor.add_connection().unwrap();
        let start = Instant::now();
        for (connection, expected) in [
            (silent, Duration::ZERO),
            (newest, FIRST_REQUEST_TIMEOUT),
            (used, IDLE_TIMEOUT),
        ] {
            connection.wait_until_closed().await;
            assert_eq!(start.elapsed(), expected);
        }
        let wait = active.wait_until_closed();
        assert!(timeout_at(start + 10 * IDLE_TIMEOUT, wait).await.is_err());
        let _activities = [(); 2].map(|()| acceptor.add_connection().unwrap().start_activity());
        assert!(acceptor.add_connection().is_err());
    }
}
