"""1552. A person whose `sub` has a slash, as a Base64 or URL subject has, can sign in and cannot be revoked.

The control's subject has none.
"""

import time

from connector_cluster import Cluster, format_event, run_check
from mock_provider import Provider, start_server_with_sign_in


def check_behaviour(is_control):
    subject = "k3Jd9vQx7TzP0mYb2c=" if is_control else "k3Jd9vQx/TzP0mYb2c="
    with Cluster(["a"]) as cluster:
        cluster.append_log("a", format_event(time.time() - 10, "private"))
        cluster.start_agents()
        provider = Provider(cluster.address)
        start_server_with_sign_in(cluster, provider)
        session = provider.sign_in(cluster, sub=subject, groups=["sre"])
        user = cluster.fetch_json("/api/v1/source", headers=session)[1]["person"]["user"]
        result = cluster.run_command("user", "revoke", user, "--force", "--dir", f"{cluster.root}/cluster")
        can_read = b'"type":"line"' in cluster.send_request("/api/v1/search", {"query": "private"}, headers=session)[1]
        return (
            not can_read,
            f"`user revoke {user}` exits with {result.returncode}; the person still reads logs: {can_read}",
        )


run_check(check_behaviour)
