"""The scenario of 1258: payment-1 loses its state directory and the log of requests that it has charged."""

import os
import shutil
import time

from recorded_cluster import format_event, format_trace_id, get_current_time, wait_until

REQUEST_COUNT, UNCHARGED_COUNT = 200, 10


def check_absences_after_outage(cluster, is_control, image_lines=()):
    """With `is_control`, payment-1 restarts with its disk. In both cases its services start after its agent, and one
    has a new log.

    `image_lines` are the lines that the log has on a rebuilt disk.
    """
    time.sleep(2)
    for number in range(REQUEST_COUNT):
        cluster.append_lines(
            "shop-1", [format_event(get_current_time(), "shop", "checkout started", trace_id=format_trace_id(number))]
        )
        time.sleep(0.01)
        if number % (REQUEST_COUNT // UNCHARGED_COUNT):
            cluster.append_lines(
                "payment-1", [format_event(get_current_time(), "payment", "charged", trace_id=format_trace_id(number))]
            )
    time.sleep(2)

    def query_absences():
        return cluster.run_query("traces", '{"checkout started"} and not {charged}', "--settle", "1s", "--limit", "0")

    before = query_absences()
    if before.count["total"] != UNCHARGED_COUNT:
        raise RuntimeError(f"the count before the outage is {before.describe_count()}, expected {UNCHARGED_COUNT}")
    time.sleep(20)  # Longer than a ping interval, so that peers can learn the node's state.
    cluster.stop_agent("payment-1")
    if not is_control:
        shutil.rmtree(f"{cluster.root}/state/payment-1")
        os.remove(cluster.get_log_path("payment-1"))
        if image_lines:
            cluster.append_lines("payment-1", image_lines)
    cluster.start_agents(["payment-1"])
    for file_name, service in [("app.log", "payment"), ("refunds.log", "refunds")]:
        cluster.append_lines("payment-1", [format_event(get_current_time(), service, "listening")], file_name)
    wait_until(
        lambda: all(node["status"] != "missing" for node in query_absences().summary["coverage"]["nodes"]),
        "payment-1 answers",
    )
    after = query_absences()
    is_correct = (
        after.is_exact and after.count["total"] == after.count["certain"] == UNCHARGED_COUNT
        if is_control
        else after.count["certain"] <= UNCHARGED_COUNT
    )
    return (
        is_correct,
        (
            f"{UNCHARGED_COUNT} of {REQUEST_COUNT} requests were not charged; before the outage "
            f"{before.describe_count()}, after it {after.describe_count()}"
        ),
    )
