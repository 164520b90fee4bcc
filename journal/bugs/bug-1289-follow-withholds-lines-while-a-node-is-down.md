# Bug 1289: `--follow` withheld stack traces while another node was down

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** After 9 minutes of an outage, the frames of 25 of 540 errors on a healthy node were not printed.
- **Cause.** A second left the schedule only after a fetch from all nodes, so the schedule grew throughout the outage.
- **Fix.** A fetch finishes a second for each node that has answered. See also bug 1239.
- **Test.** `finished_second_is_fetched_again_only_if_its_own_node_was_lost`.
- **Former tests.** Commit 656abe8d replaced or removed `finished_second_is_fetched_again_only_if_its_own_node_was_lost`.
