# Bug 2347: a unit's next message within the interval erases the gap of its dropped ones, although journald has forgotten their count

- **Found by** the independent test of clocks, late nodes and the journal, run by a model.
- **Symptom.** With 163 of 1,002 messages kept, the result was `complete`. A restart of journald did the same.
- **Cause.** `find_unreported_loss` took any entry within an interval of the last one for proof of no loss. journald's period starts at a pool's first message, and not at its last.
- **Fix.** That proof needs that journald had no occasion to forget its count. It completes the fix of [bug 2252](bug-2252-journald-forgets-suppressed-count.md).
- **Test.** `sources/suppression_gap_ends_without_report.py` and `sources/suppression_gap_ends_without_report.py --restart`.
