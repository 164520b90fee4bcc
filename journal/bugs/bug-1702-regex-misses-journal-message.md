# Bug 1702: a regex without a field missed journal messages with a color code, a CR or invalid UTF-8

- **Found by** the independent test of sources, run by a model.
- **Symptom.** `~"timeout after \d+s"` found 0 of 3 entries, and its negation all of them.
- **Cause.** It tested the entry's JSON, where such a message is an array of numbers, and where each line of a stack trace is an entry of its own.
- **Fix.** For those entries it also tests the decoded values. The index already takes them for rows whose bytes hide words. `~~` still tests the bytes, as `grep` on the output of `journalctl -o json` does.
- **Test.** The regexes of `a_trace_has_the_events_of_a_journal_and_of_a_plain_file`, with and without the index.
- **A flaky test.** That test then failed in a third of its runs, which first looked like a regression of 1701's fix. The journal showed that journald had split the first line: a write between its `accept` and its `SO_PASSCRED` has no sender.
  `Journald::open_output` now waits until the connection is set up.
