"""Shows that check/promises.py can fail: each function plants one fault in a copy of a record, and its rule must then have more cases.

A plant that finds nothing to change in this record is skipped. Two records do for all: one with FAULTS=all,timers, and one with FAULTS=ordinary,copy."""
import json
from check.camps import Camped as Findings

PLANTS = []


def plant(rule):
    return lambda change: PLANTS.append((rule, change))


def first(record, kind, holds=lambda e: True):
    return next(e for e in record if e["k"] == kind and holds(e))


def steady(f, life):
    """It is its name's only folder, and was never damaged."""
    return life in f.final and len(f.by_name[f.name(life)]) == 1 and not f.damaged(f.name(life))


def plain(f):
    """Keys of messages without files or timers, between steady devices, and their one arrival."""
    return [(key, came[0]) for key, came in f.got.items() if len(came) == 1 and key in f.place and steady(f, came[0][0]) and steady(f, (q := f.requests[key[0]])["life"])
            and not q["files"] and "expires_in" not in q["query"] and "delivered" in f.shown[key]]


def copies(record, life, holds):
    """Every view of the messages of an inbox that pass a test."""
    return [m for e in record if e.get("life") == life for m in ([e["it"]] if e["k"] == "read" else e["rows"] if e["k"] == "inbox" else []) if holds(m)]


def unreceive(record, life, holds):
    record[:] = [e for e in record if not (e["k"] == "read" and e["life"] == life and holds(e["it"]))]
    for e in record:
        if e["k"] == "inbox" and e["life"] == life:
            e["rows"] = [m for m in e["rows"] if not holds(m)]


def last_rows(record, f):
    """(roll call, name, row) of the tables at rest whose callers are steady."""
    return [(c, name, row) for e in record if e["k"] == "final" and steady(f, e["life"]) for c in e["calls"] for name, row in (c["people"] or {}).items()]


@plant("MAIL-4 delivered, and in no inbox")
def _(record, f):
    key, (life, *_) = plain(f)[0]
    unreceive(record, life, lambda m: m.get("tag") == key[0])


@plant("MAIL-1/MAIL-2 saved, and never arrived")
def _(record, f):
    key, came = next((key, came) for key, came in f.got.items() if came and set(f.shown[key]) - {"queued"} == {"saved"} and steady(f, came[0][0]) and "expires_in" not in f.requests[key[0]]["query"])
    unreceive(record, came[0][0], lambda m: m.get("tag") == key[0])


@plant("MAIL-1/MSG-2 twice in one inbox")
def _(record, f):
    _, (life, pos, t, m) = plain(f)[0]
    record.insert(-1, {"k": "read", "t": t, "life": life, "it": m | {"pos": 99_999}})


@plant("MAIL-1/MSG-8 out of order")
def _(record, f):
    (a, (life, pa, *_)), (b, (_, pb, *_)) = next((x, y) for x in plain(f) for y in plain(f)[:200] if x[0] != y[0] and x[1][0] == y[1][0] and x[1][3]["from"] == y[1][3]["from"])
    for m in copies(record, life, lambda m: m.get("pos") in (pa, pb)):
        m["pos"] = pa + pb - m["pos"]


@plant("MAIL-6 a state was taken back")
def _(record, f):
    key, _ = plain(f)[0]
    record.insert(-1, {"k": "listed", "t0": f.end, "t": f.end, "life": f.requests[key[0]]["life"], "rows": [{"pos": f.place[key], "to": key[1], "state": "queued"}]})


@plant("ERA-1 a deleted message is back")
def _(record, f):
    e = first(record, "inbox", lambda e: e["last"] and e["rows"])
    record.insert(-1, {"k": "delete", "t0": 1, "t": 1, "life": e["life"], "box": "inbox", "pos": e["rows"][0]["pos"], "tag": "", "code": 200})


@plant("ATT-1/ERA-5 a kept file or text cannot be read again")
def _(record, f):
    first(record, "again", lambda e: e["box"] == "inbox")["sha"] = "0"


@plant("BAK-4/MSG-7 mail is lacking, and no gap is named")
def _(record, f):
    next(e for e in record if e["k"] == "final" and f.lives[e["life"]]["kind"] == "restored" and len(e["gaps"]) > 1)["gaps"] = []


