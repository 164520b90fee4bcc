"""Creates a generated fleet's credentials, and decides which node has which fault."""

import argparse
import json
import subprocess
import tomllib
from dataclasses import asdict, dataclass
from pathlib import Path

VARIANTS = "realistic,proxy"
USER_COUNT = 20
SCAN_USER = "scanner"
MIN_NODE_COUNT = 90


@dataclass
class Plan:
    """Nodes are indexes, as in `insitu generate --only`."""

    names: list[str]
    data_directory: str
    coordinators: list[int]
    saturated: list[int]
    paused: list[int]
    hung_disk: list[int]
    slow_disk: list[int]
    unindexed: list[int]
    lossy: list[int]
    flooded: list[int]

    @staticmethod
    def load(directory: Path) -> "Plan":
        return Plan(**json.loads((directory / "plan.json").read_text()))

    def list_fleet_options(self) -> list[str]:
        return [f"--nodes={len(self.names)}", f"--variant={VARIANTS}"]

    def list_faulty_nodes(self) -> list[int]:
        return self.paused + self.hung_disk

    def list_slow_nodes(self) -> list[int]:
        return self.slow_disk + self.unindexed + self.lossy + self.flooded

    def describe_role(self, node: int) -> str:
        roles = ["paused", "hung_disk", "slow_disk", "unindexed", "lossy", "flooded"]
        for role in roles:
            if node in getattr(self, role):
                return role
        if node in self.coordinators:
            return "coordinator"
        service = self.names[node].rpartition("-")[0]
        return service if service in ("gateway", "checkout", "payment") else "other"


def list_coordinators(node_count: int) -> list[int]:
    """They are spread over the grid's layers, so their relays differ."""
    return [node_count * 27 // 100 + number * (node_count // 30) for number in range(USER_COUNT)]


def create_plan(names: list[str], data_directory: str) -> Plan:
    coordinators = list_coordinators(len(names))
    flooded = coordinators[11] + 1
    return Plan(
        names=names,
        data_directory=data_directory,
        coordinators=coordinators,
        saturated=[node for node, name in enumerate(names) if name.startswith(("payment-", "checkout-"))] + [flooded],
        paused=[names.index("payment-2"), coordinators[5]],
        hung_disk=[coordinators[7] + 1],
        slow_disk=[names.index("checkout-2"), coordinators[13] + 1],
        unindexed=[coordinators[8] + 1, coordinators[9] + 1],
        lossy=[coordinators[0] + 1, len(names) - 1],
        flooded=[flooded],
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--addresses", type=Path, required=True, help="a file with each node's HOST:PORT on a line")
    parser.add_argument("--regions", type=Path, help="a file with each node's region on a line")
    parser.add_argument("--data-directory", required=True, help="where each server keeps its logs and state")
    parser.add_argument("--output", type=Path, required=True, help="a new directory, which each machine needs")
    arguments = parser.parse_args()
    addresses = arguments.addresses.read_text().split()
    if len(addresses) < MIN_NODE_COUNT:
        parser.error(f"--addresses has {len(addresses)} lines, but needs at least {MIN_NODE_COUNT}")
    output: Path = arguments.output
    output.mkdir(parents=True)
    inventory = subprocess.check_output(
        ["insitu-bench", "inventory", f"--nodes={len(addresses)}", f"--variant={VARIANTS}", "--address=<{index}>"]
        + [f"--log-directory={arguments.data_directory}/logs/{{name}}"]
        + [f"--state-directory={arguments.data_directory}/state/{{name}}"]
        # The generator skews each node's timestamps. Without that offset, the agents' measurements contradict them.
        + ["--simulate-clock-offsets"],
        text=True,
    )
    for node, region in enumerate(arguments.regions.read_text().split() if arguments.regions else []):
        inventory = inventory.replace(f'"<{node}>"', f'"<{node}>"\nlabels = {{ region = "{region}" }}')
    for node, address in enumerate(addresses):
        inventory = inventory.replace(f"<{node}>", address)
    (output / "inventory.toml").write_text(inventory)
    plan = create_plan([table["name"] for table in tomllib.loads(inventory)["node"]], arguments.data_directory)
    (output / "plan.json").write_text(json.dumps(asdict(plan)))

    def run_insitu(*words: str) -> None:
        subprocess.run(["insitu", *words, "--dir=cluster"], cwd=output, check=True, stdout=subprocess.DEVNULL)

    run_insitu("init", "--inventory=inventory.toml")
    for user in [f"user-{number}" for number in range(USER_COUNT)] + [SCAN_USER]:
        run_insitu("user", "add", user)
        with (output / "cluster/users" / user / "client.toml").open("a") as config:
            config.write(f"coordinators = {json.dumps([plan.names[node] for node in plan.coordinators])}\n")
    print(f"limit to 20 operations a second: {[addresses[node] for node in plan.slow_disk]}")
    print(f"add 10% loss and 100 ms of delay: {[addresses[node] for node in plan.lossy]}")


if __name__ == "__main__":
    main()
