//! Binds the agent's listening socket.

use crate::config::Address;
use anyhow::Context;
use socket2::{Domain, Socket, Type};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};

/// Binds `listen`, or else the port of `node_address` on all interfaces. A loopback address binds only itself.
pub(super) fn bind_socket(
    listen: Option<SocketAddr>,
    node_address: &str,
) -> anyhow::Result<TcpListener> {
    let address = match listen {
        Some(address) => address,
        None => {
            let Address { host, port } =
                Address::try_from(node_address.to_owned()).map_err(anyhow::Error::msg)?;
            let interface = match host.trim_matches(['[', ']']).parse::<IpAddr>() {
                Ok(address) if address.is_loopback() => address,
                Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
                Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
                // Peers may resolve a host name to either family, and the kernel may lack IPv6.
                Err(_) => match bind_dual_stack(port) {
                    Ok(listener) => return Ok(listener),
                    Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                        return Err(error).context(format!("cannot listen on port {port}"));
                    }
                    Err(_) => Ipv4Addr::UNSPECIFIED.into(),
                },
            };
            SocketAddr::new(interface, port)
        }
    };
    TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))
}

/// Accepts IPv4 and IPv6 on all interfaces, whatever `net.ipv6.bindv6only` is.
fn bind_dual_stack(port: u16) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::IPV6, Type::STREAM, None)?;
    socket.set_only_v6(false)?;
    socket.set_reuse_address(true)?;
    socket.bind(&SocketAddr::from((Ipv6Addr::UNSPECIFIED, port)).into())?;
    // The kernel caps the backlog at `net.core.somaxconn`.
    socket.listen(i32::MAX)?;
    Ok(socket.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::TcpStream;

    #[test]
    fn host_name_listens_on_both_address_families() {
        // Below the ports of local clusters and the ephemeral ports.
        let bind_port = |port| bind_socket(None, &format!("checkout.test:{port}")).ok();
        let listener = (9_000..10_000).find_map(bind_port).unwrap();
        let port = listener.local_addr().unwrap().port();
        for host in ["127.0.0.1", "::1"] {
            match TcpListener::bind((host, 0)) {
                Ok(_) => drop(TcpStream::connect((host, port)).expect(host)),
                Err(error) => eprintln!("skipped {host}: {error}"),
            }
        }
    }
}
