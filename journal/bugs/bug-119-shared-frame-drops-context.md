# Bug 119: one interleaved container line dropped context and examples

**Found by** the independent test of the index, run by a model. `-C 20` gave 21 lines, and 41 of 63 patterns had no example.

**Cause.** A line's size was that of its frames, which are the whole block if two events share one. The node then reduced the context with only a notice, and `patterns` ignored the keys that a page had not read.

**Fix.** A line's size ends at the next event. A node reports a reduced context as unread, and the coordinator asks again with a smaller page. Only a context of over 16 MiB is reduced, and the result is then `truncated`. Examples take as many rounds as they need.

**Test.** `context_lines::interleaved_container_line_costs_its_block_no_context` and `long_neighbours_are_returned_beside_many_matches_of_another_node`.
