# Bug 324: a passing read error misparses a file

- **Found by** the independent test of leads, run by a model.
- **Symptom.** While descriptors ran out, `not sc-status:500` counted 20 lines of a W3C log instead of 0, as `complete`.
- **Cause.** The reads for a file's format, head, dates, order and continuation each dropped their error, and relied on the scan failing too.
- **Fix.** The reader records an error in the file's `Content`, and the report turns it into a gap, whoever has dropped it. A file whose format, head or dates are affected is not scanned.
- **Cost.** An `unreadable` gap covers the whole file, even if only one read failed.
- **Test.** `file_whose_format_could_not_be_read_is_a_gap` in crates/storage/tests/store/host.rs.
