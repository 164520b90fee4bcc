"""1571. `insitu run NAME --reverse=` is a usage error, so an empty value cannot remove a saved switch.

The control removes a saved flag that takes a value.
"""

import time

from connector_cluster import Cluster, format_event, run_check


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        cluster.append_log("a", format_event(time.time() - 50, "older") + format_event(time.time() - 40, "newer"))
        cluster.start_agents()
        setting, flag = ("until = '45s'", "--until=") if is_control else ("reverse = true", "--reverse=")
        path = cluster.write_rules(f"[[query]]\nname = 'last'\nsearch = '*'\nlimit = 1\n{setting}\n")
        result = cluster.run_command("run", "last", flag, "--rules", path, "-o", "raw")
        return (
            b"newer" in result.stdout,
            f"`run last {flag}` exits with {result.returncode}: {(result.stdout or result.stderr).splitlines()[0]!r}",
        )


run_check(check_behaviour)
