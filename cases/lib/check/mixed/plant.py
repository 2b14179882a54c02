"""Shows that the checker can fail."""
import copy
from collections.abc import Callable, Iterator

from check.mixed.judge import Judge
from check.mixed.record import NEVER, Row, instant


def plant(record: list[Row]) -> int:
    """Plants one fault at a time, and checks that the kind for it is counted more often than before."""
    before = Judge(record)
    steady = lambda life: life.working and not life.changed and life.joined < before.began
    plain = [
        m
        for m in before.messages.values()
        if m.request["how"] == "send"
        and not m.life
        and not m.cancelled
        and m.erased == NEVER
        and steady(m.sender)
        and m.to != m.sender.person
        and before.devices[m.to]
        and all(steady(o) and m.tag in o.got and not o.got[m.tag][0].marks and not before.wipes[o.folder, m.sender.person] for o in before.devices[m.to])
    ]
    m = next(
        m
        for m in plain
        if len(before.devices[m.to]) > 1 and len(before.devices[m.sender.person]) > 1 and not any(before.wipes[o.folder, m.to] for o in before.devices[m.sender.person])
    )
    life, sibling = before.devices[m.to][1], next(o for o in before.devices[m.sender.person] if o is not m.sender and steady(o))
    earlier, later = next((a, b) for a in plain for b in plain if a.sender is b.sender and a.to == b.to and a.pos < b.pos)

    def rows(r: list[Row], folder: str | None = None) -> Iterator[Row]:
        for e in [e for e in r if folder in (None, e.get("life"))]:
            yield from [e["it"]] if e["k"] in ("read", "shown", "incoming") else e["inbox"] + [row for row in e["shown"] if row["box"] == "incoming"] if e[
                "k"
            ] == "final" else []

    def drop(r: list[Row], folder: str | None) -> None:
        for row in [row for row in rows(r, folder) if row.get("id") == m.id]:
            row.update(id="0", tag="other")

    def swap(r: list[Row]) -> None:
        them = before.devices[earlier.to][0]
        a, b = them.got[earlier.tag][0].pos, them.got[later.tag][0].pos
        for row in rows(r, them.folder):
            row["pos"] = {a: b, b: a}.get(row.get("pos", 0), row.get("pos"))

    def first(r: list[Row], kind: str, holds: Callable[[Row], object] = lambda e: True) -> Row:
        return next(e for e in r if e["k"] == kind and holds(e))

    def read(r: list[Row], folder: str, **changes: object) -> None:
        r.append({"k": "read", "t": m.stored + 1, "life": folder, "it": life.got[m.tag][0].row | changes})

    def table(r: list[Row], state: str, holds: Callable[[Row], bool]) -> None:
        start = first(r, "call_start", lambda e: e["code"] == 200 and before.lives[e["life"]].working)
        people = next(c for c in first(r, "final", lambda e: e["life"] == start["life"])["calls"] if c["id"] == start["id"])["people"]
        next(row for row in people.values() if holds(row))["state"] = state

    def back(r: list[Row]) -> None:
        e = first(r, "final", lambda e: e["life"] == m.sender.folder)
        next(row for row in e["outbox"] if row["pos"] == m.pos)["state"] = "queued"

    def keep(r: list[Row]) -> None:
        e = first(r, "delete", lambda e: e["box"] == "inbox" and e["code"] in (200, 204) and before.lives[e["life"]].final)
        first(r, "final", lambda f: f["life"] == e["life"])["shown"].append(before.lives[e["life"]].at[e["pos"]].row | {"box": "incoming"})

    timed = next(
        a
        for o in before.lives.values()
        if steady(o)
        for got in o.got.values()
        for a in got
        if "expires" in a.row
        and not a.row.get("attachments")
        and instant(a.row["expires"]) - before.epoch < o.final["t0"] - 10
        and getattr(before.messages.get((a.tag, o.person)), "life", 0)
    )
    hidden = next(
        a
        for o in before.lives.values()
        if steady(o)
        for got in o.got.values()
        for a in got
        if not a.in_inbox
        and "to" not in a.row
        and before.may_hold(o, a.row["from"], a.came) == {"block"}
        and any(row["pos"] == a.pos and row["box"] == "incoming" for row in o.final["shown"])
    )
    unblocked = next(a for got in life.got.values() for a in got if "to" not in a.row and not a.marks and not before.choices(life, a.row["from"]))

    def mark_late(r: list[Row]) -> None:
        """Nothing can have overtaken a device's first message."""
        a = next(a for o in before.lives.values() if steady(o) and o.got and (a := o.at[min(o.at)]).tag and steady(before.lives[before.requests[a.tag]["life"]]))
        r.append({"k": "shown", "t": a.first, "life": a.life.folder, "it": a.row | {"late": True}})

    def hide(r: list[Row]) -> None:
        r.append({"k": "shown", "t": unblocked.first, "life": life.folder, "it": (row := unblocked.row | {"pos": 10**6, "box": "incoming"})})
        first(r, "final", lambda e: e["life"] == life.folder)["shown"].append(row)

    def undo(r: list[Row]) -> None:
        t = before.of["end"][0]["t"] - 30
        r.append({"k": "block", "t0": t, "t": t, "life": hidden.life.folder, "other": hidden.row["from"], "verb": "accept", "code": 200})

    faults: dict[str, Callable[[list[Row]], object]] = {
        "a device lacks a message that another of hers has": lambda r: drop(r, life.folder),
        "a message reached none of her devices": lambda r: drop(r, None),
        "delivered, and no device of hers has it": lambda r: drop(r, None),
        "her own message does not show on her other device": lambda r: drop(r, sibling.folder),
        "her own message is in her inbox": lambda r: r.append({"k": "read", "t": m.stored + 1, "life": sibling.folder, "it": sibling.got[m.tag][0].row}),
        "a message came twice": lambda r: read(r, life.folder, pos=10**6),
        "a message reached somebody else": lambda r: read(r, next(o.folder for o in before.lives.values() if o.person not in (m.to, m.sender.person)), pos=10**6),
        "a message was altered": lambda r: [row.update(sha="0") for row in rows(r, life.folder) if row.get("id") == m.id],
        "a sender's messages changed places, unmarked": swap,
        "a cancelled message arrived": lambda r: r.append({"k": "cancel", "t": m.stored, "t0": m.stored, "life": m.sender.folder, "pos": m.pos, "code": 200}),
        "a file was altered": lambda r: first(r, "file", lambda e: e["code"] == 200).update(sha="0"),
        "a state went back": back,
        "a message still waits after the rest": back,
        "a deleted message is still there": keep,
        "a timed message outlived its timer": lambda r: first(r, "final", lambda e: e["life"] == timed.life.folder)["shown"].append(timed.row | {"box": "incoming"}),
        "a timed message arrived with no timer": lambda r: [row.pop("expires", None) for row in rows(r, timed.life.folder) if row.get("pos") == timed.pos],
        "a message expired early": lambda r: r.append({"k": "expired", "t": timed.came + 5, "life": timed.life.folder, "it": {"box": "inbox", "pos": timed.pos}}),
        "blocked mail is in the inbox": lambda r: r.append({"k": "incoming", "t": hidden.came, "life": hidden.life.folder, "it": {"pos": hidden.pos, "id": hidden.id}}),
        "mail that is not blocked stays out of the inbox": hide,
        "mail stays out of the inbox after its block was undone": undo,
        "a mark of disorder between devices that never changed": mark_late,
        "known K27: her two devices' messages changed places": lambda r: [row.pop("late", None) for row in rows(r)],
        "a roster went back": lambda r: r.append({"k": "status", "t": before.of["end"][0]["t"], "life": life.folder, "version": 0}),
        "a roster took over 60 s": lambda r: r.append({"k": "roster", "t": before.of["end"][0]["t"] - 65, "version": 999}),
        "a revoked device got new mail": lambda r: r.append({"k": "revoked", "t": m.asked - 10, "life": life.folder, "code": 0}),
        "a row is not reached after the rest": lambda r: table(r, "not_reached", lambda row: row["state"] == "safe"),
        "dispatchers' tables differ after the rest": lambda r: table(r, "seen", lambda row: row["state"] == "safe"),
        "a row is safe with no ground": lambda r: next(
            row for e in r if e["k"] == "call" and e["people"] for row in e["people"].values() if row["state"] == "not_reached"
        ).update(state="safe"),
        "an open call for help is not open at a desk": lambda r: r.append(
            {"k": "help_step", "step": "call", "t": before.of["end"][0]["t"], "life": before.of["born"][12]["life"], "tag": "h0", "code": 200}
        ),
    }
    missed = []
    for kind, fault in faults.items():
        fault(changed := copy.deepcopy(record))
        seen = len(Judge(changed).broken.get(kind, [])) > len(before.broken.get(kind, []))
        print("seen  " if seen else "MISSED", kind)
        missed += [kind] * (not seen)
    print(f"{len(faults) - len(missed)} of {len(faults)} planted faults were seen")
    return int(bool(missed))
