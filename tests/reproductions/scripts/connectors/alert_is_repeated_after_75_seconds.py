"""1567. A rule with `every` over a minute repeats its alerts every 75 s, so a restarted Alertmanager lacks them for
over a minute.

The control has `every = "20s"`. The script takes about 90 s.
"""

# needs: alertmanager
# seconds: 85
# varies: latency

import time

from connector_cluster import Cluster, format_event, format_rule, run_check, wait_until


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        cluster.append_log("a", format_event(time.time() - 10, "declined"))
        cluster.start_agents()
        rule = format_rule(
            "declined", "search = 'declined'", "count > 0", 'every = "20s"' if is_control else 'every = "1d"'
        )
        cluster.start_server("--rules", cluster.write_rules(rule), "--alertmanager", cluster.start_alertmanager())
        assert wait_until(cluster.list_active_alerts, 20), "the alert does not fire"
        start = time.time()
        cluster.alertmanager.kill()
        cluster.alertmanager.wait()
        cluster.start_alertmanager()
        assert wait_until(cluster.list_active_alerts, 90), "the alert is not repeated within 90 s"
        return (
            time.time() - start < 62,
            f"the alert was repeated after {time.time() - start:.0f} s, expected at most 60 s",
        )


run_check(check_behaviour)
