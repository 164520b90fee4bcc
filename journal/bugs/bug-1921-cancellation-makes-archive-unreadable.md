# One user's timeout makes intact archives `unreadable` in other users' queries

- **Found by** an independent test of the limits, run by a model.
- **Symptom.** Queries that ran beside one that timed out had a gap `unreadable: Operation canceled`.
- **Cause.** A cancelled wait for a decoder's memory ends with an error, which the reader stored in the content that all queries share.
- **Fix.** A reader whose work is cancelled stores no error.
- **Cost.** None.
- **Test.** `limits/timed_out_query_makes_archive_unreadable.py` in tests/reproductions.
