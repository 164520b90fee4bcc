//! A block: the rows of about 1 MB of a log, one per event, stored as columns.

mod id_rows;
mod ids;
mod lookup;
mod numbers;
mod reader;
mod rows;
mod writer;

pub use id_rows::{IdRows, PairRow, visit_pairs};
pub use ids::IdColumn;
pub use lookup::{FingerprintSet, TraceLookup};
pub use numbers::{NumberColumns, NumberWriter};
pub use reader::BlockReader;
pub use rows::{Block, Column, Rows, visit_selected_rows};
pub use writer::BlockWriter;
