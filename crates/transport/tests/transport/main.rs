//! The transport over real loopback connections.

mod channels;
mod connections;
mod fixture;
