"""2368. `trace ID --nearby` saves no clocks, so `--from` uses 500 ms in place of the cluster's skew bound.

The cluster has clock_skew = "3s". `started` truly precedes `charging` by 1 s, and payment-1's clock was 2 s behind.
With --control, the trace is saved without --nearby.
"""

from trace_cluster import SECOND, Cluster, describe_count, format_event, format_trace_id, get_past_second, run_main


def check_behaviour(is_control):
    names = ["checkout-1", "payment-1"]
    with Cluster(names, node_settings=dict.fromkeys(names, 'clock_skew = "3s"')) as cluster:
        start, trace_id = get_past_second(), format_trace_id(0)
        cluster.append_lines("checkout-1", [format_event(start, "checkout", "started", trace_id=trace_id)])
        cluster.append_lines("payment-1", [format_event(start - SECOND, "payment", "charging", trace_id=trace_id)])
        cluster.start_agents()
        arguments = ["traces", "{started} then {charging}"]
        live = cluster.run_query(*arguments)[1]
        path = cluster.save_result("saved.ndjson", "trace", trace_id, *([] if is_control else ["--nearby"]))
        forward = cluster.run_query(*arguments, "--from", path)[1]
        backward = cluster.run_query("traces", "{charging} then {started}", "--from", path)[1]
    if live["count"]["total"] != 1:
        raise RuntimeError(f"the cluster did not find the match: {describe_count(live)}")
    return forward["count"]["total"] == 1 and backward["count"]["certain"] == 0, (
        f"started then charging finds {describe_count(live)} on the cluster and {describe_count(forward)} in the file, "
        f"where the reverse order finds {describe_count(backward)}"
    )


run_main(check_behaviour, allowed_control_marks={"possible"})
