"""A load in which people with several devices also set timers, delete, cancel, block, send files and long texts, report by radio, and are synced from an export.

Mixed(...).go() makes the record, and check/mixed judges it. Its machines and most faults are those of rig/people.py.
Each folder is watched in three ways: by its inbox, by its events, and by its conversations, which also show blocked mail and what her other devices wrote."""
from __future__ import annotations

from rig.people import DESKS, People, person  # this comes first, since it starts the script again in namespaces

import json
import os
import re
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from typing import Any
from urllib.parse import quote

from field import attempt, sh, state, within
from product import BIN, WORK, call, need, rows, start, until
from rig.run import BROKEN, OPERATIONS, Life, Run, ask, erase, launch, opened, raw, sha

Row = dict[str, Any]

CELLS, PEOPLE, COURIERS = 3, 14, 4
SECOND_RINGS = 180  # seconds
TIMERS = ["45s", "60s", "45s", "1h", None]
LIES = ["freeze", "rollback", "forge", "drop", "withhold", "delete", "tamper", "replay", "reorder", "slow"]
DESK = float(os.environ.get("DESK", 1))  # how much busier, and more often upset, the dispatchers are
ERASE = float(os.environ.get("ERASE", 0.03))  # the share of messages that their sender deletes at once
UNRECORDED = ("display_name", "team", "relays", "protected", "preview")
STATUS = ("version", "can_send", "cut_off", "revoked", "alarm", "restored", "copied", "damage", "expired", "home_down")


class Watched(Life):
    """A life whose conversations are read too."""

    def __init__(self, name: str, folder: str, kind: str) -> None:
        super().__init__(name, folder, kind, folder)
        self.looking = threading.Lock()
        self.orders: dict[str, int] = {}  # how far each conversation has been read
        self.shown: list[Row] = []
        self.opened: dict[int, tuple[Row, set[int]]] = {}  # the files that those have shown since the last fetch
        self.blocked: set[str] = set()


