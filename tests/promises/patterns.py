"""The patterns of the load, each with an evaluation that shares no code with the product."""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass

from history import NEVER, Event


@dataclass(frozen=True)
class Pattern:
    """Distinct events of the kinds `steps`, in that order if `is_ordered`, and no event of the kind `absent`."""

    steps: tuple[str, ...]
    is_ordered: bool = False
    within: int = NEVER
    absent: str | None = None

    def has_steps(self, events: Sequence[Event], skew: int) -> bool:
        """Whether `events` match if each difference of two times may be off by `skew`."""
        for choice in itertools.product(*([it for it in events if it.kind == kind] for kind in self.steps)):
            times = [event.time for event in choice]
            is_distinct = len({event.index for event in choice}) == len(choice)
            is_ordered = all(left <= right + skew for left, right in itertools.pairwise(times))
            if is_distinct and (is_ordered or not self.is_ordered) and times[-1] - times[0] <= self.within + skew:
                return True
        return False

    def has_refutation(self, events: Sequence[Event]) -> bool:
        return any(event.kind == self.absent for event in events)

    def get_match_time(self, events: Sequence[Event]) -> int:
        return max((event.time for event in events if event.kind in self.steps), default=0)


PATTERNS = {
    "{started} and {failed}": Pattern(("started", "failed")),
    "{retrying} times 2": Pattern(("retrying", "retrying")),
    "{failed} then {retrying}": Pattern(("failed", "retrying"), is_ordered=True),
    "{started} then {failed} within 300ms": Pattern(("started", "failed"), is_ordered=True, within=300_000),
    "({retrying} times 2 within 2s) then {failed}": Pattern(("retrying", "retrying", "failed"), is_ordered=True),
    "{started} and not {charged}": Pattern(("started",), absent="charged"),
    "({started} then {retrying}) and not {failed}": Pattern(("started", "retrying"), is_ordered=True, absent="failed"),
}
