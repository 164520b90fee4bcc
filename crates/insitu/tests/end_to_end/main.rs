//! Tests that drive the `insitu` binary and real agent processes. docs/testing.md describes them.

mod check;
mod errors;
mod exports;
mod follow;
mod generate;
mod host;
mod index_faults;
mod isolation;
mod language;
mod last_lines;
mod logrotate;
mod notices;
mod operations;
mod output;
mod partial_answers;
mod promises;
mod properties;
mod sample_facts;
mod samples;
mod scale;
mod stalls;
mod stitching;
mod support;
mod terminal;
mod timelines;
mod tutorial;
