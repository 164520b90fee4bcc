//! The server's certificate, which is loaded again when its files change.

use axum_server::tls_rustls::RustlsConfig;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The PEM text of the certificate chain and of its key.
type PemPair = (Vec<u8>, Vec<u8>);

pub(crate) struct TlsFiles {
    pub config: RustlsConfig,
    paths: (PathBuf, PathBuf),
    loaded: PemPair,
}

impl TlsFiles {
    /// `paths` are those of the certificate chain and of its key.
    pub async fn load(paths: (PathBuf, PathBuf)) -> io::Result<TlsFiles> {
        let loaded = read_files(&paths).await?;
        let config = RustlsConfig::from_pem(loaded.0.clone(), loaded.1.clone()).await?;
        Ok(TlsFiles {
            config,
            paths,
            loaded,
        })
    }

    /// Gives new connections each valid pair that two polls have read, since a renewal writes one file after the other.
    pub async fn watch_files(self) {
        let mut handled = Ok(self.loaded);
        let mut last_read = handled.clone();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let read = (read_files(&self.paths).await).map_err(|error| error.to_string());
            if read != std::mem::replace(&mut last_read, read.clone()) || read == handled {
                continue;
            }
            handled = read.clone();
            let result = match read {
                Ok((chain, key)) => (self.config.reload_from_pem(chain, key).await)
                    .map_err(|error| error.to_string()),
                Err(error) => Err(error),
            };
            if let Err(error) = result {
                crate::print_warning(format_args!(
                    "the previous certificate stays in use: cannot load --tls-certificate and --tls-key: {error}"
                ));
            }
        }
    }
}

async fn read_files((chain, key): &(PathBuf, PathBuf)) -> io::Result<PemPair> {
    Ok((tokio::fs::read(chain).await?, tokio::fs::read(key).await?))
}
