"""1862. Retention has deleted the oldest rotation of a log of `default`. A user of that group then spells out the name
of a service that only a log of `payments` has, from whether `service:PREFIX*` has a `deleted` gap.

The control deletes nothing.
"""

# seconds: 15

import os
import string
import time

from access_cluster import Cluster, format_events, format_source, list_gaps, run_check

HIDDEN_SERVICE = "sanctions"


def check(is_control):
    with Cluster({"n1": format_source("*.log") + format_source("pay/*.log", "payments")}) as cluster:
        cluster.add_user("limited", "default")
        now = time.time()
        rotation = cluster.append_log("n1", "app.log.1", format_events(now - 2000, 100, "public"))
        cluster.append_log("n1", "app.log", format_events(now - 600, 100, "public"))
        cluster.append_log("n1", "pay/pay.log", format_events(now - 600, 100, "checked", service=HIDDEN_SERVICE))
        cluster.start_agents()
        cluster.run_query("limited", "search", "public")
        time.sleep(2)
        cluster.run_query("admin", "search", "public")
        if not is_control:
            os.remove(rotation)

        def has_gap(prefix):
            return bool(list_gaps(cluster.run_query("limited", "search", f"service:{prefix}*")[1]))

        def list_names(prefix):
            longer = [prefix + letter for letter in string.ascii_lowercase if has_gap(prefix + letter)]
            if len(longer) == len(string.ascii_lowercase) or not longer:
                return [prefix] if prefix else []
            return [name for item in longer for name in list_names(item)]

        names = list_names("")
        return HIDDEN_SERVICE not in names, f"the gaps of a user of `default` spell the services {names}"


run_check(check)
