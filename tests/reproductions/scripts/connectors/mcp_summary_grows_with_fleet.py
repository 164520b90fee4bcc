"""2652. The summary of an MCP result has the `clocks` of each node of its timelines, which no limit bounds.

That is 120 bytes or more for each node, so 240 kB for 2,000, beside 48 KiB of records. The control has one node.
"""

import json
import time

from connector_cluster import Cluster, McpClient, format_event, format_trace_id, run_check, wait_until

NODE_NAMES = [f"web-{index}" for index in range(16)]
MAX_NAMED_NODES = 4


def check_behaviour(is_control):
    with Cluster(NODE_NAMES) as cluster:
        for node in NODE_NAMES:
            cluster.append_log(node, format_event(time.time() - 9000, "started"))
        cluster.start_agents()
        for node in NODE_NAMES[: 1 if is_control else None]:
            cluster.append_log(node, format_event(time.time(), "failed", trace_id=format_trace_id(0)))
        client = McpClient(cluster)

        def fetch_long_clocks():
            clocks = client.call_tool("traces", query="{failed}")[0].get("clocks") or {}
            return clocks if len(clocks.get("offsets", [])) > MAX_NAMED_NODES else None

        clocks = wait_until(fetch_long_clocks, 8, interval=1)
        return not clocks, f"the summary has {len(json.dumps(clocks))} bytes of clocks"


run_check(check_behaviour)
