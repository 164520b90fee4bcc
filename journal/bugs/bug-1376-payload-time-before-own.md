# Bug 1376: a payload's time before the only logger's dated its record

**Found by** the independent test of the changes to the parsers, run by a model.

**Symptom.** With zerolog and a hook, go-kit or structlog, `level:error --since 1h` was an exact 0. No release after f0cb4ee had it.

**Cause.** An attempt at bug 1310 inferred the order of time and payload from first records that happened to have no payload before the time.

**Fix.** That inference is gone. A second logger must have records of its own among the first.

**Test.** `a_payload_before_the_time_of_the_only_logger_dates_no_record`.

**Cost and attempts.** More of bug 1310 stays open.
