#!/usr/bin/env python3
"""`insitu check --config` shows a file as parsed by a later source, although the agent reads it with the first that matches.

With --control, the first source does not match the file.
"""
import re

from cluster_harness import Cluster, run_check


def check_report(is_control):
    with Cluster(["shop"]) as cluster:
        name = "payment.txt" if is_control else "payment.log"
        cluster.append_log("shop", "2026-12-01 10:00:00 INFO charge accepted\n", name)
        with open(f"{cluster.root}/inventory.toml", "a") as file:
            file.write(f'timezone = "UTC"\n[[node.source]]\npaths = ["{cluster.get_log_path("shop", name)}"]\ntimezone = "Asia/Tokyo"\nservice = "billing"\n')
        cluster.append_log("shop", "2026-12-01 09:00:00 INFO booted\n")
        result = cluster.run_command("init", "--inventory", f"{cluster.root}/inventory.toml", "--dir", f"{cluster.root}/cluster")
        assert result.returncode == 0, f"init failed: {result.stderr!r}"
        result = cluster.run_command("check", "--config", f"{cluster.root}/cluster/nodes/shop/agent.toml")
        cluster.start_agents()
        (line,), _, _ = cluster.run_query("search", "charge", "--since", "all")
    checked_times = re.findall(r"event +(\S{19})", result.stdout.decode().split("\nsource ")[-1])
    observed = {"check_exit_code": result.returncode, "checked_times": checked_times, "agent_time": line["time"], "agent_service": line["service"]}
    is_correct = result.returncode == 1 or all(line["time"].startswith(checked_time) for checked_time in checked_times)
    return is_correct, "the agent's time in the second source's report, no event there, or exit code 1", observed


run_check(check_report)
