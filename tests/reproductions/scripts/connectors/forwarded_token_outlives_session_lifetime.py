"""1576. A person who is removed at the provider keeps their access through `X-ID-Token` past `--oidc-session-lifetime`.

The control uses a session cookie.
"""

import time

from connector_cluster import Cluster, format_event, run_check
from mock_provider import Provider, start_server_with_sign_in


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        cluster.append_log("a", format_event(time.time() - 10, "private"))
        cluster.start_agents()
        provider = Provider(cluster.address)
        start_server_with_sign_in(cluster, provider, "--oidc-session-lifetime", "2s")
        headers = provider.sign_in(cluster, sub="8f3a1c", groups=["sre"])
        if not is_control:
            headers = {
                "X-ID-Token": provider.sign_token(aud="grafana", sub="8f3a1c", groups=["sre"]),
                "Authorization": "Bearer opaque",
            }
        assert cluster.send_request("/api/v1/search", {"query": "private"}, headers=headers)[0] == 200, (
            "the person cannot query"
        )
        provider.person = {"sub": "8f3a1c", "groups": []}
        time.sleep(6)
        status = cluster.send_request("/api/v1/search", {"query": "private"}, headers=headers)[0]
        return status in (401, 403), f"HTTP {status} three session lifetimes after the removal"


run_check(check_behaviour)
