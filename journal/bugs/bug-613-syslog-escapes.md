# Bug 613: rsyslog's `#033` and `#011` hid the level and the ID

**Found by** the independent test of parsing, run by a model.

**Symptom.** A colored line in syslog had no level, and its ID was not even a word.

**Cause.** `#033` was unknown, and `#011` separated words only in the message.

**Fix.** Escaped color codes are removed as real ones are. The header is parsed with tabs in place of `#011`.

**Test.** `the_escapes_of_rsyslog_hide_no_level_or_id`, in crates/formats/tests/formats/headers.rs.

**Cost and attempts.** The message keeps `#011`, which can also be the start of an order number.
