# Bug 1784: the downloaded CSV lacks a byte order mark

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** A reader that falls back to Windows-1252 shows `München` as `MÃ¼nchen`. Excel itself was not tried.
- **Cause.** Neither the server nor the page added the mark.
- **Fix.** The CSV has one. It is also a part of [bug 1659](bug-1659-small-faults-of-results.md).
- **Test.** `inputs/csv_download_lacks_byte_order_mark.py`.
