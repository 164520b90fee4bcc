# 1818: Route checks kept a slow host overloaded

- **Found by** the independent test of bad networks, run by a model.
- **Symptom.** In a calm fleet of 200, a slow host that paused for 450 ms was named in 48 of 60 results.
- **Cause.** Each coordinator checked a route through all its peers after 450 ms of silence, and none learned that the host had only been late.
- **Fix, in part.** That search starts after 600 ms. A query's end names the nodes that answered after a long silence, and for a minute every agent leaves such a node's wide search to the sweep. See [the design](../design/healed-faults.md).
- **Cost.** The first query waits about 800 ms for a dead node in a fleet of over 64.
- **Still open.** On a busy machine, the script names the host in 14 of 60 results, and in none after its last pause. In the simulation, a host whose pauses exceed the stall timeout still falls behind.
- **Test.** The simulation's `slow_host_in_a_calm_fleet_is_not_overloaded_by_route_checks`.
