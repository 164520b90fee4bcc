"""Writes the last section of the repository's README.md from bugs/AREA.toml."""

from pathlib import Path
from string import ascii_lowercase

from bug_list import REPOSITORY_DIRECTORY, SUITE_DIRECTORY, Bug, find_expected_failures, read_bugs

HEADING = "## Known issues\n"
INTRODUCTION = """
One line for each open bug, worst first. Its number links to a test that is expected to fail, which
[`tests/reproductions/run`](tests/reproductions/README.md) or `cargo test known_issue` runs.
"""
GROUP_HEADINGS = {
    (
        "open",
        1,
    ): "Priority 1: wrong or no answers, leaks and crashes in plain use or under an ordinary fault",
    ("open", 2): "Priority 2: the same from a rarer trigger, hangs, lost healthy nodes and other broken promises",
    ("open", 3): "Priority 3: the rest",
    (
        "assumption",
        None,
    ): "Cases of the [stated assumptions](docs/promises.md), which no node can detect",
}


def find_test_path(bug: Bug, test_paths: dict[str, Path]) -> Path | None:
    for name in bug.scripts:
        return SUITE_DIRECTORY / (name if name.startswith("cases/") else f"scripts/{name.split()[0]}")
    return next((test_paths[name] for name in bug.tests), None)


def format_bug(bug: Bug, test_paths: dict[str, Path]) -> str:
    path = find_test_path(bug, test_paths)
    if path is None:
        return f"- {bug.number} ({bug.area}): {bug.title}. *No test: {bug.untested}.*\n"
    return f"- [{bug.number}]({path.relative_to(REPOSITORY_DIRECTORY)}) ({bug.area}): {bug.title}.\n"


def format_section(bugs: list[Bug]) -> str:
    test_paths = find_expected_failures()
    section = HEADING + INTRODUCTION
    for (state, priority), heading in GROUP_HEADINGS.items():
        group = [bug for bug in bugs if bug.state == state and priority in (None, bug.priority)]
        if group:
            group.sort(key=lambda bug: (bug.priority, bug.area, int(bug.number.rstrip(ascii_lowercase))))
            section += f"\n### {heading}\n\n" + "".join(format_bug(bug, test_paths) for bug in group)
    return section


def write_readme() -> None:
    path = REPOSITORY_DIRECTORY / "README.md"
    path.write_text(path.read_text().partition(HEADING)[0].rstrip() + "\n\n" + format_section(read_bugs()))


if __name__ == "__main__":
    write_readme()
