# Timelines had lines twice, or lacked lines and said `whole`

The independent check of the promises found both faults, on 68 agents with short pauses. At f43eaff8, 6 of 781 queries had repeated lines. In another, 31 of 50 timelines of a `complete` revision lacked lines.

**Repeated lines.** Since 21810873, a fetch awaited a node's outstanding call, also if it had just used a kept reply of that node for the same traces. A node has both after its relay's block was invalid for one pass.
The fix leaves those nodes out. The same load then had no fault in 953 queries. The simulation's 128 seeds had not found it, since each had one query and two faults.
`node_with_a_kept_and_an_outstanding_fetch_gives_each_line_once` pauses many nodes under six queries. Without the fix, the oracle rejects its seed, and none of 81 others.

**Lost lines.** A page with two equal frames put both into one group. The next revision removed that group's hashes from the missing ones until the repeated hash failed, and then neither listed nor sent those frames.
0.3.0 has this code too. A group now has each frame once, which loses nothing, since a frame's bytes name its node. `each_page_has_each_of_its_frames_once` fails without that.
