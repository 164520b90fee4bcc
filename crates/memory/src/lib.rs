//! One memory limit for a node's queries and caches. Knows nothing of logs.
//!
//! Work takes a [`Reservation`] from the [`MemoryPool`] before it allocates, through the [`Budget`] of its [`Purpose`].
//! A [`Cache`] uses what no work has reserved, and is evicted when work needs that.
//!
//! - **The total.** Reservations and caches together stay within the pool's limit.
//! - **Shares.** A purpose has a guaranteed share, which no waiter of another purpose gets, and a maximum.
//! - **No deadlock.** An owner holds memory while it waits for senders on other nodes, and those wait for their scans. So
//!   a waiter whose purpose holds nothing comes before other purposes, and after 2 s gets its amount even above the limit.
//!   Work must not wait for a purpose of which it holds memory.
//! - **Overdrafts.** Only that rule, its like in [`Budget::reserve_blocking`], and a guarantee that was borrowed can exceed
//!   the limit. The caches are then empty, and every other reservation outside a guarantee waits.

#![warn(missing_docs)]

mod aggregate_permit;
mod budget;
mod cache;
mod pool;
mod purpose;
mod reservation;

pub use aggregate_permit::{AggregateSize, LargeAggregatePermit};
pub use budget::{Budget, Rank, ReserveError};
pub use cache::Cache;
pub use pool::{MemoryPool, MemoryUsage};
pub use purpose::Purpose;
pub use reservation::Reservation;
