"""1557. An inventory label or a `--loki-label` with a slash is absent from Loki's API, and a selector on it finds
nothing.

The control's names have a hyphen instead.
"""

import time

from connector_cluster import Cluster, format_event, list_entries, run_check


def check_behaviour(is_control):
    symbol = "-" if is_control else "/"
    with Cluster(
        ["a"], node_settings={"a": f'labels = {{ "topology.kubernetes.io{symbol}zone" = "eu-1a" }}'}
    ) as cluster:
        now = time.time()
        cluster.append_log("a", format_event(now - 50, "served", **{f"app.kubernetes.io{symbol}name": "shop"}))
        cluster.start_agents()
        assert cluster.run_query(
            "search", f'"topology.kubernetes.io{symbol}zone":eu-1a "app.kubernetes.io{symbol}name":shop'
        )[0], "the fields do not exist"
        cluster.start_server("--loki-label", f"app.kubernetes.io{symbol}name")
        counts = []
        for selector in ['{topology_kubernetes_io_zone="eu-1a"}', '{app_kubernetes_io_name="shop"}']:
            status, body = cluster.query_loki(selector, now - 100, now)
            is_name_refused = status == 400 and not is_control
            counts.append(len(list_entries(body)) if status == 200 else int(is_name_refused))
        return (
            counts == [1, 1],
            (
                f"the selectors find {counts} lines, expected [1, 1]; labels "
                f"{cluster.fetch_json('/loki/api/v1/labels')[1]['data']}"
            ),
        )


run_check(check_behaviour)
