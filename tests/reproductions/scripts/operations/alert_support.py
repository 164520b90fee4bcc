"""Runs `insitu serve --rules` on a fleet of fleet_support with an ephemeral pool, and reads its alerts."""

import itertools
import json
import threading
import time
import urllib.request

from fleet_support import BINARY, REGISTRARS, wait_until, write_log

TOKEN = "0123456789abcdef0123"


def deploy_pool(fleet, *machines):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    for machine in machines:
        write_log(fleet.get_log_path(machine), ["started"], time.time() - 9000)
    fleet.start_pool_agents(*machines)


def terminate_machine(fleet, machine):
    fleet.leave_pool(machine)
    fleet.stop_agents(machine)


def write_traces(fleet, machine, first_index, count, **fields):
    """Appends one event for each of `count` traces, dated now."""
    events = [{"trace_id": f"{0xABC0000 + first_index + index:08x}" * 4, **fields} for index in range(count)]
    write_log(fleet.get_log_path(machine), events, time.time() - count / 1000)


def start_writer(fleet, write):
    """Calls `write(index)` now and twice a second, so that a short window has events however late it is evaluated."""
    is_finished = threading.Event()

    def repeat_writes():
        for index in itertools.count(1):
            if is_finished.wait(0.5):
                return
            write(index)

    write(0)
    thread = threading.Thread(target=repeat_writes)
    thread.start()
    fleet.cleanups += [thread.join, is_finished.set]


def start_alert(fleet, body, condition):
    with open(f"{fleet.root}/rules.toml", "w") as file:
        file.write(f'[[query]]\nname = "rule"\n{body}\nalert = {{ condition = "{condition}", every = "1s" }}\n')
    command = [BINARY, "serve", "--config", fleet.get_client_config("admin"), "--rules", f"{fleet.root}/rules.toml"]
    fleet.spawn_process("serve", [*command, "--token", TOKEN, "--listen", fleet.get_address("serve")])
    assert fleet.agents["serve"].stdout.readline().startswith(b"ready"), fleet.read_diagnostics("serve")


def fetch_alert_state(fleet):
    url = f"http://{fleet.get_address('serve')}/api/v1/saved"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {TOKEN}"})
    return json.load(opener.open(request, timeout=10))["queries"][0]["alert"]


def wait_for_evaluation(fleet):
    """Returns the alert's state after an evaluation that began after this call."""
    for _ in range(2):
        previous = fetch_alert_state(fleet)["evaluated"]
        assert wait_until(lambda: fetch_alert_state(fleet)["evaluated"] != previous, 30), "no evaluation"
    return fetch_alert_state(fleet)
