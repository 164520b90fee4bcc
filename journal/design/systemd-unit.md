# Readiness and the watchdog

**Problem.** With `Type=exec`, `systemctl restart` succeeded on an invalid config. Above `MemoryHigh` on a host without swap, the kernel stalls
the threads that need new pages and kills nothing, so the agent hung while the unit stayed `active`.

**Choice.** `Type=notify` and `WatchdogSec=30`. The agent allocates 8 MiB before each ping, because a thread that needs no memory would go on pinging.

**Checks.** The package in a qemu guest with Debian 12, systemd 252, two emulated cores and no swap. The searches are three at once, each for 1,000 lines of 100 KB.

| Case | Result |
| --- | --- |
| A query right after `systemctl restart` | Complete |
| `systemctl reload` with a new source and limit; with an invalid config | Applied by the same process; logged and ignored, and `systemctl` succeeds |
| `systemctl restart` with an invalid config | Fails, and the journal has the line and column. systemd retries every 2 s |
| SIGSTOP | Ready again after 33 s |
| The searches with `MemoryHigh=96M` | They fail. The watchdog restarts the agent, which answers 37 s after they began |
| The searches with `MemoryHigh=40M` | Repeated restarts, and no answer for 140 s. The limit is below what the agent needs for that log |
| The searches with the unit's limits, beside four busy loops | They finish, with a peak of 164 MB resident and no restart |
| The playbook: install 0.2.0, upgrade, repeat, an invalid config, roll back; the node on port 7555 | Each ends with a complete answer, except that the invalid config fails the play. The repeat changes nothing |
