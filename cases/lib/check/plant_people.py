"""Plants one fault at a time in a record, to show that check/brief.py and check/people.py see it. Each plant returns nothing if the record has no place for it."""
import pickle
from check.brief import person


def plain(found, several=None):
    """Messages between folders that are their devices' only ones and last to the end."""
    alone = lambda life: life in found.final and sum(e["name"] == found.name(life) for e in found.lives.values()) == 1 and not found.faults("damage", at=[life])
    for key, came in found.got.items():
        q = found.requests[key[0]]
        if key in found.place and alone(q["life"]) and all(map(alone, found.folders(key[1]))) and "expires_in" not in q["query"] and "delivered" in found.said[key] and several in (None, len(came) > 1):
            yield key, came[0][0], came[0][2]


def remove(record, tag, lives):
    record[:] = [e for e in record if not (e["k"] == "read" and e["life"] in lives and e["it"]["tag"] == tag)]
    for e in [e for e in record if e["k"] == "inbox" and e["life"] in lives]:
        e["rows"] = [m for m in e["rows"] if m.get("tag") != tag]
    return True


def add(record, **entry):
    record.insert(-1, {"t": record[-1]["t"]} | entry)
    return True


def first(record, kind, holds=lambda e: True):
    return next(e for e in record if e["k"] == kind and holds(e))


def lose(record, found):
    key, _, _ = next(plain(found))
    return remove(record, key[0], found.folders(key[1]))


def lose_at_one(record, found):
    key, life, _ = next(plain(found, True))
    return remove(record, key[0], [life])


def repeat(record, found):
    _, life, m = next(plain(found))
    return add(record, k="read", life=life, it=m | {"pos": 10 ** 17})


def delay(record, found):
    pairs = {}
    for key, life, m in plain(found):
        if earlier := pairs.get((life, found.requests[key[0]]["life"])):
            return remove(record, earlier["tag"], [life]) and add(record, k="read", life=life, it=earlier | {"pos": 10 ** 17})
        pairs[life, found.requests[key[0]]["life"]] = m


def alter(record, found):
    _, life, m = next(plain(found))
    return remove(record, m["tag"], [life]) and add(record, k="read", life=life, it=m | {"sha": "0"})


def send_cancelled(record, found):
    key, _, m = next(plain(found))
    return add(record, k="cancel", life=found.requests[key[0]]["life"], code=200, lines=[{"id": next(row["id"] for k, _, _, row in found.views if k == key), "pos": found.place[key], "state": "cancelled"}])


def go_back(record, found):
    return add(record, **first(record, "status", lambda e: e["version"] > 1) | {"t": found.end, "version": 1})


def take_foreign(record, found):
    return add(record, k="offered", life=next(iter(found.final)), kind="foreign", version=99, before=1, code=200)


def freeze(record, found):
    life = next(life for life in found.final if not found.spans(life) and found.lives[life]["t"] < found.of["roster"][1]["at"])
    record[:] = [e for e in record if not (e["k"] == "status" and e["life"] == life and e["version"] > 1)]
    return True


def keep_burned(record, found):
    burned = found.faults("burn")[0]["who"]
    return add(record, **found.of["status"][-1] | {"t": found.end, "version": found.of["roster"][-1]["version"], "connected": [burned]})


def send_expired(record, found):
    f = found.faults("lapse")[0]
    first(record, "answer", lambda a: a["t0"] > f["ends"] + 1 and a["t0"] == found.began[a["tag"]] and any(line.get("code") == "expired" for line in a["lines"]))["lines"] = [{"pos": 1}]
    return True


def save_while_down(record, found):
    f = found.faults("outage")[0]
    key = next(key for key in found.stored if f["t"] + 3 < found.began[key[0]] < f["t"] + 30 and found.homes(key[1], f["t"], f["t"] + 95) == {f["who"]} and len(found.folders(key[1])) == 1)
    row = next(row for k, _, _, row in found.views if k == key)
    return add(record, k="event", t=f["t"] + 31, kind="outgoing", life=found.requests[key[0]]["life"], it=row | {"state": "saved", "copies": None})


def pass_nothing(record, found):
    f = found.faults("outage")[0]
    record[:] = [e for e in record if not (e["k"] == "read" and f["t"] < e["t"] < f["t"] + 95)]
    return found.counts["owed a way past a cell that was down"]


def serve_revoked(record, found):
    e = first(record, "revoked", lambda e: not e["code"])
    tag, _ = next(key for key in found.got if found.began.get(key[0], 0) > e["t"] and key[1] == person(found.name(e["life"])))
    return add(record, k="read", life=e["life"], it=found.got[tag, person(found.name(e["life"]))][0][2] | {"pos": 10 ** 17})


def hide_own(record, found):
    for e in [e for e in record if e["k"] == "final"]:
        e["written_elsewhere"] = []
    return found.counts["own copies owed"]


def take_untouched(record, found):
    first(record, "help", lambda e: e["calls"])["calls"][0].update(state="taken", by="nobody")
    return True


def lose_calls(record, found):
    for e in [e for e in record if e["k"] == "final" and found.name(e["life"]) == "nhq"]:
        e["help"] = []
    return any(c["state"] != "closed" for e in found.final.values() for c in e["help"])


def call_safe(record, found):
    row = next(row for e in record if e["k"] == "final" for c in e["calls"] for row in (c["people"] or {}).values() if row["state"] == "help")
    row.update(state="safe")
    return True


def keep_old_safe(record, found):
    states = {e["body"]: e["state"] for e in found.of["call_try"]}
    row = next(row for e in record if e["k"] == "final" for c in e["calls"] for row in (c["people"] or {}).values() if row["state"] == "help" and states.get(row["answers"][0]) == "safe" and row["answer"] in states)
    row.update(state="safe", answer=row["answers"][0], doubt=None)
    return True


def invent(record, found):
    first(record, "found", lambda e: e["code"] == 200 and e["it"]["colleagues"])["it"]["colleagues"][0]["job"] = "Pilot"
    return True


def search_on(record, found):
    return all(add(record, **first(record, "found", lambda e: e["code"] == 200)) for _ in range(51))


OF_THE_BRIEF = [lose, repeat, delay, alter, send_cancelled, go_back, take_foreign, freeze, keep_burned, send_expired]
OF_PEOPLE = [lose_at_one, save_while_down, pass_nothing, serve_revoked, hide_own, take_untouched, lose_calls, call_safe, keep_old_safe, invent, search_on]


def main(record, judge):
    found, missed, whole = judge(record), 0, pickle.dumps(record)
    for plant in OF_THE_BRIEF + OF_PEOPLE * hasattr(found, "outages"):
        changed = pickle.loads(whole)
        try:
            planted = plant(changed, found)
        except (StopIteration, IndexError):
            planted = False
        caught = planted and [rule for rule, cases in judge(changed).broken.items() if len(cases) > len(found.broken.get(rule, []))]
        missed += bool(planted and not caught)
        print(f"{plant.__name__}: {caught or ('MISSED' if planted else 'the record has no place for it')}")
    return bool(missed)
