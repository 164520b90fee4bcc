"""1602. Once a terminated node's record has expired, rows of its time must stay `partial`, and its templates must not
count as new.

The control has the default `retention`, so the record has not expired.
"""

import time

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction, write_log


def reproduce(fleet):
    for name in REGISTRARS:
        write_log(fleet.get_log_path(name), ["service started"], time.time() - 7000)
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n" + 'retention = "2s"\n' * (not IS_CONTROL))
    fleet.create_token("web")
    write_log(fleet.get_log_path("web-1"), ["cache miss for key 12"] * 5, time.time() - 1800)
    write_log(fleet.get_log_path("web-2"), ["service started"], time.time() - 7000)
    write_log(fleet.get_log_path("web-2"), ["cache miss for key 13"] * 5, time.time() - 100)
    fleet.start_pool_agents("web-1", "web-2")
    fleet.leave_pool("web-1")
    fleet.stop_agents("web-1")
    time.sleep(3)
    fleet.start_pool_agents("web-3")
    rows = [
        record
        for record in fleet.run_query("stats", "cache", "--since", "45m", "--by", "msg").records
        if record["type"] == "row"
    ]
    patterns = fleet.run_query("patterns", "cache", "--since", "45m", "--new-since", "10m")
    new_templates = [
        record["template"]
        for record in patterns.records
        if record["type"] == "pattern" and not record.get("possibly_old")
    ]
    return all(row["partial"] for row in rows) and not new_templates, (
        f"rows {[(row['count'], row['partial']) for row in rows]} (count, partial); listed as new: "
        f"{new_templates}; notices {patterns.summary['notices']}"
    )


run_reproduction(reproduce)
