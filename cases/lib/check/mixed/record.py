"""Reads a record of rig/mixed.py. A *life* is one folder of a device, from its joining or restore to its end. Times are the rig's seconds."""
from __future__ import annotations

import datetime
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Any

Row = dict[str, Any]  # an entry of the record, or an object that a device gave
Key = str | tuple[str, str]  # a request's tag; for her own message to a list, with the name that it went to

MARKS = ("late", "order_unknown", "may_repeat")
NEVER = float("inf")


def person(name: str) -> str:
    return name.split("--")[0]


def seconds(text: str | None) -> float:
    """Of a duration such as 1h0m0s."""
    total, number = 0.0, ""
    for c in text or "":
        total, number = (total + float(number) * {"h": 3600, "m": 60, "s": 1}[c], "") if c in "hms" else (total, number + c)
    return total


def instant(text: str) -> float:
    return datetime.datetime.fromisoformat(text[:19] + "+00:00").timestamp() + float("0" + text[19:-1])


@dataclass(eq=False)
class Life:
    folder: str
    name: str
    person: str
    kind: str
    born: float
    invited: float
    parent: str  # the folder that it replaces or is a restore of
    backup: list[float]  # when that backup was begun and finished
    joined: float = 0  # when its key did
    ended: float = NEVER
    revoked: float = NEVER
    final: Row = field(default_factory=dict)  # its last listing, if it ran to the end
    working: bool = False  # it ran to the end, unrevoked
    changed: bool = False  # an earlier folder had its name
    got: dict[Key, list[Arrival]] = field(default_factory=dict)
    at: dict[int, Arrival] = field(default_factory=dict)


@dataclass(eq=False)
class Message:
    """One request's share for one person."""

    tag: str
    to: str
    request: Row
    sender: Life
    pos: int
    id: str
    asked: float
    stored: float
    life: float  # its timer, or zero
    states: list[tuple[float, float, Row]] = field(default_factory=list)  # what its sender showed, and between which times
    seen: set[str | None] = field(default_factory=set)  # the states among those
    copies: dict[str, Row] = field(default_factory=dict)  # the last word on each device's
    saved: float = NEVER  # when a wait for that could end
    erased: float = NEVER
    cancelled: str | None = None  # "yes" or "perhaps"


@dataclass(eq=False)
class Arrival:
    """One position of an inbox."""

    pos: int
    id: str
    life: Life
    first: float  # when the rig first saw it
    row: Row = field(default_factory=dict)  # all that was ever said of it
    rows: list[tuple[float, Row]] = field(default_factory=list)
    in_inbox: bool = False  # and not only in its conversation
    tag: str = ""
    marks: list[str] = field(default_factory=list)
    came: float = 0
    inherited: bool = False  # from a backup
    released: bool = False  # a block had kept it out, so it got this position when that ended


