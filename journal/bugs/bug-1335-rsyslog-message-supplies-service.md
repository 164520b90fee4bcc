# Bug 1335: a pair in the message of an rsyslog record became the service

**Found by** the independent test of the last fixes, run by a model.

**Symptom.** In a JSON record with `programname`, the message `user=ann result=denied service=imap` gives the service `imap`. f0cb4ee kept the file's.

**Cause.** The fix of bug 1310 treats such a record as a shipper's, whose message is the application's own record.

**Fix.** Beside a transport's level, pairs without a time, a level or a message are data, as in f0cb4ee.

**Test.** `pairs_without_a_time_level_or_message_supply_no_service_to_rsyslog`.

**Cost.** Such a message is parsed once more.
