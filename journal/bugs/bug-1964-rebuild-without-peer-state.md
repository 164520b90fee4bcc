# Bug 1964: a rebuilt node has no gap for a log from its last seconds, or if all its peers have lost their state too or are down

- **Found by** the independent test of the recorded bugs, run by a model.
- **Symptom.** A rebuilt node is `complete` without a gap for its lost log. At first that held for any log of its last minute.
- **Cause.** Only its peers know which files it had.
- **Status.** Open. A new file now goes to the keepers at once. [Bug 2087](bug-2087-rebuild-while-keepers-are-down.md) describes that, and [the two equal histories](bug-2087-rebuild-while-keepers-are-down.md#the-rest-of-1964) that remain.
- **Test.** `recorded/rebuild_without_peer_state_has_no_gap.py` is expected to fail. `recorded/rebuild_after_new_log_has_no_gap.py` passes.
