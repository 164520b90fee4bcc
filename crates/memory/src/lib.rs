//! One memory limit for a node's queries and caches. Knows nothing of logs.
//!
//! Work takes a [`Reservation`] from the [`MemoryPool`] before it allocates, through the [`Budget`] of its [`Purpose`].
//! A [`Cache`] uses what no work has reserved, and is evicted when work needs that.
//!
//! - **The total.** Reservations and caches together stay within the pool's limit.
//! - **Shares.** A purpose has a guaranteed share, which no waiter of another purpose gets, and a maximum.
//! - **No deadlock.** An owner holds memory while it waits for senders on other nodes, and those wait for their scans. So
//!   a purpose that holds nothing never waits for another: it gets one reservation, even above the limit. Work must not
//!   wait for a purpose of which it holds memory.
//! - **Overdrafts.** Only that rule, and [`Budget::reserve_blocking`]'s for a stalled holder, can exceed the limit. The
//!   caches are then empty, and every purpose gets only its guaranteed share or its one reservation.

#![warn(missing_docs)]

mod budget;
mod cache;
mod pool;
mod purpose;
mod reservation;

pub use budget::{Budget, Rank, ReserveError};
pub use cache::Cache;
pub use pool::{MemoryPool, MemoryUsage};
pub use purpose::Purpose;
pub use reservation::Reservation;
