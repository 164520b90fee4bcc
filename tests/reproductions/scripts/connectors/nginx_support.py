"""Runs nginx with its default settings in front of the `insitu serve` of a cluster of connector_cluster."""

import shutil
import socket
import subprocess

from connector_cluster import SERVER_PORT, wait_until

PROXY_PORT = 23300


def start_proxy(cluster):
    temporary_paths = "".join(
        f"{name}_temp_path {cluster.root}/{name};" for name in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    )
    with open(f"{cluster.root}/nginx.conf", "w") as file:
        file.write(
            f"daemon off; master_process off; pid {cluster.root}/nginx.pid; events {{}}"
            f"http {{ access_log off; {temporary_paths} server {{ listen {cluster.address}:{PROXY_PORT};"
            f"location / {{ proxy_pass http://{cluster.address}:{SERVER_PORT}; }} }} }}"
        )
    command = [shutil.which("nginx"), "-c", f"{cluster.root}/nginx.conf", "-e", f"{cluster.root}/nginx.stderr"]
    cluster.processes.append(subprocess.Popen(command))

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex((cluster.address, PROXY_PORT)) == 0

    assert wait_until(is_listening, 60), "nginx did not start"
