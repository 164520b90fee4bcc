# A deleted log is a gap

**Problem.** After `truncate -s 0 app.log`, 1,200 of 1,800 errors were gone, and the node was `complete` for their time. `stats --step` showed unmarked zeros, `first_error` blamed
the wrong service 1,200 times, and the timelines were `whole`. The kubelet removes a pod's files within 3 s, with the same effect. The agent had recorded these times since bug 1258, but used them only for absences.

## What makes a node partial

| Option | Result |
| --- | --- |
| Every deletion | Each host with retention or pods is always `partial`, and the exit code means nothing |
| None, with marked rows | A truncation under older rotations has exit code 0 and an exact count that a user cannot reconcile with the files |
| **Only a hole** | Retention and pods stay `complete`, with marked rows and a line in the footer |

A hole is decided for each snapshot, not when it is recorded, so it turns into an oldest end once retention has passed it. The first rule, "an older file remains", took the retention of a log with a changed zone for a hole, since
the live file had the older timestamps. Only rotations count now.

## On the wire

0.3.0 decodes the reason `deleted` as `failed`. That is right for a hole, so a hole is an ordinary gap. The others would make every old coordinator's result `partial`, so they travel in a field of their own, which it ignores.
NDJSON lists both kinds in `gaps`. A flag on `Gap` was rejected: about 20 places treat each gap but `before_oldest_log` as a failure, and each would have needed the exception.
A page of timelines that touches a deleted time has `is_whole` false for old clients, and the times for new ones.

## Which times

- An entry has two windows. Absences use all times that the file may have had, including the second since its last listing. Gaps use only listed content. Otherwise the deletion of an idle log would mark the current row.
- An estimated end stops at the start of the stream's next file. Without that, an outage longer than the retention covered files that exist.
- A timeline is not `whole` within the lookback, 1 minute. The clock bound alone misses a trace that began in the gap, and the margin of 1 hour leaves no timeline whole on a host with pods.
- A shorter file with the same first event can be `sed -i`, `truncate -s N`, or the short copy of a `copytruncate`. The inode does not separate them, since editors also write in place. Its last timestamp does: before the last known event, it was cut there;
  up to the old end, it was edited; later, it has grown again and the whole time is flagged. A cut inside the unindexed end passes for an edit, and costs only certainty.

## Found by the model test

With concurrent listings, 2 of 120 histories lost a gap. An earlier listing finished last and replaced a record with a shorter one. And a listing whose file vanished before its head was read replaced the timestamps with write times.
A record now keeps the times of the longer and the dated version. A limited user's listing recorded nothing at all, so it now runs a full one when the set of files has changed.

## A record only grows

Bugs 1513 to 1515 and 1527 each compared IDs or lengths, and took a loss for an outdated listing or a rewrite. Now a generation keeps its longest extent: its length, the mark at its end, and its last times.
Whenever an ID vanishes, returns or is shorter, one function finds how much of that extent a present file has.

| The file | Is | The gap |
| --- | --- | --- |
| Has the end mark | The same content | None |
| Is not shorter, and has no later timestamp at the old length | An edit | None |
| Is not shorter, has one, and has the marked bytes once at a lower offset | An edit that has grown again | As for a shorter file that ends there |
| Is not shorter, has one, and lacks them | Cut and grown again | The log's whole time |
| Is shorter | Cut, or an edit | From its last event, by the rules above. Under the same ID it is no edit, so that event's own time counts too |

The end mark alone would flag each `sed -i`. The timestamps alone would flag a restored log whose events are dated after its modification time.
A shorter length is a cut only in a listing with a higher `file_set_id` than the one that saw the longer one. Clock times would not do: under concurrent queries, each listing begins before another's record.

The generated test passes 150 seeds, and the model of rotations 30 further seeds in each of its three modes.

## Related bugs

| Bug | Cause | Fix |
| --- | --- | --- |
| 1381 | A negated `service:` ruled out a live log by its index, although its last lines were never listed | The time from its last indexed event on, and the moment of its deletion, may have any service. A log that was idle for a day is assumed to get no last line: otherwise each cleanup of old job logs would cost all absences for two margins. In return, a log with an unindexed end no longer counts as any service for its whole time |
| 1382 | A changed pattern dropped all stored files of its source, also the deleted ones | A file is dropped only if its path still has content that no source selects |
| 1345 | A retired node's gap began at its oldest remaining log | It begins at its oldest deleted one |
| 1370 | A gap at any time makes each request without a pair `possible`, so `--certain` lost matches in rows that no gap overlapped | All rows are then `partial`. My first test used an absence, and passed without the fix: `and not` already marks all rows |
| 1392 | `--certain` had an exact count although a gap had emptied it. The reported input is lost, and 80 variants did not show it | The count is inexact whenever the join had a gap. In them, the coordinator's link round gives an inexact 0 where the owners' gives 35. I first blamed the reuse of the owners' round by a later pass, which drops its gaps. The cause is that the coordinator also reads the pairs of the timelines, so both are right. A round with a gap is no longer reused all the same |

Tests: `deleted_logs` and `operations::deleted_logs` on real agents, and `check_deleted_content` in the model of `crates/storage/tests/rotation`.

## What no listing saw

| Assumed | Its twin, with the same listings | Flagging it would flag |
| --- | --- | --- |
| A log that was idle for a day got no line in the second before its deletion | A cleanup job deletes an old log | Every absence for two margins after each cleanup |
| No log was created and deleted between two listings, or while the agent was down | Nothing happened | Every absence |
| A node had no logs before its enrolment that are gone now | A first install | Every absence before any node's first start |

The oracle accepts a `deleted` gap only where the test has declared a deletion, and then demands it, with its `partial` rows, `possible` absences and timelines that are not `whole`.
That found a fault at once: a log in a directory on a hung disk was recorded as deleted, since only a problem with its own path excused it.