@plant("BAK-8 two running copies did not both warn")
def _(record, f):
    first(record, "born", lambda e: e.get("how") == "copy" and min(f.buried.get(life, f.end) for life in (e["life"], e["parent"])) > e["t"] + 15)
    record[:] = [e | {"copied": False} if e["k"] == "status" else e for e in record if e["k"] != "fault" or e["what"] in ("copy", "lapse") or e["who"][0] != "n"]


@plant("REV-3 a revoked phone got new mail")
def _(record, f):
    _, (life, *_) = plain(f)[0]
    record.insert(-1, {"k": "revoked", "t": 0, "life": life, "code": 0, "said": ""})


@plant("REV-5 mail that a revoked phone wrote arrived")
def _(record, f):
    record.insert(-1, {"k": "revoked", "t": 0, "life": f.requests[plain(f)[0][0][0]]["life"], "code": 0, "said": ""})


@plant("ERA-6/ERA-7 a wiped device runs on")
def _(record, f):
    first(record, "wiped", lambda e: not e["code"])["left"]["mail.db"] = 65536


@plant("CALL-2 a repeat started a second roll call")
def _(record, f):
    record.insert(-1, first(record, "call_start", lambda e: e["id"]) | {"id": "other"})


@plant("CALL-4/CALL-6 a row has an answer that she never gave")
def _(record, f):
    next(row for _, _, row in last_rows(record, f) if row["state"] == "help")["state"] = "safe"


@plant("CALL-4/CALL-10 at rest a row lacks her latest answer")
def _(record, f):
    row = next(row for _, name, row in last_rows(record, f) if len(row["answers"]) > 1 and len(f.by_name[name]) == 1)
    row.update(answer=row["answers"][0], state=first(record, "call_try", lambda e: e["body"] == row["answers"][0])["state"])


@plant("CALL-3/CALL-4 safe, after a later call for help was delivered")
def _(record, f):
    safe = first(record, "call", lambda e: e["mine"] and steady(f, e["life"]) and any(row["state"] == "safe" and len(f.by_name[name]) == 1 for name, row in (e["people"] or {}).items()))
    life = next(f.by_name[name][0]["life"] for name, row in safe["people"].items() if row["state"] == "safe" and len(f.by_name[name]) == 1)
    help_ = {"t0": f.end, "t": f.end, "life": life, "id": safe["id"], "step": "answer", "body": "a0", "state": "help", "code": 200, "error": None, "wait": "delivered", "delivery": "delivered"}
    record[-1:-1] = [help_ | {"k": "call_try"}, help_ | {"k": "call_step"}, safe | {"t0": f.end + 1, "t": f.end + 1}]


@plant("CALL-4/CALL-5 safe with a doubt")
def _(record, f):
    next(row for _, _, row in last_rows(record, f) if row["state"] == "safe")["doubt"] = "mail_lost"


@plant("CALL-1 the counts differ from the table")
def _(record, f):
    last_rows(record, f)[0][0]["counts"]["safe"] += 1


@plant("CALL-1 a roll call or its rows are lost")
def _(record, f):
    start = first(record, "call_start", lambda e: e["id"] and e["life"] in f.final)
    first(record, "final", lambda e: e["life"] == start["life"])["calls"] = []


@plant("CALL-6 an answer is not in the caller's inbox")
def _(record, f):
    e = first(record, "read", lambda e: (e["it"].get("rollcall") or {}).get("kind") == "help" and steady(f, e["life"]) and len(f.by_name[e["it"]["from"]]) == 1)
    unreceive(record, e["life"], lambda m: m.get("tag") == e["it"]["tag"])


@plant("CALL-7/CALL-9 someone lacks the question, or its end")
def _(record, f):
    first(record, "call_start", lambda e: e["id"] and e["life"] in f.final)
    for e in record:
        if e["k"] == "final":
            e["calls"] = [c for c in e["calls"] if c["mine"]]


@plant("TEAM-8/TEAM-9 members end with different lists")
def _(record, f):
    lists = first(record, "lists", lambda e: e["when"] == "after posts")["lists"]
    t = next(t for teams in lists.values() for t in teams.values() if len(t["members"]) > 2)
    t["members"], t["version"] = t["members"] + ["stranger"], 1


