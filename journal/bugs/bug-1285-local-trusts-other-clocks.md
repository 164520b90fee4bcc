# Bug 1285: `insitu local` applied its own clock to the logs of other hosts

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** Copies of two hosts' logs kept growing, and one host was 400 ms ahead. The reverse of the true order was a `certain` match.
- **Cause.** The local agents share one clock and measure an offset of 0, which replaced the skew bound for timestamps that other clocks had written.
- **Fix.** An agent of `insitu local` reports no offset for its logs. If any node sets `simulated_clock_offset`, as the demo does, all report theirs.
- **Test.** `offsets_of_local_agents_do_not_apply_to_the_logs_of_other_hosts`.
- **Cost.** If the logs are written on the same machine, an order within 500 ms across nodes is only `possible` without `--clock-skew 0`.
