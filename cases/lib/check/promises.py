"""Judges a record of rig/run.py. It needs no network.

Findings(record) has `broken` (rule -> cases), `limits` (what the manual excuses), `noted` (for a person to read) and `counts`.
A message is (tag, recipient's name). Times are seconds since the run began; an entry's t0 is when its call began, and t when it ended."""
import collections, itertools, json
from collections import defaultdict

RANK = {"queued": 0, "saved": 1, "delivered": 2}
NEVER = 1e9
VERSION_HASH_BITS = 40  # above them, a team's version counts its changes

# Each stated limit, and the brief's words that it breaks all the same, if any.
ONCE, REACHES, ORDER = "B2 'exactly once'", "B2 'every saved message reaches its recipient'", "B2 'in send order per sender'"
LIMITS = {
    "saved mail is lost: its recipient was replaced and its sender is gone": REACHES,
    "saved mail is lost: its recipient was replaced and its sender was restored": REACHES,
    "saved mail is lost: its recipient's store was damaged and its sender is gone": REACHES,
    "a saved file is lost: an earlier release took its text, which then fell in a restored phone's gap": REACHES,
    "mail came again to a later folder; the ack may not have left": ONCE,
    "mail came again to a replacement; the old phone lacked a file of it": ONCE,
    "mail came to both running copies": ONCE,
    "mail came late: its sender was restored or replaced": ORDER,
    "mail came late: its sender ran twice": ORDER,
    "mail came late: it was cancelled, and sent by a restored folder": ORDER,
    "mail of two running copies came in another order": ORDER,
    "a restored folder went back to an older roster": "B4 'never falls back to a roster it has already replaced'",
    "saved went back to queued": None,  # it still arrives
    "cancelled after the backup, and sent by the restored folder": None,
    "a restored folder or a copy lacks a file": None,  # it had reached its recipient
    "received mail was lost to damage, and named": None,
    "a file whose sender went before it was saved": None,
    "a timed message expired before it was read": None,
    "delivered to a phone that was wiped before it was read": None,
    "a third relay served a revoked phone": None,
    "an unsure gap after a replacement or damage": None,
    "a repeat whose first message was erased is answered unseen": None,
    "a roll call's answer was lost with both ends' stores": None,
}


def home(name, cells):
    """Placement, from docs/rosters.md."""
    def fnv(s, h=0xcbf29ce484222325):
        for c in s.encode():
            h = (h ^ c) * 0x100000001b3 % 2**64
        return h

    def mix(x):
        x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9 % 2**64
        x = (x ^ x >> 27) * 0x94d049bb133111eb % 2**64
        return x ^ x >> 31
    return max(cells, key=lambda cell: mix(fnv(name) ^ mix(fnv(cell))))


