# Bug 2252: if journald forgets to report a unit's dropped messages, the unit's next message ends their gap

- **Found by** a test of the first fix of [bug 1402](bug-1402-unreported-suppression.md).
- **Symptom.** The gap of a unit's dropped messages vanished at its next message, although journald had reported nothing.
- **Cause.** The first fix let that message end the gap. journald frees a unit's expired counters whenever another unit first logs, which a cron job is enough for.
- **Fix.** A pool that has reached its burst, and then has no entry for an interval, stays a gap. Bugs 2344 and 2347 were two further ways to erase it.
- **Test.** `sources/journald_forgets_suppressed_count.py`.
