# Bug 602: a container's crash joined a record from hours before

**Found by** the independent test of parsing, run by a model.

**Symptom.** A traceback at 10:00 had the time and trace of a line at 06:00.

**Cause.** The framer never compared the runtime's times, nor those of repeated headers in syslog and WildFly.

**Fix.** A line must be within 1 s of the event's first, or 60 s inside a stack trace, an object or a repeated header.

**Test.** `output_that_a_runtime_received_later_is_another_event`, in crates/formats/tests/formats.

**Cost and attempts.** A stack trace that a buffer delays by over a minute is split. The pieces of one line still join at any distance.

**Follow-up.** The independent test of the fixes, run by a model, found that a Python traceback that stalled for a second was split. It now has 60 s up to its exception. Test: `a_python_traceback_may_stall_at_any_of_its_lines`.
