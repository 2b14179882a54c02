"""Roll calls and calls for help."""
from collections import defaultdict

from check.mixed.record import NEVER, Record, Row


class Calls(Record):
    def roll_calls(self) -> None:
        tries = defaultdict(list)
        for e in self.of["call_step"]:
            if e["step"] == "answer":
                tries[e["id"], self.lives[e["life"]].person].append(e)
                self.counts["answers"] += e["code"] == 200
        reports = defaultdict(list)
        for e in self.of["report"]:
            reports[e["id"], e["name"]].append(e)
            self.counts["reports"] += e["code"] == 200
        cries = defaultdict(list)
        for e in [e for e in self.of["help_step"] if e["step"] == "call"]:
            cries[self.lives[e["life"]].person].append(e)
        maybe = lambda e: e["code"] in (0, 200, 503, 507)
        for e in [e for e in self.of["call"] if e["people"]]:
            for name, row in e["people"].items():
                if row["state"] == "safe" and ("doubt" in row or not any(a["state"] == "safe" and maybe(a) and a["t0"] < e["t"] for a in tries[e["id"], name])):
                    self.bad("a row is safe with no ground", e["life"], e["t"], name, row)
                if row["state"] == "reported_safe" and not any(r["verb"] == "report" and maybe(r) and r["t0"] < e["t"] for r in reports[e["id"], name]):
                    self.bad("a row is reported safe with no report", e["life"], e["t"], name, row)
        lists = defaultdict(list)
        for e in self.of["help"]:
            lists[e["life"]].append(e)
        open_at = lambda e: {c["from"]: c["id"] for c in e["calls"] if c["state"] != "closed"}
        for e in [e for e in self.of["call"] if e["people"]]:
            around = [o for o in lists[e["life"]] if o["t"] < e["t0"]][-1:] + [o for o in lists[e["life"]] if o["t"] > e["t"]][:1]
            for name in open_at(around[0]) if around and around[0]["t"] < e["t0"] else []:
                if (
                    e["people"].get(name, {"state": "help"})["state"] != "help"
                    and all(open_at(o).get(name) == open_at(around[0])[name] for o in around)
                    and not any(o["step"] == "close" and o["about"]["from"] == name and around[0]["t0"] - 30 < o["t"] < e["t"] for o in self.of["help_try"])
                ):
                    self.bad("a table does not show a call that is open at that desk", e["life"], e["t"], name, e["people"][name])
        for (call, name), those in tries.items():
            closes = [o["t"] for o in self.of["help_try"] if o["step"] == "close" and o["about"]["from"] == name]
            for a in [a for a in those if a["state"] == "safe" and a["code"] == 200]:
                for c in [c for c in cries[name] + [b for b in those if b["state"] == "help"] if c["code"] == 200 and c["life"] == a["life"] and c["t"] < a["t0"]]:
                    if not any(c.get("t0", c["t"] - 1) < t < a["t"] for t in closes):
                        self.bad("safe was taken while her call for help was open", a, c["t"])
        for start in [e for e in self.of["call_start"] if e["code"] == 200 and e["id"]]:
            starter = self.heir(self.lives[start["life"]])
            tables = {life.folder: c for life in self.devices[starter.person] if life.working for c in life.final["calls"] if c["id"] == start["id"] and c["people"]}
            if not starter.working:
                continue
            closed = min([e["t0"] for e in self.of["call_step"] if e["step"] == "close" and e["id"] == start["id"]] + [NEVER])
            for life in self.devices[starter.person]:
                if life.working and life.folder not in tables:
                    self.bad("a dispatcher's device lacks a roll call", life.folder, start["tag"], "of", starter.folder)
            for name, row in tables.get(starter.folder, {"people": {}})["people"].items():
                self.counts["rows"] += 1
                where = start["tag"], starter.folder, name, row
                hers, said = self.devices[name], [a for a in tries[start["id"], name] if maybe(a)]
                helps = (
                    [a for a in said if a["state"] == "help"]
                    + [c for c in cries[name] if maybe(c)]
                    + [a for (call, who), those in tries.items() if who == name and call != start["id"] for a in those if a["state"] == "help" and maybe(a)]
                )
                sure_help = [a for a in said if a["state"] == "help" and a["code"] == 200 and self.lives[a["life"]].working]
                for folder, c in tables.items():
                    if (other := c["people"].get(name, {})).get("state") != row["state"] and not (other.get("calling") or row.get("calling")):
                        self.bad("dispatchers' tables differ after the rest", *where, folder, other, "stale" * bool(c["stale"]))
                if not any(o.working for o in hers):
                    if row["state"] == "safe" and closed == NEVER:
                        self.bad("a revoked person's row is safe", *where)
                    continue
                if row["state"] in ("safe", "reported_safe") and sure_help and not any(a["state"] == "safe" and a["t"] > sure_help[-1]["t0"] for a in said):
                    self.bad("a row is safe, though her last answer is help", *where)
                cry = max([c["t"] for c in helps if c["code"] == 200 and self.lives[c["life"]].working and start["t"] < c["t"] < closed - 30] + [0])
                if row["state"] == "safe" and not any(a["state"] == "safe" and a["t"] > cry - 0.1 for a in said):
                    self.bad("a row is safe, though she has called for help since", *where, cry)
                if row["state"] == "reported_safe" and not any(r["verb"] == "report" and r["t"] > cry - 0.1 for r in reports[start["id"], name]):
                    self.bad("a row is reported safe, though she has called for help since", *where, cry)
                if (
                    row["state"] == "help"
                    and not row.get("calling")
                    and helps
                    and all(o.working and not o.changed for o in hers)
                    and all(any(a["state"] == "safe" and a["code"] == 200 and a["life"] == o.folder and a["t0"] > max(c["t"] for c in helps) for a in said) for o in hers)
                ):
                    self.bad("a row shows help, though she has since answered safe on every device", *where)
                if (
                    row["state"] not in ("help", "safe")
                    and sure_help
                    and not any(a["state"] == "safe" and a["t"] > sure_help[-1]["t0"] for a in said)
                    and row["state"] != "reported_safe"
                ):
                    self.bad("her answer help is not in the table", *where)
                if row["state"] == "help" and not helps:
                    self.bad("a row shows help, though she never called", *where)
                if row["state"] == "not_reached":
                    self.bad("a row is not reached after the rest", *where)
                if "doubt" in row and all(o.working and not o.changed for o in hers):
                    self.bad("a row is still in doubt after the rest", *where)
                elif said and (last := said[-1])["state"] == "safe" and last["code"] == 200 and self.lives[last["life"]].working and not helps and row["state"] != "safe":
                    self.bad("her answer safe is not in the table", *where)
                told = [r for r in reports[start["id"], name] if maybe(r)]
                if (
                    told
                    and not said
                    and not helps
                    and "doubt" not in row
                    and (last := told[-1])["code"] == 200
                    and self.lives[last["life"]].working
                    and all(r["t"] < last["t0"] - 3 for r in told[:-1])
                ):
                    if last["verb"] == "withdraw" and row["state"] == "reported_safe" and all(self.lives[r["life"]].working for r in told):
                        self.bad("a withdrawn report stands", *where, last)
                    if (
                        last["verb"] == "report"
                        and row["state"] != "reported_safe"
                        and not any(
                            e["what"] in ("outage", "move-cell", "retire-cell", "add-cell", "restore", "revoke", "add-device") and e["t"] + 130 > last["t0"]
                            for e in self.of["fault"]
                        )
                    ):
                        self.bad("a report is not in the table", *where, last)

    def calls_for_help(self) -> None:
        desks = [life for life in self.lives.values() if life.working and life.final["status"].get("on_duty")]
        saved = {e["life"] for e in self.of["help_saved"]}
        steps = {e["tag"]: e for e in self.of["help_step"]}
        closes = [(e["about"]["from"], e["t"]) for e in self.of["help_try"] if e["step"] == "close" and steps.get(e["tag"], {"code": 0})["code"] in (0, 200, 503)]
        last = {}
        for e in [e for e in self.of["help_step"] if e["step"] == "call"]:
            self.counts["calls for help"] += e["code"] == 200
            if e["code"] == 409 and e["lines"][0].get("code") == "no_duty":
                self.bad("known K17: a call for help was refused", e["life"], e["t"])
            if e["code"] == 200 and (self.lives[e["life"]].working or e["life"] in saved):
                last[e["life"]] = e
        for folder, e in last.items():
            life = self.lives[folder]
            if any(who == life.person and t > e["t"] - 1 for who, t in closes):
                continue
            for desk in [desk for desk in desks if desk.joined < e["t"] and (desk.kind != "restored" or desk.born < e["t"])]:
                if not any(c["from"] == life.person and c["state"] != "closed" for c in desk.final["help"]):
                    self.bad(
                        "known K1: a caller was lost before her call was saved for each desk" if not life.working else "an open call for help is not open at a desk",
                        folder,
                        e["tag"],
                        e["t"],
                        desk.folder,
                        [c for c in desk.final["help"] if c["from"] == life.person],
                    )
        views: dict[str, dict[str, str]] = defaultdict(dict)
        duty = {name for e in self.of["help"] for c in e["calls"] for name in c["to"]}
        for life in [life for life in self.lives.values() if life.working and life.joined < self.began and life.kind != "restored"]:
            for c in life.final["help"]:
                if any(o.working and o.name == c["device"] and not o.changed for o in self.lives.values()):
                    views[c["device"]].setdefault(life.folder, c["state"] if c["state"] in ("taken", "closed") else "untouched")
        for device, held in views.items():
            if len(set(held.values())) > 1 and all(
                o.revoked == NEVER for o in self.lives.values() if o.person in duty
            ):  # callers have six minutes to hear of a revocation
                self.bad("devices disagree about a call for help after the rest", device, held)
