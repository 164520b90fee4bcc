//! Tests of a store through its public interface. The oracle is a store that scans, which is itself held to a
//! direct parse of the files. `INSITU_TEST_SEED_COUNT` sets the number of random cases.

mod boundaries;
mod cursors;
mod deleted_logs;
mod equivalence;
mod far_future;
mod file_state;
mod fresh_install;
mod host;
mod id_profiles;
mod index_files;
mod indexer;
mod late_lines;
mod layouts;
mod links;
mod live_tail;
mod long_lines;
mod lookups;
mod partitions;
mod prefilters;
mod pruning;
mod random;
mod rare_events;
mod rollups;
mod sample;
mod shared_directories;
mod stem_services;
mod support;
mod template_rollups;
mod tuple_cache;
mod undecided_boundaries;
mod unindexed;
mod wide_events;
