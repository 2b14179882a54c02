"""Judges a record of either load by the README's four promises alone. It shares no rule with the other checkers, so that each can catch what the other excuses.

A message is (tag, the person whom it is for). `limits` has the cases that break a promise's words for a cause that the threat model states."""
import collections, json
from collections import defaultdict
from check.promises import home

NEVER = 1e9
person = lambda name: name.split("--")[0]


class Brief:
    def __init__(self, record):
        self.broken, self.limits, self.counts, self.of = defaultdict(list), defaultdict(list), collections.Counter(), defaultdict(list)
        for e in record:
            self.of[e["k"]].append(e)
        self.end = record[-1]["t"]
        self.lives, self.final, self.requests = ({e[key]: e for e in self.of[kind]} for kind, key in (("born", "life"), ("final", "life"), ("request", "tag")))
        self.ended = defaultdict(lambda: NEVER, {e["life"]: e["t"] for e in self.of["buried"]})
        self.counts.update("fault " + f["what"] for f in self.of["fault"] if f["what"] not in ("over", "ending"))
        self.read_outboxes(), self.read_inboxes()
        for rule in self.rules():
            rule()
        if self.of["rig"] or not self.counts["arrivals"]:
            self.broken["the rig has failed"] = [e["error"][-600:] for e in self.of["rig"]] or ["nothing arrived"]

    def rules(self):
        return [self.only_newer_rosters, self.saved_arrives, self.once, self.in_order, self.within_a_minute, self.nothing_after_expiry]

    def show(self, most):
        for title, groups in (("LIMIT", self.limits), ("BROKEN", self.broken)):
            for what, cases in groups.items():
                print(f"{title}: {what}: {len(cases)}")
                for case in cases[:most if title == "BROKEN" else 1 + most // 4]:
                    print("     ", str(case)[:900])
        print(json.dumps(dict(sorted(self.counts.items()))))

    def judge(self, limit, rule, case):
        (self.limits[limit] if limit else self.broken[rule]).append(case)

    def name(self, life):
        return self.lives[life]["name"]

    def folders(self, who):
        return [life for life, e in self.lives.items() if person(e["name"]) == who]

    def faults(self, *kinds, at=None):
        return [f for f in self.of["fault"] if f["what"] in kinds and (at is None or f["who"] in at)]

    def spans(self, who):
        """When a machine was disturbed."""
        its = [f for f in self.of["fault"] if f["who"] == who]
        return [(f["t"], next((g["t"] for g in its if g["t"] > f["t"] and g["what"] == "over"), NEVER), f["what"]) for f in its if f["what"] not in ("over", "ending")]

    def read_outboxes(self):
        self.place, self.stored, self.began, self.said, self.views = {}, {}, {}, defaultdict(dict), []
        slot = {}
        for a in self.of["answer"]:
            self.began.setdefault(a["tag"], a["t0"])
            for line in [line for line in a["lines"] if "pos" in line and line.get("id") and not a["other"]]:
                key, life = (a["tag"], line["to"]), self.requests[a["tag"]]["life"]
                self.place[key], slot[line["id"], life, line["pos"]] = line["pos"], key
                self.stored.setdefault(key, a["t"]), self.views.append((key, life, a["t"], line))
        rows = [(e, e["it"]) for e in self.of["event"] if e["kind"] == "outgoing"] + [(e, row) for e in self.of["listed"] + self.of["outbox"] for row in e["rows"]]
        rows += [(e, e["lines"][0]) for e in self.of["cancel"] if e["code"] == 200]
        self.views += [(key, e["life"], e["t"], row) for e, row in rows if (key := slot.get((row.get("id"), e["life"], row.get("pos"))))]
        self.views.sort(key=lambda view: view[2])
        for key, _, t, row in self.views:
            self.said[key].setdefault(row["state"], t)
        self.counts["messages stored"] = len(self.stored)

    def read_inboxes(self):
        self.box, self.inherited, self.got = defaultdict(dict), defaultdict(set), defaultdict(list)
        for e in self.of["born"]:
            self.inherited[e["life"]] = {m["pos"] for m in e.get("inbox", [])}
        rows = [(e, m) for e in self.of["born"] for m in e.get("inbox", [])] + [(e, e["it"]) for e in self.of["read"]] + [(e, m) for e in self.of["inbox"] for m in e["rows"]]
        for e, m in rows:
            if m.get("tag") in self.requests and "rollcall" not in m:
                self.box[e["life"]].setdefault(m["pos"], (e["t"], m))
        for life, box in self.box.items():
            for pos, (t, m) in sorted(box.items()):
                q = self.requests[m["tag"]]
                if m["sha"] != q["sha"] and not m.get("may_repeat") or m.get("device", m["from"]) != self.name(q["life"]) or q["how"] != "post" and person(self.name(life)) not in q["to"]:
                    self.broken["P2 not what was sent, or not for her"].append((life, m, q))
                if pos not in self.inherited[life]:
                    self.got[m["tag"], person(self.name(life))].append((life, t, m))
                    self.counts["arrivals"] += 1
        self.counts["arrived after the sender's end"] = sum(t > self.ended[self.requests[tag]["life"]] for (tag, _), came in self.got.items() for _, t, _ in came)

    def only_newer_rosters(self):
        published, highest = {r["version"] for r in self.of["roster"]}, {}
        for e in self.of["status"]:
            if e["version"] < highest.get(e["life"], 0) or e["version"] not in published:
                self.broken["P1 a roster that is older, or was never published"].append(e)
            highest[e["life"]] = e["version"]
        for e in self.of["offered"]:
            self.counts["false rosters refused"] += e["code"] == 422
            if e["code"] == 200 and (e["kind"] != "old" or (e["before"] or 0) > e["version"]):
                self.broken["P1 a false roster was taken"].append(e)

    def why_lost(self, key, folders):
        """The stated limit that lets a saved message miss all of these folders."""
        q, began = self.requests[key[0]], self.began[key[0]]
        cannot_resend = self.ended[q["life"]] < NEVER or any(row.get("erased") for k, _, _, row in self.views if k == key) or "abandoned" in self.said[key] or "cancelled" in self.said[key]
        ends = [f for f in self.faults("revoke", "replace", "wipe", at=folders) if self.ended[f["who"]] > began - 60]
        if "expires_in" in q["query"] and ("delivered" in self.said[key] or cannot_resend):
            return "a timed message was erased unread"
        if self.faults("damage", at=folders) and ("delivered" in self.said[key] or cannot_resend):
            return "its recipient's disk was damaged"
        if "delivered" in self.said[key]:
            return "its recipient was wiped before the rig read it" if any(f["what"] == "wipe" for f in ends) else None
        if cannot_resend and ends:
            return "it was sealed for a phone that has ended, and its sender cannot send it again"
        if cannot_resend and self.lost_a_cell(folders, began):
            return "a whole cell was lost, and its sender is gone"

    def lost_a_cell(self, folders, since):
        """A cell was lost after that time, and some roster had made it the home of one of these."""
        return any(f["t"] > since and home(self.name(life), list(r["cells"])) == f["who"] for f in self.faults("lost-cell") for r in self.of["roster"] if r["at"] < f["t"] for life in folders)

    def saved_arrives(self):
        for key, said in self.said.items():
            if {"saved", "delivered"} & set(said):
                self.counts["saved"] += 1
                if key not in self.got:
                    self.judge(self.why_lost(key, self.folders(key[1])), "P2 saved, and never arrived", (key, self.requests[key[0]]["life"], self.began[key[0]], said))

    def once(self):
        for key, came in self.got.items():
            for i, (life, t, m) in enumerate(came):
                for earlier, then, first in [c for j, c in enumerate(came) if j != i and (c[1], j) < (t, i) and self.name(c[0]) == self.name(life)]:
                    limit = "it came again, marked" if m.get("may_repeat") and len(self.folders(key[1])) + len(self.faults("damage", at=[life])) > 1 else None
                    by_hand = any(self.lives[folder].get("how") in ("copy", "put-back") for folder in (earlier, life))  # only its acks tell such a folder that it went back
                    if not limit and earlier != life and by_hand and not self.ack_had_time(earlier, then, first):
                        limit = "it came unmarked to a folder that was copied by hand, and the first may have lost its ack"
                    self.judge(limit, "P2 twice, and not marked", (key, earlier, then, self.ended[earlier], life, t, self.said[key]))
            if "cancelled" in self.said[key]:
                sender = self.requests[key[0]]["life"]
                unheard = self.sender_went_back(key) and not self.ran_calmly(sender, self.said[key]["cancelled"], 10)
                self.judge(unheard and "a backup sent it, and the cancel may never have left", "a cancelled message arrived", (key, sender, self.ended[sender], self.said[key], [c[:2] for c in came]))

    def sender_went_back(self, key):
        name = self.name(self.requests[key[0]]["life"])
        return any(e["name"] == name and e["kind"] == "restored" and e["backup"][0] < self.said[key]["cancelled"] for e in self.of["born"])

    def ran_calmly(self, life, since, seconds):
        """The folder ran undisturbed, with every cell up and a valid roster."""
        trouble = self.spans(life) + [span for f in self.faults("outage", "blackout", "lapse") for span in self.spans(f["who"]) if span[0] == f["t"]]
        return self.ended[life] > since + seconds and not any(a < since + seconds and b > since - 1 for a, b, _ in trouble)

    def ack_had_time(self, life, took, m):
        twin = any(e.get("how") == "copy" and e["name"] == self.name(life) for e in self.of["born"])
        return not twin and not self.lost_a_cell([life], took) and not m.get("attachments") and self.ran_calmly(life, took, 10)

    def in_order(self):
        for life, box in self.box.items():
            latest, who = {}, person(self.name(life))
            for pos, (t, m) in sorted(box.items()):
                key, sender = (m["tag"], who), self.requests[m["tag"]]["life"]
                if key not in self.place:
                    continue
                ahead = [other for folder, other in latest.items() if self.name(folder) == self.name(sender) and
                         (self.place[other] > self.place[key] if folder == sender else self.ended[sender] < self.lives[folder]["t"])]
                if ahead and pos not in self.inherited[life]:
                    marked = m.get("late") or m.get("order_unknown")
                    self.judge("it came out of order, marked" if marked and self.may_be_late(life, sender) else None, "P2 out of order", (life, pos, t, key, sender, "after", ahead, marked))
                if not ahead:
                    latest[sender] = key

    def may_be_late(self, life, sender):
        names = self.name(life), self.name(sender)
        return any(e["name"] in names and e["kind"] in ("restored", "replacement", "added") for e in self.of["born"]) or self.faults("damage", at=[life, sender])

    def within_a_minute(self):
        told = defaultdict(list)
        for e in self.of["status"]:
            told[e["life"]].append(e)
        for r in self.of["roster"][1:]:
            seated = {relay for later in self.of["roster"] if later["version"] >= r["version"] for relays in later["cells"].values() for relay in relays}
            for life, born in self.lives.items():
                had = next((e["t"] for e in told[life] if e["version"] >= r["version"]), min(self.ended[life], self.end))
                since = max([r["at"], born["t"]] + [min(b, had) for a, b, what in self.spans(life) if a < had and what not in ("thin", "lossy")])
                self.counts["slowest roster, s"] = max(self.counts["slowest roster, s"], round(had - since))
                if had - since > 60:
                    self.broken["P3 a roster took over a minute"].append((life, r["version"], since, had))
                if late := [e for e in told[life] if e["version"] >= r["version"] and set(e.get("connected") or []) - seated]:
                    self.broken["P3 a link to a burned relay outlasts the roster"].append((r["version"], late[0]))

    def nothing_after_expiry(self):
        for f in self.faults("lapse"):
            renewed = min([r["at"] for r in self.of["roster"] if r["version"] > f["version"]] + [g["t"] for g in self.faults("lost-cell") + self.faults("over", at=["root"]) if g["t"] > f["t"]])
            holders = {e["life"]: e["t"] for e in reversed(self.of["status"]) if e["version"] == f["version"]}
            for a in self.of["answer"]:
                if max(f["ends"] + 1, holders.get(self.requests[a["tag"]]["life"], NEVER)) < self.began[a["tag"]] and a["t"] < renewed:
                    self.counts["sends under an expired roster"] += 1
                    if any("pos" in line for line in a["lines"]):
                        self.broken["P4 a message was taken under an expired roster"].append((a["tag"], a["t0"], f))
