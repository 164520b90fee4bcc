# Bugs 1772, 1773 and 1777: the levels of stdr, spdlog and NestJS

- **Found by** the independent test of inputs, run by a model.
- **Symptom and cause.** stdr's errors and NestJS's `LOG` had no level, since no row described them. In spdlog's `[trace] [error]` the logger's name was the level, since only an upper-case level outranked a name.
- **Fix.** Three rows of `LEVEL_ROWS`. A bracketed `trace`, `alert` or `notice` is a name if a bracketed lower-case level follows it directly. `[error] [info]` keeps its first level, since a message may start with a tag.
- **Tests.** The three cases. The parser's gate is unchanged.
