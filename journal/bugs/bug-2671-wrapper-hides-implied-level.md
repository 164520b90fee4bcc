# Bug 2671: a wrapper's header hid the level that a row implies

- **Found by** the independent test of an operator's and an on-call engineer's work, run by a model.
- **Cause and fix.** Behind syslog or PM2's time, the rows were matched at the program's own timestamp, so Go's `http: panic serving`, stdr's errors and NestJS's `LOG` had no level. They are now matched after it.
  That timestamp is parsed with fixed digits, so that these lines keep their skeletons. My first digits were all ones, and two forms of timestamps reject the year 1111.
- **Tests.** The gate's inputs `level-implied-behind-wrapper`, and the script.
