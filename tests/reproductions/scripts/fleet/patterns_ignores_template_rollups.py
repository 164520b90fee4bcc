"""1684. `patterns` reads most of the logs for exact counts on each node, although the merged result is `truncated`.

Each of three `realistic` nodes has about 75,000 templates in its hour. That is below the 130,000 from which a node uses
its lossy template rollups, and their union is above the limit of 100,000. --control takes three proxy nodes, which
each exceed 130,000. Default settings. Needs 6 GB of disk.
"""

# needs: full-size

from pathlib import Path

from local_fleet import IS_CONTROL, generate_logs, run_query, run_reproduction, start_fleet

# The rollups do not cover the slots at the ends of the window, which are up to 14% of an hour.
MAX_READ_SHARE = 0.2


def reproduce(root: Path) -> tuple[bool, str]:
    node_indexes = "0-2" if IS_CONTROL else "60-62"
    log_bytes = generate_logs(root, "--nodes=128", f"--only={node_indexes}", "--history=1h", "--rotate=1000d")
    with start_fleet(root):
        summary = run_query(root, "patterns", "--since=3h", "--stall-timeout=20s", "--timeout=200s")[-1]
    node_statuses = [node["status"] for node in summary["coverage"]["nodes"]]
    assert summary["returned"] == 100 and node_statuses == ["complete"] * 3, (summary["returned"], node_statuses)
    read_share = summary["stats"]["log_bytes_read"] / log_bytes
    # Reading the logs is justified if it makes the result exact.
    is_right = read_share <= MAX_READ_SHARE or summary["status"] == "complete"
    return is_right, (
        f"a `{summary['status']}` result read {read_share:.0%} of the logs (limit {MAX_READ_SHARE:.0%}), "
        f"and sent {summary['stats']['max_node_bytes'] / 1e6:.0f} MB into one agent"
    )


run_reproduction(reproduce)
