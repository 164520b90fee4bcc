# Which clock was stepped

**Problem.** All offsets are relative to the coordinator's clock, so its steps affected every pair of nodes.

- A coordinator without a matching line was stepped by 2 s. It counted 1,000 possible matches, and the others 990 certain ones. Both nodes' offsets had the hull of the step, and nothing said that the two errors were one.
- Bug 1387: the coordinator's clock and another node's were stepped together. Their offset never changed, so `within` between their events was off by the step, and an exact count lacked those matches.

One node that is stepped alone, and all others that are stepped together, give the same offsets. Bugs 1277 and 1317 show that no rule on offsets serves both.

| Option | Verdict |
| --- | --- |
| Take a step of most offsets for the coordinator's | Failed before (bug 1317) |
| Widen every pair on every coordinator near any step | Equal counts, but one node's step would cost the whole fleet its certainty |
| Measure all offsets between clocks without steps | Exact, but changes the stored history and the pong. A lost state directory would become a false step for all peers |
| **Each node records its own steps** | Chosen. No message and no stored history changes, and agents of 0.3.0 gain from a new coordinator |

`ClockSteps` samples the wall clock against `CLOCK_BOOTTIME` at each ping and each query for traces, and is saved with the boot's ID, so it survives a restart of the agent.

1. The coordinator starts the chain of offsets with its own steps, in place of zero. The reference clock then has none, and every node adds its history as before.
2. Around such a step, a node's offset is the sum of two hulls. If its own clock was steady and the offset is the same on both sides, it takes that offset. This also removes a relay's steps.

Bug 1277 rejected the monotonic clock, since a reboot resets it and a paused virtual machine stops it. Both only lose evidence here. The first version dropped all steps at a reboot, which was needless: those that it had seen are kept now. Only a step at the reboot itself stays in the reference, and
[promises](../../docs/promises.md#4-timelines-are-in-order) states that: a longer outage gives the same samples, and the offsets then equal those of a step of all other clocks. A pause looks like a step of all clocks, which `bound_reference_step` already handles.
Steps under 1 s stay in the reference too: on a host that only steps its clock, they correct the drift of the boot time.

The random test found an older fault. `compose` moved the caller's periods by one offset also where that was uncertain by a minute, so some times behind a relay had no period. They now get both.

[Later](clock-bounds.md), a steady peer came to decide pauses and steps at a reboot.

**Result.** 990 on each coordinator in all three phases. **Tests.** The simulation's `clock_steps`, and `offsets_contain_the_truth_and_stay_narrow_on_a_steady_clock`.
