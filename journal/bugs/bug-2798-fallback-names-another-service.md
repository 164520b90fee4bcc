# Bug 2798: a fallback that names another service is taken for the recovery from the failed call

- **Found by** the [check of three assumptions](../design/check-of-three-assumptions.md), run by a model.
- **Symptom.** inventory fails, and checkout logs a fallback with `peer.service=recommendations`, or `recommendations timed out, falling back…`. payment's later error is the first, as `complete`. 0.4.0 passes the script and fails its control: it also ignores a fallback that names inventory.
- **Cause.** A caller's fallback is tested only for another route and for another call's events.
- **Status.** Open. It is a part of [bug 1965](bug-1965-fallback-of-silent-call.md) that the logs decide. No small rule was found. Nodes send a line's `RecoveryEvidence` in place of its text, in an encoding that 0.4.0 also reads, and that has no room for a name. A word of the text is a service only if it is among the known ones, and the named service has no line in the trace. A `peer.service` that is an alias of the failed service would mark an ordinary recovery.
- **Test.** `traces/fallback_for_named_service_hides_first_error.py`, also with `--text`, is expected to fail.
