"""Reads the bugs from bugs/AREA.toml."""

import re
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

SUITE_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY_DIRECTORY = SUITE_DIRECTORY.parent.parent
# `assumption`: open, and no fix is possible by an assumption of docs/promises.md.
STATES = ("open", "assumption", "fixed")
PRIORITIES = (1, 2, 3)


@dataclass(frozen=True)
class Bug:
    # A letter follows it if a part of the bug has a line of its own.
    number: str
    area: str
    state: str
    priority: int
    title: str
    # Each is a script below scripts/ with its arguments, or a directory of cases/. They fail until the bug is fixed.
    scripts: list[str] = field(default_factory=list)
    # The scripts that already pass, if the bug is fixed in part.
    fixed_scripts: list[str] = field(default_factory=list)
    # The names of expected-to-fail tests in crates/.
    tests: list[str] = field(default_factory=list)
    # Why an open bug has neither a script nor a test.
    untested: str = ""

    def __post_init__(self) -> None:
        if self.state not in STATES or self.priority not in PRIORITIES:
            raise ValueError(f"bug {self.number}: state={self.state!r} or priority={self.priority!r} is invalid")

    @property
    def is_open(self) -> bool:
        return self.state != "fixed"


def read_bugs() -> list[Bug]:
    """Returns the bugs of all areas, in the order of their files."""
    return [
        Bug(number=number, area=path.stem, **values)
        for path in sorted((SUITE_DIRECTORY / "bugs").glob("*.toml"))
        for number, values in tomllib.loads(path.read_text()).items()
    ]


def find_expected_failures() -> set[str]:
    """Returns the names of the Rust tests `known_issue_…` and the JavaScript tests `known issue…`."""
    crates = REPOSITORY_DIRECTORY / "crates"
    paths = [*crates.glob("*/src/**/*.rs"), *crates.glob("*/tests/**/*.rs"), *crates.glob("*/tests/**/*.js")]
    return {
        match[1] or match[2]
        for path in paths
        for match in re.finditer(r'fn (known_issue_\w+)|"(known issue[^"]*)"', path.read_text())
    }
