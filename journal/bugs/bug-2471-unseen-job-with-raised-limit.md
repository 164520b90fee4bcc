# 2471: a job with a raised rate limit gets a gap if it ends before the agent reads it

- **Found by** repeated runs of the reproductions on a loaded machine: the script of 2343 failed in 1 of 10.
- **Symptom.** All 12,000 messages are found, but the result is `partial`, with an `unreadable` gap.
- **Cause.** A burst is judged by the unit's limit at the time of its decoding. systemd removes that limit when the unit stops, so the default applies.
- **A regression.** The build of 6546b53d passes the script with `--unseen`, and that of 4676bf49 fails it. The gap came with the fix of 1402.
  So 2343 is fixed only for a job whose messages the agent has read while it ran. Its script, which now searches first, also passes on 6546b53d, so no run shows that it detects 2343.
- **Fixed in part.** A limit that the agent has seen holds from the creation of its symlink until the agent finds that gone. So a job that was running at one read is judged rightly at the next.
- **Open.** A job that starts and ends between two reads. The journal does not record the limit. A unit's file on disk need not be the loaded one, so trusting it could hide a real loss, and so would undoing the fix of 1402.
- **Tests.** `limit_of_a_stopped_unit_holds_for_the_entries_of_its_run` and the script with `--unseen`. `sources/job_between_two_reads_has_gap.py` is expected to fail.
