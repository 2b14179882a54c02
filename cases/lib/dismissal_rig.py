"""A team with two managers, one of whom changes it before she has heard of her dismissal."""
from clients3_rig import *

NAMES = ["hq", "amina", "chen", "dara", "emil"]


def north(name):
    return teams(name)["north@hq"]


def make_team():
    office = Office(NAMES)
    for name in NAMES:
        up(name)
    ok("hq", "team set", "north", *NAMES[1:], "--manager", "amina", "--wait", "delivered")
    for name in NAMES[1:]:
        ok(name, "team accept", "north")
    return office


def change_without_a_link(office, verb, *args):
    """Amina's phone is off. She makes the change while no relay answers, and it leaves when they are back."""
    for relay in office.seats:
        stop(relay)
    ok("amina", verb, "north", *args, "--wait", "queued")
    for relay in office.seats:
        office.run_relay(relay)
    for name in NAMES:
        if name in running:
            down(name), up(name)
    up("amina")


def decline_at_hq():
    until(lambda: north("hq").get("doubts"), 30, "set-up: hq doubts the change")
    ok("hq", "team decline", "north", north("hq")["doubts"][0]["id"])