@plant("MGR-2/MGR-3 a removal did not stand")
def _(record, f):
    lists = first(record, "lists", lambda e: e["when"] == "after posts")["lists"]
    dismissed = {(e["team"], name) for e in record if e["k"] == "team" for name in e["remove"] + e["demote"]}
    life, team, t = next((life, team, t) for life, teams in lists.items() for team, t in teams.items() if f.name(life) in t["managers"] and (team, f.name(life)) not in dismissed)
    record.insert(-1, {"k": "team", "t0": f.end, "t": f.end, "life": life, "team": team, "code": 200, "add": [], "remove": [name for name in t["members"] if name != f.name(life)][:1], "appoint": [], "demote": []})


@plant("MGR-2 a manager's post went to someone whom she had removed")
def _(record, f):
    a = first(record, "answer", lambda e: f.requests[e["tag"]]["how"] == "post" and e["code"] == 200 and e["lines"] and "to" in e["lines"][0])
    q = f.requests[a["tag"]]
    record.insert(-1, {"k": "team", "t0": q["t"] - 0.002, "t": q["t"] - 0.001, "life": q["life"], "team": q["team"], "code": 200, "add": [], "remove": [a["lines"][0]["to"]], "appoint": [], "demote": []})


@plant("MSG-14 an unsent message is lost")
def _(record, f):
    for e in record:
        if e["k"] == "final":
            e["unsent"] = []


@plant("MSG-14 an unsent message is altered")
def _(record, f):
    first(record, "final", lambda e: e["unsent"] and steady(f, e["life"]) and f.requests[e["unsent"][0]["tag"]]["life"] == e["life"])["unsent"][0]["sha"] = "0"


@plant("MSG-14 an unsent message is back")
def _(record, f):
    e = first(record, "unsent", lambda e: e["step"] == "delete" and e["code"] in (200, 204) and e["life"] in f.final)
    first(record, "final", lambda last: last["life"] == e["life"])["unsent"].append({"tag": e["tag"]})


@plant("MSG-14 an unsent message left unasked")
def _(record, f):
    record[:] = [e for e in record if not (e["k"] == "unsent" and e["step"] == "send")]


@plant("PAGE-2/API-16 a draft is lost")
def _(record, f):
    e = first(record, "draft", lambda e: e["code"] == 200 and e["life"] in f.final)
    first(record, "final", lambda last: last["life"] == e["life"])["conversations"] = []


@plant("FS-3 protected at the recipient, and not at the sender")
def _(record, f):
    for c in [c for e in record if e["k"] == "final" for c in e["conversations"] if c["protected"]]:
        c["protected"]["sending"] = False


@plant("API-14 status says damage without cause")
def _(record, f):
    first(record, "status")["damage"] = {"other": True}


@plant("ROS-1/B1 a roster went back")
def _(record, f):
    record.insert(-1, first(record, "status") | {"version": 0, "first": False})


def erased_on_its_way(record, f):
    """Deletions of saved messages to steady phones."""
    return [e for e in record if e["k"] == "delete" and e["box"] == "outbox" and e["code"] == 200 and (key := f.slot.get((e["life"], e["pos"]))) and f.got.get(key) and steady(f, f.got[key][0][0])
            and f.shown[key].get("saved", (f.end,))[0] < e["t0"] < f.shown[key].get("delivered", (f.end,))[0] and "expires_in" not in f.requests[key[0]]["query"] and not f.damaged(f.name(e["life"]))]


@plant("ERA-1 a deleted text can still be read")
def _(record, f):
    erased_on_its_way(record, f)[0]["text"] = 20


@plant("ERA-3 a saved text could not be deleted")
def _(record, f):
    erased_on_its_way(record, f)[0]["code"] = 409


@plant("MAIL-")  # an erased message must arrive like any other
def _(record, f):
    key = f.slot[(e := erased_on_its_way(record, f)[0])["life"], e["pos"]]
    unreceive(record, f.got[key][0][0], lambda m: m.get("tag") == key[0])