class Mixed(People):
    """Its own kinds of fault are liar and sync."""

    def __init__(self, seed: int, seconds: int, faults: list[str], rate: float, pace: float, rest: int, liar: str, without: Iterable[str]) -> None:
        self.liar, self.without, self.signing, self.ready_for_use = liar, set(without), threading.RLock(), False
        self.web, self.old, self.dormant = [], [], []
        self.left: set[str] = set()  # the people whom the export calls terminated
        self.texts: dict[str, str] = {}  # who wrote each text that a search can find
        self.last_words: set[str] = set()
        Run.__init__(self, seed, seconds, CELLS, PEOPLE, faults, rate, COURIERS, pace, rest)
        self.prepare_filters()
        self.published = self.net.newest
        if self.sleepers:  # enough names for a list to go up once
            more = [f"n{seed}z{i:02}" for i in range(8, 35 - PEOPLE)]
            self.net.enrol(more)
            self.sleepers.extend(more)
        start("redeem", "driftwood-ops", "redeem", *self.at_desk())
        self.staff: dict[str, Row] = {name: {"id": i + 1, "name": f"Person {chr(65 + i)}oux", "status": "active"} for i, name in enumerate(self.names)}
        need(self.sync("first", ""), "set-up: the first sync failed")
        for name in [*self.names[:7], self.names[0], self.names[3], self.names[-1]]:
            need(self.add_device(name), f"set-up: no further device for {name}")
        for name in [DESKS[0], DESKS[0], DESKS[0], DESKS[1]]:
            need(self.add_device(name, "--duty"), f"set-up: no device for {name}")
        call("driftwood-ops", "duty", *self.at_desk(), *DESKS)
        until(lambda: all((s := state(life.folder)).get("duty") or s.get("on_duty") for life in self.lives), 120, "every device knows the desks")
        self.pairs = [(a, b) for i, a in enumerate(self.names[:9]) for j, b in enumerate(self.names[:9]) if i < j and (i + j) % 3 == 1]

    def partners(self, life: Watched) -> list[str]:
        """Those with whom its user sets timers."""
        me = person(life.name)
        return [b if a == me else a for a, b in self.pairs if me in (a, b)]

    # What is watched

    def born(self, name: str, folder: str, kind: str, **more: Any) -> Watched:
        life = self.life[name] = Watched(name, folder, kind)
        self.lives.append(life)
        self.note("born", name=name, life=folder, kind=kind, **more)
        self.start(life)
        for work in (self.watch, self.follow, self.use, self.read_conversations):
            self.spawn(work, life, wait=False)
        return life

    def brief(self, m: Row) -> Row:
        return {k: v for k, v in super().brief(m).items() if k not in UNRECORDED}

    def watch(self, life: Watched) -> None:
        while life.alive and self.watching:
            try:
                t0 = self.t()
                connection, answer = opened(life.folder, "GET", "events", limit=None, max_body=0)
                try:
                    self.note_events(life, t0, map(json.loads, answer))
                finally:
                    connection.close()
            except BROKEN:
                pass
            time.sleep(0.1)

    def note_events(self, life: Watched, t0: float, events: Iterable[Row]) -> None:
        last = None
        for e in events:
            kind = e.get("event")
            if kind == "status":
                status = {k: v for k, v in e["status"].items() if k in STATUS}
                if last is None:
                    self.spawn(self.list_outbox, life, wait=False)
                if status != last:
                    self.note("status", life=life.folder, t0=t0, **status)
                last = status
            elif kind in ("outgoing", "incoming"):
                self.note(kind, life=life.folder, t0=t0, it={k: v for k, v in e[kind].items() if k not in ("cursor", *UNRECORDED) and not k.startswith("body")})
            elif kind in ("gap", "expired"):
                self.note(kind, life=life.folder, it=e[kind])

    def row(self, m: Row) -> Row:
        box = "incoming" if "incoming" in m else "outgoing"
        return {"order": m["order"], "conversation": m["conversation"], "box": box, **self.brief({"pos": 0} | m.get(box, {}))}

    def look(self, life: Watched) -> bool:
        """Notes each message that its conversations have not shown before. True if every call was answered."""
        with life.looking:
            code, talks = ask(life.folder, "GET", "conversations", limit=10)
            whole: bool = code == 200
            for c in [c for c in talks if c.get("order", 0) > life.orders.get(c.get("id"), 0)]:
                code, lines = ask(life.folder, "GET", f"conversations/{quote(c['id'])}/messages", after=life.orders.get(c["id"], 0))
                if code != 200 or any("error" in m for m in lines):
                    whole = False
                    continue
                for m in reversed(lines):
                    life.orders[c["id"]] = max(life.orders.get(c["id"], 0), m["order"])
                    if "incoming" in m:
                        self.note("shown", life=life.folder, it=(row := self.row(m)))
                        life.shown.append(row)
                        if row.get("attachments"):
                            life.opened[row["pos"]] = row, set(range(len(row["attachments"])))
            return whole

    def read_conversations(self, life: Watched) -> None:
        while life.alive and self.watching:
            time.sleep(2)
            self.look(life)

    def fetch_files(self, life: Watched) -> None:
        life.files, life.opened = life.files | life.opened, {}
        for pos, (m, left) in list(life.files.items()):
            for n in list(left):
                t0, (code, data) = self.t(), raw(life.folder, "GET", f"inbox/{pos}/attachments/{n}")
                why = json.loads(data).get("code") if code >= 400 else None
                if code and why not in ("incomplete", "stopped"):
                    self.note("file", life=life.folder, t0=t0, pos=pos, n=n, tag=m["tag"], code=code, why=why, sha=sha(data))
                    left.discard(n)
            if not left:
                life.files.pop(pos, None)

    def bury(self, life: Watched, wiped: bool = False) -> None:
        self.look(life)
        super().bury(life, wiped)

    # Requests

    def pick(self) -> str:
        while (name := str(super().pick())) in self.left and self.rnd.random() < 0.9:
            pass
        return name

    def pick_life(self) -> Watched:
        seats = self.devices_of(DESKS[0])
        life: Watched = self.rnd.choice(seats) if seats and self.rnd.random() < 0.08 * (DESK - 1) else super().pick_life()
        return life

    def compose(self, life: Watched, simple: bool = False, bulky: int = 2) -> Row:
        m: Row = Run.compose(self, life, simple, bulky)
        m.update(size=min(m["size"], 200_000), how="send" if m["how"] == "unsent" else m["how"], files=[[name, min(size, 150_000)] for name, size in m["files"]])
        m["query"].pop("expires_in", None)
        if self.rnd.random() < 0.1 and "timers" not in self.without:
            m["query"]["expires_in"] = self.rnd.choice(["45s", "60s"])
        if m["how"] == "alert" and self.sleepers and self.rnd.random() < 0.3:
            m["to"] = self.everybody(life)
        if len(m["to"]) != 1:
            m.update(size=min(m["size"], 9000), files=[[name, min(size, 5000)] for name, size in m["files"]])
        return m

    def request(self, life: Watched, m: Row) -> list[Row] | None:
        if not m["binary"] and m["size"] < 4000:
            self.texts[m["tag"]] = life.folder
        lines: list[Row] | None = super().request(life, m)
        if self.loading and "deletions" not in self.without and self.rnd.random() < ERASE:
            time.sleep(self.rnd.choice([0, 0.02, 0.3, 2]))
            for pos in [line["pos"] for line in lines or [] if "pos" in line]:
                self.step(life, "delete", "DELETE", f"outbox/{pos}", box="outbox", pos=pos)
        return lines

    def cancel(self, life: Watched, pos: int) -> None:
        if "cancels" not in self.without:
            super().cancel(life, pos)

    def step(self, life: Watched, what: str, method: str, path: str, body: bytes | None = None, query: Row | None = None, **about: object) -> int:
        t0 = self.t()
        self.note("try", what=what, life=life.folder, **about)
        code, lines = ask(life.folder, method, path, body, limit=20, **query or {})
        first = lines[0] if lines else {}
        said = {k: first[k] for k in ("timer", "shared_timer", "timer_by", "error") if k in first}
        self.note(what, life=life.folder, t0=t0, code=code, error=first.get("code"), said=said, **about)
        return int(code)

    def tidy(self, life: Watched) -> None:
        r, me = self.rnd, person(life.name)
        dice = r.random()
        if "deletions" not in self.without:
            self.delete_something(life, dice)
        if 0.4 < dice < 0.44 and "timers" not in self.without and (mine := self.partners(life) + [self.crew] * (life.name == self.names[0])):
            other, timer = r.choice(mine), r.choice(TIMERS)
            self.step(life, "timer", "PUT", f"conversations/{quote(other)}/timer", query={"expires_in": timer} if timer else {}, other=other, timer=timer)
        if 0.5 < dice < 0.54 and "blocks" not in self.without and me in self.names[2:10:2]:
            other = r.choice([name for name in self.names[:4] if name != me])
            verb = "accept" if other in life.blocked else "block"
            if self.step(life, "block", "POST", f"conversations/{other}/{verb}", other=other, verb=verb) == 200:
                life.blocked ^= {other}
        if 0.8 < dice and life.name in (self.names[2], self.names[7]):
            self.change_the_shift(life)
        if 0.6 < dice < 0.8 and (waiting := [m for m in self.list_outbox(life) if m["state"] == "queued" and m["pos"] in life.mine]):
            self.cancel(life, r.choice(waiting)["pos"])

    def delete_something(self, life: Watched, dice: float) -> None:
        r = self.rnd
        if dice < 0.15 and life.shown:
            m = life.shown.pop(r.randrange(max(0, len(life.shown) - 12), len(life.shown)))
            self.step(life, "delete", "DELETE", f"inbox/{m['pos']}", box="inbox", pos=m["pos"], tag=m["tag"])
        elif 0.15 < dice < 0.3 and life.done:
            pos = life.done.pop(r.randrange(max(0, len(life.done) - 4), len(life.done)))
            self.step(life, "delete", "DELETE", f"outbox/{pos}", box="outbox", pos=pos)
        elif 0.3 < dice < 0.315 and person(life.name) in self.names and self.look(life):
            other = self.pick()
            self.step(life, "delete", "DELETE", f"conversations/{other}", box="conversation", other=other)

    def change_the_shift(self, life: Watched) -> None:
        """Each of its two managers adds and removes other people."""
        path = f"teams/{quote(self.shift)}"
        if members := (ask(life.folder, "GET", path, limit=5)[1] or [{}])[0].get("members"):
            name = self.rnd.choice([self.names[i] for i in ((0, 3, 5, 10) if life.name == self.names[2] else (1, 4, 6, 11))])
            verb = "remove" if any(m["name"] == name for m in members) else "add"
            self.step(life, "team", "PATCH", path, json.dumps({verb: [{"name": name} if verb == "add" else name]}).encode(), name=name, verb=verb)

    def use(self, life: Watched) -> None:
        shown: Row = {}
        while life.alive and self.watching:
            time.sleep(self.rnd.uniform(1.5, 3.5))
            self.fetch_files(life)
            if not self.ready_for_use or life in self.dormant and self.loading:
                continue
            self.look_at_help(life, shown)
            self.look_at_roll_calls(life, shown)
            if self.loading and life.alive and life.kind != "courier":
                self.tidy(life)
                if person(life.name) in self.names[:8] and self.rnd.random() < 0.008 * DESK**0.5:
                    self.ask_about_help(life, "", "call")

    def look_at_roll_calls(self, life: Watched, shown: Row) -> None:
        r, t0 = self.rnd, self.t()
        for c in [c for c in ask(life.folder, "GET", "rollcalls", limit=10)[1] if "caller" in c]:
            view = self.view(life, c)
            if view != shown.get(c["id"]):
                shown[c["id"]] = view
                self.note("call", life=life.folder, t0=t0, **view)
            if not self.loading:
                continue
            if "counts" in c and r.random() < 0.15 * DESK**0.5:
                name, verb, tag = r.choice(self.names[4:] + self.sleepers[:2]), r.choice(["report", "report", "withdraw"]), f"r{next(self.tags)}"
                body = f"{tag}|".encode() if verb == "report" else None
                self.step(life, "report", "POST", f"rollcalls/{c['id']}/people/{name}/{verb}", body, id=c["id"], name=name, verb=verb, tag=tag)
            elif c["mine"] and c["state"] == "open" and r.random() < 0.005:
                self.call_step(life, c["id"], "close", f"z{next(self.tags)}|".encode())
            elif "counts" not in c and person(life.name) not in self.names[8::2] and r.random() < (0.12 if c.get("owed") else 0.01):
                self.call_step(life, c["id"], "answer", f"a{next(self.tags)}|".encode(), state="help" if r.random() < 0.15 else "safe", wait="queued")

    def table(self, life: Watched, call: str) -> dict[str, Row] | None:
        def brief(p: Row) -> Row:
            row = {"state": p["state"], "answer": p.get("text", "")[:-1]} | {k: p[k] for k in ("doubt", "calling", "revoked", "reason") if k in p}
            return row | ({"report": p["report"]["how"][:-1]} if "report" in p else {})

        code, people = ask(life.folder, "GET", f"rollcalls/{call}/people", limit=10)
        return {p["name"]: brief(p) for p in people if "name" in p and (p["name"] in self.staff or p["name"] in self.sleepers[:2])} if code == 200 else None

    def everybody(self, life: Watched) -> list[str]:
        return sorted(set(self.names + self.sleepers) - {person(life.name)})

    # The operator

    def sync(self, what: str, who: str, *flags: str) -> bool:
        (WORK / "export.csv").write_text("id,name,device,status\n" + "".join(f"{p['id']},{p['name']},{name},{p['status']}\n" for name, p in self.staff.items()))
        args, t0 = ["sync", *self.at_desk(), "--out", "invitations", *flags, "export.csv"], self.t()
        with self.desk_lock:
            done = subprocess.run([BIN / "driftwood-ops", *args], cwd=WORK, stdin=subprocess.DEVNULL, capture_output=True, text=True)
            code, said, words = done.returncode, done.stderr[-600:], done.stdout.split()
            if not code and words and re.fullmatch("[0-9a-f]{8,}", words[-1]):
                code, said = self.operator("driftwood-ops", *args, "--apply", words[-1])
        self.note("sync", t0=t0, what=what, who=who, code=code, preview=done.stdout[-1200:], said=said[-900:], staff=json.loads(json.dumps(self.staff)))
        return not code

    def keep_staff(self) -> None:
        leavers = [self.names[-1], self.names[5]]
        while self.loading:
            self.nap(10, 30)
            what = self.rnd.choice(["rename", "rename", "newcomer"] + ["leaver"] * bool(leavers))
            if what == "newcomer":
                who = f"{self.names[0][:-3]}y{next(self.numbers)}"
                self.staff[who] = {"id": len(self.staff) + 1, "name": f"Newcomer {chr(65 + len(self.staff))}ay", "status": "active"}
            elif what == "rename":
                who = self.rnd.choice(self.names[:5])
                self.staff[who]["name"] += self.rnd.choice("aeiou")
            else:
                who = leavers.pop(0)
                self.staff[who]["status"] = "terminated"
                self.left.add(who)
                self.fault("leaver", who)
            for _ in range(30):
                if self.sync(what, who, *["--renamed"] * (what == "rename")):
                    break
                time.sleep(4)

    def add_device(self, name: str, *flags: str) -> Watched | None:
        return None if name in self.left else super().add_device(name, *flags)

    def change_phone(self, life: Watched, kind: str) -> None:
        will_leave = "sync" in self.faults and person(life.name) in (self.names[-1], self.names[5])
        if person(life.name) not in self.left and not (kind == "revoke" and will_leave):
            super().change_phone(life, kind)

    def burn(self, cell: str, relays: list[str]) -> None:
        with self.signing:
            self.net.burn({old: f"{cell}-r{next(self.numbers)}" for old in relays})
            self.publish()

    def destroy(self, relay: str) -> None:
        self.end(relay)
        erase(relay)

    def operate(self) -> None:
        kinds = sorted(self.faults & {"burn", "renew", "cells", "move-cell", "lapse"}) + ["burn"] * ("burn" in self.faults)
        while self.loading:
            self.nap(2 / self.pace, 12 / self.pace)
            self.survey()
            kind, cell = self.rnd.choice(kinds), self.rnd.choice(list(self.net.cells))
            if not self.loading:
                return
            if kind in ("renew", "lapse"):
                self.renew(after_lapse=kind == "lapse")
            elif kind == "cells" and len(self.net.cells) <= CELLS:
                self.add_cell(f"c{10 + next(self.numbers)}")
            elif self.cell_lock[cell].acquire(timeout=15):
                if self.safe(cell, 30):
                    self.change_cell(cell, kind)
                self.cell_lock[cell].release()

    def renew(self, after_lapse: bool) -> None:
        with self.signing:
            if after_lapse:
                self.net.sign("renew", "--valid-for", "12s")
                self.fault("lapse", "root", version=rows("driftwood-root", "show", self.net.newest)[0]["version"], ends=self.t() + 12)
                self.publish("--short-lived")
                time.sleep(self.rnd.uniform(13, 20))
                self.fault("over", "root")
            self.fault("renew", "root")
            self.net.sign("renew")
            self.publish()

    def add_cell(self, cell: str) -> None:
        with self.signing:
            self.fault("add-cell", cell)
            for relay in self.net.new_cell(cell):
                self.net.relay(relay)
            self.net.plan()
            self.publish()
        if "relays" in self.faults:
            self.spawn(self.shake_cell, cell)

    def change_cell(self, cell: str, kind: str) -> None:
        relay = self.rnd.choice(self.net.cells[cell])
        self.fault({"cells": "retire-cell"}.get(kind, kind), relay if kind == "burn" else cell)
        if kind == "cells":
            with self.signing:
                self.leaving += self.net.cells.pop(cell)
                self.net.plan()
                self.publish()
            return
        burned = self.net.cells[cell] if kind == "move-cell" else [relay]
        if kind == "burn" and self.rnd.random() < 0.6:
            self.destroy(relay)
        else:
            self.leaving += burned
        self.burn(cell, burned)
        self.safe(cell, 30)

    def lie(self, cell: str) -> None:
        """One relay of a settled cell is run by the project's liar, and is then burned with its disk."""
        r = self.rnd
        while self.loading and cell in self.net.cells:
            self.nap(3, 25)
            with self.cell_lock[cell]:
                if cell not in self.net.cells or not self.safe(cell, 30):
                    continue
                relay, modes = r.choice(self.net.cells[cell]), r.sample(LIES, r.randint(1, 4))
                self.fault("liar", relay, modes=modes)
                self.end(relay)
                launch(relay, self.liar, "lie", "--dir", relay, "--listen", ":7443", "--roster", self.net.first, "--modes", ",".join(modes))
                self.nap(25, 60)
                self.fault("burn", relay)
                self.burn(cell, [relay])
                self.nap(0, 10)
                self.destroy(relay)
                self.fault("over", relay)
                self.safe(cell, 45)

    # The run

    def found_team(self, founder: str, name: str, members: list[str], posters: list[str], **more: object) -> str:
        team = json.dumps({"members": [{"name": n} for n in members], **more}).encode()
        need(ask(founder, "PUT", f"teams/{name}", team)[0] == 200, "set-up: no team")
        self.teams[f"{name}@{founder}"] = [n for n in self.life if person(n) in posters]
        return f"{name}@{founder}"

    def accept(self, folder: str, team: str) -> object:
        def is_accepted() -> bool:
            time.sleep(0.3)
            return bool(ask(folder, "POST", f"teams/{quote(team)}/accept")[0] == 200)

        return within(is_accepted, 20)

    def prepare(self) -> None:
        names = self.names
        for name in self.sleepers:
            self.born(name, name, "first")
        self.dormant = [self.life[name] for name in [*self.sleepers, names[3] + "--3", names[6] + "--2"] if self.sleepers]
        until(lambda: all(len(state(life.folder).get("connected") or []) > 1 for life in self.lives), 90, "all connect")
        self.crew = self.found_team(names[0], "crew", names[:7], names[:7])
        self.found_team(names[1], "all", names + self.sleepers, names[:2])
        self.shift = self.found_team(names[7], "shift", names[1:9], names[:9], appoint=[names[2]])
        self.accept(names[2], self.shift)
        for life in [life for life in self.lives if person(life.name) in names[:7]]:
            self.note("accepted", life=life.folder, took=self.accept(life.folder, self.crew))
        for life in self.dormant:
            life.busy.acquire()
            self.fault("sleep", life.folder)
            self.end(life.folder, signal.SIGTERM)
        self.ready_for_use = True

    def last_listing(self, life: Watched) -> None:
        def get(path: str, **query: object) -> list[Row]:
            return list(ask(life.folder, "GET", path, **query)[1])

        self.look(life)
        self.fetch_files(life)
        t0, talks = self.t(), get("conversations")
        read = {e["it"]["tag"] for e in self.record if e["k"] == "shown" and e["life"] == life.folder}
        texts = sorted(tag for tag, by in self.texts.items() if by == life.folder or tag in read)
        shown = [self.row(m) for c in talks for m in get(f"conversations/{quote(c['id'])}/messages")]
        last = {row["from"]: row for row in shown if row.get("tag") in self.last_words and "from" in row and "to" not in row}
        self.note(
            "final", life=life.folder, t0=t0, shown=shown,
            searches={tag: any(self.row(m)["tag"] == tag for m in get("search", q=tag) if "order" in m) for tag in self.rnd.sample(texts, min(len(texts), 25))},
            names=[{"name": name, "by": self.texts[row["tag"]], "desk_name": row.get("desk_name")} for name, row in last.items()],
            teams=[{"name": t["name"], **self.team_of(life, quote(t["id"]))} for t in get("teams")],
            status=state(life.folder), gaps=get("gaps"), help=get("help"), inbox=[self.brief(m) for m in get("inbox")], outbox=get("outbox"),
            calls=[self.view(life, c) for c in get("rollcalls") if "caller" in c])

    def play_the_load(self) -> None:
        workers: list[Callable[[], None]] = [self.load, self.courier] + [self.call_the_roll] * (1 + (DESK > 1))
        for kinds, work in (({"devices"}, self.shake_devices), ({"devices"}, self.shake_devices), ({"restore", "revoke", "add-device"}, self.change_phones),
                            (OPERATIONS, self.operate), ({"wakes"}, self.wake_briefly), ({"outage"}, self.take_cells_down), ({"sync"}, self.keep_staff)):
            workers += [work] * bool(kinds & self.faults)
        for worker in workers:
            self.spawn(worker)
        for cell in list(self.net.cells):
            for kind, upset in (("relays", self.shake_cell), ("liar", self.lie)):
                if kind in self.faults:
                    self.spawn(upset, cell)
        self.spawn(self.supervise, wait=False)
        time.sleep(self.seconds)
        self.loading = False
        for thread in self.threads:
            thread.join(120)

    def come_to_rest(self, working: list[Watched]) -> None:
        reachable = {name for life in working for name in (life.name, person(life.name))}

        def nothing_waits() -> bool:
            time.sleep(3)
            return not [m for life in working for m in ask(life.folder, "GET", "outbox", state="queued,saved")[1] if m.get("to") in reachable and not m.get("no_device")]

        self.note("rest", took=within(nothing_waits, self.rest))
        time.sleep(15)
        for life in working:
            for other in self.partners(life):
                c = (ask(life.folder, "GET", f"conversations/{other}")[1] or [{}])[0]
                self.note("timer_at_rest", life=life.folder, other=other, timer=c.get("timer"), shared=c.get("shared_timer"), by=c.get("timer_by"))
        for life in [life for life in working if person(life.name) in self.names[:8]]:  # mail carries signed names, and posts mend lists
            m = self.plain(life, self.names[12], wait="queued")
            self.last_words.add(m["tag"])
            self.request(life, m)
            if life.name in (self.names[2], self.names[7]):
                self.request(life, self.plain(life, "", wait="queued") | {"how": "post", "to": [], "team": self.shift})
        time.sleep(int(os.environ.get("SETTLE", 55)))  # every short timer runs out

    def await_second_desks(self) -> None:
        """A caller may be lost once one desk has her call, before it is saved for the other. That one must have it in time to ring."""
        lost = {e["life"]: e["t"] for e in self.record if e["k"] == "help_saved" and e["state"] != "saved"}
        for e in [e for e in self.record if e["k"] == "outbox" and e["life"] in lost]:
            if any(m["to"] in DESKS and (m["state"] == "queued" or m.get("unsaved")) for m in e["rows"]):
                time.sleep(max(0, lost[e["life"]] + SECOND_RINGS - self.t()))

    def go(self) -> list[Row]:
        self.prepare()
        self.note("loading", faults=sorted(self.faults), without=sorted(self.without), load=os.getloadavg()[0])
        self.play_the_load()
        self.note("calm", load=os.getloadavg()[0])
        for life in self.dormant:
            attempt("driftwood", "roster", "import", "--dir", life.folder, self.published)  # this network has no mirror, and her relays may all be gone
            self.start(life)
            self.fault("over", life.folder)
            life.busy.release()
        living = [life for life in self.lives if life.alive]
        self.come_to_rest([life for life in living if person(life.name) not in self.left])
        self.await_second_desks()
        for life in living:
            self.last_listing(life)
        self.watching = False
        self.note_logged_errors()
        self.note("end", wall=time.time(), load=os.getloadavg()[0])
        return list(self.record)
