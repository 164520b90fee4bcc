"""1621. `--from` does not widen its skew bound for a clock that a saved timeline has corrected forwards.

payment-1's clock is measured as 5 s behind. `started` truly precedes `charging` by 1 s. With --control, the clock is
right.
"""

from trace_cluster import (
    SECOND,
    Cluster,
    describe_count,
    format_event,
    format_span_id,
    format_trace_id,
    get_past_second,
    run_main,
)


def check_behaviour(is_control):
    offset_seconds = 0 if is_control else -5
    with Cluster(
        ["checkout-1", "payment-1"], node_settings={"payment-1": f'simulated_clock_offset = "{offset_seconds}s"'}
    ) as cluster:
        start = get_past_second(10 * SECOND)
        caller_ids = {"trace_id": format_trace_id(0), "span_id": format_span_id(0)}
        callee_ids = caller_ids | {"span_id": format_span_id(1), "parent_span_id": caller_ids["span_id"]}
        cluster.append_lines(
            "checkout-1",
            [
                format_event(start, "checkout", "started", **caller_ids),
                format_event(start + 2 * SECOND, "checkout", "finished", **caller_ids),
            ],
        )
        cluster.append_lines(
            "payment-1", [format_event(start + (1 + offset_seconds) * SECOND, "payment", "charging", **callee_ids)]
        )
        cluster.start_agents()
        cluster.wait_until_clocks_measured(["checkout-1"])
        arguments = ["traces", "{started} then {charging}"]
        live = cluster.run_query(*arguments, "--coordinator", "checkout-1")[1]
        path = cluster.save_result("saved.ndjson", *arguments, "--coordinator", "checkout-1")
        forward = cluster.run_query(*arguments, "--from", path)[1]
        backward = cluster.run_query("traces", "{charging} then {started}", "--from", path)[1]
    if live["count"]["total"] != 1:
        raise RuntimeError(f"the cluster did not find the match: {describe_count(live)}")
    return forward["count"]["total"] == 1 and backward["count"]["certain"] == 0, (
        f"started then charging finds {describe_count(live)} on the cluster and {describe_count(forward)} in "
        f"its own saved result, "
        f"where the reverse order finds {describe_count(backward)}"
    )


run_main(check_behaviour)
