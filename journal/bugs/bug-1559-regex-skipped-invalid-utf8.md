# In a line filter, `.` did not match a byte that is not UTF-8

- **Found by** the independent test of connectors, run by a model.
- **Symptom.** ``|~ `of \S+ failed` `` missed a name in Latin-1.
- **Cause.** The regex ran on the raw bytes, and Go reads each such byte as U+FFFD.
- **Fix.** A line and a parsed label have U+FFFD for each such byte. In the search of whole blocks, whatever matches U+FFFD also matches any byte that is not ASCII.
- **Cost.** See [one implementation of a label](../design/loki-labels.md).
- **Test.** `connectors/loki_regex_skips_invalid_utf8.py` of tests/reproductions.
