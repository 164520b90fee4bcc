"""2025. A published source that the agents reject takes a running pool out of all queries as `stalled`, while `init`
and `node publish` succeed and `status --problems` lists nothing. The source would read the agents' audit logs.

The control publishes a source that does not.
"""

# seconds: 20
# stall timeout: default

import json
import time

from fleet_support import IS_CONTROL, REGISTRARS, get_last_line, run_reproduction, write_log


def reproduce(fleet):
    def format_pool(paths):
        return f"[pool.web]\nsource = [{{ paths = {json.dumps(paths)} }}]\n"

    fleet.deploy(REGISTRARS, REGISTRARS, format_pool(["app.log"]))
    fleet.create_token("web")
    for name in ["web-1", "web-2"]:
        write_log(fleet.get_log_path(name), ["web event"])
        fleet.start_pool_agents(name)
    fleet.initialize(
        REGISTRARS, REGISTRARS, format_pool(["app.log", f"{fleet.root}/{'logs/' * IS_CONTROL}**/*.ndjson"])
    )
    publication = fleet.run_operator_command("node", "publish", check=False)
    time.sleep(3)
    result = fleet.search()
    status = fleet.run_command("status", "--problems", "--config", fleet.get_client_config("admin"), check=False)
    is_reported = publication.returncode != 0 or "web-1" in status.output
    return result.count_lines("web event") == 2 or is_reported, (
        f"{result.describe()}; publish: {get_last_line(publication.output)}; "
        f"status --problems: {get_last_line(status.output)}"
    )


run_reproduction(reproduce)
