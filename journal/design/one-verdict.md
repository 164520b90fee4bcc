# One verdict for all outputs

## The problem

The command's footer showed every loss, but each other output derived its own verdict from other flags: the status, the failed nodes, `count.exact`, `deleted`, `groups` or
`whole`. None read them all, which gave 20 bugs. Two losses did not reach the coverage at all: the time of expired terminations, and that of a rebuilt node.

## The decision

`Summary::list_caveats` in `model/src/coverage/caveats.rs` returns an enum. It destructures the summary without `..`, and outputs that treat kinds differently match it without `_`,
so a new field or kind does not compile until it is judged. NDJSON has the list as `caveats`, for MCP, the page and scripts. A doubt about one record stays a mark on it.

| Option | Why not |
| --- | --- |
| Make every loss `partial` | Retention and deleted pods are no fault. Exit code 3 would no longer tell of a lost node (1686) |
| Send the caveats from the coordinator | The client adds losses too, and a coordinator of 0.4.0 has none. Derived caveats also apply to old saved results |
| Put the expired time on the coordinator's node, as the roster's doubt is | The footer would say that a healthy node has lost logs, and an alert would see a new gap at each failover |

## Alerts

An alert has a lower and an upper count for each group, and the losses of each node.

- **Possible matches.** Counting only certain ones whenever a node is missing was the first idea. One of 2,000 always is, so the flagship alert would ignore all matches that clock skew makes
  possible. Only patterns that a lost event can refute use the certain count, and others only if their timelines show an unpaired request.
- **Deleted logs never return.** Waiting for them would block a `<` rule for ever where pods are deleted all day, and ignoring them gave 1572. A single deletion leaves the window
  after the window's length, so a doubt that lasts longer is retention, and the remaining logs decide.
- **Gaps are compared by reason and path,** since their times move with the window. A deletion is compared by its time, and holds a `>` alert only if it begins before the end of the last count.
- **A node that loses logs between an evaluation's requests** counts as one that decides the alert. The first version ignored a deletion there, so the next evaluation could end the alert.

## The test

`end_to_end/caveats.rs` causes each kind of loss on each of three nodes, and compares about 50 answers of NDJSON, CSV, MCP, Jaeger and Loki with those of the healthy fleet.
Nine alert rules must not change, also across a restart of the server. The table is small enough to run whole, so it has no seed.
