# Bug 1118: the test of scheduling failed now and then

- **Found by** a run of the tests on a busy machine. `short_queries_overtake_scans_which_run_on_one_low_priority_thread` failed in 1 of 30 further runs, because a scan had ended.
- **Cause.** The test was wrong. Its regex took only about 0.2 s of CPU, of which 0.1 s has the normal priority. Samples of the threads showed the first scan that was demoted running alone in the
  low priority's slot, and ending before the others were demoted. No short query had waited for it.
- **Fix.** The regex takes the slow path that the test's comment names, on every tenth line, so a scan needs about 2 s. The assertions are unchanged.
- **Cost.** The test still fails if a short query waits for a scan to end, but its implied limit on the short queries' duration is longer.
- **Check.** An independent review, run by a model, broke the scheduler in five ways. The old and the new workload caught the same ones, but both passed with the longest query ranked first,
  since `level:error` ends within its first slices. The test now also runs a query that needs more slices. It failed with all five faults, and passed 21 of 21 runs without them.
  The review did not confirm the 0.2 s: in one of its runs, the 12 old scans took 60 s.
