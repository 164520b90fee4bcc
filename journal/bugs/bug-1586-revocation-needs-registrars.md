# Bug 1586: without a majority of the registrars, a revocation did not spread

- **Found by** the independent test of operations, run by a model.
- **Symptom.** A node that was down during `user revoke` served the user 40 s after its return, beside two peers that refused them.
- **Cause.** With registrars, peers compared only their rosters, and a charter reaches a roster only by a vote.
- **Fix.** A ping also carries the charter's serial number. A node sends a peer the pending charter that it lacks, and that peer does not count as caught up before it has arrived.
- **Cost.** An agent of 0.4.0 reports no number, and gets no charter in this way.
- **Test.** `operations::pools::revocation_reaches_a_returning_node_without_a_majority_of_the_registrars`.
