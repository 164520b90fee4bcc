# Bug 2101: logrotate's `compress` left a false hole

- **Found by** the second independent test of the core, run by a model.
- **Symptom.** `compress` gave a small undated log a new generation, dated all its lines at its last write, and recorded the old one as deleted.
- **Cause.** The archive has an earlier modification time than its plain rotation, and only a file of 64 KiB was allowed that.
- **Fix.** An archive with the plain file's name and all its bytes now continues it whatever its time.
- **Test.** `faults/compression_redates_undated_log.py` and `faults/compression_redates_undated_log.py --create` and `faults/compression_redates_undated_log.py --hole`.
- **Fixed with it:** [2102](bug-2102-hole-ends-before-lost-lines.md), [2106](bug-2106-holes-exceed-message-limit.md), [2107](bug-2107-shredded-rotation-becomes-hole.md).
