"""2867. In `$server_addr:$server_port - $remote_addr - $remote_user [TIME]`, the server becomes the `client`.

The control has a host name in place of the server's address.
"""

from log_cluster import Cluster, get_start_time, run_script


def check_behavior(is_control):
    server, start = "shop.example.com" if is_control else "10.9.9.9", get_start_time()
    lines = [
        f'{server}:443 - 192.0.2.1 - {user} [{start:%d/%b/%Y:%H:%M:%S %z}] "GET /cart HTTP/1.1" 200 12 "-" "curl/8"'
        for user in ["bob", "bob"]
    ]
    with Cluster({"proxy/access.log": lines}) as cluster:
        result = cluster.run_query("search", "client:192.0.2.1 user:bob")
    return result.count == 2 or not result.is_complete, f"the client's requests as `bob`: {result}, expected 2"


if __name__ == "__main__":
    run_script(check_behavior)
