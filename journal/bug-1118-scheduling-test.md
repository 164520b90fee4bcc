# Bug 1118: the test of scheduling failed now and then

- **Found by** a run of the tests on a busy machine. `short_queries_overtake_scans_which_run_on_one_low_priority_thread` failed in 1 of 30 further runs, because a scan had ended.
- **Cause.** The test was wrong. Its regex took only about 0.2 s of CPU, of which 0.1 s has the normal priority. Samples of the threads showed the first scan that was demoted running alone in the
  low priority's slot, and ending before the others were demoted. No short query had waited for it.
- **Fix.** The regex takes the slow path that the test's comment names, on every tenth line, so a scan needs about 2 s. The assertions are unchanged.
- **Cost.** The test still fails if a short query waits for a scan to end, but its implied limit on the short queries' duration is longer.
