# Bug 1133: an export of interleaved container lines is slow

- **Found by** the independent test of the fixes, run by a model.
- **Symptom.** With 50 of 10,000 events between the pieces of a split line, `search -n all` took 29 s and read 3 GB of a 2 MB file. Without the index it took 0.3 s. The answer was right.
- **Cause.** Each row of a block with shared frames stands for the whole block. Each line counted as that long, so a page held only a few, and each page and each task of its fetch parsed the block again.
- **Fix.** A line counts up to the next event's start, and one task reads all lines of such a block. The export reads 19 MB.
- **Cost.** A line of 4 KiB or more still counts as its block, since it can be the first piece of a much longer one. Bug 1203 has the rule for shorter ones.
- **Test.** `fetch_reads_a_block_with_interleaved_pieces_once` in crates/storage/tests/store/host.rs.
