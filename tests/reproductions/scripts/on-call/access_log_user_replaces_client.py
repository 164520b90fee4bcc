"""1742. In the combined log format, a user name with spaces removes or replaces `client`, and the user `ERROR` is the
level.

nginx logs the name of any `Authorization: Basic` header. The control's names are single lower-case words.
"""

from log_cluster import Cluster, add_seconds, get_start_time, run_script


def check_behavior(is_control):
    users, start = ["ann", "bob", "eve"] if is_control else ["Ann Lee", "10.0.0.9 - bob", "ERROR"], get_start_time()
    lines = [
        f'192.0.2.7 - {user} [{add_seconds(start, number):%d/%b/%Y:%H:%M:%S} +0000] "GET / HTTP/1.1" 200 12 "-" '
        f'"curl/7.88.1"'
        for number in range(10)
        for user in ["-"] + users
    ]
    with Cluster({"web/access.log": lines}) as cluster:
        clients = cluster.run_query("stats", "--by", "client")
        errors = cluster.run_query("search", "level:error")
    groups = clients.get_groups("client")
    is_right = groups == {"192.0.2.7": len(lines)} and errors.count == 0
    return (
        is_right,
        (
            f"clients {groups} ({clients.summary['status']}), expected {len(lines)} of 192.0.2.7; `level:error` "
            f"finds {errors}, expected 0"
        ),
    )


if __name__ == "__main__":
    run_script(check_behavior)
