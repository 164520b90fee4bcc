# Bug 505: restarting a relay lost the nodes behind it

**Found by** the independent test of the cluster under faults, run by a model. Five healthy nodes were `unreachable`.

**Cause.** A session outlives its link by 10 s, and nothing replaced an idle link.

**Fix.** The coordinator probes the nodes that have answered every 4 s, also while it waits for its client. The probe chooses another relay as any call does.

**Test.** `blocked_queries::nodes_of_a_crashed_relay_outlast_a_paused_reader` in the simulation.

**Cost.** One small call every 4 s for a longer query.

**Rejected.** A longer linger, which is bug 520 and never suffices for an export.
