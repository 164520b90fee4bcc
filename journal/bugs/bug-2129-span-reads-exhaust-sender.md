# Concurrent span queries take the agent that has the events to 500 to 900 MB

- **Found by** the second independent test of the limits, run by a model.
- **Symptom.** 24 `--sort duration` on 64 nodes gave the node with the events 130 threads and up to 910 MiB.
- **Cause.** Each of a query's 16 owners had that node read its page at once, and neither the read nor its reply of up to 8 MiB was reserved.
- **Fix.** A node's reads of outlines [take turns within 36 MiB](../design/short-queries-beside-broad-ones.md#span-queries), and a reply of over 256 KiB is reserved until it is sent. The script's peak was 192 MiB in one run.
- **Cost.** A node reads four full pages at a time.
- **Test.** `limits/span_reads_exhaust_memory_of_sender.py` in tests/reproductions.
