# 1807: A region that all of the coordinator's peers reached was named `stalled`

- **Found by** the independent test of bad networks, run by a model.
- **Symptom.** The first query after the coordinator's own link to a region had failed named up to all 40 of its nodes.
- **Cause.** With many silent nodes, a search started after 350 ms, tried only the silent gateways for 300 ms more, and after any late ping tried no peer at all.
- **Fix.** While over four searches run, eight a second also check two peers at once. A forwarder that works serves all searches, and its new connections get 200 ms before a verdict.
- **Cost.** At most 16 further connection attempts a second on a coordinator. A verdict can be 150 ms later.
- **Test.** The simulation's `region_that_only_the_coordinator_does_not_reach_is_in_the_first_result`.
