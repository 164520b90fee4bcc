"""1577. `insitu mcp` sends no response to a call whose string has half of a surrogate pair, or to any other line that
it cannot parse.

The control's string has the whole pair.
"""

import threading
import time

from connector_cluster import Cluster, McpClient, format_event, run_check, wait_until


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        cluster.append_log("a", format_event(time.time() - 10, "served"))
        cluster.start_agents()
        client = McpClient(cluster)
        query = "served \U0001f600" if is_control else "served \ud83d"
        client.send_message(
            {"id": 1, "method": "tools/call", "params": {"name": "search", "arguments": {"query": query}}}
        )
        responses = []
        threading.Thread(target=lambda: responses.append(client.process.stdout.readline()), daemon=True).start()
        has_response = bool(wait_until(lambda: responses, 8))
        return has_response, f"a result or an error within 8 s: {has_response}"


run_check(check_behaviour)
