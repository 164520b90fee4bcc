"""1684. Relays forward each node's large `patterns` reply unmerged, so the coordinator receives all of them.

72 nodes, which is enough for relays, log the same 40,000 templates. Merged by the relays, about 8 replies of 11 MB
would reach the coordinator. --control has 2,000 templates. Default settings. Needs 1 GB of disk and 12 GB of memory.
"""

# seconds: 80

import json
import random
from datetime import UTC, datetime, timedelta
from pathlib import Path

from local_fleet import IS_CONTROL, run_query, run_reproduction, start_fleet

NODE_COUNT = 72
TEMPLATE_COUNT = 2_000 if IS_CONTROL else 40_000
WORDS_PER_TEMPLATE = 25
# An agent's whole memory limit, and about three times what merged replies would need.
MAX_BYTES_INTO_AGENT = 256_000_000


def write_logs(root: Path) -> None:
    generator = random.Random(1)
    timestamp = (datetime.now(UTC) - timedelta(minutes=2)).isoformat()
    lines = []
    for _ in range(TEMPLATE_COUNT):
        words = ("".join(generator.choices("ghijklmnopqrstuvwxyz", k=7)) for _ in range(WORDS_PER_TEMPLATE))
        lines.append(json.dumps({"ts": timestamp, "host": "NODE", "level": "info", "msg": " ".join(words)}) + "\n")
    content = "".join(lines)
    for index in range(NODE_COUNT):
        log_directory = root / "logs" / f"node-{index}"
        log_directory.mkdir(parents=True)
        (log_directory / "app.log").write_text(content.replace("NODE", log_directory.name))


def reproduce(root: Path) -> tuple[bool, str]:
    write_logs(root)
    with start_fleet(root):
        summary = run_query(root, "patterns", "--stall-timeout=60s", "--timeout=200s")[-1]
    assert summary["count"]["total"] == NODE_COUNT * TEMPLATE_COUNT, (summary["status"], summary["count"])
    max_node_bytes = summary["stats"]["max_node_bytes"]
    return max_node_bytes <= MAX_BYTES_INTO_AGENT, (
        f"counting the same {TEMPLATE_COUNT} templates on {NODE_COUNT} nodes sent {max_node_bytes / 1e6:.0f} MB "
        f"into one agent; "
        f"limit {MAX_BYTES_INTO_AGENT / 1e6:.0f} MB"
    )


run_reproduction(reproduce)
