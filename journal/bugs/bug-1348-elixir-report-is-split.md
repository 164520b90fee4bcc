# Bug 1348: Elixir's crash reports were split in a container

**Found by** a review of the parsers, run by a model.

**Symptom.** In Docker or CRI, `[error] GenServer … terminating` lacked its exception, so `level:error RuntimeError` was an exact 0.

**Cause.** `** (RuntimeError)`, its frames and `State:` had the form of no known stack trace.

**Fix.** After a warning or error with a timestamp, such an exception and the lines of its report continue the event.

**Test.** `a_crash_report_of_elixir_is_one_event_in_a_container`.
