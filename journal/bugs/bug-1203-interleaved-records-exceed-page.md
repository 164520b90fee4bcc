# Bug 1203: interleaved records exceed a page

- **Found by** the independent test of the fixes to identity, run by a model.
- **Symptom.** Exporting 300 container records of 1 MB, each with a `stderr` line after its first piece of 4 KiB, took the agent to 467 MiB in place of 115.
- **Cause.** The fix of bug 1133 sized such a record as its first piece.
- **Fix.** A line of 4 KiB or more counts as its block, and any other as at least twice the block's mean.
- **Cost.** Pages of such blocks have fewer lines. The size is still an estimate: it is too low for a rare long record with a shorter first piece among many short lines.
- **Test.** `page_of_interleaved_records_with_short_first_pieces_keeps_its_size` in crates/storage/tests/store/host.rs.
