# Bug 1087: a delay in syslog overrode the source's zone

**Found by** the independent test of parsing, run by a model. The fix of bug 615 caused it, and no release had it.

**Symptom.** Records in Asia/Tokyo that reached a syslog in UTC 10 minutes late got the offset +08:45.

**Cause.** The fix of bug 1034 accepted a zone east of the header's without agreement.

**Fix.** Every other zone must agree.

**Test.** `a_delayed_record_east_of_its_syslog_header_is_in_the_zone_of_the_source`.

**Cost.** A delayed record in a third zone is read in the source's, as in f0cb4ee.
