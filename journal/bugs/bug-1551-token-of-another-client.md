# Bug 1551: `X-ID-Token` accepted a token that was issued to another client

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** A token with `aud=grafana` and `azp=wiki` had the person's whole access, and Grafana's own with a second audience was refused. A future `nbf` and an empty `sub` passed too.
- **Cause.** The library checks `aud` alone.
- **Fix.** `azp` must be an accepted client, in a sign-in too. Without it, all audiences of a forwarded token must be. `nbf` may be a minute ahead.
- **Test.** tests/reproductions: `connectors/forwarded_token_ignores_authorized_party.py`.
