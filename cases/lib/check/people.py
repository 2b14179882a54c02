"""Judges a record of rig/people.py: the four promises, and what docs/people.md, duty.md, staff.md and roll-call.md add to them."""
from collections import defaultdict
from check.brief import NEVER, Brief, person
from check.promises import home

RANK = {"not_sent": 0, "queued": 0, "saved": 1, "delivered": 2, "taken": 3, "closed": 4}
DESKS = "nsecurity", "nhq"


class Staff(Brief):
    def rules(self):
        return super().rules() + [self.every_device, self.states, self.sent_elsewhere, self.revocations, self.files, self.outages, self.datagrams, self.help, self.roll_calls, self.searches, self.health]

    def line(self, life):
        """A folder, and those that it is a restore of."""
        return [life] + (self.line(self.lives[life]["source"]) if "source" in self.lives[life] else [])

    def phone(self, life):
        """Every folder that has had this one's key."""
        return [other for other in self.lives if self.line(other)[-1] == self.line(life)[-1]]

    def was_revoked(self, name, t):
        return any(self.name(f["who"]) == name and f["t"] < t for f in self.faults("revoke"))

    def is_for_siblings(self, key):
        """A note to herself goes to her other devices, if she has any."""
        return person(self.name(self.requests[key[0]]["life"])) == key[1] and len({self.name(life) for life in self.folders(key[1])}) > 1

    def covered(self):
        """The messages for which a wait for `saved` was over."""
        return {key for key, _, _, row in self.views if row["state"] in ("saved", "delivered") and not row.get("unsaved")}

    def every_device(self):
        """Each device gets what was written after it joined, or names a gap if a restore lost that."""
        covered = self.covered()
        saved = {(key, c["device"]) for key, _, _, row in self.views for c in row.get("copies") or [] if c["state"] in ("saved", "delivered")}
        for key in self.stored:
            q, said = self.requests[key[0]], self.said[key]
            gone, sender = self.ended[q["life"]] < NEVER, self.name(q["life"])
            if "cancelled" in said:
                continue
            for life in [life for life in self.folders(key[1]) if life in self.final and self.lives[self.line(life)[-1]]["t"] < self.began[key[0]]]:
                if self.name(life) == sender and len(self.folders(key[1])) > 1 or self.lives[q["life"]].get("old") and self.name(life) != key[1]:
                    continue  # a note to herself is for her others, and 4.0.0 writes only to a first device
                if gone and key not in covered and (key, self.name(life)) not in saved:
                    continue  # its lost sender had said nothing good of this copy
                self.counts["copies owed"] += 1
                case = key, q["life"], q["how"], self.began[key[0]], said, "lacks at", life, "has at", [c[:2] for c in self.got.get(key, [])]
                if any(m["tag"] == key[0] for _, m in self.box[life].values()):
                    continue
                if any(folder in self.phone(life) for folder, _, _ in self.got.get(key, [])):
                    self.counts["gaps owed"] += 1
                    if not any(g["from"] in (sender, person(sender)) for g in self.final[life]["gaps"]):
                        self.judge(None, "a restored device lacks mail, and names no gap", case)
                elif key in self.got or not {"saved", "delivered"} & set(said):
                    lost = gone and self.lost_a_cell([life], self.began[key[0]])
                    limit = "a whole cell was lost, and its sender is gone" if lost else None
                    self.judge(limit, "one of her devices never got it", case)

    def states(self):
        had = {(key, self.name(life)): t for key, came in self.got.items() for life, t, _ in came}
        for key, life, t, row in self.views:
            for c in [c for c in row.get("copies") or [] if c["state"] == "delivered" and not c.get("own") and key[1] != person(self.name(life))]:
                self.counts["delivered copies checked"] += 1
                if (key, c["device"]) not in had and not any(e["life"] in self.folders(key[1]) and e["wiped"] for e in self.of["buried"]):
                    self.broken["a copy is called delivered, and is not in that device's inbox"].append((key, life, t, c))
            if row["state"] == "saved" and (lacking := [c for c in row.get("copies") or [] if c["state"] == "queued" and not c.get("own") and not self.was_revoked(c["device"], t)]):
                self.broken["saved, while a copy is only queued"].append((key, life, t, lacking))
        written = {(life, row["id"]) for _, life, _, row in self.views}
        for e in [e for e in self.of["outbox"] if e["last"]]:
            living = {name for life in self.final for name in (self.name(life), person(self.name(life)))}
            for row in [row for row in e["rows"] if row.get("state") in ("queued", "saved") and row["to"] in living]:
                is_text = (e["life"], row["id"]) in written
                if row.get("no_device") and not is_text and any(self.name(life) not in map(self.name, self.final) for life in self.folders(person(row["to"]))):
                    continue  # a notice, or part of a roll call, waits for that slot's next device
                self.broken["still undelivered at rest"].append((e["life"], {k: row.get(k) for k in ("pos", "to", "state", "reason", "sent", "copies", "automatic", "size")}))

    def sent_elsewhere(self):
        """What she sends from one device shows once on her others, and not in their inboxes."""
        for life, last in self.final.items():
            who, shown = person(self.name(life)), defaultdict(int)
            for m in last["written_elsewhere"]:
                shown[m["tag"], m["conversation"]] += 1
            for key, times in shown.items():
                if times > 1 and key[0] in self.requests and len(self.phone(life)) == 1:
                    self.broken["her own message shows twice"].append((life, key))
            for key in [key for key in self.stored if len(self.phone(life)) == 1 and "cancelled" not in self.said[key] and key[1] not in (who, "nobody-here")]:
                q = self.requests[key[0]]
                if q["how"] in ("send", "command") and q["life"] in self.final and q["life"] != life and person(self.name(q["life"])) == who and self.lives[life]["t"] < self.began[key[0]]:
                    self.counts["own copies owed"] += 1
                    if key not in shown:
                        self.broken["her own message does not show on her other device"].append((life, self.lives[life]["t"], key, q["life"], self.began[key[0]], self.said[key]))

    def revocations(self):
        for e in [e for e in self.of["revoked"] if e["code"] == 0]:
            for t, m in self.box[e["life"]].values():
                if self.began.get(m["tag"], 0) > e["t"]:
                    self.broken["a revoked device got new mail"].append((e["life"], e["t"], m["tag"], t))
            for key in self.got:
                if self.requests[key[0]]["life"] == e["life"] and self.began.get(key[0], 0) > e["t"] + 1:
                    self.broken["mail that a revoked device wrote arrived"].append((key, e["life"], e["t"], self.began[key[0]]))

    def files(self):
        for e in [e for e in self.of["file"] if e["tag"] in self.requests]:
            self.counts["files read"] += 1
            if e["sha"] != self.requests[e["tag"]]["sums"][e["n"]]:
                self.broken["a file was altered"].append(e)
        for e in [e for e in self.of["inbox"] if e["last"]]:
            for m in [m for m in e["rows"] if any(f["state"] != "complete" for f in m.get("attachments", []))]:
                sender = self.requests[m["tag"]]["life"]
                unsaved = self.ended[sender] < NEVER and (m["tag"], person(self.name(e["life"]))) not in self.covered()
                had = {n for old in self.line(e["life"])[1:] for seen in self.of["inbox"] if seen["life"] == old for row in seen["rows"] if row.get("id") == m["id"]
                       for n, f in enumerate(row["attachments"]) if f["state"] == "complete"}
                fetched = m["pos"] in self.inherited[e["life"]] and all(f["state"] == "complete" or f["state"] == "lost" and n in had for n, f in enumerate(m["attachments"]))
                limit = "a file's sender ended before it was saved" if unsaved else "a lost store had fetched a file, which the restored one shows as lost" if fetched else None
                self.judge(limit, "a file never came", (e["life"], m["pos"], m["tag"], sender, [(f["state"], f.get("reason")) for f in m["attachments"]]))

    def homes(self, name, since, until):
        rosters = self.of["roster"]
        return {home(name, list(r["cells"])) for r, later in zip(rosters, rosters[1:] + [{"at": NEVER}]) if r["at"] - 20 < until and later["at"] + 20 > since}

    def outages(self):
        """While a cell is down nothing is saved for its people, and mail passes between devices that are connected."""
        for f in self.faults("outage"):
            cell, down = f["who"], f["t"] + 2
            back = next(g["t"] for g in self.faults("ending", at=[cell]) if g["t"] > f["t"])
            there = lambda name: self.homes(name, down, back) == {cell}
            for key, life, t, row in self.views:
                if down < self.began[key[0]] and t < back and row["state"] == "saved" and there(key[1]) and not self.was_revoked(key[1], t) and not self.is_for_siblings(key) and (not row.get("copies") or any((c["device"], c["state"]) == (key[1], "saved") for c in row["copies"])):
                    self.broken["saved, while her cell is down"].append((key, life, t, row))
            at_home = {life for life in self.lives if there(self.name(life))}
            self.counts["arrived while her cell was down"] += sum(down < t < back for came in self.got.values() for life, t, _ in came if life in at_home)
            steady = {life for life, e in self.lives.items() if e["kind"] in ("first", "added") and not e.get("old") and e["t"] < self.of["loading"][0]["t"] and self.ended[life] > back
                      and not any(a < back and b > down for a, b, _ in self.spans(life))}
            lapsed = any(g["t"] < back and g["ends"] + 15 > down for g in self.faults("lapse"))
            for key in [key for key in self.stored if down + 40 < self.began[key[0]] < back - 25 and self.requests[key[0]]["life"] in steady and "cancelled" not in self.said[key] and not lapsed]:
                for life in [life for life in self.folders(key[1]) if life in steady and there(self.name(life)) and life != self.requests[key[0]]["life"]]:
                    took = min([t for folder, t, _ in self.got.get(key, []) if folder == life], default=NEVER) - self.stored[key]
                    self.counts["owed a way past a cell that was down"] += took < back - self.stored[key]
                    if took > back - self.stored[key]:
                        self.broken["mail between connected devices waited for the cell"].append((key, self.requests[key[0]]["life"], life, self.stored[key], (down, back), took))
            for e in [e for e in self.of["outage_seen"] if e["cell"] == cell and down + 58 < e["t"] < back]:
                for life, says in e["says"].items():
                    if life in steady and there(self.name(life)) and not says["home_down"]:
                        self.broken["a device does not say that its cell is down"].append((life, e["t"], says))

    def datagrams(self):
        for e in self.of["only_datagrams"]:
            self.counts["arrived by datagram"] += sum(e["t0"] < t < e["t"] and self.requests[tag]["life"] == e["life"] and e["t0"] - 5 < self.stored.get((tag, to), 0)
                                                      for (tag, to), came in self.got.items() for _, t, _ in came)
            for f in [f for f in self.faults("lapse") if f["ends"] + 1 < e["t0"] and [s["version"] for s in self.of["status"] if s["life"] == e["life"] and s["t"] < e["t"]][-1] == f["version"]]:
                self.counts["starts under an expired roster"] += 1
                cut = max(g["t"] for g in self.faults("wake", at=[e["life"]]) if g["t"] < e["t0"])
                for key in [key for key, came in self.got.items() if self.requests[key[0]]["life"] == e["life"] and cut < self.began.get(key[0], 0) and came[0][1] < e["t"]]:
                    self.broken["P4 a letter left in a datagram under an expired roster"].append((key, e, f))
        least = self.counts["bytes up for each name of a list"] = min(e["bytes"] // e["names"] for e in self.of["list_bytes"])
        if least >= 500:
            self.broken["a text of 500 bytes to a list did not go up once"] += self.of["list_bytes"]

    def help(self):
        tries, done = {e["tag"]: e for e in self.of["help_try"]}, {e["tag"]: e for e in self.of["help_step"] if e["code"] == 200}
        views = [(e["life"], e["t"], c) for e in self.of["help"] for c in e["calls"]] + [(life, e["t"], c) for life, e in self.final.items() for c in e["help"]]
        touches = defaultdict(list)
        for e in tries.values():
            if e["about"] and not any(s["tag"] == e["tag"] and 400 <= s["code"] < 500 for s in self.of["help_step"]):
                touches[person(e["about"]["from"])].append(e)
        self.counts.update(f"help: {e['step']}" for e in done.values())
        at_desks = {(c["device"], c.get("text")) for life, _, c in views if not c["mine"]}
        for life, t, c in views:
            lines = [tries[line[:-1]] for line in c.get("text", "").splitlines() if line[:-1] in tries]
            said, case = max(lines, key=lambda e: e["t"], default=None), (life, t, c)
            if any(self.name(e["life"]) != c["device"] for e in lines):
                self.broken["a call has another's text"].append(case)
            if RANK[c["state"]] >= RANK["taken"] and not any(e["t"] < t and (c["state"] == "taken" or e["step"] == "close") and self.name(e["life"]) == c.get("by") for e in touches[person(c["from"])]):
                self.broken["a call is taken or closed, and that dispatcher has not touched it"].append(case)
            if c["state"] == "closed" and said and not any(e["step"] == "close" and said["t"] < e["t"] < t for e in touches[person(c["from"])]):
                self.broken["a call is closed, though she has called since"].append(case)
            if c.get("ringing") and c["state"] == "closed":
                self.broken["a closed call rings"].append(case)
        lasting = set(self.final) | {e["life"] for e in self.of["help_saved"] if not self.faults("lost-cell")}
        for e in [e for e in self.of["help_step"] if e["step"] == "call" and e["code"] >= 400 and e["lines"][0]["code"] not in ("stopped", "revoked")]:
            self.broken["a call for help was refused"].append(e)
        for life, e in self.final.items():
            if person(self.name(life)) in self.of["staff"][0]["people"] and not self.lives[life].get("old") and not e["status"].get("duty"):
                self.broken["at rest a device has no help button"].append((life, self.lives[life]["kind"], self.lives[life]["t"]))
        for tag, e in [(tag, e) for tag, e in done.items() if e["step"] == "call" and e["life"] in lasting]:  # her last words are at every desk
            name, began = self.name(e["life"]), tries[tag]["t"]
            if any(o["step"] == "call" and self.name(o["life"]) == name and o["t"] > began for o in tries.values()):
                continue
            closed = any(o["step"] == "close" and o["t"] > began for o in touches[person(name)])
            for seat in [life for life in self.final if person(self.name(life)) in DESKS and self.lives[life]["t"] < began]:
                self.counts["calls owed to a desk"] += 1
                theirs = [c for c in self.final[seat]["help"] if person(c["device"]) == person(name)]
                if strays := [c for c in theirs if c["from"] != person(name)]:
                    self.broken["a call is shown under the wrong name"].append((seat, strays))
                if not closed and not any(c["state"] != "closed" and c["device"] == name for c in theirs) and e["life"] in self.final:
                    self.broken["an open call is not open at a desk"].append((tag, e["life"], began, seat, theirs))
                due = began + 20 if person(self.name(seat)) == DESKS[0] else min([t for life, t, c in views if life == seat and c["device"] == name], default=NEVER) + 190
                if self.final[seat]["t"] > due and not touches[person(name)] and theirs:
                    self.counts[f"calls that must ring at {person(self.name(seat))}"] += 1
                    if not any(c.get("ringing") for c in theirs):
                        self.broken["a call that nobody has taken does not ring"].append((tag, began, seat, theirs))
            if not closed and e["life"] not in self.final and not any(c["device"] == name for seat in self.final.values() for c in seat["help"]):
                self.broken["a saved call is at no desk"].append((tag, e["life"], began))
            if not closed and e["life"] in self.final and not any(c["state"] in ("delivered", "taken") for c in self.final[e["life"]]["help"] if c["device"] == name):
                self.broken["at rest she is not shown that her call is at the desk"].append((tag, e["life"], self.final[e["life"]]["help"]))
        for life, e in self.final.items():
            for c in [c for c in e["help"] if c["mine"] and c["state"] in ("delivered", "taken") and not any(device == c["device"] for device, _ in at_desks)]:
                self.broken["a call is called delivered, and no desk has shown it"].append((life, c))
            for c in [c for c in e["help"] if not c["mine"] and c.get("by") and c["state"] in ("taken", "closed")]:
                hands = [o["life"] for o in touches[person(c["from"])] if o["tag"] == c.get("reply", "")[:-1]]
                if hands and not set(self.phone(hands[0])) & set(self.final) and self.ended[hands[0]] < e["t"] - 70:
                    self.broken["a call stays taken or closed by a revoked dispatcher"].append((life, c))
            for c, table in [(c, table) for c in e["help"] for table in e["calls"] if not c["mine"] and c["state"] != "closed" and c["from"] in (table["people"] or {})]:
                self.counts["open calls looked up in a table"] += 1
                if table["people"][c["from"]]["state"] != "help":
                    self.broken["her call is open at a desk whose table does not say help"].append((life, table["id"], table["people"][c["from"]], c))
        self.calls_for_help = [(tries[tag]["t"], e["t"], e["life"]) for tag, e in done.items() if e["step"] == "call"]
        self.closes = {name: [e["t"] for e in its if e["step"] == "close"] for name, its in touches.items()}

    def roll_calls(self):
        given = {e["body"]: e | {"stored": NEVER, "saved": NEVER, "delivered": NEVER} for e in self.of["call_try"] if e["step"] == "answer"}
        for e in [e for e in self.of["call_step"] if e["step"] == "answer" and e["code"] in (200, 202)]:
            given[e["body"]]["stored"] = e["t"]
            for state in ("saved", "delivered"):
                if RANK.get(e["delivery"], 0) >= RANK[state]:
                    given[e["body"]][state] = e["t"]
        hers = defaultdict(list)
        for a in given.values():
            hers[a["id"], person(self.name(a["life"]))].append(a)
        self.counts["roll call answers"] = sum(a["stored"] < NEVER for a in given.values())
        for a in [a for a in given.values() if a["state"] == "safe" and a["stored"] < NEVER]:
            who = person(self.name(a["life"]))
            if any(life == a["life"] and stored < a["t"] and not any(began < t < a["stored"] for t in self.closes.get(who, [])) for began, stored, life in self.calls_for_help):
                self.broken["her device took `safe` while its call was open"].append(a)
        tables = [e for e in self.of["call"] if e["people"]] + [c | {"life": life, "t0": e["t"] - 5, "t": e["t"], "last": True} for life, e in self.final.items() for c in e["calls"] if c["people"]]
        for e in tables:
            for who, row in e["people"].items():
                self.counts["rows checked"] += 1
                answers, case = hers[e["id"], who], (e["life"], e["id"], e["t"], "own" if e["mine"] else "copy", who, row)
                if row["state"] == "safe":
                    counted = given.get(row["answer"])
                    if counted not in answers or counted["state"] != "safe" or counted["t"] > e["t"] or row["doubt"] or e["stale"]:
                        self.broken["a row is safe without her word, or despite a doubt"].append(case)
                        continue
                    known = lambda a: a["stored"] < NEVER and (a["life"] in self.final or a["saved"] < NEVER) if e.get("last") else e["mine"] and a["delivered"] < e["t0"]
                    for a in [a for a in answers if a["state"] == "help" and known(a)]:
                        if not any(o["state"] == "safe" and o["t"] > a["t"] and (self.name(o["life"]) == self.name(a["life"]) or self.ended[a["life"]] < e["t"]) for o in answers):
                            self.broken["a row is safe, and a call for help stands"].append((*case, a))
                    if e.get("last") and e["state"] == "open" and any(person(self.name(life)) == who and life in self.final and not any(o["state"] == "safe" and o["t"] > began for o in answers) and began > counted["stored"]
                                             for began, _, life in self.calls_for_help):
                        self.broken["a row is safe, and she has since pressed the help button"].append(case)
                    if e.get("last") and e["state"] == "open" and not any(life in self.final for life in self.phone(counted["life"])):
                        self.broken["a row is safe on the word of a revoked device"].append(case)
                elif row["state"] == "not_reached" and e.get("last") and e["mine"] and e["state"] == "open" and any(life in self.final for life in self.folders(who)):
                    self.broken["a row is not reached at rest"].append(case)
                if e.get("last") and row["answer"] in given and any(
                        o["body"] in row["answers"] and o["state"] == row["state"] and o["life"] in self.final and o["t"] > given[row["answer"]]["stored"] + 3 for o in answers):
                    self.broken["a row shows an older answer than her latest of that kind"].append(case)
                if e.get("last") and e["mine"] and row["state"] != "help" and answers and (a := answers[-1])["stored"] < NEVER and a["life"] in self.final and row["state"] != a["state"]:
                    self.broken["at rest a row lacks her last answer"].append((*case, a))

    def searches(self):
        staff, answered = self.of["staff"][0]["people"], defaultdict(int)
        for e in [e for e in self.of["found"] if e["code"] == 200]:
            self.counts["searches"] += 1
            who, found = person(self.name(e["life"])), {c["name"]: c for c in e["it"].get("colleagues") or []}
            answered[who] += 1
            matches = {name for name, p in staff.items() if set(e["words"]) <= {p["job"], p["station"]}}
            if len(found) > 5 or any(name not in matches or {k: c.get(k) for k in staff[name]} != staff[name] for name, c in found.items()):
                self.broken["a search gives someone who does not match, or too many"].append(e)
            for r in [r for r in self.of["revoked"] if not r["code"] and r["t"] < e["t0"] and self.name(r["life"]) in found]:
                if not any(born["t"] < e["t"] + 30 and self.ended[life] > e["t0"] for life in self.folders(self.name(r["life"])) if life != r["life"] and (born := self.lives[life])):
                    self.broken["a search gives someone who has no device"].append((e, r["life"], r["t"]))
            whole = {name for name in matches if name != who and not self.faults("revoke", at=self.folders(name))}
            if whole - set(found) and not e["it"].get("more") and not any(f["t"] < e["t"] for f in self.faults("disown-enroller")):  # the rig signs no new list
                self.broken["a search leaves someone out, and does not say so"].append((e, sorted(whole - set(found))))
        for who, times in answered.items():
            self.counts["most searches of one person"] = max(self.counts["most searches of one person"], times)
            if times > 50:
                self.broken["over 50 searches of one person were answered"].append((who, times))

    def health(self):
        for e in self.of["died"] + self.of["unready"] + [e for e in self.of["op"] if e["code"] and "--wait" in e["args"]]:
            self.broken["a program ended, or the network did not settle"].append(e)
        for e in self.of["log"]:
            disks = self.faults("power", "empty-disk", "old-disk", "lost-cell")
            self.judge("a log has errors, after a disk's fault" if disks else None, "a log has errors", e)
