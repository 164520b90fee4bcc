"""1744. s6-log writes true TAI (Unix time plus 37 s), which is read as Unix time plus 10 s, so its lines are 27 s
ahead.

The agent sees the lines arrive, and each has the application's own timestamp. The control's labels are those of
daemontools.
"""

import datetime
import time

from log_cluster import Cluster, add_seconds, create_uuid, format_milliseconds, run_script

REQUEST_COUNT = 3


def check_behavior(is_control):
    with Cluster({"payment/current": [], "checkout/checkout.log": []}) as cluster:
        for _ in range(REQUEST_COUNT):
            request_id, now = create_uuid(), datetime.datetime.now(datetime.UTC)
            label = f"@{2**62 + int(now.timestamp()) + (10 if is_control else 37):016x}{now.microsecond * 1000:08x}"
            cluster.append_lines(
                "payment/current", [f"{label} {format_milliseconds(now)} WARN retrying request_id={request_id}"]
            )
            time.sleep(1.2)
            cluster.append_lines(
                "checkout/checkout.log",
                [f"{format_milliseconds(add_seconds(now, 1.2))} ERROR checkout failed request_id={request_id}"],
            )
        result = cluster.run_query("traces", "{retrying} then {level:error}")
    return (
        result.count == REQUEST_COUNT or not result.is_complete,
        f"a retry then an error finds {result}, expected {REQUEST_COUNT}",
    )


if __name__ == "__main__":
    run_script(check_behavior)
