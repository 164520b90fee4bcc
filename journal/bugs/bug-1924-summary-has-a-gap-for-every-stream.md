# The summary has a gap for every stream of the fleet

- **Found by** the independent test of capacity, run by a model.
- **Symptom.** `trace ID` on 242,000 streams had a summary of 96 MB. Past 128 MiB, every coordinator failed, and all nodes were named `unreachable`.
- **Cause.** A node reported a `before_oldest_log` gap with its path for each stream that starts within the window, without a limit.
- **Fix.** Past 32 such gaps or 8 KiB of paths, a node names the first stream to start, the last ones, and those with deleted content. One gap contains the others. Its path is their directory and `*`, and its `detail` has their number.
- **Cost.** The summary no longer says when each of those streams starts, and the footer says "at least" before its count.
- **Test.** `coverage::log_starts::tests` in crates/model, and `limits/gaps_of_many_streams_exceed_message_limit.py` of tests/reproductions.