@plant("MSG-6 abandoned without damage")
def _(record, f):
    e = erased_on_its_way(record, f)[0]
    record.insert(-1, {"k": "listed", "t0": f.end, "t": f.end, "life": e["life"], "rows": [{"pos": e["pos"], "to": f.slot[e["life"], e["pos"]][1], "state": "abandoned"}]})


@plant("ERA-1 a deleted message is back")
def _(record, f):
    next(m for e in record if e["k"] == "outbox" for m in e["rows"] if m.get("erased") and any(d["code"] == 200 and (d["life"], d["box"], d["pos"]) == (e["life"], "outbox", m["pos"]) for d in f.of["delete"]))["erased"] = False


@plant("ERA-5 a text was erased without cause")
def _(record, f):
    next(m for e in record if e["k"] == "outbox" for m in e["rows"] if m.get("state") == "saved" and (e["life"], m["pos"]) in f.slot and not f.was_erased(e["life"], m["pos"]))["erased"] = True


@plant("ERA-3 an erased message is abandoned, and no gap is named")
def _(record, f):
    first(record, "final", lambda _: f.counts["abandoned texts checked"])
    record[:] = [e | {"gaps": []} if "gaps" in e else e for e in record if e.get("kind") != "gap"]


@plant("ERA-2 a message escaped its conversation's timer")
def _(record, f):
    first(record, "timer_shown")
    for m in [m for life in f.lives for m in copies(record, life, lambda m: (m.get("tag"), m.get("id")) in f.under_timer)]:
        m.pop("expires", None)


@plant("ERA-2 at rest one end lacks the timer")
def _(record, f):
    first(record, "final", lambda _: f.counts["timers checked"])
    for c in [c for e in record if e["k"] == "final" for c in e["conversations"]]:
        c["shared_timer"] = None


@plant("MGR-1 a team call did less than it was asked")
def _(record, f):
    first(record, "team", lambda e: e["code"] == 200 and e["after"]["members"] and f.runs_this_release(e["life"], e["t0"]))["add"].append("stranger")


@plant("MGR-1 a call that failed with team_changed changed the team")
def _(record, f):
    e = first(record, "team", lambda e: e["code"] == 200 and e["after"]["members"] and f.runs_this_release(e["life"], e["t0"]) and any(o["team"] == e["team"] and o["life"] != e["life"] and o["t"] < e["t"] for o in f.of["team"]))
    e.update(code=409, error="team_changed", add=["stranger"]), e["after"]["members"].append("stranger")


@plant("MAIL-11 a long text is missing from its message")
def _(record, f):
    """The only folder that showed a long text with a file is given it without the text, as if by a recovery."""
    key, (life, pos, t, m) = next((key, came[0]) for key, came in f.got.items() if len(came) == 1 and key in f.place and came[0][3]["size"] > 4096 and came[0][3].get("attachments")
                                  and "expires" not in came[0][3] and steady(f, came[0][0]))
    for view in copies(record, life, lambda view: view.get("pos") == pos):
        view.update(unreadable="incomplete", may_repeat=True, tag="", sha="")
    record.insert(-1, {"k": "recover", "life": life, "t0": f.came(life, pos) - 0.1, "t": f.came(life, pos), "backup": "x.last.backup", "code": 200, "lines": [{"taken": 1}]})


@plant("OPS-7 a relay that never handed over is called safe to destroy")
def _(record, f):
    record.insert(-1, {"k": "verdicts", "t": f.end, "safe_to_destroy": [first(record, "dead")["who"]]})


def main(record):
    """Returns whether any planted fault went unseen."""
    text, results = json.dumps(record), {"caught": 0, "skipped": 0, "MISSED": 0}
    sound = Findings(record)  # which changes the record
    count = lambda findings, rule: sum(len(cases) for name, cases in findings.broken.items() if name.startswith(rule))
    for rule, change in PLANTS:
        try:
            change(altered := json.loads(text), sound)
        except (StopIteration, IndexError):
            altered = None
        result = "skipped" if altered is None else "caught" if count(Findings(altered), rule) > count(sound, rule) else "MISSED"
        results[result] += 1
        print(f"{result}: {rule}")
    print(results)
    return results["MISSED"] > 0
