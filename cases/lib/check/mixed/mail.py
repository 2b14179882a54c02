"""Each message reaches each of her devices unaltered, once and in order, and its sender is told the truth."""
from collections import defaultdict

from check.mixed.record import NEVER, Arrival, Life, Message, Record, person

RANK = {"queued": 0, "saved": 1, "delivered": 2}


class Mail(Record):
    def contents(self) -> None:
        addressed = defaultdict(set)
        for tag, to in self.messages:
            addressed[tag].add(to)
        answered = {e["tag"] for e in self.of["answer"]}
        for life in self.lives.values():
            for arrivals in life.got.values():
                tag = arrivals[0].tag
                r, sender = self.requests[tag], self.lives[self.requests[tag]["life"]]
                for a in arrivals:
                    bare = "may_repeat" in a.marks and a.row.get("attachments") and r["size"] > 4096
                    if a.row.get("sha", r["sha"]) != r["sha"] and not bare or a.row["from"] != sender.person or a.row.get("device", sender.person) != sender.name:
                        self.bad("a message was altered", tag, life.folder, a.row)
                    if [f["name"] for f in a.row.get("attachments", [])] != [name for name, _ in r["files"]]:
                        self.bad("a message's files were altered", tag, life.folder)
                    if "to" in a.row and a.in_inbox:
                        self.bad("her own message is in her inbox", tag, life.folder)
                    m = self.messages.get((tag, life.person))
                    if life.person != sender.person and not m and tag not in self.unsure and tag in answered:
                        self.bad("a refused message arrived" if not addressed[tag] else "a message reached somebody else", tag, life.folder)
                    if "to" in a.row:
                        m = self.messages.get((tag, a.row["to"]))
                    if m and a.id != m.id:
                        self.bad("a message has another id than its sender shows", tag, life.folder, r["how"], a.marks)
                    if m and m.cancelled == "yes":
                        self.bad(
                            "known K32: a restored sender sent what was cancelled" if self.heir(sender) is not sender else "a cancelled message arrived", tag, life.folder
                        )
                    if r["t"] > (done := self.revocation(life)) + 5:
                        self.bad("a revoked device got new mail", tag, life.folder, round(r["t"] - done))
                    if r["t"] > self.revocation(sender) + 5:
                        self.bad("a revoked device's new mail arrived", tag, life.folder)
                    if self.needless_marks(a) and not life.changed and not sender.changed and self.heir(sender) is sender and life.joined < self.began:
                        self.bad(
                            "known K34: may_repeat on a device that never changed"
                            if self.needless_marks(a) == {"may_repeat"}
                            else "a mark of disorder between devices that never changed",
                            tag,
                            life.folder,
                            a.marks,
                        )
            for gap in life.final["gaps"] if life.working and not life.changed else []:
                is_due = any(person(gap["from"]) == m.sender.person and self.is_named_as_gap(m, life) for m in self.messages.values())
                if not is_due and all(o.working and not o.changed for o in self.devices[person(gap["from"])]):
                    self.bad("a gap between devices that never changed", life.folder, gap)

    def needless_marks(self, a: Arrival) -> set[str]:
        """Those that neither an undone block nor a later text from her other device accounts for."""
        return set(a.marks) - ({"order_unknown"} if a.released else set()) - ({"late"} if "late" in a.marks and self.is_overtaken(a) else set())

    def is_overtaken(self, a: Arrival) -> bool:
        asked = self.requests[a.tag]
        sender = self.lives[asked["life"]]
        for b in [b for arrivals in a.life.got.values() for b in arrivals if (b.came <= a.came if a.released or b.released else b.pos < a.pos)]:
            other = self.lives[self.requests[b.tag]["life"]]
            if other.person == sender.person and other.name != sender.name and all(m.stored > asked["t"] for m in self.messages.values() if m.tag == b.tag):
                return True
        return False

    def may_be_unread(self, m: Message, life: Life, conversation: str) -> bool:
        """The rig cannot see a message that came, and was deleted with its conversation, between two looks. Its events show it, unless it is kept out of the inbox."""
        aside = life.person == m.sender.person or self.choices(life, m.sender.person)
        return bool(aside) and any(
            e["t"] > m.asked
            and not any(
                a.row["from"] == m.sender.person and a.row.get("device", m.sender.person) == m.sender.name and a.first < e["t0"] and self.requests[a.tag]["t"] > m.stored
                for arrivals in life.got.values()
                for a in arrivals
            )
            and self.delivery(m, life) < e["t"] + 3
            for e in self.wipes[life.folder, conversation]
        )

    def delivery(self, m: Message, life: Life) -> float:
        return next(
            (
                t
                for _, t, row in m.states
                for c in row.get("copies", [{"device": row["to"], "state": row.get("state")}])
                if c["device"] == life.name and c["state"] == "delivered"
            ),
            m.asked,
        )

    def arrival(self) -> None:
        owed_to_self = set()
        for m in self.messages.values():
            sender, others = m.sender, self.devices.get(m.to, [])
            if m.cancelled or not others:
                continue
            if "cancelled" in m.seen:
                self.bad("a message shows as cancelled, and nobody cancelled it", m.tag, m.to)
            if not m.seen & {"saved", "delivered"} and not sender.working:
                continue
            having = [life for life in others if m.tag in life.got and life is not sender or m.tag in life.got and m.to == sender.person]
            unread = [life for life in others if self.may_be_unread(m, life, sender.person)]
            if "delivered" in m.seen and not having and not unread and not any(life.ended < NEVER and (m.life or self.choices(life, sender.person)) for life in others):
                self.bad("delivered, and no device of hers has it", m.tag, m.to)
            for life in [life for life in others if life.working and m.tag not in life.got and life not in unread and (life.name != sender.name or len(others) == 1)]:
                if life.joined < m.asked or not having and life is min((o for o in others if o.working), key=lambda o: o.joined):
                    self.missing(m, life, having)
            if (
                m.request["how"] != "alert"
                and m.to != sender.person
                and (m.tag, "own") not in owed_to_self
                and not any(o.cancelled for o in self.messages.values() if m.request["how"] == "post" and o.tag == m.tag)
            ):
                owed_to_self.add((m.tag, "own"))
                for life in self.devices[sender.person]:
                    if life.working and life.name != sender.name and life.joined < m.asked and m.tag not in life.got and not self.may_be_unread(m, life, m.to):
                        self.missing(m, life, having, "her own message does not show on her other device")

    def is_named_as_gap(self, m: Message, life: Life) -> bool:
        """Whether a message was erased before it was saved, and before its sender had found a device of hers, which names a gap for it."""
        if m.to != life.person or m.tag in life.got or m.erased >= m.saved or life.changed:
            return False
        known = {c["device"] for _, _, row in m.states if not row.get("erased") for c in row.get("copies", [{"device": m.to}])}
        return life.name not in known and any(person(gap["from"]) == m.sender.person for gap in life.final.get("gaps", []))

    def was_promised(self, m: Message, life: Life) -> bool:
        """A message that is delivered and `unsaved` is promised only to the devices whose copies are saved."""
        return m.saved < NEVER or "delivered" in m.seen and m.copies.get(life.name, {}).get("state") not in ("queued", None)

    def missing(self, m: Message, life: Life, having: list[Life], kind: str | None = None) -> None:
        sender, own, copy_state = m.sender, kind is not None, m.copies.get(life.name, {}).get("state")
        words = (
            m.tag,
            "from",
            sender.folder,
            "at",
            life.folder,
            "asked",
            m.asked,
            sorted(map(str, m.seen)),
            "copy:",
            copy_state,
            "erased:",
            m.erased,
            "life:",
            m.life,
            "others have it:",
            len(having),
        )
        gone = not sender.working
        if gone and not self.was_promised(m, life) or self.is_named_as_gap(m, life):
            return
        if life.kind == "restored" and (any(m.tag in old.got for old in self.line(life)[1:]) or own and m.asked < life.born):
            if (
                any(a.came < life.backup[1] for a in self.lives[life.parent].got.get(m.tag, []))
                and self.was_erased(self.lives[life.parent], m.tag)
                or not any(m.tag in old.got for old in self.line(life)[1:2])
                and any(m.tag in old.got for old in self.line(life)[2:])
            ):
                return
            told = any(person(gap["from"]) == sender.person for gap in life.final["gaps"])
            outage = any(
                e["what"] == "outage" and e["t"] < m.asked < next(o["t"] for o in self.of["fault"] if o["what"] == "ending" and o["t"] > e["t"]) for e in self.of["fault"]
            )
            self.bad(
                "known: a restored device lacks what came after its backup, and names a gap"
                if told
                else "known K31: a device that was restored after an outage names no gap"
                if outage
                else "a restored device lacks her own messages, and names no gap"
                if own
                else "a restored device lacks mail, and names no gap",
                *words,
            )
        elif (life.joined > m.asked or life.changed and copy_state == "abandoned") and (gone or m.erased < NEVER or m.life):
            self.bad("known K3: mail for a replaced phone, whose sender is gone" if gone else "known K2: erased mail for a replaced phone", *words)
        elif gone and copy_state == "queued":
            self.bad(
                "known K1: a sender was lost before it saved her own copy"
                if own
                else "a wait for saved ended with a known device's copy unsaved, and the sender was lost",
                *words,
            )
        elif gone and copy_state is None and (own or life.name != m.to or m.copies):
            self.bad("known K1: a sender was lost before it knew the device", *words)
        elif copy_state is None and (m.erased < NEVER or m.life) and (own or life.name != m.to or m.copies or life.joined > self.began):
            self.bad("known K1: a text was erased before its sender knew the device", *words)
        else:
            self.bad(kind or ("a device lacks a message that another of hers has" if having else "a message reached none of her devices"), *words)

    def was_erased(self, life: Life, tag: str) -> bool:
        a = life.got[tag][0]
        return "expires" in a.row or any(e["life"] == life.folder and (e.get("tag") == tag or e.get("other") == a.row.get("conversation")) for e in self.of["delete"])

    def has_moved(self, a: Arrival, arrivals: list[Arrival]) -> bool:
        """An undone block takes a message from a position that was never in the inbox. Its conversation must not keep both."""
        held = {row["pos"] for row in a.life.final.get("shown", []) if row["box"] == "incoming"}
        return a.released and all(b.came == a.came and not b.in_inbox and b.pos not in held for b in arrivals if b.pos < a.pos)

    def repeats(self) -> None:
        for life in self.lives.values():
            for key, arrivals in life.got.items():
                tag = arrivals[0].tag
                for a in arrivals[1:]:
                    if not a.inherited and not self.has_moved(a, arrivals):
                        self.bad(
                            "known: a marked repeat"
                            if "may_repeat" in a.marks and (life.changed or self.heir(self.lives[self.requests[tag]["life"]]).changed)
                            else "a message came twice",
                            tag,
                            life.folder,
                            a.marks,
                            [x.pos for x in arrivals],
                        )
                a = arrivals[0]
                if not a.inherited and any(old.name == life.name and old.born < life.born and key in old.got for old in self.lives.values()):
                    self.bad(
                        "known: a marked repeat" if "may_repeat" in a.marks else "known K26: a new or restored phone shows a text again, unmarked",
                        tag,
                        life.folder,
                        a.marks,
                    )
                elif not a.inherited and life.kind == "added" and self.requests[tag]["t"] < life.invited - 3:
                    if taken := [b for o in self.devices[life.person] if o is not life for b in o.got.get(key, []) if b.came < life.invited - 3]:
                        self.bad(
                            "known: a marked repeat"
                            if "may_repeat" in a.marks and life.changed
                            else "known K30: a restored sender gave a new device old mail"
                            if self.heir(self.lives[self.requests[tag]["life"]]).changed
                            else "a new device got old mail that another of hers had taken",
                            tag,
                            life.folder,
                            a.marks,
                            taken[0].life.folder,
                            round(taken[0].came),
                            round(a.came),
                        )

    def order(self) -> None:
        first: dict[str, Message] = {}
        for message in self.messages.values():
            first.setdefault(message.tag, message)
        for life in self.lives.values():
            latest: dict[str, tuple[Arrival, Message]] = {}
            for a in sorted((arrivals[0] for arrivals in life.got.values()), key=lambda a: a.pos):
                if not (m := self.messages.get((a.tag, a.row.get("to", life.person))) or first.get(a.tag)):
                    continue
                for name, (b, n) in latest.items() if not a.inherited and not a.released else []:
                    if person(name) == m.sender.person and a.tag != b.tag and (m.pos < n.pos if m.sender is n.sender else m.stored < n.asked):
                        marked = {"late", "order_unknown"} & {*a.marks, *b.marks}
                        if name != m.sender.name:
                            if not marked and "to" not in a.row:
                                self.bad("known K27: her two devices' messages changed places", a.tag, b.tag, life.folder)
                                break
                        else:
                            self.bad(
                                "known K33: marked disorder" if marked else "a sender's messages changed places, unmarked",
                                a.tag,
                                "after",
                                b.tag,
                                "from",
                                m.sender.folder,
                                "at",
                                life.folder,
                                a.marks,
                                b.marks,
                            )
                            break
                if (old := latest.get(m.sender.name)) is None or (m.pos > old[1].pos if m.sender is old[1].sender else m.asked > old[1].asked):
                    latest[m.sender.name] = a, m

    def states(self) -> None:
        for m in self.messages.values():
            steady = all(o.working and not o.changed and o.joined < self.began for o in self.devices[m.to])
            for t0, t, row in m.states:
                if back := [was for _, before, was in m.states if before < t0 and RANK.get(was.get("state", ""), -1) > RANK.get(row.get("state", ""), 3)]:
                    if steady or back[0]["state"] == "delivered" and all(o.revoked == NEVER for o in self.devices[m.to]):
                        found = (
                            row["state"] == "queued"
                            and back[0]["state"] == "saved"
                            and any(len(s.get("copies", [])) > len(back[0].get("copies", [0])) for _, _, s in m.states)
                        )
                        self.bad(
                            "known K1: saved went back to queued when a device was found"
                            if found
                            else "a state went back when the text was erased"
                            if row.get("erased")
                            else "a state went back",
                            m.tag,
                            m.to,
                            back[0]["state"],
                            "to",
                            row["state"],
                            "at",
                            t,
                            back[0].get("copies"),
                            row.get("copies"),
                        )
                    break
            if "abandoned" in m.seen and not any(self.is_named_as_gap(m, o) for o in self.devices[m.to]):
                self.bad("a message was abandoned, though no phone changed" if steady else "known K2: abandoned after a change of phone", m.tag, m.to, m.erased)
        for life in [life for life in self.lives.values() if life.working]:
            if (
                (counted := life.final["status"].get("undelivered"))
                and all(o.revoked == NEVER for o in self.lives.values())
                and not any(row["state"] in ("queued", "saved") for row in life.final["outbox"])
            ):
                self.bad("the status counts undelivered mail that the outbox does not list", life.folder, counted)
            for row in life.final["outbox"]:
                if row["state"] in ("queued", "saved") and any(
                    o.working for o in self.devices[person(row["to"])] if o.name == row["to"] or "--" not in row["to"] and "copy_of" not in row
                ):
                    empty = row.get("no_device") and any(o.revoked < NEVER for o in self.devices[person(row["to"])])
                    self.bad(
                        "a state went back when the text was erased"
                        if empty and row.get("erased") and row.get("copies")
                        else "known: mail waits for a revoked device, while another of hers works"
                        if empty and (row["id"] not in self.tag_of or row["to"] == life.person)
                        else "a message still waits after the rest",
                        life.folder,
                        self.tag_of.get(row["id"]),
                        {k: row[k] for k in ("pos", "to", "state", "reason", "copies", "erased", "automatic", "copy_of") if k in row},
                    )

    def had_file(self, life: Life, tag: str, n: int) -> bool:
        """No event tells of a file of her own message, so the rig's reading of it counts too."""
        was_read = any((e["life"], e["tag"], e["n"], e["code"]) == (life.folder, tag, n, 200) for e in self.of["file"])
        return was_read or any(a.row["attachments"][n]["state"] == "complete" for a in life.got.get(tag, []))

    def files(self) -> None:
        for e in self.of["file"]:
            if r := self.requests.get(e["tag"]):
                self.counts["files"] += e["code"] == 200
                if e["code"] == 200 and e["sha"] != r["sums"][e["n"]]:
                    self.bad("a file was altered", e)
                elif e["why"] == "declined":
                    self.bad("a file is lost", e)
        for life in [life for life in self.lives.values() if life.working]:
            whole = {(e["tag"], e["n"]) for e in self.of["file"] if e["life"] == life.folder and e["code"] == 200}
            for row in [row for row in life.final["shown"] if row["box"] == "incoming" and row["tag"] in self.requests]:
                sender, m = self.lives[self.requests[row["tag"]]["life"]], self.messages.get((row["tag"], life.person))
                for n, f in enumerate(row.get("attachments", [])):
                    if f["state"] != "complete" and (row["tag"], n) not in whole and (sender.working or m and self.was_promised(m, life)):
                        unsaved = m and not sender.working and m.copies.get(life.name, {}).get("state") == "queued"
                        self.bad(
                            "a wait for saved ended with a known device's copy unsaved, and the sender was lost"
                            if unsaved
                            else "known: a restored device lacks a file that it had fetched after its backup"
                            if any(self.had_file(old, row["tag"], n) for old in self.line(life)[1:])
                            else "a file never came",
                            row["tag"],
                            life.folder,
                            f,
                            "from",
                            sender.folder,
                            "to" in row and "(her own)",
                            m and ("erased", m.erased),
                        )
                    elif f["state"] == "complete" and (row["tag"], n) not in whole:
                        self.bad("a complete file cannot be read", row["tag"], life.folder)

    def refusals(self) -> None:
        lapses = [
            (e["ends"] - 3, next(o["t"] for o in self.of["fault"] if o["what"] == "renew" and o["t"] > e["t"]) + 60) for e in self.of["fault"] if e["what"] == "lapse"
        ]
        for e in [e for e in self.of["answer"] if not e["other"]]:
            r = self.requests[e["tag"]]
            sender = self.lives[r["life"]]
            for line in [
                line
                for line in e["lines"]
                if "pos" not in line and line.get("code") not in (None, "stopped", "cancelled", "abandoned", "unwritten", "no_room", "no_attachment")
            ]:
                to, code = line.get("to") or (r["to"] or [""])[0], line["code"]
                true = {
                    "unknown_name": not self.devices.get(to),
                    "revoked": sender.revoked < e["t"],
                    "expired": any(a < e["t"] and e["t0"] < b for a, b in lapses),
                    "not_member": r.get("team", "").startswith("shift"),
                    "old_list": sender.changed or sender.born > self.began,
                    "no_team": sender.born > self.began or r.get("team", "").startswith("shift"),
                }.get(code)
                if not true:
                    self.bad(f"a send was refused with {code}, and no cause is in the record", e["tag"], sender.folder, e["t"], r["how"], r.get("team"), line)
