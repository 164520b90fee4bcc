# 1628: the default lookback lacked the skew bound

- **Found by** the independent test of traces, run by a model.
- **It showed** as no match of `within 2m` for events that were 119.9 s apart, on a clock that was 400 ms behind.
- **Cause.** The default was exactly the pattern's `within`.
- **Fix.** It is 10 s more, or 2 s more than a larger `--clock-skew`.
- **Cost.** A client does not know the agents' configured bound, so one of over 8 s still needs `--lookback`.
- **Test.** `default_lookback_covers_the_pattern`, and the reproduction.
