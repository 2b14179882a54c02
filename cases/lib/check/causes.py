"""check/promises.py, with a cause for every case that it excuses as a LIMIT. A case without one is BROKEN. It judges a record of rig/recovering.py."""
from check.promises import *

ACK_TIME = 1.5  # seconds in which a device on a sound link gets its ack to two relays
RESEND_TIME = 12  # and in which it gives one again that was lost with its links


class Traced(Findings):
    def __init__(self, record):
        super().__init__(record)
        self.causes = defaultdict(list)
        tracers = {"saved went back": self.requeued, "mail came late": self.late, "mail came again": self.again, "mail came to both": self.at_both, "a timed message": self.timed,
                   "an unsure gap": self.unsure_gap, "received mail was lost": self.damage, "a restored folder went back": self.older_roster, "a restored folder or a copy": self.file_lacking,
                   "a roll call's answer": self.answer, "delivered to a phone that was wiped": lambda _: "the wiped phone had acknowledged it",
                   "a file whose sender went": lambda _: "it was never shown as saved", "a repeat whose first": lambda _: "nothing was sent", "mail of two running copies": self.between_copies,
                   "cancelled after the backup": self.cancel_never_left}
        for limit, cases in self.limits.items():
            trace = next((tracer for start, tracer in tracers.items() if limit.startswith(start)), lambda _: None)
            for case in cases:
                (self.causes[limit, cause] if (cause := trace(case)) else self.broken[f"no cause found: {limit}"]).append(case)
        self.recoveries(), self.saved_files(), self.marks()

    def show(self, most):
        super().show(most)
        for (limit, cause), cases in sorted(self.causes.items()):
            print(f"TRACED: {limit}: {len(cases)}: {cause}\n      {str(cases[0])[:400]}")

    def recovered_by(self, life, pos):
        """The call that brought a message. The rig may see one only long after it came, as when its device is then killed, so positions tell too."""
        for e in [e for e in self.of["recover"] if e["life"] == life and (e["code"] != 200 or e["lines"][0].get("taken"))]:
            starts = [s["inbox_pos"] for s in self.of["status"] if s["life"] == life and s["first"] and s["t0"] > e["t0"] and "inbox_pos" in s]
            before, after = e.get("before"), e.get("after") or next(iter(starts), 0)
            if e["t0"] <= self.came(life, pos) <= e["t"] + 2 or before is not None and before < pos <= after:
                return e

    def upset(self, who, first, last):
        """Whether a machine was under a fault at some time in that span."""
        faults = [f for f in self.of["fault"] if who(f["who"]) and f["what"] not in ("restore", "put-back", "replace", "copy", "destroy", "add-cell", "retire-cell")]
        return any(f["what"] != "over" and f["t"] <= last and not any(g["who"] == f["who"] and g["what"] == "over" and f["t"] < g["t"] < first - 2 for g in faults) for f in faults)

    def ack_was_held_up(self, life, came, until):
        """Why a sound device may not have got its ack to two relays by some time, if it has cause."""
        cells = [r["cells"] for r in self.of["roster"] if r["at"] <= came][-1]
        ended = min([until] + [f["t"] for f in self.of["fault"] if f["who"] == life and f["what"] in ("revoke", "wipe") and f["t"] > came])
        if self.upset(home(self.name(life), list(cells)).__eq__, max(came, ended - RESEND_TIME), came + ACK_TIME):
            return "its whole cell was down as it took it"
        due = came + ACK_TIME
        for e in [e for e in self.of["command"] if e["life"] == life and e["verb"] == "doctor" and e["t"] > came - ACK_TIME]:  # the rig sees a message after the ack has left
            due = max(due, e["t"] + RESEND_TIME) if e["t0"] < due else due
        return "`doctor` ended its links as it took it, and it was lost before it gave the ack again" if due > max(ended, came + ACK_TIME) else None

    def had_no_cell(self, life, first, last):
        homes = {home(self.name(life), list(r["cells"])) for r, later in zip(self.of["roster"], self.of["roster"][1:] + [{"at": NEVER}]) if r["at"] <= last and later["at"] > first}
        faults = [f for f in self.of["fault"] if {f["who"]} == homes and f["t"] <= last]
        return faults and faults[-1]["what"] == "blackout" and faults[-1]["t"] <= first

    def was_disowned(self, came, ended):
        """Whether a roster made all cards void just after a message came, and they stayed so until some time."""
        for f in [f for f in self.of["fault"] if f["what"] == "disown-enroller"]:
            published = min([r["at"] for r in self.of["roster"] if r["at"] > f["t"]] + [NEVER])
            adopted = min([g["t"] for g in self.of["fault"] if (g["who"], g["what"]) == (f["who"], "over") and g["t"] > f["t"]] + [NEVER])
            if f["t"] < came + ACK_TIME and came < published < came + ACK_TIME and ended < adopted:
                return True

    def came(self, life, pos):
        return min([e["t"] for e in self.of["came"] if (e["life"], e["pos"]) == (life, pos)] + [self.held[life][pos][0], self.killed.get(life, NEVER)])

    def requeued(self, case):
        key = case[2]
        if not key:
            return "it is a team's list, a roll call's note, or a text whose call got no answer"
        return "it arrived" if self.got.get(key) else "its recipient acknowledged it" if "delivered" in self.shown[key] else None

    def late(self, case):
        key, life, pos, t, sender, states = case
        if self.recovered_by(life, pos):
            return "`recover` brought it"
        if "cancelled" in states:
            return "its backup was from before the cancel" if self.upset(sender.__eq__, states["cancelled"][0], self.buried.get(sender, NEVER)) else self.cancel_never_left((key, states))
        if any(sender in (e["life"], e["parent"]) for e in self.changed(self.name(sender), "copy")):
            return "two copies of its sender wrote at once"
        if sender in self.buried and states.get("saved", (0, None))[1] != sender:
            return "its lost sender never saw it saved"
        if sender in self.buried and self.changed(key[1], "replacement", after=states["saved"][0]):
            return "it was saved for a lost phone, and a backup of its sender sealed it again"

    def cancel_never_left(self, case):
        when, by = case[1]["cancelled"]
        if self.killed.get(by, NEVER) - when < ACK_TIME or self.upset(by.__eq__, max(when, self.buried.get(by, when) - RESEND_TIME), when + ACK_TIME):
            return f"the folder that cancelled it was cut off, or ended within {ACK_TIME} s"
        if by in self.killed and (self.had_no_cell(by, when, self.killed[by]) or self.was_shut_out(by, when, self.killed[by])):
            return "from the cancel to its end, that folder's cell was down or its enroller was no longer active"
        return by in self.killed and self.ack_was_held_up(by, when, self.killed[by])  # the mark of a cancel is an ack

    def was_shut_out(self, life, first, last):
        """Its enroller had been dropped, and it said all that time that it had no link and could not send."""
        said = [e for e in self.of["status"] if e["life"] == life and e["t"] <= last]
        span = [e for e in said if e["t"] <= first][-1:] + [e for e in said if e["t"] > first]
        return span and self.has_cause(life, "revoked", first) and all(not e.get("connected") and "enroller is no longer active" in e.get("cause", "") for e in span)

    def again(self, case):
        key, first, pos = case[:3]
        came, ended = self.came(first, pos), self.killed[first]
        if ended - came < ACK_TIME:
            return f"the first folder ended within {ACK_TIME} s of taking it"
        if self.upset(first.__eq__, came, came + ACK_TIME):
            return "the first folder was cut off, stopped or revoked as it took it"
        if self.was_disowned(came, ended) or self.was_shut_out(first, came + ACK_TIME, ended):
            return "every enroller was disowned as it took it, and its folder ended before it was adopted"
        read = {e["n"] for e in self.of["file"] + self.of["decline"] if (e["life"], e["pos"]) == (first, pos) and e["code"] in (200, 204) and e["t"] < ended - ACK_TIME}
        if len(read) < len(self.requests[key[0]]["files"]):
            return "the first folder had not fetched all its files"
        if self.had_no_cell(first, came, ended):
            return "its whole cell was down from when it took it until its folder ended, so no relay had the ack"
        later, at = case[4:6]
        if self.held[later][at][1].get("may_repeat") or self.line(later)[-1] == self.line(first)[-1]:
            return self.ack_was_held_up(first, came, ended)

    def at_both(self, case):
        (first, taker), (last, _) = sorted([(self.came(*case[1:3]), case[1]), (self.came(*case[4:6]), case[4])])
        return "both took it before either's ack was stored" if last - first < ACK_TIME or self.upset(lambda who: who in (case[1], case[4]), first, last) else \
            self.ack_was_held_up(taker, first, last)

    def between_copies(self, case):
        return "two copies of its sender wrote at once, and it is marked" if self.held[case[0]][case[1]][1].get("order_unknown") else None

    def timed(self, case):
        if "saved" in case[-1] and self.left_unwatched(case[0]):
            return "it left a living sender, as only a delivered one does, while no program kept that folder open for the rig"
        return "its recipient had acknowledged it" if "delivered" in case[-1] else None if "saved" in case[-1] else "it was never saved, and its sender is gone"

    def left_unwatched(self, key):
        """A living folder had a timed message, and lacked it at its next listing. Meanwhile its event stream was down for longer than that message's life."""
        life_of_text = int(self.requests[key[0]]["query"]["expires_in"][:-1])
        for (life, pos), other in self.slot.items():
            if other == key and life in self.final and (views := self.seen.get((life, pos))) and not any((e["life"], e["box"], e["pos"]) == (life, "outbox", pos) for e in self.of["delete"]):
                streams = [e["t0"] for e in self.of["status"] if e["life"] == life and e["first"] and e["t0"] > views[-1][1]]
                if streams and streams[0] - views[-1][1] > life_of_text and views[-1][3] != "outbox":
                    return True

    def unsure_gap(self, e):
        name, sender = self.name(e["life"]), e["it"]["from"]
        born = self.lives[e["life"]]["t"]
        for (tag, to), t in self.stored_by.items():
            if to == name and self.name(self.requests[tag]["life"]) == sender and t < born and not any(a[2] < e["t"] - 1 for a in self.got.get((tag, to), [])):
                return "mail that was written for the lost phone had not come by then"
        return "one end had damage" if self.damaged(name) or self.damaged(sender) else "its sender was lost too, with notices under way" if len(self.by_name[sender]) > 1 or sender in self.buried else None

    def damage(self, case):
        life = case[0]["life"] if isinstance(case[0], dict) else case[0]
        files = {e["file"].split("/")[0] for e in self.of["damaged"] if life not in self.lives or e["who"] in self.line(life)}
        side = "the sender's own copy" if isinstance(case[0], dict) and case[0]["box"] == "outbox" else "acknowledged mail"
        if files:
            return f"damage to {', '.join(sorted(files))} took {side}"
        return len(case) == 7 and (case[1] in self.inherited[life] or self.came_for_files(life, self.held[life][case[1]][1])) and self.file_lacking(case)  # only its sender had damage

    def older_roster(self, case):
        return "it was restored into an empty folder, and then caught up"

    def file_lacking(self, case):
        life, pos, key, n = case[:4]
        return "another folder of that phone had fetched it" if self.had_file(key, n) else None

    def answer(self, case):
        read = any(m["tag"] == case[-1]["tag"] for box in self.held.values() for _, m in box.values())
        return "the caller's lost store had acknowledged it" if read or case[-1]["delivered"] < NEVER else None

    def recoveries(self):
        for key, arrivals in self.got.items():
            if arrivals and (e := self.recovered_by(*arrivals[0][:2])) and self.first_try.get(key[0], NEVER) < self.lives[e["life"]]["t"]:
                self.causes["mail would be lost without `recover`", f"the backup of the {'new phone' if '.new.' in e['backup'] else 'last moment'} opened it"].append((key, self.shown[key]))
        for e in self.of["recover"]:
            if e["t0"] > self.of["rest"][0]["t"] and (e["code"] != 200 or any(e["lines"][0].get(k) for k in ("unopened", "unconfirmed", "unsure"))):
                self.broken["a recovery at rest left something"].append(e)

    def saved_files(self):
        """Each file of a saved message reaches some phone of its recipient."""
        dropped = {(e["tag"], self.name(e["life"])) for e in self.of["delete"] if e["box"] == "inbox"}
        for key, arrivals in list(self.got.items()):
            q = self.requests[key[0]]
            for n in range(len(q["files"])) if arrivals and "saved" in self.shown[key] and "delivered" not in self.shown[key] and key not in dropped and "expires_in" not in q["query"] else []:
                if (*key, n) not in self.declined and not self.had_file(key, n) and not self.had_file_a_day_later(key[1], q["sums"][n], arrivals):
                    case = key, n, q["life"], self.shown[key], [a[:3] for a in arrivals]
                    self.judge(self.came_before_covers(arrivals) and self.went_with_a_restore(key, arrivals),
                               "a saved file is lost: an earlier release took its text, which then fell in a restored phone's gap", "ATT-2 a saved file reached no phone", case)

    def had_file_a_day_later(self, name, digest, arrivals):
        return any((self.name(e["life"]), e["id"], e.get("sha")) == (name, arrivals[0][3]["id"], digest) for e in self.of["a_day_later"])

    def came_before_covers(self, arrivals):
        """Release 4.0.0 keeps no letter for its files, and asks for none. Some machine still ran it when the text was taken."""
        return self.of["upgraded"] and min(t for _, _, t, _ in arrivals) < self.of["upgraded"][-1]["t"]

    def went_with_a_restore(self, key, arrivals):
        """Each folder that took the text went back to before it, and the folder that followed has named a gap from its sender."""
        def has_gap(life, sender):
            return any(g["from"] == sender for e in self.of["gaps"] + self.of["final"] if life in self.line(e["life"]) for g in e["gaps"])
        return all(any(e.get("parent") == life and e["how"] != "copy" and not any(o["tag"] == key[0] for o in e["inbox"]) and has_gap(e["life"], m["from"]) for e in self.changed(key[1], "restored"))
                   for life, _, _, m in arrivals)

    def was_recovered_for_files(self, life, m):
        """A former phone had shown it, and its sender had not been told of all its files. It then has no place in its sender's order."""
        told = self.shown[m["tag"], self.name(life)].get("delivered", (NEVER,))[0]
        return m.get("attachments") and m.get("may_repeat") and self.recovered_by(life, m["pos"]) and self.was_taken_whole(life, m) and self.lives[life]["t"] < told

    def had_one_relay(self, life, pos):
        """From its start until a message came, a device had a link to only one relay that had caught up. Another had not, or a fault can have kept it away."""
        came = self.came(life, pos)
        said = [e for e in self.of["status"] if e["life"] == life and e["t"] <= came]
        started = max([e["t0"] for e in said if e["first"]], default=came)
        linked = {relay for e in said if e["t0"] == started and e["t"] < came - ACK_TIME for relay in e.get("connected") or []}  # it is shown once it is on disk
        first_link = lambda relay: min(e["t"] for e in said if e["t0"] == started and relay in (e.get("connected") or []))
        behind = {e["who"] for e in self.of["catching_up"] if e["who"] in linked and e["t0"] <= first_link(e["who"]) and came - ACK_TIME <= e["until"]}
        cells = [r["cells"] for r in self.of["roster"] if r["at"] <= came][-1]
        cell = home(self.name(life), list(cells))
        others = set(cells[cell]) - linked
        is_kept_away = self.upset(life.__eq__, started + 2, came) or self.upset(cell.__eq__, started, came) or others and all(self.upset(relay.__eq__, started, came) for relay in others)
        return len(linked & set(cells[cell]) - behind) <= 1 and (behind or is_kept_away)

    def marks(self):
        for key, arrivals in self.got.items():
            for life, pos, t, m in arrivals:
                for mark, end in (("order_unknown", m["from"]), ("may_repeat", key[1])):
                    self.counts[mark] += bool(m.get(mark))
                    if m.get(mark) and len(self.by_name[end]) == 1 and not self.damaged(end) and not self.came_for_files(life, m) and not self.was_recovered_for_files(life, m) \
                            and not (mark == "may_repeat" and self.had_one_relay(life, pos)):
                        self.broken[f"{mark}, though that end never changed"].append((key, life, pos, t, m["from"]))
