"""1461. A trace that is named by a request ID stays `certain` although a `deleted` gap covers its time and has held its
pair.

One request so counts as two certain matches. The control stops the node with the pair in place of the deletion.
"""

import os
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, run_reproduction

TRACE_ID, REQUEST_ID = "5e41" * 8, "req0123456789abcdef0123"


def reproduce(is_control):
    with Cluster(["proxy", "app", "payment"]) as cluster:
        time_of_request, minute = get_micros() - 600 * 10**6, 60 * 10**6
        cluster.append_lines("proxy", [format_line(time_of_request + 2000, "badgateway", request_id=REQUEST_ID)])
        cluster.append_lines("payment", [format_line(time_of_request + 1000, "declined", trace_id=TRACE_ID)])
        cluster.append_lines("app", [format_line(time_of_request - 2 * minute, "started")], "app.log.2")
        cluster.append_lines(
            "app",
            [
                format_line(time_of_request - minute, "running"),
                format_line(time_of_request, "received", trace_id=TRACE_ID, request_id=REQUEST_ID),
                format_line(time_of_request + minute, "still running"),
            ],
            "app.log.1",
        )
        cluster.append_lines(
            "app",
            [
                format_line(
                    time_of_request + 2 * minute, "received", trace_id="7c2e" * 8, request_id="req9999456789abcdef0123"
                )
            ],
        )
        cluster.start_agents()
        cluster.set_coordinators(["proxy"])
        cluster.wait_until_indexed()
        arguments = ["traces", "{declined} or {badgateway}", "--stall-timeout", "10s"]
        if cluster.run_query(*arguments)[1][-1]["count"]["total"] != 1:
            raise RuntimeError("the request is not one trace before the deletion")
        if is_control:
            cluster.stop_agent("app")
        else:
            os.remove(f"{cluster.get_log_directory('app')}/app.log.1")
        time.sleep(2)
        records = cluster.run_query(*arguments)[1]
        matches = {record["trace_id"]: record["match"] for record in records[:-1]}
        return (
            matches.get(REQUEST_ID) != "certain",
            f"the trace {REQUEST_ID} is only `possible`",
            f"{matches}, count={records[-1]['count']}, {describe_summary(records[-1])}",
        )


run_reproduction(reproduce)
