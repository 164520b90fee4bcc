"""1566. After an edit of a `<` rule's filter, the groups that the new filter excludes start to fire, and do so for a
day.

The control restarts `serve` with the edited file.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, run_check


def check_behaviour(is_control):
    def format_rules(search):
        return format_rule("silent", f"search = '{search}'\nby = ['service']", "count < 1")

    with Cluster(["a"]) as cluster:
        cluster.append_log(
            "a", "".join(format_event(time.time() - 10, "heartbeat", service=name) for name in ["payment", "staging"])
        )
        cluster.start_agents()
        cluster.start_server("--rules", cluster.write_rules(format_rules("heartbeat")))
        assert not cluster.wait_for_evaluation("silent")["firing"], "the alert fires before the edit"
        path = cluster.write_rules(format_rules("heartbeat not service:staging"))
        if is_control:
            cluster.server.kill()
            cluster.server.wait()
            cluster.start_server("--rules", path)
        time.sleep(3)
        firing = [item["group"] for item in cluster.wait_for_evaluation("silent")["firing"]]
        return not firing, f"both services log heartbeats; firing {firing}"


run_check(check_behaviour)
