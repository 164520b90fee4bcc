# Beside long traces that overlap, a query of spans reads the log many times (open)

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** With 60 traces of 30,000 events beside 30,000 short ones, `--value duration` read the logs 65 to 78 times, and 34 times in 0.4.0.
- **Cause, fixed part.** A page's length was planned for 4 MiB, but its read limit was 2 MiB and 16 KiB for each trace. So from about 33 KB for each trace on, every planned page exceeded its limit and was
  repeated with a quarter of its traces, whose success planned the same length again.
- **Fix.** The limit is twice the bytes that the last page predicts, up to the 8 MiB of any page. The script now reads the logs 25 times. An agent with less than 27 MiB of `query_memory` keeps the old limit, since such a page would not fit.
- **Left.** The outlines take 37 MB, and each page of about 4 MB reads all blocks. With the pages that fail until the size is known, that is 12 reads. The newest range has all long traces, and the whole window reads them again.
  Their results cannot be kept, since `since` decides the steps of each line. The candidates with one match time are all or nothing, so a timeout before the first of them leaves the nodes `missing`.
- **Cost.** A page of long traces reserves up to 16 MiB, as one of 400 traces does.
- **Test.** `planned_page_fits_its_read_limit` in crates/cluster/src/engine/stages/span_pages.rs. `limits/long_traces_leave_span_query_without_range.py` allows 10 reads, and still fails.
