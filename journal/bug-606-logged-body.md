# Bug 606: a logged JSON body replaced the line's level, service and trace

**Found by** the independent test of parsing, run by a model.

**Symptom.** A partner's response turned an error of `payment` into an info of `bank`.

**Cause.** Any record with a message inside a message counted as a shipper's line.

**Fix.** A record with its own level is an application's, and its message is data. So is the object after a text header that has IDs, or in a file of mostly plain messages.

**Test.** `a_logged_body_supplies_no_field_that_the_line_has`, in crates/formats/tests/formats.

**Cost and attempts.** A shipper that writes its own level name beside `message` keeps that level. `log`, `MESSAGE` and `textPayload` are always a shipper's.
