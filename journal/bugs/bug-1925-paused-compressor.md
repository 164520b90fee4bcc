# Each pause of a compressor blocks all queries of its node

- **Found by** an independent test of the limits, run by a model.
- **Symptom.** While `xz -T2` compressed a rotation of 1 GB, all queries of the node waited up to 2.4 s, several times.
- **Cause.** An archive beside its source counted as unfinished only for 5 s after its last write. After that, the listing decoded it to compare both files. xz writes nothing while it compresses a block.
- **Fix.** An xz archive without the footer of its stream counts as unfinished for 5 minutes.
- **Left.** The other formats have no footer that shows this without a decoding. A longer time for all archives was rejected: it would hide the rest of a finished archive beside a shorter plain file for that long, in `complete` results.
- **Cost.** Two bytes are read for each comparison of such an archive.
- **Test.** `limits/paused_compressor_blocks_all_queries.py` in tests/reproductions.
