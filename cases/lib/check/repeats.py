"""check/causes.py, with promises that it leaves out. It judges a record of rig/repeating.py, and any of rig/run.py too."""
from check.causes import *


def is_order(m):
    return m.get("tag", "")[:1] == "o" and m["tag"][1:].isdigit()


class Strict(Traced):
    def __init__(self, record):
        self.name_textless(record)
        for e in record:  # the other checks pass over an order, as they do over a roll call's notes
            for m in [e["it"]] if e["k"] == "read" else e["rows"] if e["k"] == "inbox" else e.get("inbox", []) if e["k"] == "born" else []:
                m.update({"rollcall": None} if is_order(m) else {})
        timed = defaultdict(dict)  # a folder whose clock differs from the rig's hides these from the listing at its restore
        for e in record:
            if e["k"] == "read" and "expires" in e["it"]:
                timed[e["life"]][e["it"]["pos"]] = e["it"]
        for e in [e for e in record if e["k"] == "born" and "source" in e]:
            e["inbox"] += [m for pos, m in timed[e["life"]].items() if timed[e["source"]].get(pos, {}).get("cursor") == m["cursor"] and not any(o["pos"] == pos for o in e["inbox"])]
        self.allowed = []
        super().__init__(record)
        given_up = {(e["life"], e["pos"]) for e in self.of["cancel"]}
        self.drop("MSG-6 abandoned without damage", lambda case: any((life, case[1]) in given_up for life in self.line(case[0])))
        self.drop("API-14 status says clock_wrong without cause", lambda case: any(e["life"] == case[0] and abs(e["seconds"]) > 60 for e in self.of["skew"]))
        for part in (self.each_gap, self.timely_gaps, self.allowance, self.true_marks, self.fields, self.sent_files, self.sent_timers, self.unread, self.orders, self.textless):
            part()

    def name_textless(self, record):
        """A long text that comes again only for its files has no body, so its id must name it."""
        requests = {e["tag"]: e for e in record if e["k"] == "request" and e["size"] > 4096 and e["files"]}
        listed = [(e["life"], m) for e in record for m in ([e["it"]] if e["k"] == "read" else e["rows"] if e["k"] == "inbox" else e.get("inbox", []) if e["k"] == "born" else [])]
        requests |= {m["tag"]: m for _, m in listed if is_order(m) and m["size"] > 4096 and m.get("attachments")}  # only one that another folder has shown whole
        tags = {line.get("id"): e["tag"] for e in record if e["k"] == "answer" for line in e["lines"]} | {m["id"]: m["tag"] for _, m in listed if m.get("tag")}
        named = {}
        for life, m in listed:
            if m.get("unreadable") == "incomplete" and m.get("may_repeat") and (q := requests.get(tags.get(m["id"]))):
                m["tag"], m["sha"], m["textless"], named[life, m["pos"]] = q["tag"], q["sha"], True, q["tag"]
        for e in [e for e in record if e["k"] in ("file", "decline", "delete") and e.get("box", "inbox") == "inbox" and (e["life"], e["pos"]) in named]:
            e["tag"] = named[e["life"], e["pos"]]
        record[:] = [e for e in record if not (e["k"] == "again" and (e["box"], e["part"]) == ("inbox", "body") and (e["life"], e["pos"]) in named)]

    def textless(self):
        """Some other folder of its recipient must have acknowledged the text."""
        for key, arrivals in self.got.items():
            for life, pos, _, m in arrivals:
                self.counts["came without its long text"] += bool(m.get("textless"))
                if m.get("textless") and not (self.was_taken_whole(life, m) and (self.came_for_files(life, m) or self.recovered_by(life, pos))):
                    self.broken["MAIL-11 a long text is missing from its message"].append((life, pos, key))

    def drop(self, rule, excused):
        if left := [case for case in self.broken.pop(rule, []) if not excused(case)]:
            self.broken[rule] = left

    def unfinished_texts(self, name, sender, t):
        count = super().unfinished_texts(name, sender, t)
        self.allowed += [(name, sender, t)] * bool(count)
        return count

    def fell_in_a_gap(self, order, made, arrivals):
        """Its text was taken by a folder that then went back to before it. That folder reports the gap, and the sender shows the file as lost."""
        taken = min(t for _, _, t, _ in arrivals)
        return self.came_before_covers(arrivals) and all(life in self.buried for life, *_ in arrivals) and \
            any(e["backup"][0] < taken and not any(m["tag"] == order["tag"] for _, m in self.held[e["life"]].values()) and
                any(g["kind"] == "gap" and (g["life"], g["it"]["from"]) == (e["life"], order["from"]) for g in self.of["event"])
                for e in self.changed(order["to"], "restore", after=taken)) and \
            any(it["attachments"][0]["state"] == "lost" for e in made if e["life"] in self.final
                for *_, it, _ in self.seen.get((e["life"], e["it"]["pos"]), []) if it.get("attachments"))

    def late(self, case):
        return "its sender had given it up" if self.was_given_up(case[0]) else super().late(case)

    def was_given_up(self, key):
        """A user gave it up before it was saved. Its recipient waits for any other."""
        when, life = self.shown[key].get("abandoned", (NEVER, None))
        return life and self.shown[key].get("saved", (NEVER,))[0] > when and \
            any(e["code"] == 200 and e["pos"] == self.place.get(key) and e["life"] in self.line(life) for e in self.of["cancel"])

    def allowance(self):
        """The gap for a lost sender's unfinished text is `unsure`."""
        for e in [e for e in self.of["event"] if e["kind"] == "gap" and (self.name(e["life"]), e["it"]["from"], e["t"]) in self.allowed]:
            replaced = self.changed(self.name(e["life"]), "replacement")
            self.noted["a gap for a lost sender's long text" + ", at a new phone" * bool(replaced)].append(e)
            if not e["it"].get("unsure"):
                self.broken["MSG-7 a sure gap for a text that may never have left"].append(e)

    def each_gap(self):
        """Each text that a phone lacks has a gap from its sender, which lies after that sender's earlier mail. Only what a former phone took needs none."""
        for life, last in self.final.items():
            name, box = self.name(life), self.held[life]
            ever = {m["tag"] for folder in self.line(life) for pos, (_, m) in self.held[folder].items() if folder == life or pos <= max(self.inherited[life], default=0)}
            for (tag, to), place in self.place.items():
                q, states = self.requests[tag], self.shown[tag, to]
                if to != name or tag in ever or "expires_in" in q["query"] or self.damaged(name):
                    continue
                takers = [a[0] for a in self.got.get((tag, to), [])]
                ours = any(self.line(other)[-1] == self.line(life)[-1] for other in takers)
                if not ours and (takers or "saved" not in states or "delivered" in states):
                    continue
                sender = self.name(q["life"])
                after = [g["after"] for g in last["gaps"] if g["from"] == sender]
                earlier = [pos for pos in self.inherited[life] if (m := box[pos][1])["from"] == sender and self.requests.get(m["tag"], {}).get("life") == q["life"] and self.place.get((m["tag"], to), NEVER) < place]
                self.counts["lacking texts checked"] += 1
                if not after:
                    self.broken["BAK-4/BAK-7 a saved text is lacking, and no gap is named"].append((life, tag, q["life"], states, takers))
                elif ours and max(after) < max(earlier, default=0):
                    self.broken["MSG-7 the only gap is an older one"].append((life, tag, q["life"], after, max(earlier), takers))

    def timely_gaps(self):
        """A gap stays in the list. A restored folder has it before it shows mail from behind it, if the lost folder's ack had reached the sender."""
        lists = defaultdict(list)
        for e in self.of["gaps"]:
            if lists[e["life"]] and any(g not in e["gaps"] for g in lists[e["life"]][-1]["gaps"]) and not self.damaged(self.name(e["life"])):
                self.broken["MSG-7 a gap left the list"].append(e)
            lists[e["life"]].append(e)
        for life in [life for life in lists if self.lives[life].get("how") in ("restore", "put-back") and not self.changed(self.name(life), "copy")]:
            born, box, name = self.lives[life], self.held[life], self.name(life)
            tags, start = {m["tag"] for _, m in box.values()}, max(self.inherited[life], default=0)
            lost = {m["from"]: m["tag"] for pos, (t, m) in self.held[born["parent"]].items()
                    if m["tag"] not in tags and t > born["backup"][1] + 5 and pos not in self.inherited[born["parent"]] and self.shown.get((m["tag"], name), {}).get("delivered", (NEVER,))[0] < born["t"]}
            for sender, tag in lost.items():
                later = [(pos, t) for pos, (t, m) in sorted(box.items()) if m["from"] == sender and pos not in self.inherited[life] and self.first_try.get(m["tag"], 0) > self.stored_by[tag, name]]
                if later and (last := lists[life][-1])["t0"] > later[0][1]:
                    self.counts["places of gaps checked"] += 1
                    if not any(g["from"] == sender and start <= g["after"] < later[0][0] for g in last["gaps"]):
                        self.broken["MSG-7 mail came behind a gap that was not yet named"].append((life, born["how"], sender, tag, later[0], box[later[0][0]][1]["tag"], [g for g in last["gaps"] if g["from"] == sender]))

    def true_marks(self):
        """A message is `late` only behind one that was sent after it."""
        for life, box in self.held.items():
            for pos, (t, m) in box.items():
                if m.get("late") and m["tag"] in self.first_try and pos not in self.inherited[life]:
                    ahead = [o["tag"] for p, (_, o) in box.items() if p < pos and o["from"] == m["from"]]
                    if all(self.first_try.get(tag, NEVER) < self.first_try[m["tag"]] - 1 for tag in ahead):
                        self.noted["late, though no later text is ahead of it"].append((life, pos, m["tag"], self.requests[m["tag"]]["life"], t, len(ahead)))

    def fields(self):
        for key, arrivals in self.got.items():
            query = self.requests[key[0]]["query"]
            for life, pos, _, m in arrivals:
                place = "{lat},{lon}".format(**m["location"]) if "location" in m else None
                if (place, m.get("reply_to")) != (query.get("location"), query.get("reply_to")):
                    self.broken["MAIL-11 a place or a reply is altered"].append((life, pos, key, query, m))
        for e in self.of["search"]:
            self.counts["searches"] += 1
            if e["pos"] not in e["found"]:
                self.broken["TEAM-11 a search misses a message"].append(e)

    def sent_files(self):
        """What a sender is told of its files is what some phone of the recipient has."""
        for e in self.of["when_delivered"]:
            self.counts["files seen at delivery"] += 1
            if len(self.by_name[self.name(e["life"])]) == 1 and not self.damaged(self.name(e["life"])) and any(f["state"] == "pending" for f in e["it"]["attachments"]):
                self.broken["ATT-3 delivered while a file is pending"].append(e)
        dropped = {(e["tag"], self.name(e["life"])) for e in self.of["delete"] if e["box"] == "inbox"}
        for at, views in self.seen.items():
            key, it = self.slot.get(at), views[-1][2]
            for n, f in enumerate(it.get("attachments", [])) if key and it["state"] == "delivered" and self.got.get(key) else []:
                spared = (*key, n) in self.declined or key in dropped or "expires_in" in self.requests[key[0]]["query"] or self.damaged(key[1]) or self.damaged(self.name(at[0]))
                wiped = any(e["wiped"] and self.name(e["life"]) == key[1] for e in self.of["buried"])
                self.counts["senders' files checked"] += 1
                if not spared and not wiped and (f["state"] == "complete") != self.had_file(key, n) and not (f["state"] == "lost" and self.had_it_only_as_it_ended(key, n)):
                    self.broken["ATT-3 a sender is told wrongly whether a file came"].append((at, key, n, f, [a[:3] for a in self.got[key]]))

    def had_it_only_as_it_ended(self, key, n):
        """Each folder that had a file was destroyed soon after the text came, and within a moment of the first sign of the file, so its ack may not have left. The next says rightly that it lacks the file."""
        signs = [e for e in self.of["file"] if (e["tag"], self.name(e["life"]), e["n"], e["code"]) == (*key, n, 200)] + \
            [e for e in self.of["inbox"] + self.of["read"] if self.name(e["life"]) == key[1] for m in e.get("rows", [e.get("it")]) if m.get("tag") == key[0] and m["attachments"][n]["state"] == "complete"]
        came = {life: self.came(life, pos) for life, pos, *_ in self.got[key]}
        return signs and all(e["t"] > (end := self.killed.get(e["life"], NEVER)) - ACK_TIME and came.get(e["life"], 0) > end - RESEND_TIME for e in signs)

    def sent_timers(self):
        for e in self.of["event"]:
            if e["kind"] == "expired" and e["it"]["box"] == "outbox" and (key := self.slot.get((e["life"], e["it"]["pos"]))):
                waiting = [t0 for t0, _, it, how in self.seen.get((e["life"], e["it"]["pos"]), []) if it["state"] in ("queued", "saved") and how == "listed"]
                life = self.requests[key[0]]["query"].get("expires_in")
                self.counts["senders' timers checked"] += 1
                if not life or e["t"] < max(waiting + [self.first_try[key[0]]]) + int(life[:-1]) - 1:
                    self.broken["ERA-2 a sender erased early"].append((e, key, life))

    def unread(self):
        for e in [e for e in self.of["inbox"] if e["last"] and not any("expires" in m for m in e["rows"])]:
            for c in self.final[e["life"]]["conversations"]:
                want = sum(m.get("conversation") == c["id"] and m.get("order", 0) > c["read"] for m in e["rows"])
                self.counts["unread counts checked"] += 1
                if c["unread"] != want:
                    self.broken["TEAM-10 an unread count is wrong"].append((e["life"], c, want))

    def orders(self):
        """A script's order is shown once, in its turn, with its file, though several folders have sent it."""
        orders, came, sends = {e["tag"]: e for e in self.of["order"]}, defaultdict(list), defaultdict(list)
        for e in self.of["ordered"]:
            if "pos" in e["it"]:
                sends[e["tag"]].append(e)
            elif e["it"].get("code") == "id_reused":
                self.broken["MAIL-8 a true repeat of an order was refused"].append(e)
        self.counts["orders"], self.counts["orders sent under two ids"] = len(sends), sum(len({e["it"].get("id") for e in made}) > 1 for made in sends.values())
        arrived = {m.get("id") for box in self.held.values() for _, m in box.values()}

        def left_its_store(e):
            """A send that was lost with its store, unsaved and unseen, gives its repeat no place: that is a new message to everyone."""
            return e["life"] not in self.buried or e["it"].get("id") in arrived or any(it["state"] in ("saved", "delivered") for *_, it, _ in self.seen.get((e["life"], e["it"]["pos"]), []))

        for life, box in self.held.items():
            latest, here = {}, {}
            for pos, (t, m) in [item for item in sorted(box.items()) if is_order(item[1][1])]:
                o, new = orders[m["tag"]], pos not in self.inherited[life]
                came[m["tag"]] += [(life, pos, t, m)] * new
                is_repeat = any(other["tag"] == m["tag"] and (folder, at) != (life, pos) and when <= t for folder in self.held for at, (when, other) in self.held[folder].items() if is_order(other))
                if is_repeat and m["from"] == self.name(life):  # mail to oneself carries nothing by which to know a repeat
                    continue
                if here.setdefault(m["tag"], pos) != pos and new:
                    (self.noted["an order twice in one inbox, marked"] if m.get("may_repeat") else self.broken["MAIL-8 an order twice in one inbox"]).append((life, m["tag"], here[m["tag"]], pos, t))
                elif not m.get("late"):
                    before = latest.get(m["from"])
                    counted = [e for e in sends[m["tag"]] if left_its_store(e)]
                    if new and before and counted and counted[0]["t"] < before["made"] and not m.get("order_unknown") and not (is_repeat and m.get("may_repeat")):
                        self.broken["MAIL-1/MSG-8 an order came behind a later one, unmarked"].append((life, pos, t, m["tag"], m.get("may_repeat"), "after", before["tag"]))
                    latest[m["from"]] = o
        for tag, made in [item for item in sends.items() if item[1]]:
            to, arrivals = orders[tag]["to"], sorted(came[tag], key=lambda a: self.lives[a[0]]["t"])
            states = {it["state"] for e in made for *_, it, _ in self.seen.get((e["life"], e["it"]["pos"]), [])}
            lost_unread = self.damaged(to) or any(e["wiped"] and self.name(e["life"]) == to for e in self.of["buried"])
            if not arrivals and not lost_unread and (states & {"saved", "delivered"} or any(e["life"] in self.final for e in made)):
                self.broken["MAIL-1/MAIL-8 an order never arrived"].append((tag, to, states, [(e["life"], e["t"]) for e in made]))
            for (a, pa, ta, first), (b, _, tb, m) in zip(arrivals, arrivals[1:]):
                if a != b and m["from"] != to and first["id"] != m["id"] and not m.get("may_repeat"):
                    self.noted["an order came to a later folder under another id, unmarked"].append((tag, a, round(self.buried.get(a, NEVER) - self.came(a, pa), 1), b, tb))
            deleted = any(e.get("tag") == tag for e in self.of["delete"] + self.of["decline"])
            if orders[tag]["files"] and arrivals and not deleted and not lost_unread and any(e["life"] in self.final for e in made) and not self.had_file((tag, to), 0) \
                    and not self.fell_in_a_gap(orders[tag], made, arrivals) and not self.had_file_a_day_later(to, orders[tag]["sums"][0], arrivals):
                self.broken["ATT-2/MAIL-8 an order's file reached no phone"].append((tag, [a[:3] for a in arrivals], [(e["life"], e["t"]) for e in made]))
        for e in self.of["file"]:
            if e["tag"] in orders and e["code"] == 200 and e["sha"] != orders[e["tag"]]["sums"][e["n"]]:
                self.broken["ATT-1 a file was altered"].append(e)
        for e in [e for e in self.of["again"] if e["box"] == "inbox"]:
            if (o := orders.get(self.held[e["life"]].get(e["pos"], (0, {}))[1].get("tag"))) and e["sha"] != o["sums"][int(e["part"].split("/")[1])]:
                self.judge(e["code"] != 200 and self.suffered(e["life"], "damage"), "received mail was lost to damage, and named", "ATT-1/ERA-5 a kept file or text cannot be read again", (e, o["tag"]))
