"""Options, the binaries under test, and the report of the scripts whose outcome varies."""

import os
import shutil
import tempfile
from pathlib import Path

import pytest

from bug_list import REPOSITORY_DIRECTORY


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--control", action="store_true", help="leave each script's trigger out, and expect it to pass")


def pytest_configure(config: pytest.Config) -> None:
    """Copies the binaries to a directory that every user can read and that no build changes."""
    if hasattr(config, "workerinput"):
        return
    directory = Path(tempfile.mkdtemp(prefix="insitu-binaries-"))
    config.add_cleanup(lambda: shutil.rmtree(directory))
    directory.chmod(0o755)
    os.environ.setdefault("INSITU_BINARY", str(REPOSITORY_DIRECTORY / "target/debug/insitu"))
    for variable in ("INSITU_BINARY", "INSITU_OLD_BINARY", "INSITU_PREVIOUS_BINARY"):
        if variable in os.environ:
            if not Path(os.environ[variable]).is_file():
                raise pytest.UsageError(f"${variable} is {os.environ[variable]}, which does not exist")
            path = directory / variable.lower() / "insitu"
            path.parent.mkdir()
            shutil.copyfile(os.environ[variable], path)
            for copied_path in (path.parent, path):
                copied_path.chmod(0o755)
            os.environ[variable] = str(path)


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter) -> None:
    lines = [
        f"{report.head_line}: {value}"
        for reports in terminalreporter.stats.values()
        for report in reports
        if getattr(report, "when", None) == "call"
        for name, value in report.user_properties
        if name == "varying_outcome"
    ]
    if lines:
        terminalreporter.section("scripts whose outcome varies")
        terminalreporter.write_line("\n".join(sorted(lines)))
