# A truncated timeline exceeds its 80 MiB

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** A trace with one line of 13 MB on each of 48 nodes was returned whole: 610 MiB, with 653 MB on the coordinator and 2,570 MB in the client.
- **Cause.** Each node rounded its share up to one line, and did not count the lines of the match.
- **Fix.** A node returns at most its share in bytes, which it reserves. If that is too small for its oldest line or for the match, it returns its demand, and a second round gives what is left to the match and then to the oldest lines. The script gets 6 lines of 76 MiB.
- **Cost.** One more round for such a trace. A match whose own lines exceed the limit lacks some of them.
- **Test.** The workload `nodes` of crates/insitu/tests/memory_bounds, and `limits/truncated_timeline_exceeds_its_byte_limit.py` of tests/reproductions.
