"""2623. `traces --by FIELD` over 10 minutes reads the whole margin many times if the index has no column of that field.

The logs are a full-size hour of four nodes. --control has `--margin 1m`, so that the tuples fit one pass.
"""

# needs: full-size
# seconds: 90

import subprocess

from limit_cluster import Cluster, describe_result, run_main

NODE_NAMES = ["checkout-1", "checkout-2", "gateway-1", "gateway-2"]
# Of the bytes that one scan of the field takes, in the window and its margin.
MAX_READ_FACTOR = 3


def reproduce(is_control):
    with Cluster(NODE_NAMES, defaults="limits.scan_threads = 2") as cluster:
        options = ["--nodes", "4", "--variant", "realistic,proxy", "--rotate", "1000d"]
        subprocess.run(
            [cluster.binary, "generate", "--logs", f"{cluster.root}/logs", *options], check=True, capture_output=True
        )
        cluster.start_agents()
        cluster.wait_until_indexed()
        scan = cluster.run_query("stats", "service:checkout", "--distinct", "session_id", "--since", "all")
        options = ["--by", "session_id", "--top", "3", "--since", "10m", *(["--margin", "1m"] if is_control else [])]
        result = cluster.run_query("traces", "{service:checkout}", *options)
    factor = result["stats"]["log_bytes_read"] / scan["stats"]["log_bytes_read"]
    print(f"observed: one scan of the field: {describe_result(scan)}")
    print(f"observed: the pattern has read {factor:.1f} times as much: {describe_result(result)}")
    return factor > MAX_READ_FACTOR


run_main(reproduce)
