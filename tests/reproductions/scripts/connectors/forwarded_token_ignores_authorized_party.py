"""1551. `X-ID-Token` is judged by `aud` alone. A token issued to another client (`azp`) counts, and Grafana's own with
a second audience does not.

The control's tokens have one audience, which is also their `azp`.
"""

import time

from connector_cluster import Cluster, format_event, run_check
from mock_provider import Provider, start_server_with_sign_in


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        cluster.append_log("a", format_event(time.time() - 10, "private"))
        cluster.start_agents()
        provider = Provider(cluster.address)
        start_server_with_sign_in(cluster, provider)

        def fetch_status(audience, client):
            token = provider.sign_token(sub="8f3a1c", groups=["sre"], aud=audience, azp=client)
            return cluster.send_request("/api/v1/search", {"query": "private"}, headers={"X-ID-Token": token})[0]

        foreign_status = fetch_status("wiki" if is_control else "grafana", "wiki")
        own_status = fetch_status("grafana" if is_control else ["grafana", "project"], "grafana")
        return (
            foreign_status == 401,
            f"a token issued to wiki gets {foreign_status}, expected 401; one issued to grafana gets {own_status}",
        )


run_check(check_behaviour)
