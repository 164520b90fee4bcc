# Bug 629: `--since` ignored a zone in brackets

**Found by** the independent test of the leads, run by a model.

**Symptom.** `2025-01-08T10:00:00[America/New_York]` was read in the local zone.

**Cause.** jiff's parser of civil times accepts and drops the annotation.

**Fix.** The annotation is split off first, and sets the zone of the rest. An unknown zone is an error.

**Test.** `a_zone_in_brackets_applies_to_the_time_before_it`, in crates/query/tests/language/time.rs.
