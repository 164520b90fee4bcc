"""2564. `--from` on a saved `search` takes a clock that was not measured in its window to agree with the coordinator's.

Only the coordinator's clock is wrong, by 5 s. `first` on payment-1 precedes `second` on checkout-1 by 2 s, and the
agent of payment-1 starts later. With --control, the coordinator's clock is right.
"""
# seconds: 15

import time

from trace_cluster import (
    SECOND,
    Cluster,
    describe_count,
    format_event,
    format_time,
    format_trace_id,
    get_past_second,
    run_main,
)


def check_behaviour(is_control):
    settings = {} if is_control else {"hub-1": 'simulated_clock_offset = "-5s"'}
    with Cluster(["hub-1", "checkout-1", "payment-1"], node_settings=settings) as cluster:
        cluster.start_agents(["hub-1", "checkout-1"])
        cluster.wait_until_clocks_measured(["hub-1"], ["checkout-1"])
        # A measurement holds for the 30 s before it.
        start, trace_id = get_past_second(26 * SECOND), format_trace_id(0)
        cluster.append_lines("payment-1", [format_event(start, "payment", "first", trace_id=trace_id)])
        cluster.append_lines("checkout-1", [format_event(start + 2 * SECOND, "checkout", "second", trace_id=trace_id)])
        time.sleep(10)
        cluster.start_agents(["payment-1"])
        cluster.wait_until_complete(["hub-1"])
        cluster.wait_until_clocks_measured(["hub-1"])
        options = ["--since", format_time(start - 60 * SECOND), "--until", format_time(start + 3 * SECOND)]
        options += ["--coordinator", "hub-1"]
        path = cluster.save_result("saved.ndjson", "search", "*", "--limit", "all", *options)
        patterns = ["{first} then {second}", "{second} then {first}"]
        live = [cluster.run_query("traces", pattern, *options)[1] for pattern in patterns]
        saved = [cluster.run_query("traces", pattern, "--from", path)[1] for pattern in patterns]
    if [summary["count"]["total"] for summary in live] != [1, 0]:
        raise RuntimeError(f"the cluster has {list(map(describe_count, live))}")
    return saved[0]["count"]["total"] == 1 and saved[1]["count"]["certain"] == 0, (
        f"the true order finds {describe_count(live[0])} on the cluster and {describe_count(saved[0])} in the file, "
        f"where the reverse order finds {describe_count(saved[1])}"
    )


run_main(check_behaviour, allowed_control_marks={"not_whole"})
