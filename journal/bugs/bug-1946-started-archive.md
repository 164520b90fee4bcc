# Bug 1946: an archive that Logback had just started was a `damaged` gap

- **Found by** the independent test of real software, run by a model.
- **Symptom.** 3 of 548 queries beside rotating writers were `partial`.
- **Cause.** An archive without content was ignored only beside a source of the same base name, and Logback renames its source to `BASE<number>.tmp`.
- **Fix.** Such a temporary file also counts as the source, while the archive is recent or has only its header.
- **Cost.** None.
- **Tests.** The script.
