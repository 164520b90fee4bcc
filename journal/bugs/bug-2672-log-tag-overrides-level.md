# Bug 2672: `TIME LOG [ERROR] text` was `info`

- **Found by** the independent test of an operator's and an on-call engineer's work, run by a model.
- **Cause.** The fix of 1777 added NestJS's row `LOG [context]`, which outranked the bracketed level.
- **Fix.** An earlier row takes a level's name there. `[Config]` and `[Alert]` remain contexts.
- **Tests.** The gate's input `level-after-log-tag`, and `on-call/log_tag_overrides_bracketed_level.py`.
