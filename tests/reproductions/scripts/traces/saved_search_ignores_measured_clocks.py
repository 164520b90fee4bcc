"""2364. `--from` on a saved `search` knows neither the cluster's skew bound nor its measured clocks.

payment-1's clock is measured as 5 s behind, and `started` truly precedes `charging` by 1 s. The file is saved as the
manual shows, with `search --limit all`. With --control, it is saved with `traces`.
"""

from trace_cluster import SECOND, Cluster, describe_count, format_event, format_trace_id, get_past_second, run_main


def check_behaviour(is_control):
    settings = {"payment-1": 'simulated_clock_offset = "-5s"'}
    with Cluster(["checkout-1", "payment-1"], node_settings=settings) as cluster:
        start, trace_id = get_past_second(10 * SECOND), format_trace_id(0)
        cluster.append_lines("checkout-1", [format_event(start, "checkout", "started", trace_id=trace_id)])
        cluster.append_lines("payment-1", [format_event(start - 4 * SECOND, "payment", "charging", trace_id=trace_id)])
        cluster.start_agents()
        cluster.wait_until_clocks_measured(["checkout-1"])
        arguments = ["traces", "{started} then {charging}"]
        live = cluster.run_query(*arguments, "--coordinator", "checkout-1")[1]
        export = ["traces", "{*}"] if is_control else ["search", "*"]
        path = cluster.save_result("saved.ndjson", *export, "--limit", "all", "--coordinator", "checkout-1")
        forward = cluster.run_query(*arguments, "--from", path)[1]
        backward = cluster.run_query("traces", "{charging} then {started}", "--from", path)[1]
    if live["count"]["total"] != 1:
        raise RuntimeError(f"the cluster did not find the match: {describe_count(live)}")
    return forward["count"]["total"] == 1 and backward["count"]["certain"] == 0, (
        f"started then charging finds {describe_count(live)} on the cluster and {describe_count(forward)} in the file, "
        f"where the reverse order finds {describe_count(backward)}"
    )


run_main(check_behaviour, allowed_control_marks={"possible"})
