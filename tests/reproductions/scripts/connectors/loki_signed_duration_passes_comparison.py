"""1556. A signed duration or `NaN`, which Loki converts, passes every comparison, and `unwrap` skips it.

The control has no sign and no NaN.
"""

import time

from connector_cluster import Cluster, format_event, list_entries, map_samples, run_check


def check_behaviour(is_control):
    lags, ratios = (
        (["3ms", "200ms", "5s"], ["0.1", "0.2", "0.9"])
        if is_control
        else (["-3ms", "-200ms", "5s"], ["NaN", "0.2", "0.9"])
    )
    with Cluster(["a"]) as cluster:
        now = time.time()
        cluster.append_log(
            "a",
            "".join(
                format_event(now - 50 + index, "synced", lag=lag, ratio=ratio)
                for index, (lag, ratio) in enumerate(zip(lags, ratios, strict=False))
            ),
        )
        cluster.start_agents()
        cluster.start_server()
        counts = []
        for test in ["lag > 1s", "ratio > 0.5"]:
            status, body = cluster.query_loki(f'{{node="a"}} | json | {test}', now - 100, now)
            counts.append(len(list_entries(body)) if status == 200 else None)
        status, body = cluster.query_loki_instant(
            'min(min_over_time({node="a"} | json | unwrap duration(lag) | __error__="" [5m]))', now
        )
        expected_minimum = 0.003 if is_control else -0.2
        minimum = map_samples(body, "")[""] if status == 200 else float("nan")
        return (
            counts == [1, 1] and abs(minimum - expected_minimum) < 1e-9,
            f"the filters find {counts} lines, expected [1, 1]; the minimum is {minimum}, expected {expected_minimum}",
        )


run_check(check_behaviour)
