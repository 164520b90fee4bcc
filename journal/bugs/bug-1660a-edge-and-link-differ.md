# Bug 1660a: an edge of the graph and its link differ by the calls at the window's ends, and its p99 also opens calls of unknown duration

- **Found by:** not recorded. It is what the fix of [bug 1660](bug-1660-edge-opens-other-traces.md) left.
- **Symptom.** The p99 of `access → checkout` also opened 3,467 `possible` matches, of 15,578.
- **Cause.** A call that straddles the window's end counts by other events than its link tests. A call whose duration is in doubt is a `possible` match of the p99's link.
- **Status.** Open. An edge filter on outlines would end both, but would read the spans of all traces. It was not built.
- **Test.** `known issue: an edge counts a call before the window, whose trace its link lacks` is expected to fail.
