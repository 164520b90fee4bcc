# Bug 2626: a scan whose `--until` lay before the end of its log covered no time at its timeout

- **Found by** the independent test of the limits, run by a model. 0.4.0 has it too.
- **Symptom.** A scan of 2.1 s with a timeout of 1 s counted 0, and its node had an empty range. Without `--until` it counted 300,000 or more.
- **Cause.** The slicer counted an extent's bytes after the window as the cost of the first slice. That slice was then empty and took no time. Its apparent speed made the second one 64 times those bytes.
- **Fix.** Each extent is cut at the end of what the scan reads, which includes a pattern's margin. Content that can only be read whole keeps its cost.
- **Cost.** None measured. The cut assumes that an extent's events are spread evenly, as the other estimates do.
- **Test.** `content_after_the_window_does_not_change_the_slices` in crates/cluster/src/leaf/slicer.rs, and `limits/scan_with_past_until_has_no_range.py`, which now counts about a third of the window.
