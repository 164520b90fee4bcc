# Bugs 2671 and 2672: the rows that imply a level

- **Found by** the independent test of an operator's and an on-call engineer's work, run by a model.
- **2671.** Behind syslog or PM2's time, the rows were matched at the program's own timestamp, so Go's `http: panic serving`, stdr's errors and NestJS's `LOG` had no level. They are now matched after it.
  That timestamp is parsed with fixed digits, so that these lines keep their skeletons. My first digits were all ones, and two forms of timestamps reject the year 1111.
- **2672.** NestJS's row `LOG [context]` made `LOG [ERROR]` an `info`. An earlier row now takes a level's name there. `[Config]` and `[Alert]` remain contexts.
- **Tests.** The gate's inputs `level-implied-behind-wrapper` and `level-after-log-tag`, and the scripts.
