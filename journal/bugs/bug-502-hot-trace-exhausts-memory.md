# Bug 502: One trace of millions of lines exhausted memory

Found by the independent test of overload, run by a model.

**Symptom.** 8 million lines of one trace took its owner to 1.1 GB, and the coordinator to 818 MB.

**Cause.** A hash range cannot split a trace, so it was decoded whole. `FetchStepEvents` had only a limit for each node.

**Fix.** An owner thins a range past 524,288 tuples, keeping each trace's steps and match time. A thinned trace matches if the subset proves it, and is otherwise undecided. The frames that an owner receives beyond its plan, and those that a relay holds, share one budget for all queries of a node. A sender past that is lost with `budget`. With eight queries at once on a trace of 18 million lines on 9 nodes, a limit for each query peaked at 412 MB, and the shared one at 335 MB (one run each). The nodes share one limit on step events.

**Test.** Simulation: `owner_decodes_a_bounded_part_of_a_hot_trace` and `owner_stops_pulling_a_partition_that_exceeds_its_memory`. `reserved_frames_of_a_hot_trace_are_joined_and_released` only guards the shared budget, and was not run without it.

**Cost.** Such a trace can no longer be refuted. Past about 9 million tuples of one trace, some of its nodes are left out.
