# Bug 1034: a record's delay in syslog was read as a zone

**Found by** the independent test of answers, run by a model. The fix of bug 615 caused it, and no release had it.

**Symptom.** Records without a zone that reached rsyslog over 7.5 minutes late moved by multiples of 15 minutes.

**Cause.** Any difference to the header's time was rounded to an offset.

**Fix.** A zone other than the header's must be a civil one and agree within 2 s, or UTC within a minute. Otherwise the record is read in the source's zone. At first, a zone east of the header's needed less (bug 1087).

**Test.** `the_delay_of_a_record_in_syslog_is_no_zone`.

**Cost.** A delay of a whole hour cannot be told from a zone, and gives the header's time. A record in UTC that is over a minute late on a host east of UTC is read in the host's zone.
