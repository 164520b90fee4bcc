# Bug 959: serve ignores a renewed credential

- **Found by** the second independent test of the operator's tools, run by a model.
- **Symptom.** `serve` failed every query once its first credential had expired.
- **Cause.** It loaded the credential once.
- **Fix.** It checks it every 2 s, and starts further queries with a new valid one.
- **Test.** `serve_loads_a_renewed_credential` in crates/insitu/tests/end_to_end/operations/replaced_files.rs.
