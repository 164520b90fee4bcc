//! Seeded random logs and queries for property tests.
//!
//! Times, windows, `within` durations and skew bounds all lie on or next to multiples of [`GRID`], so that
//! ties and exact boundaries are common.

mod links;
mod logs;
mod queries;
mod render;

pub use links::draw_linked_query;
pub use logs::RandomLogs;
pub use queries::{draw_call_query, draw_plan, draw_query};

use crate::time::{MILLISECOND, Micros};
use rand::prelude::*;

const GRID: Micros = 250 * MILLISECOND;

fn choose<T: Clone>(rng: &mut StdRng, items: &[T]) -> T {
    items[rng.random_range(0..items.len())].clone()
}
