"""Runs one reproduction script, isolated from all others."""

import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum
from functools import cache
from pathlib import Path

from bug_list import SUITE_DIRECTORY

TIMEOUT_SECONDS = 400
# A loaded machine can exceed the default stall timeout, and the result then lacks a healthy node.
STALL_TIMEOUT = "10s"
# Each script has its own ports and mounts, and all of its processes end with it. The shell is PID 1 in its place,
# because the kernel discards the signals that PID 1 does not handle.
NAMESPACE_COMMAND = [
    *["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"],
    *["sh", "-c", 'ip link set lo up || exit 2; "$@"; exit $?', "sh"],
]
# The programs or files of each prerequisite.
PREREQUISITE_PATHS = {
    "alertmanager": ["prometheus-alertmanager"],
    "ansible": ["ansible-playbook"],
    "block-device": ["mkfs.ext4", "/dev/loop-control"],
    "faketime": ["faketime"],
    "fuse": ["bindfs", "/dev/fuse"],
    "journald": ["journalctl", os.environ.get("INSITU_JOURNALD", "/lib/systemd/systemd-journald")],
    "logrotate": ["logrotate"],
    "nftables": ["nft"],
    "nginx": ["nginx"],
    "old-binary": [os.environ.get("INSITU_OLD_BINARY", "$INSITU_OLD_BINARY")],
    "previous-binary": [os.environ.get("INSITU_PREVIOUS_BINARY", "$INSITU_PREVIOUS_BINARY")],
    "tun": ["cc", "nsenter", "/dev/net/tun"],
    "xz": ["xz"],
}
VARIATIONS = ("", "race", "memory", "latency")


class Outcome(Enum):
    CORRECT = "the behaviour is correct"
    BUG = "the bug shows"
    SETUP_FAILED = "the set-up failed"


@dataclass(frozen=True)
class Script:
    """README.md describes the settings, which a script states in comments such as `# needs: root, fuse`."""

    arguments: list[str]
    needs: list[str]
    varies: str
    seconds: int
    has_default_stall_timeout: bool


def read_script(name: str) -> Script:
    """`name` is an element of `Bug.scripts`."""
    if name.startswith("cases/"):
        arguments = [str(SUITE_DIRECTORY / "scripts/inputs/run_case.py"), str(SUITE_DIRECTORY / name)]
    else:
        file_name, *flags = name.split()
        arguments = [str(SUITE_DIRECTORY / "scripts" / file_name), *flags]
    text = Path(arguments[0]).read_text()
    settings = dict(re.findall(r"(?m)^# (needs|varies|seconds|stall timeout): (.+)$", text))
    if settings.get("varies", "") not in VARIATIONS:
        raise ValueError(f"{name}: `varies` must be one of {VARIATIONS}")
    return Script(
        arguments=arguments,
        needs=re.findall(r"[\w-]+", settings.get("needs", "")),
        varies=settings.get("varies", ""),
        seconds=int(settings.get("seconds", "0")),
        has_default_stall_timeout=settings.get("stall timeout") == "default",
    )


@cache
def can_create_namespaces() -> bool:
    try:
        return subprocess.run([*NAMESPACE_COMMAND, "true"], capture_output=True).returncode == 0
    except FileNotFoundError:
        return False


def has_prerequisite(name: str) -> bool:
    if name == "root":
        return can_create_namespaces()
    if name == "full-size":
        # Each of these scripts writes up to 8 GB, so they do not run in parallel.
        return "INSITU_TEST_FULL_SIZE" in os.environ and "PYTEST_XDIST_WORKER" not in os.environ
    return all(shutil.which(path) or Path(path).exists() for path in PREREQUISITE_PATHS[name])


def run_script(script: Script, extra_arguments: list[str]) -> tuple[Outcome, str]:
    """Returns the outcome and the script's output."""
    prefix = NAMESPACE_COMMAND if can_create_namespaces() else []
    environment = {name: value for name, value in os.environ.items() if name != "INSITU_STALL_TIMEOUT"}
    if not script.has_default_stall_timeout:
        environment["INSITU_STALL_TIMEOUT"] = STALL_TIMEOUT
    with (
        tempfile.TemporaryDirectory(prefix="insitu-", ignore_cleanup_errors=True) as directory,
        tempfile.TemporaryFile("w+", errors="replace") as output_file,
    ):
        # Some scripts run an agent as another user.
        os.chmod(directory, 0o1777)
        process = subprocess.Popen(
            [*prefix, sys.executable, "-B", *script.arguments, *extra_arguments],
            stdin=subprocess.DEVNULL,
            stdout=output_file,
            stderr=output_file,
            cwd=directory,
            env={**environment, "TMPDIR": directory, "XDG_STATE_HOME": f"{directory}/client-state"},
            start_new_session=True,
            # A shell's background job ignores SIGINT, and the clients would inherit that.
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),  # noqa: PLW1509
        )
        try:
            exit_code = process.wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            exit_code = None
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        output_file.seek(0)
        output = output_file.read().strip()
    if exit_code is None:
        return Outcome.SETUP_FAILED, f"{output}\nno exit within {TIMEOUT_SECONDS} s"
    # Python also exits with 1 on an uncaught exception, whose traceback starts at the module.
    if exit_code == 1 and not re.search(r'(?m)^  File ".*", line \d+, in <module>$', output):
        return Outcome.BUG, output
    return Outcome.CORRECT if exit_code == 0 else Outcome.SETUP_FAILED, output
