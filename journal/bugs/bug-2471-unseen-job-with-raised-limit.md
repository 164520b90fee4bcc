# 2471: a job with a raised rate limit gets a gap if it ends before the agent reads it

- **Found by** repeated runs of the reproductions on a loaded machine: the script of 2343 failed in 1 of 10.
- **Symptom.** All 12,000 messages are found, but the result is `partial`, with an `unreadable` gap.
- **Cause.** A burst is judged by the unit's limit at the time of its decoding. systemd removes that limit when the unit stops, so the default applies.
- **Open.** The journal does not record the limit. The agent would have to watch /run/systemd/units.
- **Test.** `sources/finished_job_with_raised_limit_has_gap.py --unseen`, which is expected to fail.
