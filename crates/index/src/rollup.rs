//! A segment's row counts by file, quarter of an hour, service and level, and for each of those *cells* a sketch of every
//! numeric field. An aggregate over a long window reads them in place of the shape table, the postings and the blocks.

mod format;
mod shapes;
mod slots;
mod writer;

pub use format::{Cell, CellService, FieldSketch, Rollup, RollupField, SLOT_LENGTH};
pub use writer::RollupWriter;
