# `graph` links all IDs of the window before it takes its sample

- **Found by** a benchmark, run by a model.
- **Symptom.** On 128 machines, `graph` sent 429 MB for a sample of 14,593 traces. Each gateway reserved the link memory for a million IDs, so the query took turns with other broad ones.
- **Cause.** A line without the key is in a sample if its trace is, and only its link says which trace that is.
- **Partial fix.** The nodes with pairs select the children whose own fingerprint or whose parent is in the sample, and send all links of those (`stages/sample_links.rs`). Any other ID is outside the sample, with or without its links.
- **Rejected.** Taking the sample's traces from its tuples with the key, as a rare step does, needs no new message. It would miss each trace whose only matching lines are a proxy's.
- **Measured.** On 12 full-size nodes with one gateway, the edges were equal, and the bytes fell from 28 to 10 MB, or from 21 to 3.5 MB for `{service:gateway}`. The machine was too loaded to compare times.
- **Cost.** A node reads its pairs twice. If a selected ID is a constant, or the links exceed 24 MiB or a proxy's memory, that round was in vain, and all IDs are linked.
- **Left.** Up to a million traces, the sample is larger than one in 256, and would have that share of all pairs of the margin. With a second linked field, a parent need not be a trace. Both link all IDs, as do the
  estimate of `traces`, whose whole join then uses those links, and a fleet with 0.4.0.
- **Test.** `linked_traffic` in the simulation, which also compares both plans on generated logs.
