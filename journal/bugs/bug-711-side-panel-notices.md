# Bug 711: side panels dropped their notices

- **Found by** the independent test of the web UI in Chromium, run by a model.
- **Symptom.** `by` `servce` showed "(absent) 100%" without the notice that the CLI gives.
- **Cause.** A panel showed only missing nodes, and those only if it had rows.
- **Fix.** Each shows its status, its error, and the notices that the main result lacks.
- **Test.** `links.test.js`: "a side panel shows the notices of its query".
