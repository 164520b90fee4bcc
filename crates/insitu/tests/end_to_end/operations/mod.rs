//! Setting up, changing and guarding a cluster, as docs/guide/operations.md and docs/guide/security.md describe it.

mod access;
mod added_sources;
mod changes;
mod config_errors;
mod deleted_logs;
mod group_differential;
mod groups;
mod installation;
mod kubernetes;
mod lifecycle;
mod local;
mod manual;
mod membership;
mod mock_api_server;
mod notify_socket;
mod outdated_state;
mod package;
mod playbook;
mod pools;
mod replaced_files;
mod retirement;
mod round_timing;
