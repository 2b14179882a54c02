#!/usr/bin/env python3
"""What people can do while the relays of their cell are down, and nobody can sign a roster.

    outage.py three|two-restart|two [HOLD_SECONDS]

Amina and Bilal live in the failed cell, the dispatcher in another, and a stranger who has never written to them in a third. Amina's
link has 300 ms and 256 kbit/s. Down is a loss of power. In two-restart the relay that is left restarts. A text for Amina is saved in
the cell as it fails, and she has not had it. The trials are made 40 s into the outage, and again as her app starts, HOLD_SECONDS
later. Then the cell returns, or with REPLACE=1 is replaced.

The exit status is 0 if all came within 5 s, or within 20 s of the start, and once and in order. With OLD=FOLDER, the machines
in ON_OLD (such as c02-a,disp) run the programs in that folder, and only "once and in order" is asked.
"""
from meter import *

mode, hold = sys.argv[1], int((sys.argv + [30])[2])
PHOTO_BYTES = 60_000
amina, bilal, desk, stranger = named("amina", "c01", 4), named("bilal", "c01", 4), named("disp", "c02", 4), named("stranger", "c03", 4)
people = [amina, bilal, desk, stranger]
net = MixedField(4, people, mirror=True)
shaped(amina, 300, 256)
for name in people:
    boot(name)
for name in people:
    until(lambda: connected(name), 40, "links")
for one, other in ((amina, desk), (desk, amina), (amina, bilal)):
    save(one, other, ["hello"])
sent, photos, misses = defaultdict(list), {}, []


def ask(text):
    return api(desk, "POST", "rollcalls", json.dumps({"text": text, "to": [amina, bilal]}).encode())[0]["id"]


def row(roll_call):
    return next(p["state"] for p in api(desk, "GET", f"rollcalls/{roll_call}/people") if p["name"] == amina)


def text(one, other, label, size=0):
    """Sends, and returns a test of whether it has come."""
    body = noise(label, size)
    sent[one, other].append(body)
    post(one, other, body, wait="queued", lookup="false")
    return lambda: (other, body[:24]) in shown


def photo(one, other, label):
    body, photos[other, label] = noise(label, 0), chance.randbytes(PHOTO_BYTES)
    (WORK / "photo.bin").write_bytes(photos[other, label])
    sent[one, other].append(body)
    call("driftwood", "send", "--dir", one, other, body, "--attach", "photo.bin", "--wait", "queued")
    return lambda: has_photo(other, label)


def has_photo(name, label):
    for m in api(name, "GET", "inbox"):
        if m.get("body", "").strip() == label and m["attachments"][0]["state"] == "complete":
            return fetch(name, f"inbox/{m['pos']}/attachments/0") == photos[name, label]
    return False


def time_all(checks, began, limit):
    took = {}
    within(lambda: len([took.setdefault(what, time.time() - began) for what, holds in checks.items() if what in took or holds()]) == len(checks), 40)
    for what in checks:
        print(f"  {what}: {f'{took[what]:.1f} s' if what in took else 'NOT in 40 s'}")
        if took.get(what, limit + 1) > limit:
            misses.append(what)


def to_her(when):
    roll_call = ask(when)
    return {
        "a text to her": text(desk, amina, f"{when} text"),
        "a stranger's first text": text(stranger, amina, f"{when} stranger"),
        "a roll call": lambda: row(roll_call) != "not_reached",
        "a text of 6 kB": text(desk, amina, f"{when} long", 6000),
        "a text behind it": text(desk, amina, f"{when} behind"),
        f"a photo of {PHOTO_BYTES // 1000} kB": photo(desk, amina, f"{when} photo"),
    }


def from_her(when, answer):
    api(amina, "POST", f"rollcalls/{earlier}/answer", b"", state=answer)
    return {
        "her answer to an earlier roll call": lambda: row(earlier) == answer,
        "her text to another cell": text(amina, desk, f"{when} from her"),
        "her text to her own cell": text(amina, bilal, f"{when} at home"),
        "her text of 6 kB to her own cell": text(amina, bilal, f"{when} long", 6000),
    }


earlier = ask("Before")
until(lambda: row(earlier) == "reached", 20, "the first roll call")
time.sleep(15)
stop(amina)
save(desk, amina, ["stuck"])
sent[desk, amina].append("stuck")
failed = net.cells["c01"][:2 if mode.startswith("two") else 3]
silence(net, *failed)
for relay in failed:
    stop(relay)
if mode == "two-restart":
    stop("c01-c")
    net.relay("c01-c")
boot(amina)
time.sleep(40)

print(f"{mode}, 40 s into the outage:")
began = time.time()
time_all(to_her("early") | {"the text that was saved in the cell": lambda: (amina, "stuck") in shown}, began, 5)
began = time.time()
time_all(from_her("early", "help"), began, 5)
began = time.time()
time_all({"her photo to her own cell": photo(amina, bilal, "her photo")}, began, 5)
print("  she is told:", state(amina).get("warning"))
time.sleep(15)
began = time.time()
time.sleep(hold)
print(f"  her idle link: {sum(p.size for p in between(amina, began)) / hold * 0.0864:.1f} MB a day")

stop(amina)
waiting = to_her("late")
time.sleep(3)
print("  while she is off, the sender is told:", api(desk, "GET", "outbox", state="queued", to=amina)[0].get("reason"))
print("After her app starts:")
began = time.time()
boot(amina)
until(lambda: state(amina), 20, "a start")
time_all(waiting | from_her("late", "safe"), began, 20)

if os.environ.get("REPLACE"):
    net.burn({relay: relay.replace("c01", "new") for relay in net.cells["c01"]})
    net.publish("--yes")
else:
    heal()
    for relay in failed:
        net.relay(relay)


def came(one, other):
    return [m["body"] for m in api(other, "GET", "inbox") if m["from"] == one and m.get("body") in sent[one, other]]


text(desk, amina, "afterwards")
took = within(lambda: all(len(came(*pair)) >= len(bodies) for pair, bodies in sent.items()), 180)
until(lambda: not any(state(name)["undelivered"] for name in people), 180, "word of delivery")
time.sleep(20)
once = all(came(*pair) == bodies for pair, bodies in sent.items()) and all(has_photo(*key) for key in photos)
gaps = sum(len(api(name, "GET", "gaps")) for name in people)
verdict(once and not gaps and (not misses or ON_OLD), f"Afterwards: a new text came in {took} s; all once and in order: {once}; gaps: {gaps}; late: {misses}")
