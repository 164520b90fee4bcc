"""2645. An alert's link opens 0 lines as `complete`, if the coordinator's clock is 2 minutes behind.

With `--ahead`, all clocks are right, and the counted lines are dated up to 50 s ahead. The control has neither.
"""

# needs: alertmanager, faketime

import sys
import time
import urllib.parse

from clock_support import start_agents_with_offset
from connector_cluster import Cluster, format_event, format_rule, parse_records, run_check, wait_until


def check_behaviour(is_control):
    is_ahead = "--ahead" in sys.argv and not is_control
    with Cluster(["web", "other", "slow"]) as cluster:
        for node in cluster.node_names:
            cluster.append_log(node, format_event(time.time() - 9000, "started"))
        start_agents_with_offset(cluster, "slow", 0 if is_control or is_ahead else -120)
        with open(cluster.config, "a") as file:
            file.write('coordinators = ["slow"]\n')
        rules = cluster.write_rules(format_rule("errors", "search = 'failed'\nsince = '5m'", "count > 5"))
        cluster.start_server("--rules", rules, "--alertmanager", cluster.start_alertmanager())
        assert wait_until(lambda: not cluster.wait_for_evaluation("errors")["problem"], 30), "no result is complete"
        start_time = time.time() + (40 if is_ahead else -20)
        cluster.append_log("web", "".join(format_event(start_time + index, "failed") for index in range(10)))
        assert wait_until(lambda: "errors" in cluster.list_active_alert_names(), 30), "the alert does not fire"
        (annotations,) = [it["annotations"] for it in cluster.list_active_alerts() if "link" in it["annotations"]]
        # The page sends the link's parameters unchanged.
        parameters = urllib.parse.parse_qsl(urllib.parse.urlsplit(annotations["link"]).query)
        summary = parse_records(cluster.send_request("/api/v1/search", parameters)[1])[-1]
        assert summary["status"] == "complete", summary
        link_count = summary["count"]["total"]
        return link_count == int(annotations["count"]), f"the alert has {annotations['count']}, its link {link_count}"


run_check(check_behaviour)
