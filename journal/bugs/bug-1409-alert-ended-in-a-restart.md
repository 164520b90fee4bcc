# 1409: a held alert ended when `serve` restarted

- **Found by** the independent test of the recorded faults, run by a model.
- **Symptom.** With the node of its matches down, the alert and `InsituCoverage` were gone 25 s after the restart.
- **Cause.** The state was only in memory.
- **Fix.** Each rule's state is written to `$XDG_STATE_HOME/insitu/alerts` after each evaluation. Reading the alerts back from Alertmanager would need no disk, but it lacks their nodes and gaps, and is optional.
- **Cost.** One small synced write for each evaluation of a firing or grouped `<` rule. A replica on a new disk still knows nothing. A restart no longer forgets the silent groups of a `<` rule.
- **Tests.** tests/reproductions/scripts/recorded/alert_ends_when_server_restarts_in_outage.py. crates/insitu/tests/end_to_end/caveats.rs restarts the server after each loss, and crates/server/src/alerts/state/tests.rs after each step.
