"""Blocked mail stays out of the inbox, and no other does."""
from collections import defaultdict

from check.mixed.record import Record, Row


class Blocks(Record):
    def blocks(self) -> None:
        steps = defaultdict(list)
        for e in self.of["block"]:
            steps[e["life"], e["other"]].append(e)
            self.counts["blocks"] += e["code"] == 200
        for life in self.lives.values():
            for a in [a for arrivals in life.got.values() for a in arrivals if "to" not in a.row and not a.inherited]:
                these = [e for old in reversed(self.line(life)) for e in steps[old.folder, a.row["from"]]]
                before, around = [e for e in these if e["t"] < a.came - 0.5], [e for e in these if e["t"] >= a.came - 0.5 and e["t0"] < a.came + 0.5]
                if around or before and (before[-1]["code"] != 200 or before[-1]["life"] != life.folder):
                    continue
                blocked, post = bool(before) and before[-1]["verb"] == "block", a.rows[0][1].get("team_state") == "accepted" and not a.rows[0][1].get("unlisted")
                self.counts["blocked"] += blocked and not post
                if (
                    blocked
                    and not post
                    and a.in_inbox
                    and not any(
                        e["verb"] == "accept" and e["t0"] < next(t for t, row in a.rows if "order" not in row or "box" not in row) for e in these if e["t0"] > a.came
                    )
                ):
                    self.bad("blocked mail is in the inbox", a.tag, life.folder, a.row)
                elif (not blocked or post) and not a.in_inbox and life.final and any(row["pos"] == a.pos and row["box"] == "incoming" for row in life.final["shown"]):
                    self.bad("mail that is not blocked stays out of the inbox", a.tag, life.folder, a.row)
