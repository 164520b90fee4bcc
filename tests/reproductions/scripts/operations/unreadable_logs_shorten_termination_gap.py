"""1600. The gap of a terminated node that could not read all its logs has no start.

The agent may not read its log directory. In the control it can read one other log. Needs root, to run the agent as
another user.
"""

# needs: root

import os
import time

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction, write_log

USER_ID = 54321


def reproduce(fleet):
    fleet.deploy(
        REGISTRARS, REGISTRARS, '[pool.web]\nephemeral = true\nsource = [{ paths = ["nginx/*.log", "*.log"] }]\n'
    )
    fleet.create_token("web")
    write_log(fleet.get_log_path("web-1", "nginx/access.log"), ["payment failed"] * 5, time.time() - 1800)
    if IS_CONTROL:
        write_log(fleet.get_log_path("web-1"), ["service started"], time.time())
    os.chmod(fleet.get_log_path("web-1", "nginx"), 0o700)
    os.makedirs(f"{fleet.root}/state/web-1")
    os.chown(f"{fleet.root}/state/web-1", USER_ID, USER_ID)
    for path in ["", "state", "logs", "logs/web-1", "token-web"]:
        os.chmod(f"{fleet.root}/{path}", 0o755)
    fleet.start_pool_agents("web-1", user=USER_ID, group=USER_ID, extra_groups=[])

    def search():
        return fleet.run_query("search", "failed", "--since", "1h", "--until", "10m")

    assert search().nodes["web-1"]["status"] == "partial", search().describe()
    fleet.leave_pool("web-1")
    fleet.stop_agents("web-1")
    result = search()
    return "web-1" in result.nodes, f"the window of the terminated node's 5 unreadable lines: {result.describe()}"


run_reproduction(reproduce)
