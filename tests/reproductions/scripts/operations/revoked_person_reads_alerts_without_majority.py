"""2021. While two of three registrars are down, a revoked person reads the alerts' live group values and `/metrics`.

The control keeps all registrars running.
"""

# seconds: 15

import sys
import time
import types
import urllib.error
import urllib.request
from pathlib import Path

from fleet_support import BINARY, IS_CONTROL, REGISTRARS, run_reproduction, wait_until, write_log

sys.path.append(str(Path(__file__).parents[1] / "connectors"))
from connector_cluster import OPENER, SERVER_PORT, format_rule
from mock_provider import Provider


def reproduce(fleet):
    fleet.deploy([*REGISTRARS, "shop-1"], REGISTRARS)
    fleet.add_user("web", "--delegate", "oidc")
    host = fleet.get_address("serve").split(":")[0]
    provider = Provider(host)
    with open(f"{fleet.root}/rules.toml", "w") as file:
        file.write(format_rule("declined", "search = 'declined'\nby = ['customer']", "count > 0"))
    fleet.spawn_process(
        "serve",
        [
            BINARY,
            "serve",
            "--listen",
            f"{host}:{SERVER_PORT}",
            "--config",
            fleet.get_client_config("web"),
            "--rules",
            f"{fleet.root}/rules.toml",
            "--oidc-issuer",
            provider.issuer,
            "--oidc-client-id",
            "insitu",
            "--oidc-group",
            "sre=*",
            "--token",
            "0123456789abcdef0123",
        ],
    )
    assert fleet.agents["serve"].stdout.readline().startswith(b"ready"), "insitu serve did not start"
    session = provider.sign_in(types.SimpleNamespace(address=host), sub="8f3a1c", groups=["sre"])

    def send_request(path, headers):
        try:
            response = OPENER.open(
                urllib.request.Request(f"http://{host}:{SERVER_PORT}{path}", headers=headers), timeout=30
            )
        except urllib.error.HTTPError as error:
            response = error
        return response.status, response.read()

    if not IS_CONTROL:
        fleet.stop_agents(*REGISTRARS[1:])
    fleet.run_operator_command("user", "revoke", "oidc:8f3a1c", "--force", check=IS_CONTROL)
    write_log(fleet.get_log_path("shop-1"), [{"msg": "declined", "customer": "customer-4711"}], time.time())
    token_headers = {"Authorization": "Bearer 0123456789abcdef0123"}
    assert wait_until(lambda: b"customer-4711" in send_request("/api/v1/saved", token_headers)[1], 30), (
        "the alert does not fire"
    )
    time.sleep(5)
    assert b"is revoked" in send_request("/api/v1/search?query=declined", session)[1], "agents serve the person"
    has_value = b"customer-4711" in send_request("/api/v1/saved", session)[1]
    metrics_status = send_request("/metrics", session)[0]
    return (
        not has_value and metrics_status != 200,
        f"/api/v1/saved has a value that was logged after the revocation: {has_value}; /metrics: {metrics_status}",
    )


run_reproduction(reproduce)
