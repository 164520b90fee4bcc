"""1866. A user reads a log, and four idle followers then run for 40 s. `audit_log_size` is 64 KiB, a 1,024th of its
default.

The control has no followers.
"""

# seconds: 40
# varies: race

import glob
import time

from access_cluster import Cluster, format_events, format_source, run_check


def check(is_control):
    with Cluster({"n1": 'limits = { audit_log_size = "64 KiB" }\n' + format_source("*.log")}) as cluster:
        cluster.append_log("n1", "app.log", format_events(time.time() - 100, 5, "confidential"))
        cluster.start_agents()
        cluster.run_query("admin", "search", "confidential")
        for _ in range(0 if is_control else 4):
            cluster.start_command("admin", "search", "--follow", "absent")
        time.sleep(2 if is_control else 40)
        text = "".join(open(path).read() for path in glob.glob(f"{cluster.root}/state/n1/audit/*"))
        has_record = "search confidential" in text
        return (
            has_record,
            (
                f"the audit log has {text.count('search absent')} records of the followers, and "
                f"{'has' if has_record else 'lacks'} the user's query"
            ),
        )


run_check(check)
