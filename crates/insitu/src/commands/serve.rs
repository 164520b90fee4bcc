//! `insitu serve`: the web UI and the HTTP APIs.

use crate::{ExitStatus, host, load_client};
use insitu_server::{Server, ServerConfig};
use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    /// The client config, whose credential every query uses [default: $INSITU_CONFIG, or the user's]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,

    /// An address other than loopback needs TLS. Port 0 takes a free one
    #[arg(long, value_name = "ADDRESS:PORT", default_value = "127.0.0.1:7480")]
    listen: SocketAddr,

    /// The bearer token that callers must send [default: a new random one]
    #[arg(long, env = "INSITU_TOKEN", hide_env_values = true)]
    token: Option<String>,

    /// The server's certificate chain, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,

    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,

    /// A DNS name under which callers reach this server. localhost and IP addresses are always accepted
    #[arg(long, value_name = "NAME")]
    host_name: Vec<String>,
}

#[tokio::main(worker_threads = 4)]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitStatus> {
    let stop_signal = host::watch_stop_signals()?;
    let client = load_client(arguments.config.as_deref())?;
    let server = Server::bind(ServerConfig {
        listen: arguments.listen,
        token: arguments.token,
        tls: arguments.tls_certificate.zip(arguments.tls_key),
        host_names: arguments.host_name,
    })
    .await?;
    writeln!(std::io::stdout(), "ready: {}", server.get_url())?;
    tokio::select! {
        result = server.run(client) => result?,
        () = stop_signal => {}
    }
    Ok(ExitStatus::Complete)
}
