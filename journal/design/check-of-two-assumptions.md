# The check of the two assumptions about durations

An independent test, run by a model, tried to break the arguments of bugs 2083 and 2085.

**2361, access lines in whole seconds: not broken (`assumption`).** A tester who did not write the argument tried to break it. An API logs at 10 and 20 ms, and nginx logs
`request_time=0.020` in the same second. Whether nginx proxied that request (it ended at 25 ms) or a later webhook (970 ms), the bytes are equal, and the script's two runs differ in no byte but the date. Considered on paper:
modification times date only a file's last line; a container's envelope time and the order in a shared file bound the end only from above, since access logs are buffered; the path and the client address
would be a rule for one product. Marking it marks every proxied request. The code is wider than the sentence, though: see 2363.
Script: `traces/later_call_in_same_second_is_taken_to_overlap.py`.

**2362, an overhang of 10 ms: broken in part (`open`, priority 3).** The argument is that ordinary synchronized clocks give the same lines. That holds if the clock was corrected before any measurement
(`--corrected`, which is the kind of 1966), and the 10 ms adds no new kind of history to 1966. It fails if the clock is still wrong when it is first measured. The events are two minutes older than the agents,
`status` shows -400.0 ms for the worker, and a trace of 418 ms is a `certain` `duration<100ms`; in the control it shows -0.04 ms. So a node can flag only the rare history: grant enclosure
and overhang for an unmeasured time only if the nearest measurement of the two clocks is within 10 ms. That need not move any event, and can decide only certainty, as `measured_max` does. The same evidence narrows 1966.
Cause: `bound_from_above` in crates/join/src/trace_duration.rs gets no measurement outside a period. Script: `traces/overhang_is_trusted_beside_measured_clock_error.py`.