class Findings:
    def __init__(self, record):
        self.broken, self.limits, self.noted, self.counts = defaultdict(list), defaultdict(list), defaultdict(list), collections.Counter()
        of = self.of = defaultdict(list)
        for e in record:
            of[e["k"]].append(e)
        self.end = record[-1]["t"]
        self.lives = {e["life"]: e for e in of["born"]}
        self.buried = {e["life"]: e["t"] for e in of["buried"]}
        self.killed = {e["life"]: e.get("killed", e["t"]) for e in of["buried"]}
        self.final = {e["life"]: e for e in of["final"]}
        self.requests = {e["tag"]: e for e in of["request"]}
        self.by_name = defaultdict(list)
        for e in of["born"]:
            self.by_name[e["name"]].append(e)
        for part in (self.tally, self.answers, self.states, self.arrivals, self.losses, self.order, self.gaps, self.files, self.boxes, self.readers,
                     self.rosters, self.keys, self.teams, self.roll_calls, self.unsent, self.drafts, self.secrecy, self.operators):
            part()
        assert set(self.limits) <= set(LIMITS), set(self.limits) - set(LIMITS)

    def against_the_brief(self):
        return {limit: cases for limit, cases in self.limits.items() if LIMITS[limit]}

    def show(self, most):
        for title, groups in (("noted", self.noted), ("LIMIT", self.limits), ("BROKEN", self.broken)):
            for what, cases in groups.items():
                print(f"{title}: {what}: {len(cases)}" + (f" (breaks {LIMITS[what]})" if LIMITS.get(what) else ""))
                for case in cases[:most if title == "BROKEN" or what in ("rig", "log") else 1 + most // 4]:
                    print("     ", str(case)[:900])
        print(json.dumps(dict(sorted(self.counts.items()))))

    def judge(self, excused, limit, rule, case):
        (self.limits[limit] if excused else self.broken[rule]).append(case)

    # Who is who

    def name(self, life):
        return self.lives[life]["name"]

    def changed(self, name, *kinds, after=0):
        return [e for e in self.by_name[name] if (e["kind"] in kinds or e.get("how") in kinds) and e["t"] > after]

    def line(self, life):
        """A folder, and those that it is a restore or a copy of."""
        return [life] + (self.line(self.lives[life]["source"]) if "source" in self.lives[life] else [])

    def suffered(self, life, *what, before=NEVER):
        return [f for f in self.of["fault"] if f["what"] in what and f["who"] in self.line(life) and f["t"] < before]

    def damaged(self, name):
        return any(self.suffered(e["life"], "damage") for e in self.by_name[name])

    def has_cause(self, life, code, t):
        everywhere = {"revoked": ("retire-enroller", "disown-enroller"), "expired": ("lapse",)}.get(code, ())
        here = {"revoked": ("revoke", "wipe"), "wiped": ("wipe",), "no_room": ("full",), "unwritten": ("full", "damage"), "damage": ("damage",), "failed": ("damage", "wipe")}.get(code, ())
        return any(f["t"] < t and f["what"] in everywhere for f in self.of["fault"]) or self.suffered(life, *here, before=t)

    def tally(self):
        for e in self.of["request"]:
            self.counts.update([e["how"]] + ["with files"] * bool(e["files"]) + ["large body"] * (e["size"] > 4096) + ["expiring"] * ("expires_in" in e["query"]) + ["to oneself"] * (self.name(e["life"]) in e["to"]))
        self.counts.update("fault " + e["what"] + (" relay" if e["who"][0] == "c" else " device" if e["who"][0] == "n" else "") for e in self.of["fault"] if e["what"] != "over")
        self.counts["senders destroyed"] = sum(e["kind"] == "courier" for e in self.of["born"])
        self.counts["seconds to rest"] = self.of["rest"][0]["took"]

    # What senders were told

    def answers(self):
        broken = self.broken
        self.slot, self.place, self.first_try, self.stored_by = {}, {}, {}, {}
        self.seen, self.refused, self.tries = defaultdict(list), defaultdict(list), collections.Counter()
        for a in self.of["answer"]:
            q = self.requests[a["tag"]]
            life = q["life"]
            self.first_try.setdefault(a["tag"], a["t0"])
            self.tries[a["tag"]] += 1
            self.counts["repeats"] += self.tries[a["tag"]] > 1
            for line in a["lines"]:
                code = line.get("code")
                if "@" in line.get("to", "") or "pos" in line and a["other"] and (line.get("erased") or not line.get("id")):
                    self.limits["a repeat whose first message was erased is answered unseen"].append((a["tag"], a["other"], line))
                elif "pos" in line:
                    key = a["tag"], line["to"]
                    if a["other"]:
                        broken["MAIL-8/API-4 another body under a key was not refused"].append((key, line))
                    if self.place.setdefault(key, line["pos"]) != line["pos"]:
                        broken["MAIL-8/API-4 a repeat made a new message"].append((key, self.place[key], line))
                    if self.slot.setdefault((life, line["pos"]), key) != key and line.get("id"):
                        broken["MAIL-6 one outbox position, two messages"].append((life, line["pos"], key, self.slot[life, line["pos"]]))
                    self.stored_by.setdefault(key, a["t"])
                    self.seen[life, line["pos"]].append((a["t0"], a["t"], line, "answer"))
                    if line["state"] in RANK and code != "timeout" and a.get("exit") != 4 and not line.get("no_device") and RANK[line["state"]] < RANK[q["query"].get("wait", "saved")]:
                        broken["MAIL-7/API-5 returned before its state"].append((key, a))
                    if line["to"] == "nobody-here" and line["state"] in ("saved", "delivered"):
                        broken["MAIL-10 saved for nobody"].append((key, line))
                elif code == "id_reused" and not a["other"]:
                    broken["MAIL-8/API-4 a true repeat was refused"].append((a["tag"], q["how"], line))
                elif code == "unknown_name" and (line.get("to") or q["to"][0]) != "nobody-here":
                    broken["MAIL-10 an enrolled name is called unknown"].append((a["tag"], a["t"], life, line))
                elif code in ("failed", "bad_request", "no_room", "unwritten", "expired", "revoked", "wiped") and not self.has_cause(life, code, a["t"]):
                    broken["API-3 an answer without a cause"].append((a["tag"], q["how"], a["t"], life, line))
                if "pos" not in line and code in ("unknown_name", "revoked", "expired", "no_room", "not_member", "no_team", "old_list") and not a["other"]:
                    for to in [line["to"]] if "to" in line else q["to"]:
                        self.refused[a["tag"], to].append(code)

    def states(self):
        of, seen, slot = self.of, self.seen, self.slot
        for e in of["event"]:
            if e["kind"] == "outgoing":
                seen[e["life"], e["it"]["pos"]].append((e["t0"], e["t"], e["it"], "event"))
            elif e["kind"] == "error" and e["it"]["code"] != "stopped" and not self.has_cause(e["life"], e["it"]["code"], e["t"]):
                self.broken["API-8 the event stream failed"].append(e)
        for e in of["listed"] + of["outbox"]:
            for row in e["rows"]:
                if "pos" in row:
                    seen[e["life"], row["pos"]].append((e.get("t0", e["t"]), e["t"], row, e["k"]))
        for e in of["cancel"]:
            self.counts["cancel " + ("done" if e["code"] == 200 else "refused")] += 1
            if e["code"] == 200:
                seen[e["life"], e["pos"]].append((e["t0"], e["t"], e["lines"][0], "cancel"))
        tags = {m["id"]: m["tag"] for e in of["read"] + of["inbox"] for m in e.get("rows", [e.get("it")]) if m.get("tag") in self.requests}
        for (life, pos), views in seen.items():  # a call that got no answer may have stored its message all the same
            _, t, it, _ = min(views, key=lambda v: v[1])
            key = tags.get(it.get("id")), it["to"]
            if (life, pos) not in slot and key[0] and self.requests[key[0]]["life"] == life and key not in self.place:
                slot[life, pos], self.place[key], self.stored_by[key] = key, pos, t
                self.first_try.setdefault(key[0], self.requests[key[0]]["t"])
        for e in of["born"]:  # a restored folder holds its parent's messages
            hidden = [views[0][2] for (life, pos), views in seen.items() if life == e["life"] and "source" in e and views and views[0][2].get("id")
                      and any(v[2].get("id") == views[0][2]["id"] for v in seen.get((e["source"], pos), []))]  # a timed one is not listed until relays have said the time
            for row in e.get("outbox", []) + hidden:
                source = e["source"], row["pos"]
                if (key := slot.get(source)) and all(v[2].get("id", row["id"]) == row["id"] for v in seen[source]):
                    slot[e["life"], row["pos"]] = key
        self.shown, self.ids = defaultdict(dict), defaultdict(set)  # message -> state -> (when first, life)
        self.seen = {at: sorted(views, key=lambda v: v[1]) for at, views in seen.items() if views}
        told = set()  # a message that went back counts once
        for (life, pos), views in self.seen.items():
            key, to = slot.get((life, pos)), views[0][2]["to"]
            for i, (t0, t1, it, source) in enumerate(views):
                if key and t1 < self.shown[key].get(it["state"], (NEVER,))[0]:
                    self.shown[key][it["state"]] = t1, life
                if key and it.get("id"):
                    self.ids[key].add(it["id"])
                for _, before, was, earlier in views[:i]:
                    if (life, pos) not in told and (before < t0 or source == earlier == "event") and was["state"] != it["state"] and (was["state"] == "cancelled" or RANK.get(it["state"], 3) < RANK.get(was["state"], 0)):
                        told.add((life, pos))
                        new_phone = any(f["what"] in ("revoke", "replace", "wipe") and self.name(f["who"]) == to and f["t"] < t1 for f in of["fault"])
                        self.judge(was["state"] == "saved" and (new_phone or self.damaged(to) or self.damaged(self.name(life))), "saved went back to queued", "MAIL-6 a state was taken back",
                                   (life, pos, key, was["state"], earlier, before, it["state"], source, t1, it.get("reason")))
                        break
                if it["state"] == "abandoned" and not self.damaged(self.name(life)):
                    self.broken["MSG-6 abandoned without damage"].append((life, pos, key))
                if it["state"] == "saved" and it.get("relays") and key:
                    rosters = [r for r, later in zip(of["roster"], of["roster"][1:] + [{"at": NEVER}]) if later["at"] > self.first_try[key[0]] - 60]
                    self.counts["receipts checked"] += 1
                    if len(set(it["relays"])) < 2 or not {relay for r in rosters for relay in r["cells"][home(to, list(r["cells"]))]} >= set(it["relays"]):
                        self.broken["MAIL-3 saved without two owners"].append((key, it["relays"], t1))

    # What recipients got

    def arrivals(self):
        of, broken, lives, shown = self.of, self.broken, self.lives, self.shown
        held, inherited = self.held, self.inherited = defaultdict(dict), defaultdict(set)  # life -> pos -> (when first seen, message)
        for e in of["born"]:
            for m in e.get("inbox", []):
                held[e["life"]][m["pos"]] = e["t"], m
                inherited[e["life"]].add(m["pos"])
        for life, t, m in [(e["life"], e["t"], e["it"]) for e in of["read"]] + [(e["life"], e["t"], m) for e in of["inbox"] for m in e["rows"]]:
            if "pos" not in m:
                broken["API-3 the inbox cannot be listed"].append((life, m))
            elif held[life].setdefault(m["pos"], (t, m))[1]["id"] != m["id"] or held[life][m["pos"]][1]["sha"] != m["sha"]:
                broken["MAIL-13 a position changed its message"].append((life, m, held[life][m["pos"]]))
        got = self.got = defaultdict(list)
        for life, box in held.items():
            for pos, (t, m) in sorted(box.items()):
                q, key = self.requests.get(m["tag"]), (m["tag"], self.name(life))
                if "rollcall" in m:
                    continue
                if not q or q["sha"] != m["sha"] or self.name(q["life"]) != m["from"] or q["how"] != "post" and key[1] not in q["to"] or q.get("team") != m.get("team_id") \
                        or [[f["name"], f["size"]] for f in m.get("attachments", [])] != q["files"] or ("expires_in" in q["query"]) != ("expires" in m):
                    broken["MAIL-11/SEC-1 not what was sent"].append((life, m, q))
                elif pos not in inherited[life]:
                    got[key].append((life, pos, t, m))
                    if self.ids[key] and m["id"] not in self.ids[key]:
                        broken["MSG-1 the id differs at the two ends"].append((key, m["id"], sorted(self.ids[key])))
                    if self.came_for_files(life, m):
                        self.counts["came again for its files"] += 1
                    elif m.get("late") and self.follows_her_other_device(box, pos):
                        self.counts["came after a later text from her other device"] += 1
                    elif m.get("late"):
                        why = "it was cancelled, and sent by a restored folder" if "cancelled" in shown[key] else "its sender ran twice" if self.changed(m["from"], "copy") else "its sender was restored or replaced"
                        self.judge(self.changed(m["from"], "restored", "replacement") or self.damaged(m["from"]), f"mail came late: {why}",
                                   "BAK-6 late, though its sender was never restored or replaced", (key, life, pos, t, q["life"], shown[key]))
        self.counts["arrivals"], self.counts["messages stored"] = sum(map(len, got.values())), len(self.stored_by)
        self.counts["arrived after the sender's end"] = sum(a[0][2] > self.buried.get(self.requests[key[0]]["life"], NEVER) for key, a in got.items())
        for key, arrivals in got.items():
            arrivals.sort(key=lambda a: (lives[a[0]]["t"], a[1]))
            for (a, pa, ta, _), (b, pb, tb, _) in itertools.combinations(arrivals, 2):
                told, ended = shown[key].get("delivered", (NEVER,))[0], self.buried.get(a, NEVER)
                what = key, a, pa, ta, b, pb, tb, lives[b].get("how", "replacement"), f"the first folder ended at {ended}, and the sender saw delivered at {told}"
                if a == b or pa in inherited[b] and held[b][pa][1]["tag"] == key[0]:
                    broken["MAIL-1/MSG-2 twice in one inbox"].append(what)
                elif lives[b]["t"] < ended:
                    self.limits["mail came to both running copies"].append(what)
                elif not held[b][pb][1].get("may_repeat") and lives[b].get("how", "replacement") in ("restore", "replacement"):
                    broken["BAK-4 mail came again with no mark"].append(what)
                elif told > ended - 1 and lives[b]["kind"] == "replacement" and self.requests[key[0]]["files"]:
                    self.limits["mail came again to a replacement; the old phone lacked a file of it"].append(what)
                else:
                    self.judge(told > ended - 1, "mail came again to a later folder; the ack may not have left", "BAK-5/MSG-9 acknowledged mail came again", what)
            if "cancelled" in shown[key]:
                when, by = shown[key]["cancelled"]
                self.judge(any(e["backup"][0] < when for e in self.changed(self.name(by), "restored")), "cancelled after the backup, and sent by the restored folder",
                           "MAIL-9 a cancelled message arrived", (key, shown[key], [a[:3] for a in arrivals]))
            if key in self.refused and key not in self.stored_by and self.tries[key[0]] == 1:
                broken["MAIL-10/API-6 a refused message arrived"].append((key, self.refused[key]))

    def follows_her_other_device(self, box, pos):
        """Whether a text that she wrote no earlier, on another device, is ahead of this one. Their clocks may be a second apart."""
        m, person = box[pos][1], lambda name: name.split("--")[0]
        return any(p < pos and o["from"] != m["from"] and person(o["from"]) == person(m["from"]) and o["tag"] in self.requests
                   and self.requests[o["tag"]]["t"] > self.requests[m["tag"]]["t"] - 1 for p, (_, o) in box.items())

    def came_for_files(self, life, m):
        """A folder that went back shows a message that a lost store had taken, out of its gap and with both marks. The sender had not been told of all its files by then."""
        if not (m.get("attachments") and m.get("may_repeat") and (m.get("late") or m.get("order_unknown"))):
            return False
        went_back = [self.lives[folder]["t"] for folder in self.line(life) if "source" in self.lives[folder]] + [f["t"] for f in self.suffered(life, "damage")] + [e["t"] for e in self.changed(self.name(life), "copy")]
        sent, told = self.first_try.get(m["tag"], NEVER), self.shown.get((m["tag"], self.name(life)), {}).get("delivered", (NEVER,))[0]
        listings = [e for e in self.of["gaps"] + self.of["final"] if e["life"] == life and e.get("t0", NEVER) > self.held[life][m["pos"]][0]]
        has_gap = any(g["from"] == m["from"] for e in listings for g in e["gaps"]) or not listings
        return has_gap and self.was_taken_whole(life, m) and any(t < told and (sent < t or self.changed(self.name(life), "copy")) for t in went_back)

    def was_taken_whole(self, life, m):
        """Its name has shown the text at another place. Only a wiped or damaged folder, or a timer, can have hidden that from the rig."""
        folders, sent = [e["life"] for e in self.by_name[self.name(life)]], self.first_try.get(m["tag"], 0)
        return any(o["id"] == m["id"] and not o.get("textless") and o["cursor"] != m["cursor"] for folder in folders for _, o in self.held.get(folder, {}).values()) or "expires" in m or \
            any(e["wiped"] and e["life"] in folders and e["t"] > sent for e in self.of["buried"]) or any(e["who"] in folders and e["t"] > sent for e in self.of["damaged"])

    def losses(self):
        held, buried, final = self.held, self.buried, self.final
        unread = lambda life: life in buried or final[life]["status"].get("inbox_pos") not in held[life] or any(b - a > 1 for a, b in zip([0] + sorted(held[life]), sorted(held[life])))
        for key in self.stored_by:
            q, states = self.requests[key[0]], self.shown[key]
            if key in self.got or key[1] == "nobody-here" or "cancelled" in states or "abandoned" in states:
                continue
            sent, gone, theirs = self.first_try[key[0]], q["life"] in buried, [e["life"] for e in self.by_name[key[1]]]
            what = key, q["life"], self.place[key], q["how"], q["size"], q["files"], f"sent {sent}", states
            if "expires_in" in q["query"] and ("delivered" in states or gone) and any(map(unread, theirs)):
                self.limits["a timed message expired before it was read"].append(what)
            elif any(e["wiped"] and e["life"] in theirs and e["t"] > sent for e in self.of["buried"]) and "delivered" in states:
                self.limits["delivered to a phone that was wiped before it was read"].append(what)
            elif "delivered" in states:
                self.judge(any(self.lost_to_damage(life) - set(held[life]) for life in theirs), "received mail was lost to damage, and named", "MAIL-4 delivered, and in no inbox", what)
            elif "saved" in states and gone and self.changed(key[1], "replacement", after=states["saved"][0] - 5):
                sender, restored = self.name(q["life"]), any(e.get("parent") == q["life"] and e["kind"] == "restored" for e in self.of["born"])
                self.limits["saved mail is lost: its recipient was replaced and its sender " + ("was restored" if restored else "is gone")].append(what)
                if self.changed(sender, "replacement", after=sent) and not any(e["kind"] == "gap" and e["it"]["from"] == sender and e["life"] in theirs for e in self.of["event"]) \
                        and not any(g["from"] == sender for life in theirs for g in final.get(life, {}).get("gaps", [])):
                    self.broken["BAK-7 a revoked sender's saved mail is lost, and no gap is named"].append(what)
            elif "saved" in states:
                self.judge(gone and self.damaged(key[1]), "saved mail is lost: its recipient's store was damaged and its sender is gone", "MAIL-1/MAIL-2 saved, and never arrived", what)
            elif not gone:
                self.broken["MAIL-5 queued at a living sender, and never arrived"].append(what)

    def lost_to_damage(self, life):
        """The positions that a device has named, or all if it has said that its log lost commits."""
        said = [e.get("damage") or {} for e in [e for e in self.of["status"] if e["life"] in self.line(life)] + [self.final.get(life, {}).get("status", {})]]
        return {pos for d in said for pos in (d.get("inbox") or []) + list(self.held[life]) * bool(d.get("other"))}

    def order(self):
        for life, box in self.held.items():
            latest = {}
            for pos, (t, m) in sorted(box.items()):
                key = m["tag"], self.name(life)
                if key not in self.place or m.get("late") or self.came_for_files(life, m):
                    continue
                mine = self.requests[m["tag"]]["life"]
                for sender, other in latest.get(m["from"], {}).items():
                    if pos not in self.inherited[life] and (self.place[key] < self.place[other] if sender == mine else self.stored_by[key] < self.first_try[other[0]]):
                        together = sender != mine and max(self.lives[sender]["t"], self.lives[mine]["t"]) < min(self.buried.get(sender, NEVER), self.buried.get(mine, NEVER))
                        self.judge(together, "mail of two running copies came in another order", "MAIL-1/MSG-8 out of order, and not marked late",
                                   (life, pos, key, mine, self.place[key], self.shown[key], "came after", other, sender, self.place[other], t))
                latest.setdefault(m["from"], {})[mine] = key

    def gaps(self):
        held, inherited = self.held, self.inherited
        reported = collections.Counter()
        erased = {d["tag"] for d in self.of["delete"] if d["box"] == "inbox"}
        for e in self.of["born"]:
            life = e["life"]
            new = [p for p in held[life] if p not in inherited[life]]
            if "parent" in e and e.get("how") in (None, "restore") and new and min(new) <= max(held[e["parent"]], default=0):
                self.broken["BAK-2/BAK-7 positions used again"].append((life, min(new), max(held[e["parent"]])))
        for life, last in self.final.items():  # what other folders of this key took, and this one lacks
            born, has = self.lives[life], {m["id"] for folder in self.line(life) for pos, (_, m) in held[folder].items() if folder == life or pos <= max(inherited[life], default=0)}
            others = [e["life"] for e in self.by_name[born["name"]] if e["life"] != life and self.line(e["life"])[-1] == self.line(life)[-1]]
            missing = {m["from"]: (other, m["tag"], t) for other in others for pos, (t, m) in held[other].items() if pos not in inherited[other] and m["id"] not in has and m["tag"] not in erased and "expires" not in m}
            self.counts["gaps checked"] += len(missing)
            for sender in set(missing) - {g["from"] for g in last["gaps"]}:
                self.broken["BAK-4/MSG-7 mail is lacking, and no gap is named"].append((life, born.get("how"), sender, missing[sender]))
        for e in self.of["event"]:
            if e["kind"] == "gap" and not self.changed(name := self.name(e["life"]), "restored"):
                reported[e["life"], e["it"]["from"]] += 1
                if reported[e["life"], e["it"]["from"]] <= self.unfinished_texts(name, e["it"]["from"], e["t"]):
                    continue
                self.judge(e["it"].get("unsure") and self.changed(name, "replacement") or self.damaged(name) or self.damaged(e["it"]["from"]), "an unsure gap after a replacement or damage",
                           "MSG-7 a gap at a device that lacks nothing", e)

    def unfinished_texts(self, name, sender, t):
        return len(self.unfinished_sizes(name, sender, t))

    def unfinished_sizes(self, name, sender, t):
        """The size of the next text to a name, for each of a sender's folders that ended while uploading it. That letter comes without its body, so one gap is true."""
        taken = {m["id"] for e in self.by_name[name] for _, m in self.held[e["life"]].values()}
        left = [[m for m in e["rows"] if m.get("to") == name and m["state"] == "queued" and m["id"] not in taken and not m.get("automatic")]  # no inbox shows those
                for e in self.of["outbox"] if self.name(e["life"]) == sender and self.buried.get(e["life"], NEVER) < t]
        wiped = {e["life"] for e in self.of["buried"] if e["wiped"] and e["t"] < t and self.name(e["life"]) == sender}  # these have no last listing
        refused = {a["tag"] for a in self.of["answer"] if a["code"] in (400, 404, 409)}
        unlisted = [q["size"] for tag, q in self.requests.items()
                    if q["life"] in wiped and q["size"] > 4096 and (name in q["to"] or q["how"] == "post" and not any(key[0] == tag for key in self.place) or (tag, name) in self.place)
                    and tag not in refused and not self.got.get((tag, name)) and set(self.shown.get((tag, name), {})) <= {"queued"}]
        return [rows[0]["size"] for rows in left if rows and rows[0]["size"] > 4096] + sorted(unlisted)[-1:]

    def had_file(self, key, n):
        return any((e["tag"], self.name(e["life"]), e["n"], e["code"]) == (*key, n, 200) for e in self.of["file"]) or \
            any(m.get("tag") == key[0] and m["attachments"][n]["state"] == "complete" for e in self.of["inbox"] + self.of["read"] if self.name(e["life"]) == key[1] for m in e.get("rows", [e.get("it")]))

    def files(self):
        of = self.of
        self.counts["files read"] = sum(e["code"] == 200 for e in of["file"])
        self.declined = {(e["tag"], self.name(e["life"]), e["n"]) for e in of["decline"]}
        dropped = {(e["tag"], self.name(e["life"])) for e in of["delete"] if e["box"] == "inbox"}
        lacking = []
        for e in of["file"]:
            if (q := self.requests.get(e["tag"])) and e["code"] == 200 and q["sums"][e["n"]] != e["sha"]:
                self.broken["ATT-1 a file was altered"].append(e)
            elif q and e["code"] != 200 and (e["tag"], self.name(e["life"])) not in dropped and "expires_in" not in q["query"] and e["why"] != "wiped":
                lacking.append((e["life"], e["pos"], e["tag"], e["n"], e["why"]))
        lacking += [(e["life"], m["pos"], m["tag"], n, f["state"]) for e in of["inbox"] if e["last"] for m in e["rows"] for n, f in enumerate(m.get("attachments", [])) if f["state"] != "complete"]
        for e in of["again"]:
            tag = self.held[e["life"]].get(e["pos"], (0, {}))[1].get("tag") if e["box"] == "inbox" else self.slot.get((e["life"], e["pos"]), [None])[0]
            self.counts["read again at the end"] += tag in self.requests
            if (q := self.requests.get(tag)) and e["sha"] != (q["sha"] if e["part"] == "body" else q["sums"][int(e["part"].split("/")[1])]):
                self.judge(e["code"] != 200 and self.suffered(e["life"], "damage"), "received mail was lost to damage, and named", "ATT-1/ERA-5 a kept file or text cannot be read again", (e, tag, q["to"]))
        for life, pos, tag, n, why in lacking:
            key, sender = (tag, self.name(life)), self.requests.get(tag, {}).get("life")
            what = life, pos, key, n, why, sender, self.shown[key]
            if (*key, n) in self.declined or not sender:
                continue
            if sender in self.buried and not {"saved", "delivered"} & set(self.shown[key]):
                self.limits["a file whose sender went before it was saved"].append(what)
            elif why == "pending":
                self.broken["ATT-2/BAK-4 a file is still pending at rest"].append((*what, "it ran twice" * bool(self.changed(key[1], "copy"))))
            elif self.changed(key[1], "copy") and life in self.final and key not in dropped and not self.had_file(key, n):
                self.broken["ATT-2 a file reached neither of two copies"].append(what)
            elif self.suffered(life, "damage") or self.suffered(sender, "damage"):
                self.limits["received mail was lost to damage, and named"].append(what)
            else:
                self.judge(pos in self.inherited[life] or len(self.got[key]) > 1 or self.changed(key[1], "copy"), "a restored folder or a copy lacks a file", "ATT-2/ATT-3 a file never came", what)

    def boxes(self):
        of, broken, held, shown, requests = self.of, self.broken, self.held, self.shown, self.requests
        deleted = defaultdict(set)
        for e in of["delete"]:
            deleted[e["life"], e["box"], e["pos"]].add(e["code"] if e["t"] < self.buried.get(e["life"], NEVER) else 0)
            if e["box"] == "outbox" and e["code"] in (200, 204) and (key := self.slot.get((e["life"], e["pos"]))) and not self.got.get(key) and not {"cancelled", "abandoned", "delivered"} & set(shown[key]):
                broken["ERA-3 an undelivered message was deleted"].append((e, key))
        self.counts["deletes"] = len(deleted)
        for e in of["event"]:
            if e["kind"] == "expired" and e["it"]["box"] == "inbox" and (m := held[e["life"]].get(e["it"]["pos"])) and (q := requests.get(m[1]["tag"])):
                if "expires_in" not in q["query"] or e["t"] < self.first_try.get(q["tag"], 0) + int(q["query"]["expires_in"][:-1]) - 1:
                    broken["ERA-2 erased early"].append((e, q["tag"]))
        for e in of["inbox"] + of["outbox"]:
            life, box, present = e["life"], e["k"], {m["pos"]: m for m in e["rows"] if "pos" in m}
            if e["code"] not in (0, 200) or e["last"] and not e["code"]:
                broken["DEV-3 a box cannot be listed"].append((life, box, e["code"], e.get("said")))
                continue
            if box == "outbox" and e["last"]:  # a device may write a note of its own just as it is listed
                present = {pos: m for pos, m in present.items() if not (m.get("automatic") and self.seen[life, pos][0][1] >= e["t0"] and
                                                                        any(it["state"] == "delivered" and t < e["t"] + 5 for _, t, it, _ in self.seen[life, pos]))}
            for pos, m in present.items():
                if deleted.get((life, box, pos), set()) & {200, 204}:
                    broken["ERA-1 a deleted message is back"].append((life, box, pos))
                key = self.slot.get((life, pos))
                if e["last"] and box == "outbox" and m["state"] in ("queued", "saved") and any(x["life"] in self.final for x in self.by_name[m["to"]]):
                    broken["MAIL-5/MAIL-16 still undelivered at rest"].append((life, key, {k: m.get(k) for k in ("pos", "to", "state", "reason", "size", "attachments", "automatic")}))
                if e["last"] and box == "outbox" and key and "expires_in" in m and shown[key].get("delivered", (NEVER, ""))[1] == life and shown[key]["delivered"][0] + 30 < e["t0"]:
                    broken["ERA-2 not erased"].append((life, m))
                if e["last"] and box == "inbox" and "expires" in m and held[life][pos][0] + 30 < e["t0"] and not m.get("attachments"):
                    broken["ERA-2 not erased"].append((life, m))
            for pos, (t, m) in held[life].items() if box == "inbox" else []:
                if pos not in present and (life, box, pos) not in deleted and "expires" not in m:
                    self.judge(pos in self.lost_to_damage(life) or not e["last"] and self.suffered(life, "damage") and "damage" in e["said"], "received mail was lost to damage, and named",
                               "MAIL-4/MAIL-13 a message left the inbox", (life, pos, m["tag"]))
            for key, pos in self.place.items() if box == "outbox" else []:
                if requests[key[0]]["life"] == life and pos not in present and (life, box, pos) not in deleted and "expires_in" not in requests[key[0]]["query"]:
                    broken["ERA-5/MAIL-5 a message left the outbox"].append((life, pos, key))
            if box == "outbox" and e["last"] and (s := self.final[life]["status"]):
                want = sum(m["state"] == "queued" for m in present.values()), sum(m["state"] in ("queued", "saved") for m in present.values())
                if s["unsaved"] < want[0] or s["undelivered"] < want[1]:
                    broken["API-14 the counts differ from the outbox"].append((life, s["unsaved"], s["undelivered"], want))
        for e in of["emptied"]:
            if e["bulk"] and e["left"] == [0, 0]:  # a restored folder keeps for days a long text that it was fetching
                (self.noted["a file stays after damage (K40) or a restore"] if self.suffered(e["life"], "damage") or len(self.by_name[self.name(e["life"])]) > 1 else broken["ERA-1 files stay when every message is deleted"]).append(e)
        for e in of["wiped"]:
            if not e["code"] and (e["took"] is None or any(size > 1024 for size in e["left"].values())):
                broken["ERA-6/ERA-7 a wiped device runs on, or keeps its files"].append(e)

    def readers(self):
        """The script that reads by cursor, the event streams, and `inbox --follow`."""
        of, held, final, broken = self.of, self.held, self.final, self.broken
        script, came, printed, stream = defaultdict(set), defaultdict(list), defaultdict(list), {}
        for e in of["read"]:
            script[self.name(e["life"])].add(e["it"]["id"])
        for e in of["inbox"]:
            for m in e["rows"] if e["last"] else []:
                if "pos" in m and m["id"] not in script[self.name(e["life"])] and m["tag"] in self.requests and e["t0"] <= held[e["life"]][m["pos"]][0]:
                    broken["API-7/MSG-11 the script missed a message"].append((e["life"], m["pos"], m["tag"]))
        for e in of["read_error"]:
            code = e["it"]["code"]
            if code != "stopped" and not (code == "void_position" and (len(self.by_name[self.name(e["life"])]) > 1 or self.lost_to_damage(e["life"]))) and not self.has_cause(e["life"], code, e["t"]):
                broken["API-7 a true cursor was refused"].append(e)
        for e in of["came"]:
            came[e["life"], e["t0"]].append(e["pos"])
        for e in of["printed"]:
            printed[e["life"]].append(e["pos"])
        for e in of["status"]:
            if e["first"] and "inbox_pos" in e and e["life"] in final and e["t"] < final[e["life"]]["t"]:
                stream[e["life"]] = e
        for life, e in stream.items():  # the last stream of each device lasted to the end
            told = came[life, e["t0"]]
            if told != sorted(set(told)) or any(pos > e["inbox_pos"] and pos not in told and t < final[life]["t"] - 1 for pos, (t, _) in held[life].items()):
                broken["API-8 the stream lacks or repeats a message"].append((life, [p for p in held[life] if p > e["inbox_pos"] and p not in told]))
        for (life, pos), views in self.seen.items():
            if life in stream and views[-1][3] == "outbox" and (after := [v for v in views[:-1] if v[0] > stream[life]["t"] or v[3] == "event" and v[0] == stream[life]["t0"]]):
                last = views[-1][2]["state"]
                if any(v[2]["state"] != last for v in after) and not any(v[3] == "event" and v[2]["state"] == last for v in views):
                    broken["API-8 the stream lacks a change of state"].append((life, pos, [(v[1], v[3], v[2]["state"]) for v in views]))
        for life in {e["life"] for e in of["follower"] if not self.suffered(e["life"], "power", "put-back", "copy", "damage", "full")}:
            kept = {m["pos"] for box in of["inbox"] if box["life"] == life and box["last"] for m in box["rows"] if "pos" in m}
            if printed[life] != sorted(set(printed[life])) or kept - set(printed[life]):
                broken["DEV-3/MAIL-1 `inbox --follow` skipped or repeated"].append((life, sorted(kept - set(printed[life]))[:9]))

    def rosters(self):
        of, broken = self.of, self.broken
        upset, reached = defaultdict(list), defaultdict(list)
        for f in of["fault"]:
            upset[f["who"]].append((f["t"], f["what"]))
        for e in of["status"]:
            life, name = e["life"], self.name(e["life"])
            if reached[life] and e["version"] < reached[life][-1][1]:
                broken["ROS-1/B1 a roster went back"].append(e)
            if not reached[life] and self.lives[life].get("how") in ("restore", "put-back") and (had := reached[self.lives[life]["parent"]]) and e["version"] < had[-1][1]:
                self.limits["a restored folder went back to an older roster"].append((life, e["version"], had[-1][1]))
            reached[life].append((e["t"], e["version"]))
            for flag in ("alarm", "copied", "damage", "expired", "clock_wrong", "revoked", "restored"):
                cause = flag == "restored" and (self.changed(name, "restored") or self.damaged(name)) or flag == "copied" and self.changed(name, "copy") or self.has_cause(life, flag, e["t"])
                if e.get(flag) and not cause:
                    broken[f"API-14 status says {flag} without cause"].append((life, e["t"], e[flag]))
        for r in of["roster"][1:]:
            for life, born in self.lives.items():
                when = next((t for t, v in reached[life] if v >= r["version"]), self.buried.get(life, self.end))
                thin = [(t, next((u for u, w in upset[life] if u > t and w == "over"), NEVER)) for t, w in upset[life] if w in ("thin", "lossy")]  # such a link is still an honest path
                clear = max([r["at"], born["t"]] + [t for t, _ in upset[life] if t < when and not any(t in span for span in thin)])
                self.counts["slowest roster, s"] = max(self.counts["slowest roster, s"], round(when - clear))
                if when - clear > 60:
                    broken["ROS-2/B3 a roster took over 60 s"].append((life, r["version"], round(when - clear)))
        for f in [f for f in of["fault"] if f["what"] == "lapse"]:
            over = next(g["t"] for g in of["fault"] if g["what"] == "over" and g["who"] == "root" and g["t"] > f["t"])
            for key, t in self.stored_by.items():
                began = self.first_try[key[0]]
                if f["ends"] + 1 < began and t < over and any(when < began and v == f["version"] for when, v in reached[self.requests[key[0]]["life"]]):
                    broken["TIME-1/B4 a message was taken after the expiry"].append((key, began, f))
        for life, e in self.final.items():
            if not e["status"].get("can_send"):
                broken["TIME-6/REV-11 cannot send at rest"].append((life, e["status"]))

    def keys(self):
        """Revocations, copies and new keys."""
        for e in self.of["revoked"]:
            for t, m in self.held[e["life"]].values():
                if self.first_try.get(m["tag"], 0) > e["t"] and (e["code"] == 0 or "confirm" in e["said"]):
                    self.judge(e["code"], "a third relay served a revoked phone", "REV-3 a revoked phone got new mail", (e["life"], m["tag"], e["said"]))
            for key in self.got:
                if e["code"] == 0 and self.got[key] and self.requests[key[0]]["life"] == e["life"] and self.first_try[key[0]] > e["t"] + 1:
                    self.broken["REV-5 mail that a revoked phone wrote arrived"].append((key, e["life"], self.first_try[key[0]], e["t"]))
        for e in [e for e in self.of["born"] if e.get("how") == "copy"]:
            both, ends = (e["life"], e["parent"]), min(self.buried.get(life, NEVER) for life in (e["life"], e["parent"]))
            calm = ends - e["t"] > 15 and not any(f["who"] in both and e["t"] < f["t"] < ends for f in self.of["fault"])
            if calm and {s["life"] for s in self.of["status"] if s.get("copied")} & set(both) != set(both):
                self.broken["BAK-8 two running copies did not both warn"].append((both, e["t"], ends))
        for life, box in self.held.items():
            known, orders = {}, [m["order"] for _, (_, m) in sorted(box.items()) if "order" in m]
            if orders != sorted(set(orders)):
                self.broken["TEAM-10 the order of a conversation is not that of the inbox"].append(life)
            whole = self.lives[life]["kind"] != "restored" and not self.changed(self.name(life), "copy") and not any(b - a > 1 for a, b in zip(sorted(box), sorted(box)[1:]))
            for pos, (t, m) in sorted(box.items()):
                if m.get("key_changed") and not self.changed(m["from"], "replacement"):
                    self.broken["DEV-4 a key is called new without cause"].append((life, pos, m["from"]))
                if m["tag"] in self.requests:
                    key, before = self.line(self.requests[m["tag"]]["life"])[-1], known.setdefault(m["from"], set())
                    marked = any(o.get("key_changed") and o["from"] == m["from"] for p, (_, o) in box.items() if p <= pos)
                    if whole and before and key not in before and self.lives[key]["t"] > max(self.lives[k]["t"] for k in before) and not marked:
                        self.broken["DEV-4 a new key's first message is not marked"].append((life, pos, m["tag"], sorted(before), key, t))
                    before.add(key)

    def brought_back(self, name, removal, call):
        """An appointment adds someone too, if its author's list has her as gone. It must then have been sent a list since, and have more changes than the removal's."""
        changes = lambda e: (e["after"]["version"] or 0) >> VERSION_HASH_BITS
        had_news = lambda: any(life == removal["life"] and it.get("automatic") and (it.get("team_id"), it["to"]) == (removal["team"], self.name(call["life"])) and removal["t0"] < t < call["t"] + 2
                               for (life, _), views in self.seen.items() for _, t, it, _ in views if it["state"] == "delivered")
        is_done = call["code"] in (0, 503) or call["code"] == 200 and changes(call) > changes(removal)  # one that broke off may be done
        return removal["t0"] < call["t"] and (name in call["add"] or name in call["appoint"] and is_done and had_news())

    def teams(self):
        changes = defaultdict(list)
        for e in self.of["team"]:
            changes[e["team"]].append(e)
            self.counts["team changes"] += e["code"] == 200
        for a in self.of["answer"]:
            q, names = self.requests[a["tag"]], [line.get("to") for line in a["lines"]]
            if q["how"] == "alert" and a["code"] == 200 and all(names) and sorted(names) != q["to"]:
                self.broken["API-6 an alert did not answer once for each name"].append((a["tag"], q["to"], a["lines"]))
            for e in changes[q["team"]] if q["how"] == "post" else []:
                for name in set(e["remove"]) & set(names):
                    if e["code"] == 200 and e["life"] == q["life"] and e["t"] < self.first_try[a["tag"]] and not any(
                            (self.brought_back(name, e, o) or self.name(e["life"]) in o["remove"] + o["demote"]) and o["t0"] < a["t"] for o in changes[q["team"]]):
                        self.broken["MGR-2 a manager's post went to someone whom she had removed"].append((a["tag"], name, e))
        for e in self.of["confirm"]:  # only a dismissal, or the end of a manager's phone, leaves a device unable to tell
            self.counts["doubts confirmed"] += 1
            signers = {self.name(o["life"]) for o in changes[e["team"]]}
            if not any(signers & set(o["remove"] + o["demote"]) or self.changed(self.name(o["life"]), "replacement", after=o["t0"]) for o in changes[e["team"]]):
                self.broken["TEAM-8 a change is in doubt without cause"].append(e)
        for e in self.of["accept"]:  # only a device that has gone back itself may leave a restored one without an answer
            self.counts["old lists accepted"] += 1
            sure = [life for life, t in e["lists"].items() if self.name(life) in e["lists"][e["life"]]["members"] and t["state"] == "accepted" and not t.get("doubts")
                    and len(self.by_name[self.name(life)]) == 1 and not self.damaged(self.name(life)) and self.name(e["life"]) in t["members"]]
            if sure or e["code"] != 200:
                self.broken["TEAM-9 a phone refuses to post at rest, though a member can answer it"].append((e["life"], e["team"], e["code"], sure))
        for seen in self.of["lists"]:
            for team, made in changes.items():
                lists = {life: teams[team] for life, teams in seen["lists"].items() if team in teams}
                if not lists:
                    continue
                fullest = max((t for t in lists.values() if t["state"] != "removed"), key=lambda t: sum(o["version"] == t["version"] for o in lists.values() if o["members"]), default=None)
                steady = not any(self.changed(self.name(e["life"]), "restored", "replacement") for e in made)
                for life, t in lists.items() if fullest else []:
                    name, case = self.name(life), (team, life, t, "most have", fullest)
                    self.counts["lists compared"] += 1
                    differs = (t["members"], t["managers"]) != (fullest["members"], fullest["managers"]) if name in fullest["members"] else name in t["members"] and t["state"] != "removed"
                    if differs and seen["when"] == "after posts":
                        self.broken["TEAM-8/TEAM-9 members end with different lists"].append(case)
                    elif differs and steady and len(self.by_name[name]) == 1:
                        self.broken["TEAM-6 every list is delivered, and a member has another"].append(case)
                for e in [e for e in made if e["code"] == 200 and fullest and seen["when"] == "after posts" and e["life"] in self.final]:
                    dismissed = any(self.name(e["life"]) in o["remove"] + o["demote"] for o in made)  # that wins over what she did unaware of it
                    for name in e["remove"]:
                        if name in fullest["members"] and not dismissed and not any(self.brought_back(name, e, o) for o in made):
                            self.broken["MGR-2/MGR-3 a removal did not stand"].append((team, name, e))
                    for name in e["add"] if steady else []:
                        if name not in fullest["members"] and not dismissed and not any(name in o["remove"] for o in made):
                            self.broken["MGR-1 an addition that nobody undid is gone"].append((team, name, e))

    def roll_calls(self):
        of, broken = self.of, self.broken
        given, ids = {}, {}  # an answer's tag -> what is known of it
        for e in of["call_try"]:
            if e["step"] == "answer":
                given[e["body"]] = {"call": e["id"], "life": e["life"], "name": self.name(e["life"]), "state": e["state"], "t0": e["t"], "stored": NEVER, "saved": NEVER, "delivered": NEVER}
        for e in of["call_step"]:
            if e["step"] == "answer" and e["code"] in (200, 202):
                given[e["body"]]["stored"] = e["t"]
                if e["error"] != "timeout" and RANK.get(e["delivery"], 3) < RANK[e["wait"]]:
                    self.noted["an answer returned before its state, or another message followed it"].append(e)
        for e in [e | {"tag": e["body"]} for e in of["call_step"] if e["step"] == "answer"] + [e | {"tag": e["answers"][-1]} for e in of["call"] if e["answers"]]:
            for state in ("saved", "delivered"):
                if RANK.get(e["delivery"], 0) >= RANK[state] and e["tag"] in given and given[e["tag"]]["life"] == e["life"]:
                    given[e["tag"]][state] = min(given[e["tag"]][state], e["t"])
        for e in of["call_start"]:
            if e["id"] and ids.setdefault(e["tag"], e["id"]) != e["id"]:
                broken["CALL-2 a repeat started a second roll call"].append(e)
        starts = {e["id"]: e for e in of["call_start"] if e["id"]}
        self.counts["roll calls"], self.counts["roll call answers"] = len(starts), sum(a["stored"] < NEVER for a in given.values())
        hers = defaultdict(list)
        for tag, a in given.items():
            hers[a["call"], a["name"]].append(a | {"tag": tag})
        touched = {(e["id"], self.name(e["life"])): e["t"] for e in reversed(of["call_try"])}
        tables = [e for e in of["call"] if e["mine"] and e["people"]] + [c | {"life": life, "t0": e["t"] - 2, "t": e["t"], "last": True} for life, e in self.final.items() for c in e["calls"] if c["people"]]
        for e in tables:
            caller, born = self.name(e["life"]), self.lives[e["life"]]
            for name, row in e["people"].items():
                self.counts["rows checked"] += 1
                counted, case = given.get(row["answer"]), (e["life"], e["id"], e["t"], name, row)
                if any(given.get(tag, {}).get("name") != name or given[tag]["call"] != e["id"] for tag in row["answers"]) or row["state"] in ("safe", "help") and (not counted or counted["state"] != row["state"]):
                    broken["CALL-4/CALL-6 a row has an answer that she never gave"].append(case)
                    continue
                if row["state"] == "safe" and row["doubt"] or row["state"] == "seen" and touched.get((e["id"], name), NEVER) > e["t"]:
                    broken["CALL-4/CALL-5 safe with a doubt, or seen though never shown"].append(case)
                later = [a for a in hers[e["id"], name] if not counted or a["t0"] > counted["stored"]]
                if e.get("last"):  # at rest the table has all that was saved, or is on a living phone
                    owed = [a for a in later if a["stored"] < NEVER and (a["life"] in self.final or a["saved"] < NEVER)]
                    if row["state"] == "help":  # the row has a replaced phone's "safe", which ends no call for help
                        owed = [a for a in owed if not (a["state"] == "safe" and a["tag"] in row["answers"] and self.changed(name, "replacement", after=a["t0"]))]
                    hopeless = all(a["life"] in self.buried and a["t0"] < born["t"] or self.changed(caller, "copy") for a in owed) and len(self.by_name[caller]) > 1
                    if owed and (not row["doubt"] or not hopeless):
                        self.judge(hopeless and row["state"] != "safe", "a roll call's answer was lost with both ends' stores", "CALL-4/CALL-10 at rest a row lacks her latest answer", (*case, owed[-1]))
                    if row["state"] == "safe" and e["state"] == "open" and self.changed(name, "replacement", after=counted["t0"]):
                        broken["CALL-4/CALL-9 safe on the word of a phone that has been replaced"].append(case)
                    if row["state"] == "not_reached" and self.by_name[name] and self.by_name[name][-1]["life"] in self.final and e["state"] == "open":
                        broken["CALL-5/CALL-9 not reached at rest"].append(case)
                elif row["state"] == "safe" and (helps := [a for a in later if a["state"] == "help" and a["delivered"] < e["t0"] and (born["t"] < a["t0"] or born.get("how") == "restore")]) and not self.changed(caller, "copy"):
                    broken["CALL-3/CALL-4 safe, after a later call for help was delivered"].append((*case, helps[-1]))
            if e.get("last") and {s: n for s, n in e["counts"].items() if n and s != "unknown"} != collections.Counter(row["state"] for row in e["people"].values()):
                broken["CALL-1 the counts differ from the table"].append((e["life"], e["id"], e["counts"]))
        read = {(self.name(life), m["tag"]) for life, box in self.held.items() for _, m in box.values()}
        for tag, a in given.items():
            caller = self.name(starts[a["call"]]["life"]) if a["call"] in starts else None
            if caller and a["stored"] < NEVER and (a["life"] in self.final or a["saved"] < NEVER) and (caller, tag) not in read and len(self.by_name[caller]) == 1 and not self.damaged(caller):
                broken["CALL-6 an answer is not in the caller's inbox"].append((tag, a))
        closed = {e["id"] for e in of["call_step"] if e["step"] == "close" and e["code"] == 200 and e["life"] in self.final}
        for call, e in starts.items():
            mine = [c for c in self.final.get(e["life"], {}).get("calls", []) if c["id"] == call]
            if e["life"] in self.final and not (mine and set(mine[0]["people"] or {}) >= set(e["to"])):
                broken["CALL-1 a roll call or its rows are lost"].append(e)
            for name in e["to"] if mine else []:
                life = next((x["life"] for x in self.by_name[name] if x["life"] in self.final), None)
                theirs = [c["state"] for c in self.final[life]["calls"] if c["id"] == call] if life else None
                if life and theirs != ["closed" if call in closed else mine[0]["state"]] and (theirs or mine[0]["state"] == "open" or len(self.by_name[name]) == 1):
                    broken["CALL-7/CALL-9 someone lacks the question, or its end"].append((call, e["life"], mine[0]["state"], life, theirs))

    def unsent(self):
        steps = defaultdict(lambda: defaultdict(set))
        for e in self.of["unsent"]:
            steps[e["tag"]][e["step"]].add(e["code"])
        for tag, codes in steps.items():
            q, done = self.requests[tag], lambda step: bool(codes[step] & {200, 204})
            if self.got.get((tag, q["to"][0])) and "send" not in {step for step in codes if codes[step]}:
                self.broken["MSG-14 an unsent message left unasked"].append((tag, dict(codes)))
            if q["life"] not in self.final:
                continue
            self.counts["unsent checked"] += 1
            kept = [m for m in self.final[q["life"]]["unsent"] if m["tag"] == tag]
            if kept and (done("send") or done("delete")):
                self.broken["MSG-14 an unsent message is back"].append((tag, q["life"], dict(codes)))
            elif kept and (kept[0]["sha"] != q["sha"] or done("files") and kept[0]["sums"] != q["sums"]) and not self.suffered(q["life"], "damage"):
                self.broken["MSG-14 an unsent message is altered, or lacks its files"].append((tag, q["life"], kept, q["sums"]))
            elif not kept and done("keep") and not codes["delete"] and not self.got.get((tag, q["to"][0])) and not done("send"):
                self.broken["MSG-14 an unsent message is lost"].append((tag, q["life"], dict(codes)))

    def drafts(self):
        last = {}  # a conversation -> the last draft that was confirmed, and any later ones that may have been stored
        for e in self.of["draft"]:
            last[e["life"], e["to"]] = {e["sha"]} if e["code"] == 200 else last[e["life"], e["to"]] | {e["sha"]} if last.get((e["life"], e["to"])) else None
        for (life, to), allowed in last.items():
            if allowed and life in self.final:
                self.counts["drafts checked"] += 1
                if not any(c["id"] == to and c.get("draft") in allowed for c in self.final[life]["conversations"]):
                    self.broken["PAGE-2/API-16 a draft is lost"].append((life, to))

    def may_hold_a_void_card(self, sender, to):
        """A sender that has not written since a disowning cannot know which key its next message will go to."""
        disowned = max([f["t"] for f in self.of["fault"] if f["what"] == "disown-enroller"], default=None)
        since = min([r["at"] for r in self.of["roster"] if disowned and r["at"] > disowned], default=NEVER)
        return since < NEVER and not any(name == to and came and self.name(self.requests[tag]["life"]) == sender and self.first_try.get(tag, 0) > since for (tag, name), came in self.got.items())

    def secrecy(self):
        """A record shows only what each end says."""
        says = {(self.name(life), c["id"]): c.get("protected") or {} for life, e in self.final.items() for c in e["conversations"]}
        sent = collections.Counter((self.name(self.requests[tag]["life"]), to) for (tag, to), came in self.got.items() if came and self.requests[tag]["life"] in self.final and came[-1][0] in self.final)
        for (a, b), protected in says.items():
            self.counts["pairs protected"] += bool(protected.get("sending"))
            if protected.get("receiving") and (b, a) in says and not says[b, a].get("sending") and len(self.by_name[b]) == len(self.by_name[a]) == 1 and not self.damaged(a) and not self.damaged(b) \
                    and not self.may_hold_a_void_card(b, a):
                self.broken["FS-3 protected at the recipient, and not at the sender"].append((b, a, says[b, a]))
            if sent[a, b] > 4 and a != b and not protected.get("sending"):
                self.noted["a pair is not protected at rest"].append((a, b, sent[a, b], protected))

    def operators(self):
        of = self.of
        for e in of["died"]:
            harmed = any(f["what"] in ("damage", "damage-relay") and f["who"] in (self.line(e["who"]) if e["who"] in self.lives else [e["who"]]) for f in of["fault"])
            (self.noted["a process ended after damage"] if harmed else self.broken["a process ended by itself"]).append(e | {"log": e["log"][-400:]})
        for e in of["unready"]:
            self.broken["MAIL-16 a relay was not ready within 60 s"].append(e)
        for e in of["op"]:
            if e["code"] and ("--wait" in e["args"] or "--check" in e["args"] and "could NOT be revoked" not in e["said"] and "is NOT finished" not in e["said"] and not any(b.get("how") == "copy" for b in of["born"])):
                self.broken["OPS-5/OPS-11 not settled at rest"].append((e["args"][1], e["said"][-700:]))
            elif e["code"]:
                self.noted["a command failed"].append((e["t"], e["args"][:2], e["said"][-300:]))
        for e in of["relays"]:
            if left := {r["name"]: r["queued"] for r in e["rows"] if r.get("queued") and not r.get("removed")}:
                self.noted["letters left at relays"].append(left)
        for kind in ("log", "unsafe", "rig"):
            for e in [e for e in of[kind] if e.get("loading", True)]:
                self.noted[kind].append(e["error"][-700:] if kind == "rig" else e)
