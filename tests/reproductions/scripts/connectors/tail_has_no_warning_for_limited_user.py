"""1575. A tail of a limited credential does not say that it lacks other access groups.

The control sends a range query.
"""

import time

from connector_cluster import Cluster, Tail, format_event, run_check


def check_behaviour(is_control):
    source = '[[node.source]]\npaths = ["{root}/logs/a/payments/*.log"]\ngroup = "payments"'
    with Cluster(["a"], extra_sources={"a": source}) as cluster:
        now = time.time()
        for name in ["app.log", "payments/app.log"]:
            cluster.append_log("a", format_event(now - 10, f"served by {name}"), name)
        cluster.start_agents()
        result = cluster.run_command(
            "user", "add", "grafana", "--groups", "default", "--dir", f"{cluster.root}/cluster"
        )
        assert result.returncode == 0, result.stderr
        cluster.start_server("--config", f"{cluster.root}/cluster/users/grafana/client.toml")
        if is_control:
            warnings = cluster.query_loki('{node="a"}', now - 100, now)[1].get("warnings", [])
        else:
            entries = Tail(cluster, {"query": '{node="a"}'}).read_entries(3)
            assert entries, "the tail has no lines"
            warnings = [text for _, text, labels in entries if "insitu" in labels]
        return any("group" in warning for warning in warnings), f"the warnings are {warnings}"


run_check(check_behaviour, allowed_control_marks={"warnings"})
