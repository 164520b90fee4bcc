# 1434: A client that reached both sides of a partition got only the smaller one

- **Found by** a calculation in [the design of that case](../design/client-in-an-outage.md).
- **Symptom.** About one in nine clients of a third of the fleet.
- **Cause.** After a decline the next coordinator was random, and the third had to accept. So had one that the client tried beside a slow connection.
- **Fix.** A declining coordinator first sends the nodes that it has lost, in a message that 0.4.0 already reads, and the client tries those first. A query's first decline is allowed in any attempt.
- **Cost.** A client without an inventory cannot name those nodes, and chooses as before. So it does after a coordinator of 0.4.0.
- **Test.** The simulation's `client_skips_the_coordinators_that_a_minority_reaches`.
- **Left.** On a loaded machine, 1 of 60 queries still got the smaller side, so the bug stays open. The cause of that one is unknown.
