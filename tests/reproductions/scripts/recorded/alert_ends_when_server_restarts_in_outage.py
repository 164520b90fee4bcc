"""1409. An alert ends, without `InsituCoverage`, if `serve` restarts while the node that has its matches is missing.

payment-1 keeps logging errors while its agent is down. In the control, the agent of an unrelated node is down,
and the errors stop, so both alerts must be absent after the restart. Needs Alertmanager.
"""

# needs: alertmanager
# seconds: 40

import json
import shutil
import subprocess
import threading
import time
import urllib.request

from recorded_cluster import (
    HOUR,
    MINUTE,
    Cluster,
    format_event,
    get_current_time,
    get_past_second,
    run_main,
    wait_until,
)

# One of three nodes is within this min_coverage, as one of 2,000 is within the default.
RULES = """[[query]]
name = "payment-errors"
search = "service:payment level:error"
since = "10s"
alert = { condition = "count > 5", every = "1s", min_coverage = "50%" }
"""


def start_alertmanager(cluster):
    """Returns its URL."""
    with open(f"{cluster.root}/alertmanager.yml", "w") as file:
        file.write("route: {receiver: none}\nreceivers: [{name: none}]\n")
    cluster.start_process(
        [
            shutil.which("prometheus-alertmanager") or "alertmanager",
            "--config.file=alertmanager.yml",
            "--storage.path=alertmanager",
            f"--web.listen-address={cluster.address}:24001",
            "--cluster.listen-address=",
        ],
        stderr=subprocess.DEVNULL,
    )
    return f"http://{cluster.address}:24001"


def list_alert_names(url):
    """Returns None while Alertmanager does not answer."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"{url}/api/v2/alerts", timeout=5
        ) as response:
            return sorted(alert["labels"]["alertname"] for alert in json.load(response))
    except OSError:
        return None


def start_server(cluster, url):
    server = cluster.start_process(
        [
            cluster.binary,
            "serve",
            "--listen",
            f"{cluster.address}:24000",
            "--rules",
            "rules.toml",
            "--alertmanager",
            url,
            "--config",
            "cluster/client.toml",
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    if not server.stdout.readline().startswith(b"ready"):
        raise RuntimeError("insitu serve did not start")
    return server


def write_errors(cluster, is_stopped):
    while not is_stopped.wait(0.2):
        cluster.append_lines("payment-1", [format_event(get_current_time(), "payment", "charge failed", "error")])


def check_behaviour(is_control):
    with Cluster(["gateway-1", "payment-1", "search-1"]) as cluster:
        start, is_stopped = get_past_second(HOUR), threading.Event()
        for name in cluster.node_names:
            cluster.append_lines(
                name, [format_event(start + minute * MINUTE, name[:-2], "heartbeat") for minute in range(60)]
            )
        with open(f"{cluster.root}/rules.toml", "w") as file:
            file.write(RULES)
        cluster.start_agents()
        url = start_alertmanager(cluster)
        wait_until(lambda: list_alert_names(url) is not None, "Alertmanager answers")
        server, writer = start_server(cluster, url), threading.Thread(target=write_errors, args=[cluster, is_stopped])
        writer.start()
        try:
            wait_until(lambda: list_alert_names(url) == ["payment-errors"], "the alert fires")
            cluster.stop_agent("search-1" if is_control else "payment-1")
            time.sleep(10)
            names_before = list_alert_names(url)
            if "payment-errors" not in names_before:
                raise RuntimeError(f"Alertmanager has {names_before} before the restart")
            if is_control:
                is_stopped.set()
            server.terminate()
            server.wait()
            start_server(cluster, url)
            time.sleep(25)
            names_after = list_alert_names(url)
        finally:
            is_stopped.set()
            writer.join()
    is_correct = names_after == [] if is_control else bool(names_after)
    return (
        is_correct,
        (
            f"Alertmanager has {names_before} before the restart of `serve`, and {names_after} after it, while the "
            f"errors {'have stopped' if is_control else 'continue'}"
        ),
    )


run_main(check_behaviour)
