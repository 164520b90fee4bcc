# Bug 910: check skips archives

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** `check` exited with 0 for a damaged archive once newer files had filled the sample.
- **Cause.** It read nothing past the sample.
- **Fix.** It decodes every archive to its end, which takes as long as `gzip -t`.
- **Test.** `a_damaged_archive_past_the_sample_fails_it` in crates/insitu/tests/end_to_end/check.rs.
