# Bug 1133: an export of interleaved container lines is slow

- **Found by** the independent test of the fixes, run by a model.
- **Symptom.** With 50 of 10,000 events between the pieces of a split line, `search -n all` took 29 s and read 3 GB of a 2 MB file. Without the index it took 0.3 s. The answer was right.
- **Cause.** Each row of a block with shared frames stands for the whole block, and each task of a fetch parses it again.
- **Not tried.** One task for all lines of such a block.
- **Test.** `known_issue_1133_fetch_reads_a_block_with_interleaved_pieces_once` in crates/storage/tests/store/host.rs.
