#!/usr/bin/env python3
"""A node's limits.network_cores must override the defaults'.

--control sets none in the defaults.
"""
import tomllib
from cluster_support import IS_CONTROL, run_reproduction


def reproduce(cluster):
    defaults = "" if IS_CONTROL else "[defaults.limits]\nnetwork_cores = [0]\n"
    with open(f"{cluster.root}/inventory.toml", "w") as file:
        file.write(f'{defaults}[[node]]\nname = "a"\naddress = "{cluster.get_address("a")}"\nlog_directory = "{cluster.root}/logs"\nlimits = {{ network_cores = [1] }}\n')
    cluster.run_operator_command("init", "--inventory", f"{cluster.root}/inventory.toml")
    with open(f"{cluster.directory}/nodes/a/agent.toml", "rb") as file:
        cores = tomllib.load(file)["limits"]["network_cores"]
    return cores == [1], [1], cores


run_reproduction(reproduce)
