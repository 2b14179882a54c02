"""check/erasing.py, with the promises about camps. It judges a record of rig/camping.py."""
from check.erasing import *


class Camped(Erasing):
    def __init__(self, record):
        for e in [e for e in record if e["k"] == "uplink"]:  # a roster's minute begins when an outage ends
            record.append({"k": "fault", "t": e["t"], "what": "over" if e["works"] else "cut", "who": e["life"]})
        record.sort(key=lambda e: e["t"])
        super().__init__(record)
        self.paths(), self.commands(), self.revoked_nearby(), self.inquiries(), self.backups(), self.links(), self.posts()
        self.trace("no cause found: cancelled after the backup, and sent by the restored folder", "a running copy had it too", self.at_a_copy)
        if any(e.get("camper") for e in self.of["born"]):
            self.trace_to_camp()

    def trace_to_camp(self):
        for rule, cause, holds in (
                ("MAIL-6 a state was taken back", "it was delivered nearby, to a phone whose key has ended", self.taken_back),
                ("BAK-5/MSG-9 acknowledged mail came again", "the first folder took it without an uplink", self.came_again),
                ("no cause found: cancelled after the backup, and sent by the restored folder", "the restored folder was cut off", self.cancel_unheard),
                ("order_unknown, though that end never changed", "its recipient was restored or new", lambda case: len(self.by_name[case[0][1]]) > 1),
                ("REV-3 a revoked phone got new mail", "it came from nearby", lambda case: self.nearby((case[1], self.name(case[0])), case[0])),
                ("REV-5 mail that a revoked phone wrote arrived", "it came from nearby", lambda case: self.nearby(case[0]))):
            self.trace(rule, cause, holds)

    def upset(self, who, first, last):
        return super().upset(who, first, last) or any(who(life) and self.dark(life, last, last) for life in self.lives)

    def nearby(self, key, life=None):
        return any(m.get("nearby") for at, _, _, m in self.got.get(key, []) if life in (None, at))

    def taken_back(self, case):
        life, pos, _, was = case[:4]
        to = self.seen[life, pos][0][2]["to"]
        return was == "delivered" and self.lives[life].get("camper") and self.by_name[to][0].get("camper") and self.changed(to, "replacement", after=case[5])

    def came_again(self, case):
        key, first, pos, _, later, at = case[:6]
        came = self.came(first, pos)
        unknowable = self.line(later)[-1] == self.line(first)[-1] or self.recovered_by(later, at)  # only a sender that sends it again can mark it
        return (unknowable or self.held[later][at][1].get("may_repeat")) and (self.upset(first.__eq__, came, came + ACK_TIME) or self.buried[first] - came < ACK_TIME)

    def cancel_unheard(self, case):
        when, by = case[1]["cancelled"]
        return any(self.upset(e["life"].__eq__, e["t"], e["t"] + 20) for e in self.changed(self.name(by), "restored", after=when))

    def at_a_copy(self, case):
        when, by = case[1]["cancelled"]
        return any(by in (e["life"], e["parent"]) and self.first_try[case[0][0]] < e["t"] < when for e in self.changed(self.name(by), "copy"))

    def revoked_nearby(self):
        """What a phone took from nearby after its revocation goes to its name's next phone, if its sender still has it."""
        for e in [e for e in self.of["revoked"] if not e["code"]]:
            for key, arrivals in self.got.items():
                sender = self.requests[key[0]]["life"]
                if arrivals and all(a[0] == e["life"] for a in arrivals) and self.first_try[key[0]] > e["t"] and sender in self.final and "expires_in" not in self.requests[key[0]]["query"] \
                        and not any((d["life"], d["box"], d["pos"]) == (sender, "outbox", self.place.get(key)) for d in self.of["delete"]):
                    self.broken["CAMP-7 mail stays delivered to a revoked phone"].append((key, e["life"], self.shown[key]))

    def dark(self, life, first, last):
        changes = [e for e in self.of["uplink"] if e["life"] == life and e["t"] < last]
        return changes and not changes[-1]["works"] and changes[-1]["t"] < first

    def lent(self, first, last):
        """Whether a lender had an uplink at some time in that span."""
        return any(e.get("role") == "lender" and e["t"] < last and first < self.buried.get(e["life"], NEVER) and not self.dark(e["life"], first, last) for e in self.of["born"])

    def paths(self):
        for key, states in list(self.shown.items()):
            when, life = states.get("saved", (0, None))
            if key in self.place and life == self.requests[key[0]]["life"] and self.dark(life, self.first_try[key[0]], when):
                events = [it for _, t, it, _ in self.seen[life, self.place[key]] if t == when]
                self.counts["saved without an uplink of its own"] += any(it.get("relays") for it in events)
                if not self.lent(self.first_try[key[0]], when) and any(it.get("relays") for it in events):
                    self.broken["CAMP-2 saved without an uplink"].append((key, life, when))
        for key, arrivals in self.got.items():
            for life, pos, t, m in arrivals:
                self.counts["came from nearby"] += bool(m.get("nearby"))
                self.counts["came without an uplink, from afar"] += bool(not m.get("nearby") and self.dark(life, t - 3, t))
                if m.get("nearby") and not (self.lives[life].get("camper") and self.by_name[m["from"]][0].get("camper")):
                    self.broken["CAMP-6 mail from outside the camp is called nearby"].append((key, life, pos))

    def commands(self):
        for e in self.of["command"]:
            self.counts[f"{e['verb']} exits {e['code']}"] += 1
            if e["verb"] == "doctor" and not e["code"] and (cause := self.unhealthy(e["life"], e["t0"], e["t"])):
                self.broken["DEV-5 the doctor says healthy"].append((cause, e))
            elif e["verb"] != "doctor" and e["code"] > 0:
                self.noted[f"{e['verb']} failed"].append((e["life"], e["t"], e["said"][-250:]))

    def may_hold(self, name, version, t):
        """Whether some folder of that name can have held a roster by then. The first status after that time bounds what a folder held."""
        for born in [e for e in self.by_name[name] if e["t"] < t]:
            later = [e["version"] for e in self.of["status"] if e["life"] == born["life"] and e["t"] > t + 3][:1]
            last = [e["version"] for e in self.of["status"] if e["life"] == born["life"] and e["t"] <= t + 3][-1:]
            if max(last + later, default=version) >= version or not later and born["life"] in self.buried:
                return True
        return False

    def inquiries(self):
        """The good news that the desk gives: a device is not behind, it held a burn's roster, or its mailbox was not on that relay."""
        names = {e["name"] for e in self.of["born"]}
        for e in [e for e in self.of["inquiry"] if not e["code"]]:
            verb, listed = e["question"][0], {line.get("name"): line for line in e["lines"]}
            ended = {self.name(f["who"]) for f in self.of["fault"] if f["what"] in ("revoke", "wipe", "replace") and f["t"] < e["t"]}
            self.counts[f"{verb} checked"] += 1
            if verb == "devices":
                for name in [name for name in names - set(listed) - ended if not self.may_hold(name, e["question"][2], e["t"])]:
                    self.broken["OPS-14 a device that is behind is not listed"].append((name, e["t"], e["question"], e["said"]))
            elif verb == "revocations":
                for r in [r for r in self.of["revoked"] if not r["code"] and r["t"] < e["t0"] and self.name(r["life"]) not in listed]:
                    self.broken["REV-9 a revocation is not listed"].append((r["life"], r["t"], e["t"], e["said"]))
            else:
                seated = [r["cells"] for r in self.of["roster"] if any(e["question"][1] in seats for seats in r["cells"].values())]
                for name in names:
                    line = listed.get(name, {})
                    if not line or line["held"] and not self.may_hold(name, line["burn_version"], e["t"]):
                        self.broken["OPS-15 a name is left out, or said to hold a roster that it lacks"].append((name, e["t"], e["question"], line, e["said"]))
                    elif line["mailbox_exposed"] is False and any(e["question"][1] in cells[home(name, list(cells))] for cells in seated):
                        self.broken["OPS-15 an exposed mailbox is cleared"].append((name, e["t"], e["question"], line))

    def unhealthy(self, life, first, last):
        if self.dark(life, first, last) and not self.lent(first, last):
            return "it has no uplink"
        if any(e["life"] == life and not e["code"] and e["t"] < first - 2 for e in self.of["revoked"]):
            return "it is revoked"

    def backups(self):
        """A backup holds all that its folder had when it began, in no earlier state, and nothing that had been deleted."""
        for e in [e for e in self.of["born"] if "source" in e and not self.damaged(e["name"])]:
            source, (t0, t1) = e["source"], e["backup"]
            deleted = {(d["box"], d["pos"]): d for d in self.of["delete"] if d["life"] == source and d["t0"] < t1}
            had = {("inbox", pos): m for pos, (t, m) in self.held[source].items() if t < t0 and "expires" not in m}
            had |= {("outbox", pos): [v[2] for v in views if v[1] < t0][-1] for (life, pos), views in self.seen.items() if life == source and views[0][1] < t0}
            has = {(box, m["pos"]): m for box in ("inbox", "outbox") for m in e[box]}
            for at, m in had.items():
                self.counts["messages in backups checked"] += 1
                has_ended = m.get("erased") and "delivered" in self.shown.get(self.slot.get((source, at[1])), {})
                if at not in has and at not in deleted and not has_ended and (at[0] == "inbox" or (key := self.slot.get((source, at[1]))) and key[0] in self.requests and "expires_in" not in self.requests[key[0]]["query"]):
                    self.broken["BAK-1 a backup lacks a message"].append((e["life"], at, m))
                elif at in has and at in deleted and deleted[at]["code"] == 200 and deleted[at]["t"] < t0 and not (has[at].get("erased") and has[at]["state"] != "delivered"):
                    self.broken["ERA-1 a backup has a deleted message"].append((e["life"], at, m))
                elif at in has and m.get("state") in ("cancelled", "delivered") and has[at]["state"] != m["state"] and not self.changed(m["to"], "replacement"):
                    self.broken["BAK-1 a backup has an earlier state"].append((e["life"], at, m, has[at]))

    def links(self):
        seated = {r["version"]: {relay for seats in r["cells"].values() for relay in seats} for r in self.of["roster"]}
        for e in self.of["status"]:
            if e["version"] in seated and set(e.get("connected") or []) - seated[e["version"]]:
                self.broken["ROS-4 a device has a link to a relay that its roster has removed"].append(e)

    def posts(self):
        """A post counts as delivered only to those who have it."""
        members = defaultdict(set)
        for (life, pos), views in self.seen.items():
            if (key := self.slot.get((life, pos))) and (post := views[0][2].get("post")):
                members[life, post].add(key)
        for e in [e for e in self.of["post"] if e["it"]]:
            it, keys = e["it"], members[e["life"], e["it"]["id"]]
            if it["recipients"] != sum(it.get(state, 0) for state in (*RANK, "cancelled", "abandoned")):
                self.broken["TEAM-6 a post's counts do not add up"].append(e)
            if len(keys) == it["recipients"]:
                self.counts["posts checked"] += 1
                if it["delivered"] > sum(any(self.came(*a[:2]) < e["t"] + 20 for a in self.got.get(key, [])) or "delivered" in self.shown[key] for key in keys):
                    self.broken["TEAM-6 a post is called delivered to too many"].append((e, keys))
