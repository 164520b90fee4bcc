# 1553: after the server's credential was narrowed, people saw the old alert groups

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** `/api/v1/saved` showed a person of `default` a value from the group `payments`.
- **Cause.** People were compared with the new credential, while the alerts' state came from the old one.
- **Fix.** The state records its access groups, also in its file, which only its owner may read. It is discarded when an evaluation or the credential lacks one of them.
- **Cost.** A narrowed credential ends its held alerts.
- **Tests.** tests/reproductions/scripts/connectors/narrowed_server_shows_old_alert_groups.py. `only_a_narrower_credential_discards_the_state` in crates/server/src/alerts/state/tests.rs.
