//! Acts on real files as loggers, logrotate and operators do, and compares what a catalog reads with what was
//! written.

mod access;
mod access_histories;
mod access_rules;
mod assumptions;
mod compression;
mod concurrency;
mod discovery;
mod identity;
mod idle_files;
mod lookalikes;
mod mounts;
mod names;
mod page_cache;
mod repeats;
mod rotation;
mod state;
mod support;
mod symlinks;
mod undated;
mod unread_logs;
