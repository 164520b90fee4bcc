"""1550. A revoked person can sign in again, and still reads the alerts' live group values and `/metrics`.

The control removes the person's groups at the provider instead.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, run_check
from mock_provider import Provider, start_server_with_sign_in


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        cluster.append_log("a", format_event(time.time() - 10, "started"))
        cluster.start_agents()
        provider = Provider(cluster.address)
        rule = format_rule("declined", "search = 'declined'\nby = ['customer']", "count > 0")
        start_server_with_sign_in(cluster, provider, "--rules", cluster.write_rules(rule))
        if not is_control:
            result = cluster.run_command("user", "revoke", "oidc:8f3a1c", "--force", "--dir", f"{cluster.root}/cluster")
            assert result.returncode == 0, result.stderr
        cluster.append_log("a", format_event(time.time(), "declined", customer="customer-4711"))
        time.sleep(3)
        assert cluster.wait_for_evaluation("declined")["firing"], "the alert does not fire"
        try:
            session = provider.sign_in(cluster, sub="8f3a1c", groups=[] if is_control else ["sre"])
        except OSError as error:
            return True, f"the sign-in is refused: {error}"
        assert (
            b"customer-4711" not in cluster.send_request("/api/v1/search", {"query": "declined"}, headers=session)[1]
        ), "agents serve the person"
        has_value = b"customer-4711" in cluster.send_request("/api/v1/saved", headers=session)[1]
        metrics_status = cluster.send_request("/metrics", headers=session)[0]
        return (
            not has_value and metrics_status != 200,
            f"/api/v1/saved has a value that was logged after the revocation: {has_value}; /metrics: {metrics_status}",
        )


run_check(check_behaviour)
