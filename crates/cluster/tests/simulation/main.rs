//! Runs the real protocol code of whole clusters in one thread, on virtual time.
//!
//! Only the network, the log store, trust and the runtime are simulated, and a run depends on its seed alone.
//! `checker` is the oracle. `INSITU_SIMULATION_SEEDS=0..100000` chooses the seeds of `random_faults`, `random_churn`
//! and `random_membership`.

mod aggregates;
mod blocked_queries;
mod broad;
mod bundles;
mod calls;
mod checker;
mod clock_steps;
mod completion;
mod deferred_checks;
mod deliveries;
mod fleet;
mod fleet_costs;
mod healed_faults;
mod incident;
mod inline_tuples;
mod late_nodes;
mod later_passes;
mod limits;
mod link_memory;
mod linked_ids;
mod linked_spans;
mod linked_traffic;
mod mass_failures;
mod mass_joins;
mod member_states;
mod membership;
mod narrowed_windows;
mod network;
mod new_queries_first;
mod operations;
mod outages;
mod overload;
mod pages;
mod pool_fleet;
mod prefetch;
mod random_churn;
mod random_faults;
mod random_membership;
mod registrars;
mod revision_rules;
mod revisions;
mod rolling_faults;
mod routes;
mod runtime;
mod scale;
mod shuffle;
mod slow_hosts;
mod stalls;
mod store;
mod stragglers;
mod upgrades;
mod waiting;
