"""1665. The graph of a saved result has other edges than that of the cluster.

No line has a parent ID. gateway calls checkout, which calls email. email-1's clock is measured as 5 s behind, which the
saved result does not keep. With --control, the clock is right.
"""

# seconds: 30

import time

from trace_cluster import SECOND, Cluster, format_event, format_span_id, format_trace_id, get_past_second, run_main

SPAN_SECONDS = {"gateway": (0, 20), "checkout": (8, 14), "email": (10, 11)}


def check_behaviour(is_control):
    offset_seconds = 0 if is_control else -5
    nodes = [f"{service}-1" for service in SPAN_SECONDS]
    with Cluster(nodes, node_settings={"email-1": f'simulated_clock_offset = "{offset_seconds}s"'}) as cluster:
        cluster.start_agents()
        cluster.wait_until_clocks_measured(["gateway-1"])
        # A measurement moves only the events of its time.
        start = get_past_second(0)
        for index, (service, seconds) in enumerate(SPAN_SECONDS.items()):
            ids = {"trace_id": format_trace_id(0), "span_id": format_span_id(index)}
            shift = offset_seconds if service == "email" else 0
            lines = [format_event(start + (second + shift) * SECOND, service, "step", **ids) for second in seconds]
            cluster.append_lines(f"{service}-1", lines)
        time.sleep(23)
        coordinator = ["--coordinator", "gateway-1"]
        path = cluster.save_result("saved.ndjson", "traces", "{step}", *coordinator)
        live, saved = (
            sorted((edge["caller"], edge["callee"]) for edge in cluster.run_query("graph", "{step}", *source)[0])
            for source in (coordinator, ["--from", path])
        )
    if live != [("checkout", "email"), ("gateway", "checkout")]:
        raise RuntimeError(f"the cluster has the edges {live}")
    return saved == live, f"the cluster has the edges {live}, and its saved result {saved}"


# Calls without parent IDs are inferred, so the count is inexact.
run_main(check_behaviour, allowed_control_marks=["inexact"])
