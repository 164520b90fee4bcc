# Bug 2651: an external URL without a scheme dropped every alert

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** `--external-url logs.example.com` started. At the first incident, Alertmanager answered 422.
- **Cause.** The flag took any URI, and only sign-in checked its scheme.
- **Fix.** The flag needs `https://` or `http://`.
- **Cost.** `serve` no longer starts with such a value.
- **Test.** `connectors/external_url_without_scheme_drops_alerts.py`.
