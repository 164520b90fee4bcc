//! The `insitu` binary: commands, config files and output.

fn main() {}
