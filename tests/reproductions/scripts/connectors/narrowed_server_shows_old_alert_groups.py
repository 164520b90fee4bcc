"""1553. After the server's credential is narrowed, limited people see the alert groups that the wider one has found.

The control renews the credential without narrowing it.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, run_check
from mock_provider import Provider, start_server_with_sign_in


def check_behaviour(is_control):
    source = '[[node.source]]\npaths = ["{root}/logs/a/payments/*.log"]\ngroup = "payments"'
    with Cluster(["a"], extra_sources={"a": source}) as cluster:
        cluster.append_log("a", format_event(time.time() - 10, "heartbeat", customer="public"))
        cluster.append_log(
            "a", format_event(time.time() - 10, "heartbeat", customer="customer-4711"), "payments/app.log"
        )
        cluster.start_agents()
        provider = Provider(cluster.address)
        rule = format_rule("silent", "search = 'heartbeat'\nby = ['customer']", "count < 1")
        start_server_with_sign_in(cluster, provider, "--rules", cluster.write_rules(rule))
        assert cluster.wait_for_evaluation("silent")["count"] == 2, "the server does not read both groups"
        groups = ["--all-groups"] if is_control else ["--groups", "default"]
        result = cluster.run_command("user", "add", "web", *groups, "--dir", f"{cluster.root}/cluster")
        assert result.returncode == 0, result.stderr
        time.sleep(5)
        session = provider.sign_in(cluster, sub="8f3a1c", groups=["developers"])
        has_value = b"customer-4711" in cluster.send_request("/api/v1/saved", headers=session)[1]
        return not has_value, f"a person with only the group default sees a value of the group payments: {has_value}"


run_check(check_behaviour)
