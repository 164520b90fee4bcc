# Bug 2506: `duration_s=1,250` was 1250, and `1.250,00` no number

- **Found by** the independent test of the fixes of times and lost logs, run by a model.
- **Symptom.** `duration_s>10` matched 1.25 s, and `elapsed_ms>1000` missed 1,250 ms, as `complete`.
- **Cause.** One comma before three digits was ambiguous only before a unit in the value. Points never grouped thousands.
- **Fix.** It is also ambiguous if the name's unit is seconds, which often have three decimals. Points before a decimal comma group thousands.
- **Cost.** A comparison or sum over `duration_s=1,250` from an English locale is `partial` if the readings differ.
- **Left.** `elapsed_ms=12,250` is ordinary in English logs, so other units need evidence from the file's other values. Timelines also keep the old reading (2454).
- **Tests.** `seconds_may_have_three_decimals_and_points_may_group_thousands`, and the script.
