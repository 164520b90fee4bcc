"""1952. `time-taken` is always read in the milliseconds of IIS. Tomcat's W3C log has seconds, so a request of 5 s lasts
5 ms.

The control is a log of IIS.
"""

from log_cluster import Cluster, add_seconds, create_uuid, get_start_time, run_script

REQUEST_COUNT = 10


def check_behavior(is_control):
    software, time_taken = (
        ("Microsoft Internet Information Services 10.0", 5000) if is_control else ("Apache Tomcat/10.1.60 (Debian)", 5)
    )
    lines = [
        "#Fields: date time c-ip cs-method cs-uri sc-status bytes time-taken cs(x-request-id)",
        "#Version: 2.0",
        f"#Software: {software}",
    ]
    start = get_start_time()
    for number in range(REQUEST_COUNT):
        lines.append(
            f"{add_seconds(start, number):%Y-%m-%d %H:%M:%S} 192.0.2.7 GET /checkout 200 3 {time_taken} "
            f'"{create_uuid()}"'
        )
    with Cluster({"shop/access.log": lines}) as cluster:
        slow = cluster.run_query("traces", "{status:200} and duration>3s")
    return slow.count == REQUEST_COUNT or not slow.is_complete, f"`duration>3s` finds {slow}, expected {REQUEST_COUNT}"


if __name__ == "__main__":
    run_script(check_behavior)
