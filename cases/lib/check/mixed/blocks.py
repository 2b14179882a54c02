"""Blocked mail stays out of the inbox until the block is undone, and no other mail does. A person's devices share her blocks."""
from check.mixed.record import NEVER, Arrival, Life, Record, Row

AT_ONCE = 0.5  # a message that comes within this of a choice may be judged either way


class Blocks(Record):
    def knows(self, life: Life, choice: Row, t: float) -> bool:
        """A device has her other's choice once it shows something that she wrote there afterwards, since the news went first."""
        if choice["code"] != 200 or choice["life"] == life.folder:
            return choice["code"] == 200 and choice["t"] < t
        if life.changed or life.joined > self.began or self.lives[choice["life"]].revoked < NEVER:
            return False
        sent = [self.requests[a.tag] for arrivals in life.got.values() for a in arrivals if a.came < t]
        return any(r["life"] == choice["life"] and r["t"] > choice["t"] for r in sent)

    def may_hold(self, life: Life, other: str, t: float) -> set[str]:
        """The last choice that a device is sure to know of, and any later one that it may know of."""
        made = sorted((e for e in self.choices(life, other) if e["t0"] < t + AT_ONCE), key=lambda e: e["t0"])
        if not (known := [e for e in made if self.knows(life, e, t - AT_ONCE)]):
            return {"accept"} | {e["verb"] for e in made}
        return self.since(known[-1], made)

    def since(self, choice: Row, made: list[Row]) -> set[str]:
        return {e["verb"] for e in made if (e["t0"] >= choice["t0"] if e["life"] == choice["life"] else e["t"] > choice["t0"] - AT_ONCE)}

    def is_spared(self, a: Arrival) -> bool:
        return a.rows[0][1].get("team_state") == "accepted" and not a.rows[0][1].get("unlisted")

    def was_undone(self, a: Arrival) -> bool:
        """Whether an acceptance may have reached its device between its coming and its entering the inbox."""
        entered = next(t for t, row in a.rows if "order" not in row or "box" not in row)
        made = [e for e in self.choices(a.life, a.row["from"]) if e["t0"] < entered]
        known = [e for e in made if e["verb"] == "block" and self.knows(a.life, e, a.came - AT_ONCE)]
        return "accept" in (self.since(max(known, key=lambda e: e["t0"]), made) if known else {e["verb"] for e in made})

    def from_others(self) -> list[Arrival]:
        return [a for life in self.lives.values() for arrivals in life.got.values() for a in arrivals if "to" not in a.row and not a.inherited]

    def find_released(self) -> None:
        for a in self.from_others():
            if a.in_inbox and {"late", "order_unknown"} & {*a.marks} and "block" in self.may_hold(a.life, a.row["from"], a.came):
                a.released = self.was_undone(a) or self.is_spared(a)

    def blocks(self) -> None:
        self.counts["blocks"] = sum(e["code"] == 200 for e in self.of["block"])
        for a in self.from_others():
            life, held = a.life, self.may_hold(a.life, a.row["from"], a.came)
            is_blocked = held == {"block"} and not self.is_spared(a)
            self.counts["blocked"] += is_blocked
            self.counts["released"] += a.released
            if is_blocked and a.in_inbox and not a.released:
                self.bad("blocked mail is in the inbox", a.tag, life.folder, a.row)
            if a.in_inbox or not any(row["pos"] == a.pos and row["box"] == "incoming" for row in life.final.get("shown", [])):
                continue
            if held == {"accept"} or self.is_spared(a):
                self.bad("mail that is not blocked stays out of the inbox", a.tag, life.folder, a.row)
            elif life.working and not self.may_end_blocked(life, a.row["from"]):
                self.bad("mail stays out of the inbox after its block was undone", a.tag, life.folder, a.row)

    def may_end_blocked(self, life: Life, other: str) -> bool:
        """At rest all her devices know of each choice that was made on one which still works."""
        made = self.choices(life, other)
        known = [e for e in made if e["code"] == 200 and self.lives[e["life"]].working]
        return "block" in (self.since(max(known, key=lambda e: e["t0"]), made) if known else {e["verb"] for e in made})
