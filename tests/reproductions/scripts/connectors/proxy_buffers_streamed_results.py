"""2145. Behind nginx with its default settings, first revisions and followed lines wait in the proxy's buffer.

The control asks `serve` directly.
"""

# needs: nginx
# seconds: 15

import json
import signal
import time
import urllib.parse
import urllib.request

from connector_cluster import OPENER, SERVER_PORT, TOKEN, Cluster, format_event, run_check
from nginx_support import PROXY_PORT, start_proxy

TIMEOUT = 5


def has_line_in_time(cluster, port, **parameters):
    url = f"http://{cluster.address}:{port}/api/v1/search?{urllib.parse.urlencode({'query': 'failed', **parameters})}"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {TOKEN}"})
    deadline = time.time() + TIMEOUT
    try:
        with OPENER.open(request, timeout=TIMEOUT) as response:
            return any(json.loads(line)["type"] == "line" for line in response) and time.time() < deadline
    except TimeoutError:
        return False


def check_behaviour(is_control):
    with Cluster(["a", "b", "c"]) as cluster:
        for node in cluster.node_names:
            cluster.append_log(node, format_event(time.time() - 60, "failed", "error"))
        cluster.start_agents()
        cluster.start_server()
        start_proxy(cluster)
        port = SERVER_PORT if is_control else PROXY_PORT
        has_followed_line = has_line_in_time(cluster, port, follow="true")
        cluster.agents["c"].send_signal(signal.SIGSTOP)
        # These are the page's parameters.
        has_revision = has_line_in_time(cluster, port, revisions="true", **{"stall-timeout": "30s"})
        return (
            has_followed_line and has_revision,
            f"within {TIMEOUT} s, a followed line: {has_followed_line}, a first revision: {has_revision}",
        )


run_check(check_behaviour)
