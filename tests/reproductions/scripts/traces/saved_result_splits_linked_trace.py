"""1619. `--from` splits a saved trace whose request ID is in a field of the source's settings, and still calls it
`whole`.

With --control, the field is named `request_id`, which needs no setting.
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

REQUEST_COUNT = 10


def check_behaviour(is_control):
    field = "request_id" if is_control else "ticket"
    nodes = ["lb-1", "checkout-1"]
    with Cluster(
        nodes, source_settings={} if is_control else dict.fromkeys(nodes, 'fields = { request_id = "ticket" }')
    ) as cluster:
        start = get_past_second()
        for number in range(REQUEST_COUNT):
            now, ids = start + number * SECOND, {field: format_span_id(number)}
            cluster.append_lines(
                "checkout-1",
                [format_event(now, "checkout", "card declined", "error", trace_id=format_trace_id(number), **ids)],
            )
            cluster.append_lines("lb-1", [format_event(now + MILLISECOND, "lb", "POST /checkout", status=500, **ids)])
        cluster.start_agents()
        pattern = "{status:500} and {level:error}"
        live = cluster.run_query("traces", pattern)[1]
        path = cluster.save_result("saved.ndjson", "traces", pattern, "-n", "all")
        saved = cluster.run_query("traces", pattern, "--from", path)[1]
        traces = cluster.run_query("trace", format_trace_id(0), "--from", path)[0]
    event_count, is_whole = len(traces[0]["events"]), traces[0].get("whole", True)
    return (saved["count"]["total"] == REQUEST_COUNT or is_flagged(saved)) and (event_count == 2 or not is_whole), (
        f"the pattern finds {describe_count(live)} on the cluster and {describe_count(saved)} in its own saved result; "
        f"a saved timeline of 2 events has {event_count}, with whole={is_whole}"
    )


run_main(check_behaviour)
