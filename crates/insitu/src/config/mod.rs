//! The config files.

mod client;

pub use client::load_client;
