"""1611. If a caller and its callee log one span ID (B3), the span with the longer extent is the `certain` caller.

In 20 requests, gateway logs one line and then calls checkout, which logs two. With --control, checkout has its own span
ID.
"""

from trace_cluster import (
    MILLISECOND,
    SECOND,
    Cluster,
    describe_count,
    format_event,
    format_span_id,
    format_trace_id,
    get_past_second,
    is_flagged,
    run_main,
)

REQUEST_COUNT = 20


def check_behaviour(is_control):
    with Cluster(["gateway-1", "checkout-1"]) as cluster:
        # The measured clocks cover these times, and prove that gateway's line precedes checkout's.
        start = get_past_second(15 * SECOND)
        for number in range(REQUEST_COUNT):
            now = start + number * 300 * MILLISECOND
            caller_ids = {"trace_id": format_trace_id(number), "span_id": format_span_id(2 * number)}
            own_ids = {"span_id": format_span_id(2 * number + 1), "parent_span_id": caller_ids["span_id"]}
            callee_ids = caller_ids | (own_ids if is_control else {})
            cluster.append_lines("gateway-1", [format_event(now, "gateway", "forwarding to checkout", **caller_ids)])
            cluster.append_lines(
                "checkout-1",
                [
                    format_event(now + 40 * MILLISECOND, "checkout", "started", **callee_ids),
                    format_event(now + 90 * MILLISECOND, "checkout", "finished", **callee_ids),
                ],
            )
        cluster.start_agents()
        cluster.wait_until_clocks_measured(["gateway-1"])
        flags = ["--settle", "0s", "--coordinator", "gateway-1"]
        forward, backward, absent = (
            cluster.run_query("traces", pattern, "-n", "0", *flags)[1]
            for pattern in [
                "{service:gateway} > {service:checkout}",
                "{service:checkout} > {service:gateway}",
                "{service:gateway} and not ({service:gateway} >> {service:checkout})",
            ]
        )
        edges, graph = cluster.run_query("graph", *flags)
    proven_edges = {f"{edge['caller']}->{edge['callee']}": edge["count"] - edge["inferred_count"] for edge in edges}
    is_correct = (
        (forward["count"]["total"] == REQUEST_COUNT or is_flagged(forward))
        and backward["count"]["certain"] == 0
        and absent["count"]["certain"] == 0
        and (not proven_edges.get("checkout->gateway") or is_flagged(graph))
    )
    if is_control:
        is_correct &= proven_edges == {"gateway->checkout": REQUEST_COUNT}
    return is_correct, (
        f"of {REQUEST_COUNT} calls from gateway to checkout, gateway > checkout finds "
        f"{describe_count(forward)}, checkout > gateway "
        f"{describe_count(backward)}, the absence of the call {describe_count(absent)}; edges that are not "
        f"inferred: {proven_edges}"
    )


run_main(check_behaviour)
