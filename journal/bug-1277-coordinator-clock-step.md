# Bug 1277: a step of the coordinator's clock reversed two other nodes' events

- **Found by** the independent test of faults, run by a model.
- **Symptom.** A coordinator 2 minutes ahead was set right. Events of two exact clocks on either side of that had the reverse order, as `certain`.
- **Cause.** All offsets are relative to the coordinator's clock, and the time between two events was computed on it.
- **Fix.** If the offsets of most nodes step by one amount at one time, the earlier ones are made relative to the coordinator's clock after the step. Its own earlier events get that amount as their offset.
- **Rejected.** Dropping the offsets before the step, which would leave the coordinator's own earlier events to the bound.
- **Limit.** Two nodes cannot tell whose clock has stepped.
- **Tests.** Those in `engine/manifest/reference_clock.rs`.
