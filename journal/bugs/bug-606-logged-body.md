# Bug 606: a logged JSON body replaced the line's level, service and trace

**Found by** the independent test of parsing, run by a model.

**Symptom.** A partner's response turned an error of `payment` into an info of `bank`.

**Cause.** Any record with a message inside a message counted as a shipper's line.

**Fix.** A record with its own level is an application's, and its message is data. So is the object after a text header that has IDs, or in a file of mostly plain messages.

**Test.** `a_logged_body_supplies_no_field_that_the_line_has`, in crates/formats/tests/formats.

**Cost and attempts.** A shipper that writes its own level name beside `message` keeps that level. `log`, `MESSAGE` and `textPayload` are always a shipper's.

**Follow-up.** The independent test of the fixes, run by a model, found three records that were taken for bodies: one inside a shipper's record with a transport's level, and two after plain first lines. A shipper's fields, a whole inner record, or agreement with the header now show the logger's record. Tests: `the_level_of_a_transport_hides_nothing_of_the_record_that_it_carries` and `a_record_that_agrees_with_its_header_is_the_loggers`.
