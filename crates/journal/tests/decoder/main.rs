mod damage;
mod journald;
mod samples;
mod support;
