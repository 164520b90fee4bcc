"""1681. A proxy's step beside a rare step makes every node read nearly all of its indexed logs.

--control widens the rare step by a few events on other nodes, which selects another plan.
--short-id adds one unrelated line with a 64-bit trace ID. Needs 8 GB of disk.
"""

# needs: full-size

import json
import sys
import time
from pathlib import Path

from local_fleet import IS_CONTROL, generate_logs, run_query, run_reproduction, start_fleet

MAX_READ_SHARE = 0.05


def reproduce(root: Path) -> tuple[bool, str]:
    log_bytes = generate_logs(root, "--nodes=12", "--history=22m", "--rotate=1000d")
    if "--short-id" in sys.argv:
        timestamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 300))
        (root / "logs/payment-1/cron.log").write_text(
            json.dumps({"time": timestamp, "msg": "tick", "trace_id": "7fe3ca512f45389d"}) + "\n"
        )
    rare_step = "{level:error}" if IS_CONTROL else "{service:checkout level:error}"
    with start_fleet(root):
        summary = run_query(root, "traces", "{service:gateway} then " + rare_step, "-n", "0", "--stall-timeout=20s")[-1]
    assert summary["status"] == "complete" and summary["count"]["total"] > 1000, summary["count"]
    read_share = summary["stats"]["log_bytes_read"] / log_bytes
    return (
        read_share <= MAX_READ_SHARE,
        f"counting {summary['count']['total']} traces read {read_share:.0%} of the logs; limit {MAX_READ_SHARE:.0%}",
    )


run_reproduction(reproduce)
