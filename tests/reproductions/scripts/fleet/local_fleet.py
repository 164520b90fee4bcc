"""Runs `insitu local` on logs in a temporary directory."""

import json
import os
import subprocess
import sys
import tempfile
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

BINARY = os.environ["INSITU_BINARY"]
IS_CONTROL = "--control" in sys.argv


def generate_logs(root: Path, *options: str) -> int:
    """Returns the size of the logs in bytes."""
    subprocess.run(
        [BINARY, "generate", "--logs", root / "logs", "--variant", "realistic,proxy", *options],
        check=True,
        capture_output=True,
    )
    return sum(path.stat().st_size for path in (root / "logs").rglob("*") if path.is_file())


@contextmanager
def start_fleet(root: Path) -> Iterator[None]:
    command = [BINARY, "local", "--logs", root / "logs", "--state", root / "state"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        try:
            assert process.stdout and any(line.startswith(b"ready") for line in process.stdout), (
                "insitu local did not start"
            )
            run_query(root, "status", "--wait-indexed")
            yield
        finally:
            process.terminate()


def run_query(root: Path, *arguments: str) -> list[dict]:
    """Returns the NDJSON records. The last is the summary."""
    command = [BINARY, *arguments, "-o", "ndjson", "--config", root / "state/client.toml"]
    return [json.loads(line) for line in subprocess.run(command, capture_output=True, timeout=300).stdout.splitlines()]


def run_reproduction(reproduce: Callable[[Path], tuple[bool, str]]) -> None:
    try:
        with tempfile.TemporaryDirectory(prefix="insitu-fleet-", dir=os.environ.get("SCRATCH_DIRECTORY")) as root:
            is_right, observation = reproduce(Path(root))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(observation)
    sys.exit(0 if is_right else 1)
