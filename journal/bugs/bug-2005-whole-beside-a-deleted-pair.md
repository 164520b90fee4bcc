# 2005: both halves of a request were `whole` beside their deleted pair

- **Found by** the independent test of the fixes of answers, run by a model.
- **It showed** as two `whole` timelines of one line each, 20 minutes after the deleted line that had both IDs.
- **Cause.** Certainty allowed for a pair within `--margin`, and `whole` only within `--lookback`.
- **Fix.** If some lines need linked IDs, `whole` uses the margin too.
- **Cost.** In such a fleet, timelines within an hour of deleted content are not `whole`.
- **Test.** The reproduction.
