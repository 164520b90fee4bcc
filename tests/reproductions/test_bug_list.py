"""bugs/AREA.toml agrees with the scripts and with the expected-to-fail tests of the crates."""

from collections import Counter

from bug_list import REPOSITORY_DIRECTORY, SUITE_DIRECTORY, find_expected_failures, read_bugs
from known_issues import format_section

BUGS = read_bugs()


def test_numbers_are_unique():
    assert [number for number, count in Counter(bug.number for bug in BUGS).items() if count > 1] == []


def test_each_open_bug_has_a_test_or_a_reason():
    assert [bug.number for bug in BUGS if bug.is_open and bool(bug.scripts or bug.tests) == bool(bug.untested)] == []


def test_expected_failures_are_those_of_the_open_bugs():
    assert {name for bug in BUGS if bug.is_open for name in bug.tests} == find_expected_failures()


def test_each_script_and_case_belongs_to_a_bug():
    """A script's docstring starts with its bug's number, and that of a shared module does not."""
    directory = SUITE_DIRECTORY / "scripts"
    scripts = {str(path.relative_to(directory)) for path in directory.glob("*/*.py") if path.read_text()[3].isdigit()}
    cases = {f"cases/{path.name}" for path in (SUITE_DIRECTORY / "cases").iterdir()}
    assert {name.split()[0] for bug in BUGS for name in [*bug.scripts, *bug.fixed_scripts]} >= scripts | cases


def test_readme_ends_with_the_open_bugs():
    is_current = (REPOSITORY_DIRECTORY / "README.md").read_text().endswith(format_section(BUGS))
    assert is_current, "README.md is outdated: run python3 tests/reproductions/known_issues.py"
