# Bug 992: context stopped at a rotation whose times overlap

**Found by** the independent test of the fixes to exports, run by a model. With the last line of `app.log.1` 1 ms newer than the first of `app.log`, `-C 3` and `context` lacked three lines, as `complete`.

**Cause.** Since the fixes of 209 and 210, the coordinator picks a match's neighbours from the lines of its stream. Overlapping rotations are several streams of one log.

**Fix.** It groups the lines by log. Their positions already ascend across its streams.

**Test.** `context_lines::context_crosses_a_rotation_whose_times_overlap`.
