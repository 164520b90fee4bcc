# Bug 2204: in a pool without `ephemeral`, what a machine logs over 15 minutes after `node leave` has no gap until `node reconcile` finds it listed

- **Found by:** not recorded. It is what the fix of [bug 1582](bug-1582-lines-after-leave.md) left.
- **Symptom.** Results omit those lines without a gap.
- **Cause.** A leave's gap ends after 15 minutes, and a retired machine cannot return, so only `node reconcile` shows that it still runs.
- **Status.** Open. No further attempt is recorded.
- **Test.** `known_issue_2204_retired_machine_that_keeps_running_has_a_gap` is expected to fail.
