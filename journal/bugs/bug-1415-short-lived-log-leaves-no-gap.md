# Bug 1415: a log that lives between two listings leaves no gap

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** Ten jobs of 5 ms each deleted their own log. `and not {"job finished"}` had 10 `certain` matches for a true 2, and a follower printed 0 of 20 lines, as `complete`. Jobs of 20 ms got a gap in 10 of 10 tries.
- **Cause.** Nothing watches a directory for new names between listings.
- **Status.** Open. Directory watches were rejected for their write events, in [follow-unlisted-lines.md](../design/follow-unlisted-lines.md). A watch of only creations, deletions and moves was proposed, and has not been tried.
- **Test.** `recorded/short_lived_log_gives_certain_absences.py` and `recorded/follow_misses_short_lived_log.py` are expected to fail.
