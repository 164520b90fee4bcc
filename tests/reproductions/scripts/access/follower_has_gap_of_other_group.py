"""1863. A job of `payments` creates an empty log, and later writes and deletes it. Three followers of a user of
`default` have no filter, a path that matches that log, and a path that does not.

The control does not delete the log.
"""

import os
import signal
import time

from access_cluster import Cluster, format_events, format_source, list_gaps, parse_records, run_check


def check(is_control):
    with Cluster({"n1": format_source("*.log") + format_source("pay/*.log", "payments")}) as cluster:
        cluster.add_user("limited", "default")
        cluster.append_log("n1", "app.log", format_events(time.time() - 100, 5, "public"))
        cluster.append_log("n1", "pay/pay.log", format_events(time.time() - 100, 5, "charged"))
        cluster.start_agents()
        filters = ("*", "path:*refund-acme*", "path:*refund-other*")
        followers = {
            text: cluster.start_command("limited", "search", "--follow", text, "-o", "ndjson") for text in filters
        }
        time.sleep(2)
        path = cluster.append_log("n1", "pay/refund-acme.log", "")
        time.sleep(3)
        cluster.append_log("n1", "pay/refund-acme.log", format_events(time.time(), 1, "refunded"))
        if not is_control:
            os.remove(path)
        time.sleep(3)
        reasons = {}
        for text, follower in followers.items():
            follower.send_signal(signal.SIGINT)
            reasons[text] = [gap["reason"] for gap in list_gaps(parse_records(follower.communicate(timeout=20)[0])[-1])]
        return not any(reasons.values()), f"the gaps of a user of `default`, by filter: {reasons}"


run_check(check)
