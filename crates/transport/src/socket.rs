//! The TCP stream under TLS: its options, a read buffer that exists only while it is needed, and byte counts.

use bytes::{Buf, BytesMut};
use socket2::{SockRef, TcpKeepalive};
use std::cell::Cell;
use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// rustls reads 4 KiB at a time, which without a buffer costs a system call each.
const READ_BUFFER_BYTES: usize = 64 << 10;
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(30))
    .with_interval(Duration::from_secs(5));

thread_local! {
    /// The last read buffer that was emptied. One of this size is too large for the allocator's own thread cache.
    static SPARE_BUFFER: Cell<BytesMut> = Cell::default();
}

/// Totals of one process. Bytes include TLS, but not TCP and IP headers.
#[derive(Debug, Default)]
pub struct TrafficCounters {
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
    pub open_connections: AtomicU64,
}

pub(crate) struct Socket {
    stream: TcpStream,
    read_buffer: BytesMut,
    counters: Arc<TrafficCounters>,
    /// Of this socket alone.
    pub received_bytes: Arc<AtomicU64>,
}

impl Socket {
    /// The kernel closes the connection when data or a keepalive probe stays unacknowledged for `peer_timeout`.
    pub(crate) fn new(
        stream: TcpStream,
        peer_timeout: Duration,
        counters: Arc<TrafficCounters>,
    ) -> io::Result<Socket> {
        stream.set_nodelay(true)?;
        let options = SockRef::from(&stream);
        options.set_tcp_keepalive(&KEEPALIVE)?;
        #[cfg(target_os = "linux")]
        options.set_tcp_user_timeout(Some(peer_timeout))?;
        counters.open_connections.fetch_add(1, Ordering::Relaxed);
        Ok(Socket {
            stream,
            read_buffer: BytesMut::new(),
            counters,
            received_bytes: Arc::default(),
        })
    }

    pub(crate) fn get_peer_ip(&self) -> Option<IpAddr> {
        Some(self.stream.peer_addr().ok()?.ip().to_canonical())
    }

    pub(crate) fn is_loopback(&self) -> bool {
        self.get_peer_ip().is_some_and(|ip| ip.is_loopback())
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.counters
            .open_connections
            .fetch_sub(1, Ordering::Relaxed);
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let socket = self.get_mut();
        if socket.read_buffer.is_empty() {
            ready!(socket.stream.poll_read_ready(context))?;
            let mut buffer = SPARE_BUFFER.take();
            buffer.reserve(READ_BUFFER_BYTES);
            let stream = Pin::new(&mut socket.stream);
            let Poll::Ready(length) = tokio_util::io::poll_read_buf(stream, context, &mut buffer)?
            else {
                SPARE_BUFFER.set(buffer);
                return Poll::Pending;
            };
            for counter in [&socket.counters.received_bytes, &socket.received_bytes] {
                counter.fetch_add(length as u64, Ordering::Relaxed);
            }
            socket.read_buffer = buffer;
        }
        let length = output.remaining().min(socket.read_buffer.len());
        output.put_slice(&socket.read_buffer[..length]);
        socket.read_buffer.advance(length);
        if socket.read_buffer.is_empty() {
            SPARE_BUFFER.set(std::mem::take(&mut socket.read_buffer));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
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
        let length = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        self.counters
            .sent_bytes
            .fetch_add(length as u64, Ordering::Relaxed);
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
