"""2262. Behind nginx with its default settings, the sign-in of a long link is a 502, since a cookie has its query.

The control's link is short.
"""

# needs: nginx

import http.client
import time
import urllib.parse

from connector_cluster import Cluster, format_event, run_check, wait_until
from mock_provider import Provider, start_server_with_sign_in
from nginx_support import PROXY_PORT, start_proxy


def fetch_status(cluster, query):
    """Follows the page's redirect to the start of the sign-in, and returns the status of that."""
    path = f"/?query={query}"
    for _ in range(2):
        connection = http.client.HTTPConnection(cluster.address, PROXY_PORT, timeout=60)
        connection.request("GET", path)
        response = connection.getresponse()
        location = urllib.parse.urlsplit(response.headers.get("Location", "/"))
        path = f"{location.path}?{location.query}"
    return response.status


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        cluster.append_log("a", format_event(time.time() - 10, "failed"))
        cluster.start_agents()
        start_server_with_sign_in(cluster, Provider(cluster.address))
        start_proxy(cluster)
        assert wait_until(lambda: fetch_status(cluster, "failed") in (302, 303), 60), "no redirect to the provider"
        status = fetch_status(cluster, "failed" if is_control else "x" * 2500)
        return status in (302, 303), f"the status is {status}, expected a redirect to the provider"


run_check(check_behaviour)
