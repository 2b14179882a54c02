"""The programs, the roster, the HR export and teams."""
from collections import defaultdict

from check.mixed.record import NEVER, Record, Row


class Network(Record):
    def programs(self) -> None:
        for e in self.of["rig"]:
            self.bad("RIG", e["error"][-400:])
        for e in self.of["died"]:
            self.bad("a program ended by itself", e["who"], e["code"], e["log"][-300:])
        for e in self.of["log"]:
            self.bad("a program logged an error", e["who"], e["lines"][0])
        for e in self.of["read_error"]:
            if e["it"]["code"] != "stopped":
                self.bad("reading by cursor failed", e["life"], e["it"])
        for k in ("delete", "timer", "block", "report", "call_step", "help_step", "cancel", "file"):
            for e in [e for e in self.of[k] if e["code"] == 500]:
                self.bad("a call failed with no stated cause", e)

    def rosters(self) -> None:
        newest = self.of["roster"][-1]["version"]
        seen: dict[str, list[Row]] = defaultdict(list)
        for e in self.of["status"]:
            if seen[e["life"]] and e["version"] < seen[e["life"]][-1]["version"]:
                self.bad("a roster went back", e)
            if e.get("alarm") or e.get("copied") or e.get("damage") or e.get("revoked") and self.lives[e["life"]].revoked > e["t"]:
                self.bad("a false alarm in a status", e)
            seen[e["life"]].append(e)
        for life in self.lives.values():
            if life.kind == "restored" and seen[life.folder] and seen[life.folder][0]["version"] < max([e["version"] for e in seen[life.parent]] + [0]):
                self.bad("known K45: a restore went back to a replaced roster", life.folder)
            if life.working and life.final["status"].get("version") != newest:
                self.bad("a device lacks the last roster", life.folder)
            spells = [
                (e["t"], next((o["t"] for o in self.of["fault"] if o["what"] == "over" and o["who"] == e["who"] and o["t"] > e["t"]), NEVER))
                for e in self.of["fault"]
                if e["who"] == life.folder and e["what"] != "over"
            ]
            for r in self.of["roster"][1:]:
                start = max(r["t"], life.born)
                has = next((e["t"] for e in seen[life.folder] if e["version"] >= r["version"]), NEVER)
                end = min(has, life.ended, life.revoked, self.of["end"][0]["t"])
                if end - start - sum(max(0, min(b, end) - max(a, start)) for a, b in spells) > 60:  # only the time in which it had no path is taken off
                    self.bad("a roster took over 60 s", life.folder, r["version"], round(end - start))
        for e in [e for e in self.of["fault"] if e["what"] == "lapse"]:
            renewed = next(o["t"] for o in self.of["fault"] if o["what"] == "renew" and o["t"] > e["t"])
            for m in self.messages.values():
                if e["ends"] + 2 < m.asked and m.stored < renewed and any(s["version"] == e["version"] and s["t"] < m.asked for s in seen[m.sender.folder]):
                    self.bad("a text was taken under an expired roster", m.tag)

    def staff(self) -> None:
        done = [e for e in self.of["sync"] if not e["code"]]
        self.counts["syncs"] = len(done)
        for life in [life for life in self.lives.values() if life.final and self.revocation(life) < NEVER]:
            if not life.final["status"].get("revoked"):
                self.bad("a leaver's device is not revoked", life.folder)
        for life in self.lives.values():
            for a in [a for arrivals in life.got.values() for a in arrivals if "desk_name" in a.row]:
                if a.row["desk_name"] not in {e["staff"].get(a.row["from"], {}).get("name") for e in self.of["sync"]}:
                    self.bad("a message has somebody else's signed name", a.tag, life.folder, a.row["desk_name"])
        for name, p in done[-1]["staff"].items():
            since = min(e["t"] for e in done if e["staff"].get(name, {}).get("name") == p["name"])
            for life in [life for life in self.lives.values() if life.working]:
                for e in [e for e in life.final.get("names", []) if e["name"] == name and self.lives[e["by"]].working and e.get("desk_name") != p["name"]]:
                    self.bad("a colleague is not shown by her signed name", life.folder, e, p["name"], since)
        if self.of["sync"][-1]["code"]:
            self.bad("sync never succeeded", self.of["sync"][-1]["said"])

    def teams(self) -> None:
        changes = self.of["team"]
        self.counts["team changes"] = sum(e["code"] == 200 for e in changes)
        views = {life.folder: t for life in self.lives.values() if life.working for t in life.final.get("teams", []) if t["name"] == "shift"}
        bosses = [life for life in self.lives.values() if life.folder in views and life.name in views[life.folder]["managers"] and not life.changed]
        if not bosses or any(not self.lives[e["life"]].working for e in changes):
            return
        true = views[bosses[0].folder]
        for life in [life for life in self.lives.values() if life.working]:
            t = views.get(life.folder)
            if life.person in true["members"] and (not t or t["members"] != true["members"] or t["state"] == "removed"):
                self.bad(
                    "a member's further device stays removed"
                    if t and t["state"] == "removed" and life.name != life.person
                    else "a new or restored device lacks its team's list"
                    if life.born > self.began
                    else "a member's device has an old list after the rest",
                    life.folder,
                    t,
                    true,
                )
            elif life.person not in true["members"] and t and t["state"] in ("accepted", "invited") and life.person in t["members"]:
                self.bad("a removed member's device shows her in the team after the rest", life.folder, t)
        for name in {e["name"] for e in changes}:
            hers = [e for e in changes if e["name"] == name and e["code"] in (0, 200, 503)]
            if hers and hers[-1]["code"] == 200 and all(e["life"] == hers[-1]["life"] for e in hers) and (name in true["members"]) != (hers[-1]["verb"] == "add"):
                self.bad("a manager's change is not in the list", hers[-1], true)
