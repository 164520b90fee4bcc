# Bug 1077: `--follow` failed when its only coordinator restarted

- **Found by** the independent test of the clients, run by a model.
- **Cause.** One poll without a coordinator ended the command.
- **Fix.** After the first search, such a request is repeated for 2 minutes, and all nodes are reported as delayed.
- **Test.** `follow::follower_survives_a_restart_of_its_only_coordinator`.
- **Cost.** A follower whose fleet is gone for good fails 2 minutes later.
