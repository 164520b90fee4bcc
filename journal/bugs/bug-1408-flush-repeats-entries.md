# Bug 1408: `journalctl --flush` makes a follower print entries twice, under new IDs

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** A follower prints the entries of /run again after the flush.
- **Cause.** The flush copies them into another file, where they have new event IDs.
- **Status.** Open. Dropping repeats by boot ID, monotonic time and hash was proposed. No attempt at a fix is recorded.
- **Test.** `sources/flush_repeats_entries_of_follower.py` is expected to fail.