class Record:
    def __init__(self, record: list[Row]) -> None:
        self.of: dict[str, list[Row]] = defaultdict(list)
        self.broken: dict[str, list[str]] = defaultdict(list)
        self.counts: Counter[str] = Counter()
        self.lives: dict[str, Life] = {}
        self.devices: dict[str, list[Life]] = defaultdict(list)
        self.requests: dict[str, Row] = {}
        self.messages: dict[tuple[str, str], Message] = {}
        self.by_pos: dict[tuple[str, int], Message] = {}
        self.tag_of: dict[str, str] = {}
        self.unsure: set[str] = set()  # the requests whose answer broke off
        self.wipes: dict[tuple[str, str], list[Row]] = defaultdict(list)  # the deletions of whole conversations
        for e in record:
            self.of[e["k"]].append(e)
        self.epoch: float = self.of["end"][0]["wall"] - self.of["end"][0]["t"]
        self.began: float = self.of["loading"][0]["t"]
        self.read_lives()
        self.read_messages()
        self.read_arrivals()

    def bad(self, kind: str, *words: object) -> None:
        self.broken[kind].append(" ".join(map(str, words)))

    def read_lives(self) -> None:
        for e in self.of["born"]:
            self.lives[e["life"]] = Life(
                folder=e["life"],
                name=e["name"],
                person=person(e["name"]),
                kind=e["kind"],
                born=e["t"],
                invited=e.get("invited", e["t"]),
                parent=e.get("parent", ""),
                backup=e.get("backup", []),
            )
        for e in self.of["buried"]:
            self.lives[e["life"]].ended = e["t"]
        for e in self.of["final"]:
            self.lives[e["life"]].final = e
        for e in self.of["fault"]:
            for life in self.lives.values():
                if e["what"] == "revoke" and e["who"] == life.folder or e["what"] == "leaver" and e["who"] == life.person:
                    life.revoked = min(life.revoked, e["t"])
        for life in self.lives.values():
            life.joined = self.lives[life.parent].joined if life.kind == "restored" else life.born
            life.working = bool(life.final) and life.revoked == NEVER
            life.changed = life.kind in ("restored", "replacement") or any(o.name == life.name and o.born < life.born for o in self.lives.values())
        for life in self.lives.values():
            self.devices[life.person].append(life)

    def line(self, life: Life) -> list[Life]:
        """A life and those that it was restored from, the latest first."""
        return [life] + (self.line(self.lives[life.parent]) if life.kind == "restored" else [])

    def heir(self, life: Life) -> Life:
        return next((self.heir(o) for o in self.lives.values() if o.kind == "restored" and o.parent == life.folder), life)

    def read_messages(self) -> None:
        self.requests = {e["tag"]: e for e in self.of["request"]}
        for e in self.of["answer"]:
            r, stored = self.requests[e["tag"]], [line for line in e["lines"] if "pos" in line]
            if e["other"]:
                if stored:
                    self.bad("an id was taken for another text", e["tag"], stored[0])
                continue
            if not e["code"] or any(line.get("code") in ("stopped", "cancelled", "abandoned", "unwritten") for line in e["lines"]):
                self.unsure.add(e["tag"])
            if e["code"] == 500 or any(line.get("code") == "failed" for line in e["lines"]):
                self.bad("a send failed with no stated cause", e["tag"], e["lines"][-1:])
            for line in stored:
                stored_as = self.messages.setdefault(
                    (e["tag"], line["to"]),
                    Message(
                        tag=e["tag"],
                        to=line["to"],
                        request=r,
                        sender=self.lives[r["life"]],
                        pos=line["pos"],
                        id=line["id"],
                        asked=r["t"],
                        stored=e["t"],
                        life=seconds(line.get("expires_in")),
                    ),
                )
                if stored_as.pos != line["pos"]:
                    self.bad("a repeat under an id was stored again", e["tag"], line)
                stored_as.states.append((e["t0"], e["t"], line))
                self.by_pos[r["life"], line["pos"]], self.tag_of[line["id"]] = stored_as, e["tag"]
        news = [(e["life"], e["t0"], e["t"], e["it"]) for e in self.of["outgoing"]] + [(e["life"], e["t0"], e["t"], row) for e in self.of["listed"] for row in e["rows"]]
        news += [(e["life"], e["t0"], e["t"], row) for e in self.of["final"] for row in e["outbox"]] + [
            (e["life"], e["t"], e["t"], row) for e in self.of["outbox"] for row in e["rows"]
        ]
        for folder, t0, t, row in news:
            if (m := self.by_pos.get((folder, row["pos"]))) and m.id == row["id"]:
                m.states.append((t0, t, row))
        for e in self.of["cancel"]:
            if m := self.by_pos.get((e["life"], e["pos"])):
                m.cancelled = "yes" if e["code"] == 200 else m.cancelled or ("perhaps" if not e["code"] or e["code"] == 503 else None)
                self.counts["cancels"] += e["code"] == 200
        for e in self.of["delete"]:
            self.counts["deletions"] += e["code"] in (200, 204)
            if e["box"] == "outbox" and (m := self.by_pos.get((e["life"], e["pos"]))):
                m.erased = min(m.erased, e["t0"])
            elif e["box"] == "conversation":
                self.wipes[e["life"], e["other"]].append(e)
        for m in self.messages.values():
            m.states.sort(key=lambda s: s[1])
            m.seen = {row.get("state") for _, _, row in m.states}
            m.saved = next((t for _, t, row in m.states if row.get("state") in ("saved", "delivered") and not row.get("unsaved")), NEVER)
            m.erased = min([m.erased] + [e["t0"] for e in self.wipes[m.sender.folder, m.to] if e["t"] > m.asked] + [t for _, t, row in m.states if row.get("erased")])
            m.copies = {c["device"]: c for _, _, row in m.states for c in row.get("copies", [])}
            m.cancelled = "yes" if m.cancelled == "perhaps" and "cancelled" in m.seen else m.cancelled
        self.counts["messages"], self.counts["faults"] = len(self.messages), sum(e["what"] not in ("over", "ending", "sleep") for e in self.of["fault"])

    def read_arrivals(self) -> None:
        sights = [(e["t"], e["life"], e["it"], e["k"] != "shown") for k in ("read", "shown", "incoming") for e in self.of[k]]
        sights += [(e["t"], e["life"], row, True) for e in self.of["inbox"] for row in e["rows"]] + [
            (e["t"], e["life"], row, True) for e in self.of["born"] for row in e.get("inbox", [])
        ]
        for e in self.of["final"]:
            sights += [(e["t"], e["life"], row, True) for row in e["inbox"]] + [(e["t"], e["life"], row, False) for row in e["shown"] if row["box"] == "incoming"]
        self.tag_of |= {row["id"]: row["tag"] for _, _, row, _ in sights if row.get("tag") in self.requests}
        for t, folder, row, in_inbox in sorted(sights, key=lambda s: s[0]):
            if "pos" not in row:
                continue
            life = self.lives[folder]
            a = life.at.setdefault(row["pos"], Arrival(row["pos"], row["id"], life, t))
            if a.id != row["id"]:
                self.bad("a position changed its message", folder, row["pos"])
            a.row, a.in_inbox = a.row | row, a.in_inbox or in_inbox
            a.rows.append((t, row))
        for life in self.lives.values():
            for a in sorted(life.at.values(), key=lambda a: a.pos):
                a.tag, a.marks = str(a.row.get("tag") or self.tag_of.get(a.id, "")), [mark for mark in MARKS if a.row.get(mark)]
                a.came = instant(a.row["received"]) - self.epoch if "received" in a.row else a.first
                a.inherited = life.kind == "restored" and a.came < life.backup[1]
                if a.tag in self.requests:
                    key: Key = (a.tag, a.row["to"]) if "to" in a.row and self.requests[a.tag]["how"] == "alert" else a.tag  # her own list shows in each conversation
                    life.got.setdefault(key, []).append(a)
                    self.counts["arrivals"] += not a.inherited

    def choices(self, life: Life, other: str) -> list[Row]:
        """The blocks and acceptances of a person that its user may have made, on any of her devices."""
        return [e for e in self.of["block"] if self.lives[e["life"]].person == life.person and e["other"] == other and e["code"] in (0, 200, 503)]

    def revocation(self, life: Life) -> float:
        """When the operator was told that it was done."""
        return min(
            [e["t"] for e in self.of["revoked"] if e["life"] == life.folder and not e["code"]]
            + [e["t"] for e in self.of["sync"] if not e["code"] and e["staff"].get(life.person, {}).get("status", "active") != "active"]
            + [NEVER]
        )
