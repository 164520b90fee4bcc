"""1594. The registrars move to three new hosts, which start during a partition of 6 s from the running fleet.

Afterwards, every complete result must list each node that is ready. The control has no partition. Needs root, for nft
in a new network namespace.
"""

# needs: root, nftables
# seconds: 30
# stall timeout: default
# varies: race

import subprocess
import time

from fleet_support import IS_CONTROL, REGISTRARS, enter_namespaces, run_reproduction, write_log

POOLS = "[pool.web]\nephemeral = true\n"
NEW_REGISTRARS = ["new-1", "new-2", "new-3"]
NEW_GROUP_ID = 54321


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, POOLS)
    fleet.create_token("web")
    write_log(fleet.get_log_path("web-1"), ["event of web-1"] * 4)
    fleet.start_pool_agents("web-1")
    fleet.initialize(REGISTRARS + NEW_REGISTRARS, NEW_REGISTRARS, POOLS)
    old_hosts = ",".join(fleet.addresses[name].split(":")[0] for name in [*REGISTRARS, "web-1"])
    rule = f"meta skgid {NEW_GROUP_ID} ip daddr {{ {old_hosts} }} tcp dport {fleet.port} drop" * (not IS_CONTROL)
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip faults {{ chain output {{ type filter hook output priority 0;\n{rule}\n}}\n}}\n",
        text=True,
        check=True,
    )
    for name in NEW_REGISTRARS:
        fleet.install_node(name)
        fleet.spawn_agent(name, group=NEW_GROUP_ID)
    time.sleep(6)
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    fleet.require_ready(*NEW_REGISTRARS)
    time.sleep(20)
    # A new user's client has the operator's inventory, and no roster yet.
    fleet.add_user("alice")
    results = [fleet.search("--coordinator", "infra-1"), fleet.search("--coordinator", "new-1", user="alice")]
    omissions = [
        sorted({"web-1", *NEW_REGISTRARS} - set(result.nodes)) for result in results if result.status == "complete"
    ]
    return not any(
        omissions
    ), f"20 s after the partition, complete results omit the ready nodes {omissions}: " + "; ".join(
        result.describe() for result in results
    )


enter_namespaces()
run_reproduction(reproduce)
