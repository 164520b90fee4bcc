"""2795. After an upgrade, a filter on the new default service of a static pod lacks the gap of a log deleted before.

The previous release records the hole under `etcd-control-a`, or with --csv under `jobs.csv`. The filter has the name
that this release gives the remaining lines, such as `etcd` or `jobs`. In the control, this release runs throughout.
"""

# needs: previous-binary
import os
import sys
import time
from pathlib import Path

from trace_cluster import SECOND, Cluster, describe_count, format_time, get_past_second, is_flagged, run_main

POD_DIRECTORY = "pods/kube-system_etcd-control-a_41466c4731743438f375de175051e2c2/etcd"


def check_behaviour(is_control):
    binary, start = os.environ["INSITU_BINARY"], get_past_second()
    if "--csv" in sys.argv:
        names, header, row = ["jobs.csv.2", "jobs.csv.1", "jobs.csv"], ["time,level,message"], ",error,"
    else:
        suffixes = [time.strftime(".%Y%m%d-%H%M%S", time.gmtime(start // SECOND + delay)) for delay in (99, 199)]
        names = [f"{POD_DIRECTORY}/0.log{suffix}" for suffix in [*suffixes, ""]]
        header, row = [], " stdout F "
    if not is_control:
        os.environ["INSITU_BINARY"] = os.environ["INSITU_PREVIOUS_BINARY"]
    with Cluster(["node-1"]) as cluster:
        config = Path(f"{cluster.root}/cluster/nodes/node-1/agent.toml")
        pod_pattern = cluster.get_log_path("node-1", "pods/*/*/*.log*")
        config.write_text(config.read_text().replace('/*.log"', f'/*.csv*", "{pod_pattern}"'))
        os.makedirs(cluster.get_log_path("node-1", POD_DIRECTORY))
        for index, name in enumerate(names):
            times = [format_time(start + (index * 100 + second) * SECOND) for second in range(50)]
            cluster.append_lines("node-1", header + [f"{text}{row}failed" for text in times], name)
        cluster.start_agents()
        cluster.run_query("stats", is_setup=True)
        os.unlink(cluster.get_log_path("node-1", names[1]))
        time.sleep(3)
        if not is_flagged(cluster.run_query("search", "failed", is_setup=True)[1]):
            raise RuntimeError("the deleted rotation is no gap before the restart")
        cluster.agents["node-1"].terminate()
        cluster.agents["node-1"].wait()
        cluster.binary = binary
        cluster.start_agents()
        service = cluster.run_query("search", "failed", is_setup=True)[0][0]["service"]
        _, summary = cluster.run_query("search", f"service:{service}")
    return is_flagged(summary), f"50 of 150 lines are deleted; `service:{service}` gives {describe_count(summary)}"


run_main(check_behaviour, allowed_control_marks={"partial", "inexact", "deleted"})
