"""Writes the last section of the repository's README.md from bugs/AREA.toml."""

from string import ascii_lowercase

from bug_list import REPOSITORY_DIRECTORY, Bug, read_bugs

HEADING = "## Known issues\n"
INTRODUCTION = """
One line for each open bug, worst first. It ends with a test that is expected to fail:
`tests/reproductions/run -k NUMBER` runs a script or a case, and `cargo test NAME` a `known_issue_…` test.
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


def format_bug(bug: Bug) -> str:
    """The line has no link to the test, since the package has the README without the tests."""
    test_names = [*bug.scripts, *bug.tests]
    test = f"`{test_names[0]}`" if test_names else f"*No test: {bug.untested}.*"
    return f"- **{bug.number}** ({bug.area}): {bug.title}. {test}\n"


def format_section(bugs: list[Bug]) -> str:
    section = HEADING + INTRODUCTION
    for (state, priority), heading in GROUP_HEADINGS.items():
        group = [bug for bug in bugs if bug.state == state and priority in (None, bug.priority)]
        if group:
            group.sort(key=lambda bug: (bug.priority, bug.area, int(bug.number.rstrip(ascii_lowercase))))
            section += f"\n### {heading}\n\n" + "".join(format_bug(bug) for bug in group)
    return section


def write_readme() -> None:
    path = REPOSITORY_DIRECTORY / "README.md"
    path.write_text(path.read_text().partition(HEADING)[0].rstrip() + "\n\n" + format_section(read_bugs()))


if __name__ == "__main__":
    write_readme()
