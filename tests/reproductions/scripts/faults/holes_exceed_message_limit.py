"""2106. Each node reports its holes without a limit in bytes, so a query over the retention fails on a large fleet.

A busy log gets a hole at each `copytruncate`, and a node keeps 1,024. Here, 40,000 holes with paths of 3.6 KB stand for
1.5 million usual ones, and deleted rotations make them. --control asks for a window without holes.
"""

# seconds: 50

import json
import os
import tempfile

from fault_cluster import Cluster, describe_summary, format_line, get_micros, run_reproduction

NODE_COUNT, HOLE_COUNT = 40, 1000
DIRECTORY_DEPTH = 14
MINUTE = 60 * 10**6


def reproduce(is_control):
    with tempfile.TemporaryDirectory(dir=os.environ.get("SCRATCH_DIRECTORY")) as root:
        os.environ["SCRATCH_DIRECTORY"] = os.path.join(root, *["d" * 249] * DIRECTORY_DEPTH)
        os.makedirs(os.environ["SCRATCH_DIRECTORY"])
        node_names = [f"node{index}" for index in range(NODE_COUNT)]
        with Cluster(node_names, defaults="limits = { scan_threads = 2, network_threads = 2 }") as cluster:
            now, numbers = get_micros(), range(1, 2 * HOLE_COUNT + 2)
            for name in node_names:
                for number in numbers:
                    micros = now - (180 + number) * MINUTE
                    cluster.append_lines(name, [format_line(micros, "served", host=name)], f"app.log.{number}")
                    os.utime(f"{cluster.get_log_directory(name)}/app.log.{number}", ns=(micros * 1000,) * 2)
                cluster.append_lines(name, [format_line(now - MINUTE, "served", host=name)])
            cluster.start_agents()
            cluster.wait_until_indexed()
            for name in node_names:
                for number in numbers[1::2]:
                    os.remove(f"{cluster.get_log_directory(name)}/app.log.{number}")
            cluster.run_query("stats", "--since", "30m", "--stall-timeout", "30s")
            since = "30m" if is_control else "7d"
            query = cluster.start_query(
                "search", "served", "--limit", "1", "--since", since, "--stall-timeout", "30s", "--timeout", "20s"
            )
            stdout, stderr = query.communicate(timeout=200)
            records = [json.loads(line) for line in stdout.splitlines()]
            summary = records[-1] if records and records[-1]["type"] == "summary" else None
            expected_count = NODE_COUNT * (1 if is_control else HOLE_COUNT + 2)
            return (
                summary is not None and summary["count"]["total"] == expected_count,
                f"a summary with the count {expected_count}",
                f"exit code {query.returncode}, {summary and describe_summary(summary)[:200]}, {stderr[-300:]!r}",
            )


run_reproduction(reproduce)
