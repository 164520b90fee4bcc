# One pass over a newly compressed log

**Problem.** When logrotate compresses an indexed log, the index can be used only once the archive is known to have the same content.
Each query that read the archive decoded it for that on its own, and the indexer took two more passes, which a waiting query could not interrupt.
On 100 machines, final answers stalled for about 55 s after the rotation. That this was the cause is inferred from the code and a local profile.

**Decision.** All readers advance one shared verifier, in turns. The indexer compares the gzip trailer's CRC with the combined CRCs of its extents,
as the check before a query already did, and so needs no second pass. Its pass for checkpoints can be interrupted.

The test `readers_that_take_turns_verify_a_new_archive_in_one_pass` covers the sharing. The effect on a fleet was not measured for this entry.
