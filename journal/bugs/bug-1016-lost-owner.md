# Bug 1016: a shared file was lost with its owner

- **Found by** the independent test of the core, run by a model. The owner was killed in an export, and the other reader stayed `complete` without 183,516 of its lines. It was a regression of the fix of bug 801.
- **Cause.** Only the owner got a gap.
- **Fix.** Each node that has left a file to a lost owner gets an `inventory` gap, with a notice.
- **Tried.** Continuing a search on the other reader. The coordinator dropped the page that lacked the owner and sent new owners, so the client resumed. On real agents, with 200,000 lines:

  | Owner's name | Lines per timestamp | Lost | Repeated |
  | --- | --- | --- | --- |
  | Before the reader's | 1 | 0 | 0 |
  | Before the reader's | 1,000 | 516 | 0 |
  | After the reader's | 1 | 0 | 1 |
  | After the reader's | 1,000 | 0 | 484 |

  The reader was `complete` each time. A line's key has its node, so the cursor does not hold for the other reader. The code was discarded.
- **Not built.** A right version must send the cursor's timestamp again, and map both readers' IDs in the client. It must also check that the reader gives each line the owner's time and finds the owner's matches, and that nothing was deleted.
  That would serve only a search without context. For traces, a resumption costs the count and the certainty of the lost node's own matches.
- **The old bug was worse.** f0cb4ee has the rest of the file here only because it returned and counted every shared line twice, in every query, as `complete`. Now a loss takes a fault during an export, and both nodes are `partial`.
- **Test.** `coverage::reader_of_a_shared_file_is_partial_if_its_owner_is_lost`. `known_issue_1016_export_continues_on_the_other_reader_of_a_shared_file` is expected to fail.
