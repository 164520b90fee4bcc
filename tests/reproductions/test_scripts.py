"""Runs each bug's scripts. Those of an open bug must show it, and those of a fixed bug must pass."""

import os

import pytest

from bug_list import read_bugs
from script_runner import Outcome, has_prerequisite, read_script, run_script


def list_parameters():
    """Returns the longest scripts first, so that the workers end at about the same time."""
    parameters = [
        pytest.param(bug, read_script(name), bug.is_open and name in bug.scripts, id=f"{bug.number}-{name}")
        for bug in read_bugs()
        for name in [*bug.scripts, *bug.fixed_scripts]
    ]
    parameters.sort(key=lambda parameter: -parameter.values[1].seconds)
    # pytest-xdist starts each worker with two consecutive tests, of which only one should be long.
    for worker_index in range(min(int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "0")), len(parameters) // 2)):
        parameters.insert(2 * worker_index + 1, parameters.pop())
    return parameters


def skip_without_prerequisites(script):
    expected_skips = os.environ.get("INSITU_EXPECTED_SKIPS")
    for name in script.needs:
        if not has_prerequisite(name):
            if expected_skips is not None and name not in expected_skips.split(","):
                pytest.fail(f"INSITU_EXPECTED_SKIPS={expected_skips} does not allow a skip for {name}", pytrace=False)
            pytest.skip(f"skipped for {name}, which is absent")


def list_accepted_outcomes(script, is_open):
    if not script.varies:
        return [Outcome.BUG if is_open else Outcome.CORRECT]
    if is_open or script.varies == "latency":
        return list(Outcome)
    return [Outcome.CORRECT, Outcome.SETUP_FAILED]


@pytest.mark.parametrize(("bug", "script", "is_open"), list_parameters())
def test_bug(bug, script, is_open, request, record_property):
    skip_without_prerequisites(script)
    is_control = request.config.getoption("--control")
    if is_control and script.arguments[0].endswith("run_case.py"):
        pytest.skip("a case has no control")
    outcome, output = run_script(script, ["--control"] * is_control)
    print(output)
    if script.varies:
        record_property("varying_outcome", f"{outcome.value}: {output.rpartition(chr(10))[2][:200]}")
    if outcome not in ([Outcome.CORRECT] if is_control else list_accepted_outcomes(script, is_open)):
        hint = f'. If it is fixed, set state = "fixed" in bugs/{bug.area}.toml' * (outcome is Outcome.CORRECT)
        pytest.fail(f"bug {bug.number} has state={bug.state!r}, but {outcome.value}{hint}", pytrace=False)
    if outcome is Outcome.BUG:
        pytest.xfail(bug.title)
    if outcome is Outcome.SETUP_FAILED:
        pytest.skip(f"bug {bug.number}: {outcome.value}, and it depends on timing")
