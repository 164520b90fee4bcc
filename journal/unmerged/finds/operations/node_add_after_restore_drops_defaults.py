#!/usr/bin/env python3
"""After a restore of the documented backup and `node pull`, `node add` omits [defaults] without a warning.

--control runs `init` before `node add`. A refusal by `node add` is correct too.
"""
import os, shutil
from cluster_support import IS_CONTROL, run_reproduction, write_log


def reproduce(cluster):
    root = cluster.root
    # Relative paths start at each node's config directory.
    defaults = 'source = [{ paths = ["payments/*.log"], group = "payments" }, { paths = ["app/*.log"] }]'
    cluster.deploy({"a": None}, defaults)
    cluster.add_user("bob", "--groups", "default")
    os.rename(cluster.directory, f"{root}/backup")
    os.mkdir(cluster.directory)
    for name in ["authority.pem", "inventory.signed"]:
        shutil.copy(f"{root}/backup/{name}", cluster.directory)
    cluster.run_operator_command("node", "pull")
    if IS_CONTROL:
        cluster.initialize({"a": None}, defaults)
    expected = "`node add` refuses, or admin gets 1 line of app/ and bob 0 of payments/"
    result = cluster.run_operator_command("node", "add", "b", "--address", cluster.get_address("b"), "--source", "*/error.log", check=IS_CONTROL)
    if result.returncode == 1:
        return True, expected, result.stderr
    cluster.install_node("b")
    with open(f"{root}/etc/b/agent.toml", "r+") as file:
        text = file.read()
        file.seek(0)
        file.write(f'state_directory = "{root}/state/b"\n{text}')
    write_log(f"{root}/etc/b/app/app.log", ["marker"])
    write_log(f"{root}/etc/b/payments/error.log", ["secret"])
    cluster.start_agents("b")
    admin, limited = cluster.run_query("search", "marker"), cluster.run_query("search", "secret", user="bob")
    assert admin.summary and limited.summary
    return len(admin.texts) == 1 and not limited.texts, expected, f"stderr {result.stderr!r}; admin: {admin.describe()}; bob: {limited.describe()}"


run_reproduction(reproduce)
