# Bug 1335: a pair in the message of an rsyslog record became the service

**Found by** the independent test of the last fixes, run by a model.

**Symptom.** In a JSON record with `programname`, the message `user=ann result=denied service=imap` gives the service `imap`. f0cb4ee kept the file's.

**Cause.** The fix of bug 1310 treats such a record as a shipper's, whose message is the application's own record.

**Fix.** None was tried. Undoing that fix would hide the inner level again.

**Test.** `known_issue_1335_message_of_rsyslog_supplies_the_service`.

**Cost and attempts.** It is open.
