# Bug 2346: `shred` without `compress` left holes

- **Found by** the independent test of clocks and late nodes, run by a model.
- **Symptom.** Each pass over the oldest rotation became a log, and then a `deleted` hole.
- **Cause.** Only an archive of the same name marked random bytes as shredded.
- **Fix.** They also are if the previous listing had that inode with other content, or as no log, and the same length up to a block. A rotation that always started with one repeated letter stays a log.
- **Cost.** An agent that first lists a file during a pass still takes that pass for a log.
- **Tests.** `passes_of_shred_over_a_rotation_are_no_logs`, and the script.
