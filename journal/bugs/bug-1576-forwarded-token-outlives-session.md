# Bug 1576: a forwarded token outlived `--oidc-session-lifetime`

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** A person whom the provider had removed kept their groups until the token's `exp`.
- **Cause.** When the cached login ended, the server verified the same token again, and took its groups as new.
- **Fix.** A login ends one lifetime after the provider has stated the groups. For an older token they come from UserInfo.
- **Rejected.** Refusing every older token would lock Grafana out for most of each hour, since it renews a token only at its expiry.
- **Cost.** With a provider whose UserInfo lacks the groups, the lifetime must be raised to that of the ID tokens.
- **Test.** tests/reproductions: `connectors/forwarded_token_outlives_session_lifetime.py`.
