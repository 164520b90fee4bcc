"""1491. Once one user has 256 exports whose readers pause, every new query of any other user is interrupted at its
start, also `status` and `queries`.

The exports are HTTP requests to `serve` that are not read. With `--control`, there are 200.
"""

# seconds: 50
# varies: race

import socket
import time

from limit_cluster import TOKEN, Cluster, format_event, format_trace_id, run_main

LINES_PER_NODE = 100_000
MAX_REQUEST_COUNT = 800


def reproduce(is_control):
    with Cluster(["n0", "n1"], ["alice"], defaults="limits.scan_threads = 2", memory_cap_mb=4000) as cluster:
        start, connections = time.time() - 1800, []
        for name in cluster.node_names:
            with open(cluster.get_log_path(name), "w") as file:
                file.writelines(
                    format_event(
                        start + index / 100, level="info", trace_id=format_trace_id(index), msg=f"served order {index}"
                    )
                    for index in range(LINES_PER_NODE)
                )
        cluster.start_agents()
        cluster.wait_until_indexed()
        cluster.start_server()
        for index in range(200 if is_control else MAX_REQUEST_COUNT):
            # A loaded machine refuses some of the exports.
            if index >= 280 and cluster.read_metrics("n0")["active_queries"] >= 256:
                break
            connection = socket.socket()
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            connection.connect((cluster.address, 24000))
            connection.sendall(
                f"GET /api/v1/search?query=served&limit=all HTTP/1.1\r\nHost: localhost\r\nAuthorization: "
                f"Bearer {TOKEN}\r\n\r\n".encode()
            )
            connections.append(connection)
            time.sleep(0.06)
        time.sleep(2)
        query_count = int(cluster.read_metrics("n0")["active_queries"])
        results = {
            arguments[0]: cluster.run_query(*arguments, user="alice")
            for arguments in (["search", "served"], ["queries"], ["status"])
        }
        peaks_mb = cluster.list_peaks_mb()
    print("expected: the queries of a user who has none running are complete")
    print(
        f"observed: {query_count} exports, peaks {peaks_mb} MB of the agents and serve;",
        "; ".join(
            f"{name}: {result.get('status')} {result.get('reason') or ''} with {result['record_count']} records"
            for name, result in results.items()
        ),
    )
    return any(result.get("status") != "complete" for result in results.values())


run_main(reproduce)
