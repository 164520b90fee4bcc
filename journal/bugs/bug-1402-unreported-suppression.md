# Bugs 1402, 2252, 1709 and 1713: messages that journald dropped were no gap

- **Found by** the review of the records (1402) and the independent test of sources (1709, 1713), run by models. 2252 showed in a test of the first fix.
- **Symptom.** journald kept 16 of a unit's 300 errors, and the result was `complete` until that unit logged again. A user of only `user-1000.journal` never got the gap, and after a pause of journald it started too late.
- **Cause.** Only journald's report made a gap. That comes with the unit's next accepted message, in the system's file, and its start was taken from times of receipt.
- **Fix.** The table keeps when each pool's entries were received, thinned by age. A pool that has reached the configured burst within the interval, and then has no entry for an interval, is a gap.
  A report also counts for the user's file that has the unit, and gaps start at the last entry's own time.
- **What failed.** I first let the unit's next message end the gap. journald frees a unit's expired counters whenever another unit first logs, and then reports nothing (2252), which a cron job is enough for.
  I also considered flagging only counts that equal the burst times one of journald's factors. The factor changes with the free space, which a storm uses up, and the period's phase is unknown after a rotation.
  An independent test of this fix, run by a model, then erased the gap in three ways and made a false one: the present limit judged past bursts (2342, 2343), a rotation split a burst (2344), and a next entry within the interval
  was taken for proof (2347). A pool now keeps its limit, an early pause is judged with the previous file, and that proof needs that journald had no occasion to forget.
- **Cost.** A job that logs over 10,000 messages in 30 s and ends has a gap of 30 s, although journald may have allowed four times as many. The notice names the setting. Stored tables are built again.
- **Left.** A storm at under ten times the allowed rate shows only after 2 s of silence, since a healthy unit can run above the configured limit.
- **Tests.** `every_dropped_message_follows_a_doubt` models journald's limiter, `steady_pool_is_in_doubt_only_near_the_limit_and_after_a_silence` holds healthy units exact, and the four scripts use a real journald.
