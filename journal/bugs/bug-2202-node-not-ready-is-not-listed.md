# Bug 2202: a Kubernetes Node without an agent is not listed while it is both younger than `join_timeout` and not `Ready`, although its journal and its DaemonSets' pods may log

- **Found by:** not recorded. It is what the fix of [bug 1401](bug-1401-young-node-not-listed.md) left.
- **Symptom.** Results are `complete` without that Node's lines.
- **Cause.** A Node is expected only by its age or its condition `Ready`.
- **Status.** Open. Listing every new Node at once was rejected, since every scale-up would make results `partial`.
- **Test.** `known_issue_2202_new_node_is_listed_before_it_is_ready` is expected to fail.
