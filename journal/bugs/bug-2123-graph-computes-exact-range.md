# `graph` first computes an exact sixth of a window that it will sample

- **Found by** the second independent test of the limits, run by a model.
- **Symptom.** A `graph` of 0.9 s was `truncated` with `--timeout 2s`, and read 25 times as much.
- **Cause.** It estimated the window's traces from the first range's matches and its share of the tuples. That share includes the lookback, which was 22 times as long as the range.
- **Fix.** The estimate uses the range's share of the window's length, if that is smaller. The predicted duration keeps the share of the tuples: a longer one would only add ranges, and a span query that is cut keeps its finished rounds anyway.
- **Cost.** After a burst at the end of the window, the estimate is too high, and a timeout leaves a shorter range.
- **Test.** `limits/graph_times_out_on_exact_part_of_window.py` in tests/reproductions.
