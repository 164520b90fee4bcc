# Bug 615: an inner time without a zone outranked syslog's

**Found by** the independent test of parsing, run by a model.

**Symptom.** A JSON record in UTC without a zone was read in the host's zone, although the syslog header had an offset.

**Cause.** The inner time was assumed to have a zone.

**Fix.** The header's time wins if only it has a zone.

**Test.** `a_syslog_time_supplies_the_zone_that_an_inner_one_lacks`, in crates/formats/tests/formats/headers.rs.

**Follow-up,** after the independent test of the fixes, run by a model. The first rule took the header's whole time, and lost the inner fraction. The header now supplies only the zone.
