"""2673. After a package whose agent cannot start, the playbook succeeds and goes on to the next hosts. The package
ignores the failed restart, and Ansible takes a unit that systemd keeps restarting for a started one.

The tasks after the package's installation run below a temporary root. The mock `systemctl` answers as systemd 252 did
after a rollback to a release that lacks a setting. In the control, the unit is `failed`.
"""

# needs: ansible
# seconds: 30

import os
import re
import subprocess
from pathlib import Path

from fleet_support import IS_CONTROL, get_last_line, run_reproduction

PLAYBOOK_PATH = Path(__file__).resolve().parents[4] / "packaging/ansible/playbook.yml"
PRIVILEGED_PARTS = r"(?m) +- name: \w+ the package\n(.+\n)+|^ +(become|owner|group): .*\n"
MOCK_SYSTEMCTL = """#!/bin/sh
state=$(cat "$(dirname "$0")/unit-state")
case "$1" in
    show) printf 'LoadState=loaded\\nActiveState=%s\\n' "$state" ;;
    start | restart | is-active) [ "$state" = active ] ;;
esac
"""


def run_playbook(root, unit_state):
    (root / "unit-state").write_text(unit_state)
    environment = {
        "PATH": f"{root}:{os.environ['PATH']}",
        "ANSIBLE_GATHERING": "explicit",
        "ANSIBLE_HOME": str(root),
        "ANSIBLE_REMOTE_TMP": str(root),
        "ANSIBLE_PYTHON_INTERPRETER": "python3",
    }
    command = ["ansible-playbook", "-i", "web-1,", "-c", "local", "playbook.yml", "-e", f"insitu_dir={root}/cluster"]
    return subprocess.run(
        command, cwd=root, env=os.environ | environment, stdin=subprocess.DEVNULL, capture_output=True, text=True
    )


def reproduce(fleet):
    root = Path(fleet.root)
    fleet.initialize(["web-1"])
    (root / "etc/insitu").mkdir(parents=True)
    playbook = re.sub(PRIVILEGED_PARTS, "", PLAYBOOK_PATH.read_text())
    (root / "playbook.yml").write_text(playbook.replace(" /etc/", f" {root}/etc/").replace(" /var/", f" {root}/var/"))
    (root / "systemctl").write_text(MOCK_SYSTEMCTL)
    (root / "systemctl").chmod(0o755)
    installation = run_playbook(root, "active")
    assert installation.returncode == 0, installation.stdout + installation.stderr
    rollback = run_playbook(root, "failed" if IS_CONTROL else "activating")
    return rollback.returncode != 0, f"the playbook exits with {rollback.returncode}: {get_last_line(rollback.stdout)}"


run_reproduction(reproduce)
