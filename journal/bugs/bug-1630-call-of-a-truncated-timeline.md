# 1630: a truncated timeline marked the wrong call

- **Found by** the independent test of traces, run by a model.
- **It showed** as a `certain` `>` whose marked caller was not the callee's parent.
- **Cause.** The coordinator chose the events to keep from those of the steps, without their spans.
- **Fix.** It reads the trace's outline, and finds the match in that.
- **Cost.** One round for each such timeline, in place of that for the steps' events.
- **Test.** The reproduction.
