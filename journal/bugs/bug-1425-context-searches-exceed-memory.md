# Searches with much context exceed 256 MB, and all are truncated

- **Found by** the test that records clients' requests, run by a model.
- **Symptom.** 16 searches with `-C 1000` on 1,000 logs peaked at 270 to 284 MiB, and none was complete. The bug's other half, an idle agent with 7,000 files, is still open.
- **Cause.** Each search reserved the keys of its deferred lines as they grew, so all 16 ran out together, and meanwhile held pages outside the pool.
- **Fix.** A search whose keys pass 1 MiB waits for what all its matches would need at that rate, up to half of the joins' share. The script peaks at 209 MiB, and all 16 results are complete.
- **Cost.** Such searches take turns: the 16, of a million lines each, took 6.5 minutes on a loaded machine.
- **Test.** `searches_whose_deferred_context_does_not_fit_together_take_turns` in the end-to-end `context_lines`, and `recorded/context_searches_exceed_memory.py` of tests/reproductions.

## What is left

heaptrack found 90 MB in an idle agent with 7,000 files of 20 lines, or 13 KiB for each. The largest parts are the census of each file's profile (23 MB), the index's headers (8), fingerprints (10),
the walk's members (8), layouts (7), the scan cache with its formats (6), identities (5) and the record of listed logs (4). 64 MB would need under 4 KiB, so no single change is enough.

Twelve concurrent pattern queries added 85 MB, or 1 KiB for each file and query, in over 20 places (bug 1495). The largest are the blocks of a plan (16 MB), the snapshots' files (10), and batches of tuples (20).
