//! A store's answers while its log files grow, rotate and are compressed, with and without an index.

mod ambiguous;
mod cuts;
mod damage;
mod duplicates;
mod framing;
mod model;
mod model_log;
mod order;
mod support;
mod time_bounds;
mod time_evidence;
mod times;
mod undated;
mod zones;
