"""check/repeats.py, with the promises about mail that is erased on its way, conversations' timers, refused team changes and dead relays."""
from check.repeats import *

ROSTER_TIME = 60  # seconds in which a sender hears of a new phone
BULK_FILE = 256 << 10  # bytes of a long text in one file of a device's folder


class Erasing(Strict):
    def __init__(self, record):
        self.set_timers_aside(record)
        super().__init__(record)
        self.rows = {(e["life"], m["pos"]): m for e in self.of["outbox"] for m in e["rows"] if "pos" in m}
        for rule, cause, holds in (
                ("ERA-1 a deleted message is back", "it is listed as erased, and is not delivered", self.is_still_listed),
                ("ERA-3 an undelivered message was deleted", "it was saved, or its sender is gone, and is judged as any such message", lambda case: "saved" in self.shown[case[1]] or case[0]["life"] in self.buried),
                ("ERA-3 an undelivered message was deleted", "it is for a name without a device, its post had left, and it is still listed as erased", self.is_erased_with_its_post),
                ("MSG-6 abandoned without damage", "it was erased, and its recipient has lost the keys", self.had_no_text_to_send),
                ("ERA-2 a sender erased early", "another copy of its post had been delivered for long enough", self.post_had_expired),
                ("BAK-6 late, though its sender was never restored or replaced", "its sender had given it up", lambda case: self.was_given_up(case[0])),
                ("BAK-6 late, though its sender was never restored or replaced", "it was abandoned, and `recover` brought it", lambda case: "abandoned" in case[-1] and self.recovered_by(*case[1:3])),
                ("order_unknown, though that end never changed", "it was abandoned, and `recover` brought it", lambda case: self.shown[case[0]].get("abandoned", (NEVER,))[0] < case[3] and self.recovered_by(*case[1:3])),
                ("MAIL-11/SEC-1 not what was sent", "it is the notice of an erased message, at a phone that cannot read that yet", self.is_unread_notice),
                ("MAIL-4/MAIL-13 a message left the inbox", "it is such a notice, and the phone has been upgraded and read it",
                 lambda case: self.is_unread_notice((case[0], self.held[case[0]][case[1]][1], None))),
                ("ERA-1 files stay when every message is deleted", "each is the start of a long text whose sender was lost, which is awaited for days", self.are_unfinished_texts),
                ("MAIL-5/MAIL-16 still undelivered at rest", "it is a long text that one of two copies took under an earlier release, so it shows as saved for a day", self.is_an_old_twins_text),
                ("MSG-7 a gap at a device that lacks nothing", "one copy of its sender wrote while the other's long text was unsaved", self.passed_a_twins_text),
                ("ATT-2/BAK-4 a file is still pending at rest", "its text was given up, and a lost store took that notice under an earlier release", self.lacks_an_old_notice),
                ("MAIL-5/MAIL-16 still undelivered at rest", "its files waited a day for a copy that might be asleep, and then came", self.came_a_day_later),
                ("ATT-2/ATT-3 a file never came", "its sender gave the message up before it was saved", self.is_file_of_given_up_text)):
            self.trace(rule, cause, holds)
        self.erased_texts(), self.abandoned_texts(), self.timers(), self.team_calls(), self.dead_relays()

    def trace(self, rule, cause, holds):
        if traced := [case for case in self.broken.get(rule, []) if holds(case)]:
            self.causes[rule, cause] = traced
            self.drop(rule, holds)

    # Mail that is erased on its way

    def copies_of(self, key):
        return [other for other in self.place if other[0] == key[0]]

    def was_erased(self, life, pos):
        """Its sender was told to delete it, or it is a copy of a timed post that someone has."""
        key = self.slot.get((life, pos))
        q = self.requests[key[0]] if key else {}
        return any(e["box"] == "outbox" and e["pos"] == pos and e["life"] in self.line(life) and e["code"] != 404 for e in self.of["delete"]) or \
            "expires_in" in q.get("query", {}) and q["how"] != "send" and any(self.got.get(other) or "delivered" in self.shown[other] for other in self.copies_of(key))

    def is_erased_with_its_post(self, case):
        e, key = case
        has_left = any(self.came(*a[:2]) < e["t"] for other in self.copies_of(key) for a in self.got.get(other, [])) or \
            any((o["life"], o["pos"]) == (e["life"], e["pos"]) for o in self.of["had_left"])
        return key[1] == "nobody-here" and has_left and self.rows.get((e["life"], e["pos"]), {}).get("erased")

    def is_still_listed(self, case):
        life, box, pos = case
        return box == "outbox" and self.rows[life, pos].get("erased") and self.rows[life, pos]["state"] != "delivered"

    def had_no_text_to_send(self, case):
        life, pos, key = case
        if not key or not self.was_erased(life, pos):
            return False
        sent, given_up = self.first_try[key[0]], self.shown[key]["abandoned"][0]
        keys_lost = [e["t"] for e in self.changed(key[1], "restored")] + [f["t"] for e in self.by_name[key[1]] for f in self.suffered(e["life"], "damage")]
        return self.changed(key[1], "replacement", after=sent - ROSTER_TIME) or min(keys_lost, default=NEVER) < given_up + ROSTER_TIME

    def post_had_expired(self, case):
        e, key, life = case

        def first_delivery(other):
            """The earliest at which the sender can have learnt of it. A stop can hide the event, and the arrival then tells."""
            views = self.seen.get((e["life"], self.place[other]), [])
            waited = max([self.first_try[key[0]]] + [t0 for t0, _, it, how in views if it["state"] in ("queued", "saved") and how == "listed"])
            was_told = any(t <= e["t"] and it["state"] == "delivered" for _, t, it, _ in views)
            return waited if was_told else max(waited, min([self.came(*a[:2]) for a in self.got.get(other, [])], default=NEVER))
        return life and self.requests[key[0]]["how"] != "send" and any(first_delivery(other) + int(life[:-1]) - 1 <= e["t"] for other in self.copies_of(key) if other != key)

    def requeued(self, case):
        is_abandoned = case[2] and "abandoned" in self.shown[case[2]] and self.was_erased(*case[:2])
        return super().requeued(case) or ("it was erased, and is shown as abandoned" if is_abandoned else None)

    def are_unfinished_texts(self, e):
        """Such a text makes a gap only once later mail has passed it, so every sender counts."""
        sizes = [size for sender in {self.name(life) for life in self.buried} for size in self.unfinished_sizes(self.name(e["life"]), sender, e["t"])]
        return len(e["bulk"]) <= sum(-(-size // BULK_FILE) for size in sizes) and sum(e["bulk"]) <= sum(1.05 * size + 1024 for size in sizes)

    def unsure_gap(self, e):
        lost = [states["abandoned"] for key, states in self.shown.items() if "abandoned" in states and key[1] == self.name(e["life"]) and key in self.place and self.was_erased(states["abandoned"][1], self.place[key])]
        return super().unsure_gap(e) or ("its sender had erased a message for the lost phone" if any(self.name(life) == e["it"]["from"] and t < e["t"] + 2 for t, life in lost) else None)

    def is_unread_notice(self, case):
        life, m, _ = case
        return m.get("unreadable") == "kept" and not m["size"] and not self.runs_this_release(life, self.held[life][m["pos"]][0]) and \
            any("abandoned" in states and key[1] == self.name(life) and self.name(states["abandoned"][1]) == m["from"] for key, states in self.shown.items())

    def lacks_an_old_notice(self, case):
        life, pos, key = case[:3]
        return self.was_given_up(key) and self.came_for_files(life, self.held[life][pos][1]) and not self.runs_this_release(*self.got[key][0][:3:2])

    def came_a_day_later(self, case):
        """Only destroyed folders had the text. Once the living one's clock was a day on, it showed that again, with each file that none of them had fetched or declined."""
        row = self.rows[case[0], case[2]["pos"]]
        takers = [(life, m) for life, box in self.held.items() for _, m in box.values() if m["id"] == row["id"] and self.name(life) == row["to"]]
        files = [e for e in self.of["a_day_later"] if e["id"] == row["id"] and self.name(e["life"]) == row["to"]]
        if not takers or not files or any(life not in self.buried for life, _ in takers):
            return False
        tag = takers[0][1]["tag"]
        sums = next(e["sums"] for e in self.of["request"] + self.of["order"] if e["tag"] == tag)
        return all(f.get("marked") and (f["sha"] == sums[f["n"]] or f["state"] != "pending" and (self.had_file((tag, row["to"]), f["n"]) or (tag, row["to"], f["n"]) in self.declined)) for f in files)

    def passed_a_twins_text(self, e):
        """To its recipient, the copy is a restored phone whose lost store left a letter without its body."""
        name, copies = self.name(e["life"]), [c for c in self.changed(e["it"]["from"], "copy") if c["t"] < e["t"]]
        return e["it"].get("unsure") and any(
            to == name and self.requests[tag]["size"] > 4096 and any(self.requests[tag]["life"] in (c["life"], c["parent"]) and c["backup"][0] < stored for c in copies)
            and self.first_try[tag] < e["t"] < self.shown[tag, to].get("saved", (NEVER,))[0] and not any(self.came(*a[:2]) < e["t"] for a in self.got.get((tag, to), []))
            and "cancelled" not in self.shown[tag, to] and self.shown[tag, to].get("abandoned", (NEVER,))[0] > e["t"] - ACK_TIME for (tag, to), stored in self.stored_by.items())

    def is_an_old_twins_text(self, case):
        """Release 4.0.0 erases the key by which the other copy could tell that the open claim is only for the text."""
        row = self.rows[case[0], case[2]["pos"]]
        twins = {life for e in self.changed(row["to"], "copy") for life in (e["life"], e["parent"]) if life in self.buried}
        return row["state"] == "saved" and row["size"] > 4096 and not row.get("attachments") and \
            any(m["id"] == row["id"] and not self.runs_this_release(life, t) for life in twins for t, m in self.held[life].values())

    def is_file_of_given_up_text(self, case):
        why, states = case[4], case[6]
        was_erased = "abandoned" in states and self.was_erased(states["abandoned"][1], self.place[case[2]])
        return why == "lost" and "saved" not in states and (self.was_given_up(case[2]) or was_erased)

    def erased_texts(self):
        for e in [e for e in self.of["delete"] if e["box"] == "outbox" and (e["life"], e["pos"]) in self.slot]:
            key = self.slot[e["life"], e["pos"]]
            before = [it["state"] for _, t, it, _ in self.seen[e["life"], e["pos"]] if t < e["t0"]][-1:]
            self.counts["deleted on its way"] += e["code"] in (200, 204) and before in (["queued"], ["saved"])
            if e["code"] in (200, 204) and e.get("text"):
                self.broken["ERA-1 a deleted text can still be read"].append((e, key))
            if e["code"] == 409 and before == ["saved"] and self.runs_this_release(e["life"], e["t0"]) and len(self.by_name[key[1]]) == 1 and not self.damaged(key[1]) and not self.damaged(self.name(e["life"])):
                self.broken["ERA-3 a saved text could not be deleted"].append((e, key))
        for e in [e for e in self.of["erased"] if e["text"]]:
            self.broken["ERA-1 a deleted text can still be read"].append(e)
        for (life, pos), m in self.rows.items():
            if m.get("erased") and (life, pos) in self.slot and m["state"] in ("queued", "saved") and not self.was_erased(life, pos):
                self.broken["ERA-5 a text was erased without cause"].append((life, m))

    def runs_this_release(self, life, t):
        if self.lives[life]["kind"] == "courier":  # it is started once, and the upgrade does not restart it
            t = self.lives[life]["t"]
        return not self.of["upgraded"] or any(e["who"] in (self.name(life), "driftwood") and e["t"] < t for e in self.of["upgraded"])

    def abandoned_texts(self):
        """An erased message that is given up leaves a gap at the phone that lacks it."""
        for key, states in list(self.shown.items()):
            if "abandoned" in states and not self.got.get(key) and key in self.place and (sender := states["abandoned"][1]) in self.final and self.was_erased(sender, self.place[key]) \
                    and not any((e["life"], e["pos"], e["code"]) == (life, self.place[key], 200) for e in self.of["cancel"] for life in self.line(sender)):
                self.counts["abandoned texts checked"] += 1
                phones = [e["life"] for e in self.by_name[key[1]]]
                gaps = [(e["t"], g) for e in self.of["gaps"] + self.of["final"] if e["life"] in phones for g in e["gaps"]] + \
                    [(e["t"], e["it"]) for e in self.of["event"] if e["kind"] == "gap" and e["life"] in phones]
                older = [g for t, g in gaps if t < self.first_try[key[0]]]
                if not any(g["from"] == self.name(sender) and g not in older for _, g in gaps):
                    self.broken["ERA-3 an erased message is abandoned, and no gap is named"].append((key, states))

    # Conversations' timers

    def set_timers_aside(self, record):
        """The rig's timers outlast the run. So the other checks treat their messages as any that has no timer."""
        self.under_timer = set()
        if not any(e["k"] == "timer" for e in record):
            return
        untimed = {e["tag"] for e in record if e["k"] == "request" and "expires_in" not in e["query"] or e["k"] == "order"}
        for e in record:
            for m in [e["it"]] if e["k"] == "read" else e["rows"] if e["k"] == "inbox" else e.get("inbox", []) if e["k"] == "born" else []:
                if m.get("tag") in untimed and m.pop("expires", None):
                    self.under_timer.add((m["tag"], m["id"]))
            for m in [m for m in e["rows"] if m.get("expires_in") == "172800s"] if e["k"] == "outbox" else []:
                del m["expires_in"]

    def timers(self):
        shown = {(e["life"], e["to"]): e["t"] for e in self.of["timer_shown"]}
        pairs = {frozenset((self.name(e["life"]), e["to"])): e["t"] for e in reversed(self.of["timer"])}
        for (life, to), t in shown.items():
            if pairs.get(frozenset((self.name(life), to)), NEVER) > t:
                self.broken["ERA-2 a conversation has a timer that nobody set"].append((life, to, t))
        for key, arrivals in self.got.items() if pairs else []:
            q = self.requests[key[0]]
            for life, pos, t, m in arrivals if "expires_in" not in q["query"] else []:
                is_timed, is_due = (key[0], m["id"]) in self.under_timer, q["how"] != "post" and shown.get((q["life"], key[1]), NEVER) < q["t"]
                self.counts["messages under a timer"] += is_due
                if is_due and not is_timed:
                    self.broken["ERA-2 a message escaped its conversation's timer"].append((key, q["life"], q["how"], life, pos))
                elif is_timed and (q["how"] == "post" or pairs.get(frozenset((m["from"], key[1])), NEVER) > t):
                    self.broken["ERA-2 a message has a timer that nobody set"].append((key, q["life"], q["how"], life, pos))
        for e in self.of["timer"]:
            ends = self.name(e["life"]), e["to"]
            if (e["life"], e["to"]) in shown and all(len(self.by_name[name]) == 1 and not self.damaged(name) for name in ends):
                self.counts["timers checked"] += 1
                if not all(any(c["id"] == other and c.get("shared_timer") for c in self.final[life]["conversations"]) for life, other in (ends, ends[::-1])):
                    self.broken["ERA-2 at rest one end lacks the timer"].append(e)

    # Teams and relays

    def team_calls(self):
        """A call does all that it was asked or, if it says `team_changed`, none. Only another folder's change of the same person can account for anything else."""
        for e in [e for e in self.of["team"] if e.get("after", {}).get("members") and self.runs_this_release(e["life"], e["t0"])]:
            others = [o for o in self.of["team"] if o["team"] == e["team"] and o["life"] != e["life"] and o["t0"] < e["t"]]
            touched = lambda *kinds: {name for o in others for kind in kinds for name in o[kind]}
            members, managers, dismissed = set(e["after"]["members"]), set(e["after"]["managers"]), touched("remove", "demote")
            self.counts["team calls refused as changed"] += e["error"] == "team_changed"
            if e["code"] == 200 and self.name(e["life"]) not in dismissed and \
                    (set(e["add"]) - members - touched("remove") or set(e["remove"]) & members - touched("add") or set(e["appoint"]) - managers - dismissed or set(e["demote"]) & managers - touched("appoint")):
                self.broken["MGR-1 a team call did less than it was asked"].append(e)
            elif e["error"] == "team_changed" and not others:
                self.broken["MGR-1 team_changed, though nobody else had changed it"].append(e)
            elif e["error"] == "team_changed" and (set(e["add"]) & members - touched("add") or set(e["appoint"]) & managers - touched("appoint") or set(e["remove"]) - members - touched("remove") and not dismissed):
                self.broken["MGR-1 a call that failed with team_changed changed the team"].append(e)

    def dead_relays(self):
        upgraded = min([e["t"] for e in self.of["upgraded"] if e["who"] == "driftwood-ops"], default=0)
        for dead in self.of["dead"]:
            self.counts["dead relays checked"] += 1
            if called := [e["t"] for e in self.of["verdicts"] if dead["who"] in e["safe_to_destroy"] and e["t"] > upgraded + 10 * bool(upgraded)]:
                self.broken["OPS-7 a relay that never handed over is called safe to destroy"].append((dead, called[0]))
