//! Tests of the public interface. Expected values are written by hand, except that `serde_json` is the oracle
//! for the JSON scanner and `jiff` for dates.

mod boundaries;
mod config;
mod contexts;
mod crashes;
mod envelopes;
mod framing;
mod headers;
mod id_profiles;
mod invariants;
mod journal;
mod layouts;
mod level_numbers;
mod limits;
mod message_lines;
mod name_choices;
mod precedence;
mod properties;
mod quoted_ids;
mod second_loggers;
mod skeletons;
mod support;
mod time_choices;
mod times;
mod trace_ids;
mod whole_records;
