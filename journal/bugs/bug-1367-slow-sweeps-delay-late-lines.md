# Bug 1367: slow sweeps delayed a follower's late lines by minutes

- **Found by** a model that restored two tests, which had been narrowed because they timed out on a loaded machine.
- **Symptom.** After 50 s behind a proxy that delayed each reply by 2 s, a late line took 95 s on a healthy fleet with two lines of logs. An old event's stack trace waits for the same sweep.
- **Cause.** The next sweep came after 20 times the duration of the last two. Time spent waiting counted as cost, so two sweeps of 3 s exceeded the tests' 60 s.
- **Fix.** A sweep costs at most the time that its bytes take at 10 MB/s, and the interval starts at its end. The same line then took 3 s.
- **Rejected.** A fixed maximum interval would let one follower of a long unindexed window keep a fleet scanning most of the time.
- **Not shown.** The restored tests passed without the fix, also on one core beside 40 busy loops, in 41 s and 52 s. That this caused their earlier timeouts is an inference.
- **Test.** `only_a_sweep_that_reads_much_delays_the_next`. `follow::stack_trace_is_printed_although_many_logs_end_with_a_match` has its old event again, and `follow::limit_applies_to_a_returned_node_although_the_others_have_few_matches` its later sweep.
- **Former tests.** Commit 656abe8d replaced or removed `only_a_sweep_that_reads_much_delays_the_next`.
