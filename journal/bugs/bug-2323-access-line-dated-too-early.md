# 2323, 2327: the fixes of 1735, 1738 and 1941 took other loggers for Envoy and nginx

- **Found by** the independent test of the parsing fixes, run by a model.
- **It showed** as a `certain` `duration>2.9s` for gunicorn's request of 2 s, and as a container's record that was dated by a payload's `start_time`. The same test noted that a buffered 504 after 300 s was outside `--since 5m`, and that `request_time=20.5` in milliseconds matched `>1s`.
- **Cause.** A field's name alone identified the logger. A buffered line of Envoy got its request's start, while an unbuffered one has the end.
- **Fix.** Only a column `duration_ms` shows a proxy's layout, and a logged pair does not. `start_time` dates a buffered record only beside Envoy's `response_flags`. A buffered line of Envoy is dated at its start plus its duration. A filter takes `rt` and `request_time` for seconds only with nginx's three decimals.
- **Cost.** Envoy's JSON without `response_flags` is dated at its flush, as in 2242. Milliseconds with exactly three decimals have the same bytes as nginx's seconds.
- **Test.** `only_a_duration_column_dates_a_line_at_its_start`, `a_buffered_access_line_has_the_time_of_its_requests_end`, `request_time_is_in_seconds_only_with_three_decimals`, and the two reproductions.
