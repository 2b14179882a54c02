"""Deletions, timers and searches."""
from collections import defaultdict

from check.mixed.blocks import Blocks
from check.mixed.record import NEVER, Row, instant, seconds


class Erasing(Blocks):
    def deletions(self) -> None:
        for e in [e for e in self.of["delete"] if e["code"] in (200, 204)]:
            life = self.lives[e["life"]]
            if not life.final:
                continue
            if e["box"] == "conversation":
                left = [
                    row
                    for row in life.final["shown"]
                    if row["conversation"] == e["other"]
                    and (life.at[row["pos"]].first if row["box"] == "incoming" else getattr(self.by_pos.get((life.folder, row["pos"])), "stored", NEVER)) < e["t0"]
                ]
            else:
                left = [row for row in life.final["shown"] if row["pos"] == e["pos"] and row["box"] == {"inbox": "incoming", "outbox": "outgoing"}[e["box"]]]
                left += [row for row in life.final[e["box"]] if row["pos"] == e["pos"]]
            if left := [row for row in left if not row.get("erased")]:
                self.bad("a deleted message is still there", e, left[0])
        for life in [life for life in self.lives.values() if life.final]:
            held = {row["pos"] for row in life.final["shown"] if row["box"] == "incoming"}
            for a in [a for arrivals in life.got.values() for a in arrivals if a.pos not in held and a.first < life.final["t0"] and "expires" not in a.row]:
                if not any(
                    e["life"] == life.folder and (e.get("pos") == a.pos and e["box"] == "inbox" or e.get("other") == a.row.get("conversation") and e["t"] > a.came - 1)
                    for e in self.of["delete"]
                ):
                    self.bad("a message vanished that nobody deleted", a.tag, life.folder, a.row)

    def timer_changes(self) -> dict[str | frozenset[str], list[Row]]:
        """By team, or by pair of people."""
        changes = defaultdict(list)
        for e in self.of["timer"]:
            me = self.lives[e["life"]].person
            changes[e["other"] if "@" in e["other"] else frozenset((me, e["other"]))].append(e)
        return changes

    def timers(self) -> None:
        changes = self.timer_changes()
        self.counts["timers"] = sum(e["code"] == 200 for e in self.of["timer"])
        for m in self.messages.values():
            these = changes[m.request.get("team") or frozenset((m.sender.person, m.to))]
            asked, before = seconds(m.request["query"].get("expires_in")), [e for e in these if e["t0"] < m.stored]
            if m.life not in {asked} | {seconds(e["timer"]) for e in before} and m.request["how"] != "alert" or asked and not 0 < m.life <= asked:
                self.bad("a message has a timer that nobody set", m.tag, m.life)
            elif (
                before and (e := before[-1])["code"] == 200 and e["t"] < m.asked and e["life"] == m.sender.folder and e["timer"] and not 0 < m.life <= seconds(e["timer"])
            ):
                if all(o["life"] == e["life"] and o["t"] < e["t0"] or o["t"] < e["t0"] - 2 for o in before[:-1]):
                    self.bad("a message lacks the timer that its device had set", m.tag, m.request["how"], m.to, m.life, e)

    def lives_of_texts(self) -> None:
        for life in self.lives.values():
            for arrivals in life.got.values():
                tag = arrivals[0].tag
                m = self.messages.get((tag, arrivals[0].row.get("to", life.person)))
                for a in arrivals:
                    if not m or not m.life:
                        break
                    if "expires" not in a.row and not any(f["state"] == "pending" for f in a.row.get("attachments", [])):
                        self.bad("a timed message arrived with no timer", tag, life.folder, a.row)
                    elif (
                        life.final
                        and not a.row.get("attachments")
                        and a.came + m.life + 5 < life.final["t0"]
                        and any(row["pos"] == a.pos and row["box"] == "incoming" for row in life.final["shown"])
                    ):
                        self.bad("a timed message outlived its timer", tag, life.folder, a.row)
            for row in life.final["shown"] if life.final else []:
                m = self.by_pos.get((life.folder, row["pos"])) if row["box"] == "outgoing" else None
                if m and m.life and not row.get("erased") and next((t for _, t, s in m.states if s.get("state") == "delivered"), NEVER) + m.life + 5 < life.final["t0"]:
                    self.bad("a timed message outlived its timer at its sender", m.tag, life.folder, row)
                elif row["box"] == "incoming" and "expires" in row and instant(row["expires"]) - self.epoch + 5 < life.final["t0"]:
                    self.bad("a timed message outlived its timer", row["tag"], life.folder, row)

    def expiries(self) -> None:
        for e in self.of["expired"]:
            a = self.lives[e["life"]].at.get(e["it"]["pos"]) if e["it"]["box"] == "inbox" else None
            if a and a.tag in self.requests and e["t"] < a.came + 43:
                self.bad("a message expired early", a.tag, e)
            m = self.by_pos.get((e["life"], e["it"]["pos"])) if e["it"]["box"] == "outbox" else None
            if m and e["t"] < m.asked + (m.life or NEVER) - 2:
                self.bad("a message expired early", m.tag, e)

    def timers_at_rest(self) -> None:
        changes = self.timer_changes()
        at_rest: dict[frozenset[str], dict[str, float]] = defaultdict(dict)
        for e in self.of["timer_at_rest"]:
            at_rest[frozenset((self.lives[e["life"]].person, e["other"]))][e["life"]] = seconds(e["timer"])
        for pair, held in at_rest.items():
            if changes[pair] and (last := changes[pair][-1])["code"] == 200 and self.lives[last["life"]].working:
                wrong = [self.lives[folder] for folder, timer in held.items() if timer != held[last["life"]]]
                wrong = [o for o in wrong if not self.may_end_blocked(o, self.lives[last["life"]].person)]
                if wrong and all(any(e["life"] == o.folder and e["other"] in pair for e in self.of["block"]) for o in wrong):
                    self.bad("a device that had blocked him lacks the conversation's timer", held, last)
                elif wrong:
                    self.bad(
                        "a new or restored device lacks a conversation's timer"
                        if all(o.born > last["t0"] - 30 and o.born > self.began for o in wrong)
                        else "devices disagree about a conversation's timer",
                        held,
                        last,
                    )
                elif held[last["life"]] != seconds(last["timer"]) and all(e["t"] < last["t0"] - 2 for e in changes[pair][:-1]):
                    self.bad("the last change of a timer was undone", held, last)

    def searches(self) -> None:
        for life in [life for life in self.lives.values() if life.final]:
            held = {row.get("tag") for row in life.final["shown"] if not row.get("erased")}
            sent = {self.tag_of.get(row["id"]) for row in life.final["outbox"] if "post" in row and not row.get("erased")}  # one to a list starts no conversation
            for tag, found in life.final.get("searches", {}).items():
                self.counts["searches"] += 1
                if found and tag not in held | sent:
                    self.bad("a search finds a message that is erased", life.folder, tag)
                elif not found and tag in held and not any("expires" in row for row in life.final["shown"] if row.get("tag") == tag):
                    self.bad("a search misses a message", life.folder, tag)
