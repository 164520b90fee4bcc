# Bugs 2363 and 2367: a skew bound within one clock, and lost steps in saved results

- **Found by** the independent test of saved results and durations, run by a model.
- **2363.** A trace of 1.35 s on one node was a `certain` `duration<700ms`. The test of whether an access line may overlap the other events allowed the skew bound, although all had one clock. It now allows none there.
  Across nodes, the stated assumption still takes such a line to overlap.
- **2367.** Concatenated results of two coordinators dropped all clock data, so 20 matches across a node's step became 0. Only the offsets refer to a coordinator, so steps and slews now stay.
- **Tests.** `traces/access_line_of_later_second_is_taken_to_overlap.py` and `network/concatenated_results_lose_clock_step.py`.
