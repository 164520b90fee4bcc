# Bug 1805: a node kept its old offset until the ping after a step

- **Found by** the independent test of networks and clocks, run by a model.
- **Symptom.** A clock was set forward by 400 ms, and a query at once had 4 false `certain` matches.
- **Cause.** The last measurement held for 30 s, whatever the node had seen of its own clock.
- **Fix.** The time after the last ping is widened by the movements of the node's clock and of its caller's, which each call states.
- **Cost.** About 15 bytes in the first call of a query for traces, and in a pong.
- **Tests.** `step_before_the_next_ping_makes_no_false_match_certain` in the simulation, `true_difference_of_two_clocks_is_always_within_the_bounds`, and the script.
