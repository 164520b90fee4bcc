# Bug 1432: a search without an index reads a bzip2 archive many times, and queries wait for the first listing of journals

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** One search can read an archive seven times, where a count takes three passes.
- **Cause.** No decoded pass is kept for the lines that a search returns. The cause of the wait for journals is not recorded.
- **Status.** Open. Keeping one decoded pass, and a `pending` gap for the file, were proposed. No attempt at a fix is recorded. See also [bug 1128](bug-1128-new-archives-block-queries.md).
- **Test.** `recorded/bzip2_archive_is_read_repeatedly.py` is expected to fail.
