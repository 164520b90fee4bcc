//! The client's config file.

use std::path::Path;

/// Creates a client from the config at `config_path`, or else `$INSITU_CONFIG`, or else the user's config
/// directory. Call it inside a Tokio runtime. It connects on the first query.
pub fn load_client(_config_path: Option<&Path>) -> anyhow::Result<insitu_cluster::Client> {
    todo!()
}
