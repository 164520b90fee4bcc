#!/usr/bin/env python3
"""A retired node whose lines are dated 2 hours ahead is `excluded` from a window that has them.

--control dates the lines and the window 2 hours back.
"""
import time
from cluster_support import IS_CONTROL, format_time, run_reproduction, write_log


def reproduce(cluster):
    line_time = time.time() + (-7200 if IS_CONTROL else 7200)
    write_log(f"{cluster.root}/logs/a/app.log", ["start"], time.time() - 86400)
    write_log(f"{cluster.root}/logs/b/app.log", [f"marker {index}" for index in range(10)], line_time)
    cluster.deploy({"a": None, "b": None})
    query = ["search", "marker", "--since", format_time(line_time - 600), "--until", format_time(line_time + 600)]
    before = cluster.run_query(*query)
    assert len(before.texts) == 10, before.describe()
    cluster.run_operator_command("node", "retire", "b")
    after = cluster.run_query(*query)
    assert after.summary, after.describe()
    return after.status == "partial", "partial, with b missing as retired", after.describe()


run_reproduction(reproduce)
