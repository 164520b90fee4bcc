//! Any bytes decode as each message between clients and agents, or are rejected.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| insitu_cluster::decode_every_message(bytes));
