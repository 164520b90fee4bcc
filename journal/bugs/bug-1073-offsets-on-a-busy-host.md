# Bug 1073: imprecise clock offsets after a start on a busy host

- **Found by** `promises::measured_offsets_make_true_matches_certain`, which once had 41 of 48 matches certain at a load average over 100.
- **Cause.** A wait for a core widens a ping's interval of offsets, and an agent sent only four pings in its first 20 s. With 15 busy threads per core, `status` showed errors of up to 15 ms one second after the start. The test's closest events are 10 ms apart.
  The test itself passed six more runs under such load, so the link between the two is inferred.
- **Fix.** While a peer's interval is wider than 4 ms, up to 24 further pings follow at once. Another series starts only when the interval has widened.
- **Cost.** 24 more pings to each far peer after a start or a jump of the clock.
- **Test.** `operations::offsets_are_precise_soon_after_a_start_on_busy_hosts` in the simulation.
