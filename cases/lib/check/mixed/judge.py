"""Applies every rule to a record. It excuses nothing: a violation that the project has listed is still one, but its kind starts with "known"."""
from check.mixed.calls import Calls
from check.mixed.erasing import Erasing
from check.mixed.mail import Mail
from check.mixed.network import Network
from check.mixed.record import Row


class Judge(Network, Mail, Erasing, Calls):
    def __init__(self, record: list[Row]) -> None:
        super().__init__(record)
        self.find_released()
        for rule in (
            self.programs,
            self.rosters,
            self.contents,
            self.arrival,
            self.repeats,
            self.order,
            self.states,
            self.files,
            self.deletions,
            self.timers,
            self.lives_of_texts,
            self.expiries,
            self.timers_at_rest,
            self.blocks,
            self.roll_calls,
            self.calls_for_help,
            self.staff,
            self.teams,
            self.searches,
            self.refusals,
        ):
            rule()

    def show(self, cases: int) -> int:
        for kind, found in sorted(self.broken.items()):
            print(f"{len(found):4}  {kind}", *[f"\n        {case[:700]}" for case in found[: cases * (not kind.startswith("known") or cases > 2)]])
        new = sum(len(found) for kind, found in self.broken.items() if not kind.startswith("known"))
        print(", ".join(f"{n} {what}" for what, n in self.counts.items()))
        print(f"violations: {new} of new kinds, {sum(map(len, self.broken.values())) - new} of known kinds")
        return int(bool(self.broken) or not self.counts["arrivals"])
